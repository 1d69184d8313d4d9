# A temporary file stayed until a restart if its removal failed once

**Found by** the simulator's seeds with two disks, which left a spool or a file of totals behind.

**Cause.** The error was dropped, and the file forgotten. With several disks, one that lacked the file also hid the failure of the one that had it.

**Fix.** Such a file is remembered, and each pass of the garbage collector tries again. A disk's failure outranks another's lack of the file.

**Test.** `a_file_goes_although_its_disk_failed_for_a_moment_as_it_was_removed`, in the platform.

**Cost.** None is known. Not timed.
