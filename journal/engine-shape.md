# The shape of the engine

## The problem

`Engine` had 91 methods in 27 files, and every module could reach all of its state. The worker called the coordinator to pass a release on, and repair
called the worker to read a brick. Five places rotated a list of nodes by hand to choose a replica. There were 37 timeouts in 18 files, four of them named `PATIENCE`.
Changes to how bricks are computed, placed and protected would all have edited this one object.

## The choice

| Option | Why or why not |
|---|---|
| A crate for each part | The compiler would enforce the direction of imports. But all parts share the table of calls, so most of the engine would become public. Not built |
| Keep `Engine`'s methods as a facade over the parts | No caller changes, at the price of twenty methods that only delegate. Not built |
| **Parts in one crate, reached by accessors** | `engine.coordinator().submit(..)` says who does the work. Each part's fields are private to its module |

The parts share a `LocalNode`, which has services and no policy. Three moves broke the circles: writing and checking a brick went down into `local`, the
forwarding of a release went up into the dispatcher, and the types in messages went down into `wire`. Nothing but review keeps the imports one way.

- `ReplicaSet::choose` replaced the five rotations. `coordinator/shards.rs` plans who computes a shard apart from who stores it, though today they are the same nodes.
- `PeerHealth` took in both the record of pings and the scaling of timeouts, and does no I/O. The tally still has its own view of which workers are down in one stage.
- `timeouts.rs` asserts the order of the timeouts when it compiles. No value changed. The periods of repair and the scrub stay in the replicator, since no other node waits on them.
- A job's driver returns an `Ending` and no longer calls the coordinator.

The worker and the catalog have their own entries: [worker-shape.md](worker-shape.md) and [catalog-shape.md](catalog-shape.md).

## Not yet measured

No release build has been timed since the split. 58d9420 is the last commit before it, and [its figures](miscalculation.md#what-it-costs) are the ones to compare with.
