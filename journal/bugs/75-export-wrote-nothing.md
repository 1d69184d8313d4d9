# An export said that it had finished, and nothing was there

**Found by** the connectors' tester. After Ctrl-C the node finished the export, the user deleted the store, and the same command exited 0.

**Cause.** The node kept the result for ten seconds, and gave it to any request for the same cells and URL.

**Fix.** The node lists the store once all is written, and again before it gives a kept result. If the two differ, it exports again. The key has the name and
the version too.

**Tests.** `test_restores.py`.

**Cost.** Up to two more listings for each export.
