# An import or an export lost a coordinate

**Found by** the connectors' tester, whose script was not kept. Its fixer found these ways.

| Input | Cause | Now |
|---|---|---|
| A `coordinates` attribute with a path, a name from a group above, commas, or a list | Each word was taken for a name in the same group | Found by CF's rules |
| An HDF5 axis with two scales, or with one in another group | Only the first was read, and only from the groups above | All are coordinates |
| A Zarr coordinate that is a dead link, or whose folder has lost its metadata | It looked like nothing, or like an empty group | Refused |
| Characters whose `_Encoding` is not UTF-8 | The attribute was ignored, so `Tromsø` lost a letter | Decoded |
| A NetCDF export of two names that differ only in how an accent is composed | Both got one name | Refused |

**Tests.** `test_lost_parts.py`.

**Cost.** The dependency `encoding_rs`. An array whose text labels were garbled must be imported again before it takes appends.
