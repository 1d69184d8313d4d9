//! Dates in text that mean different days in different countries, as `02/01/2020` does.
//!
//! Nothing guesses which day one is. They tell steps apart, and give an order only if every way to
//! read them gives the same.

use std::sync::LazyLock;

use halocline_core::{Coord, CoordValues};
use regex::Regex;

use super::written::month_named;

/// Such a date: its three fields as they stand, its nanoseconds after midnight, and the digits of
/// its zone. Those are not applied, since the end of a span of hours looks the same.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnsureDate([i64; 3], i64, i64);

impl UnsureDate {
    /// Reads `2/1/20`, `02.01.2020 06:00 +01:00`, `02JAN20`, `02-Jan-20 6:00:00.5 PM` and the like.
    pub fn parse(text: &str) -> Option<Self> {
        static FORM: LazyLock<Regex> = LazyLock::new(|| {
            let form = r"(?ix-u) ^
                (?<a>\d\d?) (?: (?<mark>[-/.]) (?<b>\d\d?) [-/.] | [-/.\s]* (?<month>[a-z]{3,9}) [-/.\s]* )
                (?<c>\d{4}|\d\d)
                (?: [T_,:\s]+ (?<hour>\d\d?)
                    (?: :? (?<minute>\d\d) (?: :? (?<second>\d\d) (?: \. (?<part>\d{1,9}) )? )? )?
                    \s* (?<half>[ap]m)? \s* (?:Z|UTC|GMT)? (?<zone> [-+] \d\d :? \d\d )? )? $";
            Regex::new(form).expect("it is valid")
        });
        let found = FORM.captures(text.trim())?;
        let field = |name| found.name(name).map_or("", |it| it.as_str());
        let number = |name| field(name).parse::<i64>().ok();
        // Such as `1.2.10` is a version.
        if field("mark") == "." && field("a").len() + field("b").len() + field("c").len() < 6 {
            return None;
        }
        let [hour, minute, second] = ["hour", "minute", "second"].map(|it| number(it).unwrap_or(0));
        let hour = match &*field("half").to_lowercase() {
            "" => hour,
            half => hour % 12 + 12 * i64::from(half == "pm"),
        };
        let zone = field("zone").replace(':', "").parse().unwrap_or(0_i64);
        let seconds = (hour * 60 + minute) * 60 + second;
        let part: i64 = format!("{:0<9}", field("part")).parse().ok()?;
        let middle = number("b").or_else(|| month_named(field("month")))?;
        let date = Self([number("a")?, middle, number("c")?], seconds * 1_000_000_000 + part, zone);
        date.is_possible().contains(&true).then_some(date)
    }

    /// Its year, month and day if the day comes first, if the month does, and if the year does.
    fn readings(self) -> [[i64; 3]; 3] {
        let [a, b, c] = self.0;
        [[c, b, a], [c, a, b], [a, b, c]]
    }

    /// Whether each of those three ways gives a month and a day.
    pub fn is_possible(self) -> [bool; 3] {
        self.readings().map(|[_, m, d]| (1..=12).contains(&m) && (1..=31).contains(&d))
    }

    /// Its rank among its like in each of those ways, if a year of two digits is `first_year` or later.
    pub fn ranks(self, first_year: i64) -> [(i64, i64); 3] {
        let year = |y: i64| if y < first_year { y + 100 } else { y };
        self.readings().map(|[y, m, d]| ((year(y) * 100 + m) * 10_000 + d, self.1))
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
