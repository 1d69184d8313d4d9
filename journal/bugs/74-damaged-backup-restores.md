# A damaged, partial or mixed backup restored

**Found by** the connectors' tester. A NetCDF export with a zeroed end gave zeros. A Zarr export without its manifest gave NaN, and one without its array gave
`lat`. Tonight's cells took last night's times, and shards of noise could be exchanged.

**Cause.** The only sign of an export lay in the part that was lost. A manifest named its coordinates without binding them, and knew a shard only by its index.

**Fix.** A Zarr export is known by the exact form of each `zarr.json`, which no copy keeps, so exports of 0.2.0 are covered too. A manifest has a hash of each
file, and the checksum of each coordinate's manifest. An exported array takes no other coordinate, even inside another store. A NetCDF file with exactly the
room for a trailer, and none there, is refused, and so is one whose variables overlap.

**Wrong guesses.** A CRC of a whole shard would show nothing: the CRC of pieces that each end with their own depends only on their lengths. A mark after a
NetCDF header would be zeroed along with the cells.

**Tests.** `test_restores.py`. `restores.rs` cuts, zeroes and mixes a NetCDF export at every byte.

**Cost.** A shard is read whole. Deleting the manifests no longer lets a changed export in. Exports of 0.2.0 have no hashes, so a mix of two of those can still
restore.

**What has no fix.** A manifest of 0.2.0 binds nothing outside its own folder. So tonight's cells with last night's folder of times are, byte for byte, the sound
export of an array with those cells and those times. Any reader that refused the one would refuse the other. So both now [need `--unverified`](../unfinished-files.md).
