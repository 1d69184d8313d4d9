# A chunk that was still a draft imported as missing

**Found by** the connectors' tester. A store whose writer had been killed imported with NaN in one chunk.

**Cause.** zarr-python writes a chunk to a `.partial` file and renames it. Nothing looked at those files.

**Fix.** `read/drafts.rs` refuses a variable or a coordinate that has a draft and lacks its chunk, in a folder, a bucket or a zip. A draft's name loses the
chunk's last index in Zarr v2, so there any absent chunk of that row counts.

**Wrong guesses.** Refusing every draft would refuse a sound store whose writer had been run again. So a draft of a chunk that is being *replaced* still passes.

**Tests.** `test_lost_parts.py`.

**Cost.** The folder of each coordinate is listed.

**Later.** These guesses from names and sizes gave way to [one rule and an option](../unfinished-files.md).
