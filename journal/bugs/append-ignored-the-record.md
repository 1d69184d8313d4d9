# An append to a dataset ignored its record

**Found by** following the testers' leads. A file that lacked a variable misaligned later rows, a leftover array was appended to, and `ttl="never"` let the record and the fixed variables expire. The tester of the fixes for files found that `put` also joined maps of two projections.

**Cause.** An append only checked that each of its own arrays existed.

**Fix.** It is compared with the record's list and grid mapping, and with the variables' lengths before any job starts. The publication gives its ttl to every name.

**Tests.** `test_an_append_has_the_variables_of_the_record`, `test_an_append_has_the_grid_mapping_of_the_record` and `test_the_ttl_of_an_append_is_the_whole_datasets`.

**Cost.** An append of only some variables is refused, unless the others are ahead. Each array can still be appended to by its own name.
