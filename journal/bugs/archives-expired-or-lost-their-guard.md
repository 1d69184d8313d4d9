# Imported cells expired by the policy, or lost their guard

**Found by** the tester who followed the others' leads.

**How it showed.** Cells that were appended to a job's output expired with it, or got the default ttl when an append was undone. Two uploaded variables that were swapped became ordinary outputs.
`restore` put a job's output in place of an import without being told to.

**Cause.** The guard and the policy each had a mark for cells that no job can compute again. An append set one and not the other, and only a job that read its own name passed either on.

**Fix.** No archive falls under the policy. An append ends a deadline that the policy gave, and keeps one that its user asked for. Under a `--max-ttl` that would be a way round the limit, so a user's append to a computed array is refused there.
A job that replaces an archive from another of the same dataset makes an archive. `restore` has the same guard as a job.

**Not chosen.** Passing the mark on from any archive would make an ordinary output an archive for good, once it had replaced an import.

**Tests.** `an_append_ends_the_policys_deadline_but_not_its_users_and_cannot_evade_the_longest_ttl`, in the catalog, and `test_variables_that_are_swapped_stay_archives` and `test_a_restore_replaces_an_archive_with_an_output_only_if_told`.

**Cost.** Two new stored fields. Earlier releases did not record who gave a deadline, so an append to one of their outputs ends it either way. Not timed.
