//! The stored and sent form of a tile's cells, and their hash.

use halocline_core::{DType, Digest, Result, ensure, error};

const RAW: u8 = 0;
const CONSTANT: u8 = 1;

/// The XXH3-128 hash of a tile's decoded cells.
pub fn hash(cells: &[u8]) -> Digest {
    Digest(twox_hash::XxHash3_128::oneshot(cells).to_be_bytes())
}

/// The room that [`encode`] needs for this many bytes of cells.
pub fn bound(bytes: usize) -> usize {
    bytes + 1
}

/// Encodes cells, and returns the length of the encoding.
pub fn encode(
    dtype: DType,
    _shape: &[u64],
    cells: &[u8],
    compress: bool,
    into: &mut [u8],
) -> usize {
    let size = dtype.size();
    let constant = compress && cells.len() > size && cells[size..] == cells[..cells.len() - size];
    let (tag, body) = if constant { (CONSTANT, &cells[..size]) } else { (RAW, cells) };
    into[0] = tag;
    into[1..][..body.len()].copy_from_slice(body);
    1 + body.len()
}

/// Decodes exactly what [`encode`] wrote.
pub fn decode(dtype: DType, _shape: &[u64], encoded: &[u8], cells: &mut [u8]) -> Result<()> {
    match encoded {
        [RAW, body @ ..] if body.len() == cells.len() => cells.copy_from_slice(body),
        [CONSTANT, cell @ ..] => {
            ensure!(cell.len() == dtype.size(), Corrupt, "a tile's encoding is malformed");
            cells.chunks_exact_mut(cell.len()).for_each(|to| to.copy_from_slice(cell));
        }
        _ => return Err(error!(Corrupt, "a tile's encoding is malformed")),
    }
    Ok(())
}
