//! What a variable measures, as far as its name and attributes tell.

use std::{collections::BTreeMap, sync::LazyLock};

use halocline_core::{Attrs, Coord, Labels, Result, ensure, error};
use regex::{Captures, Regex};
use serde::{Deserialize, Serialize};

use super::{
    Calendar, Mappings, TimeUnits, counts_time,
    mapping::words,
    text,
    time::DAY,
    units::{is_sharper, same_unit},
};
use crate::exact;

/// How a refusal ends, if the labels may be what is wrong.
pub const ASSUME_SAME: &str =
    "or, if the two do belong together, give --assume-same (assume_same=True in Python)";

/// The labels by which two variables can contradict each other. One that is absent contradicts none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Meaning {
    name: Option<String>,
    standard_name: Option<String>,
    long_name: Option<String>,
    cell_methods: Option<String>,
    units: Option<String>,
    calendar: Option<String>,
    positive: Option<String>,
    grid_digest: Option<String>,
    /// The hash of each coordinate that was too large to keep, by its name.
    grid_hashes: BTreeMap<String, String>,
    /// What each of its `flag_values` stands for.
    flags: BTreeMap<i64, String>,
    mappings: Mappings,
}

impl Meaning {
    /// The attribute that stands for the ends of the coordinates which were too large to keep.
    pub const GRID_ENDS: &str = "coordinates_left_out_digest";
    /// The attribute that has a word `name=hash` for each of those, whole.
    pub const GRID_HASHES: &str = "coordinates_left_out_hashes";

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
            grid_digest: attr(Self::GRID_ENDS),
            grid_hashes: (text(attrs, Self::GRID_HASHES).unwrap_or_default().split_whitespace())
                .filter_map(|word| word.rsplit_once('='))
                .map(|(name, hash)| (name.into(), hash.into()))
                .collect(),
            flags: flags(attrs),
            mappings: Mappings::default(),
        }
    }

    /// That of a variable, with any grid mappings that are among its coordinates.
    pub fn of_labels(name: Option<&str>, labels: &Labels) -> Self {
        let scalars = labels.coords.iter().filter(|it| it.dims.is_empty());
        Self::of(name, &labels.attrs).mapped_by(scalars.map(|it| &it.attrs))
    }

    /// The same, with the grid mappings among the variables that have these attributes.
    pub fn mapped_by<'a>(self, variables: impl IntoIterator<Item = &'a Attrs>) -> Self {
        Self { mappings: Mappings::of(variables), ..self }
    }

    /// Its grid mappings, and nothing else.
    pub(crate) fn only_mappings(self) -> Self {
        Self { mappings: self.mappings, ..Self::default() }
    }

    /// Whether both have a `long_name`, and those differ.
    pub fn has_other_title(&self, due: &Self) -> bool {
        both(&self.long_name, &due.long_name).is_some_and(|(own, due)| letters(own) != letters(due))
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

    /// Takes each label that it lacks from another description of the same cells.
    pub fn complete(&mut self, other: &Self) {
        let mut other = other.clone();
        if other.has_sharper_units(self) {
            self.units = None;
        }
        for (own, other) in self.texts().into_iter().zip(other.texts()) {
            *own = own.take().or(other.take());
        }
        other.flags.append(&mut self.flags);
        self.flags = other.flags;
        if self.grid_hashes.is_empty() {
            self.grid_hashes = other.grid_hashes;
        }
        if self.mappings.is_empty() {
            self.mappings = other.mappings;
        }
    }

    /// The labels that it has and `known` lacks.
    pub fn beyond(mut self, known: &Self) -> Self {
        let mut known = known.clone();
        if self.has_sharper_units(&known) {
            known.units = None;
        }
        for (own, known) in self.texts().into_iter().zip(known.texts()) {
            own.take_if(|_| known.is_some());
        }
        self.flags.retain(|value, _| !known.flags.contains_key(value));
        self.grid_hashes.retain(|_, _| known.grid_hashes.is_empty());
        if !known.mappings.is_empty() {
            self.mappings = Mappings::default();
        }
        self
    }

    fn has_sharper_units(&self, other: &Self) -> bool {
        self.units.as_ref().zip(other.units.as_ref()).is_some_and(|(a, b)| is_sharper(a, b))
    }

    /// Whether only `due` has units.
    pub fn lacks_units_of(&self, due: &Self) -> bool {
        self.units.is_none() && due.units.is_some()
    }

    /// The hash of a coordinate that was too large to keep.
    pub fn grid_hash(&self, name: &str) -> Option<&str> {
        self.grid_hashes.get(name).map(String::as_str)
    }

    fn texts(&mut self) -> [&mut Option<String>; 8] {
        [
            &mut self.name,
            &mut self.standard_name,
            &mut self.long_name,
            &mut self.cell_methods,
            &mut self.units,
            &mut self.calendar,
            &mut self.positive,
            &mut self.grid_digest,
        ]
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
        let same_title = titles.map(|_| !self.has_other_title(due));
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
        // In the order of their names, so that `lat` and `lon` are `latitude` and `longitude`.
        let [own, others] = [self, due].map(|it| Vec::from_iter(it.grid_hashes.values()));
        let is_same_grid =
            own.len() == others.len() && own.iter().zip(&others).all(|(a, b)| exact::agree(a, b));
        ensure!(
            both(&self.grid_digest, &due.grid_digest).is_none_or(|(own, due)| own == due)
                && (is_same_grid || own.is_empty() || others.is_empty()),
            Invalid,
            "its coordinates that are too large to keep have other values; \
             store it as another array, {ASSUME_SAME}"
        );
        let moved =
            |cause| error!(Invalid, "its {cause}; store it as another array, {ASSUME_SAME}");
        self.mappings.check(&due.mappings).map_err(moved)?;
        self.check_scale(due).map_err(|cause| error!(Invalid, "its {cause}, {ASSUME_SAME}"))
    }

    /// Refuses a coordinate whose numbers mean something else than those of `due`.
    pub fn check_coord(&self, name: &str, due: &Self) -> Result<()> {
        self.check_scale(due).map_err(|cause| {
            error!(Invalid, "for the coordinate {name:?}, its {cause}, {ASSUME_SAME}")
        })
    }

    /// Refuses other units, another calendar or another direction. The message reads on from "its".
    pub fn check_scale(&self, other: &Self) -> Result<()> {
        if let Some((own, due)) = both(&self.units, &other.units) {
            let [mine, theirs] =
                [self, other].map(|it| it.calendar.as_deref().unwrap_or("standard"));
            let agree = match self.clock().zip(other.clock()) {
                Some((own, due)) => {
                    ensure!(
                        own.calendar == due.calendar
                            && (own.ticks == due.ticks || self.units != other.units),
                        Invalid,
                        "calendar is {mine}, not {theirs}; convert it first"
                    );
                    own.ticks == due.ticks
                }
                None => same_unit(own, due),
            };
            ensure!(agree, Invalid, "units are {own:?}, not {due:?}; convert the values first");
        }
        if let Some((own, due)) = both(&self.positive, &other.positive) {
            ensure!(
                own.eq_ignore_ascii_case(due),
                Invalid,
                "positive direction is {own:?}, not {due:?}; convert the values first"
            );
        }
        Ok(())
    }

    fn clock(&self) -> Option<Clock> {
        let calendar = self.calendar.as_deref().unwrap_or("standard").parse().ok()?;
        let units = TimeUnits::parse(self.units.as_deref()?, calendar).ok()?;
        let epoch = i128::from(calendar.new_year(1970)) * DAY;
        // These two have had the same dates since 1582, and writers use either name. An origin
        // before then is another day in each.
        let calendar = if calendar == Calendar::Gregorian { Calendar::Standard } else { calendar };
        Some(Clock { calendar, ticks: [0, 1].map(|tick| units.instant(tick, 0.0) - epoch) })
    }
}

/// Units that count time from an origin.
struct Clock {
    calendar: Calendar,
    /// The instants of 0 and of 1, from 1970.
    ticks: [i128; 2],
}

fn both<'a>(own: &'a Option<String>, due: &'a Option<String>) -> Option<(&'a str, &'a str)> {
    own.as_deref().zip(due.as_deref())
}

/// A text without its punctuation. The signs of a comparison are part of what it says, and so are
/// the sign and the point of a number.
fn letters(text: &str) -> String {
    static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?:\B-)?(?:[0-9]+(?:\.[0-9]+)?|\B\.[0-9]+)").expect("the pattern is valid")
    });
    // Brackets keep one number apart from the next.
    let spelt = |number: &Captures| {
        let (whole, fraction) = number[0].split_once('.').unwrap_or((&number[0], ""));
        let (sign, whole) = whole.strip_prefix('-').map_or(("", whole), |it| ("minus", it));
        format!("<{sign}{}point{}>", whole.trim_start_matches('0'), fraction.trim_end_matches('0'))
    };
    let text = text.to_lowercase().replace('−', "-");
    let text = NUMBER.replace_all(&text, spelt);
    text.chars().filter(|&it| it.is_alphanumeric() || "<>≤≥".contains(it)).collect()
}

fn flags(attrs: &Attrs) -> BTreeMap<i64, String> {
    // Writers give either as a list, as one text, or as one value.
    let [values, meanings] =
        ["flag_values", "flag_meanings"].map(|name| attrs.get(name).map(words).unwrap_or_default());
    let values = values.split([' ', ',']).filter(|value| !value.is_empty());
    let flag = |(value, meaning): (&str, &str)| {
        let number: f64 = value.trim_end_matches(char::is_alphabetic).parse().ok()?;
        Some((number as i64, meaning.into()))
    };
    values.zip(meanings.split_whitespace()).filter_map(flag).collect()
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
