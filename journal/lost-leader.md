# Replacing a lost leader in half a second

**Problem.** Every job writes to the catalog twice, and Raft replaced a leader 1.4 s after it was lost. Small jobs' p99 was then 1.2 to 1.9 s.

| Option | Why not, or why |
|---|---|
| Shorter timeouts in Raft | A leader that is busy for 0.4 s would be deposed, and crowds [have done that](bugs/57-readers-deposed-leaders.md) even at 1.2 s |
| **Call the leader, and then ask the other voters** | A dead process refuses at once, and a busy one still answers a greeting, which does not pass through Raft |

A follower calls after 0.3 s without a message, and waits 0.2 s, plus twice the longest delay that it has seen in 30 s, its own timers' included. So under load it falls back to Raft's timeouts. If most voters miss the leader,
the one with the longest log campaigns as in a transfer of leadership, which overrides the lease. Only heartbeats' replies use the lease, and they are hints.

12 nodes, ten small jobs a second, 100 jobs a run, on a machine whose load was 60 to 120. Milliseconds:

| | p95 | p99 | Longest |
|---|---|---|---|
| Killed, before | 827 | 1,237 | 2,010 |
| Killed, after, two runs | 127, 73 | 331, 262 | 630, 361 |
| Paused, first build | 1,510 | 2,597 | 2,654 |
| Paused, as it is now, two runs at a load of 180 | 530, 417 | 2,260, 651 | 2,587, 2,610 |

In the first build the early election did not happen. That build counted the usual gap after a write as a delay, and multiplied delays by four. Both were changed, and it then happened in both runs.
No election came in three minutes without a fault at loads of 235 to 440.
The election is not the whole tail of a pause: a client leaves a silent node only after 2.5 s, and a coordinator waits for a silent worker.
