# A rerun revises its rows of parity

**Problem.** After one appended day, a holder computed one slab of its brick, and each keeper computed all eight bricks of the row. With [trusted checks](trusted-checks.md), that was nearly all of a night's cost.

## The options

| Option | Judgement |
|---|---|
| Compute every member's tiles in each sum that changes | Sum `n` covers tile `n` of each member, and a narrow brick's last slab has the numbers of a wide one's middle. A scan would have to resume there too. Not built |
| Fetch the unchanged members' tiles of those sums | Up to seven times the bytes of the next option. Not built |
| A row for each slab, or sums that are aligned by slab | A new format, which repair, rebuilding and backups would all have to learn. Not built |
| **Take the replaced tiles out of the sums, and add the new ones** | Chosen. The holders still have the replaced tiles, and the old row's index has their hashes |

The row that results has the name and the hash of one that is folded whole, so nothing that is stored has changed, and repair folds it again as before. Its other sums are layers, as in any [rerun](appends.md).

**The obstacle was the attestation.** It is part of a row's hash, and rests on the signatures of both parities, of which a keeper could find only its own from its disk. They are linear, so the old ones and the changed tiles give the new ones.
They take 8 KiB, and go among the job's totals, like a checkpoint. The old attestation shows whether they are the right ones. A row without them is folded whole, once. That is any row from an earlier release, a repair or a move.
A linked row's signatures are stored again only if it has the array's last days, or that too would grow with the archive.

A row is also folded whole if over half of its tiles are new, since a replaced tile crosses the link as well as its source. So a brick's first slabs cost what they did.
If time is not the first axis, a further slab renumbers the tiles, and that night's bricks are computed in full.

## Figures

`python -m rig --jobs nights --job-flags "--protect parity" --disk 20`, with 12 nodes and days of 90 x 240. Each figure is the third night of one run, at a load of about 70, so trust the bytes. The old build is b37e4320, and the new one is a development build.

| MB read; MB sent; seconds | 1,500 days, before | After | 6,000 days, before | After |
|---|---|---|---|---|
| `cumsum` | 55; 125; 1.2 | 6; 4; 0.6 | 131; 286; 2.1 | 5; 6; 0.9 |
| `smooth` | 59; 130; 1.3 | 29; 32; 1.1 | 139; 294; 2.1 | 4; 2; 0.6 |
| An anomaly from a fixed baseline | 55; 122; 2.0 | 6; 3; 0.5 | 130; 279; 2.1 | 4; 1; 0.4 |
| Monthly means | 142; 163; 1.9 | 95; 9; 1.0 | 609; 737; 4.9 | 60; 97; 1.2 |

The smoothing's 29 MB were not traced. Monthly means also gained from [a bug's fix](bugs/200-other-means-hid-monthly-ones.md), and the two were not measured apart.

## What still grows

- Each brick is still opened and linked, and a scan's totals still go up the tree. A cumsum's CPU was 1.0 s at 1,500 days, and 2.2 at 6,000.
- Monthly means read the bricks under their last slab or two, which is 16 to 64 months. That does not grow, but is far more than a day. Their totals are judged too large to store by the number of all months, and not of those in a brick.
- On a busy machine, an append or a rerun of under a second was given 12 to 36 substitutes, which copied up to 150 MB of old bricks.
