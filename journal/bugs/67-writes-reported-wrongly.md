# A committed write was reported as failed, and resuming appended twice

**Found.** By the clients' tester and the history tester, with a lost reply and with a killed client.

**Cause.** The clients ignored the answer to the cancel that followed a failed finish. The command line took any answer but "running" to its earlier
request as leave to make another, and removed its note after any error.

**Fix.** One `finish_upload` serves both clients. It lets the cancel settle the matter, or says that the job may have committed. Any other write says
the same if a node may have had it. The note is synced, is kept until the outcome has been shown, and now covers appends by the nodes too.

**Wrong at first.** Any array that was long enough counted as holding the earlier append, so a rebuilt archive was told that it had a day which it
lacked. The tester of this fix showed it. The versions are now followed back to the job's.

**Test.** `test_once.py`.

**Cost.** One sync of a small file for each import. A client cannot see the nodes' files, so after a crash an append by the nodes with no coordinate
reports the earlier commit as an error, once.
