# `recover` said that every array had a copy

**Found by** the tester of the operator's tools.

**How it showed.** It said so while the only surviving replica of an array was still being filled.

**Cause.** It counted replicas in any state, and looked only at current versions.

**Fix.** It counts settled replicas, and lists retained versions too.

**Test.** `a_copy_that_is_still_filling_does_not_count_as_kept`, in the catalog's `tests/recovery/histories.rs`.

**Cost.** An array whose only survivor had just restarted is listed as perhaps lost, though it is not.
