//! The CF conventions: packed values, units, calendars and times.

mod calendar;
mod clock;
mod dates;
mod decode;
mod digits;
mod forecast;
mod join;
mod mapping;
mod marks;
mod meaning;
mod periods;
mod portable;
mod portable_cells;
mod scale;
mod spans;
mod ticks;
mod time;
mod timeline;
mod units;
mod unsure;
mod written;

pub use calendar::Calendar;
pub use clock::{
    clocks, has_dates, holds_times, index, is_called_time, is_declared_time, may_date, ranks,
    surest_times, text_date, text_dates, without_gaps,
};
pub use dates::{DateParts, dates, time_step};
pub use decode::{Decoded, Decoder, Ranges, decides_values, decoded_attrs, settle, strip_encoding};
pub use digits::{as_written, measurable};
pub use forecast::spread_valid_times;
pub use join::{Position, chain, counts_time, is_alike, label, positions};
pub use mapping::Mappings;
pub use marks::{Declared, FLOAT_FILL};
pub use meaning::{ASSUME_SAME, Meaning};
pub use periods::Frequency;
pub use portable::{portable, shield_missing_times, unshield};
pub use portable_cells::{
    Recount, date_bounds, has_bounds, hides_missing_cells, inherit_units, respell_cells,
    shield_cells, shield_unread_cells,
};
pub use scale::{POSSIBLE_UNITS, Scale, Sense, nanoseconds_to};
pub use spans::{Rounding, Span, first_repeat, is_written_alike, same_but_for_nanoseconds, spans};
pub use ticks::Ticks;
pub use time::{SECOND, TimeUnits, duration};
pub use timeline::{NOT_A_TIME, Timeline, counts, with_missing_times};
pub use units::same_unit;
pub(crate) use unsure::UnsureDate;
pub use written::{Date, write_instant};

use halocline_core::Attrs;

/// Attributes that name variables which describe another, and are not its coordinates.
pub const DESCRIBERS: [&str; 4] = ["bounds", "climatology", "grid_mapping", "edges"];

/// An attribute, if it is text.
pub fn text<'a>(attrs: &'a Attrs, name: &str) -> Option<&'a str> {
    attrs.get(name)?.as_str()
}

/// Whether a variable counts time from an origin.
pub fn is_time(attrs: &Attrs) -> bool {
    text(attrs, "units").is_some_and(|units| {
        units.split_whitespace().skip(1).any(|word| word.eq_ignore_ascii_case("since"))
    })
}
