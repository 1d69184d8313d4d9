# A vector's other component stayed on its own grid (170)

**Found by** reading the callers of `broadcast`. No release had it.

**Cause.** A shift across rotated faces brought the other component to the first one's grid by broadcasting them, and kept only the operator. A formula of over 64 operations draws the result to its own grid instead, so the stage read one array as if it lay on the other's.

**Fix.** It now names the grid that it wants (`onto`, in `planner/lower/broadcast.rs`).

**Test.** `a_long_formula_for_a_vectors_other_component_moves_to_the_first_ones_grid`, which was not run without the fix.
