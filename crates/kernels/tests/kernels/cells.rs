//! Random boxes of awkward cells.

use bytemuck::{cast_slice, cast_slice_mut};
use fastrand::Rng;
use halocline_core::{DType, Region, copy_cells};

/// The cells of a box, aligned as the kernels require.
#[derive(Clone, Debug, PartialEq)]
pub struct Cells {
    pub dtype: DType,
    pub region: Region,
    words: Vec<u64>,
}

impl Cells {
    /// Cells that no kernel would write, so that any it skips stand out.
    pub fn blank(dtype: DType, region: &Region) -> Self {
        let words =
            vec![0xfffa_5a5a_fffa_5a5a; (region.cells() as usize * dtype.size()).div_ceil(8)];
        Self { dtype, region: region.clone(), words }
    }

    /// Cells with a random mix of gaps, signed zeros, infinities and extremes.
    pub fn random(rng: &mut Rng, dtype: DType, region: &Region) -> Self {
        let mut cells = Self::blank(dtype, region);
        let (gaps, odd) = (pick(rng, &[0.0, 0.1, 0.9]), pick(rng, &[0.0, 0.0, 0.002, 0.7]));
        for place in 0..cells.len() {
            let (is_gap, is_odd) = (rng.f64() < gaps, rng.f64() < odd);
            if !dtype.is_float() {
                let least = if dtype.is_unsigned() { 0 } else { -99 };
                let bits = if is_odd { rng.i64(..) } else { rng.i64(least..100) } as u64;
                cells.set_bits(place, if dtype == DType::Bool { bits & 1 } else { bits });
            } else if is_gap {
                let exponent = if dtype == DType::Float32 { 0xff << 23 } else { 0x7ff << 52 };
                cells.set_bits(place, rng.u64(..) | exponent | 1);
            } else if is_odd {
                let sizes = [0.0, 0.0, 0.0, 0.0, 1.0, 1e-45, 5e-324, 3e38, f64::MAX, f64::INFINITY];
                let count = pick(rng, &[4, 7, 10]);
                cells.set_float(place, pick(rng, &sizes[..count]) * pick(rng, &[1.0, -1.0]));
            } else {
                // Scales this far apart make even float32 cells round when added in float64.
                cells.set_float(place, (rng.f64() - 0.5) * 10f64.powi(rng.i32(-8..8)));
            }
        }
        cells
    }

    pub fn len(&self) -> usize {
        self.region.cells() as usize
    }

    pub fn bytes(&self) -> &[u8] {
        &cast_slice(&self.words)[..self.len() * self.dtype.size()]
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        let len = self.len() * self.dtype.size();
        &mut cast_slice_mut(&mut self.words)[..len]
    }

    pub fn crop(&self, region: &Region) -> Self {
        let mut part = Self::blank(self.dtype, region);
        copy_cells((&self.region, self.bytes()), (region, part.bytes_mut()), self.dtype.size());
        part
    }

    pub fn bits(&self, place: usize) -> u64 {
        let bytes = &self.bytes()[place * self.dtype.size()..][..self.dtype.size()];
        bytes.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte))
    }

    pub fn set_bits(&mut self, place: usize, bits: u64) {
        let size = self.dtype.size();
        self.bytes_mut()[place * size..][..size].copy_from_slice(&bits.to_le_bytes()[..size]);
    }

    pub fn integer(&self, place: usize) -> i128 {
        let (bits, spare) = (self.bits(place), 64 - 8 * self.dtype.size());
        if self.dtype.is_unsigned() {
            bits.into()
        } else {
            ((bits << spare) as i64 >> spare).into()
        }
    }

    pub fn float(&self, place: usize) -> f64 {
        match self.dtype {
            DType::Float32 => f32::from_bits(self.bits(place) as u32).into(),
            DType::Float64 => f64::from_bits(self.bits(place)),
            _ => self.integer(place) as f64,
        }
    }

    /// Rounds to the cells' type. Any NaN becomes NumPy's.
    pub fn set_float(&mut self, place: usize, value: f64) {
        let bits = match (self.dtype, value.is_nan()) {
            (DType::Float32, true) => 0x7fc0_0000,
            (DType::Float32, false) => (value as f32).to_bits().into(),
            (_, true) => 0x7ff8 << 48,
            (_, false) => value.to_bits(),
        };
        self.set_bits(place, bits);
    }
}

pub fn pick<T: Copy>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())]
}

/// A float type half of the time.
pub fn random_dtype(rng: &mut Rng) -> DType {
    if rng.bool() { pick(rng, &[DType::Float32, DType::Float64]) } else { pick(rng, &DType::ALL) }
}

/// A ragged box of at most `cells`, away from the origin.
pub fn random_region(rng: &mut Rng, rank: usize, cells: u64) -> Region {
    loop {
        let side = |_| {
            let (start, most) = (rng.u64(0..40), pick(rng, &[1, 4, 20, 70, 300]));
            start..start + rng.u64(1..=most)
        };
        let region: Region = (0..rank).map(side).collect();
        if region.cells() <= cells {
            return region;
        }
    }
}

/// A box inside another.
pub fn random_part(rng: &mut Rng, whole: &Region) -> Region {
    let side = |range: &std::ops::Range<u64>| {
        let start = rng.u64(range.clone());
        if rng.bool() { range.clone() } else { start..rng.u64(start..range.end) + 1 }
    };
    whole.0.iter().map(side).collect()
}
