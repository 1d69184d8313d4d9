# `put` masked several files' cells by the first one's range

**Found by** the clients' tester. `put` of an `open_mfdataset` stored a third of its valid cells as NaN, with only the usual warning.

**Cause.** xarray keeps the first file's attributes and encoding, and an encoding was taken as proof that the range described the cells.

**Fix.** A range that would mask cells is refused if Dask reads the variable from several files, or it is loaded and has more cells than its file. The other files' ranges are lost by then,
so no right answer can be given. An import applies each file's own.

**Wrong at first.** Two variables of one file counted as two files, as the tester of this fix showed.

**Test.** `test_told.py`.

**Cost.** Files that share one range, and have cells outside it, are refused too. A selection that has been loaded, and is no larger than the first file, shows no sign
of the join. It is masked with the warning, as before, which `test_open_labels.py` shows.
