# A shifted array refused the file that it had dropped

**Found.** It was a known issue.

**Cause.** A job in place kept the record of appended files for each dimension whose length it kept, and a shift keeps the length.

**Fix.** A shift that pushes off the latest steps forgets the record, as a cut does. One that pushes off the earliest keeps it, since a sliding window must still refuse tonight's file twice. So does a result that also has the unshifted array in it.

**Test.** `test_a_file_is_new_again_once_a_shift_has_dropped_it`.
