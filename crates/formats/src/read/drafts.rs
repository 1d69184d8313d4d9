//! The files that zarr-python is writing, or was when it died.
//!
//! It writes each chunk under another name, and then renames it. That name is the chunk's, with
//! `.<32 digits>.partial` in place of its ending. So the draft of `4.0.1` is named after `4.0`, and
//! may be of any chunk in that row. A draft whose chunk is there is what a retry leaves behind.

use std::collections::HashSet;

use halocline_core::{Result, error};

/// Refuses an array that has a draft of a chunk, and lacks the chunk. `keys` are its files, and
/// `counts` its numbers of chunks along each axis.
pub fn check(keys: &HashSet<String>, counts: &[u64]) -> Result<()> {
    let is_unfinished = |key: &&String| {
        let Some(stem) = stem(key) else { return false };
        let lacks = |chunk: &str| is_chunk(chunk, counts) && !keys.contains(chunk);
        let mut row = 0..counts.last().copied().unwrap_or(0);
        lacks(stem)
            || is_chunk(&format!("{stem}.0"), counts)
                && row.any(|it| lacks(&format!("{stem}.{it}")))
    };
    keys.iter().filter(is_unfinished).min().map_or(Ok(()), |draft| {
        Err(error!(
            Invalid,
            "a program is still writing its chunk {draft}, or died before it had finished; import \
             again once the store is whole, or delete that file to take the chunk as missing"
        ))
    })
}

/// What a draft keeps of its file's name.
fn stem(key: &str) -> Option<&str> {
    let (stem, digits) = key.strip_suffix(".partial")?.rsplit_once('.')?;
    digits.bytes().all(|digit| digit.is_ascii_hexdigit()).then_some(stem)
}

/// Whether a key of either format and with either separator is that of one of the chunks.
fn is_chunk(key: &str, counts: &[u64]) -> bool {
    let index: Vec<_> = key.split(['.', '/']).skip(key.starts_with('c').into()).collect();
    let is_within = |(place, &count): (&&str, &u64)| place.parse().is_ok_and(|it: u64| it < count);
    match counts {
        [] => matches!(key, "0" | "c"),
        _ => index.len() == counts.len() && index.iter().zip(counts).all(is_within),
    }
}
