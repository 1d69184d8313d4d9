# A job in place dropped an archive's key or its grid mapping

**Found by** the testers of files and of clients. `(gain * ctd).submit("ctd")` dropped the key, so casts were appended twice. After `ffill` in place, an archive took a map in another projection.

**Cause.** The planner did not know a job's output, so it passed on the keys of the first source, and those counted only if that source was the output. No job passed on the record of the grid mapping.

**Fix.** The planner and its witness are told the output's name. An output gets the keys and the grid mapping of the source that it replaces, wherever that comes in the plan, and those of no other. The mapping is dropped if the output lacks one of that source's dimensions.

**Tests.** The first three in `test_in_place.py`.

**Cost.** Not timed. A witness's task has a further field. Such an output has labels of its own if another operand's records differ. An archive that is regridded in place under the same dimension names keeps its old mapping, so its next append needs `assume_same`.
