# No Zarr URL could be made while the catalog's disks were full

**Found by** the tester of histories, as one 507 in a read while all five disks were full.

**Cause.** Since the catalog keeps room for removals, it refuses every change that can wait, and a URL is recorded there.

**Fix.** URLs have 64 KiB of the logs' reserve, apart from the allowance for tokens and ttls, which they therefore cannot use up.

**Test.** `a_url_can_be_made_while_the_voters_disks_are_full`, in the catalog's `tests/door.rs`.

**Cost.** That is room for over a hundred URLs. Later ones are refused until space is freed.
