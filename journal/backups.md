# Exports that can be trusted, and imports that cannot shrink an archive

Five directed tests lost data around exports and imports, each with exit status 0. This records what was chosen for each.

## Where an export's checksums go

A backup with one bit flipped and one chunk file deleted was restored with a changed cell and a chunk of NaN. Blosc has no
checksum, and Zarr defines an absent chunk as fill values.

| Option | Why not, or why |
|---|---|
| An attribute that says "no chunk is absent" | xarray copies attributes into the stores that it writes, and leaves out chunks that hold only NaN. A sound copy would be refused |
| An extra field in `zarr.json` | Every Zarr reader would have to tolerate it. This was not tried |
| A hash of each whole file | An import reads a shard a chunk at a time, and would have to read all of it for each |
| **The `crc32c` codec, and a manifest in each array's folder** | Other readers check the codec too, and never look at the manifest |

The manifest holds the checksum of `zarr.json`, the names of the coordinates, and the last four bytes of every file. Those are a
lone chunk's CRC or the CRC of a shard's index, so they cost one small read and also show a file that is out of place.

The wrong guess was that adding the codec is enough. `zarrs` 0.23 strips a checksum without checking it whenever it reads part of a chunk,
which includes every edge chunk and every chunk in a partly read shard. That held for other programs' stores too, with CRC-32C, Fletcher-32
and Adler-32. The three codecs are now wrapped so that they have no partial decoder.

Classic NetCDF has no checksums, and an attribute has the same fault as in Zarr. Its readers ignore bytes after the last variable, so a trailer holds a CRC
for each MiB. Parts are written in any order and as short rows, so the file is read back once to compute them.

## A node without the mount

Such a node writes into the empty folder under the mount point. Having each writer check the export's mark is not enough:

- The node that runs the export may be the one without the mount, and may write all of a small array itself. So every live node checks the mark first.
- Two tries through different nodes leave a mark in both places. So a mark holds a random number.
- Storage can acknowledge a write and not keep it. So the files are listed and counted before the metadata is written.

Passing a refused part to another node was rejected, because the refusal does not say which of the two nodes is right.

The mirror image on import seemed to be covered, since an import notes the state of every file, and a node that finds one absent or different refuses to read.
But the node with the wrong folder could be the one that notes the states, confirms them and reads the cells, and a small store without its chunks then came in as NaN.
The headers are now read by other nodes than the one that confirms the first of them.

## Replacing a store

Two renames left a moment in which both stores were in the hidden folder. `RENAME_EXCHANGE` has no such moment. A file system without it, such as NFS,
is refused before the export starts, since any fallback brings that moment back.

## An import that would drop times

The rule compares times and not lengths, because a window that has moved by a day is as long as before. It is in the API, which every client goes through.
The catalog cannot read dates, so it holds the commit to the version that was compared. One other version is allowed: that of an import with the same times,
so that the last of two identical imports still wins. A file or DataArray without times drops all of them, so it is refused too.
Refusing all bare NumPy cells broke an existing use of `put` that means to replace the array. Allowing all of them let a forgotten `region` turn
an archive into one day. So they are refused if they have the shape of fewer of its times.

The first version compared one coordinate from each side. An array of forecast runs with a second dimension of dates then lost its runs, because the
other dimension was the one compared. Every dimension of times is now compared with its namesake.
