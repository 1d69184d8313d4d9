# No backup rests on one node's word

**Problem.** A backup could exit with 0 and be useless, and one node's mount could fail a restore or have sound files blamed. Each time, one node's view of the storage was believed.

**Rule.** A success needs a second node, a failure needs three, and the choice of the place needs most of them.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Is a file there and sound? | A node other than its writer reads and decodes it, between two looks at the backup's first file | Writing through a handle of the mounted folder | A handle does nothing for a bucket, an old copy or rot |
| Is a file damaged? | Three nodes say so | The first that reads it | Two may miscalculate or have bad mounts, and the advice is to delete the file |
| Which storage is the place? | That which half the live nodes see, and at least three of five or more | Failing if any node differs | Two faulty nodes may only cost time |
| What if the node that runs it is faulty? | It answers `unavailable`, and the client takes the request to another | Sending all its calls through others | Takeover existed already |
| A damaged file | Fail and name it | Write it under another name | Deleting it mends the earlier backups too, and the operator learns that the storage rots |

The rivals were rejected by reasoning, and none was built. The price is that a nightly backup reads everything, where it only looked for files. It was not timed.
An earlier `--check` of 4.1 GB, which does the same reading, [took](running-backups.md) 1.4 s from a folder and 12.3 s from MinIO.

The simulator's seeds from 900,000,000 on back a cluster up twice and restore it on another, while two nodes or their mounts fail. They showed that a call which the network
silently loses costs ten minutes, since work on files is sent only once. That was left, because sending it again would add load to storage that is merely slow.
