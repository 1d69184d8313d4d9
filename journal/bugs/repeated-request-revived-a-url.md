# A repeated request revived a revoked URL's id

**Found by** the tester of histories, hundreds of times in its records.

**Cause.** The route looked for the first outcome only among the live URLs, and otherwise made a key with a new expiry, which the catalog's guard did not know.

**Fix.** The request is held to the share that it first picked, by the record that revocations already use.

**What is left.** A repeat after the name has been removed gives `not_found`, and not the first URL.

**Tests.** `test_a_late_copy_of_a_request_for_a_url_does_not_revive_it`.

**Cost.** Making a URL takes two writes to the catalog, where it took a read and a write.
