# A rerun after an append dropped parity

**Found by** the tester of parity. The new version had copies, and took twice the disk.

**Cause.** `auto` ruled parity out by the output's size and kind before it looked at the version that the job replaces. It also looked only if a source had itself been appended to, so the second job of a chain chose afresh.

**Fix.** It looks at the replaced version first, and also does so if the output has grown.

**Test.** `test_reruns_after_an_append_keep_their_parity`.

**Cost.** One read of the catalog as the last stage of a job with `auto` starts. Not timed.
