# A spool or a file of totals stays if its removal fails once

**Found by** the simulator's seeds 660000080 and 660000096, of 120 with two disks. A disk failed every call for under half a second, and one such file outlasted the last purge.

**Cause.** Those files are removed once, and the result is ignored. A disk that fails for so short a time is never left out, so it is not cleared on its return either.

**It is open.** Only room is lost, until the node restarts. The disks could remember such paths, and remove them again with their next test.

**Test.** `a_file_goes_although_its_disk_failed_for_a_moment_as_it_was_removed`, in `platform`, is expected to fail.
