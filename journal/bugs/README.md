# The bugs of 0.4.0

Each file gives a bug's finder, cause, fix, tests, wrong guesses and cost. The open bugs are described in the [README](../../README.md#known-issues), and most of their tests are in `open_bugs/`.
The rows' parts are deletion and rollback (1), votes and commits (2), placement and repair (3), backups (4), datasets (5), labels (6), files (7), and memory and fairness (8).

| Row | State | Files | Main cost, or what is left |
|---|---|---|---|
| 1.1 | Fixed | [failed-sync-deleted-a-manifest](failed-sync-deleted-a-manifest.md) |  |
| 1.2 | Fixed | [catalog-chosen-by-a-counter](catalog-chosen-by-a-counter.md) | The script that needs 0.3.0 was not run |
| 1.3 | Fixed | [old-disks-outranked-sound-voters](old-disks-outranked-sound-voters.md) | A recovered cluster of one or two nodes needs `recover` after a full stop |
| 1.4 | Fixed | [returning-node-trusted-unread](returning-node-trusted-unread.md), [move-ends-on-a-failed-disk](move-ends-on-a-failed-disk.md), [merging-went-by-names](merging-went-by-names.md), [returned-disk-missed-its-inventory](returned-disk-missed-its-inventory.md) |  |
| 1.5 | Fixed | [interrupted-recovery-cast-out-nodes](interrupted-recovery-cast-out-nodes.md), [recovery-rested-on-one-disk](recovery-rested-on-one-disk.md) |  |
| 1.6 | Fixed | [archives-expired-or-lost-their-guard](archives-expired-or-lost-their-guard.md) | `restore` can need `--overwrite` |
| 1.7 | Fixed | [recovery-needed-free-space](recovery-needed-free-space.md) |  |
| 1.8 | Partly fixed | [twin-at-the-same-address](twin-at-the-same-address.md), [node-began-beneath-its-mounts](node-began-beneath-its-mounts.md), [node-missed-an-abandoned-move](node-missed-an-abandoned-move.md), [lone-folder-began-beneath-its-mount](lone-folder-began-beneath-its-mount.md), [newcomer-displaced-a-live-node](newcomer-displaced-a-live-node.md) | A twin of the leader is not refused |
| 2.1 | Fixed | [losses-excused-votes](losses-excused-votes.md) | Jobs are slower while a node is down |
| 2.2 | Fixed | [copies-counted-as-votes](copies-counted-as-votes.md) | Nothing from 0.4.0 is reused |
| 2.3 | Fixed | [substitutes-crowded-a-rack](substitutes-crowded-a-rack.md) | A job waits for a slow rack: 20 s against 2 s, with one rack's disks hung |
| 2.4 | Fixed | [commit-cited-a-failed-disk](commit-cited-a-failed-disk.md) |  |
| 2.5 | Fixed | [node-that-cannot-call-out-held-up-halos](node-that-cannot-call-out-held-up-halos.md) |  |
| 2.6 | Fixed | [silent-nodes-kept-a-lost-job-running](silent-nodes-kept-a-lost-job-running.md), [lost-cells-were-found-by-asking](lost-cells-were-found-by-asking.md) | The list of chunks covers whole bricks |
| 2.7 | Fixed | [cancelled-work-was-missed](cancelled-work-was-missed.md), [lone-holders-work-was-missed](lone-holders-work-was-missed.md) |  |
| 2.8 | Fixed | [jobs-kept-old-addresses](jobs-kept-old-addresses.md) |  |
| 2.9 | Fixed | [uncallable-node-confirmed-parts](uncallable-node-confirmed-parts.md) |  |
| 2.10 | Partly fixed | [pruned-base-refused-an-append](pruned-base-refused-an-append.md), [readers-were-sent-to-retired-nodes](readers-were-sent-to-retired-nodes.md) | The trial restore is open. Leaving out nodes that the leader does not hear was not enough |
| 3.1 | Fixed | [drain-crashes-every-leader](drain-crashes-every-leader.md) |  |
| 3.2 | Fixed | [stripes-crowded-in-a-rack](stripes-crowded-in-a-rack.md) | More disk, until a stripe fits |
| 3.3 | Fixed | [losses-wait-for-repair](losses-wait-for-repair.md), [damage-met-and-not-reported](damage-met-and-not-reported.md) | A roll call tests disks |
| 3.4 | Fixed | [commit-ignored-drains-and-reservations](commit-ignored-drains-and-reservations.md), [drain-finished-under-a-substitute](drain-finished-under-a-substitute.md) |  |
| 3.5 | Fixed | [damage-in-different-copies](damage-in-different-copies.md), [places-given-to-unfit-nodes](places-given-to-unfit-nodes.md), [lost-shards-starve-repair](lost-shards-starve-repair.md), [silence-counted-by-each-leader](silence-counted-by-each-leader.md), [suspect-never-drained](suspect-never-drained.md) |  |
| 3.6 | Fixed | [thin-brick-not-rebuilt](thin-brick-not-rebuilt.md) |  |
| 3.7 | Fixed | [room-was-added-up-over-disks](room-was-added-up-over-disks.md), [voters-chosen-by-summed-room](voters-chosen-by-summed-room.md) |  |
| 3.8 | Fixed | [shared-files-became-copies](shared-files-became-copies.md) |  |
| 3.9 | Fixed | [one-disk-stopped-a-start](one-disk-stopped-a-start.md), [full-disk-kept-a-failed-one-in-use](full-disk-kept-a-failed-one-in-use.md) | A lone voter is not covered |
| 3.10, 3.11 | Fixed | [places-given-to-unfit-nodes](places-given-to-unfit-nodes.md), [dead-nodes-drain-skipped-a-check](dead-nodes-drain-skipped-a-check.md), [rerun-after-an-append-dropped-parity](rerun-after-an-append-dropped-parity.md), [shared-parity-was-charged-again](shared-parity-was-charged-again.md) |  |
| 4.1 | Fixed | [backup-shared-a-damaged-file](backup-shared-a-damaged-file.md), [backup-had-holes-from-another-mount](backup-had-holes-from-another-mount.md), [backup-wrote-a-record-too-large-to-read](backup-wrote-a-record-too-large-to-read.md), [restore-was-refused-on-equal-disks](restore-was-refused-on-equal-disks.md) | Each backup reads a copy of everything, and has format 2 |
| 4.2 | Fixed | [restore-reported-versions-that-were-gone](restore-reported-versions-that-were-gone.md), [restore-had-no-record](restore-had-no-record.md), [restore-of-a-backup-reused-numbers](restore-of-a-backup-reused-numbers.md) | Version numbers have thirteen digits after a restore |
| 4.3 | Fixed | [backup-failed-when-two-wrote-one-file](backup-failed-when-two-wrote-one-file.md) |  |
| 4.4 | Fixed | [one-node-failed-a-restore](one-node-failed-a-restore.md), [stalled-mount-hung-a-backup](stalled-mount-hung-a-backup.md) |  |
| 4.5 | Fixed | [prune-failed-a-restore](prune-failed-a-restore.md), [backup-copied-all-after-an-append](backup-copied-all-after-an-append.md) |  |
| 5.1 | Fixed | [dataset-mixed-two-writes](dataset-mixed-two-writes.md), [append-killed-as-it-ended](append-killed-as-it-ended.md) | Without times or a key, only the first repeat by the command line is refused |
| 5.2 | Fixed | [dataset-had-several-sources](dataset-had-several-sources.md) |  |
| 5.3 | Fixed | [record-was-taken-for-an-array](record-was-taken-for-an-array.md) | Writes from 0.4.0 or a backup cannot be opened by number |
| 5.4 | Fixed | [append-ignored-the-record](append-ignored-the-record.md) |  |
| 5.5 | Fixed | [half-copied-dataset-was-restored](half-copied-dataset-was-restored.md) |  |
| 5.6 | Fixed | [fixed-variables-and-scalars](fixed-variables-and-scalars.md), [latin1-attributes-were-dropped](latin1-attributes-were-dropped.md) | A listing opens every file |
| 5.7 | Fixed | [dataset-steps-in-python](dataset-steps-in-python.md) |  |
| 5.8 | Fixed | [ordinary-datasets-were-refused](ordinary-datasets-were-refused.md) |  |
| 6.1 | Fixed | [steps-measured-labels-differently](steps-measured-labels-differently.md) |  |
| 6.2 | Fixed | [units-of-labels-were-dropped](units-of-labels-were-dropped.md) |  |
| 6.3 | Fixed | [put-gave-bounds-units-of-their-own](put-gave-bounds-units-of-their-own.md), [two-calendars-shared-an-origin](two-calendars-shared-an-origin.md), [exports-misdated-cells](exports-misdated-cells.md) |  |
| 6.4 | Fixed | [missing-time-became-a-number](missing-time-became-a-number.md) |  |
| 6.5 | Fixed | [spans-were-shown-as-dates](spans-were-shown-as-dates.md) |  |
| 6.6, 6.8 | Fixed | [assign-coords-added-a-dimension](assign-coords-added-a-dimension.md), [python-calls-did-something-else](python-calls-did-something-else.md) |  |
| 6.7 | Fixed | [regridder-applied-another-grids-weights](regridder-applied-another-grids-weights.md), [bins-rounded-large-integers](bins-rounded-large-integers.md) |  |
| 6.9, 6.10 | Fixed | [same-times-in-another-form-were-refused](same-times-in-another-form-were-refused.md), [append-refused-bounds-from-another-origin](append-refused-bounds-from-another-origin.md), [latest-refused-groups-of-dates-and-map](latest-refused-groups-of-dates-and-map.md), [missing-time-refused-by-integers](missing-time-refused-by-integers.md) | Integers take no `NaT` |
| 7.1 | Fixed | [files-joined-in-the-order-of-answers](files-joined-in-the-order-of-answers.md) |  |
| 7.2 | Fixed | [unchanging-etags-gave-old-cells](unchanging-etags-gave-old-cells.md), [errors-were-taken-for-absence](errors-were-taken-for-absence.md) |  |
| 7.3 | Fixed | [grid-mappings-were-not-compared](grid-mappings-were-not-compared.md), [other-quantities-counted-as-the-same](other-quantities-counted-as-the-same.md), [large-ids-were-compared-as-floats](large-ids-were-compared-as-floats.md) |  |
| 7.4 | Fixed | [rewritten-float64-time-was-appended-twice](rewritten-float64-time-was-appended-twice.md), [key-of-one-file-landed-on-time](key-of-one-file-landed-on-time.md), [netcdf3-without-its-last-time](netcdf3-without-its-last-time.md), [caret-in-a-pattern](caret-in-a-pattern.md) |  |
| 7.5 | Fixed | [export-replaced-or-exposed-a-file](export-replaced-or-exposed-a-file.md) |  |
| 7.6 | Fixed | [one-location-held-up-the-others](one-location-held-up-the-others.md) |  |
| 7.7 | Fixed | [ordinary-stores-were-refused](ordinary-stores-were-refused.md) |  |
| 8.1 | Fixed | [whole-tree-was-asked-for-at-once](whole-tree-was-asked-for-at-once.md), [gathers-were-sized-one-by-one](gathers-were-sized-one-by-one.md), [bins-held-every-keys-line](bins-held-every-keys-line.md), [long-chunk-was-asked-for-backwards](long-chunk-was-asked-for-backwards.md), [lines-spanned-only-whole-dimensions](lines-spanned-only-whole-dimensions.md) | An outer product, found later, is open |
| 8.2 | Fixed | [job-escaped-its-quota](job-escaped-its-quota.md), [rerun-was-charged-for-substitutes](rerun-was-charged-for-substitutes.md), [work-over-the-quota-was-dropped-at-once](work-over-the-quota-was-dropped-at-once.md), [kept-work-grew-by-links](kept-work-grew-by-links.md) |  |
| 8.3 | Partly fixed | [plans-had-no-turns](plans-had-no-turns.md), [track-of-points-froze-the-nodes](track-of-points-froze-the-nodes.md), [slow-plans-took-all-the-turns](slow-plans-took-all-the-turns.md) | `interp` along a track still stalls nodes as it starts |
| 8.4 to 8.7 | Fixed | [totals-in-flight-were-in-no-budget](totals-in-flight-were-in-no-budget.md), [stages-held-unbounded-halos](stages-held-unbounded-halos.md), [listing-read-fixed-variables-whole](listing-read-fixed-variables-whole.md), [long-jobs-held-all-the-inputs](long-jobs-held-all-the-inputs.md), [queue-hid-jobs-that-had-room](queue-hid-jobs-that-had-room.md), [job-failed-in-the-queue](job-failed-in-the-queue.md), [moves-multiplied-operators](moves-multiplied-operators.md), [long-lines-read-their-source-again](long-lines-read-their-source-again.md) | Some plans have more stages. The budgets still add up to more than `--memory` |
| 8.8 | Fixed | [repeated-request-revived-a-url](repeated-request-revived-a-url.md) |  |
| A table's tiles were unchecked | Fixed | [tables-trusted-a-cut-tile](tables-trusted-a-cut-tile.md) |  |
| `verify` ignored further copies | Fixed | [verify-ignores-further-copies](verify-ignores-further-copies.md) | Quotas still do, [by choice](../further-copies-and-quotas.md) |
| The dashboard | Fixed | [dashboard-faults](dashboard-faults.md) |  |
| The other known issues of 0.4.0 | Partly fixed | [sound-nodes-followed-old-disks](sound-nodes-followed-old-disks.md), [founders-lost-disk-stopped-a-new-cluster](founders-lost-disk-stopped-a-new-cluster.md), [backup-did-not-mend-a-damaged-file](backup-did-not-mend-a-damaged-file.md), [lost-call-delayed-a-backup](lost-call-delayed-a-backup.md), [failed-removal-left-a-file](failed-removal-left-a-file.md), [deadly-shard-spread](deadly-shard-spread.md), [commit-cited-a-node-that-had-just-gone](commit-cited-a-node-that-had-just-gone.md), [hung-job-ran-for-16-hours](hung-job-ran-for-16-hours.md), [packed-read-blamed-the-replicas](packed-read-blamed-the-replicas.md), [export-renamed-a-keys-coordinate](export-renamed-a-keys-coordinate.md), [dataset-refused-a-scalar-step-and-a-listed-coordinate](dataset-refused-a-scalar-step-and-a-listed-coordinate.md) | The README lists the rest. SZIP, and scale-offset with LZF, did not fail on 26 files |

## Later finds

| Finder | State | Files | What is left |
|---|---|---|---|
| The tester of the core | Fixed, but for a wrong total that fails a job, which was not reproduced again | [damage-met-and-not-reported](damage-met-and-not-reported.md), [returning-node-trusted-unread](returning-node-trusted-unread.md), [damage-in-different-copies](damage-in-different-copies.md), [losses-excused-votes](losses-excused-votes.md), [resubmit-replaced-a-later-archive](resubmit-replaced-a-later-archive.md), [one-node-called-a-job-invalid](one-node-called-a-job-invalid.md), [spoiled-bricks-stayed](spoiled-bricks-stayed.md), [dropped-large-packets](dropped-large-packets.md), [resubmit-replaced-a-restored-archive](resubmit-replaced-a-restored-archive.md) |  |
| The tester of clients | All nine are fixed | [append-denied-its-own-commit](append-denied-its-own-commit.md), [restarting-append-was-called-failed](restarting-append-was-called-failed.md), [lost-output-was-a-success](lost-output-was-a-success.md), [upload-hid-its-fill](upload-hid-its-fill.md), [job-in-place-dropped-the-key](job-in-place-dropped-the-key.md), [flags-in-other-forms-were-not-compared](flags-in-other-forms-were-not-compared.md), [unnamed-result-was-exported-hidden](unnamed-result-was-exported-hidden.md), [unreadable-labels-became-alike](unreadable-labels-became-alike.md) |  |
| The tester of upkeep | All are fixed | [outage-ended-the-retention](outage-ended-the-retention.md), [restore-took-a-datasets-record-alone](restore-took-a-datasets-record-alone.md), [overwrite-unshared-older-versions](overwrite-unshared-older-versions.md), [restore-of-a-backup-reused-numbers](restore-of-a-backup-reused-numbers.md), [delete-took-a-version-for-purge](delete-took-a-version-for-purge.md), [restore-stored-an-undo-twice](restore-stored-an-undo-twice.md), [up-skipped-two-checks](up-skipped-two-checks.md), [second-undo-charged-twice](second-undo-charged-twice.md) |  |
| The tester of the fixes for files and labels | All fifteen are fixed | [regressions-of-the-fixes-for-labels](regressions-of-the-fixes-for-labels.md) |  |
| The tester of the fixes for the core | Both are fixed | [restore-of-a-backup-reused-numbers](restore-of-a-backup-reused-numbers.md), [rerun-was-charged-for-substitutes](rerun-was-charged-for-substitutes.md) |  |
| The tester of the fixes for datasets | All five are fixed | [undo-dropped-steps-of-single-variables](undo-dropped-steps-of-single-variables.md), [dataset-compared-units-as-text](dataset-compared-units-as-text.md), [append-opened-the-whole-dataset](append-opened-the-whole-dataset.md), [failed-store-dropped-its-work](failed-store-dropped-its-work.md) |  |
| The second tester of clients | All nine are fixed | [times-lost-their-units-in-arithmetic](times-lost-their-units-in-arithmetic.md), [job-in-place-kept-only-its-first-operands-key](job-in-place-kept-only-its-first-operands-key.md), [pad-refused-keep-attrs](pad-refused-keep-attrs.md) |  |
| The second testers of the core and of upkeep | All but the leader's twin are fixed | [copies-taken-back-unread](copies-taken-back-unread.md), [append-to-one-variable-shifted-rows](append-to-one-variable-shifted-rows.md), [dataset-committed-on-lost-copies](dataset-committed-on-lost-copies.md), [wrong-refuser-was-not-named](wrong-refuser-was-not-named.md), [ttls-of-a-datasets-variables](ttls-of-a-datasets-variables.md), [purge-left-a-killed-appends-drafts](purge-left-a-killed-appends-drafts.md), [missing-pack-of-format-1-stayed-missing](missing-pack-of-format-1-stayed-missing.md), [upgrade-kept-no-room-for-a-recovery](upgrade-kept-no-room-for-a-recovery.md) |  |
| The tester of the fixes for labels | Fixed | [remainders-and-fractions-lost-their-hours](remainders-and-fractions-lost-their-hours.md), [fixes-for-dates-refused-sound-reads](fixes-for-dates-refused-sound-reads.md) |  |
| The third tester of the core | Nine of ten are fixed | [job-mixed-two-writes-of-a-dataset](job-mixed-two-writes-of-a-dataset.md), [restore-of-an-expired-dataset](restore-of-an-expired-dataset.md), [exchanged-variables-lost-an-append](exchanged-variables-lost-an-append.md), [parts-of-a-dataset-expired-alone](parts-of-a-dataset-expired-alone.md), [administrators-variable-locked-the-owner-out](administrators-variable-locked-the-owner-out.md), [old-copy-went-beside-a-silent-member](old-copy-went-beside-a-silent-member.md), [catching-up-with-other-steps](catching-up-with-other-steps.md), [dropped-draft-was-listed-as-committed](dropped-draft-was-listed-as-committed.md) | The outer product's memory. Nothing seems to bound the totals that wait for a sibling. No code was tried |
| The third tester of upkeep | All five are fixed | [cancelled-save-zeroed-an-identity](cancelled-save-zeroed-an-identity.md), [ttl-of-a-dataset-was-its-records-alone](ttl-of-a-dataset-was-its-records-alone.md) |  |
| The third tester of clients, and the tester of its fixes | All are fixed | [days-in-text-displaced-true-labels](days-in-text-displaced-true-labels.md), [dates-of-stations-hid-those-of-steps](dates-of-stations-hid-those-of-steps.md), [overwritten-store-and-its-permissions](overwritten-store-and-its-permissions.md), [import-passed-over-a-stored-variable-of-dates](import-passed-over-a-stored-variable-of-dates.md) | See also [put-variables-forgot-their-grid-mapping](put-variables-forgot-their-grid-mapping.md) |
| CI | Fixed | [missed-heartbeat-cost-an-attempt](missed-heartbeat-cost-an-attempt.md) |  |
| The developer of votes | Fixed | [purged-source-was-unavailable-for-ever](purged-source-was-unavailable-for-ever.md) |  |
| The second tester of the fixes for the core | All three are open | | Two are regressions of `known_need`, which takes any two imports of one shape for one job, and adds up tries. It stays, since without it a resubmit could pass the quota. The third is a backup's damaged mark. No code was tried |
| The tester of the fixes for datasets and the planner | All six are open | | Four are regressions: two of cutting quantiles into runs, one of `check_read`, and one of the range of further dates. Each refuses or slows work, and stays since its fix ended a wrong answer or unbounded memory. Two are gaps in the fix for stations' dates. No code was tried |

## What the fixes cost

Commits 640b9dfb and 7e4af55a took turns on one 32-core machine, as release builds. The last fixes for memory and quotas came later, and were not timed.
The first five rows are on the [rig](../rig.md)'s `even`, which checks an eighth of each output. The others are on five local nodes. Their outputs were checked whole, and their backups by `restore-backup --check`.

| Case | 0.4.0, in three runs | With the fixes |
|---|---|---|
| `cumsum`, s | 7.85, 7.81, 8.06 | 7.84, 8.01, 7.87 |
| `ffill`, s | 8.06, 8.26, 8.22 | 8.44, 8.33, 8.19 |
| `cummax`, s | 6.64, 6.34, 6.50 | 6.47, 6.47, 6.44 |
| `smooth`, s | 11.20, 11.59, 10.95 | 10.64, 10.85, 11.14 |
| `cumsum`, with two nodes killed after 2 s | 14.10, 14.56, 13.43 | 12.82, 13.50, 13.25 |
| `cumsum` of 32 × 64 × 64 cells, the median of five, ms | 32, 37, 24 | 33, 30, 38 |
| A first backup of 293 MiB, ms | 552, 789, 534 | 683, 655, 792 |
| A second, with nothing changed, ms | 55, 61, 48 | 110, 106, 114 |

## Fault tests that were eased

Three simulator scripts were eased when the fixes for repair shifted its timing. They are strict again: `a_shard_that_kills_its_replicas_fails_its_job`, which had hidden [a bug](deadly-shard-spread.md), `a_reader_or_a_referee_may_be_lost_at_any_step` and `a_dissolved_stripe_is_folded_afresh_while_its_holders_link`.
Three that held only for their seeds were replaced: `a_total_that_is_asked_of_every_replica_is_still_found_once_by_each`, `the_stretches_of_a_brick_may_be_cut_off_at_every_point` and the script of quiet coordinators.
A second reader found six more tests loosened. Five are restored. The script of totals is tighter, but still allows a few further finders.

The test of two survivors that restart together expects a second `recover`, since what it asserted was row 1.3. The changed script of row 2.2 shows little, because no wrong copy is left to link.

## Tests that were not seen to fail

These were not run without their fixes: the Rust tests of part 8, the catalog's tests of datasets and backups, and a few each of recovery, repair, disks and votes. The scripts of their bugs were seen to fail on 0.4.0.

## Promises that the fixes changed

- Work may leave the nodes that have its source to go round a slow one, until three of them have stopped. The manual had denied that, though 0.4.0 did it. Forbidding it left a job waiting for a node that the leader misses.
- Jobs with large operands may take half of `--memory`, and not a quarter, so that a small one need not wait for another user's huge one.
