//! Publishing, opening and restoring all the variables of a dataset at once.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{
    Digest, Result, StageId,
    dataset::{array_name, is_record},
    ensure, error,
};

use super::{State, names::Entry};
use crate::{DatasetVersions, Publication, Ttl, User, Version};

/// The first [rules](super::RULES) under which the restore of a record restores its variables.
const WHOLE_SINCE_RULES: u32 = 4;

/// The version of each variable, as one write left them.
pub(super) type Members = BTreeMap<String, u64>;

impl State {
    /// Makes all the drafts current, or none. A batch is published once.
    pub(super) fn publish_dataset(
        &mut self,
        user: &User,
        publication: &Publication,
        wall_ms: u64,
    ) -> Result<DatasetVersions> {
        let &Publication { ref name, batch, ref variables, ref drafts, onto, ttl } = publication;
        if let Some(first) = self.published.get(batch) {
            return Ok(first.clone());
        }
        let unwritten = self.check_publication(user, publication)?;
        drafts.iter().for_each(|draft| self.adopt_draft(draft, wall_ms));
        if onto.is_some() {
            self.renew_record(user, name, wall_ms);
        }
        if let Some(ttl) = ttl {
            unwritten.iter().try_for_each(|array| self.set_ttl(user, array, ttl))?;
        }
        let versions = self.note_members(name, variables)?;
        self.published.insert(batch, versions.clone());
        self.clear_batch(batch, wall_ms);
        Ok(versions)
    }

    /// Makes every check before anything changes. Gives the dataset's names that have no draft.
    pub(super) fn check_publication(
        &self,
        user: &User,
        publication: &Publication,
    ) -> Result<BTreeSet<String>> {
        let Publication { name, batch, variables, drafts, onto, ttl } = publication;
        let arrays = variables.iter().map(|it| array_name(name, it));
        let mut unwritten = BTreeSet::from_iter(arrays.chain([name.clone()]));
        ensure!(unwritten.len() > variables.len(), Invalid, "a variable is named twice");
        let mut record = onto.and(self.open(name, None).ok());
        for draft in drafts {
            let output = self.check_draft(user, *batch, draft)?;
            ensure!(unwritten.remove(output), Invalid, "{output:?} is not due in {name:?}");
            if output == name {
                record = self.open(draft, None).ok().filter(|_| onto.is_none());
            }
        }
        if onto.is_some() {
            self.check_still_at(name, *onto)?;
        }
        let lists_all = |it: &Version| {
            is_record(&it.schema.dims) && it.schema.region.cells() == variables.len() as u64
        };
        ensure!(
            record.is_some_and(lists_all),
            Invalid,
            "{name:?} needs one record of its variables"
        );
        for array in &unwritten {
            let is_computed = self.entry(array, None)?.is_computed;
            if ttl.is_some() || array == name {
                self.check_owner(user, array)?;
                self.check_ttl(user, *ttl, is_computed)?;
            }
        }
        Ok(unwritten)
    }

    /// Gives the current record a new number, so that an append is a version of the dataset.
    fn renew_record(&mut self, user: &User, name: &str, wall_ms: u64) {
        let (old_number, old) = self.current(name).expect("it was checked");
        let version = Version {
            number: self.next_number(name),
            user: user.name.clone(),
            created_ms: wall_ms,
            restored_from: None,
            ..self.record(old).clone()
        };
        let entry = Entry { restored: Some(version.clone().into()), ..old.clone() };
        self.amend(name, |name| name.discharge(old_number, entry.charge));
        self.publish(&version, entry, self.names[name].expires_ms);
    }

    /// Notes the variables' current versions as those of the current record.
    fn note_members(&mut self, name: &str, variables: &[String]) -> Result<DatasetVersions> {
        let versions = self.dataset(name, None, self.entry(name, None)?.cells, variables)?;
        let members = Members::from_iter(variables.iter().cloned().zip(versions.variables.clone()));
        self.amend(name, |name| name.members.insert(versions.record, members.into()));
        Ok(versions)
    }

    /// Ends a batch, whose drafts can then never be published. Gives what it has published, if anything.
    pub(super) fn end_batch(&mut self, batch: Digest, wall_ms: u64) -> Option<DatasetVersions> {
        self.clear_batch(batch, wall_ms);
        self.published.get(batch).cloned()
    }

    /// The current versions, or those that the write with this number published. The caller has
    /// found the `variables` in the record that has these `cells`.
    pub fn dataset(
        &self,
        name: &str,
        number: Option<u64>,
        cells: StageId,
        variables: &[String],
    ) -> Result<DatasetVersions> {
        let record = self.open(name, number)?;
        ensure!(record.cells == cells, Conflict, "{name:?} was replaced while it was opened");
        let members = number.map(|number| self.members(name, number)).transpose()?;
        let version = |variable: &String| {
            let listed = |it: &Members| it.get(variable).copied().ok_or_else(|| unknown(record));
            let number = members.map(listed).transpose()?;
            Ok(self.open(&array_name(name, variable), number)?.number)
        };
        let variables = variables.iter().map(version).collect::<Result<_>>()?;
        Ok(DatasetVersions { record: record.number, variables })
    }

    fn members(&self, name: &str, number: u64) -> Result<&Members> {
        let record = self.open(name, Some(number))?;
        self.names[name].members.get(&number).map(|it| &**it).ok_or_else(|| unknown(record))
    }

    /// Restores an array, or a record with the variables that its write published.
    pub(super) fn restore_whole(
        &mut self,
        user: &User,
        name: &str,
        number: Option<u64>,
        ttl: Option<Ttl>,
        spares_archive: bool,
        wall_ms: u64,
    ) -> Result<Version> {
        let Some(number) = self.record_to_restore(name, number) else {
            return self.restore(user, name, number, ttl, spares_archive, wall_ms);
        };
        self.check_owner(user, name)?;
        self.check_ttl(user, ttl, self.entry(name, Some(number))?.is_computed)?;
        let members = self.members(name, number)?.clone();
        let arrays = Vec::from_iter(members.iter().map(|(it, &at)| (array_name(name, it), at)));
        for (array, number) in &arrays {
            self.check_owner(user, array)?;
            let old = self.entry(array, Some(*number))?;
            self.check_ttl(user, ttl, self.is_under_policy(old))?;
            if spares_archive {
                self.check_restore(self.record(old))?;
            }
        }
        let record = self.restore(user, name, Some(number), ttl, false, wall_ms)?;
        for (array, number) in arrays {
            if self.check_still_at(&array, Some(number)).is_err() {
                self.restore(user, &array, Some(number), ttl, false, wall_ms)?;
            } else {
                let is_computed = self.is_under_policy(self.entry(&array, None)?);
                let super::expiry::Deadline { expires_ms, is_asked } =
                    self.deadline(user, &array, ttl, is_computed);
                self.amend(&array, |name| {
                    (name.expires_ms, name.is_ttl_asked) = (expires_ms, is_asked)
                });
            }
        }
        self.note_members(name, &Vec::from_iter(members.into_keys()))?;
        Ok(record)
    }

    /// The version that a restore means, if it is a record that is to bring its variables back. A
    /// removal takes only the record, so undoing one brings back nothing else.
    fn record_to_restore(&self, name: &str, number: Option<u64>) -> Option<u64> {
        let readable = &self.names.get(name).filter(|_| self.rules >= WHOLE_SINCE_RULES)?.readable;
        let before_current = || Some(*readable.range(..self.current(name)?.0).next_back()?.0);
        let number = number.or_else(before_current)?;
        let entry = readable.get(&number).filter(|it| it.superseded_ms.is_some())?;
        is_record(&self.record(entry).schema.dims).then_some(number)
    }
}

fn unknown(Version { name, number, .. }: &Version) -> halocline_core::Error {
    error!(
        Gone,
        "it is not known which versions of its variables the dataset {name}@{number} had; \
         use each {name}.VARIABLE by itself"
    )
}
