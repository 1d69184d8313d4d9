//! NumPy's `datetime64` and `timedelta64` in Zarr, read as the int64 times that xarray would write.

use halocline_core::{Attrs, Result, error};
use serde_json::Value;

use crate::cf::{Calendar, NOT_A_TIME};

/// The type of an array of dates or durations.
#[derive(Clone, Copy)]
pub struct NumpyTime {
    is_date: bool,
    /// The CF unit in which its cells are given.
    unit: &'static str,
    /// The code of the resolution at which xarray shows such durations.
    resolution: &'static str,
    /// How many of those units one stored count is, or else how many months.
    factor: i64,
    counts_months: bool,
}

impl NumpyTime {
    /// The type that an array's metadata gives, if it is one of these and CF can express it.
    pub fn of(metadata: &Value) -> Option<Self> {
        let (is_date, code, scale) = match metadata["dtype"].as_str() {
            Some(code) => parse_v2(code)?,
            None => parse_v3(&metadata["data_type"])?,
        };
        let (unit, resolution, factor) = match code {
            "Y" if is_date => ("days", "s", 12),
            "M" if is_date => ("days", "s", 1),
            "W" => ("days", "s", 7),
            "D" => ("days", "s", 1),
            "h" => ("hours", "s", 1),
            "m" => ("minutes", "s", 1),
            "s" => ("seconds", "s", 1),
            "ms" => ("milliseconds", "ms", 1),
            "us" | "μs" => ("microseconds", "us", 1),
            "ns" => ("nanoseconds", "ns", 1),
            _ => return None,
        };
        let (factor, counts_months) = (scale.checked_mul(factor)?, matches!(code, "Y" | "M"));
        Some(Self { is_date, unit, resolution, factor, counts_months })
    }

    /// Adds the attributes that say what the cells count.
    pub fn describe(self, attrs: &mut Attrs) {
        let Self { unit, resolution, .. } = self;
        let added = match self.is_date {
            true => [
                ("units", format!("{unit} since 1970-01-01")),
                ("calendar", Calendar::Gregorian.name().into()),
            ],
            false => [("units", unit.into()), ("dtype", format!("timedelta64[{resolution}]"))],
        };
        attrs.extend(added.map(|(name, text)| (name.into(), text.into())));
    }

    /// Rewrites an array's metadata, so that any such times are read as plain counts.
    pub fn as_counts(metadata: &mut Value) {
        if Self::of(metadata).is_none() {
            return;
        }
        match metadata["dtype"].as_str().and_then(|code| code.chars().next()) {
            Some(order) => metadata["dtype"] = format!("{order}i8").into(),
            None => metadata["data_type"] = "int64".into(),
        }
        if !metadata["fill_value"].is_i64() {
            metadata["fill_value"] = NOT_A_TIME.into();
        }
    }

    /// Turns stored counts into counts of the CF unit.
    pub fn convert(self, cells: &mut [u8]) -> Result<()> {
        for cell in cells.as_chunks_mut().0 {
            let count = i64::from_le_bytes(*cell);
            let too_far = || error!(Invalid, "its time {count} is too far off for {}", self.unit);
            *cell = self.in_units(count).ok_or_else(too_far)?.to_le_bytes();
        }
        Ok(())
    }

    fn in_units(self, count: i64) -> Option<i64> {
        if count == NOT_A_TIME {
            return Some(count);
        }
        let count = count.checked_mul(self.factor)?;
        if !self.counts_months {
            return Some(count);
        }
        let months = i64::from(i32::try_from(count).ok()?);
        let (year, month) = (1970 + months.div_euclid(12), 1 + months.rem_euclid(12));
        Some(Calendar::Gregorian.day(year, month, 1)? - Calendar::Gregorian.new_year(1970))
    }
}

/// Whether a code such as `<M8[10s]` is of dates, and its unit and scale.
fn parse_v2(code: &str) -> Option<(bool, &str, i64)> {
    let (kind, unit) = code.get(1..)?.strip_suffix(']')?.split_once("8[")?;
    let (scale, unit) = unit.split_at(unit.find(char::is_alphabetic)?);
    let scale = if scale.is_empty() { 1 } else { scale.parse().ok()? };
    matches!(kind, "M" | "m").then_some((kind == "M", unit, scale))
}

/// The same for a data type of Zarr v3.
fn parse_v3(data_type: &Value) -> Option<(bool, &str, i64)> {
    let is_date = match data_type["name"].as_str()? {
        "numpy.datetime64" => true,
        "numpy.timedelta64" => false,
        _ => return None,
    };
    let settings = &data_type["configuration"];
    Some((is_date, settings["unit"].as_str()?, settings["scale_factor"].as_i64()?))
}
