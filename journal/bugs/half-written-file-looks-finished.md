# Some half-written files look finished

**Found by** an earlier tester of connectors. **No fix is possible.**

**Why.** We killed a writer after two of the four cells of a NetCDF-3 variable that has a `_FillValue` and no unlimited dimension. Another writer stored the same two cells, wrote the others as missing, and closed its file.
The two files were the same, byte for byte. Any rule that refuses the first also refuses the second, which is sound. A writer that overwrites cells leaves a valid file after each cell, so the same holds for it.

**What was considered.** Asking the kernel whether the file is open for writing sees no writer that has died, or that is on another machine. A least age for files only moves the window, and delays every nightly append.
A writer that goes on during the import is already seen, by the file's times.

The [manual](../../docs/files.md#unfinished-files) states the limit, and says to rename a file into place.
