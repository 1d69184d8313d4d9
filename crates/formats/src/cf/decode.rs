//! Masking and unpacking, with xarray's types and roundings.

use bytemuck::Pod;
use bytes::Bytes;
use halocline_core::{Attrs, DType, Labels, Packing, Result, drop_ranges, ensure, error};
use num_traits::AsPrimitive;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{
    NOT_A_TIME,
    marks::{Declared, Valid},
    portable::shield_undated,
    text,
};
use crate::numbers::{cells, with_type};

const PACKING: [&str; 5] = halocline_core::Labels::PACKING;

/// The values that 16 bits can have.
const PATTERNS: usize = 1 << 16;

/// The NaNs of cells that a valid range has masked, until [`settle`] counts them. Files are read
/// in blocks that overlap and are read again, so only the last reader can count each cell once.
const INVALID_32: [u8; 4] = 0x7fc5_a17e_u32.to_le_bytes();
const INVALID_64: [u8; 8] = 0x7ff8_b42f_c000_0000_u64.to_le_bytes();

/// Whether an attribute decides what a stored number means.
pub fn decides_values(name: &str) -> bool {
    PACKING.contains(&name) || Labels::VALID_RANGE.contains(&name)
}

fn drop_encoding(attrs: &mut Attrs) {
    let encodes = |name: &str, value: &Value| match name {
        "_Encoding" | "least_significant_digit" | "_ARRAY_DIMENSIONS" | "coordinates" => true,
        "dtype" => value == "bool",
        _ => PACKING.contains(&name),
    };
    attrs.retain(|name, value| !encodes(name, value));
}

/// The attributes that a file of ours can carry. A reader would decode the values again by the
/// encoding, and a range may describe more or fewer cells than the file has.
pub fn strip_encoding(attrs: &Attrs) -> Attrs {
    let mut kept = attrs.clone();
    drop_encoding(&mut kept);
    drop_ranges(&mut kept);
    shield_undated(&mut kept);
    kept
}

/// The attributes of a file's variable that are still true once it is decoded.
pub fn decoded_attrs(attrs: &Attrs) -> Attrs {
    let mut kept = attrs.clone();
    drop_encoding(&mut kept);
    Labels::drop_valid_range(&mut kept);
    // Writers disagree on whether the other ranges are in packed units.
    if ["scale_factor", "add_offset", "_Unsigned"].iter().any(|name| attrs.contains_key(*name)) {
        drop_ranges(&mut kept);
    }
    kept
}

/// What to do with cells outside a variable's valid range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ranges {
    /// They become NaN, so integers become floats.
    Mask,
    /// As `Mask`, but plain integers keep their type, and such a cell among them is an error.
    KeepIntegers,
    /// They are kept.
    Ignore,
    /// As `Mask`, and so is "not a time" among dates or durations of int64.
    MaskTimes,
}

/// Turns one variable's stored cells into its values.
#[derive(Debug)]
pub struct Decoder {
    /// The type of a decoded cell.
    pub dtype: DType,
    /// The type that the file gives a stored cell.
    pub declared: DType,
    /// The type of a stored cell, after `_Unsigned`.
    pub stored: DType,
    fills: Vec<f64>,
    valid: Option<Valid>,
    scale: Option<f64>,
    offset: Option<f64>,
    /// Whether a cell can be "not a time".
    pub may_lack_times: bool,
}

/// Decoded cells.
pub struct Decoded {
    /// Little-endian values.
    pub cells: Vec<u8>,
    /// Whether a valid range masked any. If so, they must go through [`settle`].
    pub has_invalid: bool,
}

impl Decoder {
    pub fn new(variable: Declared, ranges: Ranges) -> Result<Self> {
        let Declared { dtype: declared, attrs, attr_types: types, .. } = variable;
        if declared == DType::Bool || text(attrs, "dtype") == Some("bool") {
            return Ok(Self {
                dtype: DType::Bool,
                declared,
                stored: declared,
                fills: Vec::new(),
                valid: None,
                scale: None,
                offset: None,
                may_lack_times: false,
            });
        }
        let (stored, mut fills) = (variable.stored(), variable.fills());
        let valid = match ranges {
            Ranges::Ignore => None,
            Ranges::MaskTimes | Ranges::KeepIntegers if variable.may_lack_times() => {
                Some(Valid::without_missing_times(variable.valid()))
            }
            _ => variable.valid(),
        };
        let (scale, offset) = (factor(variable, "scale_factor")?, factor(variable, "add_offset")?);

        let single = |name: &str| types.get(name) == Some(&DType::Float32);
        let has_fill = attrs.contains_key("_FillValue") && !variable.is_fill_presumed
            || attrs.contains_key("missing_value");
        let masks = !fills.is_empty() || valid.is_some() && ranges != Ranges::KeepIntegers;
        let dtype = match (scale, offset) {
            (None, None) if !masks || stored.is_float() => stored,
            (None, None) if stored.size() <= 2 => DType::Float32,
            // xarray picks the type as it masks, and a fill of NaN leaves nothing to mask.
            _ if stored.is_float() && has_fill && fills.is_empty() => stored,
            (Some(_), None) if single("scale_factor") => DType::Float32,
            _ if matches!(stored, DType::Int32 | DType::UInt32) => DType::Float64,
            _ if single("scale_factor") && single("add_offset") => DType::Float32,
            _ => DType::Float64,
        };
        fills.extend(variable.float_fill());
        // NumPy gives a number with no type of its own the type of the array that it meets.
        let meet = |name: &str, x: f64| if types.contains_key(name) { x } else { round(dtype, x) };
        let scale = scale.map(|x| meet("scale_factor", x));
        let offset = offset.map(|x| meet("add_offset", x));
        Ok(Self {
            dtype,
            declared,
            stored,
            fills,
            valid,
            scale,
            offset,
            may_lack_times: variable.may_lack_times(),
        })
    }

    /// Whether a valid range can mask some of its cells.
    pub fn has_range(&self) -> bool {
        self.valid.is_some()
    }

    /// Whether decoding would change any of these cells' values.
    pub fn changes(&self, stored: &[u8]) -> bool {
        self.scale.or(self.offset).is_some() || self.has_fills(stored) || self.has_invalid(stored)
    }

    /// How it turns integers into floats, if it does.
    pub fn packing(&self) -> Option<Packing> {
        let Packing { scale, offset, .. } = Packing::PLAIN;
        let packing = Packing::new(self.scale.unwrap_or(scale), self.offset.unwrap_or(offset));
        (self.dtype.is_float() && !self.stored.is_float()).then_some(packing)
    }

    /// Decodes little-endian cells.
    pub fn decode(&self, stored: Bytes) -> Result<Decoded> {
        let masks_times = self.valid.is_some_and(|valid| valid.lacks_times());
        if masks_times && self.dtype.is_float() && self.fills.is_empty() {
            let is_exact = |count: i64| count as f64 as i128 == i128::from(count);
            ensure!(
                cells::<i64>(&stored).all(is_exact),
                Invalid,
                "only floats can mark a missing time, and float64 would round its other times; \
                 write them in coarser units, or keep them all as int64 with --no-valid-range"
            );
        }
        let Some(valid) = self.valid.filter(|_| self.has_invalid(&stored)) else {
            return Ok(Decoded { cells: self.values(stored), has_invalid: false });
        };
        let lacks_times = || masks_times && cells::<i64>(&stored).any(|count| count == NOT_A_TIME);
        ensure!(
            self.dtype.is_float(),
            Invalid,
            "it has {}, and an array of {} cannot mark them as missing; \
             import the whole series again, or keep those cells with --no-valid-range",
            if lacks_times() { "missing times" } else { "cells outside its valid range" },
            self.dtype
        );
        let mark: &[u8] = if self.dtype == DType::Float32 { &INVALID_32 } else { &INVALID_64 };
        let mut values = self.values(stored.clone());
        with_type!(self.stored, T => {
            for (to, x) in values.chunks_exact_mut(mark.len()).zip(cells::<T>(&stored)) {
                if valid.excludes(x.as_()) && !self.fills.contains(&x.as_()) {
                    to.copy_from_slice(mark);
                }
            }
        });
        if masks_times && self.dtype == DType::Float64 {
            // Like a fill, "not a time" is plainly missing, so it is not put down to the range.
            let pairs = values.as_chunks_mut().0.iter_mut().zip(cells::<i64>(&stored));
            pairs.filter(|it| it.1 == NOT_A_TIME).for_each(|(to, _)| *to = f64::NAN.to_le_bytes());
        }
        Ok(Decoded { cells: values, has_invalid: true })
    }

    fn has_fills(&self, stored: &[u8]) -> bool {
        self.fills.iter().any(|&fill| self.has_any(stored, |x| x == fill))
    }

    /// Whether any cell is outside the valid range, and is not a fill.
    fn has_invalid(&self, stored: &[u8]) -> bool {
        let Some(valid) = self.valid else { return false };
        // Land is usually a fill outside the range, so the first test must be quick to pass over it.
        let fill = self.fills.first().copied().unwrap_or(f64::NAN);
        self.has_any(stored, |x| valid.excludes(x) & (x != fill))
            && self.has_any(stored, |x| valid.excludes(x) && !self.fills.contains(&x))
    }

    /// It tests every cell, because a loop with no early exit is vectorised.
    fn has_any(&self, stored: &[u8], test: impl Fn(f64) -> bool) -> bool {
        with_type!(self.stored, T => cells::<T>(stored).fold(false, |any, x| any | test(x.as_())))
    }

    /// The cells, unpacked and with their fills masked.
    fn values(&self, stored: Bytes) -> Vec<u8> {
        let is_many = self.stored.size() == 2 && stored.len() / 2 > 2 * PATTERNS;
        let is_plain = self.dtype == self.stored && self.scale.or(self.offset).is_none();
        match self.dtype {
            DType::Bool => {
                let cells = stored.chunks_exact(self.stored.size());
                cells.map(|cell| u8::from(cell.iter().any(|&byte| byte != 0))).collect()
            }
            _ if is_plain && !self.has_fills(&stored) => stored.into(),
            DType::Float32 if self.is_single() => self.unpack_shorts(&stored),
            DType::Float32 if is_many => self.look_up::<4>(&stored),
            _ if is_many => self.look_up::<8>(&stored),
            DType::Float32 => {
                with_type!(self.stored, T => self.unpack::<T, f32>(&stored, |x| x as f32))
            }
            _ => with_type!(self.stored, T => self.unpack::<T, f64>(&stored, |x| x)),
        }
    }

    /// Whether it is the usual packing: int16, float32 factors, and at most one fill.
    fn is_single(&self) -> bool {
        let mut numbers = self.scale.iter().chain(&self.offset).chain(&self.fills);
        self.stored == DType::Int16
            && self.fills.len() <= 1
            && numbers.all(|&x| f64::from(x as f32) == x)
    }

    /// As [`Self::unpack`], but in vectors of float32. One product or sum of those rounds the same.
    fn unpack_shorts(&self, stored: &[u8]) -> Vec<u8> {
        let (scale, offset) =
            (self.scale.unwrap_or(1.0) as f32, self.offset.unwrap_or(-0.0) as f32);
        let fill = self.fills.first().map_or(f32::NAN, |&fill| fill as f32);
        let cells = stored.as_chunks().0.iter().map(|&cell| f32::from(i16::from_le_bytes(cell)));
        let values = cells.map(|x| if x == fill { f32::NAN } else { x * scale + offset });
        values.map(f32::to_le_bytes).collect::<Vec<_>>().into_flattened()
    }

    /// Decodes every 16-bit pattern once, to values of `SIZE` bytes, and looks the cells up.
    fn look_up<const SIZE: usize>(&self, stored: &[u8]) -> Vec<u8> {
        let table = self.values((0..=u16::MAX).flat_map(u16::to_le_bytes).collect());
        let table = &table.as_chunks::<SIZE>().0[..PATTERNS];
        let cells = stored.as_chunks().0.iter().map(|&cell| usize::from(u16::from_le_bytes(cell)));
        cells.map(|cell| table[cell]).collect::<Vec<_>>().into_flattened()
    }

    /// Casts, scales and offsets, rounding to `U` after each.
    fn unpack<T: Pod + AsPrimitive<f64>, U: Pod + Into<f64>>(
        &self,
        stored: &[u8],
        round: impl Fn(f64) -> U,
    ) -> Vec<u8> {
        let mut values = vec![0; stored.len() / size_of::<T>() * size_of::<U>()];
        // These change no value, and leave the loop no branch.
        let (scale, offset) = (self.scale.unwrap_or(1.0), self.offset.unwrap_or(-0.0));
        let (fill, missing) = (self.fills.first().copied().unwrap_or(f64::NAN), round(f64::NAN));
        for (to, x) in values.chunks_exact_mut(size_of::<U>()).zip(cells(stored).map(T::as_)) {
            let value = round(round(round(x).into() * scale).into() + offset);
            to.copy_from_slice(bytemuck::bytes_of(&if x == fill { missing } else { value }));
        }
        for &fill in self.fills.iter().skip(1) {
            let pairs = values.chunks_exact_mut(size_of::<U>()).zip(cells(stored).map(T::as_));
            for (to, _) in pairs.filter(|&(_, x)| x == fill) {
                to.copy_from_slice(bytemuck::bytes_of(&missing));
            }
        }
        values
    }
}

/// Counts the cells that a valid range has masked, and makes them ordinary NaNs.
pub fn settle(dtype: DType, cells: &mut [u8]) -> u64 {
    fn replace<const SIZE: usize>(cells: &mut [u8], from: [u8; SIZE], to: [u8; SIZE]) -> u64 {
        let mut count = 0;
        for cell in cells.as_chunks_mut().0.iter_mut().filter(|cell| **cell == from) {
            *cell = to;
            count += 1;
        }
        count
    }
    match dtype {
        DType::Float32 => replace(cells, INVALID_32, f32::NAN.to_le_bytes()),
        DType::Float64 => replace(cells, INVALID_64, f64::NAN.to_le_bytes()),
        _ => 0,
    }
}

/// The nearest value of the type, if it is float32 and has one.
fn round(dtype: DType, x: f64) -> f64 {
    let fits = dtype == DType::Float32 && x.abs() <= f64::from(f32::MAX);
    if fits { f64::from(x as f32) } else { x }
}

fn factor(variable: Declared, name: &str) -> Result<Option<f64>> {
    let Some(value) = variable.attrs.get(name) else { return Ok(None) };
    match variable.numbers(name)[..] {
        [only] if only.value.is_finite() => Ok(Some(only.value)),
        [_, _, ..] => Err(error!(Invalid, "{name} is {value}, not one number")),
        _ => Err(error!(Invalid, "{name} is {value}, not a number")),
    }
}
