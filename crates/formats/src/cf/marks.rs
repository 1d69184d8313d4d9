//! Which stored numbers mean "missing": fill values, valid ranges and NetCDF's default fills.

use std::collections::BTreeMap;

use halocline_core::{Attrs, DType};
use serde_json::Value;

use super::{Calendar, NOT_A_TIME, TimeUnits, is_time, text};

/// What the NetCDF library stores in a float that was never written.
pub const FLOAT_FILL: f64 = 9.969_209_968_386_869e36;

const SIGNS: [(DType, DType); 4] = [
    (DType::Int8, DType::UInt8),
    (DType::Int16, DType::UInt16),
    (DType::Int32, DType::UInt32),
    (DType::Int64, DType::UInt64),
];

/// What a file says about how a variable's numbers are stored.
#[derive(Clone, Copy)]
pub struct Declared<'a> {
    /// The type of a cell, as it is read.
    pub dtype: DType,
    /// Whether the cells are float16 in the file, and were widened as they were read.
    pub is_half: bool,
    /// Whether cells that were never written hold NetCDF's default fill.
    pub has_default_fill: bool,
    /// Whether its `_FillValue` is only a library's default, which real cells may equal.
    pub is_fill_presumed: bool,
    pub attrs: &'a Attrs,
    /// The types of the numeric attributes, where the format records them.
    pub attr_types: &'a BTreeMap<String, DType>,
}

/// The stored numbers that are presumed to be real. The presumption can be wrong, so the cells
/// that it masks are counted, and the user can turn it off.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Valid {
    least: f64,
    most: f64,
    /// A default fill that may also be a real value, or else NaN.
    default_fill: f64,
}

impl Valid {
    const ALL: Self =
        Self { least: f64::NEG_INFINITY, most: f64::INFINITY, default_fill: f64::NAN };

    /// Those numbers of `valid`, or of all, that are not NumPy's "not a time".
    pub fn without_missing_times(valid: Option<Self>) -> Self {
        Self { default_fill: NOT_A_TIME as f64, ..valid.unwrap_or(Self::ALL) }
    }

    /// Whether it leaves out "not a time".
    pub fn lacks_times(&self) -> bool {
        self.default_fill == NOT_A_TIME as f64
    }

    pub fn excludes(&self, x: f64) -> bool {
        (x < self.least) | (x > self.most) | (x == self.default_fill)
    }
}

impl Declared<'_> {
    /// The type of a stored cell, after `_Unsigned`.
    pub fn stored(&self) -> DType {
        let is_unsigned = match self.attrs.get("_Unsigned") {
            Some(Value::String(word)) => word.trim().to_lowercase().parse().ok(),
            Some(other) => other.as_bool(),
            None => self.has_unsigned_range().then_some(true),
        };
        let mut pairs = SIGNS.into_iter();
        match (pairs.find(|pair| self.dtype == pair.0 || self.dtype == pair.1), is_unsigned) {
            (Some((_, unsigned)), Some(true)) => unsigned,
            (Some((signed, _)), Some(false)) => signed,
            _ => self.dtype,
        }
    }

    /// NetCDF-3's older way to say that bytes are unsigned is a range such as 0 to 255.
    fn has_unsigned_range(&self) -> bool {
        let [Some(least), Some(most)] = self.limits() else { return false };
        self.dtype == DType::Int8
            && least.is_integer
            && least.value >= 0.0
            && (128.0..=255.0).contains(&most.value)
    }

    /// Whether it holds dates or durations as xarray writes them, with no fill for those it lacks.
    pub fn may_lack_times(&self) -> bool {
        let is_duration = |units| {
            TimeUnits::parse(&format!("{units} since 2000-1-1"), Calendar::Standard).is_ok()
        };
        self.stored() == DType::Int64
            && (is_time(self.attrs) || text(self.attrs, "units").is_some_and(is_duration))
    }

    /// Whether it has a `scale_factor` or an `add_offset`.
    pub fn is_packed(&self) -> bool {
        self.attrs.contains_key("scale_factor") || self.attrs.contains_key("add_offset")
    }

    /// The stored numbers that `_FillValue` and `missing_value` name, apart from NaN.
    pub fn fills(&self) -> Vec<f64> {
        let mut fills = Vec::new();
        let named = if self.is_fill_presumed { Vec::new() } else { self.numbers("_FillValue") };
        for number in named.into_iter().chain(self.numbers("missing_value")) {
            for reading in self.readings(number) {
                let mut fill = self.as_stored(reading);
                // A marker that no stored integer can equal was given in unpacked units.
                if self.is_packed() && !number.is_integer && !self.holds(fill) {
                    let packed = self.pack(reading);
                    if (packed - packed.round()).abs() < 0.01 {
                        fill = packed.round();
                    }
                }
                if !fill.is_nan() && !fills.contains(&fill) {
                    fills.push(fill);
                }
            }
        }
        fills
    }

    /// The default fill of floats, which is too large to be a measurement.
    pub fn float_fill(&self) -> Option<f64> {
        (self.lacks_fill() && self.dtype.is_float()).then_some(FLOAT_FILL)
    }

    /// The stored numbers that are valid, unless all are.
    pub fn valid(&self) -> Option<Valid> {
        let mut valid = Valid::ALL;
        let [least, most] = self.limits();
        for (limit, is_upper) in [(least, false), (most, true)] {
            let Some(limit) = limit else { continue };
            let is_unpacked = self.is_unpacked(limit);
            let stored = self.readings(limit).map(|x| match is_unpacked {
                true if self.dtype.is_float() => self.as_stored(self.pack(x)),
                true => self.pack(x).round(),
                false => self.as_stored(x),
            });
            // Of two readings of a limit, the wider masks no real value.
            if is_upper != (is_unpacked && self.factor("scale_factor", 1.0) < 0.0) {
                valid.most = stored[0].max(stored[1]);
            } else {
                valid.least = stored[0].min(stored[1]);
            }
        }
        // Some models write the starting values of a search for the extremes, which say nothing.
        if valid.least > valid.most {
            valid = Valid::ALL;
        }
        let masks_some = self.extremes().iter().any(|&x| valid.excludes(x));
        // Plain integers keep their type, so only those that become floats anyway can be masked.
        let is_decoded = self.is_packed() || masks_some || !self.fills().is_empty();
        // Bytes have no default fill, and under `_Unsigned` it would lie among the real values.
        if self.lacks_fill() && is_decoded && self.stored() == self.dtype {
            valid.default_fill = match self.dtype {
                DType::Int16 => -32_767.0,
                DType::Int32 => -2_147_483_647.0,
                DType::Int64 => i64::MIN as f64,
                DType::UInt16 | DType::UInt32 | DType::UInt64 => self.extremes()[1],
                _ => f64::NAN,
            };
        }
        if self.is_fill_presumed {
            valid.default_fill = self.factor("_FillValue", f64::NAN);
        }
        (masks_some || !valid.default_fill.is_nan()).then_some(valid)
    }

    fn lacks_fill(&self) -> bool {
        self.has_default_fill && !self.attrs.contains_key("_FillValue")
    }

    fn limits(&self) -> [Option<Number>; 2] {
        match self.numbers("valid_range")[..] {
            [least, most] => [Some(least), Some(most)],
            _ => ["valid_min", "valid_max"].map(|name| self.numbers(name).first().copied()),
        }
    }

    /// A limit is in unpacked units if it has the unpacked type and not the stored one.
    fn is_unpacked(&self, limit: Number) -> bool {
        let mut factors = ["scale_factor", "add_offset"].iter();
        let has_factors_type = limit.dtype.is_some_and(|own| {
            own != self.dtype && factors.any(|name| self.attr_types.get(*name) == Some(&own))
        });
        self.is_packed() && (has_factors_type || !limit.is_integer && !self.dtype.is_float())
    }

    /// A float32 attribute stands for its own value, or for the decimal that it was rounded from.
    fn readings(&self, number: Number) -> [f64; 2] {
        let is_narrower = number.dtype == Some(DType::Float32) && self.dtype == DType::Float64;
        let decimal = (number.value as f32).to_string().parse().ok().filter(|_| is_narrower);
        [number.value, decimal.unwrap_or(number.value)]
    }

    /// What a cell holds once this number has been written to it.
    fn as_stored(&self, x: f64) -> f64 {
        let (stored, [least, most]) = (self.stored(), self.extremes());
        let span = most - least + 1.0;
        let rounded = match stored {
            _ if self.is_half => half::f16::from_f64(x).to_f64(),
            DType::Float32 => f64::from(x as f32),
            _ if stored != self.dtype && x < least && x >= -span / 2.0 => return x + span,
            _ if stored != self.dtype && x > most && x < span => return x - span,
            _ => x,
        };
        // A number that the type cannot hold must not come to match its zeros or infinities.
        if rounded == 0.0 || rounded.is_infinite() { x } else { rounded }
    }

    fn holds(&self, x: f64) -> bool {
        let [least, most] = self.extremes();
        self.dtype.is_float() || x.fract() == 0.0 && (least..=most).contains(&x)
    }

    /// The least and the greatest stored number.
    fn extremes(&self) -> [f64; 2] {
        let span = 2f64.powi(8 * self.dtype.size() as i32);
        match self.stored() {
            stored if stored.is_float() => [f64::NEG_INFINITY, f64::INFINITY],
            stored if stored.is_unsigned() => [0.0, span - 1.0],
            _ => [-span / 2.0, span / 2.0 - 1.0],
        }
    }

    fn pack(&self, x: f64) -> f64 {
        (x - self.factor("add_offset", 0.0)) / self.factor("scale_factor", 1.0)
    }

    fn factor(&self, name: &str, default: f64) -> f64 {
        self.numbers(name).first().map_or(default, |number| number.value)
    }

    /// An attribute's numbers. Some writers give them as text, and JSON has NaN only as text.
    pub fn numbers(&self, name: &str) -> Vec<Number> {
        let values = match self.attrs.get(name) {
            Some(Value::Array(values)) => values.as_slice(),
            one => one.map(std::slice::from_ref).unwrap_or_default(),
        };
        let dtype = self.attr_types.get(name).copied();
        let mut numbers = Vec::new();
        for value in values {
            if let Some(number) = value.as_f64() {
                numbers.push(Number { value: number, is_integer: !value.is_f64(), dtype });
            }
            for word in value.as_str().unwrap_or_default().split([' ', ',']) {
                // CDL ends a float with an `f`.
                let value = word.parse().or_else(|_| word.trim_end_matches('f').parse());
                let is_integer = word.parse::<i128>().is_ok();
                numbers.extend(value.ok().map(|value| Number { value, is_integer, dtype }));
            }
        }
        numbers
    }
}

/// One number of an attribute.
#[derive(Clone, Copy)]
pub struct Number {
    pub value: f64,
    /// Whether it was written as an integer, which JSON records too.
    pub is_integer: bool,
    dtype: Option<DType>,
}
