//! The one reading of a time coordinate. Selections, groups, exports and clients all start from it.

use halocline_core::{Coord, CoordValues, DType, Result, ensure, error};
use num_traits::AsPrimitive;

use super::{
    Calendar, Position, TimeUnits, counts_time,
    dates::calendar,
    text,
    time::{COMMON_UNITS, DAY},
};
use crate::numbers::{cells, with_type};

/// NumPy's "not a time", which xarray writes into files of int64 times as it is.
pub const NOT_A_TIME: i64 = i64::MIN;
/// Dates lie within this many years of the year 0, so that their microseconds fit in 64 bits.
const YEARS: i64 = 200_000;

/// The dates that a coordinate's numbers stand for.
pub struct Timeline {
    /// The calendar that they are in.
    pub calendar: Calendar,
    /// What the coordinate's numbers mean.
    pub units: TimeUnits,
    /// Each value in nanoseconds of the calendar, or `None` where it is missing.
    pub instants: Vec<Option<i128>>,
}

impl Timeline {
    /// Reads a coordinate, or says why it gives no dates.
    pub fn read(coord: &Coord) -> Result<Self> {
        let (calendar, name) = (calendar(coord)?, text(&coord.attrs, "units"));
        let name =
            name.ok_or_else(|| error!(Invalid, "it has no units like \"days since 2000-01-01\""))?;
        let units = TimeUnits::parse(name, calendar)?;
        let instant = |count: Option<Position>| count.map(|(n, part)| units.instant(n, part));
        let instants = counts(coord)?.into_iter().map(instant).collect();
        let timeline = Self { calendar, units, instants };
        let years = timeline.new_year(-YEARS)..timeline.new_year(YEARS);
        ensure!(
            timeline.present().all(|instant| years.contains(&instant)),
            Invalid,
            "units {name:?} give no dates, as a value lies beyond the year {YEARS}"
        );
        Ok(timeline)
    }

    /// The instants that are not missing.
    pub fn present(&self) -> impl Iterator<Item = i128> {
        self.instants.iter().flatten().copied()
    }

    /// Whether xarray holds these dates as `datetime64`. It holds all others with cftime, which
    /// has nothing finer than microseconds.
    pub fn is_datetime64(&self) -> bool {
        self.fits_datetime64(self.present())
    }

    /// Whether nanoseconds since 1970 in an int64 can hold these instants of its calendar.
    pub(super) fn fits_datetime64(&self, mut instants: impl Iterator<Item = i128>) -> bool {
        let epoch = self.new_year(1970);
        matches!(self.calendar, Calendar::Standard | Calendar::Gregorian)
            && instants.all(|instant| (instant - epoch).abs() <= i64::MAX.into())
    }

    /// The longest period that a date can name and still stand, in xarray, for one of these times.
    ///
    /// pandas takes the unit that they are all whole numbers of. cftime takes every written date
    /// for a period.
    pub fn resolution(&self) -> i128 {
        if !self.is_datetime64() {
            return 1;
        }
        let mut steps = COMMON_UNITS.into_iter().map(|(_, step)| step);
        steps.find(|step| self.present().all(|instant| instant % step == 0)).unwrap_or(1)
    }

    /// The first instant of a year.
    pub(super) fn new_year(&self, year: i64) -> i128 {
        i128::from(self.calendar.new_year(year)) * DAY
    }
}

/// A coordinate's own numbers. NaN and infinities are `None`, and so is "not a time" among times.
pub fn counts(coord: &Coord) -> Result<Vec<Option<Position>>> {
    let CoordValues::Numbers(dtype, bytes) = &coord.values else {
        return Err(error!(Invalid, "it is text"));
    };
    let has_marks = *dtype == DType::Int64 && counts_time(coord);
    let is_there =
        |&(whole, part): &Position| part.is_finite() && !(has_marks && whole == NOT_A_TIME.into());
    Ok(with_type!(*dtype, T => cells::<T>(bytes)
        .map(|x| Some((x as i128, AsPrimitive::<f64>::as_(x) % 1.0)).filter(is_there))
        .collect()))
}

/// Int64 times with "not a time" wherever `masked`, the same times as float64, has NaN. It gives
/// `None` if the floats are exact, as they are for all but counts such as nanoseconds since 1970.
pub fn with_missing_times(integers: &[u8], masked: &[u8]) -> Option<CoordValues> {
    let pairs = || cells::<i64>(integers).zip(cells::<f64>(masked));
    let is_rounded = pairs().any(|(exact, float)| !float.is_nan() && float as i128 != exact.into());
    let times = pairs().map(|(exact, float)| if float.is_nan() { NOT_A_TIME } else { exact });
    is_rounded
        .then(|| CoordValues::Numbers(DType::Int64, times.flat_map(i64::to_le_bytes).collect()))
}
