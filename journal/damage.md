# Damage belongs to the file

**Problem.** Directed tests at 1aea7a8 lost data under default settings, in ways that thousands of simulated seeds had not.

- A job committed an output with no sound copy, from a sound source. It linked a kept stage, which nothing had ever read.
- Reruns went on linking a tile that `verify` had reported lost, since damage was noted for one folder and the file had other names.
- A restart forgot all damage, and `status` said that a lost array was healthy.
- The scrub skipped a 32nd of the shards at each catalog error, and started at a random place after each restart.

The cause was the same each time. Reuse is a hard link, so the thing that rots is a file, but the bookkeeping was by shard, and in memory.
The simulator missed it because it rotted at most two nodes at a time, as the fault model says of versions.

## Where to record it

| Option | Why not, or why |
|---|---|
| A list of inode numbers in a file | It cannot be written on a full disk. Numbers are reused, and change when a folder is restored from `tar` |
| A marker file beside each name | One is needed for every name, and a link made at the same moment escapes |
| A hard link to the file in a `damaged/` folder | It needs its own garbage collection, and every open would have to consult an index |
| The hash of the file's index | Another copy with the same hash may be sound, and a repaired one is |
| An extended attribute | Not every file system has them, and `tar` drops them by default |
| **The modification time** | Chosen. Stored files never change, so it is free. It takes no space, holds under every name, and goes with the file |

Only the last was built. One fixed time means "damaged", and any other is when the file was written or last scrubbed. Opening a brick already
called `fstat` on each of its files, so refusing a damaged one costs nothing and needs no index. The price is a `stat` of every name at each start,
in each slot of the scrub, and once after new damage, to find the file's other names. A backup tool that goes by times will also look at each file again once an interval.

A damaged file is replaced even if the bad tile is one that no version uses any more. If the other keepers cannot supply the brick, repair
takes the good tiles from the damaged file itself. Without that, one failed read would have left a cluster with one copy marked for ever.

## The scrub

It lists files by inode, so it reads each once, and covers kept work with no help from the catalog. In each slot (at most an hour) it reads the
oldest files, at the slowest steady rate at which none is late. Reading only what is overdue would read a whole import in one burst, a week later.
A fixed share of the disk in each slot reads a small store many times over.

The catalog is still needed to notice a file that has vanished. That check opens each brick and reads no tile.

Stored totals are left out. Each is checked against its hash whenever it is used, and a bad one is computed again.

## What a job reads before it commits

`is_nightly` turned off all checks of reused bricks. Its reasoning was that a linked file is as safe in tonight's version as in last night's.
That is true only of files that a version has.

| Option | Why not, or why |
|---|---|
| Read all that is reused | A rerun would read its whole output every night |
| Trust the scrub for kept work too | A new version could still start with no sound copy, where computing it again was possible |
| Read any brick that is found in kept work | If one job keeps what another commits, the newest name is always the kept one, and the whole output is read every night |
| **Read the tiles whose bytes no committed brick has** | Chosen. It compares inodes and offsets with the latest committed brick of the same line |

A node knows most committed stages from upkeep, and otherwise asks the catalog once for each stage in a run. If there is no answer, it reads.
Stages that are not committed stay unread, since a chain's rerun would otherwise read them whole every night. If all three copies of one rot within an
interval, the job fails and the next one computes it again.

### Measured

4,001 x 128 x 256 float32 that had been appended to, bricks of 32 MiB, five nodes on one 32-core machine, and the `dev` profile. Bytes are for all
three copies. Times are as Python sees them: the median, with the range. Other work kept the machine's load near 110, so trust the bytes, and only large differences in time.

| Job | Runs | MB read at 1aea7a8 | MB read now | ms at 1aea7a8 | ms now |
|---|---|---|---|---|---|
| `cumsum`, cold | 1 | 803 | 803 | 550 | 506 |
| `cumsum`, rerun after an append | 30 | 2.6 | 2.6 | 74 (56 to 102) | 85 (54 to 121) |
| A mean that another job kept, first commit | 7 | 0 | 0.34 | 37 (25 to 46) | 44 (37 to 60) |
| The same again | 7 | 0 | 0 | 33 (24 to 36) | 35 (28 to 48) |
| A failed job's whole output, first commit | 5 | 0 | 361 | 47 (37 to 56) | 251 (202 to 358) |
| The same again | 5 | 0 | 0 | 40 (36 to 46) | 52 (50 to 76) |

A rerun reads nothing more than it did. A first reuse reads the kept work once, which here took half the time of computing it.

### In the simulator

Seeds now cancel some jobs on edited versions, and rot kept stages and totals on any number of nodes while no job runs. With the new check taken out,
3 of 260 seeds failed (78, 116 and 175), so chance finds this seldom, and the scripts in `sim/tests/scripts/rot.rs` force it. With the check, 399 of 400 passed.
Seed 228 has no rot in it: a job whose coordinator could reach only one other node never ended.

## Repair first

A pass of upkeep deleted all garbage and then repaired. Deleting in a task of its own would lose the rule that a node never deletes on an older view than
it has vouched on. So the one loop now fills first, and deletion stops between two files when an alarm or a change of groups comes. It always gets a quarter of a second,
or a brick that can never be repaired would stop it for good.

A node whose repair fails for lack of room says so in its heartbeat, and the leader moves those groups with the usual fourth keeper. Having the leader go by free space alone
was rejected: every restart makes a node check all its groups, so a nearly full one would have lost them all.

A brick that no keeper can supply is tried again every second, with a read and a partial write each time. That has no back-off yet.

## Wrong guesses

- **That repair could go on copying each damaged brick whole.** Once every name of a file is repaired at the same time, each version would get a copy of its own.
  Repair now shares tiles in a damaged shard too, which needed a link to replace a damaged layer of the same name. Before, it kept the old one.
- **That the first test of kept work tested anything.** It passed on the old code: the simulator's client turns reuse off for one job in four.
