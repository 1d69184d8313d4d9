# A queue in front of the nodes

**Problem.** With 600 clients on 100 nodes, jobs of ten bricks ran at 40% to 60% of the rate that 60 clients got, with hedges and substitutes though nothing had failed.
Every submitted job ran at once, up to 32 for each user at each coordinator. A running job polls each of its twenty nodes every 0.3 s and pings those that it waits for, so the slower
jobs got, the more each cost: 34 messages when it took 0.3 s, and up to 192 at 600 clients.

| Option | Why not, or why |
|---|---|
| Each worker runs only a few jobs | The polls go on, and the coordinator takes a waiting worker for a slow one |
| A window at each coordinator, as in TCP | At least one job for each of 1,000 coordinators, and nobody knows a job's place |
| The queue in the catalog's log | Two more writes a job, for state on which no answer depends |
| **Soft state at the leader** (da7bd83) | Each coordinator repeats all its claims in one long poll, so a lost message or leader needs no repair |

Only the last was built. Room is counted for each node, so a crowd on one hot region holds up nobody else. Jobs of very different sizes stand in different lines, since
a slot held for an hour must not stop a job of a second, and the nodes' [priorities](relative-priority.md) already order those. The 12 places, and 4 more a core, come from one
observation: the peak was at about 13 jobs on each one-thread node. They were not swept.

A quiet cluster pays nothing, since a coordinator starts two of the smallest jobs unasked. The price is that a crowd that arrives in one instant starts two at every coordinator.

## Figures

100 nodes on eight cores of a machine whose load was 100 to 157 from other work, 12 s a run, in turn. The cores that the nodes got varied by a factor of two, so **the rates prove nothing**, and the counts are
the evidence. The rate is all jobs over the time until the last ended. All sampled outputs were right, and the leader never changed.

| Build | Jobs a second: 60 clients, 600, 60 again | At 600: messages a job | Substitutes | CPU ms a job: 60, 600, 60 |
|---|---|---|---|---|
| Queue | 27, 26, 26 | 98 | 71 | 91, 116, 101 |
| Before | 45, 36, 36 | 192 | 876 | 63, 109, 91 |
| Queue | 80, 62, 84 | 55 | 3 | 59, 75, 60 |
| Before | 73, 67, 59 | 77 | 4 | 63, 75, 64 |

These runs at 600 include the first burst, and about 120 new connections on each node. They also had a mistake: a coordinator whose leader was silent for 3 s started two jobs of every user, which among
60 users is all of them. It now starts one job for each unanswered call. A later comparison, at loads of 235 to 440, ran out of time before 600 clients. In its first burst of 300, on new connections,
the queue did no better: 143 messages a job against 165, and 233 substitutes against 261.

**Memory.** Sixty jobs of 200 steps with an operand of 1 MB, on five nodes with `--memory` 512 MiB, peaked at 931 to 1,061 MiB before and 472 to 762 after. Three such jobs take 201 to 249.
Two other shapes gave largest peaks of 965 and 903 before, and 919 and 722 after. The reported 3 GiB did not come back with any of the three. My guess that running jobs held nearly all of it was wrong:
a waiting job still costs a voter about 8 MB, presumably for its record in the catalog's log, state and snapshot. That was not traced.

## Why a job of ten tiny bricks costs 60 ms

It is thirty copies of a brick on about twenty nodes, and there is no hot spot. A job makes about 700 context switches and 34 calls between nodes, and kernels are 2.5% of its time.
By `perf`, on 30 nodes of a crowded machine, where the shares overlap:

| Part | Share |
|---|---|
| The async thread, most of it waking for one short step with cold caches | 81% |
| System calls, of which switching tasks is 16%, futexes 10%, sending 7% and `epoll_wait` 6% | 36% |
| The I/O threads; the computing threads | 12%; 6% |
| Fresh memory for the allocator | 6% |
| The catalog's messages and Raft | about 10% |

Each brick hands about a dozen steps of microseconds to other threads: the manifest, the index, the draft, the pass, the write, its sync and name, two folders' syncs and a last look.
Nothing was changed, and the cost is the same: 55 and 49 ms at 985bb77, and 56 and 51 now.

Fewer hand-overs gained little, and were not kept. Short carries and fingerprints were worked out on the async thread, one task sealed a shard, and a pool woke the thread that had rested last.
On 50 nodes in memory, with 20 clients and in turn, a job went from 60, 61, 61 and 61 ms to 56, 53, 51 and 52. In three later rounds on a busier machine, the mean went only from 54 to 50, and the pool's change alone gave 53.
On ext4 without a journal, making a folder and two files for each shard is a fifth of the CPU, mostly in the kernel's search for an inode that was not deleted lately.

`python -m crowd BINARY clients 100`, on eight cores and in memory, gave 109, 105 and 103 jobs a second at 60, 600 and 60 clients, after a first round of 113. That is 93% of the peak.
At 85edf82c, which has the same queue, it gave 97, 86 and 117, which is 74%. The rounds at 600 clients named 205 and 162 substitutes.

## Next steps

- Time the crowd on a quiet machine, warm and for a minute, and sweep the room.
- To halve the CPU, make a brick that fits one buffer in a single task, from opening its source to its name, and seal all of a node's shards of a job in one more. Pack and join short carries on the async thread.
- Keep large operands out of a job's record, as labels are.
