# The last check of 0.4.0

A model that wrote none of the system listed its promises from the manual, and checked them with a recorder, a checker and NumPy references of its own.
It borrowed only the rig's disks and links, and the history check's rot and failing disk. Its scripts are not in the repository. The build was ff5b5b9e.

**It found no wrong cell and no loss.** It found a crash in the Python client, and two wrong claims in the manual.

## The promises

1. Committed cells equal their definition bit for bit, at chunk edges too, whatever crashed or ran twice.
2. A reader sees one whole version, never older than one that was reported or seen. No number is used twice.
3. A committed array survives any two losses, with copies or with parity. Replaced versions stay readable.
4. A job that fails lists its unfinished chunks. A failed or cancelled job never becomes visible, and its resubmit reuses the finished work.
5. Every job ends, even if its coordinator dies.
6. No append is lost, and a rerun has the bits of a cold run.
7. A lost node, a lost disk and rot are repaired.
8. A backup of a running cluster holds one moment, and restores on a cluster of another size.
9. A node stays within `--memory` and 100 MiB, apart from the catalog.
10. The Python client is safe to use from several threads.

## The method

Each client's requests, answers and times went into a record, with a hash of all cells that it read. The checker then computed each version afresh.

| Run | Load | Faults |
|---|---|---|
| Mixed, on 9 nodes of two disks | Seven clients: random chains of 22 kinds of step, reads, appends and reruns. Also backups | Two nodes at a time, often a coordinator: killed, stopped, paused, cut off, erased, rolled back or rotted, or a disk lost, failed, slowed or stalled. At the end two were erased, every version was read, and the backup was restored on five new nodes |
| One job at a time, on 12 or 7 nodes | Scans and stencils of 155 MB, mostly on slow disks and links | Disks and links that slow down or recover, pauses, restarts, and a killed or paused coordinator. Usually two nodes were then erased, within three seconds of the commit |
| Failing | The same jobs | A cancel, or seven of twelve nodes killed |
| Odd shapes, on 6 nodes | Random chains on one to four dimensions, of up to 24 MB | None |

Some runs had the defaults, and others forced shared reading, rims and small bricks.
Five errors were planted in a rehearsal's record, and all were caught: a flipped bit, a stale read, a failed job's output, a lost version, and a hole in a backup.

## The counts

Ten runs took nine minutes, side by side.

| | |
|---|---|
| Jobs committed; those with parity; those of 155 MB under a fault | 9,922; 1,524; 33 |
| Uploads; appends | 1,630; 316 |
| Whole reads compared | 18,022 |
| Faults | 135 |
| Of those, two nodes erased just after a commit; with parity | 29; 18 |
| Backups; restores; restored versions compared | 32; 2; 2,081 |
| Jobs that failed or were cancelled, both on purpose and both resubmitted | 2 |
| Plans refused, all for the limit of 4 MiB | 26 |

The build before the last changes to halos and memory, db084061, passed over 6,000 jobs more. Only there did an integer overflow and two jobs with parity fail on purpose.

## What it found

- **`put` crashed while another thread was first importing xarray.** That is mended in c793787a.
- **A smoothing with parity took 136 to 141 s to fail** with seven nodes down, in three runs of three. The manual said about ten seconds, and is corrected.
- **Promise 9 does not hold for every plan.** Three clients' plans on odd shapes took nodes to between 216 and 297 MiB with `--memory 64MiB`, and one to 649 MiB with 512. The step that causes it was not found.
  The large scans and stencils peaked at 146 MiB with 128, against 245 on db084061.
- **Repair is slow on an overloaded machine.** In three rehearsals, at load averages near or over 100, repair and moves outlasted a wait of 100 s, and ended later. On the last build, under about half that load, the longest wait was 60 s.

Two mismatches were the tester's own: its `shift` of int16 had the wrong type, and it recorded one kind of job against the wrong source. The recorded cells matched once each was corrected.

## Changed fault tests

These are the changes from b2ca3127 to ff5b5b9e. No seed changed, nor the simulator's `faults.rs` or `nemesis.rs`, nor the history check's checker.

| Change | Verdict |
|---|---|
| The quiet phase gives each `verify` 10 s more for each MiB (dc41779f) | **Looser in time,** for versions of 1 MiB or more. Nothing promises that speed, and damage is caught as before |
| The generator draws no plan that may lack room to grow, has too many values, or drops an absent date (d6061922) | Slightly narrower. It leaves out plans that the cluster may rightly refuse |
| The reference follows scalar labels and a table's groups, and refuses what the manual refuses (d6061922, f5c6b442) | As strict. Cells are compared as before |
| The quiet phase rewrites 11 days in place of a random patch (2e0683c0) | As strict, though that one write is less varied |
| `test_disks.py` waits for spare copies to go (d058258a) | As strict, and now requires exactly three copies first |
| `plan_faults.rs` looks only in the job's folders (54f9617f) | As strict. The same nodes are erased, a little sooner |
| Restores must have full copies, a tripled place three nodes, and a relay bounded traffic (4666239b, 68ea1a0c) | Stricter |
| `test_stored.py` also opens this release's archives | As strict for the earlier ones |
| The simulated network can choke a link | No effect on a test that sets no choke |
| The pass's test of halos also runs on slices | Stricter |

## What was not covered

Power cuts and unsynced writes, miscalculation, full disks, drains, racks, the queue's order, access, imports, region writes, and more than twelve nodes.
Of the new steps, fits, bins, `interp`, regridding, `cumprod`, `rolling_exp` and the named functions were left out.
The faults were aimed at stopped losers, resumed stripes, trials, slow links, sliced halos, and passes that stop sharing, but the record does not show how often each of those paths ran.
