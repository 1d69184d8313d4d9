# An old client still committed its wrong answers

**Found by** the tester of the operator's tools.

**How it showed.** The Python package of 0.1.0 committed a weighted mean of 825.9 for 3047.46 on an upgraded cluster.

**Cause.** Such plans are built by the client, and clients did not say which release they were.

**Fix.** The client sends a `User-Agent`. A request that has the headers of the earlier clients is refused if its plan totals a product or a power.

**Test.** `python/tests/test_outdated.py`.

**What failed.** The first guard knew only the Rust client's headers. The Python package of 0.1.0 used `http.client`, and is told from other users of that by its request ids.

**Cost.** A user's own product and total look the same, so an earlier client is refused those too.
