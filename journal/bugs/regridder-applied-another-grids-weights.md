# `Regridder` applied another grid's weights

**Found by** the reader of the journal, where it was recorded as a limit.

**Cause.** xESMF's files name no grid, and only files that do were checked.

**Fix.** Weights are refused if some target cell's nearest source is further than another cell that has weights, by more than the two cells' diagonals. Threads that make the same `Regridder` at once also take the winner's stored weights, where all but one failed.

**Tried or guessed first.** A plain limit on distance would refuse nearest-neighbour weights beyond a coast or the source's edge. The check first knew latitude and longitude only by name, and the tester of the fix passed it with `yt_ocean`. It also goes by CF's units and standard names.

**Shifted grids** passed that check, and we wrongly wrote that they cannot be seen. One cell's weights can look sound, but a map's cannot. Each cell's weighted centre is compared with its label, and the weights are refused if most are off by the same whole number of source cells.

**What has no fix.** Sound nearest-neighbour weights are off by up to half a cell, and by any distance for a few points beyond a coast. The file is then the same, byte for byte, as one for the grid that was given.

**Tests.** `test_weights_of_another_grid_are_refused`, `test_weights_of_a_shifted_grid_are_refused` and `test_cells_beyond_the_source_or_its_mask_may_take_from_afar` in `test_meanings.py`. `test_regrid.py` multiplies by random matrices, and so turns this check off.

**Cost.** A matrix that is no regridding is refused if both grids have a latitude and a longitude.

**Later.** The third new tester of clients showed that the check of shifts refused a fine target just beyond a coast, and passed bilinear weights half a cell away. A fine target is now off only if the source cell under it is in use, and graded weights must centre within 0.35 of a cell. Asking the first of every target let shifts through on coarse ones, which skip source cells. See `test_a_bay_may_take_from_the_nearest_sea`.
The tester of that change showed that it let a fine box two cells away through. Graded weights that all lean alike are refused again: `test_weights_of_a_fine_box_nearby_are_refused`.
