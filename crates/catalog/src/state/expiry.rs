//! Current versions that have been given a time to live, by their users or by the policy.

use std::time::Duration;

use halocline_core::{Formula, Result, Stage, Stored, ensure, is_unnamed};

use super::{
    State,
    names::{Entry, Name},
};
use crate::{Input, Policy, Quota, Source, Submission, Ttl, User, period_text, timeouts};

/// When a current version is to be removed.
#[derive(Clone, Copy)]
pub(super) struct Deadline {
    pub expires_ms: Option<u64>,
    /// Whether its user asked for that. Only such a deadline outlasts a change into an archive.
    pub is_asked: bool,
}

impl From<Option<u64>> for Deadline {
    fn from(expires_ms: Option<u64>) -> Self {
        Self { expires_ms, is_asked: false }
    }
}

impl Name {
    pub(super) fn deadline(&self) -> Deadline {
        Deadline { expires_ms: self.expires_ms, is_asked: self.is_ttl_asked }
    }

    pub(super) fn set_deadline(&mut self, deadline: Deadline) {
        (self.expires_ms, self.is_ttl_asked) = (deadline.expires_ms, deadline.is_asked);
    }
}

impl Submission {
    /// The source that is a version of its output, if some formula reads its cells.
    fn own_source(&self) -> Option<&Source> {
        let stored = |it: &Formula| it.tables().into_iter().chain(it.reads());
        let formulas = self.program.stages.iter().filter_map(Stage::formula);
        let mut read = formulas.flat_map(stored).filter_map(|stored| match stored {
            Stored::Source(place) => self.input.sources().get(place),
            Stored::Stage(_) => None,
        });
        read.find(|source| source.name == self.output)
    }
}

impl State {
    /// Whether a job reads the version that it replaces, or the dataset of an archive that it
    /// replaces. Its output then inherits that version's expiry, and its freedom from the policy.
    pub(super) fn is_in_place(&self, job: &Submission) -> bool {
        match job.input {
            Input::Versions(_) if self.is_archived(job) => self.current(&job.output).is_some(),
            Input::Versions(_) if self.rules > 0 => job.own_source().is_some(),
            _ => job.input.versions().any(|(name, ..)| name == job.output),
        }
    }

    fn is_archived(&self, job: &Submission) -> bool {
        self.rules >= 4 && job.makes_archive()
    }

    /// Whether a version falls under the policy. No archive does.
    pub(super) fn is_under_policy(&self, entry: &Entry) -> bool {
        entry.is_computed && !(self.rules >= 4 && self.record(entry).is_archive())
    }

    /// Refuses to free computed cells from the policy: by making them part of an archive, or by
    /// letting a small array pass its freedom on to a larger one that is computed from others. Giving
    /// the result a ttl instead could lose cells that cannot be made again.
    pub(super) fn check_spread(&self, job: &Submission) -> Result<()> {
        let is_bound = self.rules > 0 && self.longest_ttl(&job.by(), true) != Ttl::Never;
        if !is_bound || self.is_computed(job) {
            return Ok(());
        }
        ensure!(
            !matches!(job.input, Input::Edit { .. })
                || self.current(&job.output).is_none_or(|(_, it)| !self.is_under_policy(it)),
            Denied,
            "the policy limits how long computed arrays stay, so cells that were added to {:?} would \
             expire with it; store them under another name",
            job.output
        );
        let sources = job.input.sources();
        let has_others = sources.iter().any(|source| source.name != job.output);
        let is_free = |it: &&Source| {
            self.owner(&it.name) == Some(job.user.as_str())
                && self.current(&it.name).is_some_and(|(_, entry)| !self.is_under_policy(entry))
        };
        let free_cells = match job.own_source() {
            Some(own) => own.region.cells(),
            None if self.is_archived(job) => {
                sources.iter().filter(is_free).map(|it| it.region.cells()).max().unwrap_or(0)
            }
            None => return Ok(()),
        };
        ensure!(
            !has_others || job.program.output.region.cells() <= free_cells,
            Denied,
            "the policy limits how long computed arrays stay, and this would make {:?} a larger array that \
             is computed from others; write to another name",
            job.output
        );
        Ok(())
    }

    /// Whether a job's output counts as computed, and so falls under the policy. An array that
    /// cannot be made again from others does not.
    pub(super) fn is_computed(&self, job: &Submission) -> bool {
        match self.current(&job.output).filter(|_| self.is_in_place(job)) {
            _ if self.is_archived(job) => false,
            Some((_, entry)) => entry.is_computed,
            None => matches!(job.input, Input::Versions(_)),
        }
    }

    pub(super) fn longest_ttl(&self, user: &User, is_computed: bool) -> Ttl {
        if is_computed && !user.admin { self.policy.max_ttl } else { Ttl::Never }
    }

    pub(super) fn check_ttl(&self, user: &User, ttl: Option<Ttl>, is_computed: bool) -> Result<()> {
        if let Ttl::Ms(most) = self.longest_ttl(user, is_computed) {
            ensure!(
                ttl.is_none_or(|ttl| ttl <= Ttl::Ms(most)),
                Denied,
                "the policy keeps a computed array for {} at most; ask for a shorter ttl",
                period_text(Duration::from_millis(most))
            );
        }
        Ok(())
    }

    /// When a version that becomes current now is to be removed.
    pub(super) fn deadline(
        &self,
        user: &User,
        name: &str,
        asked: Option<Ttl>,
        is_computed: bool,
    ) -> Deadline {
        let usual = if is_computed { self.policy.default_ttl } else { Ttl::Never };
        let ttl = match is_unnamed(name) {
            true => asked.unwrap_or(Ttl::Never).min(Ttl::Ms(timeouts::UNNAMED_RESULT_MS)),
            false => asked.unwrap_or(usual).min(self.longest_ttl(user, is_computed)),
        };
        let Ttl::Ms(period_ms) = ttl else { return None.into() };
        let is_asked = self.rules >= 4 && (asked.is_some() || is_unnamed(name));
        Deadline { expires_ms: Some(self.clock_ms.saturating_add(period_ms)), is_asked }
    }

    pub(super) fn deadline_of(&self, job: &Submission) -> Deadline {
        if job.ttl.is_some() || !self.is_in_place(job) {
            return self.deadline(&job.by(), &job.output, job.ttl, self.is_computed(job));
        }
        let name = &self.names[&job.output];
        let is_policys = !name.is_ttl_asked && name.current().is_some_and(|(_, it)| it.is_computed);
        let expires_ms = name.expires_ms.filter(|_| !(is_policys && self.is_archived(job)));
        Deadline { expires_ms, is_asked: name.is_ttl_asked }
    }

    pub(super) fn set_ttl(&mut self, user: &User, name: &str, ttl: Ttl) -> Result<()> {
        self.check_owner(user, name)?;
        let is_computed = self.is_under_policy(self.entry(name, None)?);
        self.check_ttl(user, Some(ttl), is_computed)?;
        let deadline = self.deadline(user, name, Some(ttl), is_computed);
        self.amend(name, |name| name.set_deadline(deadline));
        Ok(())
    }

    /// Sets the policy. It applies only to later commits, so an administrator's mistake cannot
    /// remove anything that exists.
    pub(super) fn set_policy(
        &mut self,
        default_ttl: Option<Ttl>,
        max_ttl: Option<Ttl>,
        default_quota: Option<Quota>,
    ) -> Result<()> {
        let old = self.policy;
        let policy = Policy {
            default_ttl: default_ttl.unwrap_or(old.default_ttl),
            max_ttl: max_ttl.unwrap_or(old.max_ttl),
            default_quota: default_quota.unwrap_or(old.default_quota),
        };
        ensure!(
            policy.default_ttl <= policy.max_ttl || policy.default_ttl == Ttl::Never,
            Invalid,
            "the default ttl would be longer than the longest; set both"
        );
        self.policy = policy;
        Ok(())
    }

    /// Removes a name whose ttl has ended. If a job is writing the name or its dataset, the removal is
    /// put off, so that the job neither fails nor loses its output.
    pub(super) fn lapse(&mut self, name: &str) {
        let later_ms = self.clock_ms + timeouts::WRITER_REPRIEVE_MS;
        if self.running.keys().any(|job| self.jobs[job].submission.output == name)
            || self.is_in_written_dataset(name)
        {
            self.amend(name, |name| name.expires_ms = Some(later_ms));
        } else if is_unnamed(name) {
            self.purge(name);
        } else {
            self.withdraw(name);
        }
    }
}
