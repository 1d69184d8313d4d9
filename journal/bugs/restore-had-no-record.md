# A restore went on after its end, or changed to another backup

**Found by** the tester of backups, in two ways.

**How it showed.** A paused node woke after the command had succeeded elsewhere, and brought back a purged array and the old policy. And when a node was lost while a newer backup
had finished, its successor took that one, and called the restore's own arrays "another array".

**Cause.** Only the node that ran a restore knew of it.

**Fix.** A restore has a record in the catalog, under the hash of its request, with its backup's id and a fence. A takeover raises the fence, and a job needs it to be submitted.
One write ends the restore, fails any of its jobs that still run, and adopts the rules. A repeat of the request then only says how it ended. A restore that nobody renews ends after two minutes.
The refusal of a name that came from another backup gives that backup's id.

**Tests.** `a_node_that_wakes_does_not_go_on_with_a_restore_that_has_ended` and `a_restore_keeps_to_its_backup_when_its_node_is_lost` in the simulator, and
`a_takeover_fences_off_the_last_node_but_keeps_its_job` and `an_abandoned_restore_ends_with_its_jobs_and_cannot_be_taken_up` in the catalog.

**Cost.** The catalog stores new fields and three new kinds of entry, and takes one write every 15 seconds. `--check` changes nothing, so it has no record, and after a takeover it reports on whichever backup it then names.
