# Fixed variables, scalars and global attributes were compared wrongly, changed or dropped

**Found by** the tester of files, and in following the leads.

**Cause.** The listing of a dataset's files compared cells without their labels, always masked, and took NaNs by their bits. It used the first file as listed, decoded global attributes as if they were a variable's, and had no witness. A fixed variable kept the first file's scalar time.

**Fix.** The listing compares labels too, with the import's own ranges, and names masked scalars and variables that only later files have. It takes the first file by name, keeps global marks, and is confirmed by witnesses. A fixed variable loses the scalar coordinates that vary.

**Tests.** The first four of `test_odd_datasets.py`. Also `the_global_attributes_of_a_dataset_keep_their_digits`, in the cluster's tests.

**Cost.** The listing opens every file, and the witnesses do so too. Not timed.
