//! What the parts of an array have said in coordinates that it lacks.
//!
//! The array cannot take those, since they are unknown for its first cells, or since its files did
//! not list them. But the parts that come after must not contradict them.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Coord, CoordValues, DType, Digest, Result, ensure, limits};
use serde::{Deserialize, Serialize};

use super::{
    fate::{Fates, Order},
    sequence::{Instant, Sequence},
};
use crate::{
    cf::{self, ASSUME_SAME, NOT_A_TIME, Rounding, SECOND, Ticks, UnsureDate},
    exact,
    numbers::{cast, cells},
    series::{Labelled, agree},
};

/// Where years of two digits wrap. A wrong choice only refuses parts that lie on both sides of it.
const CENTURY_STARTS: i64 = 50;

/// The most days in a record. Past that, only their span is known.
const DAYS: usize = 1 << 15;

/// In place of a hash, once a job has moved the cells that it labelled.
const UNKNOWN: &str = "unknown";

/// Days start this many seconds early, so that a midnight which was rounded down stays in its own.
const DAY_STARTS_EARLY: i64 = 600;

/// A record of coordinates that were not kept. Its size is bounded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unkept {
    /// The hash of each level, place or coordinate of the grid.
    places: BTreeMap<String, String>,
    /// The earliest and the latest date along each dimension, or of each `dim/name` if it has several.
    /// Dates that can be read in several ways have an entry for each way, with `?0` and so on added.
    dates: BTreeMap<String, [Instant; 2]>,
    /// The days of those `dates` that may come in any order, as those of stations do.
    #[serde(default)]
    days: BTreeMap<String, BTreeSet<i64>>,
    /// All of those `dates` that are the time of the cells.
    #[serde(default)]
    times: BTreeMap<String, Sequence>,
}

/// One way to read the dates of a coordinate.
struct Reading {
    /// Its entry in a record.
    name: String,
    dates: Vec<Option<Instant>>,
    /// The most milliseconds by which float32 has moved one.
    slack: u64,
}

impl Unkept {
    /// What `new` has and the array lacks, when it is appended along `dim`.
    pub fn of(array: Labelled, new: Labelled, dim: &str) -> Self {
        let (has, coords) = (&array.labels.coords, &new.labels.coords);
        let places = coords.iter().filter(|own| {
            has.iter().all(|it| it.name != own.name)
                && own.name != dim
                && own.dims.iter().all(|it| it != dim)
                && (own.dims == [own.name.as_str()] || own.dims.is_empty() && agree::is_place(own))
        });
        let mut own = new.later.unkept.for_joining(dim);
        if cf::index(has, dim).is_none() && cf::clocks(has, dim).is_empty() {
            own.add(Self::of_spans(&readings(&cf::clocks(coords, dim), dim)), dim);
        } else {
            own = Self { times: own.times, ..Self::default() };
        }
        Self { places: places.map(|own| (own.name.clone(), hash(own))).collect(), ..own }
    }

    fn of_spans(readings: &[Reading]) -> Self {
        let span = |Reading { name, dates, .. }: &Reading| {
            let dates = dates.iter().flatten().copied();
            Some((name.clone(), [dates.clone().min()?, dates.max()?]))
        };
        Self { dates: readings.iter().filter_map(span).collect(), ..Self::default() }
    }

    /// That of a file's unlisted dates along `dim`, which may be known to be those of its steps.
    pub fn of_unlisted(clocks: &[&Coord], dim: &str, are_steps: bool) -> Self {
        let readings = readings(clocks, dim);
        let mut record = Self::of_spans(&readings);
        for Reading { name, dates, slack } in readings {
            if are_steps {
                let all = dates.into_iter().map(|date| Sequence::of(date, slack));
                record.times.insert(name, all.fold(Sequence::EMPTY, Sequence::then));
            } else {
                // An unsure date's rank is a day already.
                let day = |(whole, _): Instant| match name.contains('?') {
                    true => whole,
                    false => (whole + DAY_STARTS_EARLY).div_euclid(24 * 3600),
                };
                let days = dates.into_iter().flatten().map(day).collect();
                record.days.insert(name, days);
            }
        }
        record
    }

    /// What a part that follows others along `dim` must be compared by.
    pub fn for_joining(&self, dim: &str) -> Self {
        let mut own = Self { places: BTreeMap::new(), ..self.clone() };
        own.dates.retain(|name, _| lies_along(name, dim));
        own.days.retain(|name, _| lies_along(name, dim));
        own
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Refuses a part along `dim` that lies elsewhere than an earlier one, or at other times.
    pub fn check_places(&self, new: &Self, dim: &str) -> Result<()> {
        for (name, own) in new.times.iter().filter(|it| !lies_along(it.0, dim)) {
            // Some earlier steps may have come without dates.
            let Some(due) = self.times.get(name).filter(|due| due.len == own.len) else { continue };
            let (agrees, other) = (due.agrees(own), dim_of(name));
            ensure!(
                agrees.is_some(),
                Invalid,
                "it may have other dates along {other:?}, which cannot be told since a job has moved \
                 the array's steps, or since too many are rounded to float32; store it as another \
                 array, {ASSUME_SAME}"
            );
            ensure!(
                agrees == Some(true),
                Invalid,
                "it has other dates along {other:?}; store it as another array, {ASSUME_SAME}"
            );
        }
        for (name, own) in &new.places {
            ensure!(
                self.places.get(name).is_none_or(|due| due != UNKNOWN),
                Invalid,
                "its coordinate {name:?} cannot be compared with an earlier part's, since a job has \
                 moved the array's cells; store it as another array, {ASSUME_SAME}"
            );
            ensure!(
                self.places.get(name).is_none_or(|due| exact::agree(own, due)),
                Invalid,
                "its coordinate {name:?} has other values than an earlier part's; store it as \
                 another array, {ASSUME_SAME}"
            );
        }
        Ok(())
    }

    /// Refuses a part whose dates reach into those of the earlier ones.
    pub fn check_dates(&self, new: &Self) -> Result<()> {
        let is_apart = |(name, [first, last]): (&String, &[Instant; 2])| {
            let days = self.days.get(name).zip(new.days.get(name));
            self.dates.get(name).is_none_or(|[from, to]| last < from || first > to)
                || days.is_some_and(|(old, new)| old.is_disjoint(new))
        };
        for name in new.dates.keys() {
            let ways = new.dates.iter();
            ensure!(
                ways.filter(|it| it.0.split('?').next() == name.split('?').next()).any(is_apart),
                Invalid,
                "it already has cells of these dates, so nothing was added; to replace them, give \
                 their indices as a region. If these are other steps, give --key none \
                 (key in Python and HTTP)"
            );
        }
        Ok(())
    }

    /// What still holds once a job has replaced the array.
    pub fn after_job(&self, fates: &Fates) -> Self {
        let follow = |name: &String| {
            let fate = fates.get(dim_of(name))?;
            Some((format!("{}{}", fate.dim, &name[dim_of(name).len()..]), fate))
        };
        let whole = |name| follow(name).filter(|it| it.1.is_uncut()).map(|it| it.0);
        let place = |(name, hash): (&String, &String)| match fates.get(name) {
            Some(fate) if fate.order == Order::Same => (fate.dim.clone(), hash.clone()),
            Some(fate) => (fate.dim.clone(), UNKNOWN.into()),
            None => (name.clone(), hash.clone()),
        };
        let times = self.times.iter().filter_map(|(name, dates)| {
            let (name, fate) = follow(name)?;
            let dates = match fate.order {
                Order::Same => dates.clone(),
                Order::Reversed => dates.reversed(),
                Order::Other => Sequence::unknown(fate.len),
            };
            Some((name, dates))
        });
        Self {
            places: self.places.iter().map(place).collect(),
            dates: self.dates.iter().filter_map(|it| Some((whole(it.0)?, *it.1))).collect(),
            days: self.days.iter().filter_map(|it| Some((whole(it.0)?, it.1.clone()))).collect(),
            times: times.collect(),
        }
    }

    /// Takes the dates of a region that has replaced every cell.
    pub fn replace_times(&mut self, region: &Self) {
        for (name, own) in &region.times {
            if let Some(due) = self.times.get_mut(name).filter(|due| due.len == own.len) {
                due.clone_from(own);
                self.dates.extend(region.dates.get(name).map(|span| (name.clone(), *span)));
            }
        }
    }

    /// Adds that of a part along `dim`. If the user has vouched for another place, the new one is kept.
    pub fn add(&mut self, mut new: Self, dim: &str) {
        // The grid that this dimension had is no longer the array's.
        self.places.remove(dim);
        for (name, hash) in new.places {
            if self.places.len() < limits::COORDS || self.places.contains_key(&name) {
                self.places.insert(name, hash);
            }
        }
        for (name, own) in new.times {
            if self.times.len() < limits::COORDS || self.times.contains_key(&name) {
                let earlier = self.times.remove(&name).filter(|_| lies_along(&name, dim));
                self.times.insert(name, earlier.unwrap_or(Sequence::EMPTY).then(own));
            }
        }
        for (name, [first, last]) in new.dates {
            let is_first = !self.dates.contains_key(&name);
            if is_first && self.dates.len() >= limits::COORDS {
                continue;
            }
            // Days are of use only if they are those of every part.
            let earlier = self.days.remove(&name).or(is_first.then(BTreeSet::new));
            if let Some((mut days, more)) = earlier.zip(new.days.remove(&name)) {
                days.extend(more);
                if days.len() + self.days.values().map(BTreeSet::len).sum::<usize>() <= DAYS {
                    self.days.insert(name.clone(), days);
                }
            }
            let [from, to] = self.dates.entry(name).or_insert([first, last]);
            (*from, *to) = (first.min(*from), last.max(*to));
        }
    }
}

/// The dimension of an entry in a record.
fn dim_of(name: &str) -> &str {
    name.split(['/', '?']).next().unwrap_or(name)
}

fn lies_along(name: &str, dim: &str) -> bool {
    dim_of(name) == dim
}

/// Each way to read each of a dimension's times.
fn readings(clocks: &[&Coord], dim: &str) -> Vec<Reading> {
    let mut all = Vec::new();
    for time in clocks {
        let name = if clocks.len() == 1 { dim.to_owned() } else { format!("{dim}/{}", time.name) };
        if let (CoordValues::Text(texts), Some(_)) = (&time.values, UnsureDate::all(time)) {
            let ranks = |text: &String| Some(UnsureDate::parse(text)?.ranks(CENTURY_STARTS));
            let ranks = Vec::from_iter(texts.iter().map(ranks));
            all.extend((0..3).map(|way| Reading {
                name: format!("{name}?{way}"),
                dates: ranks.iter().map(|it| it.map(|it| it[way])).collect(),
                slack: 0,
            }));
        } else {
            let is_single = matches!(time.values, CoordValues::Numbers(DType::Float32, _));
            let rounding = is_single.then(|| Rounding::of(time, time)).flatten();
            let slack = rounding.map_or(0, |it| it.millis() + 1);
            all.extend(instants(time).map(|dates| Reading { name, dates, slack }));
        }
    }
    all
}

/// A coordinate's dates, of which some may be missing.
fn instants(time: &Coord) -> Option<Vec<Option<Instant>>> {
    if let CoordValues::Text(texts) = &time.values {
        let (dates, epoch) = (cf::text_dates(texts)?, cf::Date::parse("1970-01-01")?.position()?);
        let split = |it: i128| (it.div_euclid(SECOND) as i64, it.rem_euclid(SECOND) as i64);
        return Some(dates.iter().map(|date| date.map(|it| split(it.0 - epoch.0))).collect());
    }
    let Ticks { unit, counts, .. } = Ticks::of(time)?;
    let tick = if unit == "nanoseconds" { 1 } else { 1000 };
    let second = 1_000_000_000 / tick;
    let split = |count: i64| (count.div_euclid(second), count.rem_euclid(second) * tick);
    Some(counts.into_iter().map(|count| (count != NOT_A_TIME).then(|| split(count))).collect())
}

/// A level of 0.1 is the same level in a float32 file and in a float64 one.
fn hash(coord: &Coord) -> String {
    match &coord.values {
        CoordValues::Text(names) => Digest::of_value(names).to_string(),
        CoordValues::Numbers(dtype, bytes) => {
            let wide = cast(bytes.to_vec(), *dtype, DType::Float64);
            let plain = |x: f64| if x.is_nan() { f32::NAN } else { x as f32 + 0.0 };
            let rounded =
                Digest::of(bytemuck::cast_slice(&Vec::from_iter(cells(&wide).map(plain))));
            exact::join(rounded, exact::hash(*dtype, bytes))
        }
    }
}
