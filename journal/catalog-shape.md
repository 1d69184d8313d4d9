# Typed requests, one view, and frozen records

**Problem.** The catalog's handle read with `read<T: DeserializeOwned>(Query)`. Nothing tied a query to its reply, and one reply
was a bare tuple of four. The handle also held four caches and five request coalescers, and each caller chose among them, which had
once let a purged version be seen ([history-check.md](history-check.md)). Its timeouts were spread over some twenty files. What it stored was
whatever its structs serialised to, so a rename could change the format without failing any Rust test.

## Golden bytes came first

One short history makes every kind of change. It is frozen twice: as 0.1.0's own code wrote it, and as today's does. Three checks use it.

| Check | What only it catches |
|---|---|
| Today's bytes are exactly the frozen ones | Any change, so that each is deliberate |
| Each release's records, decoded and encoded again, keep every field | A renamed field that has a default. It decodes without an error, and its value is lost |
| Each release's log replays to its snapshot | A changed rule, or a changed hash that is stored |

The third failed on its first run. `Op::Generate` had gained a field with `#[serde(default)]`, which is enough for MessagePack. But the key under which
a job's placement is remembered is a hash of the op in postcard, where every field counts. A voter that replayed the old log thus held another key than one that
opened the old snapshot. At worst a resubmitted `generate` would have been placed afresh. The key is now the old one for the default field.
**A default keeps a record readable, but does not keep its hash.**

Messages are frozen in a file that is named after the protocol number. A test takes the list of each enum's variants from serde's own error message, so
a new variant cannot go without a sample. A struct that no sample contains is not covered.

## Requests

Each read and write is a struct, and a trait names its reply. `Change::Register { .. }` became `Change::Register(Register)`, which MessagePack writes
identically. The leader's answer passes through a function that is generic over the read, so a reply of the wrong type does not compile. Raft's own messages stay
an enum, because openraft's trait already fixes their replies.

Each read states its consistency: linearizable, immutable, or stale by a bound. A cache takes its maximum age from that, and refuses a linearizable read.
The leader still confirms with a quorum before every answer, even an immutable one, since a deposed leader could wrongly say that a record has gone.
`View` holds every cache, every coalescer, and the copies of the members and the tokens. Reading from followers or under a lease would change only that module
and the leader's side.

## The cache library

| Option | Verdict |
|---|---|
| Our own first-in, first-out cache, 55 lines | Replaced. It is a second cache to maintain, and evicts a hot entry as soon as a cold one |
| `quick_cache::sync`, as the API uses it | Not reproducible. Its number of shards follows the machine's cores, and its hasher has a random seed |
| `quick_cache::unsync` behind a mutex, with an unseeded hasher | Chosen. A test runs the same 10,000 lookups twice, and finds the same entries left |

The library refuses an entry above 97% of its capacity, and never evicts one that weighs nothing. So the capacity has a sixteenth added, which lets the largest labels fit, and
weights are at least one. It has no expiry, so an entry carries its time of arrival on tokio's clock, which the simulator controls.

## Timeouts

No value changed. The relations between constants are checked by the compiler, and those that depend on the number of nodes by a test, up to 1,000. Two limits became visible.
A revocation's wait of 2.5 s is exactly the token lease plus the time for which a deposed leader trusts itself, which leaves nothing for the drift of clocks.
And heartbeats alone renew that lease only below 200 nodes.

## Assertions

TigerBeetle asserts everywhere, and would rather crash than be wrong. Here a panic in `apply` would stop all five voters at once, and again at every replay.
So a real voter asserts only constant-time facts that follow from the state's own counters, such as that no job id or version number is used twice. The checks that rebuild
every index and total run after each write in tests and in the simulator, through a field of `Config`.

Two other switches were rejected. Cargo would unify a feature into the real binary in any build of the workspace. `debug_assertions` would slow the tests that start real clusters,
and would be off when the simulator is built for speed.

## Words

`Replica` was the Raft state machine's contents, and is now `Metadata`, which frees the word for a node that stores a shard. *Seat*, *gate*, *floor*, *greeting* and *roster* stay,
because Raft has no word for them. Each is explained in the module that defines it.
