# The nodes joined unlabelled files in a random order

**Found by** the testers of files and of leads. With `--key none`, 200 files were committed in blocks of 32, in another order at each try. A node that lacked one mount put that folder's files last.

**Cause.** Headers were collected as their chores answered, and a stable sort then kept that order. Listings were merged by adding what only other nodes had found at the end.

**Fix.** Each answer is put back by the paths that it describes. A listing keeps each pattern's files apart, and the merged files of a pattern are sorted by name. "No file matches" is judged after the merge, so any error of a listing now fails the import, where it used to be passed over.

**Tried or guessed first.** An ordered stream of answers was the obvious fix, but one slow node would then idle all the others.

**Tests.** `test_the_nodes_join_unlabelled_files_as_they_are_listed` in `test_told_apart.py`, and `files_are_in_the_order_of_their_patterns_and_names_whoever_found_them`. The older test of dead links had the wrong order as its expected value, and now has the right one.

**Cost.** None is known.
