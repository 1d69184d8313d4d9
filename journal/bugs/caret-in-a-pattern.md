# `[^1]` imported the file that it excludes

**Found by** the tester of leads.

**Cause.** The `glob` crate negates a class only with `!`.

**Fix.** A class's leading `^` is read as `!`.

**Tests.** `test_a_caret_leaves_files_out` in `test_told_apart.py`, and `a_caret_negates_a_class_only_at_its_start`.

**Cost.** None is known.
