# A night that costs what changed

**Problem.** Appending 0.13 MB to 4,000 days read 619 MB, and the rerun of a cumsum 380 MB, because a commit [reads every tile that it shares](bugs/06-shared-tiles-unread.md). The scrub then read the same files again.

**Decision.** The default stays. A file's modification time already says when it was written or scrubbed, so a commit's reading now sets it too, and `--trust-checks-within` compares against it, file by file.

| Option | Why not, or why |
|---|---|
| A time of the last check for each version, in the catalog | It says nothing of one replica's file, which repair may have replaced, nor of kept work |
| Reading a sample each night | The scrub is that already |
| **Each file's own time** | No new state, and it holds under every name of the file |

Only a brick's own file is marked as checked. A layer may hold tiles that this brick does not use and an older version does, so the scrub still reads layers.
The cluster's setting is a node flag and not a policy, since the clock and the files are the node's.

## Figures

12 nodes with emulated disks of 25 MB/s, days of 128 x 256, three nights each, on a busy machine, with `7d`. The last outputs equalled cold runs'. Seconds, and then MB on the last night:

| | 1,000 days | Read, written, sent | 16,000 days | Read, written, sent |
|---|---|---|---|---|
| Append | 0.23, 0.16, 0.19 | 1.5, 1.4, 0.03 | 0.22, 0.18, 0.21 | 0.4, 0.3, 0.03 |
| `cumsum` | 0.17, 0.28, 0.13 | 1.3, 2.6, 1.5 | 0.25, 0.19, 0.22 | 0.2, 3.7, 23.2 |
| `smooth` | 0.31, 0.36, 0.25 | 2.2, 1.4, 0.2 | 0.26, 0.24, 0.27 | 0.4, 0.3, 0.5 |
| `mean` | 0.25, 0.31, 0.35 | 36, 0.8, 1.6 | 0.20, 0.23, 0.23 | 20, 4.7, 13.9 |

Without the switch, 985bb77 took 0.6 to 0.7 s and 156 MB for an append at 1,000 days, and 2.3 to 2.5 s and 619 MB at 4,000.

## Carries

The bytes sent still grew sixteenfold, since a brick's key needs its carry. But the key needs only the carry's hash, and the balance only its proof. A rerun now asks for that *outline*, and fetches
the lanes if a pass starts, holding them against it. The table was measured before that change. With it, a rerun on 4,000 days sent 7.1 and 7.4 MB, where 985bb77 sent 9.9.
I had expected to save three fifths.

Totals still go up the tree, and each job stores them again, so both grow with the archive. The next step is to store each block's total and its carries' outlines under a key made from the bricks' keys below it.
