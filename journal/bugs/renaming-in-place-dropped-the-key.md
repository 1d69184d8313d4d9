# Renaming in place dropped a key, so steps were appended twice

**Found by** the tester of clients, and by a developer from a lead. After `Dataset({"a": sea.u, "b": sea.v}).store("sea", overwrite=True)`, a cast that was stored already was appended again. So it was after exchanging two variables, or renaming an array's dimension. A key of `none` was lost by any job, and the next append was refused.

**Cause.** An output kept the key and the grid mapping only of a source with its own name. It looked the key up by its old names, and dropped one with no labels.

**Fix.** In the write of a dataset, an output keeps the guards of any of that dataset's variables that it reads. The job's description notes that, since an output may share its source's labels without having its guards. A key that the output lacks follows the plan's `rename` steps, and `none` is kept like any other.

**Tests.** `test_variables_under_other_names_keep_their_key`, `test_an_archive_keeps_its_key_under_new_names` and `test_an_archive_keeps_a_key_of_none`.

**Cost.** Not timed. A witness is told the names of the replaced sources, and not that of the output.
