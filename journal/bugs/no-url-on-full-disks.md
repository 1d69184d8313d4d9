# No Zarr URL can be made while the catalog's disks are full

**Found.** By the last history tester, as one 507 in a read while all five disks were full. The record does not name the route, but this call is refused so.

**Cause.** Since the catalog keeps room for removals, it refuses every change that can wait, and a URL is recorded there.

**Fix.** None yet. URLs could share the small allowance that tokens have, if they cannot use it up.

**Test.** `a_url_can_be_made_while_the_voters_disks_are_full` is expected to fail.
