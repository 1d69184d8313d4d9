//! Transposition, which lets scans and the codec use vectors along the last axis.

use std::ops::Range;

use bytemuck::{Pod, cast_slice, cast_slice_mut};

/// Transposes a matrix of `rows x columns` entries, each of `len` cells. Each side comes with the
/// number of cells from one of its rows to the next.
pub fn transpose<T: Pod>(
    (from, from_pitch): (&[T], usize),
    (to, to_pitch): (&mut [T], usize),
    [rows, columns]: [usize; 2],
    len: usize,
) {
    let [from_pitch, to_pitch, size] = [from_pitch, to_pitch, len].map(|n| n * size_of::<T>());
    let (from, to) = (cast_slice(from), cast_slice_mut(to));
    Matrices { from, from_pitch, to, to_pitch }.transpose(rows, columns, size);
}

/// Pitches and sizes are in bytes.
struct Matrices<'a> {
    from: &'a [u8],
    from_pitch: usize,
    to: &'a mut [u8],
    to_pitch: usize,
}

impl Matrices<'_> {
    fn transpose(&mut self, rows: usize, columns: usize, size: usize) {
        match size {
            1 => self.of_size::<1, 16>(rows, columns),
            2 => self.of_size::<2, 8>(rows, columns),
            4 => self.of_size::<4, 4>(rows, columns),
            8 => self.of_size::<8, 2>(rows, columns),
            16 => self.of_size::<16, 1>(rows, columns),
            _ => self.entries(0..rows, 0..columns, size),
        }
    }

    /// `N` entries make 16 bytes.
    fn of_size<const SIZE: usize, const N: usize>(&mut self, rows: usize, columns: usize) {
        #[cfg(target_arch = "x86_64")]
        if let Some(avx2) = crate::simd::Avx2::get() {
            let whole = [rows - rows % (2 * N), columns - columns % N];
            avx2.run(
                #[inline(always)]
                || self.blocks::<SIZE, N>(avx2, whole),
            );
            self.entries(whole[0]..rows, 0..columns, SIZE);
            return self.entries(0..whole[0], whole[1]..columns, SIZE);
        }
        self.entries(0..rows, 0..columns, SIZE);
    }

    #[inline(always)]
    fn entries(&mut self, rows: Range<usize>, columns: Range<usize>, size: usize) {
        for row in rows {
            for column in columns.clone() {
                self.to[column * self.to_pitch + row * size..][..size]
                    .copy_from_slice(&self.from[row * self.from_pitch + column * size..][..size]);
            }
        }
    }

    /// Moves blocks of `2N x N` entries. Each half of a vector holds a row of one square, and
    /// interleaving a square's upper rows with its lower ones log2(N) times transposes it.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    fn blocks<const SIZE: usize, const N: usize>(
        &mut self,
        _: crate::simd::Avx2,
        [rows, columns]: [usize; 2],
    ) {
        use std::arch::x86_64::*;

        if rows == 0 || columns == 0 {
            return;
        }
        let (from_pitch, to_pitch) = (self.from_pitch, self.to_pitch);
        let from = self.from[..(rows - 1) * from_pitch + columns * SIZE].as_ptr();
        let to = self.to[..(columns - 1) * to_pitch + rows * SIZE].as_mut_ptr();
        // Far-apart rows compete for the same cache sets, so finish each before starting more.
        let along_rows = from_pitch >= to_pitch;
        let counts = [rows / (2 * N), columns / N];
        for outer in 0..counts[usize::from(!along_rows)] {
            for inner in 0..counts[usize::from(along_rows)] {
                let (row, column) = if along_rows { (outer, inner) } else { (inner, outer) };
                let (row, column) = (row * 2 * N, column * N);
                // SAFETY: the CPU has AVX2, and the block lies within `rows x columns`, whose last
                // entry ends the two slices above.
                unsafe {
                    let half = |i: usize| from.add((row + i) * from_pitch + column * SIZE).cast();
                    let mut block = [_mm256_setzero_si256(); N];
                    for (i, vector) in block.iter_mut().enumerate() {
                        *vector = _mm256_loadu2_m128i(half(N + i), half(i));
                    }
                    for _ in 0..N.ilog2() {
                        let before = block;
                        for i in 0..N / 2 {
                            let (a, b) = (before[i], before[N / 2 + i]);
                            (block[2 * i], block[2 * i + 1]) = match SIZE {
                                1 => (_mm256_unpacklo_epi8(a, b), _mm256_unpackhi_epi8(a, b)),
                                2 => (_mm256_unpacklo_epi16(a, b), _mm256_unpackhi_epi16(a, b)),
                                4 => (_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b)),
                                _ => (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b)),
                            };
                        }
                    }
                    for (i, vector) in block.into_iter().enumerate() {
                        let place = to.add((column + i) * to_pitch + row * SIZE);
                        _mm256_storeu_si256(place.cast(), vector);
                    }
                }
            }
        }
    }
}
