# An upload over HTTP hid its fill and packing, and applied neither

**Found by** the new tester of clients.

**Cause.** The route took any attributes, and those are left out wherever labels are shown.

**Fix.** It refuses them. The Python client leaves out those that only describe a file.

**Tests.** `test_an_upload_refuses_a_fill_that_it_would_not_apply` in `test_true_reports.py`.

**Cost.** A program that sends decoded cells with their file's attributes must leave those out.
