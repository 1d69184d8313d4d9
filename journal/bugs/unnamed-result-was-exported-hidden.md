# A plan's export to a URL had a hidden name, and could not be imported

**Found by** the new tester of clients.

**Cause.** The nodes name a variable after its array, and a computed plan's has a hidden name.

**Fix.** That is refused, with the advice to submit it. The manual offers `to_zarr` only for this machine.

**Tests.** `test_the_nodes_do_not_export_a_result_that_has_no_name` in `test_true_reports.py`.

**Cost.** None is known.
