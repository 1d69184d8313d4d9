# An import dropped steps without a word

**Found by** the connectors' tester, whose script was not kept. Its fixer compared the suspects with netCDF4 and xarray, and found five ways.

| Input | Cause | Now |
|---|---|---|
| `*/*.nc`, where one year is a link to a disk that is gone | A link that could not be followed counted as a file | Refused, unless its name has a file's ending |
| A store whose chunk, or folder of chunks, is such a link | It read as unwritten | Refused |
| A store whose consolidated metadata has an append that its arrays lack | Only the arrays' own shapes were read | Refused |
| A NetCDF-3 file with records that its writer has not counted yet | Only a file that was too short was refused | Refused |
| A NetCDF-3 stream that is cut within a record | The library rounds the count down | Refused |

**Wrong guesses.** NetCDF-4 variables that are shorter or longer than their coordinate, consolidated metadata that lags an append, and a zip with repeated
entries lost nothing. Not every long NetCDF-3 file can be refused: one that netCDF4 builds in memory ends with the rest of its buffer, which is not zeroed.
So the rest must be a whole number of records, of 1 KiB or more.

**Tests.** `test_lost_parts.py`.

**Cost.** A store that was shortened on purpose must be consolidated again. A dead link with a name such as `latest` stops a pattern that would enter it.

**Later.** These guesses from names and sizes gave way to [one rule and an option](../unfinished-files.md).
