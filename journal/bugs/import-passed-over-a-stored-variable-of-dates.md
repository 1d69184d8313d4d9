# An import could not append to an uploaded dataset's variable of dates

**Found by** a developer, while trying appends of missing dates.

**How it showed.** `put` stored a variable `seen` of dates. The import of a file with the same variables was refused: "the append lacks seen".

**Cause.** An import takes the only dates along a dimension as a coordinate of the other variables, and lists no array for them.

**Fix.** An append tells the listing which variables the dataset has, and those stay listed.

**Tests.** `test_an_import_appends_to_an_uploaded_variable_of_dates`.

**Cost.** An append by import reads the record once more. Not timed.
