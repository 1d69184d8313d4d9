# Old bugs, stored clusters and installs, checked for 0.6.0

This round replaced the scheduler and the data path, so a [fixed bug](bugs/README.md) could have come back. A tester who wrote none of that code ran the scripts
that first showed those bugs. They are kept outside this repository. **No script showed its bug.** The set-up of one did show a new fault, which cost disk and no cell.
The machine's load was mostly 60 to 120, on 32 cores.

| Build | Scripts | Run | Passed unchanged at once |
|---|---|---|---|
| c0a830c6, a debug build | Those for the bugs of 0.4.0 | All 231 | 227 |
| | Those for the bugs and limits of 0.5.0 | All 17 | 16 |
| 37609017, a release build | Those for the bugs of 0.4.0 | All 231 | 227 |
| | Those for the bugs and limits of 0.5.0 | All 17 | 16 |

The few changes to Rust after 37609017 were not run against them.

## The scripts that did not pass at once

| Script | Why | Then |
|---|---|---|
| `parity/drain_ends_while_a_job_writes_to_the_node` | Its set-up asked for parity and got copies, on both builds. That was the new fault | It passes in runs that get parity |
| `backup/restore_reports_success_and_leaves_other_cells_under_the_name` | It waits for version 2, and numbers after a restore have been larger since 0.5.0 | A copy that waits for the real number passes on both builds |
| `backup/second_try_at_an_upgrade_with_more_disks_loses_all_commits_since_the_first` | It needs 0.3.0, and was given 0.5.0, which refuses to start with most of its disks left out | A copy that goes back with all three disks passes on both builds. It was not run with 0.3.0 |
| `engine/node_that_cannot_call_out_holds_up_a_halo_exchange` | Under load, its job on the sound cluster missed a limit of 45 s in three runs. 0.5.0 took 19 to 95 s for that job | It passes unchanged on 37609017 |
| `engine/repaired_losses_still_excuse_votes_so_wrong_cells_commit` | Once, on 37609017, its job was no longer running or `status` lacked its full margin, just before the trigger. It does not record which, so **the cause is not known** | It passed twice more, and six runs of its set-up alone were sound |
| `wrong/apply_ufunc_wrong_axis` | It must be given a cluster, which the runner does not do | It passes with one, on both builds |

So the two on backups still give no verdict as they stand, and the last still fails under the runner.

## The new fault

On a busy machine, a running total of 0.6 s on twelve sound nodes got copies in 20 of 48 runs, although it asked for parity. Release 0.5.0, in turn, got them in none of 36.
[A hiccup dissolved its stripe](bugs/276-a-hiccup-dissolved-a-stripe.md). The fix came after 37609017, and its author still saw 3 in 48, so it stays a known issue.

## Stored clusters

The clusters of every release from 0.1.0 open on both builds, and take new work. Those of 0.6.0 also open under another machine id, which a node now records.
They have two new kinds:

- **Patches** need 128 MiB on each node. An array of 640 MiB that is nearly all land gets them, and packs into 72 kB.
- **Steps** holds functions of cells, lines and windows, `recur`, seams, a cascade and a product. Each is there as a saved plan, as two nights' outputs and in a running job. Four more running jobs have long lists.

Labels of over 64 MiB are in no stored cluster.

## Installs and the manual

`scripts/check-installs` passed on a fresh clone of abf357ce: a wheel, pip from git and cargo from git. Its three builds took four hours of CPU.
With that wheel on Python 3.11, the README's commands ran as written. So did the guide's 66 examples in a Jupyter kernel, apart from three that need a model's output, as their page says.
The README's `pip install .` and `cargo run` were not built as well.

## Programs for 0.5.0

- Of 387 of its Python tests, which include its tutorial, its recipes and its page on HTTP, 378 pass. Eight of the rest expect a refusal that has been lifted or reworded, and one lists all steps.
- No method or argument has gone from Python, and no flag from the commands. Its command line works with new nodes.
- The answers of 24 commands and five routes have lost no key. One metric has gone.
- The changelog named four breaks only among its fixes and gains, and lacked a fifth. Each now has a step: voters that all move, a small `--memory`, the charge for rims, the user who may read a backup, and `--assume-same` for unlisted dates.
- 27 jobs on 700 MB gave the same bits before and after an upgrade. After an append, so did their reruns and jobs that reused nothing.

## Random jobs on large arrays

Arrays with land, and with over 128 MiB on each node, got random shapes and chunks. 378 random plans ran on them, each of up to three smoothings, stencils, cascades, windows, scans or reductions, with selections and seams.
A node was killed or paused in about a quarter. Parts of each result were compared with xarray and NumPy, and plans of only stencils and cascades bit for bit. **No cell was wrong.**

One plan got no answer for 30 s, while the whole machine was out of memory. One seemed wrong, since the checker left a running total missing under sea ice, where the manual carries it on.
