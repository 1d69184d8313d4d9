# A change of a file's permissions fails an import

**Open.** Found by the connectors' tester. The import says that the file changed, and commits nothing. The same command then succeeds.

**Cause.** A file's state includes its time of change, which `chmod`, `chown` and a new hard link all move.

**Why it stays.** That time is the only trace of a file that is rewritten in place with its size and its time of modification kept, as by `cp -p`. Leaving it
out, or excusing it when the mode differs too, would let such an import mix two files. Hashing each file as its header is read would read everything twice.
No code was tried.

**Test.** `open.rs`, among the tests of `halocline-formats`.
