# Threads for messages, and threads for the catalog

**Problem.** One runtime of at most four threads did all TLS, Raft and coordination. A server of 32 cores was estimated to stop at 1.4 GiB/s with parity, where every source is sent twice.
And Raft's timers and heartbeats queued on those threads behind cells, so a leader could change with no fault.

**Decision.** There are two runtimes. `messages` has a thread for every two cores. `catalog` keeps the old size, and runs the catalog's tasks, its handlers and both ends of its urgent connections.
Its calls to the disk have a pool of their own, since the shared one is first in, first out, and bricks' syncs can fill it.

| Option | Why not, or why |
|---|---|
| Only lift the cap | Tokio has no priorities. On one or two cores there is one thread for messages in any case, and a heartbeat waits for all that is ready before it |
| Only spawn the catalog's tasks elsewhere | Their sockets would still be watched by the busy runtime, which must run to notice a heartbeat |
| Accept every connection on the catalog's runtime | A flood of clients' handshakes would then starve Raft |
| **Move a socket once its first byte says that it is urgent** | Chosen. The handshake stays on the busy runtime, but voters keep their connections open |
| One thread for the catalog | A leader of 1,000 nodes had four, and answers everybody's reads there |
| Lower the priority of the threads for messages | Small jobs' messages use them too |

The transport's test stops one runtime altogether, and the catalog's calls are still answered. The pool's test fills the shared pool, and the catalog's write still runs.

**What remains.** The kernel must still give the thread a core. With hundreds of nodes on one machine, or a host that takes the cores away, a leader can change as before.

The lifted cap was not timed. It binds only above eight cores a node, and no quiet machine of that size was free.
