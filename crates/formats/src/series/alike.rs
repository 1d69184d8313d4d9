//! Refusing files that do not belong in one series.

use std::collections::BTreeMap;

use halocline_core::{Coord, CoordValues, DType, Digest, Result, ensure, error};
use serde::{Deserialize, Serialize};

use super::{Header, agree, lacking, order::misfit};
use crate::{
    cf::{self, ASSUME_SAME, Meaning, Ticks},
    exact,
    numbers::{cast, cells},
};

/// The most distinct descriptions of one variable that later files are compared with.
const DESCRIPTIONS: usize = 64;

/// A coordinate that all the files must share, without its values.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GridCoord {
    name: String,
    /// Of its values, whatever their type and the bits of their NaNs.
    hash: Digest,
    /// The same once they are rounded to float32, if they are floats other than times.
    rounded: Option<Digest>,
    /// The same with no rounding at all, if they are whole numbers.
    exact: Option<Digest>,
    /// The same of the times that they stand for, whatever their units.
    instants: Option<Digest>,
    is_float32: bool,
    meaning: Meaning,
}

impl GridCoord {
    pub fn of(coord: &Coord) -> Self {
        let (hash, rounded, exact) = match &coord.values {
            CoordValues::Text(names) => (Digest::of_value(&(&coord.dims, names)), None, None),
            CoordValues::Numbers(dtype, bytes) => {
                let wide = cast(bytes.to_vec(), *dtype, DType::Float64);
                let hash = |round: fn(f64) -> f64| {
                    let plain = |x: f64| if x.is_nan() { f64::NAN } else { round(x) + 0.0 };
                    let values = Vec::from_iter(cells(&wide).map(plain));
                    Digest::of_value(&(&coord.dims, Digest::of(bytemuck::cast_slice(&values))))
                };
                let may_round = dtype.is_float() && !cf::counts_time(coord);
                (
                    hash(|x| x),
                    may_round.then(|| hash(|x| f64::from(x as f32))),
                    exact::hash(*dtype, bytes),
                )
            }
        };
        let is_float32 = matches!(coord.values, CoordValues::Numbers(DType::Float32, _));
        Self {
            name: coord.name.clone(),
            hash,
            rounded,
            exact,
            instants: instants(coord),
            is_float32,
            meaning: Meaning::of_coord(coord),
        }
    }

    fn has_times_of(&self, other: &Self) -> bool {
        self.instants.is_some() && self.instants == other.instants
    }

    fn has_other_times(&self, other: &Self) -> bool {
        self.instants.zip(other.instants).is_some_and(|(own, other)| own != other)
    }

    /// A latitude of 50.1 is the same in a float32 file and in a float64 one.
    fn agrees(&self, other: &Self) -> bool {
        let is_rounded = (self.is_float32 || other.is_float32) && self.rounded.is_some();
        match self.exact.zip(other.exact) {
            _ if self.has_times_of(other) => true,
            Some((own, due)) => own == due && self.hash == other.hash,
            None => self.hash == other.hash || is_rounded && self.rounded == other.rounded,
        }
    }
}

fn instants(coord: &Coord) -> Option<Digest> {
    if let Some(Ticks { calendar, unit, counts, .. }) = Ticks::of(coord) {
        // Dates that have nanoseconds are alike in each calendar that has them.
        let calendar = (unit != "nanoseconds").then_some(calendar);
        return Some(Digest::of_value(&(&coord.dims, calendar, counts)));
    }
    let is_duration = cf::counts_time(coord) && !cf::is_time(&coord.attrs);
    let lengths = is_duration.then(|| cf::positions(coord, coord))?.ok()?;
    Some(Digest::of_value(&(&coord.dims, lengths)))
}

/// Refuses files that measure different things, unless the user vouches for them, and files on
/// different grids.
pub fn check(headers: &[Header], dim: &str, assume_same: bool) -> Result<()> {
    if !assume_same {
        check_meanings(headers)?;
        check_places(headers, dim)?;
    }
    let mut grid = BTreeMap::new();
    for header in headers {
        check_shape(header, &headers[0], dim).map_err(misfit(header, &headers[0]))?;
        for own in &header.grid {
            grid.entry(&own.name).or_insert((own, header));
        }
    }
    for header in headers {
        for (&name, &(due, file)) in &grid {
            let cause = match header.grid.iter().find(|own| own.name == *name) {
                Some(own) if !own.agrees(due) || !assume_same && own.has_other_times(due) => {
                    error!(Invalid, "its coordinate {name:?} has other values")
                }
                None if !assume_same => error!(
                    Invalid,
                    "only one has the coordinate {name:?}; add it to the other, {ASSUME_SAME}"
                ),
                _ => continue,
            };
            return Err(misfit(header, file)(cause));
        }
    }
    Ok(())
}

/// Refuses a file that lacks units of the earliest, whose attributes the array takes.
pub fn check_units(headers: &[Header]) -> Result<()> {
    let first = &headers[0];
    for header in headers {
        let refuse = |lacked: &str| Err(misfit(header, first)(lacking::refusal(lacked)));
        if header.meaning.lacks_units_of(&first.meaning) {
            return refuse("units");
        }
        for own in &header.own {
            if let Some(due) = first.own.iter().find(|due| due.name == own.name)
                && Meaning::of_coord(own).lacks_units_of(&Meaning::of_joined(due))
                && !agree::same_values(due, own)
            {
                return refuse(&lacking::units_of(&own.name));
            }
        }
    }
    Ok(())
}

fn check_shape(header: &Header, first: &Header, dim: &str) -> Result<()> {
    let (own, due) = (&header.schema, &first.schema);
    let (dims, others) = (own.dims.join(", "), due.dims.join(", "));
    ensure!(own.dims == due.dims, Invalid, "its dimensions are ({dims}), not ({others})");
    ensure!(header.is_stacked == first.is_stacked, Invalid, "only one has the dimension {dim:?}");
    for (axis, name) in own.dims.iter().enumerate().filter(|(_, name)| *name != dim) {
        let (own, due) = (own.region.len(axis), due.region.len(axis));
        ensure!(own == due, Invalid, "its {name:?} has {own} cells, not {due}");
    }
    Ok(())
}

/// Refuses files whose variables or coordinates measure different things. A file that says little
/// agrees with any other, so each is compared with every distinct description before it.
fn check_meanings(headers: &[Header]) -> Result<()> {
    let mut variables: Vec<&Header> = Vec::new();
    let mut coords: BTreeMap<&str, Vec<(Meaning, &Header)>> = BTreeMap::new();
    for header in headers {
        if variables.iter().all(|seen| seen.meaning != header.meaning) {
            for seen in &variables {
                header.meaning.check_variable(&seen.meaning).map_err(misfit(header, seen))?;
            }
            if variables.len() < DESCRIPTIONS {
                variables.push(header);
            }
        }
        for (name, meaning) in coord_meanings(header) {
            let earlier = coords.entry(name).or_default();
            if earlier.iter().all(|(seen, _)| *seen != meaning) {
                for (seen, file) in earlier.iter().filter(|it| !has_same_times(header, it.1, name))
                {
                    meaning.check_coord(name, seen).map_err(misfit(header, file))?;
                }
                if earlier.len() < DESCRIPTIONS {
                    earlier.push((meaning, header));
                }
            }
        }
    }
    Ok(())
}

fn has_same_times(a: &Header, b: &Header, name: &str) -> bool {
    let [a, b] = [a, b].map(|file| file.grid.iter().find(|it| it.name == name));
    a.zip(b).is_some_and(|(a, b)| a.has_times_of(b))
}

/// The name and the meaning of each of a file's coordinates.
pub fn coord_meanings(header: &Header) -> impl Iterator<Item = (&String, Meaning)> {
    let own = header.own.iter().map(|it| (&it.name, Meaning::of_joined(it)));
    own.chain(header.grid.iter().map(|it| (&it.name, it.meaning.clone())))
}

/// Refuses files whose scalar coordinates put them at different levels or places, or whose unlisted
/// dates put them at different times.
fn check_places(headers: &[Header], dim: &str) -> Result<()> {
    let mut dated = headers.iter().filter(|it| !it.unkept.is_empty());
    if let Some(first) = dated.next() {
        dated.try_for_each(|it| {
            first.unkept.check_places(&it.unkept, dim).map_err(misfit(it, first))
        })?;
    }
    let mut scalars = BTreeMap::new();
    for header in headers {
        for own in header.own.iter().filter(|own| own.dims.is_empty() && own.name != dim) {
            scalars.entry(&own.name).or_insert((own, header));
        }
    }
    for header in headers {
        for own in &header.own {
            if let Some(&(due, file)) = scalars.get(&own.name) {
                agree::check_may_vary(due, own).map_err(misfit(header, file))?;
            }
        }
    }
    Ok(())
}
