//! Fitting new cells to a stored array: after its end, or over a box of it.

use std::{collections::BTreeMap, ops::Range};

use halocline_core::{
    Coord, CoordValues, Key, Keys, Labels, Region, Result, Schema, ensure, error,
};

use super::{
    LaterMeanings,
    agree::{self, same_values},
    coords::interleave,
    follow,
    key::{
        self,
        repeats::{self, Part},
    },
    lacking,
    later::Unkept,
    order::show,
    room,
};
use crate::{
    cf::{self, ASSUME_SAME, Meaning},
    exact,
    read::hash_of_kept,
};

/// An array, and its own labels.
#[derive(Clone, Copy)]
pub struct Labelled<'a> {
    /// What it is.
    pub schema: &'a Schema,
    /// What describes its cells, and no others.
    pub labels: &'a Labels,
    /// The name of the variable that its cells came from, if that is known.
    pub variable: Option<&'a str>,
    /// The labels that only its later parts had.
    pub later: &'a LaterMeanings,
}

/// An array with new cells after its end.
pub struct Appended {
    /// What it is.
    pub schema: Schema,
    /// What describes all its cells.
    pub labels: Labels,
    /// Where the new cells are in it.
    pub written: Region,
    /// The key of the dimension, if it has one.
    pub key: Option<Key>,
}

impl<'a> Labelled<'a> {
    /// Refuses new cells that measure something else than the array's do, or at another level or
    /// place. `dim` is the dimension of an append.
    pub fn check_meaning(self, new: Labelled, dim: Option<&str>) -> Result<()> {
        self.check_alike(new)?;
        let unfit = |cause| error!(Invalid, "the new part does not fit: {cause}");
        let [own, due] = [new, self].map(|it| it.later.of_variable(it.meaning()));
        own.check_variable(&due).map_err(unfit)?;
        self.check_left_out(&own).and_then(|()| new.check_left_out(&due)).map_err(unfit)?;
        if let Some(dim) = dim {
            self.later.unkept.check_places(&Unkept::of(self, new, dim), dim).map_err(unfit)?;
        }
        for due in &self.labels.coords {
            let Some(own) = new.counterpart(due, self) else { continue };
            new.later
                .of_coord(own)
                .check_coord(&own.name, &self.later.of_coord(due))
                .map_err(unfit)?;
            let is_along = |coord: &Coord| dim.is_some_and(|dim| coord.dims == [dim]);
            if is_along(due) && own.dims.is_empty() && agree::is_constant(due) {
                agree::check_may_vary(due, own).map_err(unfit)?;
            }
            if !due.dims.is_empty() || agree::all_equal(own, due) {
                continue;
            }
            match dim {
                // The dimension's own coordinate is meant to change.
                Some(dim) if own.name == dim => {}
                Some(_) if own.dims.is_empty() || is_along(own) => {
                    agree::check_may_vary(due, own).map_err(unfit)?;
                }
                _ => return Err(unfit(agree::moved(due, own))),
            }
        }
        Ok(())
    }

    /// The labels that only later parts of the array had, once `new` is one of them. If the user has
    /// vouched for a contradiction, the new label is the one that is kept.
    pub fn later_meanings(self, new: Labelled) -> LaterMeanings {
        let mut later = LaterMeanings::default();
        later.note_variable(new.later.of_variable(new.meaning()), &self.meaning());
        for coord in &self.labels.coords {
            if let Some(own) = new.counterpart(coord, self) {
                later.note_coord(new.later.of_coord(own), coord);
            }
        }
        later.complete(self.later);
        later.unkept = self.later.unkept.clone();
        later.sources = self.later.sources.clone();
        later.take_rounding(self.later);
        later.take_rounding(new.later);
        later
    }

    /// Refuses a coordinate that differs from one which the other side had no room for.
    fn check_left_out(self, other: &Meaning) -> Result<()> {
        for coord in &self.labels.coords {
            let Some(due) = other.grid_hash(&coord.name) else { continue };
            let shape = coord.project(self.schema, &self.schema.region)?.shape();
            ensure!(
                hash_of_kept(coord, &shape).is_some_and(|own| exact::agree(&own, due)),
                Invalid,
                "its coordinate {:?} has other values; store it as another array, {ASSUME_SAME}",
                coord.name
            );
        }
        Ok(())
    }

    pub(super) fn meaning(self) -> Meaning {
        Meaning::of_labels(self.variable, self.labels)
    }

    fn part(self) -> Part<'a> {
        Part { schema: self.schema, coords: &self.labels.coords, later: self.later }
    }

    /// Adds to `keys` one that comes without an append, unless some of the array's steps share it.
    pub fn declare(self, key: Key, keys: &mut Keys) -> Result<()> {
        if keys.0.values().any(|known| *known == key) {
            return Ok(());
        }
        self.labels.encode(self.schema)?;
        let coords = &self.labels.coords;
        let dim = key::dim(&key, coords, self.schema);
        if let Some(repeat) = repeats::find(&[self.part()], &key::coords(&key, coords, dim)?, dim)?
        {
            return Err(follow::refusal(repeat, &key::remedy(coords, dim)));
        }
        keys.0.insert(dim.into(), key);
        Ok(())
    }

    /// The array with `new` after its end on `dim`, whose key is found if none is known yet. With
    /// `assume_same`, labels along `dim` that `new` lacks are missing for its steps.
    pub fn append(
        self,
        new: Labelled,
        dim: &str,
        key: Option<Key>,
        assume_same: bool,
    ) -> Result<Appended> {
        self.check_alike(new)?;
        let old = Labelled { labels: &self.ready_to_join(dim)?, ..self };
        old.join(Labelled { labels: &new.turned_like(old)?, ..new }, dim, key, assume_same)
    }

    /// Its labels, with those that belong to its only step on `dim` lying along it.
    fn ready_to_join(self, dim: &str) -> Result<Labels> {
        let mut labels = self.labels.clone();
        if self.part().steps(dim)? == 1 {
            cf::spread_valid_times(&mut labels.coords, dim);
        }
        Ok(labels)
    }

    /// Does [`Self::append`] for parts whose coordinates lie alike.
    fn join(
        self,
        new: Labelled,
        dim: &str,
        key: Option<Key>,
        assume_same: bool,
    ) -> Result<Appended> {
        let (axis, mut schema) = (self.schema.axis(dim)?, self.schema.clone());
        let (has, gets) = (self.schema.region.shape(), new.schema.region.shape());
        for other in (0..has.len()).filter(|&other| other != axis) {
            let (name, has, gets) = (&schema.dims[other], has[other], gets[other]);
            ensure!(gets == has, Invalid, "the new {name:?} has {gets} cells, not {has}");
        }
        let end = schema.region.0[axis].end;
        let written = schema.region.with(axis, end..end + gets[axis]);
        schema.region.0[axis].end += gets[axis];
        Schema::new(
            schema.dims.clone(),
            schema.dtype,
            &schema.region.shape(),
            schema.chunks.clone(),
        )?;

        let steps = [has[axis], gets[axis]].map(|steps| steps as usize);
        let times = key::times(&self.labels.coords, dim);
        let is_needed = |name: &String| match &key {
            Some(key) => name == dim || key.labels.contains(name),
            None => name == dim || times.iter().any(|time| time.name == *name),
        };
        let extend = |coord: &Coord| {
            let name = &coord.name;
            let spread;
            let coord = if new.varies(coord, dim) {
                spread = interleave(coord.clone(), self.schema, &steps[..1], dim)?;
                &spread
            } else {
                coord
            };
            if !coord.dims.iter().any(|own| own == dim) {
                return new.check_agrees(coord, self).map(|()| coord.clone());
            }
            let more = match new.coord(name) {
                Some(more) if more.dims == coord.dims => more.clone(),
                Some(more) if more.dims.is_empty() && coord.dims == [dim] => {
                    interleave(more.clone(), new.schema, &steps[1..], dim)?
                }
                None if !is_needed(name) => {
                    let refusal = || lacking::refusal(&lacking::coordinate(name));
                    ensure!(assume_same, Invalid, "the new part does not fit: {}", refusal());
                    let count = coord.project(new.schema, &new.schema.region)?.cells();
                    lacking::missing(coord, count as usize)
                }
                _ => {
                    return Err(error!(
                        Invalid,
                        "the new cells need a coordinate {name:?} on {:?}", coord.dims
                    ));
                }
            };
            let blame = |cause| error!(Invalid, "the new coordinate {name:?}: {cause}");
            let chained = cf::chain(&[coord, &more]).map_err(|(_, cause)| blame(cause))?;
            interleave(chained, self.schema, &steps, dim)
        };
        // A grid that grows is too large for the whole if it was for a part.
        let mut attrs = self.labels.attrs.clone();
        let is_lost = |coord: &&Coord| {
            coord.dims.iter().any(|own| own == dim)
                && new.coord(&coord.name).is_none()
                && room::left_out(&new.labels.attrs).any(|name| name == coord.name)
        };
        let (lost, kept): (Vec<_>, Vec<_>) = self.labels.coords.iter().partition(is_lost);
        lost.iter().for_each(|coord| room::note_left_out(&mut attrs, &coord.name));
        let coords: Vec<_> = kept.into_iter().map(extend).collect::<Result<_>>()?;
        let key = match key {
            None if !new.is_bare() => key::find(&self.labels.coords, &coords, dim)?,
            key => key,
        };
        follow::check(&[self.part(), new.part()], &coords, dim, key.as_ref())?;
        if key.is_none() {
            self.later.unkept.check_dates(&Unkept::of(self, new, dim))?;
        }
        let mut labels = Labels { attrs, coords };
        room::make_room(&mut labels, dim);
        Ok(Appended { schema, labels, written, key })
    }

    /// The box that `new` replaces. It is found by label on each dimension that `given` leaves out.
    pub fn region(
        self,
        new: Labelled,
        given: &BTreeMap<String, Range<u64>>,
        keys: &Keys,
    ) -> Result<Region> {
        self.check_alike(new)?;
        let labels = new.turned_like(self)?;
        let new = Labelled { labels: &labels, ..new };
        given.keys().try_for_each(|dim| self.schema.axis(dim).map(drop))?;
        let place = |(axis, dim): (usize, &String)| {
            let (has, gets) = (self.schema.region.len(axis), new.schema.region.len(axis));
            let coords = &self.labels.coords;
            let indexes =
                cf::index(coords, dim).map_or_else(|| cf::clocks(coords, dim), |it| vec![it]);
            let known =
                given.get(dim).cloned().or_else(|| self.find_by(keys.0.get(dim)?, new, dim));
            let mut pairs =
                indexes.into_iter().filter_map(|all| Some((all, new.coord(&all.name)?)));
            let Range { start, end } = match (known, pairs.next_back()) {
                (Some(range), _) => range,
                (None, Some((all, some))) if !same_values(all, some) => {
                    // Of several times, any that tells the steps apart will do.
                    pairs.fold(find(all, some, self.later), |found, (all, some)| {
                        found.or_else(|_| find(all, some, self.later))
                    })?
                }
                _ if gets == has => 0..has,
                _ => {
                    return Err(error!(
                        Invalid,
                        "{dim:?} has no coordinate to find the new cells by; give its range of indices"
                    ));
                }
            };
            ensure!(
                end <= has,
                Invalid,
                "the region ends at {end} on {dim:?}, which has {has} cells; append the rest"
            );
            ensure!(
                end.checked_sub(start) == Some(gets),
                Invalid,
                "the new {dim:?} has {gets} cells, and the region is {start}:{end}"
            );
            Ok(start..end)
        };
        let indices = self.schema.dims.iter().enumerate().map(place).collect::<Result<Region>>()?;
        let replaced =
            Schema { region: indices.plus(&self.schema.region.start()), ..self.schema.clone() };
        let there = self.labels.select(&self.schema.region, &replaced)?;
        there.coords.iter().try_for_each(|coord| new.check_agrees(coord, self))?;
        Ok(replaced.region)
    }

    /// Where the new steps stand among the array's, by a key that the user has given.
    fn find_by(self, key: &Key, new: Labelled, dim: &str) -> Option<Range<u64>> {
        let mut coords =
            key::coords(key, &self.labels.coords, dim).ok().filter(|_| key.is_given)?;
        coords.retain(|it| !it.dims.is_empty() && new.coord(&it.name).is_some());
        coords.first()?;
        let rows = repeats::rows(&[self.part(), new.part()], &coords, dim).ok()?;
        run(&rows[0], &rows[1], Vec::eq)
    }

    pub(super) fn coord(&self, name: &str) -> Option<&Coord> {
        self.labels.coords.iter().find(|coord| coord.name == name)
    }

    fn check_alike(self, new: Labelled) -> Result<()> {
        let (has, gets) = (self.schema, new.schema);
        ensure!(
            has.dropped == 0,
            Invalid,
            "a selection dropped one of its dimensions; select a range, which keeps it"
        );
        let (dims, due) = (gets.dims.join(", "), has.dims.join(", "));
        ensure!(gets.dims == has.dims, Invalid, "the new dimensions are ({dims}), not ({due})");
        let (dtype, due) = (gets.dtype, has.dtype);
        let may_lack_times = dtype.is_float()
            && !due.is_float()
            && cf::Scale::of(&self.labels.attrs).step().is_some();
        let more = ". Integers have no missing time, so if one is missing, store the array itself again with astype(\"float64\")";
        let more = if may_lack_times { more } else { "" };
        ensure!(
            dtype == due,
            Invalid,
            "the new cells are {dtype}, not {due}; convert them first{more}"
        );
        new.labels.encode(gets).map(drop)
    }

    /// Its labels, with each coordinate's dimensions as the array's own has them: in that order, and
    /// with or without those of a single cell. Scalars have rules of their own.
    fn turned_like(self, array: Labelled) -> Result<Labels> {
        let is_single = |dim: &&String| self.part().steps(dim).is_ok_and(|steps| steps == 1);
        let turn = |own: &Coord| match array.coord(&own.name) {
            Some(due) if own.dims.iter().any(|dim| due.dims.contains(dim)) => {
                let long = own.dims.iter().filter(|dim| !is_single(dim));
                let dims = long.chain(due.dims.iter().filter(is_single)).cloned().collect();
                agree::transposed(&Coord { dims, ..own.clone() }, self.schema, &due.dims)
            }
            _ => Ok(own.clone()),
        };
        let coords = self.labels.coords.iter().map(turn).collect::<Result<_>>()?;
        Ok(Labels { attrs: self.labels.attrs.clone(), coords })
    }

    /// Its coordinate that stands for one of the array's: by name, or else by `standard_name`.
    pub(super) fn counterpart(&self, due: &Coord, array: Labelled) -> Option<&Coord> {
        self.coord(&due.name).or_else(|| {
            let kind = cf::text(&due.attrs, "standard_name")?;
            let mut unmatched =
                self.labels.coords.iter().filter(|it| array.coord(&it.name).is_none());
            unmatched.find(|own| {
                own.dims == due.dims && cf::text(&own.attrs, "standard_name") == Some(kind)
            })
        })
    }

    /// Whether a scalar coordinate does not describe these cells, and so must come to lie along `dim`.
    fn varies(self, scalar: &Coord, dim: &str) -> bool {
        let differs =
            |own: &Coord| own.dims == [dim] || own.dims.is_empty() && !same_values(scalar, own);
        scalar.dims.is_empty() && self.coord(&scalar.name).is_some_and(differs)
    }

    /// Refuses to differ from a coordinate of the grid. One that is left out cannot differ.
    fn check_agrees(self, due: &Coord, array: Labelled) -> Result<()> {
        let own = self.counterpart(due, array).filter(|_| !due.dims.is_empty());
        let Some(own) = own else { return Ok(()) };
        let (name, dims, others) = (&own.name, own.dims.join(", "), due.dims.join(", "));
        ensure!(
            own.dims.is_empty() || own.dims == due.dims,
            Invalid,
            "the new coordinate {name:?} lies along ({dims}), not ({others}); correct or drop it"
        );
        let agrees =
            if own.dims.is_empty() { agree::all_equal(due, own) } else { agree::fits(due, own) };
        let was_rounded = || match (array.later.spans(due, due), cf::spans(own, due)) {
            (Ok(due), Ok(own)) => {
                due.len() == own.len() && due.iter().zip(own).all(|(due, own)| due.meets(own))
            }
            _ => false,
        };
        ensure!(
            agrees || cf::counts_time(due) && was_rounded(),
            Invalid,
            "the new coordinate {name:?} has other values than the array's; \
             put the cells on the array's grid, or store them as another array"
        );
        Ok(())
    }
}

/// Where `some` stands among `all`, if it starts in only one place there.
fn run<T>(all: &[T], some: &[T], same: impl Fn(&T, &T) -> bool) -> Option<Range<u64>> {
    let mut starts = (0..all.len()).filter(|&start| same(&all[start], &some[0]));
    let start = starts.next().filter(|_| starts.next().is_none())?;
    let mut pairs = all.get(start..start + some.len())?.iter().zip(some);
    pairs.all(|(due, own)| same(due, own)).then_some(start as u64..(start + some.len()) as u64)
}

/// Where the values of `some` stand, side by side, among `all`.
fn find(all: &Coord, some: &Coord, later: &LaterMeanings) -> Result<Range<u64>> {
    let found = match (&all.values, &some.values) {
        (CoordValues::Text(all), CoordValues::Text(some)) => run(all, some, String::eq),
        _ => {
            let blame = |cause| error!(Invalid, "cannot search coordinate {:?}: {cause}", all.name);
            let (all, some) =
                (later.spans(all, all).map_err(blame)?, cf::spans(some, all).map_err(blame)?);
            run(&all, &some, |due, own| due.meets(*own))
        }
    };
    found.ok_or_else(|| {
        let first = show(some, 0).unwrap_or_else(|_| format!("the first {:?}", some.name));
        error!(
            Invalid,
            "it does not have the new labels once and side by side, from {first} on; \
             append those that are new, and write those that lie apart one at a time"
        )
    })
}
