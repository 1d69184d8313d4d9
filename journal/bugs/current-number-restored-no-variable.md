# `restore sea@1` was refused after a write to one variable

**Found by** the fourth tester of clients. It said "current already", though `sea` and `sea@1` had other cells.

**Cause.** Only the record's number was compared, and a write to one variable leaves that as it is.

**Fix.** A record counts as current only while its variables are those that it published.

**Tests.** `the_current_number_brings_back_a_variable_that_was_written_since` in `catalog`. The tester's script passes.

**Cost.** None.
