# Bugs

## The bugs of 0.5.0

These include the bugs that were both made and fixed on the way to 0.6.0.

| Number | Bug | Main cost, or what is left |
|---|---|---|
| 100 | [An emptied machine voted twice](emptied-machine-voted-twice.md) | One more vote if a voter was lost before another started |
| 101 | [A dataset committed on copies that were known to be lost](draft-counted-lost-copies.md) |  |
| 102 | [One cloned voter split the catalog](cloned-voter-split-the-catalog.md) | A clone that keeps both its address and its machine's id |
| 103 | [A backup to a folder could be read by every local user](backup-was-open-to-local-users.md) | Earlier backups keep their modes |
| 104 to 109 | [Six lesser faults of disks, locks and waits](lesser-faults-of-disks-and-waits.md) | A full ZFS |
| 110 | [A power cut after a move lost the copied folders](copied-folders-were-not-synced.md) |  |
| 111 | [A disk that changed machines in mid-job carried a faulty vote](disk-moved-in-mid-job.md) |  |
| 112 | [Two rebuilds waited for each other](rebuilds-waited-for-each-other.md) |  |
| 113 | [Simulated callers held their senders' memory](simulated-callers-held-their-senders-memory.md) |  |
| 114 | [Three faults that were read in the ledger, the supply and resuming](three-faults-read-in-the-new-mechanisms.md) |  |
| 120 | [`xr.apply_ufunc` worked along the wrong axis](120-xarrays-functions-took-axes-by-position.md) |  |
| 121 | [The file that made an array, or a link to an appended one, was appended again](121-files-were-appended-twice.md) |  |
| 122 | [A job in place left the key and the record of dates on the wrong steps](122-guards-did-not-follow-a-job-in-place.md) |  |
| 123 | [Regridded cells kept the grid mapping of their old grid](123-regridded-cells-kept-their-old-mapping.md) |  |
| 124 | [Dates in float32 were compared by their mean after the 256th](124-late-float32-dates-were-compared-by-their-mean.md) |  |
| 125 | [An undo after a restore by number mixed two writes](125-undo-after-a-numbered-restore-mixed-two-writes.md) |  |
| 126 | [Hours that were converted to days still said `hours`](126-converted-hours-still-said-hours.md) | Hours that xarray has converted are still refused |
| 127 | [The recipes took gaps for zeros, and left out the cells' widths](127-recipes-took-gaps-for-zeros.md) |  |
| 128 | [The advice to "select afterwards" gave a wrong seam](128-advice-gave-a-wrong-seam.md) |  |
| 129 | [The dashboard hid progress, queues and failed disks](129-dashboard-hid-progress-queues-and-disks.md) |  |
| 130 | [`bytes_read` left out what other nodes read for a job](130-bytes-read-left-out-other-nodes.md) |  |
| 140 | [A dead node's shards waited for the job's end](140-dead-nodes-shards-waited.md) |  |
| 150 | [A leader that had just been replaced lost all its work](150-replaced-leader-lost-its-work.md) |  |
| 151 | [Lags of a third of a second moved work between equal nodes](151-brief-lags-moved-work.md) |  |
| 152 | [A deadly cell killed up to nine nodes](152-deadly-cell-spread.md) |  |
| 153 | [Relief made a large mean slower than a cumsum](relief-slowed-a-mean.md) | Where links are free, slow nodes cost a little more |
| 160 | [A sample of the land missed the summer](160-a-sample-missed-the-summer.md) |  |
| 170 | [A vector's other component stayed on its own grid](other-component-stayed-on-its-grid.md) |  |
| 171 | [An even window that was mirrored about a cell failed its job](even-window-mirrored-about-a-cell.md) |  |
| 190 | [The translator shared what Python does not](translator-shared-what-python-does-not.md) |  |
| 191 | [Functions gave other answers than Python's, without an error](functions-gave-other-answers.md) |  |
| 192 | [NaN stood for NumPy's `masked`](masked-was-nan.md) | Some uses of `masked` fail their line |
| 200 | [Another mean of the same array hid last night's monthly means](200-other-means-hid-monthly-ones.md) | Groupings that begin alike |
| 201 | [`put` still repeated a rechunk's work if other steps followed it](201-put-repeated-work-after-a-rechunk.md) | Dask's `processes` scheduler |
| 202 | [The work of a job that lacked room went when the next job ended](202-spared-work-went-with-the-next-job.md) | One job's work beyond the quota |
| 203 | [A shifted array refused the file that it had dropped](203-shifted-array-refused-a-dropped-file.md) |  |
| 220 | [Selecting many dates took minutes](many-dates-took-minutes.md) |  |
| 221 | [`coarsen` forgot that its dimension had been cut](coarsen-forgot-a-cut.md) |  |
| 230 | [The scrub missed rot in a brick's record of its shared tiles](230-scrub-missed-records-of-shared-tiles.md) |  |
| 255 | [A chain that repeated a stencil across faces in two types could fail](255-cascade-shared-a-stencils-memory-between-types.md) |  |
| 265 | [A long job sought a table at replicas that had all been replaced](265-table-was-sought-at-its-first-replicas.md) |  |
| 275 | [A lone voter forgot its commits if a disk failed beside a full one](275-lone-voter-started-from-an-old-copy.md) | Disks that fail in turn |
| 276 | [A hiccup gave a short job copies where it had asked for parity](276-a-hiccup-dissolved-a-stripe.md) | A node that is slow for a second |
| 277 | [Voters that had just started gave their leader only 0.2 s](277-new-voters-had-no-patience.md) | A slower election in their first five seconds |
| 285 | [Counting a job's computed chunks took a box for each brick](285-counting-chunks-took-a-box-for-each-brick.md) | Some further sorting in a large job that reused work. It has not run again at that size |

## The bugs of 0.4.0

Each file gives a bug's finder, cause, fix, tests, wrong guesses and cost. The open bugs are described in the [README](../../README.md#known-issues), and most of their tests are in `open_bugs/`.
The rows' parts are deletion and rollback (1), votes and commits (2), placement and repair (3), backups (4), datasets (5), labels (6), files (7), and memory and fairness (8).

| Row | State | Files | Main cost, or what is left |
|---|---|---|---|
| 1.1 | Fixed | [failed-sync-deleted-a-manifest](failed-sync-deleted-a-manifest.md) |  |
| 1.2 | Fixed | [catalog-chosen-by-a-counter](catalog-chosen-by-a-counter.md) |  |
| 1.3 | Fixed | [old-disks-outranked-sound-voters](old-disks-outranked-sound-voters.md) | A recovered cluster of one or two nodes needs `recover` after a full stop |
| 1.4 | Fixed | [returning-node-trusted-unread](returning-node-trusted-unread.md), [move-ends-on-a-failed-disk](move-ends-on-a-failed-disk.md), [merging-went-by-names](merging-went-by-names.md), [returned-disk-missed-its-inventory](returned-disk-missed-its-inventory.md) |  |
| 1.5 | Fixed | [interrupted-recovery-cast-out-nodes](interrupted-recovery-cast-out-nodes.md), [recovery-rested-on-one-disk](recovery-rested-on-one-disk.md) |  |
| 1.6 | Fixed | [archives-expired-or-lost-their-guard](archives-expired-or-lost-their-guard.md) | `restore` can need `--overwrite` |
| 1.7 | Fixed | [recovery-needed-free-space](recovery-needed-free-space.md) |  |
| 1.8 | Fixed | [twin-at-the-same-address](twin-at-the-same-address.md), [node-began-beneath-its-mounts](node-began-beneath-its-mounts.md), [node-missed-an-abandoned-move](node-missed-an-abandoned-move.md), [lone-folder-began-beneath-its-mount](lone-folder-began-beneath-its-mount.md), [newcomer-displaced-a-live-node](newcomer-displaced-a-live-node.md), [twin-of-the-leader](twin-of-the-leader.md) |  |
| 2.1 | Fixed | [losses-excused-votes](losses-excused-votes.md) | Jobs are slower while a node is down |
| 2.2 | Fixed | [copies-counted-as-votes](copies-counted-as-votes.md) | Nothing from 0.4.0 is reused |
| 2.3 | Fixed | [substitutes-crowded-a-rack](substitutes-crowded-a-rack.md) | A job waits for a slow rack: 20 s against 2 s, with one rack's disks hung |
| 2.4 | Fixed | [commit-cited-a-failed-disk](commit-cited-a-failed-disk.md) |  |
| 2.5 | Fixed | [node-that-cannot-call-out-held-up-halos](node-that-cannot-call-out-held-up-halos.md) |  |
| 2.6 | Fixed | [silent-nodes-kept-a-lost-job-running](silent-nodes-kept-a-lost-job-running.md), [lost-cells-were-found-by-asking](lost-cells-were-found-by-asking.md) | The list of chunks covers whole bricks |
| 2.7 | Fixed | [cancelled-work-was-missed](cancelled-work-was-missed.md), [lone-holders-work-was-missed](lone-holders-work-was-missed.md) |  |
| 2.8 | Fixed | [jobs-kept-old-addresses](jobs-kept-old-addresses.md) |  |
| 2.9 | Fixed | [uncallable-node-confirmed-parts](uncallable-node-confirmed-parts.md) |  |
| 2.10 | Fixed | [pruned-base-refused-an-append](pruned-base-refused-an-append.md), [readers-were-sent-to-retired-nodes](readers-were-sent-to-retired-nodes.md) |  |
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
| 5.1 | Fixed | [dataset-mixed-two-writes](dataset-mixed-two-writes.md), [append-killed-as-it-ended](append-killed-as-it-ended.md), [unlabelled-file-was-appended-again](unlabelled-file-was-appended-again.md) | Without times or a key, `put` cannot tell a repeat. The README lists two files that can still go in twice |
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
| 8.1 | Fixed | [whole-tree-was-asked-for-at-once](whole-tree-was-asked-for-at-once.md), [gathers-were-sized-one-by-one](gathers-were-sized-one-by-one.md), [bins-held-every-keys-line](bins-held-every-keys-line.md), [long-chunk-was-asked-for-backwards](long-chunk-was-asked-for-backwards.md), [lines-spanned-only-whole-dimensions](lines-spanned-only-whole-dimensions.md), [totals-waited-for-their-siblings](totals-waited-for-their-siblings.md) |  |
| 8.2 | Fixed | [job-escaped-its-quota](job-escaped-its-quota.md), [rerun-was-charged-for-substitutes](rerun-was-charged-for-substitutes.md), [work-over-the-quota-was-dropped-at-once](work-over-the-quota-was-dropped-at-once.md), [kept-work-grew-by-links](kept-work-grew-by-links.md) |  |
| 8.3 | Fixed | [plans-had-no-turns](plans-had-no-turns.md), [track-of-points-froze-the-nodes](track-of-points-froze-the-nodes.md), [slow-plans-took-all-the-turns](slow-plans-took-all-the-turns.md), [points-crowded-out-messages](points-crowded-out-messages.md) |  |
| 8.4 to 8.7 | Fixed | [totals-in-flight-were-in-no-budget](totals-in-flight-were-in-no-budget.md), [stages-held-unbounded-halos](stages-held-unbounded-halos.md), [listing-read-fixed-variables-whole](listing-read-fixed-variables-whole.md), [long-jobs-held-all-the-inputs](long-jobs-held-all-the-inputs.md), [queue-hid-jobs-that-had-room](queue-hid-jobs-that-had-room.md), [job-failed-in-the-queue](job-failed-in-the-queue.md), [moves-multiplied-operators](moves-multiplied-operators.md), [long-lines-read-their-source-again](long-lines-read-their-source-again.md) | Some plans have more stages. [The budgets](budgets-add-up-to-more-than-the-limit.md) still add up to more than `--memory` |
| 8.8 | Fixed | [repeated-request-revived-a-url](repeated-request-revived-a-url.md) |  |
| A table's tiles were unchecked | Fixed | [tables-trusted-a-cut-tile](tables-trusted-a-cut-tile.md) |  |
| `verify` ignored further copies | Fixed | [verify-ignores-further-copies](verify-ignores-further-copies.md) | Quotas still do, [by choice](../further-copies-and-quotas.md) |
| The dashboard | Fixed | [dashboard-faults](dashboard-faults.md) |  |
| The other known issues of 0.4.0 | Partly fixed | [sound-nodes-followed-old-disks](sound-nodes-followed-old-disks.md), [founders-lost-disk-stopped-a-new-cluster](founders-lost-disk-stopped-a-new-cluster.md), [backup-did-not-mend-a-damaged-file](backup-did-not-mend-a-damaged-file.md), [lost-call-delayed-a-backup](lost-call-delayed-a-backup.md), [failed-removal-left-a-file](failed-removal-left-a-file.md), [deadly-shard-spread](deadly-shard-spread.md), [commit-cited-a-node-that-had-just-gone](commit-cited-a-node-that-had-just-gone.md), [hung-job-ran-for-16-hours](hung-job-ran-for-16-hours.md), [packed-read-blamed-the-replicas](packed-read-blamed-the-replicas.md), [export-renamed-a-keys-coordinate](export-renamed-a-keys-coordinate.md), [dataset-refused-a-scalar-step-and-a-listed-coordinate](dataset-refused-a-scalar-step-and-a-listed-coordinate.md), [old-disks-hid-their-gap](old-disks-hid-their-gap.md) | The README lists the rest. SZIP, and scale-offset with LZF, did not fail on 26 files |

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
| The second testers of the core and of upkeep | All are fixed | [copies-taken-back-unread](copies-taken-back-unread.md), [append-to-one-variable-shifted-rows](append-to-one-variable-shifted-rows.md), [dataset-committed-on-lost-copies](dataset-committed-on-lost-copies.md), [wrong-refuser-was-not-named](wrong-refuser-was-not-named.md), [ttls-of-a-datasets-variables](ttls-of-a-datasets-variables.md), [purge-left-a-killed-appends-drafts](purge-left-a-killed-appends-drafts.md), [missing-pack-of-format-1-stayed-missing](missing-pack-of-format-1-stayed-missing.md), [upgrade-kept-no-room-for-a-recovery](upgrade-kept-no-room-for-a-recovery.md), [drain-did-not-name-a-stopped-node](drain-did-not-name-a-stopped-node.md) |  |
| The tester of the fixes for labels | Fixed | [remainders-and-fractions-lost-their-hours](remainders-and-fractions-lost-their-hours.md), [fixes-for-dates-refused-sound-reads](fixes-for-dates-refused-sound-reads.md) |  |
| The third tester of the core | All ten are fixed | [job-mixed-two-writes-of-a-dataset](job-mixed-two-writes-of-a-dataset.md), [restore-of-an-expired-dataset](restore-of-an-expired-dataset.md), [exchanged-variables-lost-an-append](exchanged-variables-lost-an-append.md), [parts-of-a-dataset-expired-alone](parts-of-a-dataset-expired-alone.md), [administrators-variable-locked-the-owner-out](administrators-variable-locked-the-owner-out.md), [old-copy-went-beside-a-silent-member](old-copy-went-beside-a-silent-member.md), [catching-up-with-other-steps](catching-up-with-other-steps.md), [dropped-draft-was-listed-as-committed](dropped-draft-was-listed-as-committed.md), [totals-waited-for-their-siblings](totals-waited-for-their-siblings.md) |  |
| The third tester of upkeep | All five are fixed | [cancelled-save-zeroed-an-identity](cancelled-save-zeroed-an-identity.md), [ttl-of-a-dataset-was-its-records-alone](ttl-of-a-dataset-was-its-records-alone.md) |  |
| The third tester of clients, and the tester of its fixes | All are fixed | [days-in-text-displaced-true-labels](days-in-text-displaced-true-labels.md), [dates-of-stations-hid-those-of-steps](dates-of-stations-hid-those-of-steps.md), [overwritten-store-and-its-permissions](overwritten-store-and-its-permissions.md), [import-passed-over-a-stored-variable-of-dates](import-passed-over-a-stored-variable-of-dates.md) | See also [put-variables-forgot-their-grid-mapping](put-variables-forgot-their-grid-mapping.md) |
| CI | Fixed | [missed-heartbeat-cost-an-attempt](missed-heartbeat-cost-an-attempt.md), [link-to-a-folder-was-another-folder](link-to-a-folder-was-another-folder.md) |  |
| The developer of votes | Fixed | [purged-source-was-unavailable-for-ever](purged-source-was-unavailable-for-ever.md) |  |
| The second tester of the fixes for the core | All three are fixed | [earlier-tries-overstated-a-jobs-need](earlier-tries-overstated-a-jobs-need.md), [damaged-mark-shut-every-backup](damaged-mark-shut-every-backup.md) |  |
| The tester of the fixes for datasets and the planner | All six are fixed | [pools-each-read-their-source](pools-each-read-their-source.md), [earlier-version-of-a-sibling-was-refused](earlier-version-of-a-sibling-was-refused.md), [unlisted-dates-of-steps-and-stations](unlisted-dates-of-steps-and-stations.md) | Float32 dates after the 256th are compared only by their mean |
| The fourth tester of the core | All seven are fixed | [computed-dataset-took-another-projection](computed-dataset-took-another-projection.md), [dataset-committed-on-a-node-that-had-just-gone](dataset-committed-on-a-node-that-had-just-gone.md), [old-disks-hid-their-gap](old-disks-hid-their-gap.md), [deadly-shard-of-moved-cells-spread](deadly-shard-of-moved-cells-spread.md), [permit-spent-on-an-unformed-cluster](permit-spent-on-an-unformed-cluster.md), [dataset-write-waited-for-no-rival](dataset-write-waited-for-no-rival.md) | A deadly shard with parity is suspected |
| The fourth tester of clients | All nineteen are fixed | [dataset-lost-or-doubled-its-scalars](dataset-lost-or-doubled-its-scalars.md), [export-exposed-parts-and-drafts](export-exposed-parts-and-drafts.md), [two-spellings-dropped-a-calendar](two-spellings-dropped-a-calendar.md), [plain-hours-were-added-as-days](plain-hours-were-added-as-days.md), [bounds-in-plain-days-lost-their-origin](bounds-in-plain-days-lost-their-origin.md), [renaming-in-place-dropped-the-key](renaming-in-place-dropped-the-key.md), [export-merged-heights-with-depths](export-merged-heights-with-depths.md), [current-number-restored-no-variable](current-number-restored-no-variable.md), [latest-refused-polyval-along-digits](latest-refused-polyval-along-digits.md), [pad-took-a-date-for-its-nanoseconds](pad-took-a-date-for-its-nanoseconds.md), [interp-left-its-labels-packed](interp-left-its-labels-packed.md), [means-and-groups-of-dates-were-bare-numbers](means-and-groups-of-dates-were-bare-numbers.md), [regridded-archive-refused-appends](regridded-archive-refused-appends.md) |  |
| The fourth tester of upkeep | Four of five are fixed | [refused-twin-split-the-catalog](refused-twin-split-the-catalog.md), [undo-after-a-backup-mixed-two-writes](undo-after-a-backup-mixed-two-writes.md), [backup-forgot-who-asked-for-a-ttl](backup-forgot-who-asked-for-a-ttl.md) | A dataset from 0.4.0 whose only dates are a variable must be imported again, as the changelog says. No code was tried |
| The five testers of those fixes | Most are fixed | [hold-came-back-after-a-power-cut](hold-came-back-after-a-power-cut.md), and the files of the fixes that they tested | Converted hours need their units after a reduction, which stays since the fix ended wrong dates. An undo after a numbered restore can mix two writes |
| Their leads on jobs in place and repeated files | Open, with a script each | | A regridded dataset's mapping, exchanged coordinates, reversed and shifted arrays, and a file that made its array or is named by a link. They were reproduced last, and no code was tried |
| The analysts' bugs of 0.5.0, which include most of the two rows above | Fixed in 0.6.0 | Numbers 120 to 130 above, and 203 | |

## The last checks

A tester who wrote no fix ran these on eb2e41d4, on an overloaded machine.

- Of the 364 scripts of this round and the one before, 359 passed. Two meet refusals that the manual states, as on 0.4.0. Three gave no verdict, and passed when run alone. Two ran as copies whose outdated set-up an independent checker had changed. The script that needs 15 GB was left out.
- Two records of clients' requests, with 28 faults, 733 commits and 2,368 compared reads, had no wrong cell or lost commit. Two writes of datasets took 144 s and 158 s, which passes the checker's limit of 120 s. One had lost at least four races, and the other was not traced.
- On 300 nodes, the four jobs committed although the catalog's leader and another node were killed. All their cells were right.

## What the fixes cost

Commits 640b9dfb and eb2e41d4 took turns on one 32-core machine, as release builds. Only a check in the planner changed after that.
The first five rows are on the [rig](../rig.md)'s `even`, which checks an eighth of each output. The others are on five local nodes. Their outputs were checked whole, and their backups by `restore-backup --check`.

| Case | 0.4.0, in three runs | With the fixes |
|---|---|---|
| `cumsum`, s | 7.68, 7.80, 7.79 | 7.80, 7.76, 7.80 |
| `ffill`, s | 8.09, 8.16, 8.09 | 8.09, 8.14, 8.13 |
| `cummax`, s | 6.36, 6.60, 6.67 | 6.25, 6.40, 6.79 |
| `smooth`, s | 9.88, 9.86, 9.99 | 9.96, 10.03, 10.07 |
| `cumsum`, with two nodes killed after 2 s | 13.26, 13.42, 13.31 | 13.70, 12.56, 14.07 |
| `cumsum` of 32 × 64 × 64 cells, the median of five, ms | 31, 32, 27 | 31, 32, 28 |
| A first backup of 515 MiB, ms | 467, 451, 427 | 463, 559, 494 |
| A second, with nothing changed, ms | 49, 48, 48 | 89, 91, 87 |

## Fault tests that were eased

Three simulator scripts were eased when the fixes for repair shifted its timing. `a_shard_that_kills_its_replicas_fails_its_job`, which had hidden [a bug](deadly-shard-spread.md), is strict again.
We said that of the other two as well, but a later reader found them still looser than in 0.4.0. `a_reader_or_a_referee_may_be_lost_at_any_step` allows ten more jobs for one of its losses to occur.
`a_dissolved_stripe_is_folded_afresh_while_its_holders_link` takes a range of tiles at its first timing, and an exact count only once the cluster has settled.
That reader also found that `the_stretches_of_a_brick_may_be_cut_off_at_every_point` gives each of its first three cuts twenty tries. None of these three has been restored.
Three that held only for their seeds were replaced: `a_total_that_is_asked_of_every_replica_is_still_found_once_by_each`, `the_stretches_of_a_brick_may_be_cut_off_at_every_point` and the script of quiet coordinators.
A second reader found six more tests loosened. Five are restored. Another reader judged those as strict. The script of totals still allows a few further finders, which must find the same totals.
That reader proposed a form that holds back only the totals and allows none. It failed on all six seeds, with 2 to 11 further finds beside 48, and spare witnesses were asked in each. Why they were asked was not established.

`a_blackout_while_the_leader_is_drained_still_ends_in_an_election` once missed its case in all forty moments, and was made to repeat them. Its reader called that a rerun.
It now adds one blackout that waits for the case, which met it in 300 runs of 300. Another reader judged that form as strict.

The test of two survivors that restart together expects a second `recover`, since what it asserted was row 1.3. The changed script of row 2.2 shows little, because no wrong copy is left to link.

## Tests that were not seen to fail

These were not run without their fixes: the Rust tests of part 8, the catalog's tests of datasets and backups, and a few each of recovery, repair, disks and votes. The scripts of their bugs were seen to fail on 0.4.0.
The same goes for the test of a drain's silent nodes, and for `an_import_that_lacked_room_is_tried_again_only_with_other_files`, whose tester's script was seen to fail.

## Promises that the fixes changed

- Work may leave the nodes that have its source to go round a slow one, until three of them have stopped. The manual had denied that, though 0.4.0 did it. Forbidding it left a job waiting for a node that the leader misses.
- A reader of `docs/guarantees.md` judged four more passages weaker than in 0.4.0. Fewer than three unsealed clones can split the catalog, with voters that they reach. A commit's nodes count as live if they were heard within 0.1 s of its last shard.
  Two more kinds of setback may cost a job no attempt. A resubmit is refused once its source has been purged, which may only say what was always so.
- Jobs with large operands may take half of `--memory`, and not a quarter, so that a small one need not wait for another user's huge one.

## Other bugs, from before 0.6.0

| Number | Bug |
|---|---|
| 01 | [A selection took the cells of other times](01-selection-takes-other-cells.md) |
| 02 | [Most halos, totals and imported cells were never checked](02-sampled-checks.md) |
| 03 | [Nobody checked the total of a crop's last brick](03-last-total-of-a-crop.md) |
| 04 | [One replica's word was committed beside two full disks](04-one-vote-commits.md) |
| 05 | [One node's parsing reached attributes, history and coordinates](05-numbers-parsed-by-one-node.md) |
| 06 | [A new version could begin with rotten copies](06-shared-tiles-unread.md) |
| 07 | [A sound job failed once a brick had waited 508 s](07-long-wait-fails-a-job.md) |
| 08 | [A value that changed after its check reached all three replicas](08-changed-after-its-check.md) |
| 09 | [On packed data a miscalculating node was never named](09-packed-tiles-hide-a-faulty-node.md) |
| 10 | [Two nodes that erred alike outvoted a sound one](10-two-nodes-err-alike.md) |
| 11 | [A job of several stages took 135 s to fail on a lost source](11-late-stage-fails-slowly.md) |
| 12 | [Finished work was not reused](12-lost-reuse.md) |
| 13 | [Appends rewrote an array nine times, and copied a dead node's share thrice](13-appends-rewrite-and-copy.md) |
| 14 | [Three kinds of valid work failed](14-valid-work-fails.md) |
| 15 | [A node whose disk had gone counted as a copy for ever](15-dead-disk-counts-as-a-copy.md) |
| 16 | [A node that nobody could call counted as a copy, and was given data](16-uncallable-node-counts-as-a-copy.md) |
| 17 | [A leader that could not be called stopped the cluster, and retired every other node](17-uncallable-leader-stops-the-cluster.md) |
| 18 | [Known damage was forgotten if an older version went at that moment](18-damage-is-forgotten.md) |
| 19 | [A repair that kept failing on one node never went to another](19-repair-stays-on-a-failing-disk.md) |
| 20 | [One stalled disk hung uploads, reads, exports and `verify`](20-stalled-disk-hangs-requests.md) |
| 21 | [A voter with a full disk kept its seat, and counted as good](21-full-voter-keeps-its-seat.md) |
| 22 | [Three ways in which repair never ended](22-repair-never-ends.md) |
| 23 | [The scrub read indexes and manifests from the page cache](23-scrub-reads-the-page-cache.md) |
| 24 | [The catalog's files were never scrubbed, and a voter without its snapshot never voted again](24-catalog-files-are-never-scrubbed.md) |
| 25 | [`node remove` retired the holder of a last copy just after two deaths](25-last-copy-is-removed.md) |
| 26 | [A folder's failed sync could be reported as a success when it was tried again](26-failed-sync-of-a-folder.md) |
| 27 | [`status` said that a rack could be lost when it could not, and forgot dead nodes](27-status-claims-too-much.md) |
| 28 | [Out of file descriptors, `verify` called a sound array lost](28-verify-without-descriptors.md) |
| 29 | [A drain or a move never ended beside clients that kept writing, or an abandoned upload](29-drain-never-ends.md) |
| 30 | [A move unshared bricks that had been reused under another name](30-move-unshares-reused-bricks.md) |
| 31 | [A node that was not put back undid a restore](31-restore-is-undone.md) |
| 32 | [Empty folders founded a second cluster](32-second-cluster-is-founded.md) |
| 33 | [An earlier release replayed a later one's log](33-earlier-release-replays-later-log.md) |
| 34 | [A copy of a cluster drove the original](34-copy-drives-the-original.md) |
| 35 | [A node deleted an unrelated `catalog` folder](35-node-deletes-a-foreign-folder.md) |
| 36 | [A restore resumed jobs, accepted old tokens and reused numbers](36-restore-reuses-numbers.md) |
| 37 | [One node's setting ended everybody's versions](37-one-setting-ends-versions.md) |
| 38 | [A voter that rounded wrongly kept another catalog](38-voters-drift-apart.md) |
| 39 | [An abandoned recovery displaced a later one](39-abandoned-recovery-displaces.md) |
| 40 | [A leap of the leader's clock expired arrays](40-clock-leap-expires-arrays.md) |
| 41 | [An old client still committed its wrong answers](41-old-client-commits-wrong-plans.md) |
| 42 | [`recover` said that every array had a copy](42-recover-counts-unfinished-copies.md) |
| 43 | [Moved voters never elected a leader, and an interrupted recovery was a dead end](43-moved-voters-never-start.md) |
| 44 | [An import by the nodes failed across an upgrade](44-import-across-an-upgrade.md) |
| 45 | [A catalog of over 4 GiB could not be reopened](45-large-snapshot.md) |
| 46 | [A panic stopped node after node](46-panics.md) |
| 47 | [A reply of over 96 MiB aborted the voters in turn](47-large-replies.md) |
| 48 | [A ttl, or an append across time, stopped three nodes](48-ttl-and-append.md) |
| 49 | [A cycle of links in a NetCDF-4 file killed the cluster](49-link-cycle.md) |
| 50 | [Full voters stopped the catalog for good](50-full-voters.md) |
| 51 | [One user's nested attributes broke everybody's lists](51-nested-attributes.md) |
| 52 | [An export wrote into a read-only location](52-link-into-read-only-location.md) |
| 53 | [The catalog had no bound in bytes](53-catalog-bytes.md) |
| 54 | [`--memory` was no bound](54-memory.md) |
| 54 | [The headers of a series took memory without bound](54-series-headers.md) |
| 55 | [A large job record was dropped however young it was](55-dropped-job-records.md) |
| 56 | [A long pattern blocked every export](56-long-pattern.md) |
| 56 | [One user could block all the others](56-one-user-blocks-all.md) |
| 57 | [A crowd of readers deposed one leader after another](57-readers-deposed-leaders.md) |
| 58 | [On slow links, a plan with 1 MB of weights deposed leaders or never ended](58-late-calls-were-sent-again.md) |
| 59 | [A revoked token could outlive its revocation](59-revoked-token-outlived-its-lease.md) |
| 60 | [Plain HTTP gives a token or a URL to whatever holds a stopped node's port](60-plain-http-and-a-stopped-nodes-port.md) |
| 61 | [Kept stages escaped quotas, and outputs escaped the policy](61-quotas-ttls-names.md) |
| 62 | [`put` read a netCDF4 variable on eight threads](62-threads-read-an-unsafe-source.md) |
| 63 | [`put` masked real values, and lost nested masks](63-stale-fills-and-nested-masks.md) |
| 64 | [A saved plan kept facts of the day on which it was saved](64-saved-plans-held-their-day.md) |
| 65 | [Labelled cells were taken by position](65-labelled-cells-taken-by-position.md) |
| 66 | [Cells were decoded twice, or not at all](66-cells-decoded-twice-or-never.md) |
| 67 | [A committed write was reported as failed, and resuming appended twice](67-writes-reported-wrongly.md) |
| 68 | [A day without labels replaced a dated archive](68-unlabelled-day-replaces-archive.md) |
| 69 | [Results got wrong attributes, coordinates or dates](69-wrong-attributes-and-labels.md) |
| 70 | [`integrate` overflowed, and a weighted sum of uint64 was rounded](70-integrals-and-weighted-sums-overflowed.md) |
| 71 | [A request id with another body was answered with the first job](71-request-id-with-another-body.md) |
| 72 | [A lost reply left a second token, and hid what was revoked](72-tokens-and-revocations-repeated.md) |
| 73 | [Ctrl-C waited, `timeout` was cut short, and `import_files` gave up](73-waits-and-retries-in-the-client.md) |
| 74 | [A damaged, partial or mixed backup restored](74-damaged-backup-restores.md) |
| 75 | [An export said that it had finished, and nothing was there](75-export-wrote-nothing.md) |
| 76 | [The guards on times missed an auxiliary time](76-auxiliary-times.md) |
| 77 | [An import was not of one finished state of its files](77-not-one-state.md) |
| 78 | [Unwritten records were read as 0](78-unwritten-records.md) |
| 79 | [Coordinates were dropped silently](79-coordinates-dropped.md) |
| 80 | [Damage that a file could show was missed](80-checksums-not-checked.md) |
| 81 | [A cut listing was taken as whole, and two exports could mix](81-careless-buckets.md) |
| 82 | [Large grids were compared only at their ends](82-grids-compared-at-their-ends.md) |
| 83 | [A sound backup could not be used](83-backup-cannot-be-used.md) |
| 84 | [One node without the storage stopped every long import](84-node-without-storage.md) |
| 85 | [An export showed a missing date as the origin, and bounds that were not there](85-exports-mislead.md) |
| 86 | [The client refused sound calls, or failed without a cause](86-sound-calls-refused-by-the-client.md) |
| 86 | [Sound files were refused, or called damaged](86-sound-files-refused.md) |
| 87 | [The README led with times whose answers were not checked](87-readme-led-with-unchecked-times.md) |
| 88 | [The dashboard stayed green](88-dashboard-stayed-green.md) |
| 89 | [Maps were mirrored or upside down, and samples passed for the field](89-maps-mirrored.md) |
| 90 | [The dashboard made up stages, and listed the wrong arrays](90-dashboard-made-up-stages.md) |
| 91 | [Fault tests that had been loosened](91-loosened-fault-tests.md) |
| 92 | [Smaller untruths on the dashboard](92-dashboard-small-untruths.md) |
| 93 | [The documents contradicted each other](93-documents-contradicted-each-other.md) |

These have no number.

- [An append changed the labels that were there](append-changed-old-labels.md)
- [An append forgot the coordinates that the array lacked](append-forgot-coordinates.md)
- [An append stored a label twice](append-repeated-a-label.md)
- [An array with many retained appends fitted on no disk, so it was never drained](appended-array-fits-nowhere.md)
- [Arithmetic joined coordinates in other units](arithmetic-across-units.md)
- [An array without units took pascals and then hectopascals](array-without-units.md)
- [A dataset's dates became integers under Dask](blocks-of-dates-had-different-types.md)
- [A node that borrowed the source filled its disk, and waited for a stalled lender](borrowers-filled-disks-and-waited.md)
- [A change of a file's permissions fails an import](chmod-fails-an-import.md)
- [Clients took all of a voter's files](clients-took-a-voters-files.md)
- [A constant beyond its source failed its job](constant-beyond-its-source.md)
- [Ctrl-C just after `put` had committed did not say so](ctrl-c-after-a-commit.md)
- [A file with a virtual dataset is called damaged](dataset-beside-a-virtual-one.md)
- [A day such as `02/01/2020` could be appended twice](day-in-text-was-appended-twice.md)
- [A chunk that was still a draft imported as missing](draft-of-a-chunk.md)
- [A backup on spare machines used the live cluster's nodes](drill-used-the-live-nodes.md)
- [A spool or a file of totals stays if its removal fails once](failed-removal-is-forgotten.md)
- [`put` masked several files' cells by the first one's range](first-files-range-masked-the-rest.md)
- [A long grouped reduction took memory without bound](grouped-reductions-were-unbounded.md)
- [A coordinator that is half cut off never gave up](half-cut-coordinator-never-gives-up.md)
- [Some half-written files look finished](half-written-file-looks-finished.md)
- [An integer operand of over 64 bits became a float](huge-integer-became-a-float.md)
- [An import dropped steps without a word](import-dropped-steps.md)
- [An import or an export lost a coordinate](import-lost-a-coordinate.md)
- [One stalled mount held up an import for hours](import-waits-on-a-stalled-mount.md)
- [Attributes and coordinates from files escaped the limits](labels-from-files-escaped-the-limits.md)
- [A label past 2^53 was rounded](large-integer-label-was-rounded.md)
- [Units in Latin-1 were joined if they differed only beyond ASCII](latin1-units-became-alike.md)
- [A node's list of shards could outgrow a message](list-of-shards-outgrew-a-message.md)
- [An integral along a long axis was refused](long-integral-was-refused.md)
- [A long scan without reuse made its totals again](long-scan-made-totals-again.md)
- [`put` stored fills as data once a Dask scheduler was set](masked-dask-with-scheduler.md)
- [An import put its missing times down to a valid range](missing-time-blamed-on-the-range.md)
- [Missing dates and durations were imported as -9.2e18](missing-times-in-cells.md)
- [No Zarr URL could be made while the catalog's disks were full](no-url-on-full-disks.md)
- [An object that was listed with another time failed its import](object-listed-with-another-time.md)
- [Old machines went on as the nodes that had moved from them](old-machines-ran-after-a-move.md)
- [`recover` offered the older of two mixed backups](older-of-mixed-backups-was-offered.md)
- [An open upload could pass its quota](open-uploads-passed-the-quota.md)
- [Another level was joined, if one side had it along time](other-level-was-joined.md)
- [A pattern left out a folder that one node had not mounted](pattern-missed-a-mount.md)
- [A test of peak memory failed on a busy machine](peak-memory-test-depended-on-threads.md)
- [The guide's `prune` freed nothing of removed arrays](prune-advice-kept-removed-arrays.md)
- [`put` rounded nanoseconds](put-rounded-nanoseconds.md)
- [A commit cited copies that had been lost while the job ran](receipts-outlived-copies.md)
- [A recovery passed over the newest log if that was slow to open](recovery-took-an-older-log.md)
- [A time was appended twice if it came with other labels, or in another form](reissued-day-was-appended-twice.md)
- [A renamed NetCDF-3 attribute was ignored](renamed-attribute-was-ignored.md)
- [Repair dropped an alarm that came while it was at work](repair-dropped-a-late-alarm.md)
- [On slow disks, repair fell behind the clients](repair-fell-behind-the-writers.md)
- [Repair waited for the stalled disk of a retired node](repair-waited-for-a-retired-disk.md)
- [Parts that were sent again escaped the quota](resent-parts-escaped-the-quota.md)
- [A restored array was on another grid, and a scalar could not be restored](restore-lost-its-grid.md)
- [The first fix of the restore mishandled the nodes that it left out](restore-with-nodes-left-out.md)
- [A saved plan kept values that the user had taken from the array's times](saved-plans-held-values-of-their-times.md)
- [`drain --wait` called a machine drained that had come back with a new disk](serving-node-called-drained.md)
- [A node that was set aside counted as a copy](set-aside-node-counted-as-a-copy.md)
- [Labels that differ only by a sign were taken as the same](signs-lost-from-labels.md)
- [The witness of an import read slow headers again and again](slow-headers-were-read-again-and-again.md)
- [Clients' requests got sound nodes named as miscalculating](sound-nodes-were-named.md)
- [Sound voters took the blame for others' links, and no leader was elected](sound-voters-blamed-for-others-links.md)
- [Two users' stalled transfers blocked everybody's](stalled-transfers-blocked-others.md)
- [The tests could hang for ever](tests-could-hang-for-ever.md)
- [Indices from netCDF4 and a histogram of two datasets were refused](two-calls-were-refused-after-the-fixes-for-labels.md)
- [Drains in two racks put all three copies in one](two-drains-crowded-a-rack.md)
- [Two failing nodes used up a job's attempts](two-nodes-used-up-a-jobs-attempts.md)
- [`put` stored the fill of an undecoded DataArray as data](undecoded-fill-was-stored.md)
- [A job failed beside a faltering disk and a deaf node](unexplained-failure-beside-a-faltering-disk.md)
- [Edge chunks that HDF5 had not filtered were misread](unfiltered-edge-chunks.md)
- [An append to unordered labels took quadratic time](unordered-append-was-quadratic.md)
- [A voter that only one node could not reach could be named as lost](voter-named-lost-while-it-answers.md)
- [A voter whose log was deleted helped to elect a leader that lacked a commit](voter-without-its-log-voted.md)
- [One of two waiters could take the other's new job for its own ended one](waiter-took-another-jobs-record.md)
- [Writing to `to_xarray().values` was lost](writes-to-values-were-lost.md)
