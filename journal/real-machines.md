# Separate machines

**Questions that one machine cannot answer.**

1. Does cold throughput a node hold from 12 machines to 1,000, with the answers checked? One machine cannot run 1,000 nodes with real bytes.
2. Can 1,000 nodes all begin to read in the same second, with no error or election? Twice before, that brought the catalog down.
3. Is parity truly synced at the commit? Only a real power cut drops what was not.

The smallest clusters that answer them are 12 machines for the third, and 1,000 for the others, after a rehearsal on 100.
