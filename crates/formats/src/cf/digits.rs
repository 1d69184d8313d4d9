//! Dates that are written as the digits of one number, as CDO writes noon of 31 January 2000 as
//! 20000131.5. The next noon is 20000201.5, so the difference of two is no distance.

use halocline_core::{Coord, CoordValues, DType, Result, ensure, error};

use super::{counts, dates::calendar, text};

/// A coordinate whose differences are distances. Such dates become a count of days, or of months if
/// they have no day. Any other coordinate is given as it is.
pub fn measurable(coord: &Coord) -> Result<Coord> {
    let (name, units) = (&coord.name, text(&coord.attrs, "units").unwrap_or_default());
    let Some(layout) = layout(units) else { return Ok(coord.clone()) };
    let has_days = layout == "yyyymmdd";
    ensure!(
        has_days || layout == "yyyymm",
        Invalid,
        "cannot measure along {name:?}, as numbers in the units {units:?} are no distances; give it \
         units like \"days since 2000-01-01\""
    );
    let calendar = calendar(coord)?;
    let count = |digits: i64| match has_days {
        true => calendar.day(digits / 10_000, digits / 100 % 100, digits % 100),
        false => (1..=12).contains(&(digits % 100)).then_some(digits / 100 * 12 + digits % 100),
    };
    let mut places = Vec::new();
    for value in counts(coord)? {
        let place = value.map_or(Ok(f64::NAN), |(digits, fraction)| {
            let count = u32::try_from(digits).ok().and_then(|digits| count(digits.into()));
            count.map(|count| count as f64 + fraction).ok_or_else(|| {
                error!(
                    Invalid,
                    "cannot measure along {name:?}, as {digits} is no date in {units:?}"
                )
            })
        });
        places.extend(place?.to_le_bytes());
    }
    Ok(Coord { values: CoordValues::Numbers(DType::Float64, places.into()), ..coord.clone() })
}

/// Undoes [`measurable`] for one number of a coordinate.
pub fn as_written(coord: &Coord) -> impl Fn(f64) -> f64 + use<> {
    let (layout, calendar) = (digit_layout(coord), calendar(coord).ok());
    move |place| {
        let count = place.floor() as i64;
        let digits = match layout.as_deref() {
            None => return place,
            Some("yyyymm") => Some((count - 1) / 12 * 100 + (count - 1) % 12 + 1),
            Some(_) => (calendar.and_then(|it| it.date(count)))
                .map(|(year, month, day)| year * 10_000 + month * 100 + day),
        };
        digits.map_or(f64::NAN, |digits| digits as f64 + (place - place.floor()))
    }
}

/// Whether a coordinate's units say that it holds such dates.
pub fn has_digit_dates(coord: &Coord) -> bool {
    digit_layout(coord).is_some()
}

/// The digits of a coordinate's dates, in one spelling.
pub fn digit_layout(coord: &Coord) -> Option<String> {
    text(&coord.attrs, "units").and_then(layout)
}

/// The digits that some units give a date, as in `yyyymmdd`, if there are more than a year's.
fn layout(units: &str) -> Option<String> {
    let units = units.to_lowercase().replace("%y", "yyyy").replace("%m", "mm").replace("%d", "dd");
    let layout = units[units.find("yyyy")?..].trim_end().trim_end_matches(".%f");
    layout["yyyy".len()..].starts_with(['m', 'd', '%']).then(|| layout.into())
}
