//! Making an old version current again, and with a dataset's record its variables.
//!
//! No data moves, because the new version refers to the old one's shards, which are still being
//! kept and repaired.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{
    Result,
    dataset::{array_name, is_record},
    ensure, error,
};

use super::{
    State,
    datasets::{Members, Numbers},
    names::{Entry, Name, missing},
};
use crate::{Ttl, User, Version};

/// The first [rules](super::RULES) under which a record brings its variables back, and under which
/// it is noted where a charge has gone.
const WHOLE_SINCE_RULES: u32 = 4;
/// The first under which a restore by number knows the variables that were restored for it.
const PREPARED_SINCE_RULES: u32 = 5;

/// Who restores, and on what terms.
#[derive(Clone, Copy)]
pub(super) struct Terms<'a> {
    pub user: &'a User,
    pub ttl: Option<Ttl>,
    pub spares_archive: bool,
    pub wall_ms: u64,
}

impl State {
    /// Restores the version that is `asked` for, or else the newest that is not current.
    pub(super) fn restore(
        &mut self,
        name: &str,
        asked: Option<u64>,
        terms: Terms,
    ) -> Result<Version> {
        self.check_owner(terms.user, name)?;
        let mut readable = self.names.get(name).ok_or_else(|| missing(name))?.readable.iter();
        let latest = readable.rfind(|(_, entry)| entry.superseded_ms.is_some());
        let number = asked.or(latest.map(|(&number, _)| number)).ok_or_else(|| {
            error!(Gone, "{name:?} has no replaced or removed version that is still kept")
        })?;
        let old = self.entry(name, Some(number))?;
        let is_past = old.superseded_ms.is_some() || self.has_drifted(name, number);
        ensure!(is_past, Conflict, "{name}@{number} is current already");
        self.check_return(name, number, terms)?;
        if self.rules < WHOLE_SINCE_RULES || !is_record(&self.record(old).schema.dims) {
            let version = self.make_current(name, number, terms);
            let chosen = (self.rules >= WHOLE_SINCE_RULES).then_some(version.number);
            self.amend(name, |name| name.chosen = chosen);
            return Ok(version);
        }

        let (variables, mut returning) = (self.variables_of(name, number), BTreeMap::new());
        let mut is_prepared = false;
        if asked.is_none() && self.current(name).is_none() {
            // A removal takes only the record, but a ttl takes the variables too.
            for array in variables.iter().map(|it| array_name(name, it)) {
                if let (None, Some(last)) = (self.current(&array), self.last_readable(&array)) {
                    self.check_return(&array, last, terms)?;
                    returning.insert(array, last);
                }
            }
        } else {
            let (members, later) = (self.members(name, number), self.overwritten(name, number));
            for variable in &variables {
                let array = array_name(name, variable);
                match self.due(&members, variable, &array, asked.is_some()) {
                    Some(due) => {
                        self.check_return(&array, due, terms)?;
                        is_prepared |= asked.is_some() && self.is_prepared(name, variable, due);
                        returning.insert(array, due);
                    }
                    None if later.contains(variable) => {
                        self.check_chosen(name, number, &array)?;
                        is_prepared |= self.current(&array).is_some();
                    }
                    None => {}
                }
            }
        }
        // Variables that were restored for this record are not those of the one that it replaces.
        if !is_prepared {
            self.note_replaced(name);
        }
        for (array, due) in returning {
            if self.current_number(&array) == Some(due) {
                let is_computed = self.is_under_policy(&self.names[&array].readable[&due]);
                let deadline = self.deadline(terms.user, &array, terms.ttl, is_computed);
                self.amend(&array, |name| name.set_deadline(deadline));
            } else {
                self.make_current(&array, due, terms);
            }
        }
        // What was chosen for this record says nothing of another.
        for array in variables.iter().map(|it| array_name(name, it)) {
            if let Some(variable) = self.names.get_mut(&array) {
                variable.chosen = None;
            }
        }
        let record = self.make_current(name, number, terms);
        self.note_published(name, &variables);
        self.spare_beside_archives(terms.user, name);
        Ok(record)
    }

    /// Whether a user has already restored a variable by itself to the cells that are `due`, which
    /// are not those that the dataset's last write published.
    fn is_prepared(&self, name: &str, variable: &str, due: u64) -> bool {
        let array = &self.names[&array_name(name, variable)];
        let cells = |number: u64| array.readable.get(&number).map(|it| it.cells);
        let published = self.last_readable(name).and_then(|it| self.members(name, it).published);
        let published = published.and_then(|it| *it.get(variable)?).and_then(cells);
        let chosen =
            array.chosen.filter(|&it| Some(it) == self.current_number(&array_name(name, variable)));
        self.rules >= PREPARED_SINCE_RULES
            && chosen
                .and_then(cells)
                .is_some_and(|it| Some(it) == cells(due) && Some(it) != published)
    }

    /// Whether a variable has been written or removed since this record was published.
    fn has_drifted(&self, name: &str, number: u64) -> bool {
        let published = self.members(name, number).published.unwrap_or_default();
        let now = |variable: &String| self.current_number(&array_name(name, variable));
        published.iter().any(|(variable, &then)| then.is_some() && then != now(variable))
    }

    /// The version that a variable is to have, if that is known. A number means what that write
    /// published, and an undo what the next write replaced.
    fn due(
        &self,
        members: &Members,
        variable: &str,
        array: &str,
        is_numbered: bool,
    ) -> Option<u64> {
        let among = |numbers: &Option<Arc<Numbers>>| *numbers.as_ref()?.get(variable)?;
        let (published, replaced) = (among(&members.published), among(&members.replaced));
        let Some(published) = published.filter(|_| is_numbered) else { return replaced };
        // What was published may have expired since, and its user have restored its successor.
        let now = self.open(array, None).ok();
        let heir = now.filter(|it| replaced.is_some() && it.restored_from == replaced);
        let heir = heir.filter(|_| self.entry(array, Some(published)).is_err());
        Some(heir.map_or(published, |it| it.number))
    }

    /// The variables that later writes of the whole dataset have listed. An append keeps its record's
    /// cells, and counts only if nothing is known of what it replaced.
    fn overwritten(&self, name: &str, number: u64) -> BTreeSet<String> {
        let mut seen = BTreeSet::from([self.names[name].readable[&number].cells]);
        let is_unknown = self.members(name, number).replaced.is_none();
        let writes = self.versions(name, number).filter(|it| seen.insert(it.cells) || is_unknown);
        writes.flat_map(|it| self.variables_of(name, it.number)).collect()
    }

    /// Refuses to leave beside an old record what a later write has put in a variable's place,
    /// unless a user has chosen that by restoring it.
    fn check_chosen(&self, name: &str, number: u64, array: &str) -> Result<()> {
        ensure!(
            self.current_number(array).is_none_or(|now| self.names[array].chosen == Some(now)),
            Gone,
            "it is not known which version of {array} the dataset {name}@{number} had; restore the \
             right one first, and then the dataset. If that one is current, remove it and restore it"
        );
        Ok(())
    }

    fn check_return(&self, name: &str, number: u64, terms: Terms) -> Result<()> {
        self.check_owner(terms.user, name)?;
        let old = self.entry(name, Some(number))?;
        if terms.spares_archive {
            self.check_restore(self.record(old))?;
        }
        self.check_ttl(terms.user, terms.ttl, self.is_under_policy(old))
    }

    /// Gives a [checked](Self::check_return) version the next number.
    fn make_current(&mut self, name: &str, number: u64, terms: Terms) -> Version {
        let old = &self.names[name].readable[&number];
        let version = Version {
            number: self.next_number(name),
            user: terms.user.name.clone(),
            created_ms: terms.wall_ms,
            restored_from: Some(number),
            ..self.record(old).clone()
        };
        let deadline = self.deadline(terms.user, name, terms.ttl, self.is_under_policy(old));
        let entry = self.entry_on_old_cells(&version, old.is_computed);
        self.publish(&version, entry, deadline);
        version
    }

    /// The entry of a new version that has the cells of a readable one.
    pub(super) fn entry_on_old_cells(&mut self, version: &Version, is_computed: bool) -> Entry {
        let (Version { name, cells, .. }, restored) = (version, Some(Arc::new(version.clone())));
        let charge = self.with_rims(version.charge(), &version.layout, is_computed);
        let last = *self.versions[cells].numbers.last().expect("the version is readable");
        let heir = (self.rules >= WHOLE_SINCE_RULES).then_some(version.number);
        self.amend(name, |name| name.take_charge(last, charge, heir));
        Entry { cells: *cells, restored, charge, is_computed, superseded_ms: None }
    }
}

impl Name {
    /// Takes the charge for a version's cells off that version, and off the later ones that it has
    /// passed to. What no restore has taken passed to the next version, which shared its bricks.
    fn take_charge(&mut self, first: u64, bytes: u64, heir: Option<u64>) {
        let (mut owed, mut left) = (BTreeMap::<u64, u64>::new(), bytes);
        for number in Vec::from_iter(self.readable.range(first..).map(|(&number, _)| number)) {
            left += owed.remove(&number).unwrap_or(0);
            for (&taker, &taken) in self.taken.get(&number).into_iter().flatten() {
                *owed.entry(taker).or_default() += taken.min(left);
                left = left.saturating_sub(taken);
            }
            let taken = left - self.discharge(number, left);
            if let Some(heir) = heir.filter(|_| taken > 0) {
                self.taken.entry(number).or_default().insert(heir, taken);
            }
            left -= taken;
        }
    }
}
