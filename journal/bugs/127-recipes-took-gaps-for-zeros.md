# The recipes took gaps for zeros, and left out the cells' widths

**Found by** a comparison with other projects' issues: a winter at 275 K without its February had a mean of 189, and open water had ice from day -4.

**Cause.** The test's data had land, but no gap and no absent event. And for most recipes it ran the page's own text in xarray, so it could not see a wrong formula.

**Fix.** The data now has single gaps, a missing step and month, open water, lasting ice, a mixed column and a cell that is never warm. The recipes that sum or count are compared with other formulas.

Besides the two, that showed: ice area, the streamfunctions, eddy energy, steric height and the section counted a gap as zero; the sea floor could be the level above a gap; warm days and spells were 0 on land; the census counted the volume once for each time; and four transports and the heat by density class lacked widths or areas.

**Tried or guessed first.** The mixed layer was expected to be missing beside a gap, but `transform` interpolates across it, and the page now says so.

**Tests.** `test_the_recipes`.

**Cost.** None.
