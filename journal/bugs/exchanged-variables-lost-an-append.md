# Storing a dataset with its variables exchanged could lose an append

**Found by** the tester of the core, who opened `sea`, appended to it, and then stored `sea.assign(u=sea.v, v=sea.u)` in place. Both variables lost the appended days. Renaming every variable did the same to the dataset.

**Cause.** A commit checked only the source that had its own output's name.

**Fix.** A job of a dataset's write fails as `conflict` unless the newest version that it read of each of that dataset's variables is still current. Its draft notes those versions, and the publication checks them again.

**Wrong at first.** Only the publication was checked. The client takes a conflict there for a lost race, and so ran the write again for minutes.

**Tests.** `test_variables_under_other_names_lose_no_append`.

**Cost.** A draft has a further field. A variable cannot be made in place from only an old version of another.
