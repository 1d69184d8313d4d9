//! Dates in text that mean different days in different countries, as `02/01/2020` does.
//!
//! Nothing guesses which day one is. They cannot be put in order, but they do tell steps apart.

use std::sync::LazyLock;

use halocline_core::{Coord, CoordValues};
use regex::Regex;

use super::written::month_named;

/// Such a date: its three fields as they stand, and its seconds after midnight.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnsureDate([i64; 3], i64);

impl UnsureDate {
    /// Reads `2/1/20`, `02.01.2020 06:00`, `02-Jan-20 6:00:00 PM` and the like.
    pub fn parse(text: &str) -> Option<Self> {
        static FORM: LazyLock<Regex> = LazyLock::new(|| {
            let form = r"(?ix-u) ^ (\d\d?) [-/.] (\d\d? | [a-z]{3,9}) (?: [-/] (\d\d) | [-/.] (\d{4}) )
                (?: [T_,\s]+ (\d\d?) (?: :? (\d\d) (?: :? (\d\d) (?: \.0+ )? )? )?
                    \s* ([ap]m)? \s* (?:Z|UTC|GMT)? )? $";
            Regex::new(form).expect("it is valid")
        });
        let found = FORM.captures(text.trim())?;
        let number = |nth| found.get(nth).and_then(|it| it.as_str().parse::<i64>().ok());
        let (first, second) = (number(1)?, number(2).or_else(|| month_named(&found[2]))?);
        let [hour, minute, seconds] = [5, 6, 7].map(|nth| number(nth).unwrap_or(0));
        let is_late = found.get(8).map(|half| half.as_str().eq_ignore_ascii_case("pm"));
        let hour = is_late.map_or(hour, |is_late| hour % 12 + 12 * i64::from(is_late));
        let fields = [first, second, number(3).or(number(4))?];
        (1..=31).contains(&second).then_some(Self(fields, (hour * 60 + minute) * 60 + seconds))
    }

    /// Its rank among its like if the day comes first, if the month does, and if the year does.
    pub fn ranks(self) -> [(i64, i64); 3] {
        let Self([a, b, c], time) = self;
        [[c, b, a], [c, a, b], [a, b, c]].map(|[y, m, d]| ((y * 100 + m) * 10_000 + d, time))
    }

    /// Those of a coordinate, if all its texts are such dates or blank.
    pub fn all(coord: &Coord) -> Option<Vec<Self>> {
        let CoordValues::Text(texts) = &coord.values else { return None };
        let dates = texts.iter().filter(|it| !it.trim().is_empty()).map(|it| Self::parse(it));
        dates
            .collect::<Option<Vec<_>>>()
            .filter(|dates| !dates.is_empty() && !super::has_dates(coord))
    }
}
