# Arithmetic joined coordinates in other units

**Found.** By reading the checks on appends against those on operands. A field at 5 m was added to one at 5 km.

**Cause.** Operands' coordinates were compared by their numbers alone, unless they were times.

**Fix.** They are held to the rule of appends: the same unit in any spelling, and the same direction. A coordinate without units takes those of an equal
one, so that it cannot bridge two.

**Test.** `test_arithmetic_refuses_the_same_numbers_in_other_units`.

**Cost.** Such arithmetic is refused, where xarray does it.
