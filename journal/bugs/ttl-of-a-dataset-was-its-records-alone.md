# `ttl sea never` left the dataset's variables to expire

**Found by** the tester of operations.

**How it showed.** The command said that `sea` never expires, and its variables then did.

**Cause.** It acted on the record alone, though a ttl that a write is given holds for the whole dataset.

**Fix.** A record's ttl is set on all its current variables too. If any of them refuses it, none changes.

**Tests.** `the_ttl_of_a_record_is_that_of_all_its_variables_or_of_none`.

**Cost.** A short ttl on a dataset's name removes its variables as well. Entries from earlier releases replay as they did.
