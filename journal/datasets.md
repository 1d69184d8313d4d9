# Publishing a dataset with one write

A dataset's variables are ordinary arrays, each made by its own job. They must become current together.

**A draft is a result without a name.** A job that names a batch is admitted and checked against its true name, so reuse, ownership and the rule for archives hold as ever.
Its commit goes to an unnamed result, which the catalog already knows how to charge, repair, hide from lists and backups, and drop. The draft notes which version its true name had.
The publication requires each of those to be current still, and so need repeat no other check of the commit.

**Ending a batch settles it.** One write cancels its jobs, drops its drafts, and says whether it had been published. An interrupt, a lost answer and a repeat after a crash all use that.

**The catalog keeps each publication's versions,** and the record's labels keep the list of names. A restore from a backup may renumber versions, so numbers in the labels could name other cells.
Records of 0.4.0 have the same labels, and need no migration.

Options that were weighed and not built:

- Jobs that stay running until the publication. Their shards would not be repaired meanwhile, and a restart would void their receipts.
- Versions of the true name that are not yet current. The newest version is the current one throughout the catalog, and a failed write would use up numbers and be what `restore` brings back.
- A record that pins its variables for every reader. An append to `sea.temp` alone would then not show, and a reader of `sea.temp` would see half a failed write.
