# Hot cells and single days

The cases are in `benchmarks/rig/traffic.py`. The figures are from 12 nodes whose disks and links do 20 MB/s, and a source of 128 x 50 x 192 x 320 with tiles 32 days deep. The machine's load was 30 to 90.
The old build is a release build of b37e4320, and the new one a development build. The rig has no page cache, so it overstates what hot cells cost a disk.

## Thousands of readers

In turn with the new build, 7232c914 took 11.2 and 11.7 s for 3,000 readers of one patch, against 0.71 and 1.10. With parity it took 31.8 s against 0.70. Sharing each [run of tiles](supply.md#crowds-of-readers) helped only the nodes that lacked them, and left each reader to decode its own.
A node's readers now share the whole answer, so no tile is kept outside the supply. It is still kept only if a second reader came meanwhile, and for a second. A read that checks the copies shares nothing, and drops all that is kept.

| | Seconds, before | After | MB read, before | After |
|---|---|---|---|---|
| 3,000 of a patch | 7.0, 3.9, 3.9 | 1.5, 0.40, 0.70 | 747, 416, 367 | 17, 7, 6 |
| The same, with parity | 5.5 | 0.64 | 353 | 12 |
| 300 of a map | 8.6 | 1.8 | 1,554 | 221 |

One Python process makes all the requests, which is probably most of the time that is left. Readers of different cells of one tile share nothing but the page cache.

## Small jobs on one region with parity

`source/lent.rs` had been built for this, and not timed. These are three seeds of the old build, which has it. 7232c914 had a median of 3.1 s with parity, against 0.35 with copies.

| | Median, ms | p95, ms | MB read |
|---|---|---|---|
| Parity | 170, 160, 271 | 597, 582, 2,027 | 213, 404, 728 |
| Copies | 212, 531, 335 | 652, 986, 696 | 613, 1,284, 1,025 |

**A later build seemed to have regressed, and had not.** Its development build gave medians of 2.4 and 6.3 s at a load of about 170, where 7232c914 had just given 0.73.
On shared cores at a load of up to 100, 7232c914 then gave 0.2 and 8.2 s, and c0a830c6 gave 1.5 and 3.2 with parity, and 2.6 and 4.7 with copies. With parity it read less than half, and sent less than a fifth, of what 7232c914 did.
These are release builds on cores of their own, in turn, with three seeds for each kind of source.

| | | Median, ms | p95, ms | MB read | MB sent |
|---|---|---|---|---|---|
| Parity | 7232c914 | 1,449, 292, 1,936 | 2,907, 1,259, 4,059 | 949, 1,049, 958 | 650, 716, 660 |
| | c0a830c6 | 142, 119, 142 | 372, 314, 353 | 340, 367, 333 | 31, 26, 21 |
| Copies | 7232c914 | 164, 119, 240 | 535, 243, 700 | 634, 679, 689 | 7 |
| | c0a830c6 | 189, 111, 208 | 536, 393, 439 | The same | 7 |

So parity takes 0.75 of the time of copies, where the target was 1.5. It sends less than a tenth of what it reads, which leaves no room for rebuilding.

Parity wins in the table only because its borrowers have a cache, and the rig's replicas have none. The supply cannot take that cache's place: it shares within one job, and the holder would send each job's tiles twice.

## One day

A job's size was that of its cells, so a day of this array counted as small. It went ahead of everybody, and its three voters each read 200 MB. The tiles that it decodes now count too, at a quarter of their size, which is about decoding's share of a [pass](cpu.md).
At their full size, the lab day's long and narrow selections would lose their class too. The effect on other users' waits was not measured.

| Disks; links | Seconds, before | After | MB read, before | After | MB sent, after |
|---|---|---|---|---|---|
| 20; 20 MB/s | 3.0, 3.2, 3.1 | 3.4, 2.5, 2.5 | 614, 636, 614 | 345, 315, 269 | 379, 387, 376 |
| 5; 5 | 11.6 | 8.5 | 614 | 420 | 339 |
| 5; 15 | 15.4 | 7.8 | 763 | 331 | 390 |

**The target was five times as fast, and this is 1.2 to 2,** for about 40% more CPU. The obstacle is the tile. Its one hash covers all 32 days, so each voter needs all of its bytes, from its disk or its link.
That allows at most twice the speed where links match disks, and three times with any links.

| Option | Why it was not built |
|---|---|
| One voter cuts the day out, and sends only that | It still reads each tile once, so it gains three times at most. All three votes would rest on one node's cut |
| A hash for each step of a tile, and a codec that can start at any | A new format, whose index is 32 times as large |
| Tiles one step deep | They are for all jobs, and a series or a scan pays what a map gains |
