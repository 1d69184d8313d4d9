# An append to a dataset was refused if its time bounds counted from another origin

**Found by** the tester of files.

**How it showed.** Each night's file had `time_bnds`, and counted hours from its own midnight. Every append was refused for its units. The clients' tester then found that whole bounds in a file could not follow the floats that `put` had stored.

**Cause.** The time was converted as a label, but its bounds are an array, whose cells were taken as they were.

**Fix.** An import into an existing array is told that array's units and type. It converts bounds of dates as it reads them, with the code that exports use, and refuses any that the array's type cannot hold exactly. The conversion is part of the bricks' keys.

The files of a new dataset that differ in this way still lose their bounds, and the import says so.

**Tests.** `test_an_append_converts_bounds_from_another_origin` and `test_an_append_converts_bounds_of_another_type`.

**Cost.** An import's plan and `POST /v1/contents` each have one more field. Not timed.
