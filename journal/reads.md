# Reading cells

**Problem.** `read()` should take half of zarr-python's time on the same cells. It took about the same on a whole array
from Python, and four times as long from Rust. Clients cut a box into slabs with no regard for bricks, and sent each to any
node. That node asked a keeper for every tile, itself included, so each tile was decoded and checked twice, and cut tiles
were encoded again in between. The Rust client then joined the slabs on one thread.

| Change | Why |
|---|---|
| A node cuts the box along bricks and tiles, and names each part's keepers | Each tile is decoded once, and crosses the network once. The cutting is written once, and clients need not know layouts |
| A node decodes its own tiles straight into the reply | No message to itself. If that fails or takes 3 s, it asks the others |
| A small or sparse read is cut into runs of as few as two tiles, 32 at a time | It decodes far more than it returns, so cores are what it lacks |
| The leader confirms the version while the cells are read | A purge is still seen at once |
| Python fills a buffer with one `MSG_WAITALL` call | With Python's own timeouts, every arrival cost two system calls and two waits for the GIL |
| Rust fills the result from many threads, in locked stripes | Touching fresh memory is most of the client's work |

`benchmarks/reads.py` on a quiet 32-core VM, with five nodes, float32 and everything in memory. Milliseconds, the median of
three runs, as Python / Rust. zarr-python 3.5.0 reads a local folder with the better of no codec and LZ4. Cubes are chunks of
32 x 128 x 256, and maps are 1 x 512 x 1024.

| Array | Read | Before (4c30950) | From keepers (64a12c2) | zarr-python | With `zarrs` |
|---|---|---|---|---|---|
| 8 MB | whole | 15 / 15 | 17 / 9.5 | 3.9 | 1.8 |
| | map | 3.9 / 2.7 | 1.8 / 1.5 | 0.73 | 0.72 |
| | history | 3.6 / 2.5 | 1.8 / 1.6 | 3.2 | 1.4 |
| | box | 4.6 / 3.9 | 2.8 / 3.0 | 1.5 | 2.8 |
| 2 GB, cubes | whole | 923 / 3,406 | 1,012 / 479 | 857 | 170 |
| | map | 12 / 11 | 6.2 / 6.2 | 12 | 3.2 |
| | history | 6.1 / 5.3 | 3.7 / 3.7 | 24 | 4.4 |
| | box | 5.2 / 4.0 | 3.3 / 3.5 | 3.4 | 3.1 |
| 2 GB, maps | whole | 987 / 3,522 | 1,112 / 551 | 835 | 161 |
| | map | 11 / 9.9 | 5.4 / 6.2 | 1.3 | 1.1 |
| | history | 6.0 / 4.8 | 3.8 / 3.9 | 669 | 43 |
| | box | 4.9 / 4.1 | 3.6 / 3.6 | 19 | 4.4 |

Reading from keepers did nothing for Python's whole arrays, which pointed at the client. `MSG_WAITALL`, the overlapped
confirmation, shorter runs for small boxes, and one call for up to 16 MiB came after these figures.

**A wrong guess.** A point's history was thought to be slow because requests carry 16 tiles however small. Runs already
grew for thin tiles. The cost is that one cell's history decodes and hashes every 256 KiB tile along it, and few ran at once.

**What is left.** A tile is 16 steps deep whatever the user's chunks, so one map decodes 16, where a Zarr store with a map
to a chunk reads one file. A checksum covers a whole tile, so less cannot be checked. Flatter tiles would cost scans and
histories. A small read also pays for HTTP, a hop to a keeper and a round trip to the leader, about a millisecond in
all, and that is zarr-python's whole time for one small chunk in memory. Python's TLS sockets return one record a call,
and were not measured.
