# Reuse, and proving that a brick may be deleted

**Problem.** Bricks are shared between jobs (reuse) and must never be deleted under a running job, a reader or a version.
Neither a file's age nor a clock may decide.

| Option | Why not, or why |
|---|---|
| Content-addressed bricks, mark and sweep | Every pass reads every live page. A job needs a durable note for each brick that it reuses, written under the sweep's lock: one more sync on a small job's path. |
| Reference counts in a local database | A second thing to keep consistent with the files through crashes and rollbacks. |
| **A folder for each shard of each job, and hard links for reuse** | The file system counts references. The folder's name is the durable note, there before any receipt. A pass compares folder names with one snapshot of the catalog. A link that loses a race with a deletion just fails, and the brick is computed. |

Only the last was built. It costs a folder and a page for each shard, which is twelve a node for a whole-array job, and it
needs a file system with hard links. Two versions that share a brick share its damage too, but each is found and repaired alone.

A key is part of the file's name, so the index for reuse is rebuilt by listing folders, and bricks that were finished just
before a crash are found although no page lists them. The hash is in the name as well, so a wrong brick can never replace
a right one.

## Wrong guesses

- **That reuse need not read the brick.** A flipped bit in an old output went straight into a new commit, which then had
  two good copies; a test found it. Reuse then checked every tile. That costs a read and a decode, so reuse saves the kernel
  and the write, not the read. Through the page cache, a wholly reused 6 GiB job took as long as computing it (1.39 s
  against 1.34). Reading directly was meant to cure that, and gave 1.86, 1.28 and 0.91 s: no clear gain, and not yet
  profiled. Nightly reruns could not afford it, so [they alone check only the index](appends.md#other-choices).
- **That a brick which is present is sound.** When a page and its bricks were damaged together, `verify` stopped at the
  page, and repair fetched the page and declared the shard whole. Any damage now has the whole shard read.
- **That a chunk is reused if its first brick is.** Chunks cut into pieces were overcounted. Keepers now list the bricks.
- **That every job's end is worth a pass.** Each node fetched all its holdings from the leader three times a second under a
  stream of small jobs. A plain commit leaves nothing over, so it now starts none. A pass still grows with a node's shards.
