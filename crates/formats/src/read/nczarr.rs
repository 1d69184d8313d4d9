//! Stores that the NetCDF C library has written.
//!
//! It prints each float of the metadata with six digits, and a whole one as if it were an integer.
//! The cells keep all their digits, so a fill value no longer equals the cells that hold it.

use std::slice;

use halocline_core::{Attrs, Labels};
use serde_json::Value;

use super::dataset::{Content, Variable};

/// The attribute that the library gives a store's root, in either of its modes.
const SIGNATURE: &str = "_NCProperties";

/// A whole marker below this is taken as exact. Real cells may lie as near to -1 as its rounding.
const EXACT_BELOW: f64 = 100.0;

/// Whether the library wrote a group. Other writers copy the attribute from NetCDF files, in which it
/// names HDF5.
pub fn is_signed(attrs: &Attrs) -> bool {
    attrs.get(SIGNATURE).and_then(Value::as_str).is_some_and(|it| it.contains("nczarr="))
}

/// Mends the attributes of an array if the library wrote it, as its own records show or the
/// [`SIGNATURE`] of a group above it.
pub fn mend(variable: &mut Variable, is_signed: bool) {
    let has_types = apply_types(&mut variable.attrs);
    variable.has_rounded_attrs = has_types || is_signed;
    match variable.content {
        _ if !variable.has_rounded_attrs => {}
        Content::Numbers(dtype) if dtype.is_float() => widen_range(&mut variable.attrs),
        Content::Numbers(_) if !has_types => variable.doubt = type_range(&mut variable.attrs).err(),
        _ => {}
    }
}

/// Takes the library's own records out of an array's attributes, and gives the others the types that
/// those record. The result is whether it had any.
fn apply_types(attrs: &mut Attrs) -> bool {
    // Releases before 4.9 write the names in capitals.
    let record = attrs.iter().find(|(name, _)| name.eq_ignore_ascii_case("_nczarr_attr"));
    let Some(types) = record.map(|(_, record)| record["types"].clone()) else { return false };
    attrs.retain(|name, _| !name.to_lowercase().starts_with("_nczarr_"));
    for (name, value) in attrs {
        if matches!(types[name].as_str(), Some("<f4" | ">f4" | "<f8" | ">f8")) {
            change_numbers(value, |x| x);
        }
    }
    true
}

/// Makes the valid range of floats hold all that it held before it was rounded.
fn widen_range(attrs: &mut Attrs) {
    let outwards: [(_, &[f64]); 3] =
        [("valid_range", &[-1.0, 1.0]), ("valid_min", &[-1.0]), ("valid_max", &[1.0])];
    for (name, signs) in outwards {
        let (Some(limits), mut signs) = (attrs.get_mut(name), signs.iter()) else { continue };
        change_numbers(limits, |x| x + signs.next().unwrap_or(&0.0) * rounding(x));
    }
}

/// Makes floats of the valid range of packed integers if any limit is one. Else it may be either.
fn type_range(attrs: &mut Attrs) -> Result<(), &'static str> {
    let is_packed = attrs.contains_key("scale_factor") || attrs.contains_key("add_offset");
    let limits: Vec<_> = numbers(attrs, &Labels::VALID_RANGE).collect();
    if !is_packed || limits.is_empty() {
        return Ok(());
    }
    if limits.iter().all(|limit| limit.fract() == 0.0) {
        return Err("the NetCDF library has not recorded whether its valid range is in packed or \
                    unpacked units; write the store with mode=nczarr, or keep every cell");
    }
    let limits = attrs.iter_mut().filter(|(name, _)| Labels::VALID_RANGE.contains(&name.as_str()));
    limits.for_each(|(_, value)| change_numbers(value, |x| x));
    Ok(())
}

/// The markers of a variable's missing floats that may have been rounded, each with how far.
pub struct RoundedMarkers(Vec<(f64, f64)>);

impl RoundedMarkers {
    pub fn of(variable: &Variable) -> Self {
        let is_float = matches!(variable.content, Content::Numbers(dtype) if dtype.is_float());
        let markers = numbers(&variable.attrs, &["_FillValue", "missing_value"]);
        let rounded = markers.filter(|_| is_float && variable.has_rounded_attrs);
        let mut rounded: Vec<_> = rounded.map(|marker| (marker, rounding(marker))).collect();
        rounded.dedup();
        Self(rounded)
    }

    /// Gives a marker's value to each float of `size` bytes that would have been printed as it is.
    pub fn restore(&self, cells: &mut [u8], size: usize) {
        for &(marker, rounding) in &self.0 {
            let is_near = |x: f64| (x - marker).abs() <= rounding;
            if size == size_of::<f32>() {
                let cells = cells.as_chunks_mut().0.iter_mut();
                let near = cells.filter(|cell| is_near(f32::from_le_bytes(**cell).into()));
                near.for_each(|cell| *cell = (marker as f32).to_le_bytes());
            } else {
                let cells = cells.as_chunks_mut().0.iter_mut();
                let near = cells.filter(|cell| is_near(f64::from_le_bytes(**cell)));
                near.for_each(|cell| *cell = marker.to_le_bytes());
            }
        }
    }
}

/// How far a number may have been from what was printed: half a unit of its sixth digit.
fn rounding(printed: f64) -> f64 {
    if printed.fract() == 0.0 && printed.abs() < EXACT_BELOW {
        return 0.0;
    }
    // Logarithms and powers can differ from machine to machine, and text does not.
    let text = format!("{printed:e}");
    let half = text.split_once('e').and_then(|(_, power)| format!("0.000005e{power}").parse().ok());
    half.unwrap_or(0.0)
}

fn numbers(attrs: &Attrs, names: &[&str]) -> impl Iterator<Item = f64> {
    let values = names.iter().filter_map(|name| attrs.get(*name));
    let items = values.flat_map(|it| it.as_array().map_or(slice::from_ref(it), Vec::as_slice));
    items.filter_map(Value::as_f64)
}

/// Replaces an attribute's number, or each in its list, by a float.
fn change_numbers(value: &mut Value, mut change: impl FnMut(f64) -> f64) {
    let items = match value {
        Value::Array(items) => items.as_mut_slice(),
        one => slice::from_mut(one),
    };
    for item in items {
        if let Some(x) = item.as_f64() {
            *item = change(x).into();
        }
    }
}
