//! What the numbers of cells or of a coordinate mean. Steps compare and convert labels only by this.

use halocline_core::{Attrs, Coord, CoordValues, DType, Result, ensure, error};
use serde::{Deserialize, Serialize};

use super::{
    Date, Meaning, TimeUnits, chain, counts, counts_time,
    dates::calendar,
    digits::{digit_layout, has_digit_dates},
    is_time,
    join::{express, time_units},
    positions, same_unit, text, time_step, without_gaps,
};

/// The attributes that make numbers times. xarray marks durations with a `dtype`.
const TIME: [&str; 3] = ["units", "calendar", "dtype"];
/// Differences of dates are plain numbers. This attribute says what they count.
const SPAN: &str = "span_units";
/// The attribute that stands for `units` once a scaling may have converted one unit of time to another.
pub const POSSIBLE_UNITS: &str = "possible_units";
const UNITS_OF_TIME: &str =
    "nanoseconds microseconds milliseconds seconds minutes hours days weeks";

/// The kinds of number, from those that stay what they are under the most arithmetic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sense {
    /// A quantity, with units or without. A unit such as `hours` does not make it a duration.
    Quantity,
    /// Durations, which can be added.
    Duration,
    /// Dates that are counted from an origin, which can be averaged.
    Date,
    /// Dates that are written as digits, which can only be compared.
    Digits,
}

/// The units, calendar and direction of some numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scale {
    /// The numbers 0 and 1, with those attributes.
    ticks: Coord,
    /// What they count, if they are differences of dates.
    span: Option<String>,
}

impl Scale {
    /// That of the cells or the coordinate with these attributes.
    pub fn of(attrs: &Attrs) -> Self {
        let span = text(attrs, SPAN).filter(|_| !attrs.contains_key("units")).map(Into::into);
        let names = TIME.into_iter().chain(["positive"]);
        let attrs =
            names.filter_map(|name| Some((name.into(), attrs.get(name)?.clone()))).collect();
        let values = CoordValues::Numbers(DType::Int8, vec![0, 1].into());
        let ticks = Coord { name: "cells".into(), dims: vec!["cells".into()], values, attrs };
        Self { ticks, span }
    }

    /// What kind of numbers they are.
    pub fn sense(&self) -> Sense {
        match self.step() {
            _ if is_time(&self.ticks.attrs) => Sense::Date,
            _ if has_digit_dates(&self.ticks) => Sense::Digits,
            Some(_) => Sense::Duration,
            None => Sense::Quantity,
        }
    }

    /// The nanoseconds in one unit, if they are durations or dates that can be read.
    pub fn step(&self) -> Option<i128> {
        time_step(&self.ticks).ok().flatten()
    }

    /// Whether they are differences of dates.
    pub fn is_span(&self) -> bool {
        self.span.is_some()
    }

    /// Whether they are pure numbers, of which a duration's multiple is a duration.
    pub fn is_pure(&self) -> bool {
        let units = text(&self.ticks.attrs, "units").unwrap_or_default();
        !self.is_span() && (units.trim().is_empty() || same_unit(units, "1"))
    }

    /// Makes these the attributes of numbers on this scale.
    pub fn mark(&self, attrs: &mut Attrs) {
        Self::forget_time(attrs);
        attrs.extend(self.ticks.attrs.clone());
    }

    /// Makes these the attributes of differences between dates on this scale.
    pub fn mark_spans(&self, attrs: &mut Attrs) {
        Self::forget_time(attrs);
        let unit = text(&self.ticks.attrs, "units").and_then(|it| it.split_whitespace().next());
        if let Some(unit) = unit.filter(|_| self.step().is_some()) {
            attrs.insert(SPAN.into(), unit.to_lowercase().into());
        }
    }

    /// The attributes of a fit along this scale. Labels without units cannot show that they are digits.
    pub fn of_fit(&self) -> Attrs {
        let named = |name| Some((format!("fit_{name}"), self.ticks.attrs.get(name)?.clone()));
        TIME.into_iter().filter(|_| self.sense() == Sense::Digits).filter_map(named).collect()
    }

    /// A coordinate of these values on this scale.
    pub fn with_values(&self, values: CoordValues) -> Coord {
        Coord { values, ..self.ticks.clone() }
    }

    /// Removes the attributes that make numbers times.
    pub fn forget_time(attrs: &mut Attrs) {
        attrs.retain(|name, _| {
            !TIME.contains(&name.as_str()) && ![SPAN, POSSIBLE_UNITS].contains(&name.as_str())
        });
    }

    /// Refuses two dates, or two durations, unless a number means the same time in each.
    pub fn check_same_times(&self, other: &Self) -> Result<()> {
        let (own, theirs) = (&self.ticks, &other.ticks);
        let what = match (self.sense(), other.sense()) {
            (Sense::Duration, Sense::Duration) => "durations",
            (Sense::Date | Sense::Digits, Sense::Date | Sense::Digits) => "dates",
            _ if self.is_span() || other.is_span() => return self.check_same_step(other),
            _ => return Ok(()),
        };
        let is_same = match [own, theirs].map(digit_layout) {
            [None, None] => {
                matches!((positions(own, own), positions(theirs, own)), (Ok(a), Ok(b)) if a == b)
            }
            [a, b] => a == b && calendar(own).ok() == calendar(theirs).ok(),
        };
        self.ensure_agrees(is_same, what, other)
    }

    /// Refuses to add durations to dates that have another unit.
    pub fn check_same_step(&self, other: &Self) -> Result<()> {
        let are_times = [self, other].iter().all(|it| it.sense() > Sense::Quantity || it.is_span());
        self.ensure_agrees(!are_times || self.counted() == other.counted(), "time", other)
    }

    /// As [`Self::step`], and also for differences of dates.
    fn counted(&self) -> Option<i128> {
        self.step().or_else(|| Some(TimeUnits::elapsed(self.span.as_ref()?)?.step))
    }

    /// Refuses to add to these times a quantity with these attributes, if it is in another unit of
    /// time, such as plain `hours`.
    pub fn check_added(&self, attrs: &Attrs) -> Result<()> {
        let theirs = possible_units(attrs);
        let agrees = |own| theirs.is_empty() || theirs.iter().any(|it| it.1 == own);
        let mut other = Self::of(attrs);
        other.span = other.span.or_else(|| text(attrs, POSSIBLE_UNITS).map(Into::into));
        self.ensure_agrees(self.counted().is_none_or(agrees), "time", &other)
    }

    /// Corrects the attributes of a quantity that has been multiplied by `factor`. If that converts one
    /// unit of time to another, it may count either, and so it loses its `units`.
    pub fn note_scaling(attrs: &mut Attrs, factor: f64) {
        let mut units = possible_units(attrs);
        let is_converted = |&(_, step): &(&str, i128)| {
            let converts = |old: i128| (factor * step as f64 / old as f64 - 1.0).abs() < 1e-6;
            units.iter().any(|it| converts(it.1)) && units.iter().all(|it| it.1 != step)
        };
        let converted = Vec::from_iter(lengths(UNITS_OF_TIME).filter(is_converted));
        if !converted.is_empty() && Self::of(attrs).sense() == Sense::Quantity {
            units.extend(converted);
            let names = Vec::from_iter(units.into_iter().map(|it| it.0)).join(" ");
            attrs.shift_remove("units");
            attrs.insert(POSSIBLE_UNITS.into(), names.into());
        }
    }

    fn ensure_agrees(&self, agrees: bool, what: &str, other: &Self) -> Result<()> {
        let [a, b] = [self, other].map(|it| {
            let shown = ["units", "calendar"].iter().filter_map(|name| it.ticks.attrs.get(*name));
            Vec::from_iter(shown.map(ToString::to_string).chain(it.span.clone())).join(", ")
        });
        ensure!(
            agrees,
            Invalid,
            "the arrays count {what} differently: {a} in one and {b} in the other; convert one, and \
             give it the other's units with assign_attrs"
        );
        Ok(())
    }

    /// Labels that may be set beside numbers on this scale: times, which any reading converts, or
    /// numbers in the same units. Text is read as dates, and numbers that have no units take these,
    /// unless they would become times. A refusal reads on from "their".
    pub fn admit(&self, labels: &Coord) -> Result<Coord> {
        let (own, mut labels) = (&self.ticks, labels.clone());
        let is_bare = !labels.attrs.contains_key("units");
        if let (CoordValues::Text(texts), Sense::Date) = (&labels.values, self.sense()) {
            let Coord { values, attrs, .. } = self.read_dates(texts)?;
            labels.values = values;
            labels.attrs.extend(attrs);
        } else if is_bare && self.step().is_none() {
            for (name, value) in &own.attrs {
                labels.attrs.entry(name).or_insert_with(|| value.clone());
            }
        }
        let steps = [own, &labels].map(|it| time_units(it).ok().filter(|_| !is_time(&it.attrs)));
        if matches!(steps, [Some(a), Some(b)] if a.step == b.step) {
            labels.attrs.insert("units".into(), own.attrs["units"].clone());
        }
        if !(counts_time(own) && counts_time(&labels)) {
            let is_time = self.step().is_some() || Self::of(&labels.attrs).step().is_some();
            ensure!(!is_time, Invalid, "values cannot be compared, as only one has times");
            Meaning::of_coord(&labels).check_scale(&Meaning::of_coord(own))?;
        }
        Ok(labels)
    }

    /// Times, as numbers on this scale, which counts time.
    pub fn count(&self, times: &Coord) -> Result<Vec<f64>> {
        let places = positions(&self.ticks, &self.ticks)?;
        let (origin, step) = (places[0].0, places[1].0 - places[0].0);
        let count = |length: i128| (length / step) as f64 + (length % step) as f64 / step as f64;
        let lengths = nanoseconds_to(times, &self.ticks, origin)?.into_iter();
        Ok(lengths.map(|it| it.map_or(f64::NAN, count)).collect())
    }

    /// The first instants of written dates.
    fn read_dates(&self, texts: &[String]) -> Result<Coord> {
        let calendar = calendar(&self.ticks)?;
        let instant = |text: &String| {
            let span = Date::parse(text).and_then(|date| date.span(calendar));
            let refusal =
                || error!(Invalid, "{text:?} is no date in the {} calendar", calendar.name());
            Ok(Some(*span.ok_or_else(refusal)?.start()))
        };
        express(&texts.iter().map(instant).collect::<Result<Vec<_>>>()?, &self.ticks)
    }

    /// Coordinates one after another. Times in different units are counted in the finest of them, or
    /// in a finer one if that cannot hold them all.
    pub fn join(pieces: &[Coord]) -> Result<Coord> {
        let mut known = Attrs::new();
        let with_units = pieces.iter().find(|it| it.attrs.contains_key("units"));
        known.extend(with_units.into_iter().flat_map(|it| it.attrs.clone()));
        known.extend(
            pieces
                .iter()
                .find_map(|it| Some(("positive".into(), it.attrs.get("positive")?.clone()))),
        );
        let scale = Self::of(&known);
        let pieces = pieces.iter().map(|piece| scale.admit(piece)).collect::<Result<Vec<_>>>();
        let pieces = pieces.map_err(|cause| error!(Invalid, "a later array's {cause}"))?;
        let is_alike = pieces.iter().all(|it| super::is_alike(it, &pieces[0]));
        let finest = pieces.iter().min_by_key(|it| time_units(it).ok().map(|units| units.step));
        let none = CoordValues::Numbers(DType::Int64, <_>::default());
        let start = finest.filter(|_| !is_alike).map(|it| Coord { values: none, ..it.clone() });
        chain(&Vec::from_iter(start.iter().chain(&pieces))).map_err(|(_, cause)| cause)
    }
}

/// The units of time that a quantity may count, with their nanoseconds.
fn possible_units(attrs: &Attrs) -> Vec<(&str, i128)> {
    match text(attrs, "units") {
        Some(units) => Vec::from_iter(TimeUnits::elapsed(units).map(|it| (units.trim(), it.step))),
        None => lengths(text(attrs, POSSIBLE_UNITS).unwrap_or_default()).collect(),
    }
}

fn lengths(units: &str) -> impl Iterator<Item = (&str, i128)> {
    units.split_whitespace().filter_map(|name| Some((name, TimeUnits::elapsed(name)?.step)))
}

/// The length to each time that is not missing, from an instant in the calendar of `like`.
pub fn nanoseconds_to(times: &Coord, like: &Coord, origin: i128) -> Result<Vec<Option<i128>>> {
    let mut present = positions(&without_gaps(times)?, like)?.into_iter();
    let next = |count: Option<_>| count.and_then(|_| present.next()).map(|(at, _)| at - origin);
    Ok(counts(times)?.into_iter().map(next).collect())
}
