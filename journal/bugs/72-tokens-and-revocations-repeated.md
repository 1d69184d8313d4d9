# A lost reply left a second token, and hid what was revoked

**Found.** By the clients' tester, through a relay that lost one reply.

**Cause.** These calls had no request id.

**Fix.** They take one. A token is derived from the cluster's key and the request, and a URL's id from the request. A revocation first records what it
has picked, and a repeat is held to that, so a late copy also spares newer tokens.

**Test.** `test_once.py`.

**Cost.** One more catalog write for a revocation, and one more read for a URL.
