# The known issues, checked one by one

**Problem.** The README listed 25 open bugs. Seven had a test, seven were only suspected, and several were older than the scheduler, the supply and the ledger.

**Method.** Each existing test but one was run, and its failure was checked. Every other entry was tried on real nodes, or in the simulator where it needs a fault at an exact moment.
A script's control was seen to pass. The builds were c0a830c6 and later, on a machine at a load of 60 to 120.

## Their tests still fail for the stated reason

Six tries after kills for memory, readers on links that ignore priority, changed permissions, the stalled mount (300 s), virtual datasets, and the long list of unfinished chunks.
The stalled mount's further wait for headers still has no test. The test of the founder's lost disk was only read: it names the failure that it expects, so the suite checks that.

## Shown, and given a test

| Entry | What was seen | Control |
|---|---|---|
| Large plans | A `pad` of 16,000,000 cells took a node with 128 MiB to 570 | A hundredth as many cells |
| Long attributes | A file of 9 MiB took such a node to 784 MiB, in NetCDF-3 and in NetCDF-4 | Short attributes |
| A read passes a small `--memory` | 191 to 201 MiB with a limit of 64, beside six jobs. An answer is charged at most a quarter of the limit | A read of 4 MiB, with 131 to 141 |
| Stalled transfers on a full disk | A third user got no answer in 10 s | With room, 1.2 s |
| A dataset's write loses to rivals | It needs no fault. An append of 256 steps lost to 71 appends of one, and took 60 s, until after they had stopped | 2.8 s alone |
| The only voter, beside a full disk | **It was worse than listed.** After the restart that the entry advised, version 4 was current where 24 had been committed. That is fixed in d15bc0ac | No disk fills |
| What that fix leaves | The same, if two disks fail in turn | Neither is away at the commit |
| A deadly cell, two entries | Six of twelve nodes died in a window, in a scan with parity, and with a source that has parity. In the last two, only runs whose nodes were restarted spread, where the entry had blamed nodes that stay down | Three die in the tests beside them |
| A wrong total | One flipped bit made three sound nodes refuse a cast to `uint8` | With `int32` the job commits the right cells |
| An array that is moving | 74 simulated seconds | 10 once it has moved |
| Shared messages in HDF5 | The library misreads their table, and the file is called damaged | |
| Requests to a bucket | Five or six for each chunk of 160 KB to 1 MiB, and not nine. Chunks of 16 KiB took 1.4 | |

## Removed or moved

| Entry | Reason |
|---|---|
| A resubmit computes again once its source has moved | [Precedents](precedents.md) fixed it, and the entry was forgotten. The test is `a_resubmit_finds_finished_work_although_all_of_its_source_has_moved` |
| Small jobs on a region with parity had become slower | Release builds in turn gave medians of 142, 119 and 142 ms, against 1,449, 292 and 1,936 for 7232c914. The earlier figure was a development build's, at a load of 170 |
| A rerun keeps stripes on a slow node | No job remembers speeds since the [pace](pace.md) was removed, so a rerun is like any other job. The manual's page on nodes says so |
| A slow link is not remembered or named | The same |
| Dozens of jobs pass a small `--memory` | It is now part of the entry on reads. Sixty mixed jobs stayed within the bound here, at 158 MiB of 164 and 175 of 228, but other mixes have passed it |

## Kept without a test

- **Progress after a restart.** A restarted node does not count its stored totals again. In one simulated run, a reduction's mark stayed at 367 while its totals rose to 511, and the job failed after six lost coordinators.
  That run had very slow disks and took minutes. In three quicker forms the mark was passed in the end. Where that was timed, it took 21 to 27 s, against 8 for a job that makes bricks.
- **A leader that changes with no fault,** which was two entries. Twenty restarts of all of seven nodes, at a load of 120, each elected one leader and kept it for six seconds. The case just after a restart has since had [a fix](bugs/277-new-voters-had-no-patience.md), and is no longer listed.

## Added from the journal

- **A job fails once all the first replicas of a table's shard are lost,** although each was repaired before the next went. [A check](supply-and-scheduler-check.md#not-tried) had suspected it, and it showed in all of five simulated runs. With two losses the job commits.
  A worker kept the places of its tables from its first setup. That is [fixed](bugs/265-table-was-sought-at-its-first-replicas.md), so it is not listed.
- Reductions that [call sound nodes slow](everyday-jobs.md#what-stands-in-the-way), a short job that [loses its stripe](bugs/276-a-hiccup-dissolved-a-stripe.md), and chains across seams that need over 64 MiB, are listed as their finders measured them.

A plain cascade no longer [fails with 64 MiB](revisions-and-cascades-check.md): nine chains of up to 50 turns all ran.
Two nodes that [first start on one empty folder](bugs/lesser-faults-of-disks-and-waits.md) within milliseconds were not tried, and are not listed.
