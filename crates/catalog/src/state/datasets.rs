//! Publishing and opening all the variables of a dataset at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{
    Digest, Labels, Result, StageId,
    dataset::{self, array_name, is_record},
    ensure, error,
};
use serde::{Deserialize, Serialize};

use super::{State, names::Entry};
use crate::{DatasetVersions, Publication, User, Version};

/// The version of each variable at one moment, unless it had been removed.
pub(super) type Numbers = BTreeMap<String, Option<u64>>;

/// What is known of the variables that went with one version of a record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Members {
    /// As its write left them.
    pub published: Option<Arc<Numbers>>,
    /// As the next write found them, which is after any writes to single variables.
    pub replaced: Option<Arc<Numbers>>,
}

impl State {
    /// Makes all the drafts current, or none. A batch is published once.
    pub(super) fn publish_dataset(
        &mut self,
        user: &User,
        publication: &Publication,
        wall_ms: u64,
    ) -> Result<DatasetVersions> {
        let &Publication { ref name, batch, ref variables, ref drafts, onto, ttl, .. } =
            publication;
        if let Some(first) = self.published.get(batch) {
            return Ok(first.clone());
        }
        let unwritten = self.check_publication(user, publication)?;
        let legacy = self.legacy(publication).filter(|_| ttl.is_none());
        self.note_replaced(name);
        let owner = self.owner(name).unwrap_or(&user.name).to_owned();
        drafts.iter().for_each(|draft| self.adopt_draft(draft, &owner, wall_ms));
        if onto.is_some() {
            self.renew_record(user, name, wall_ms);
        }
        if let Some(ttl) = ttl {
            unwritten.iter().try_for_each(|array| self.set_ttl(user, array, ttl))?;
        }
        let versions = self.note_published(name, variables);
        self.spare_beside_archives(user, name);
        legacy.into_iter().for_each(|it| self.bequeath(it));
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
        let Publication { name, batch, variables, drafts, onto, ttl, silent } = publication;
        let arrays = variables.iter().map(|it| array_name(name, it));
        let mut unwritten = BTreeSet::from_iter(arrays.chain([name.clone()]));
        ensure!(unwritten.len() > variables.len(), Invalid, "a variable is named twice");
        let mut record = onto.and(self.open(name, None).ok());
        for draft in drafts {
            let output = self.check_draft(user, *batch, draft)?;
            self.check_siblings_of_draft(name, draft)?;
            ensure!(unwritten.remove(output), Invalid, "{output:?} is not due in {name:?}");
            self.check_draft_copies(draft, silent)?;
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
        unwritten.retain(|array| self.current(array).is_some());
        for array in unwritten.iter().filter(|it| ttl.is_some() || *it == name) {
            self.check_owner(user, array)?;
            self.check_ttl(user, *ttl, self.is_under_policy(self.entry(array, None)?))?;
        }
        self.check_drafts_last(user, publication, unwritten.iter())?;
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
        self.publish(&version, entry, self.names[name].deadline());
    }

    /// Notes the variables' current versions as those of the current record.
    pub(super) fn note_published(&mut self, name: &str, variables: &[String]) -> DatasetVersions {
        let record = self.current_number(name).expect("it has just been published");
        let numbers = variables.iter().map(|it| self.current_number(&array_name(name, it)));
        let numbers = Vec::from_iter(numbers);
        let published = Some(Arc::new(variables.iter().cloned().zip(numbers.clone()).collect()));
        self.amend(name, |name| name.members.insert(record, Members { published, replaced: None }));
        DatasetVersions { record, variables: numbers }
    }

    /// Notes what an undo of the coming write must bring back. If the record has been removed, that
    /// includes the variables which have been too.
    pub(super) fn note_replaced(&mut self, name: &str) {
        let Some(number) = self.last_readable(name) else { return };
        let number_of = match self.current(name) {
            Some(_) => Self::current_number,
            None => Self::last_readable,
        };
        let numbered = |it: String| {
            let number = number_of(self, &array_name(name, &it));
            (it, number)
        };
        let found = Numbers::from_iter(self.variables_of(name, number).into_iter().map(numbered));
        if !found.is_empty() {
            self.amend(name, |it| {
                it.members.entry(number).or_default().replaced = Some(found.into())
            });
        }
    }

    /// The variables that a readable version lists, if it is a record.
    pub(super) fn variables_of(&self, name: &str, number: u64) -> Vec<String> {
        if let Some(published) = self.members(name, number).published {
            return published.keys().cloned().collect();
        }
        let pieces = self.open(name, Some(number)).into_iter().flat_map(|it| &it.labels.pieces);
        let bytes = Vec::from_iter(pieces.flat_map(|&it| self.label_piece(it)).flatten().copied());
        let labels = Labels::decode(&bytes).unwrap_or_default();
        dataset::variables(&labels).unwrap_or_default().into()
    }

    pub(super) fn members(&self, name: &str, number: u64) -> Members {
        self.names[name].members.get(&number).cloned().unwrap_or_default()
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
        let published = number.map(|number| self.members(name, number).published);
        let version = |variable: &String| {
            let array = array_name(name, variable);
            let Some(published) = &published else { return Ok(self.current_number(&array)) };
            let listed = published.as_ref().and_then(|it| it.get(variable)).ok_or_else(|| {
                error!(
                    Gone,
                    "it is not known which versions of its variables the dataset {name}@{} had; \
                     use each {name}.VARIABLE by itself",
                    record.number
                )
            })?;
            listed.map(|number| Ok(self.open(&array, Some(number))?.number)).transpose()
        };
        let variables = variables.iter().map(version).collect::<Result<_>>()?;
        Ok(DatasetVersions { record: record.number, variables })
    }
}
