//! Transposition, which lets a scan along the last axis use vectors.

use bytemuck::Pod;

/// Transposes a matrix of `rows x columns` entries, each of `len` cells. Each side comes with the
/// number of cells from one of its rows to the next.
pub(super) fn transpose<T: Pod>(
    (from, from_pitch): (&[T], usize),
    (to, to_pitch): (&mut [T], usize),
    [rows, columns]: [usize; 2],
    len: usize,
) {
    for row in 0..rows {
        for column in 0..columns {
            for i in 0..len {
                to[column * to_pitch + row * len + i] = from[row * from_pitch + column * len + i];
            }
        }
    }
}
