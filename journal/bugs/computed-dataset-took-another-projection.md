# A dataset that `store` had made took maps of another projection

**Found by** the tester of the core. It was a gap in [the fix for `put`](put-variables-forgot-their-grid-mapping.md). The tester of clients also found that a dataset refused its next file if it had been put with its mapping as a coordinate.

**Cause.** A job's output has no record of a grid mapping, and an append to a variable did not look at its dataset's. In the second case, the file was said to lack a coordinate that it keeps as a variable.

**Fix.** If new cells have a mapping, the node looks up the dataset that lists the array. An array with no mapping of its own has the one that it names there, or else the only one. That also guards datasets from 0.4.0. A part does not lack a mapping's coordinate if it has a mapping in any form, or holds bounds.

**Rejected.** Having `store` write the record would leave out a job that replaces one variable, and everything that is stored already.

**Tests.** `test_a_computed_variable_has_the_grid_mapping_of_its_dataset` and `test_a_mapping_that_was_put_as_a_coordinate_takes_files`.

**Cost.** One more read of the catalog for each dot in the name, in a write whose cells have a mapping. Not timed.
