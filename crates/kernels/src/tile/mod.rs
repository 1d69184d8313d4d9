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
//! | 254, trimmed | The first bytes of the cells. The rest are zeros. Only parity is stored so. |
//! | 255, scaled | The integers that floats were unpacked from, packed or turned, and how to unpack them again. |
//!
//! Encodings keep every bit pattern, and are the same at every vector width. Nothing here needs
//! aligned bytes.

mod bits;
mod blank;
mod blocks;
mod groups;
mod hash;
mod masks;
mod packed;
mod scaled;
mod scratch;
mod turn;
mod vectors;
mod word;
#[cfg(target_arch = "x86_64")]
mod x86;

use halocline_core::{DType, Digest, Packing, Result, error};

pub use self::hash::hash;
use self::turn::Turn;

const RAW: u8 = 0;
const CONSTANT: u8 = 1;
const PACKED: u8 = 2;
const TURNED: u8 = 3;
const TRIMMED: u8 = 254;
const SCALED: u8 = u8::MAX;

/// The room that [`encode`] needs for this many bytes of cells.
pub fn bound(bytes: usize) -> usize {
    bytes + 1
}

/// Encodes the cells of a box of this shape, and returns the encoding's length.
///
/// They stay raw unless `compress` is set and that saves a sixteenth or more.
pub fn encode(dtype: DType, shape: &[u64], cells: &[u8], compress: bool, into: &mut [u8]) -> usize {
    encode_with(dtype, shape, cells, compress, &[], into)
}

/// As [`encode`], for floats that may have been unpacked by some of these packings.
pub fn encode_with(
    dtype: DType,
    shape: &[u64],
    cells: &[u8],
    compress: bool,
    packings: &[Packing],
    into: &mut [u8],
) -> usize {
    let (into, size) = (&mut into[..bound(cells.len())], dtype.size());
    if compress && cells.len() > size && cells.len().is_multiple_of(size) {
        if cells[size..] == cells[..cells.len() - size] {
            into[0] = CONSTANT;
            into[1..][..size].copy_from_slice(&cells[..size]);
            return 1 + size;
        }
        let room = &mut into[..bound(cells.len() - cells.len().div_ceil(16))];
        let scaled = scale(dtype, shape, cells, packings, room);
        if let Some(len) = scaled.or_else(|| pack(dtype, shape, cells, room)) {
            return len;
        }
    }
    into[0] = RAW;
    into[1..].copy_from_slice(cells);
    into.len()
}

/// Encodes the cells that start with these bytes and go on with zeros, and returns the length.
pub fn encode_trimmed(start: &[u8], into: &mut [u8]) -> usize {
    into[0] = TRIMMED;
    into[1..][..start.len()].copy_from_slice(start);
    bound(start.len())
}

/// The bytes that [`encode_trimmed`] was given, if it made this encoding.
pub fn trimmed(encoded: &[u8]) -> Option<&[u8]> {
    encoded.strip_prefix(&[TRIMMED])
}

fn scale(
    dtype: DType,
    shape: &[u64],
    cells: &[u8],
    packings: &[Packing],
    into: &mut [u8],
) -> Option<usize> {
    let (tag, body) = into.split_first_mut()?;
    let (len, codes) = scaled::encode(dtype, cells, packings, body)?;
    *tag = SCALED;
    Some(1 + len + pack(DType::Float32, shape, bytemuck::cast_slice(&codes), &mut body[len..])?)
}

/// Writes the packed or the turned form, if it fits.
fn pack(dtype: DType, shape: &[u64], cells: &[u8], into: &mut [u8]) -> Option<usize> {
    let (tag, body) = into.split_first_mut()?;
    let Some(turn) = Turn::choose(dtype, shape, cells) else {
        *tag = PACKED;
        return Some(1 + packed::encode(dtype, shape, cells, body)?);
    };
    let mut turned = vec![0; cells.len()];
    turn.forward(cells, &mut turned);
    *tag = TURNED + turn.axis as u8;
    Some(1 + packed::encode(dtype, &turn.shape(), &turned, body)?)
}

/// Decodes exactly the bytes that [`encode`] wrote for this type and shape.
///
/// Malformed bytes give `Corrupt`. Damage that leaves them well formed is for [`hash`] to find.
pub fn decode(dtype: DType, shape: &[u64], encoded: &[u8], cells: &mut [u8]) -> Result<()> {
    let decoded = match encoded {
        [RAW, body @ ..] => (body.len() == cells.len()).then(|| cells.copy_from_slice(body)),
        [TRIMMED, body @ ..] => cells.split_at_mut_checked(body.len()).map(|(start, rest)| {
            start.copy_from_slice(body);
            rest.fill(0);
        }),
        _ if cells.is_empty() || !cells.len().is_multiple_of(dtype.size()) => None,
        [CONSTANT, cell @ ..] => (cell.len() == dtype.size()).then(|| repeat(cell, cells)),
        [SCALED, body @ ..] => unscale(dtype, shape, body, cells),
        _ => unpack(dtype, shape, encoded, cells),
    };
    decoded.ok_or_else(|| error!(Corrupt, "a {dtype} tile of shape {shape:?} is malformed"))
}

fn unscale(dtype: DType, shape: &[u64], body: &[u8], cells: &mut [u8]) -> Option<()> {
    let (runs, codes) = scaled::split(body)?;
    unpack(DType::Float32, shape, codes, scaled::room_for_codes(dtype, cells)?)?;
    scaled::decode(dtype, runs, cells)
}

fn unpack(dtype: DType, shape: &[u64], encoded: &[u8], cells: &mut [u8]) -> Option<()> {
    let (&tag, body) = encoded.split_first()?;
    if tag == PACKED {
        return packed::decode(dtype, shape, body, cells);
    }
    let turn = Turn::new(dtype, shape, cells.len(), tag.checked_sub(TURNED)?.into())?;
    let mut turned = vec![0; cells.len()];
    packed::decode(dtype, &turn.shape(), body, &mut turned)?;
    turn.back(&turned, cells);
    Some(())
}

/// The [`hash`] of cells that have just been encoded as these bytes, or decoded from them.
pub fn hash_as(encoded: &[u8], cells: &[u8]) -> Digest {
    hash::hash_of(cells, encoded.first() == Some(&CONSTANT))
}

/// The packings that an encoding uses, which may also suit cells that are made from it.
pub fn packings(encoded: &[u8]) -> Vec<Packing> {
    let runs = encoded.strip_prefix(&[SCALED]).and_then(scaled::split);
    runs.map_or_else(Vec::new, |(runs, _)| scaled::packings(runs).collect())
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
