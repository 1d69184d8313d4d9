# A deadly cell killed up to nine nodes

**Found.** A cell that kills any node which computes with it took six nodes of ten if the output had parity, and up to nine in a reduction or a smoothing.

**Cause.** Only substitutes for copies followed their replicas. A stripe's shard had three rules of its own, which let any node try it until three were known to have stopped, and that news comes late.
An author asked a spare witness as soon as a witness died, while it was itself still on its way to the same cell.

**Fix.** One rule: a node gets unproven work only once one of that work's first three nodes has survived it. A stripe's holder and keepers lead its substitutes, as replicas do, and the three rules are deleted.
A spare is asked only once its author has its own value. If all three nodes of a new stripe's shard stay down or keep stopping, the job fails, since another attempt would go to the replicas.

| Option | Judgement |
|---|---|
| Keepers follow their holder, so that only replicas ever die | They would be a brick behind it, and the reading that they share has a window of half a brick. Not built |
| A keeper that is stopped hands its place to a substitute | It may be dead and not yet missed, which makes a fourth victim. Not built |

**What is left,** by reading. With parity, a scan's totals are made by the source's replicas, which may be two further nodes. A stencil's neighbours compute with the cell too.

**Tests.** `containment.rs` in the simulator, with and without a supervisor.
