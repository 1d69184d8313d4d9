# The scrub missed rot in a brick's record of its shared tiles

**Symptom.** Once, the history check under `rot` had `verify` find a damaged copy after a whole scrub, while `status` said that repair was done. No cell was wrong.

**Cause.** A brick records the hash of each tile's bytes, and that record has no checksum. The scrub checks each file's own tiles, so it never looked at the entries of tiles that lie in a layer.
`verify` does, and then blames both files. That both had been made again, half a minute after the last rot, is the evidence: the flipped bit itself was gone. The code before this round's changes did the same.

**Wrong guess.** The scrub's reading had just been rewritten, and was suspected first.

**Mend.** The scrub's round of names opens each brick with its layers anyway. It now compares their records, and reads any tile on which they differ.

**Test.** `the_scrub_s_checks_find_all_rot_in_a_record_of_shared_tiles` flips bits in the record, and shows that the old check alone misses some. It tests the store's checks, and not the scrub's call of them.
