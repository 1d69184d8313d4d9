# An export wrote into a read-only location

**Found by** the guards' tester. With `latest` a link into a read-only folder inside a writable one, an export to `latest/out.zarr` was written.

**Cause.** The location was chosen from the URL, before links were resolved.

**Fix.** Each write also finds the innermost location that holds its real path.

**Tests.** `test_restores.py`, and the unit test in `outside/src/places.rs`.

**Cost.** Each write resolves the path of every folder location.
