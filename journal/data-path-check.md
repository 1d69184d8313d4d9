# Checking the new data path

[Shared reading](shared-reading.md), [rims](rims.md), [loaded bricks](loaded-bricks.md), [going round slow nodes](slow-nodes.md), [trusted checks](trusted-checks.md) and
carries sent as hashes were each tested alone. This check, by a model that wrote none of them, ran them together on real processes of a debug build. It found no wrong cell,
no loss and no job that did not end. It found one sound job that failed.

## What they could break

| Promise | How it could break | Checked by |
|---|---|---|
| A stencil equals the unchunked result | A stale, damaged or misplaced rim | Stencils after every kind of write, with harmed rims |
| Cells equal the reference, and a rerun has a cold run's bits | Another voter's tile; a loaded brick; a carry that is only a hash | Long scans, and reruns after writes |
| A commit survives two losses, and readers see one version | A substitute's receipt; a trusted check | Two nodes killed or erased in mid-job and just after the commit; the history check |
| Every job ends, and only a fault fails a sound one | Waits in the queue or for a lost reader | A limit of 200 s on each job. The longest took 17 s |
| Only a node that miscalculates is named | A rotted rim that looks like a wrong vote | No disagreement with harmed rims; the `miscalculate` fault |
| Earlier releases' data opens whole | Bricks without rims | Three clusters that 985bb77 stored, written to before and after the upgrade |

## Random jobs

A script drew arrays of two to four dimensions, with time first, in the middle or last, as floats, packed floats and integers. It uploaded or imported them, appended along any dimension,
and wrote regions, some exactly on a brick's edge. After each write it ran the same plans again: smoothings, stencils with every edge rule, shifts, differences and windows, on any pair
of dimensions, with scans and selections around them. It dropped the bricks from the page cache before most jobs. Before a third of them it harmed half the rim files of all nodes:
cut short, a bit flipped, zeroed, deleted, or replaced in whole or in part by an older or another brick's. Every output was compared with `history/reference`, bit for bit.

| Cluster | Jobs that matched | Faults in mid-job | Just after the commit | Drains |
|---|---|---|---|---|
| Rims and sharing forced, bricks of 8 or 16 KiB | 417 | 27 | 19 | 3 |
| The same, with 3,000 to 20,000 times | 253 | 33 | 32 | 13 |
| Stored by 985bb77, and then upgraded (the first few jobs ran on that) | 346 | | | |
| Default settings, arrays of 47 and 56 MB | 48 | 4 | 8 | 3 |

By default a brick gets a rim if that is at most 32% of its cells, which takes about 13 x 13 cells across. Its file, rounded up to 4 KiB, must also fit in 32% of the stored brick on the keeper,
and in 2% on the witnesses. So witnesses keep no hashes for a brick under 200 KiB.

## The failure

With one node down, an append and then a rerun of a scan along time under a one-cell stencil failed as `internal`. The substitute has no earlier output, so it asks for whole halos.
A replica that has one had fetched only its carry's hash, and the pass over the rims looked for the carry's lanes. It now fetches them, as any other pass does.
Arrays whose columns fit on one node never showed it. `history/tests/test_reruns.py` failed three times of three before the fix.

## The history check did not reach these paths

Job stats could not show whether they had been used, so three counters were added. In a default recording, none of 295 jobs took a halo from a rim or loaded a brick.
`--as-if-large` now forces all three paths, and one more fault run asserts that each was used.

| Recording with `--as-if-large` | Commits | With shared reading | With rims | With loaded bricks | Rules broken |
|---|---|---|---|---|---|
| Nine faults: kill, pause, erase, roll-back, kill-all | 1,014 | Not yet counted | 79 | 3 | None |
| Rot, miscalculate, drain, stall-disk | 1,080 | 238 | 27 | 3 | None |
| A sweep with 15 faults, and bricks dropped from the cache | 482 | 224 | 15 | 13 | None |
| Kill, pause and erase, as in the suite | 329 | 93 | 39 | 28 | None |

At first few jobs loaded bricks, because small ones stay in the page cache. Before the last run, `--sharing always` was made to load cached bricks too.

## Tests that changed since 542b0b4

| Change | Verdict |
|---|---|
| `half_dead::receipts::a_commit_cites_no_shard_that_was_lost_while_the_job_waited_for_another` stalls three disks, not one | As strict. Its last check is the same, and it now asserts that the job was still waiting |
| `sharing::a_reader_or_a_referee_may_be_lost_at_any_step` counts stretches sent after the loss, not repeats of the fatal step | As strict. The loss must still happen, and the readings now have a bound |
| `crowds::readers_of_cells_on_slow_links_leave_the_leader_in_place` | As strict. It passes on links that honour priority, and is still expected to panic on those that do not |
| `racks::racks_that_are_named_later_are_used_and_too_few_are_reported` | Stricter, with a longer phrase and one more |
| The simulator's flaws spoil rims with halos | Stricter |
| The simulator's count of copies knows stripes | As strict. Without stripes it is the same count |
| The simulator's setups, request ids and drawing of plans; `plans.rs`; `plan_reruns.rs`; `upload` in `sharing.rs` | As strict. The suite's earlier seeds draw the same |
| `losses::a_quick_restart_copies_nothing` compares modification times across the restart only, and inodes and birth times throughout | Changed by this check, since `verify` now records itself in those times. It needs another reader's verdict |

These verdicts come from reading the changes. No bug was planted to try them.

## Not covered

Release builds, bricks of full size, short memory, full disks, one-way partitions, parity, and nodes that are slow without being paused or stalled. No tile was rotted within a trusted period.
Faults came at a share of a job's progress or just after its commit, and were not aimed between a receipt and the commit. All but 69 of the random jobs ran on builds from before 49868239.
