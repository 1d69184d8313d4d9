# A pattern left out a folder that one node had not mounted

**Found by** the clients' tester. Through that node, an import committed 20 of 30 days.

**Cause.** Only the node that was asked expanded the pattern.

**Fix.** Three nodes expand it, and a file counts if any finds it. A node that cannot read it then fails the import by name.

**Tests.** `test_shared_storage.py`.

**Cost.** Each pattern is listed three times.
