# The advice to "select afterwards" gave a wrong seam

**Found by** a trial on NEMO's layout, which repeats a column at each side.

**Cause.** A periodic window after a cut is refused, and the message assumed that the uncut axis is the one that goes round. With repeated columns it is the cut one, and the advice wrapped round two cells too many.

**Fix.** The message and the manual give both meanings, each with its remedy. A list of indices makes a new axis, which may be periodic.

**Tried or guessed first.** Allowing the cut axis to be periodic would silently wrap a region onto itself.

**Tests.** `test_a_grid_with_repeated_columns_is_told_how_to_go_round`.

**Cost.** The list moves the cells once.
