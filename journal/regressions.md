# Old bugs, tried again

Release 0.4.0 reshapes the coordinator and refuses requests that used to be accepted, so a [fixed bug](bugs/) could have come back. The 149 scripts that
first showed those bugs were therefore run against a wheel of e84b099, on an overloaded machine. They are kept outside this repository.
**No bug had come back.**

| Outcome | Scripts |
|---|---|
| Passed unchanged | 130 |
| Passed with another set-up | 16 |
| Failed on a refusal that is meant | 2 |
| Gave no verdict | 1 |

All but the two longest were run again on 60c4f66, where jobs read their bricks fewer times. Of those 147, only the two with meant refusals failed.

## The set-ups that changed

| The script's subject | What it needed |
|---|---|
| Selections after a source is stored with other chunks (three scripts), a leap of the leader's clock, a missing snapshot, exchanged Zarr shards, a stale fill in `put`, and nested masked lists | `overwrite=True`, since each puts one name again |
| A nightly append to a restored archive | `--overwrite` on the restore |
| Unwritten records that read as zero | `--allow-unwritten` and `--overwrite`. Otherwise it passes on a refusal, and compares no cells |
| A saved integral | Plans made from `client.latest`. Otherwise it passes because every `save` is refused |
| Going back to 0.1.0 | The archive's first `put` comes during the overlapping upload, so that the upload is still refused at its commit and not at its start |
| A damaged `catalog/memory` | It reads the recovery's generation from `catalog/identity`, and still damages `memory`. It gave no verdict on 0.3.0 |
| An append that is resumed | Its clean-up must bear a folder that vanishes while it is listed |
| The Python package of 0.1.0 | No `PYTHONPATH` or `HALOCLINE_BIN` that points at a newer build |
| Labels that differ from xarray's | xarray 2026.12. Version 2026.9 labels `diff(n=2, label="lower")` otherwise, and 0.3.0 fails beside it too |

All ran with `HALOCLINE_PLAIN_HTTP=1`. Many accept any refusal, so a new one could stop a script short of its subject and let it pass.
Most of those that take under a minute were run again with their errors printed, which is how the unwritten records were noticed.

## The three that did not pass

- One wants durations as windows, which 0.3.0 refused too. Its other cases pass, given `--overwrite`, `client.latest`, and cells in a variable that it left unwritten.
- One wants a plan to mask an operand's flag by its valid range, which is now refused. Its other two cases pass, given `valid_range=True` in `put`.
- One lists jobs while 60 are running, and stops its seven nodes once they hold 8 GiB in all. They reached that before the last job was submitted.

The last shows a fault that is not new. Each job subtracts an operand of 1 MB, raises the result to a power twenty times, and takes a mean.
With `--memory` at 512 MiB and the script's cap at 24 GiB, these were the nodes' peaks after about 30 s. All were still rising, and the cause is not known.

| Build | GiB for each node |
|---|---|
| 0.3.0 | 2.9 to 3.9 |
| e84b099 | 3.2 to 3.7 |
| e84b099, with a number in place of the operand | 1.0 to 1.1 |

## After shared reading, parity and several disks

The scripts were run again on b2ca3127, with a load of 60 to 120 on 32 cores. One bug had partly come back.
All 31 scripts for the faults of 0.3.0 passed.

| Outcome | Scripts |
|---|---|
| Passed unchanged | 132 |
| Passed with a set-up from the table above | 12 |
| Failed on refusals that are meant, as before | 2 |
| Failed on memory | 1 |
| Gave no verdict in two runs, since its faulty voter was never elected | 1 |
| Not run, since its catalog needs 15 GB of disk | 1 |

One of the 132 needed a second run, because its set-up could not delete the folder of a running node.

The memory script takes a rolling mean of 16,384 steps on five nodes with `--memory 512MiB`, and allows each a peak of 612 MiB. The original bug gave about 700.
The builds took turns, after a first run of b2ca3127 had given 618. The cause was not looked for.

| Build | The highest peak in each run, in MiB |
|---|---|
| 0.3.0 | 605, 608, 608 |
| b2ca3127 | 657, 665, 653 |
| ff5b5b9e, which [gives memory back](memory.md) near the limit | 588 |

Of the scripts that had passed unchanged, 134 were run again on ff5b5b9e, and passed. Two of them needed a second run, because the set-up had left out xarray's entry point.
