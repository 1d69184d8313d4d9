# An import or an export lost a coordinate

**Found by** the connectors' tester, whose script was not kept. Its fixer found these ways.

| Input | Cause | Now |
|---|---|---|
| A `coordinates` attribute with a path, a name from a group above, commas, or a list | Each word was taken for a name in the same group | Found by CF's rules |
| An HDF5 axis with two scales, or with one in another group | Only the first was read, and only from the groups above | All are coordinates |
| A Zarr coordinate that is a dead link, or whose folder has lost its metadata | It looked like nothing, or like an empty group | Refused |
| Characters whose `_Encoding` is not UTF-8 | The attribute was ignored, so `Tromsø` lost a letter | Decoded |
| A NetCDF export of two names that differ only in how an accent is composed | Both got one name | Refused |
| A series in which some file lacks a coordinate | It is left out by design, but nothing said so | Named in a warning and an attribute |

The clients' tester added these.

| Input | Cause | Now |
|---|---|---|
| A scale in another group, and another of its name in the root | The nearest of a name won | What the variable refers to wins |
| A height that only a variable of the root names | Every group below inherited it | Not inherited, unless it is a time |
| A scalar in a store that the NetCDF library wrote | It is stored along a dimension `_scalar_` | Read as a scalar |
| An unwritten float64 cell of such a store, which read as 9.97e36 | Its `fill_value` has only six digits | Masked |

**Wrong guesses.** Filling the gaps in a series' coordinate with NaN would keep it, but every later append would then have to have it.
The connectors' tester found that the first fix gave a variable what only a group below it named, and refused a file whose further scale was 2-D or compound.

**Tests.** `test_lost_parts.py`.

**Cost.** The dependency `encoding_rs`. An array whose text labels were garbled must be imported again before it takes appends.
