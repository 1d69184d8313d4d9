//! Time coordinates, written so that other programs find the dates in them that Halocline does.
//!
//! Readers differ. pandas takes `UTC+8` to be behind UTC, cftime ignores it, and xarray truncates
//! the product of a float and its unit. A coordinate that leaves no room for that is kept as it is.

use std::sync::LazyLock;

use halocline_core::{Attrs, Coord, CoordValues, DType, drop_ranges};
use regex::Regex;
use serde_json::Value;

use super::{
    Position, TimeUnits, Timeline, counts,
    dates::calendar_in,
    text,
    time::{COMMON_UNITS, DAY, MICROSECOND, SECOND},
    timeline::NOT_A_TIME,
    written::write_date,
};

/// Whole numbers are exact as float64 up to here.
const EXACT_FLOATS: i128 = 1 << 53;
/// Halves, quarters and the like of a unit are exact as floats.
const PARTS_OF_A_UNIT: f64 = 1024.0;

/// Units that all readers agree on: a common unit, and an origin in UTC that starts with its year.
static PLAIN_UNITS: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x-u) ^ (day|hour|minute|(milli|micro|nano)?second)s? \x20 since \x20
        ( [1-9]\d{3}-\d\d?-\d\d? ( [\x20T] \d\d?:\d\d? (:\d\d? (\.0+)? )? (Z|\x20UTC|\+00:00)? )?
        | \d{4}-\d\d-\d\d ( [\x20T] \d\d:\d\d (:\d\d)? )? ) $";
    Regex::new(pattern).expect("the pattern is valid")
});

/// A coordinate with the same dates, in a form that xarray, cftime and netCDF4 all read rightly.
/// One that gives no dates is returned as it is.
pub fn portable(mut coord: Coord) -> Coord {
    let (Ok(mut timeline), Ok(counts)) = (Timeline::read(&coord), counts(&coord)) else {
        return coord;
    };
    if let Some(name) = text(&coord.attrs, "calendar").map(|name| name.trim().to_lowercase()) {
        // Few readers know `tai`, whose dates are those of the proleptic Gregorian calendar.
        let name = if name == "tai" { timeline.calendar.name() } else { &name };
        coord.attrs.insert("calendar".into(), name.into());
    }
    if !timeline.is_datetime64() {
        timeline.instants.iter_mut().flatten().for_each(|it| *it -= it.rem_euclid(MICROSECOND));
    }
    let own = Encoding::new(&timeline, timeline.units);
    let is_float = matches!(coord.values, CoordValues::Numbers(dtype, _) if dtype.is_float());
    let keeps_numbers = own.is_safe() && own.is_exact(&counts, is_float);
    let units = if keeps_numbers {
        let given = text(&coord.attrs, "units").filter(|units| PLAIN_UNITS.is_match(units));
        given.map(String::from).or_else(|| own.name())
    } else {
        let whole = Encoding::in_whole_numbers(&timeline);
        coord.values = whole.values();
        drop_ranges(&mut coord.attrs);
        whole.name()
    };
    coord.attrs.insert("units".into(), units.expect("a safe encoding has a name").into());
    coord
}

/// The word that xarray decodes times by, and the same in a form that only other readers know.
pub(super) const SINCE: [&str; 2] = ["since", "SINCE"];

/// Keeps xarray from decoding a [`portable`] coordinate with cftime, if a time is missing from it.
/// It would show the origin there.
pub fn shield_missing_times(mut coord: Coord) -> Coord {
    if let Ok(timeline) = Timeline::read(&coord)
        && timeline.instants.contains(&None)
        && !Encoding::new(&timeline, timeline.units).is_for_pandas
    {
        respell(&mut coord.attrs, SINCE[0], SINCE[1]);
    }
    coord
}

/// Keeps xarray from decoding by units that give no dates, such as `hours since analysis`. It would
/// refuse to open the whole file.
pub(super) fn shield_undated(attrs: &mut Attrs) {
    let units = text(attrs, "units").unwrap_or_default();
    if calendar_in(attrs).and_then(|calendar| TimeUnits::parse(units, calendar)).is_err() {
        respell(attrs, SINCE[0], SINCE[1]);
    }
}

/// Undoes [`shield_missing_times`] and [`shield_undated`].
pub fn unshield(attrs: &mut Attrs) {
    respell(attrs, SINCE[1], SINCE[0]);
}

pub(super) fn respell(attrs: &mut Attrs, from: &str, to: &str) {
    if let Some(Value::String(units)) = attrs.get_mut("units") {
        *units = units.replace(from, to);
    }
}

/// Some dates, and units to write them in.
pub(super) struct Encoding<'a> {
    timeline: &'a Timeline,
    units: TimeUnits,
    /// Whether xarray would decode them with pandas, rather than with cftime.
    pub is_for_pandas: bool,
}

impl<'a> Encoding<'a> {
    pub fn new(timeline: &'a Timeline, units: TimeUnits) -> Self {
        let is_for_pandas = timeline.fits_datetime64(timeline.present().chain([units.origin]))
            && timeline.present().all(|instant| (instant - units.origin).abs() <= i64::MAX.into());
        Self { timeline, units, is_for_pandas }
    }

    /// The longest unit that counts every date exactly: from the coordinate's own origin if that
    /// is safe, and otherwise from the midnight halfway between its dates.
    fn in_whole_numbers(timeline: &'a Timeline) -> Self {
        let from = |origin: i128| {
            let divides = |step: &i128| timeline.present().all(|it| (it - origin) % step == 0);
            let step = COMMON_UNITS.into_iter().map(|(_, step)| step).find(divides).unwrap_or(1);
            Self::new(timeline, TimeUnits { step, origin })
        };
        let own = from(timeline.units.origin);
        if own.is_safe() {
            return own;
        }
        let middle = match timeline.present().min().zip(timeline.present().max()) {
            Some((first, last)) => first.midpoint(last),
            None => timeline.new_year(1970),
        };
        from(middle - middle.rem_euclid(DAY))
    }

    /// The `units` attribute, if the unit is a common one.
    fn name(&self) -> Option<String> {
        let (unit, _) = COMMON_UNITS.into_iter().find(|&(_, step)| step == self.units.step)?;
        let origin = write_date(self.units.origin, self.timeline.calendar)?;
        Some(format!("{unit} since {}", origin.replace('T', " ")))
    }

    /// Each date's nanoseconds since the origin.
    fn offsets(&self) -> impl Iterator<Item = Option<i128>> {
        self.timeline.instants.iter().map(|instant| Some((*instant)? - self.units.origin))
    }

    /// Whether readers decode whole numbers of these units without loss. xarray gives cftime
    /// float64 counts, and only pandas knows a missing time.
    fn is_safe(&self) -> bool {
        let TimeUnits { step, origin } = self.units;
        let suits_cftime = || {
            // A missing time also keeps xarray from seeing that dates are out of pandas' range.
            let starts_in_pandas = self.timeline.fits_datetime64([origin].into_iter());
            let needs_pandas = (self.timeline.is_datetime64() || starts_in_pandas)
                && self.offsets().any(|it| it.is_none());
            step >= MICROSECOND
                && !needs_pandas
                && self.offsets().flatten().all(|offset| (offset / step).abs() <= EXACT_FLOATS)
        };
        origin % SECOND == 0 && self.name().is_some() && (self.is_for_pandas || suits_cftime())
    }

    /// Whether readers get exactly the dates from these numbers.
    fn is_exact(&self, counts: &[Option<Position>], is_float: bool) -> bool {
        let step = self.units.step;
        counts.iter().zip(self.offsets()).all(|(count, offset)| match count.zip(offset) {
            Some(((whole, part), offset)) => {
                let is_round = (part * PARTS_OF_A_UNIT).fract() == 0.0;
                let is_same = (offset - whole * step) as f64 == part * step as f64;
                is_round && is_same && (!is_float || self.survives_as_float(offset))
            }
            None => is_float || self.is_for_pandas,
        })
    }

    /// With pandas, xarray turns a float count into float nanoseconds.
    fn survives_as_float(&self, offset: i128) -> bool {
        let number = if self.is_for_pandas { offset } else { offset / self.units.step };
        number as f64 as i128 == number
    }

    /// Whole counts: as float64, which every NetCDF format has, or else as int64.
    fn values(&self) -> CoordValues {
        let counts = self.offsets().map(|offset| Some(offset? / self.units.step));
        if self.offsets().flatten().all(|offset| self.survives_as_float(offset)) {
            let floats = counts.map(|count| count.map_or(f64::NAN, |count| count as f64));
            CoordValues::Numbers(DType::Float64, floats.flat_map(f64::to_le_bytes).collect())
        } else {
            let integers = counts.map(|count| count.map_or(NOT_A_TIME, |count| count as i64));
            CoordValues::Numbers(DType::Int64, integers.flat_map(i64::to_le_bytes).collect())
        }
    }
}
