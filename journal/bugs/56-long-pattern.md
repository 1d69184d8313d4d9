# A long pattern blocked every export

**Found by** the guards' tester. Three patterns of 24 MB held a node's threads for files, and every export asks every node.

**Cause.** Finding a pattern's fixed start takes time that grows with the square of its length.

**Fix.** A path or a pattern has at most 4,096 bytes, wherever it comes from.

**Tests.** `test_odd_inputs.py`.

**Cost.** None.
