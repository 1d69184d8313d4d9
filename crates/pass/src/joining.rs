//! Putting several outputs of a program side by side, as [`Run`](halocline_core::Run) describes.

use halocline_core::DType;

/// Fills `joined`, which has rows of this type and width. Each part has a stretch of every row.
pub fn join<'a>(
    parts: impl Iterator<Item = (DType, &'a [u8])>,
    (dtype, width): (DType, usize),
    joined: &mut [u8],
) {
    let (pitch, mut start) = (width * dtype.size(), 0);
    let rows = joined.len() / pitch;
    for (own, cells) in parts {
        let len = cells.len() / rows / own.size() * dtype.size();
        for (from, row) in cells.chunks(cells.len() / rows).zip(joined.chunks_mut(pitch)) {
            let to = &mut row[start..start + len];
            match own {
                _ if own.size() == dtype.size() => to.copy_from_slice(from),
                DType::Float32 => widen(from, to, |cell| f32::from_le_bytes(cell).into()),
                _ => widen(from, to, |[cell]| cell.into()),
            }
        }
        start += len;
    }
}

fn widen<const N: usize>(from: &[u8], to: &mut [u8], wide: impl Fn([u8; N]) -> f64) {
    for (from, to) in from.as_chunks().0.iter().zip(to.as_chunks_mut().0) {
        *to = wide(*from).to_le_bytes();
    }
}
