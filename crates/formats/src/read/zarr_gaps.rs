//! The chunks that a Zarr array does not store, found from its keys and its shards' indexes.

use std::collections::HashSet;

use halocline_core::{Region, Result};
use serde_json::Value;
use zarrs::{
    array::{Array, ArrayShardedExt},
    storage::{ReadableStorageTraits, byte_range::ByteRange},
};

use super::{damaged, finished::Gaps, store::Keys};
use crate::grid;

/// A chunk's offset and length in its shard's index, if it is not stored.
const ABSENT: [u8; 16] = [u8::MAX; 16];

/// The gaps of an array that has cells, and these `keys`. `shard` is the number of chunks that
/// one key holds along each axis.
pub fn find(
    (array, metadata): (&Array<Keys>, &Value),
    shard: &[u64],
    keys: &HashSet<String>,
    mut reads: u64,
) -> Result<Gaps> {
    let entries = entries(metadata, shard).filter(|_| array.is_exclusively_sharded());
    let files = Region::of_shape(array.chunk_grid_shape());
    let chunks = Region::of_shape(&array.subchunk_grid_shape());
    let mut stored: Vec<_> = keys.iter().filter_map(|key| index(array, &files, key)).collect();
    stored.sort_unstable();
    let (mut absent_chunks, mut lacks_end) = (grid::bytes(&chunks.shape(), 1), true);
    for file in stored.iter().rev() {
        let held = grid::cells(file, shard, &chunks);
        let (mut count, mut end) = (held.cells(), held.0[0].end);
        if let Some(entries) = entries.filter(|_| reads > 0 || lacks_end && end == chunks.len(0)) {
            reads = reads.saturating_sub(1);
            let entries = array.storage().get_partial(&array.chunk_key(file), entries);
            (count, end) = in_shard(&entries.map_err(damaged)?.unwrap_or_default(), shard, &held);
        }
        absent_chunks -= count;
        lacks_end &= end < chunks.len(0);
    }
    // zarr-python writes each chunk under such a name first. A retry leaves one beside its chunk.
    let draft = keys.iter().filter(|key| absent_chunks > 0 && key.ends_with(".partial")).min();
    let trace = draft.map(|draft| format!("it lacks chunks, and has the draft {draft}"));
    Ok(Gaps { absent_chunks, lacks_end, trace })
}

/// The index of the one among `files` that has this key.
fn index(array: &Array<Keys>, files: &Region, key: &str) -> Option<Vec<u64>> {
    let index: Vec<u64> = key.split(['.', '/']).filter_map(|word| word.parse().ok()).collect();
    let is_inside = index.len() == files.rank()
        && index.iter().zip(&files.0).all(|(place, all)| all.contains(place));
    (is_inside && array.chunk_key(&index).as_str() == key).then_some(index)
}

/// Where a shard lists its chunks, if it does so plainly and in C order. `zarrs` can look a chunk
/// up, but its sum overflows for one that is absent.
fn entries(metadata: &Value, shard: &[u64]) -> Option<ByteRange> {
    let settings = &metadata["codecs"][0]["configuration"];
    let names = settings["index_codecs"].as_array()?.iter().map(|codec| codec["name"].as_str());
    let checksum_bytes = match names.collect::<Option<Vec<_>>>()?[..] {
        ["bytes"] => 0,
        ["bytes", "crc32c"] => 4,
        _ => return None,
    };
    let bytes = grid::bytes(shard, ABSENT.len()) + checksum_bytes;
    Some(match settings["index_location"].as_str() {
        Some("start") => ByteRange::FromStart(0, Some(bytes)),
        _ => ByteRange::Suffix(bytes),
    })
}

/// How many chunks a shard stores of those that it is `due`, and where they end along the first axis.
fn in_shard(entries: &[u8], shard: &[u64], due: &Region) -> (u64, u64) {
    let (entries, all) = (entries.as_chunks().0, Region::of_shape(shard).plus(&due.start()));
    let is_stored = |chunk: &Vec<u64>| entries.get(all.place(chunk) as usize) != Some(&ABSENT);
    due.points().filter(is_stored).fold((0, 0), |(count, _), chunk| (count + 1, chunk[0] + 1))
}
