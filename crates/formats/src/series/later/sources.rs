//! The files that have made an array or been appended to it, where no label tells its steps apart.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Result, ensure, limits};
use serde::{Deserialize, Serialize};

use super::Fates;

/// The hexadecimal digits of one file's mark.
const DIGITS: usize = 16;

/// In place of a dimension, for the files of one import. Those that made an array would be a repeat
/// along any.
const IMPORT: &str = "";

/// For each dimension, the marks of its files as one text, from the earliest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sources(BTreeMap<String, String>);

impl Sources {
    /// Those of one part, given a hash of each file's place and state.
    pub fn of(marks: &[u64]) -> Self {
        let last = &marks[marks.len().saturating_sub(limits::APPENDED_FILES)..];
        Self(
            [(IMPORT.into(), last.iter().map(|mark| format!("{mark:0DIGITS$x}")).collect())].into(),
        )
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn all(&self) -> impl Iterator<Item = &[u8]> {
        self.0.values().flat_map(|marks| marks.as_bytes().chunks(DIGITS))
    }

    /// Adds the files of the import that restores an array with this record.
    pub fn restored_from(&mut self, export: &Self) {
        self.add(export, IMPORT);
    }

    /// Those whose steps are all still there once a job has replaced the array.
    pub fn after_job(&self, fates: &Fates) -> Self {
        let follow = |(dim, marks): (&String, &String)| {
            let dim = match dim.as_str() {
                IMPORT => fates.values().all(|it| it.is_uncut()).then_some(dim)?,
                _ => &fates.get(dim).filter(|it| it.is_uncut())?.dim,
            };
            Some((dim.clone(), marks.clone()))
        };
        Self(self.0.iter().filter_map(follow).collect())
    }

    /// Refuses a part that has a file which made the array, or was appended along `dim` before.
    pub fn check(&self, new: &Self, dim: &str) -> Result<()> {
        let own = BTreeSet::from_iter(new.all());
        let earlier = [IMPORT, dim].into_iter().filter_map(|dim| self.0.get(dim));
        let earlier = earlier.flat_map(|marks| marks.as_bytes().chunks(DIGITS));
        let repeats = BTreeSet::from_iter(earlier.filter(|it| own.contains(it)));
        let which = match own.len() {
            1 => "this file".into(),
            _ => format!("{} of these files", repeats.len()),
        };
        ensure!(
            repeats.is_empty(),
            Invalid,
            "to judge by path, size and time of modification, it already has the cells of {which}, \
             so nothing was added; if the cells are new, or are to be appended a second time, import \
             a copy of their file, or give --key none (key in Python and HTTP)"
        );
        Ok(())
    }

    /// Adds those of a part along `dim`, and forgets the earliest if there are too many.
    pub fn add(&mut self, new: &Self, dim: &str) {
        if new.is_empty() {
            return;
        }
        let mut marks = self.0.remove(dim).unwrap_or_default().into_bytes();
        marks.extend(new.all().flatten());
        let start = marks.len().saturating_sub(limits::APPENDED_FILES * DIGITS);
        self.0.insert(dim.into(), String::from_utf8_lossy(&marks[start..]).into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_earliest_files_are_forgotten() {
        let (mut all, most) = (Sources::default(), limits::APPENDED_FILES as u64);
        all.add(&Sources::of(&Vec::from_iter(0..most)), "obs");
        all.add(&Sources::of(&[most]), "obs");
        let is_new = |mark, dim| all.check(&Sources::of(&[mark]), dim).is_ok();
        assert_eq!([0, 1, most, most + 1].map(|it| is_new(it, "obs")), [true, false, false, true]);
        assert!(is_new(1, "station"));
    }
}
