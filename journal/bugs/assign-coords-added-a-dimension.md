# A misspelt `assign_coords` multiplied every sum

**Found by** the testers of analyses and of clients.

**Cause.** A coordinate is attached as an operand of `where`. That relied on a refusal of operands with further dimensions, which 0.4.0 broadcasts.

**Fix.** A coordinate along a dimension that the plan lacks is refused.

**Tests.** `test_a_coordinate_adds_no_dimension`.

**Cost.** None is known.
