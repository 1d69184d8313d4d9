# A crowd of readers deposed one leader after another

**Found by** the runs on 1,000 machines. The scale tester reproduced it on 20 nodes whose voters had links of 1 Mbit/s.

**How it showed.** Of 600 calls, 18 to 164 got 503, and there were 9 to 13 elections. The same links carried the same calls if they came two at a time.

**Cause.** There were two.

1. Nothing bounded the reads in flight. A late one was sent again, and started greetings and a search for a proxy, all over the full link.
2. Raft's messages waited behind the replies. Once a round trip took 0.8 s, the leader fell silent on purpose, as if it were cut off.

**Fix.**

- A node has eight reads at the leader, and the rest wait on the node. Time in which a read is being served does not count against its limit,
  and it is not sent again while the transport hears the leader (`link/asking.rs`). Searches and retries back off while the leader is connected.
- The leader answers reads in rounds, each after one confirmation by the voters (`leader/rounds.rs`). The confirmation queues behind the last round's
  replies, so its delay sizes the next round. Every answer still follows a quorum round that began after the request.
- The leader repeats a heartbeat that is late, and falls silent only if it hears no majority, or has heard them late for 8 s (`consensus/hearing.rs`).

A `Busy` refusal was considered. It would have had every waiting node poll the leader, and lose its place each time.

**Test.** `readers_who_fill_the_leaders_link_only_wait` and `a_leader_outlasts_a_spell_of_late_replies_but_gives_way_if_it_stays_slow`, in the catalog's
`tests/crowds.rs`. The tester's script now has all 600 calls answered in 28 s, with no election. It has not been run on 1,000 machines.

**What failed.** With a queue of 50 ms the link loses packets, and the first version did worse than before: 227 calls of 600. Each lapse of the lease
set every node searching eight times a second. Backing off, halving the rounds, and counting progress through a proxy brought it to 600.

**Cost.** A read may wait five minutes at a leader that is serving others. A leader whose own link stays slow is replaced after about 9 s, where it was 2.
Cells are not paced, so their readers can still make the leader's link slow for that long, and depose it.
Pacing them was tried, and failed. The catalog's messages [now go first](../relays.md#cells-and-raft), where the queues allow it.
