# The key of a series of one file landed on time

**Found by** the tester of files.

**Cause.** A series recorded its key only if it had several files, and the API then guessed the dimension.

**Fix.** A given key is always recorded under the series' dimension.

**Tests.** `test_the_key_of_a_series_of_one_file_is_that_of_its_dimension` in `test_told_apart.py`.

**Cost.** None is known.
