# Listing a dataset's variables read the fixed ones whole

**Found by** the tester of guards.

**How it showed.** Three users listed two files that each had a fixed variable of 247 MiB, and a node with 512 MiB of `--memory` took 1.45 GiB.

**Cause.** Such a variable is hashed to compare it between files. It was read, decoded and serialised whole, in memory that no budget counts.

**Fix.** It is hashed in slabs of a million cells. They are rows, and not the file's chunks, since equal variables may be chunked differently.

**Tests.** `test_the_fixed_variables_of_a_dataset_are_compared_in_slabs`.

**Cost.** A chunk that spans several slabs is decompressed for each. Not timed.
