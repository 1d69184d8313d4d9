//! A dataset cannot be opened without one of its variables, so they should not expire by themselves.

use halocline_core::{
    Result,
    dataset::{array_name, is_record},
    ensure,
};

use super::{State, expiry::Deadline};
use crate::{Publication, Submission, Ttl, User, Version};

/// The deadline of a dataset that is rewritten in place, and the names that have not inherited it.
pub(super) struct Legacy {
    deadline: Deadline,
    heirs: Vec<String>,
}

impl State {
    /// The names of each current dataset that this name is part of, with the record's first.
    fn datasets_with<'a>(&'a self, array: &'a str) -> impl Iterator<Item = Vec<String>> + 'a {
        let stems = array.match_indices('.').map(|(at, _)| &array[..at]).chain([array]);
        let records = stems.filter_map(|it| self.open(it, None).ok());
        let names = |Version { name, number, .. }: &Version| {
            let arrays = self.variables_of(name, *number).into_iter();
            Vec::from_iter([name.clone()].into_iter().chain(arrays.map(|it| array_name(name, &it))))
        };
        let datasets = records.filter(|it| is_record(&it.schema.dims)).map(names);
        datasets.filter(move |names| names.iter().any(|it| it == array))
    }

    /// Gives a name a ttl, and if it is a record, all its variables too.
    pub(super) fn set_whole_ttl(&mut self, user: &User, name: &str, ttl: Ttl) -> Result<()> {
        let whole = self.datasets_with(name).find(|all| self.rules >= 4 && all[0] == name);
        let mut arrays = whole.unwrap_or_else(|| vec![name.into()]);
        arrays.retain(|it| it == name || self.current(it).is_some());
        for array in &arrays {
            self.check_owner(user, array)?;
            self.check_ttl(user, Some(ttl), self.is_under_policy(self.entry(array, None)?))?;
        }
        arrays.iter().try_for_each(|array| self.set_ttl(user, array, ttl))
    }

    /// Whether a batch is writing some part of a dataset that this name is part of.
    pub(super) fn is_in_written_dataset(&self, name: &str) -> bool {
        let is_written = |names: Vec<String>| {
            self.outputs_of_batches().any(|output| names.iter().any(|it| it == output))
        };
        self.outputs_of_batches().next().is_some() && self.datasets_with(name).any(is_written)
    }

    fn is_archive(&self, name: &str) -> bool {
        self.open(name, None).is_ok_and(|it| it.is_archive() && !is_record(&it.schema.dims))
    }

    /// Ends the policy's deadlines in each dataset that has this name and an archive.
    pub(super) fn spare_beside_archives(&mut self, user: &User, name: &str) {
        let spared =
            self.datasets_with(name).filter(|all| all.iter().any(|it| self.is_archive(it)));
        for array in Vec::from_iter(spared.flatten()) {
            let is_computed = self.current(&array).is_some_and(|(_, it)| it.is_computed);
            if is_computed && !self.names[&array].is_ttl_asked {
                // A longest ttl still holds.
                self.set_ttl(user, &array, Ttl::Never).ok();
            }
        }
    }

    /// Refuses a job that would put a variable with the longest ttl beside an archive.
    pub(super) fn check_variable_lasts(&self, job: &Submission) -> Result<()> {
        let is_doomed = self.rules >= 4
            && job.batch.is_none()
            && job.ttl.is_none()
            && self.is_computed(job)
            && !self.is_in_place(job);
        if !is_doomed {
            return Ok(());
        }
        let others = self.datasets_with(&job.output).flatten().filter(|it| *it != job.output);
        self.check_lasts(&job.by(), &job.output, others)
    }

    /// The same for a publication, whose `unwritten` names have no draft.
    pub(super) fn check_drafts_last<'a>(
        &self,
        user: &User,
        Publication { drafts, .. }: &'a Publication,
        unwritten: impl Iterator<Item = &'a String>,
    ) -> Result<()> {
        let Some(output) = drafts.iter().find_map(|it| self.output_under_policy(it)) else {
            return Ok(());
        };
        self.check_lasts(user, output, drafts.iter().chain(unwritten).cloned())
    }

    fn check_lasts(
        &self,
        user: &User,
        array: &str,
        mut others: impl Iterator<Item = String>,
    ) -> Result<()> {
        ensure!(
            self.longest_ttl(user, true) == Ttl::Never || !others.any(|it| self.is_archive(&it)),
            Denied,
            "the policy limits how long computed arrays stay, and its dataset could not be opened \
             once {array:?} had expired; store that under another name, or give a ttl"
        );
        Ok(())
    }

    /// What a whole write keeps of the old record's deadline, if any of its variables keeps its own.
    pub(super) fn legacy(
        &self,
        Publication { name, drafts, onto, .. }: &Publication,
    ) -> Option<Legacy> {
        let deadline = self.names.get(name).filter(|_| onto.is_none())?.deadline();
        let inherits = |draft: &String| {
            self.output_in_place(draft).is_some_and(|it| self.names[it].expires_ms.is_some())
        };
        let heirs = drafts.iter().filter_map(|it| self.output_without_ttl(it));
        (deadline.expires_ms.is_some() && drafts.iter().any(inherits))
            .then(|| Legacy { deadline, heirs: heirs.map(Into::into).collect() })
    }

    /// Gives that deadline to those of its heirs that have none.
    pub(super) fn bequeath(&mut self, Legacy { deadline, heirs }: Legacy) {
        for heir in heirs {
            if self.names[&heir].expires_ms.is_none() {
                self.amend(&heir, |name| name.set_deadline(deadline));
            }
        }
    }
}
