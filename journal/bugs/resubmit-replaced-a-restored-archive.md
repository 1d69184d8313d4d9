# A resubmit could replace a later archive that had been restored

**Found by** reading the code.

**How it showed.** It was not seen on a cluster.

**Cause.** The time of a commit was kept for a name's current version only, so a restored one was judged by its job's id.

**Fix.** It is kept with the cells.

**Tests.** `a_resubmit_spares_a_later_archive_that_was_replaced_and_restored`.

**Cost.** A stored field has moved. Not timed.
