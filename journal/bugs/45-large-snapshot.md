# A catalog of over 4 GiB could not be reopened

**Found** by the reviewer of the design, and shown by the catalog's tester with 116 arrays that each had 60 MiB of coordinates. After a
clean restart nothing opened.

**Cause.** The snapshot held the state as one MessagePack byte string, whose length the library cuts to 32 bits. The checksum passed, and
the log was purged.

**Fix.** The state now follows the snapshot's position with no length of its own (`consensus/snapshot_file.rs`). An old file's length is
ignored, since its checksum covers all the bytes, so the oversized files that are already written open whole.

**Test.** `a_state_of_any_length_is_read_back_from_either_layout` reads an old file whose length is too short.

By hand, this release reopened its own snapshot of 5.41 GiB, and one of 5.35 GiB that 0.2.0 had written.

**Cost.** The snapshot's layout changes, under format 2. Saving one makes one copy fewer of it.
