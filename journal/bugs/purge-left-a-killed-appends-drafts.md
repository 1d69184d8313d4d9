# After a killed append to a dataset, a purge freed the quota but not the disks

**Found by** the tester of the core.

**How it showed.** Five times over, an append was killed and its dataset was purged and stored anew. The user was charged 1.4 MiB, and kept 120 MiB on the disks, under a quota of 40 MiB. The purged cells could be read under the drafts' names.

**Cause.** A draft is not charged for what it shares with the version that it is to replace, and it outlived that version by up to a day.

**Fix.** When a version expires, by a purge, a pruning or the end of its retention, so do the drafts that were to replace it. They could never have been published. A live writer that finds its draft gone starts again, as after a conflict.

**Tests.** `a_draft_goes_with_the_version_whose_cells_it_shares`.

**Cost.** Each expiry of a named version looks through the results that have no name. Not timed.
