# Undoing a dataset's overwrite dropped steps of single variables

**Found by** the tester of the fix for datasets.

**How it showed.** `restore sea` lost what had been appended to `sea.temp` alone. It refused a record from 0.4.0 or a backup altogether.

**Cause.** A restore knew only the versions that the record's own write had published.

**Fix.** Each write or restore of a dataset notes the versions that it replaces, and an undo brings those back. A number still means what that write published. If neither is known, the record returns once its user has restored the replaced variables. Arrays and records share one routine, in `state/undo.rs`.

**Tests.** `test_an_undo_keeps_steps_that_were_appended_to_each_variable`, and the catalog's `datasets` tests.

**Cost.** A second list of numbers for each retained record. Not timed.
