//! What a variable measures, as far as its name and attributes tell.

use std::collections::BTreeMap;

use halocline_core::{Attrs, Coord, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Calendar, TimeUnits, counts_time, text, units::same_unit};

/// How a refusal ends, if the labels may be what is wrong.
pub const ASSUME_SAME: &str =
    "or, if the two do belong together, give --assume-same (assume_same=True in Python)";

/// The labels by which two variables can contradict each other. One that is absent contradicts none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meaning {
    name: Option<String>,
    standard_name: Option<String>,
    long_name: Option<String>,
    cell_methods: Option<String>,
    units: Option<String>,
    calendar: Option<String>,
    positive: Option<String>,
    grid_digest: Option<String>,
    /// What each of its `flag_values` stands for.
    flags: BTreeMap<i64, String>,
}

impl Meaning {
    /// The attribute that stands for the coordinates which were too large to keep.
    pub const GRID_DIGEST: &str = "coordinates_left_out_digest";

    /// That of a variable.
    pub fn of(name: Option<&str>, attrs: &Attrs) -> Self {
        let attr = |name| {
            text(attrs, name).map(str::trim).filter(|text| !text.is_empty()).map(str::to_owned)
        };
        let number = attrs.get("units").filter(|units| units.is_number());
        Self {
            name: name.map(str::to_owned),
            standard_name: attr("standard_name"),
            long_name: attr("long_name"),
            cell_methods: attr("cell_methods"),
            units: attr("units").or(number.map(ToString::to_string)),
            calendar: attr("calendar"),
            positive: attr("positive"),
            grid_digest: attr(Self::GRID_DIGEST),
            flags: flags(attrs),
        }
    }

    /// That of a coordinate whose numbers are compared as they are.
    pub fn of_coord(coord: &Coord) -> Self {
        let Self { units, calendar, positive, .. } = Self::of(None, &coord.attrs);
        Self { units, calendar, positive, ..Self::default() }
    }

    /// That of a coordinate which is converted first if it counts time.
    pub fn of_joined(coord: &Coord) -> Self {
        if counts_time(coord) { Self::default() } else { Self::of_coord(coord) }
    }

    /// Refuses to be another quantity than `due`, or in other units.
    pub fn check_variable(&self, due: &Self) -> Result<()> {
        let refuse = |what: &str, (own, due): (&str, &str)| {
            format!("its {what} is {own:?}, not {due:?}; store it as another array, {ASSUME_SAME}")
        };
        let kinds = both(&self.standard_name, &due.standard_name);
        if let Some(pair @ (own, due)) = kinds {
            ensure!(letters(own) == letters(due), Invalid, "{}", refuse("standard_name", pair));
        }
        // Archives rename variables and reword their titles, so neither decides against the rest.
        let (names, titles) = (both(&self.name, &due.name), both(&self.long_name, &due.long_name));
        let same_title = titles.map(|(own, due)| letters(own) == letters(due));
        match (names, titles) {
            (Some((own, due)), _) if own.eq_ignore_ascii_case(due) => {}
            // A `standard_name` is too little: a day's maximum and minimum have the same one.
            (Some(pair), _) => {
                ensure!(same_title == Some(true), Invalid, "{}", refuse("variable", pair));
            }
            (None, Some(pair)) => {
                let is_reworded = kinds.is_some() || same_title == Some(true);
                ensure!(is_reworded, Invalid, "{}", refuse("long_name", pair));
            }
            (None, None) => {}
        }
        if let Some(pair @ (own, due)) = both(&self.cell_methods, &due.cell_methods) {
            let (own, due) = (methods(own), methods(due));
            let agree = own.iter().all(|(dim, how)| due.get(dim).is_none_or(|due| due == how));
            ensure!(agree, Invalid, "{}", refuse("cell_methods", pair));
        }
        for (value, own) in &self.flags {
            if let Some(due) = due.flags.get(value) {
                let what = format!("flag {value}");
                ensure!(letters(own) == letters(due), Invalid, "{}", refuse(&what, (own, due)));
            }
        }
        ensure!(
            both(&self.grid_digest, &due.grid_digest).is_none_or(|(own, due)| own == due),
            Invalid,
            "its coordinates that are too large to keep have other values; \
             store it as another array, {ASSUME_SAME}"
        );
        self.check_scale("its", due)
    }

    /// Refuses a coordinate whose numbers mean something else than those of `due`.
    pub fn check_coord(&self, name: &str, due: &Self) -> Result<()> {
        self.check_scale(&format!("for the coordinate {name:?}, its"), due)
    }

    fn check_scale(&self, whose: &str, other: &Self) -> Result<()> {
        if let Some((own, due)) = both(&self.units, &other.units) {
            let [mine, theirs] =
                [self, other].map(|it| it.calendar.as_deref().unwrap_or("standard"));
            let agree = match self.clock().zip(other.clock()) {
                Some((own, due)) => {
                    ensure!(
                        own.calendar == due.calendar,
                        Invalid,
                        "{whose} calendar is {mine}, not {theirs}; convert it first, {ASSUME_SAME}"
                    );
                    own.ticks == due.ticks
                }
                None => same_unit(own, due),
            };
            ensure!(
                agree,
                Invalid,
                "{whose} units are {own:?}, not {due:?}; convert the values first, {ASSUME_SAME}"
            );
        }
        if let Some((own, due)) = both(&self.positive, &other.positive) {
            ensure!(
                own.eq_ignore_ascii_case(due),
                Invalid,
                "{whose} positive direction is {own:?}, not {due:?}; convert the values first, {ASSUME_SAME}"
            );
        }
        Ok(())
    }

    fn clock(&self) -> Option<Clock> {
        let calendar = self.calendar.as_deref().unwrap_or("standard").parse().ok()?;
        // These two have had the same dates since 1582, and writers use either name.
        let calendar = if calendar == Calendar::Gregorian { Calendar::Standard } else { calendar };
        let units = TimeUnits::parse(self.units.as_deref()?, calendar).ok()?;
        Some(Clock { calendar, ticks: [0, 1].map(|tick| units.instant(tick, 0.0)) })
    }
}

/// Units that count time from an origin.
struct Clock {
    calendar: Calendar,
    /// The instants of 0 and of 1.
    ticks: [i128; 2],
}

fn both<'a>(own: &'a Option<String>, due: &'a Option<String>) -> Option<(&'a str, &'a str)> {
    own.as_deref().zip(due.as_deref())
}

fn letters(text: &str) -> String {
    text.to_lowercase().chars().filter(|letter| letter.is_alphanumeric()).collect()
}

fn flags(attrs: &Attrs) -> BTreeMap<i64, String> {
    let values = attrs.get("flag_values").and_then(Value::as_array).into_iter().flatten();
    let meanings = text(attrs, "flag_meanings").unwrap_or_default().split_whitespace();
    let flag = |(value, meaning): (&Value, &str)| Some((value.as_f64()? as i64, meaning.into()));
    values.zip(meanings).filter_map(flag).collect()
}

/// The statistics that `cell_methods` gives for each dimension, without their qualifiers.
fn methods(text: &str) -> BTreeMap<String, Vec<String>> {
    let uncommented: Vec<_> = text.split(['(', ')']).step_by(2).collect();
    let spaced = uncommented.join(" ").to_lowercase().replace(':', ": ");
    let (mut methods, mut dims) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for word in spaced.split_whitespace() {
        match word.strip_suffix(':') {
            Some(dim) => dims.push(dim.to_owned()),
            None => {
                dims.drain(..).for_each(|dim| methods.entry(dim).or_default().push(word.into()))
            }
        }
    }
    methods
}
