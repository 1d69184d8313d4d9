# An archive that was regridded in place refused its next append

**Found by** a developer, who read the fix that keeps a grid mapping in place.

**Cause.** There were two. A `Regridder` with one band of weights selected that band, so its output had a dropped dimension and took no append at all. And the old grid mapping was kept if the new grid's dimensions had the old names.

**Fix.** That output moves to a grid without the band. The mapping is dropped if a `regrid` step takes one of the archive's dimensions, and that has another length or other labels in the output. So a mask that is regridded to meet the archive leaves it.

**Tests.** `test_an_archive_that_is_regridded_forgets_its_projection`.

**Cost.** Not timed. A plan that both crops an archive and regrids another operand along those dimensions drops the mapping. The next append then records one.
