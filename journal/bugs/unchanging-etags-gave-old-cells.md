# A corrected object was imported with its old cells

**Found by** the tester of files, with a gateway that gives every object an empty or constant ETag.

**Cause.** An object's stamp left out its time whenever it had an ETag, so the earlier import's bricks were reused.

**Fix.** The stamp has the size, the ETag and the time to the second. Every stamp has changed, so nothing that was imported from a bucket before is reused.

**What is left.** An object that is rewritten at the same size within one second, under a constant ETag, looks unchanged. Its version id is not in the stamp, since listings do not give it, so each chunk of a versioned bucket would need a request of its own before the import began.

**Tests.** `test_a_corrected_object_is_read_again_though_its_etag_stays`.

**Cost.** The first import of each object after the upgrade reuses nothing. A server that rounds times differently in listings is asked for each object of a Zarr array.
