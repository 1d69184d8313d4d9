# A check of the relays, the early election and the queue

Someone who wrote none of the [relays](relays.md), the [early election](lost-leader.md) or the [queue](queue.md) read and tested them. No stale read, lost write or revived token was found.
A job could starve in the queue, which is fixed. All 246 of the catalog's tests passed, with no change to its code.

## Reads

| Promise | Why it holds |
|---|---|
| A shared confirmation begins after the question came | The node, the relay and the leader each let a read join only a round that has yet to begin. What a batch leaves unanswered is sent again, and confirmed again |
| A revocation is final | Neither a node nor a relay answers about a token or a share from its cache |
| `reopen` gives no purged version | The position is noted before the version is opened, and must equal that of a check of a token which began after the request did. All three routes that use it make that check |
| An early election breaks no lease | Only the replies to heartbeats use the lease. Reads, and writes that are answered from the state, ask the voters |

`tests/elections.rs` in the catalog is new. A leader that was killed, cut off or lost with another voter was replaced in 350 to 600 ms of simulated time, and Raft would not begin before 950.
One or two voters that were cut off, wholly or one way, deposed nobody then or on their return. A purge and a revocation that returned within 0.8 s of a cut were never contradicted by the old leader.

## A job that starved

A coordinator whose own jobs have not waited starts small jobs without asking, and these count against the nodes' room. So the room that the leader kept for the oldest waiting job could be taken again and again.
With 19 coordinators that each ran one slow job at a time, a job at a twentieth had still not ended after six rounds of theirs.

| Option | Verdict |
|---|---|
| The leader tells coordinators that there is a queue | Not built. One that has no job hears nothing, and a large cluster always has such nodes |
| A job starts after a fixed wait | Not built. In a long queue that would start jobs at every coordinator, which is what the queue prevents |
| **The oldest job starts without room once eight newer ones have started unasked** | Chosen. It adds at most one job for eight that the leader could not stop |

Cancelled jobs, a dead coordinator and a paused leader give up their room, which now has a test. An open upload takes none.

## The tests that had been changed

| Test | Verdict |
|---|---|
| `on_full_disks_jobs_are_refused_...` and `a_url_can_be_made_...` | **As strict.** A repeated piece no longer fills the log. Distinct ones of the same sizes reach the same refusals |
| `hundreds_join_at_once_...` | **Weakened, and restored as far as relays allow.** The default setting was held only to 30 calls a node and 260 a second, and not to 20 and 140. It takes 24 and 228. Without the hops between relays and the leader it takes 20 and 129, and the old limits now apply to those |
| `readers_of_cells_on_slow_links_...` | **Weakened, and restored.** The list of known issues told the truth, but the issue had lost its test, and every other test of slow links had got the kinder links too. Priority is now honoured only where a test asks. On plain links the leader is still deposed, in an `open_` test |
| `every_field_that_a_release_stored_is_read` | **Slightly weakened, and restored.** It skips two maps of shards, and the test that replaced it compared only the sets' map. It now compares the versions' too |

## The snapshot that never came

The test of a backup stored 5 MiB of one letter, to pass the 4 MiB after which a voter writes a snapshot. Since db3eb99 a repeated piece of labels is not logged again. On five processes each log gained only 1.25 MiB,
so no snapshot was due, and load was not the cause. The test now stores 5 MiB that do not repeat, with the same limit and assertions, and passes. `scripts/make-stored-cluster` had the same filler, and would have waited for ever.

The first guess was `Voter::maintain`, which counts the log as covered even if Raft ignores its request because a snapshot is under way. That only puts off the next one until the log has grown as much again, and was left.

## Not covered

- Relays, elections and the queue were tried only in the simulator. Recovery and restores with relays, the packing of shards and the spreading by host got no new test.
- Stalled jobs keep their room until they fail, which can take hours if their tasks keep running. Two users' stalled jobs can thus hold up a whole line. That was read, and not tried.
- Coordinators call the leader about the queue directly, and not through relays. The counts of the leader's connections were taken with no jobs.
- The loss of its coordinator presumably costs a waiting job attempts, as it does any other. That was not tried.
