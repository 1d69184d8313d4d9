# A failed sync deleted a committed manifest, and its array was lost

**Found by** the review of the design, and shown by the testers of disks and of leads. With two of seven nodes lost, the others restarted while one sync in twenty failed.
Parts of 8 to 13 arrays of 40 could never be read again, although all their bricks were there.

**Cause.** A restart seals every shard again, and sealing treated each manifest as a draft:

- It removed the file after a failed sync, even if it had written nothing.
- It took a file that it could not read for a new name, which a failed sync of the folder then removed.
- A folder that was not found for a moment counted as new too, and a failed sync of its parent removed all that was in it. That was found by reading.

**Fix.** A manifest whose sync fails is marked as damaged, and the next seal writes the same bytes over it. Only an empty file counts as a new name. Of a folder that seemed new,
only the names that this process made are removed, and the folder goes only if nothing else is in it.

A missing or damaged manifest is also rebuilt from the names of its bricks, where its hash confirms the result. Reads use that at once, and repair writes the file again.
So arrays that were struck come back. Up to 256 ways of choosing among bricks that were uploaded twice are tried.

**Not chosen.** Writing a draft and renaming it over the manifest needs room on a full disk, and protects nothing, since the bytes are the same.

**Tests.** `failed_syncs_remove_nothing_that_was_durable` and `a_lost_manifest_is_rebuilt_from_the_names_in_its_folder`, in `store`.

**Cost.** One more `fstat` when a manifest is written. It was not timed. [Every other removal](../removals.md) was held to the same rule.
