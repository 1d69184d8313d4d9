//! What appended parts have said in coordinates that their array lacks.
//!
//! The array cannot take those, since they are unknown for its first cells. But the parts that come
//! after must not contradict them.

use std::collections::BTreeMap;

use halocline_core::{Coord, CoordValues, DType, Digest, Result, ensure, limits};
use serde::{Deserialize, Serialize};

use crate::{
    cf::{self, ASSUME_SAME, SECOND, Ticks, UnsureDate},
    exact,
    numbers::{cast, cells},
    series::{Labelled, agree},
};

/// Where years of two digits wrap. A wrong choice only refuses parts that lie on both sides of it.
const CENTURY_STARTS: i64 = 50;

/// Seconds since 1970, and nanoseconds.
type Instant = (i64, i64);

/// A record of coordinates that were not kept. It does not grow with them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unkept {
    /// The hash of each level, place or coordinate of the grid.
    places: BTreeMap<String, String>,
    /// The earliest and the latest date along each dimension, or of each `dim/name` if it has several.
    /// Dates that can be read in several ways have an entry for each way, with `?0` and so on added.
    dates: BTreeMap<String, [Instant; 2]>,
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
        let mut dates = BTreeMap::new();
        if cf::index(has, dim).is_none() && cf::clocks(has, dim).is_empty() {
            dates = new.later.unkept.dates.clone();
            dates.retain(|name, _| name.split(['/', '?']).next() == Some(dim));
            dates.extend(Self::of_dates(&cf::clocks(coords, dim), dim).dates);
        }
        Self { places: places.map(|own| (own.name.clone(), hash(own))).collect(), dates }
    }

    /// The range of each of a dimension's times.
    pub fn of_dates(clocks: &[&Coord], dim: &str) -> Self {
        let name = |time: &Coord| match clocks.len() {
            1 => dim.to_owned(),
            _ => format!("{dim}/{}", time.name),
        };
        let dates = clocks.iter().filter_map(|time| Some((name(time), ends(time)?)));
        let unsure = clocks.iter().flat_map(|time| {
            unsure_ends(time).map(|(way, ends)| (format!("{}?{way}", name(time)), ends))
        });
        Self { dates: dates.chain(unsure).collect(), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Refuses a part that lies elsewhere than an earlier one.
    pub fn check_places(&self, new: &Self) -> Result<()> {
        for (name, own) in &new.places {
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
            self.dates.get(name).is_none_or(|[from, to]| last < from || first > to)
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

    /// Adds that of a part along `dim`. If the user has vouched for another place, the new one is kept.
    pub fn add(&mut self, new: Self, dim: &str) {
        // The grid that this dimension had is no longer the array's.
        self.places.remove(dim);
        for (name, hash) in new.places {
            if self.places.len() < limits::COORDS || self.places.contains_key(&name) {
                self.places.insert(name, hash);
            }
        }
        for (name, [first, last]) in new.dates {
            if self.dates.len() < limits::COORDS || self.dates.contains_key(&name) {
                let [from, to] = self.dates.entry(name).or_insert([first, last]);
                (*from, *to) = (first.min(*from), last.max(*to));
            }
        }
    }
}

/// The earliest and the latest of a coordinate's dates.
fn ends(time: &Coord) -> Option<[Instant; 2]> {
    if let CoordValues::Text(texts) = &time.values {
        let (dates, epoch) = (cf::text_dates(texts)?, cf::Date::parse("1970-01-01")?.position()?);
        let since = dates.iter().flatten().map(|date| date.0 - epoch.0);
        let split = |it: i128| (it.div_euclid(SECOND) as i64, it.rem_euclid(SECOND) as i64);
        return Some([since.clone().min()?, since.max()?].map(split));
    }
    let Ticks { unit, counts, .. } = Ticks::of(&cf::without_gaps(time).ok()?)?;
    let tick = if unit == "nanoseconds" { 1 } else { 1000 };
    let second = 1_000_000_000 / tick;
    let ends = [counts.iter().min()?, counts.iter().max()?];
    Some(ends.map(|count| (count.div_euclid(second), count.rem_euclid(second) * tick)))
}

/// The same for each way to read its dates, if there are several.
fn unsure_ends(time: &Coord) -> impl Iterator<Item = (usize, [Instant; 2])> {
    let dates = UnsureDate::all(time).unwrap_or_default();
    let ranks = Vec::from_iter(dates.into_iter().map(|it| it.ranks(CENTURY_STARTS)));
    (0..).map_while(move |way| {
        let ranks = ranks.iter().filter_map(|it| it.get(way).copied());
        Some((way, [ranks.clone().min()?, ranks.max()?]))
    })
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
