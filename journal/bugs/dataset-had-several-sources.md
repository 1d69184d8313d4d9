# One write of a dataset read several states of its source

**Found by** the testers of files and of clients. A file that was replaced or arrived during an import reached only the later variables, and `store` on `latest` read variables that it had just replaced.

**Cause.** Each variable expanded the patterns, opened the files and resolved `latest` for itself.

**Fix.** The listing gives the files and a hash of the state of each. Every variable is read from that list, and the states are checked before the publication. `store` pins each `latest` first.

**Tests.** In `test_whole_datasets.py`: `test_a_store_finds_latest_once`, `test_a_file_that_changes_between_variables_is_refused` and `test_a_pattern_is_expanded_once`.

**Cost.** Each file's state is asked for two or three more times, which for a store lists its wanted arrays. A variable's record names its first files in place of the pattern. Not timed.
