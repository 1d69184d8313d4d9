# A check of the supply, the scheduler and restarts

A tester who wrote none of them tried to make the [supply](supply.md), the ledger of memory, the [scheduler](scheduler.md) and a restarted node lose data or answer wrongly.
It ran unchanged builds from dc15a107 on, some of them made by their authors just before or after a landing, as separate processes. Each was in a network namespace with a paced disk and link. The machine was overloaded throughout, so no time here means anything.
There were three finds. Two are fixed, and the third is a known issue.

## Found

### A folder that moved in mid-job carried a faulty vote

Two of five machines round wrongly. While a job runs, one of them exchanges folders with the third replica, and each address follows its folder.
In five runs of six, 117,627 wrong cells committed, and nobody was named. The cells were right in all nine runs with no exchange, with one between a cancel and a resubmit, or with the addresses left on their machines.

The [earlier fix](bugs/emptied-machine-voted-twice.md) raises the job's fence, and counts on the next driver to tell the moved node of its doubt. But the old driver polls for another half second, and a run keeps the first setup that it gets.
The node now hears its doubt with its incarnation (920cd2b6). The same script then gave right cells three times of three.

### A restarted node took up damaged bricks

A node is killed in mid-job, and a bit flips in two bricks that it had finished. With the first logbook (920cd2b6), the job committed and `status` promised two losses, while `verify` found damaged copies.
With parity those were the only copies of their bricks. It did not happen without the flips, nor before the logbook. Only a brick's index had been opened, and now all of it is read before the seal (06c61185). The same script then found every copy sound, with copies and with parity.

### A deadly cell kills more nodes than its voters

The [guarantees](../docs/guarantees.md#every-job-ends) say that work which kills its nodes cannot spread. To try that, the nodes trapped floating-point overflow, and died if a marked cell caused it.

| Job, on 12 to 20 nodes | Nodes killed |
|---|---|
| A scan with copies, also with the scheduler and unlike speeds | 3 |
| A cumsum with parity | 6 in all three runs, one of them with the scheduler |
| A sum along `lon`, whose nodes are restarted after 2 s | 6 to 9 in four runs of five, and 3 in the other |
| A smoothing, whose nodes are restarted | 7, in one run |

Every job that was watched to its end failed as it should. By reading, there are two causes. A stripe that gives way to copies puts further nodes on a shard that nobody has finished.
And an author asks up to four spare witnesses, which borrow the brick, as soon as a witness is missed, although it has yet to survive its own pass (`crosscheck/canvass.rs`).
It could wait for its own value first, unless the witness is only slow. That was not tried. The script in `open_bugs/` shows the case of parity in about half its runs.

## Held

A *round* is one to six jobs of 32 to 256 MiB under one or two faults. Every cell is compared with NumPy's, on values whose sums are exact in any order, and `verify` counts the copies. Half of the outputs are read with two nodes cut off.
The faults were kills, clean stops, pauses, cuts in one or both directions, lost large packets, resets, slow links, slow or stalled disks, emptied or copied folders, and rot.

| What | Tried | Result |
|---|---|---|
| The supply, the ledger and resumed stages | 71 rounds, with copies and parity, down to a `--memory` of 32 MiB | No wrong cell, failed job or hang |
| Three votes | 74 rounds in which two nodes round upwards, where that matters in a few cells only. 16 had the scheduler and unlike speeds | No wrong cell, and no sound node was named. One job failed, as told below |
| The logbook, and keepers that read their own disks | 46 rounds. Also imports, appends, region writes and reruns in two runs of four minutes, while a node restarted every three seconds | Right cells, and every copy sound |
| The scheduler | 31 rounds with speeds that change. In seven, a whole rack was cut off the moment that the job committed | Right cells, and no shard had two copies in a rack |
| The second scheduler, and late votes that move (d3bcb0aa) | 27 rounds with speeds that change, 12 of them with two nodes that round upwards | No wrong cell, failed job or hang |
| The [history check](history-check.md) | 200 s with 21 faults, on disks and links whose speeds change every few seconds | 794 commits, and no broken promise |
| Faster kernels, streamed tables and recut stencils | 1,600 random plans on odd shapes, with infinities, NaNs and signed zeros, against dc15a107. Also 16 rounds | The same bits, but for one plan that used to be refused |
| Reuse of those | About 840 runs of random plans, after writes of a few cells or on each other's outputs, against cold runs | The same bits |
| Long lists | 13 pairs of plans that differ only in a list, with reuse and with a killed coordinator, against xarray | Right. A resubmit of such a plan is refused, and says why |
| `recur`, `dot`, `cov`, `sort` and `rank` | 390 jobs after appends and region writes, 150 of them during restarts, against NumPy | Right |
| Seams | 418 jobs on the 13 faces of an LLC grid against xgcm, and on both folds at all four points, with reruns | Right |
| An image from before the upgrade | It starts at a new address beside two voters that are cut off, and restarts there | It is held, and only the larger side commits |
| Copied folders | One and then both of a node's two folders are copied | No page of their bricks is dirty once the node is healthy |

In the job that failed, two replicas of a shard miscalculated and the third was paused, which is one fault past the model. The paused process was also gone after 90 s, with nothing in its log.
A pause of 130 s did not repeat that. A stopped process cannot end itself, so something else on the shared machine probably killed it.

## Changed tests

Each changed test was read against the one before it. Those of refusals follow the new limits, and the two refusals that were dropped are now answers.
The tests of crowds keep their bounds, but run with sharing off. So with the default settings, nothing bounds a crowd's calls to the catalog, or shows that readers of different cells leave the leader in place.
The planner's drawn plans may now store a copy before a recut stencil, which is the design.

## Not tried

- Real power cuts, full disks, and clusters with forwarders or relays.
- Stripes that wait for a restarting node, keepers that take up their rows, and crowds of readers that share a fetch.
- A job that outlasts three losses, each repaired in turn, of nodes that do not come back. A worker keeps the places of its tables from its first setup, so such a job may fail although its source is whole.
  With nodes that came back empty, both such jobs committed.
