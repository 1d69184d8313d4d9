//! What later parts of an array have said of themselves, where the array's own labels are silent.
//!
//! An array with no units takes cells in any. Once it has taken some in pascals, it must refuse
//! hectopascals. Its attributes cannot record that, since the units of its first cells are still
//! unknown, so the record is an attribute that users never see. It also has the grid mapping,
//! which a file keeps in a variable of its own.

mod fate;
mod sequence;
mod sources;
mod unkept;

use std::collections::BTreeMap;

use halocline_core::{Attrs, Coord, CoordValues, DType, Labels, Result};
use serde::{Deserialize, Serialize};

pub use self::fate::{Fate, Fates, Order};
pub(super) use self::{sources::Sources, unkept::Unkept};
use super::Labelled;
use crate::cf::{self, Meaning, Rounding, Span};

/// The labels of a variable and of its coordinates that only later parts of an array had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterMeanings {
    variable: Meaning,
    coords: BTreeMap<String, Meaning>,
    /// The times that came as float32, of each coordinate that now has another type.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    rounded: BTreeMap<String, Rounding>,
    /// The times that came as float64, of each coordinate that now writes them in another way. They
    /// are kept apart, since they are far less uncertain.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    rewritten: BTreeMap<String, Rounding>,
    #[serde(default, skip_serializing_if = "Unkept::is_empty")]
    pub(super) unkept: Unkept,
    /// The files that made the array or were appended, or in a new part, those that it comes from.
    #[serde(default, skip_serializing_if = "Sources::is_empty")]
    pub(super) sources: Sources,
}

impl LaterMeanings {
    /// The record in an array's stored attributes, which is empty if they have none.
    pub fn read(attrs: &Attrs) -> Self {
        let record = attrs.get(Labels::LATER_MEANINGS);
        record.and_then(|record| Self::deserialize(record).ok()).unwrap_or_default()
    }

    /// Stores the record, unless it is empty.
    pub fn write(&self, attrs: &mut Attrs) {
        if *self != Self::default() {
            let record = serde_json::to_value(self).expect("a meaning is text");
            attrs.insert(Labels::LATER_MEANINGS.into(), record);
        }
    }

    /// Whether some labels have a grid mapping, as a coordinate or in their record.
    pub fn is_mapped(labels: &Labels) -> bool {
        let meaning = Self::read(&labels.attrs).of_variable(Meaning::of_labels(None, labels));
        meaning.only_mappings() != Meaning::default()
    }

    /// All that is known of a variable, given what its own labels say.
    pub(super) fn of_variable(&self, mut own: Meaning) -> Meaning {
        own.complete(&self.variable);
        own
    }

    /// All that is known of a coordinate.
    pub(super) fn of_coord(&self, coord: &Coord) -> Meaning {
        let mut meaning = Meaning::of_joined(coord);
        if let Some(later) = self.coords.get(&coord.name) {
            meaning.complete(later);
        }
        meaning
    }

    /// Records what a part says of the variable, beyond what the array itself does.
    pub fn note_variable(&mut self, part: Meaning, array: &Meaning) {
        self.variable.complete(&part.beyond(array));
    }

    /// Records what a part says of one of the array's coordinates, beyond what that does itself.
    pub(super) fn note_coord(&mut self, part: Meaning, coord: &Coord) {
        let news = part.beyond(&Meaning::of_coord(coord));
        if news != Meaning::default() {
            self.coords.entry(coord.name.clone()).or_default().complete(&news);
        }
    }

    /// Records what the `joined` coordinates no longer show, once `new` is appended along `dim`.
    pub fn note_append(&mut self, array: Labelled, new: Labelled, dim: &str, joined: &[Coord]) {
        self.note_rounding(&array.labels.coords, joined);
        self.note_rounding(&new.labels.coords, joined);
        self.unkept.add(Unkept::of(array, new, dim), dim);
    }

    /// Records the files of an append along `dim`, whose steps no key tells apart. Unless it
    /// `may_repeat` them, it refuses any that were appended before.
    pub fn note_files(&mut self, new: &Self, dim: &str, may_repeat: bool) -> Result<()> {
        if !may_repeat {
            self.sources.check(&new.sources, dim)?;
        }
        self.sources.add(&new.sources, dim);
        Ok(())
    }

    /// The part that still guards an array once a job has replaced it.
    #[must_use]
    pub fn after_job(&self, fates: &Fates) -> Self {
        Self {
            variable: self.variable.clone().only_mappings(),
            unkept: self.unkept.after_job(fates),
            sources: self.sources.after_job(fates),
            ..Self::default()
        }
    }

    /// Records what the file of a region that covers the whole array says of its steps.
    pub fn note_replacement(&mut self, new: &Self) {
        self.unkept.replace_times(&new.unkept);
    }

    /// Whether it says nothing of the cells.
    pub(super) fn is_silent(&self) -> bool {
        Self { sources: Sources::default(), ..self.clone() } == Self::default()
    }

    /// Records some dates along `dim` that are not kept as coordinates.
    pub(crate) fn note_dates(&mut self, dates: &[Coord], dim: &str, are_steps: bool) {
        self.unkept.add(Unkept::of_unlisted(&Vec::from_iter(dates), dim, are_steps), dim);
    }

    /// Records how a part's times were rounded, if the joined coordinate no longer shows that.
    pub(super) fn note_rounding(&mut self, part: &[Coord], joined: &[Coord]) {
        for coord in joined {
            let Some(own) = part.iter().find(|own| own.name == coord.name) else { continue };
            let is_single =
                |it: &Coord| matches!(it.values, CoordValues::Numbers(DType::Float32, _));
            let record = match (is_single(own), is_single(coord)) {
                (true, false) => &mut self.rounded,
                (false, false) if !cf::is_written_alike(own, coord) => &mut self.rewritten,
                _ => continue,
            };
            Rounding::of(own, coord).into_iter().for_each(|it| add(record, &coord.name, it));
        }
    }

    /// Takes over what another record says of rounded times.
    pub(super) fn take_rounding(&mut self, other: &Self) {
        other.rounded.iter().for_each(|(name, &it)| add(&mut self.rounded, name, it));
        other.rewritten.iter().for_each(|(name, &it)| add(&mut self.rewritten, name, it));
    }

    /// As [`cf::spans`], with the uncertainty that each label came with.
    pub(super) fn spans(&self, coord: &Coord, like: &Coord) -> Result<Vec<Span>> {
        let mut spans = cf::spans(coord, like)?;
        for rounding in [&self.rewritten, &self.rounded].iter().filter_map(|it| it.get(&coord.name))
        {
            spans.iter_mut().for_each(|span| rounding.widen(span));
        }
        Ok(spans)
    }

    /// Takes each label that it lacks from an earlier record.
    pub(super) fn complete(&mut self, earlier: &Self) {
        self.variable.complete(&earlier.variable);
        for (name, meaning) in &earlier.coords {
            self.coords.entry(name.clone()).or_default().complete(meaning);
        }
    }
}

fn add(record: &mut BTreeMap<String, Rounding>, name: &str, more: Rounding) {
    record.entry(name.into()).and_modify(|it| *it = it.and(more)).or_insert(more);
}
