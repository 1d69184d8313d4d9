//! The stored and sent form of a tile's cells, and their hash.
//!
//! An encoding is a tag byte and a body:
//!
//! | Tag | Body |
//! |---|---|
//! | 0, raw | The cells. |
//! | 1, constant | One cell, which all the others equal. |
//! | 2, packed | Masks of the cells that are blank or unchanged since the row above, and the bit-packed differences of the rest. |
//! | 3 + `axis`, turned | The packed form of the cells with that axis moved to the front. |
//!
//! Encodings keep every bit pattern, and are the same at every vector width. Nothing here needs
//! aligned bytes.

mod bits;
mod blank;
mod blocks;
mod hash;
mod masks;
mod packed;
mod turn;
mod vectors;
mod word;
#[cfg(target_arch = "x86_64")]
mod x86;

use halocline_core::{DType, Result, error};

pub use self::hash::hash;
use self::turn::Turn;

const RAW: u8 = 0;
const CONSTANT: u8 = 1;
const PACKED: u8 = 2;
const TURNED: u8 = 3;

/// The room that [`encode`] needs for this many bytes of cells.
pub fn bound(bytes: usize) -> usize {
    bytes + 1
}

/// Encodes the cells of a box of this shape, and returns the encoding's length.
///
/// They stay raw unless `compress` is set and that saves a sixteenth or more.
pub fn encode(dtype: DType, shape: &[u64], cells: &[u8], compress: bool, into: &mut [u8]) -> usize {
    let (tag, body) = into[..bound(cells.len())].split_at_mut(1);
    let size = dtype.size();
    if compress && cells.len() > size && cells.len().is_multiple_of(size) {
        if cells[size..] == cells[..cells.len() - size] {
            tag[0] = CONSTANT;
            body[..size].copy_from_slice(&cells[..size]);
            return 1 + size;
        }
        let room = &mut body[..cells.len() - cells.len().div_ceil(16)];
        let turn = Turn::choose(dtype, shape, cells);
        let packed = match turn {
            None => packed::encode(dtype, shape, cells, room),
            Some(turn) => {
                let mut turned = vec![0; cells.len()];
                turn.forward(cells, &mut turned);
                packed::encode(dtype, &turn.shape(), &turned, room)
            }
        };
        if let Some(len) = packed {
            tag[0] = turn.map_or(PACKED, |turn| TURNED + turn.axis as u8);
            return 1 + len;
        }
    }
    tag[0] = RAW;
    body.copy_from_slice(cells);
    bound(cells.len())
}

/// Decodes exactly the bytes that [`encode`] wrote for this type and shape.
///
/// Malformed bytes give `Corrupt`. Damage that leaves them well formed is for [`hash`] to find.
pub fn decode(dtype: DType, shape: &[u64], encoded: &[u8], cells: &mut [u8]) -> Result<()> {
    let whole = !cells.is_empty() && cells.len().is_multiple_of(dtype.size());
    let decoded = match encoded {
        [RAW, body @ ..] => (body.len() == cells.len()).then(|| cells.copy_from_slice(body)),
        [CONSTANT, cell @ ..] if whole => (cell.len() == dtype.size()).then(|| repeat(cell, cells)),
        [PACKED, body @ ..] if whole => packed::decode(dtype, shape, body, cells),
        [tag @ TURNED..=u8::MAX, body @ ..] if whole => {
            Turn::new(dtype, shape, cells.len(), (tag - TURNED).into()).and_then(|turn| {
                let mut turned = vec![0; cells.len()];
                packed::decode(dtype, &turn.shape(), body, &mut turned)?;
                turn.back(&turned, cells);
                Some(())
            })
        }
        _ => None,
    };
    decoded.ok_or_else(|| error!(Corrupt, "a {dtype} tile of shape {shape:?} is malformed"))
}

/// The place of the `nth` cell of a sample. The golden ratio spreads it over rows and columns.
#[inline(always)]
fn sampled(nth: usize, cells: usize) -> usize {
    ((u64::from((nth as u32).wrapping_mul(0x9e37_79b9)) * cells as u64) >> 32) as usize
}

fn repeat(cell: &[u8], cells: &mut [u8]) {
    let line: [u8; 64] = std::array::from_fn(|i| cell[i % cell.len()]);
    let (lines, rest) = cells.as_chunks_mut();
    lines.fill(line);
    rest.copy_from_slice(&line[..rest.len()]);
}
