# Unfinished files, and stores that have lost detail

## The problem

A half-written Zarr store imported as `[1, 2, NaN, NaN]`, or as `[1, 2, 0, 0]` if it held integers. A dead link named `2020.feb` made a pattern import 62 of 91 days.
Earlier fixes had shown that such input can equal a sound one byte for byte, and so had guessed: a link was a file if its name had a short ending, and uncounted
records were real if each was at least 1 KiB. Each guess let a wrong answer through.

## What to refuse

| Option | Why it lost or won |
|---|---|
| Refuse every absent chunk | Sound stores omit land. One of the twelve public samples lacks 8 of its 12 chunks, so people would give the option always |
| Refuse a last step in which every cell is missing | A map whose last row is Antarctica would need the option, as would a station's series that ends in a gap |
| **Refuse a last step for which nothing was written, and count other absent chunks** | Writers go forwards in time, so this catches most that have stopped. All twelve samples import as they are |

`--allow-unwritten` settles it. A coordinate needs a weaker rule, because Zarr stores no chunk for a first time of 0.

We meant to delete the check of zarr-python's drafts along with the other guesses. That would have let in a store whose writer died in the middle. So we deleted only the
guess at which chunk a draft is of: any draft now counts if any chunk is absent.

Three nodes expand a pattern, and one node's refusal used to be dropped if another had a list. A node without the mount could thus hide a dead link from the others. A link is
now excused only by a node that has found files through it.

## What the checks cost

The checks run while headers are read, on one thread for each file, and a witness repeats them. Reading a whole index there would cost a round trip for each 60 chunks
of a NetCDF-4 file in a bucket. So the search starts from the end, and stops counting after four pieces of an index in a bucket, or 4,096 on a file system. The refusal never depends on that limit.
Counting as the cells are read would be exact, but would miss the bricks that a rerun reuses.

These figures compare the 0.3.0 release with a test build, on an overloaded machine. Requests are from one import by five nodes from a mock bucket. They vary widely with how
threads share the cache of blocks. The times are the client's CPU milliseconds for the headers, in three alternating runs.

| Input | Requests before, after | Headers before | Headers after |
|---|---|---|---|
| A Zarr store of 2,000 chunks | 12,186, 12,192 | 108 to 129 | 121 to 127 |
| One of 200 shards | 1,628, 1,782 | 30 to 38 | 49 to 59 |
| A NetCDF-4 file of 1,200 chunks | 10,842, 12,734 | 12 to 17 | 19 to 21 |
| 30 daily NetCDF-4 files | 3,088, 1,581 | 34 to 135 | 45 to 52 |
| 30 daily NetCDF-3 files | 828, 904 | 40 to 51 | 49 to 85 |
| 30 files with no `_FillValue`, each one compressed chunk of four steps | 561, 655 | 53 to 149 | 191 to 417 |

The last row decompresses a chunk of each file to look for default fills. After measuring it we skipped that look where the dimension is unlimited, since such a variable's
length already shows what was written. With a fixed dimension the cost remains.

Neither library could do the search. `hdf5-reader` walks a whole B-tree whatever bounds it is given. `zarrs` overflows on the first absent chunk of a shard, and panics on our own filters.

## Reading what the writer meant

| Input | Choice | What lost |
|---|---|---|
| A fill value that the NetCDF library has cut to six digits | It masks every float with those digits, in that library's stores only | Doing so in every store, where a depth of -999.0002 is real |
| A store migrated to Zarr v3, with a fill of 0 | The old `.zarray` decides, and without one it is refused | Masking zeros as in v2. A migration also writes 0 for integers that had no fill |
| CDO's `day as %Y%m%d.%f` | The labels stay numbers, and the planner measures them by the calendar | Turning them into dates on import. That misses `put` and stored arrays, whose appends would then be refused |
| A bucket's key such as `2000//1.nc` | A pattern that matches it is refused | Reading it, which `object_store` cannot do |
