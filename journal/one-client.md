# One client for Rust and Python

**Problem.** Python reached a cluster in three ways: its own HTTP stack for JSON, `ctypes` for cells, and a subprocess for exports. The two failover
policies had drifted apart (5 refusals against 8, and 3 s of silence against 2.5), and the retry after a conflict was written twice. The shared library
depended on the whole server, Raft included.

| Option | Why not, or why |
|---|---|
| One more function behind `ctypes` | It keeps raw pointers, handles that an interrupt can lose, and a polling loop in Python |
| A typed Python method for each route | Every new field would be written three times |
| **PyO3, with one call that takes JSON** | Python builds requests and reads answers, and Rust does everything between |

Cells, exports and the retry after a conflict have methods of their own. The module uses the stable ABI of Python 3.11, so one wheel serves each later
version, but not the free-threaded builds. It needs no interpreter to compile.

A call runs its future on the calling thread, without the GIL, and looks for signals every 50 ms. Ctrl-C drops the future.

## Times

Release builds under Python 3.11, against the same five local nodes. Before is 0.1.0's client, and after is ded80f3, which also
[uses TLS on loopback](proving-nodes.md), so the table shows both changes. Each figure is the median of five runs, taken in turn, with their range. **The machine was
busy,** with a load of 41 to 50 on 32 cores, so only large differences mean anything.

| | Before, ms | After |
|---|---|---|
| `connect` | 2.9 (1.8–3.2) | 5.2 (4.3–7.6) |
| An array's record | 1.4 (1.3–1.9) | 1.7 (1.6–1.9) |
| 2,000 records, on 8 threads | 1,514 (1,362–1,629) | 1,039 (667–1,259) |
| A read of 4 KiB | 2.3 (2.0–2.8) | 2.0 (1.9–2.1) |
| A cumsum of 4 KiB | 14 (13–24) | 25 (14–26) |
| The same, in 20 runs at a load of 42 to 73 | 22.7 (16–29) | 22.6 (14–28) |
| `to_netcdf` of 4 KiB | 48 (24–54) | 15 (12–31) |
| A read of 1 GiB | 250 (184–302) | 269 (227–372) |
| Its CPU, in the client | 833 (776–999) | 1,057 (993–1,197) |
| Its CPU, in the nodes | 716 (704–796) | 880 (788–908) |
| `halocline info` | 20 (19–26) | 20 (18–29) |

An earlier series, at a load of 49 to 121, agreed on the direction of all but the last row, and had 497 ms against 766 for the large read. Cells went through the
Rust client before too, so we put that row's cost down to TLS. Nothing here is a reason to avoid PyO3.

## The test that failed once

`test_a_client_leaves_a_stalled_node_and_a_dead_one` once found a stalled node still current. It took two things, and we reproduced each on 0.1.0.

- `SIGSTOP` is not immediate. At a load of 76, a node answered a request that was sent after the signal in 1 of 100 tries. The test now waits until the process has stopped.
- Python and the Rust client each kept their own idea of which nodes had failed. If the node answered the last JSON call and then stalled the read, only Rust
  learnt of it. That needs no race, and is now `test_a_node_that_stalls_a_read_is_left_by_every_call`.

The Rust client had no current node: after a minute it went back to the first that it was given. It now stays with the node that answered until that one fails.

## What Python's own stack had been doing for us

- **Reading an answer after a failed write.** A node refuses a body that is too long, and closed at once, which resets the connection. The Rust client lost
  many of these answers, took the nodes for dead, and once needed 18 s to report the mistake. A node now reads on for up to ten seconds after its last answer.
- **Sending a path as it is.** A URL resolves `.` and `..`, so `versions(".")` would have asked for an array called `versions`. Such a call is refused.
- **Exporting in another process.** Rayon's global pool has no threads after a fork, so each export has a pool of its own.
- **Waiting for a cluster that restarts.** A new Rust client gives up at once if nothing listens. One that replaces another, after a fork, a pickle or `close`, keeps trying.
