# Dates, and periods with no cells

## One reading

**Problem.** The cluster read `UNIT since DATE` with a pattern of its own, and Python gave the same text to xarray. They differed in four ways.

| Units or values | The cluster | xarray |
|---|---|---|
| `days since 01-JAN-1990` | No dates, so `"1991"` was taken for step 1,991 | Dates |
| `00:00:00 UTC+8` | Eight hours ahead | Eight hours behind with pandas, and no zone with cftime |
| An hour as a float of days | The nearest microsecond | Truncated, so 00:59:59.999999744 |
| NaN, or the least int64 | A position | `NaT`, or with cftime the origin |

| Option | Why not |
|---|---|
| Copy xarray's reading into Rust | It has two, which depend on the range of the dates, and one of them falls back on guessing the order of day and month |
| Rewrite the coordinate at import | Arrays that are already stored would keep the fault, and `decode_times=False` would no longer give the file's numbers |
| Send rewritten units, and let xarray decode them in the client | xarray passes float64 to cftime, which holds only 285 years of microseconds |
| **Send int64 counts since 1970 beside the stored numbers** | Chosen. The client makes `datetime64` or cftime's dates of them, and reads no units. It has to ask for them, so that other programs still get back just the labels that they uploaded |

Exports and URLs have to go through other programs' parsers. They keep the stored numbers and units where those are on a short list of forms
that all readers agree on, and are otherwise written as whole counts (`cf/portable.rs`). A list of what is safe was chosen over a list of what is
not, because the second can never be known to be complete.

900 random draws of units, origins, calendars and types, exported and read back with xarray, found two things that the design had missed. The installed cftime
does not decode `tai`, so exports name `proleptic_gregorian`. And a NaN hides from xarray that other dates are beyond pandas' range, after which it gives
`NaT` for good dates, so such a coordinate gets an origin among its dates. One difference remains: xarray shows the origin for a missing time among
cftime's dates. Writing the least int64 there instead makes the whole file fail to open.

Rounding floats means that our label can be a little off the one that xarray shows for the source file. So an exact instant on a float coordinate takes
the time within a microsecond and the float's precision. Float32 gets no further rounding: its error can be minutes, and any round time would be a guess.

## Dates or numbers

The command line cannot quote, so `1991` reaches the cluster as text, just as Python's `"1991"` does. Text that can be a date is therefore never a number on
a time axis. `1991.0` is one, and so are both ends of `366:1096`, since 366 cannot be a date. A new kind of label for "as typed" would have changed the meaning
of saved plans for no further gain.

## Longitudes

"Swap the ends" turned a request for 50 degrees of the Pacific into the other 310. Looking for its relatives found `slice(-30, 30)` on 0 to 360, which gave
the eastern half, and `-150` with `nearest`, which gave 0. xarray does both. They are refused only where the coordinate has the place under another number.
Wrapping would have been kinder, but a selection is one box of the source's grid.

## Empty periods

**Problem.** `resample` left out periods with no cells, so a rolling window over its result silently spanned the gap.

| Option | Why not |
|---|---|
| Give the reduction's kernel groups with no members | A total lies in a brick of its input, and there may be more periods than cells |
| Refuse times with gaps | Gaps are ordinary |
| **Reduce the periods that have cells, then look each result up and mask the rest** | Chosen. It needs no new kernel, and a plan with no gap is unchanged |

The first guess was that the planner could do this alone. But only shards that the source has bricks in have keepers, and a longer result reaches others.
They borrow the keepers of the source's shards in turn. A layout can number further bricks only along its time axis, so on another axis such a result is refused.

xarray makes even the `count` and the `sum(min_count=0)` of an empty period missing, and so do we.
