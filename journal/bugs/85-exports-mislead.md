# An export showed a missing date as the origin, and bounds that were not there

**Found by** the review of the documents.

**Cause.** xarray has no missing value among `cftime` dates. Attributes were written whatever they named.

**Fix.** Such a coordinate has `SINCE` in capitals, which xarray does not decode, and cftime does. An attribute that names an absent variable goes into the
export's records, and a restore brings it back.

**Tests.** `test_restores.py` and `test_dates.py`.

**Cost.** xarray shows numbers for such a coordinate.
