# What numbers mean

The steps of 0.4.0 each read labels in their own way, and about thirty scripts showed wrong answers for it.

`Scale`, in `formats/src/cf/scale.rs`, is made from the attributes of cells or of a coordinate. It says which of four kinds its numbers are, admits other labels beside them or refuses those, and joins coordinates.
The kinds are ordered by how little arithmetic they survive: quantities, durations, dates, and dates in digits. So each step needs to name only the last kind that it keeps.

| Option | Why not |
|---|---|
| A type of cell for dates | It would change the store, every kernel and both clients, in a release that only fixes bugs |
| Converting cells that count differently | The manual promises a refusal, and a conversion to float64 would round nanoseconds |
| Comparing the units of all cells | Arithmetic leaves stale units on its results, as xarray's does, so sound plans would be refused |

No kernel's revision was raised. Labels reach a formula as constants, which its key covers, so a plan that now measures differently has another key.
