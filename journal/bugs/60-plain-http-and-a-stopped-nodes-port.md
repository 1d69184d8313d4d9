# Plain HTTP gives a token or a URL to whatever holds a stopped node's port

**This is still open.**

**Found by** reading the documents, which admitted it.

**How it shows.** After `down`, another user of the machine listens on a node's port. A script or a Zarr reader that uses the `http` URL sends it the secret.

**Cause.** Such a client sends its request before the server has sent a byte, so nothing that a node does can change what the impostor hears.

| Tried | Result |
|---|---|
| Have running nodes hold each other's ports, bound with `SO_REUSEPORT` and not listening | In a prototype another user could not bind, but could after `down`, which is the usual case. Two nodes of one user could also listen on one port unnoticed |
| Make a plain URL end with its node's process, as the dashboard's key does | Not built. A URL is promised to work on every node until it expires, and this does nothing for tokens |
| Refuse tokens on plain HTTP, and print only `https` URLs | Not built. It would close the hole, but `xarray.open_zarr(url)` and every documented script would stop working until they trust the cluster's authority |

The manual's example now uses `https`, so a script that is copied from it is safe.

**Test.** `python/tests/test_open_access.py`, which is expected to fail.
