//! Current versions that have been given a time to live, by their users or by the policy.

use std::time::Duration;

use halocline_core::{Formula, Result, Stage, Stored, ensure, is_unnamed};

use super::State;
use crate::{Input, Policy, Quota, Source, Submission, Ttl, User, period_text, timeouts};

impl Submission {
    /// The source that is a version of its output, if some formula reads its cells.
    fn own_source(&self) -> Option<&Source> {
        let stored =
            |it: &Formula| Vec::from_iter(it.tables().map(|(table, _)| table).chain(it.reads()));
        let formulas = self.program.stages.iter().filter_map(Stage::formula);
        let mut read = formulas.flat_map(stored).filter_map(|stored| match stored {
            Stored::Source(place) => self.input.sources().get(place),
            Stored::Stage(_) => None,
        });
        read.find(|source| source.name == self.output)
    }
}

impl State {
    /// Whether a job reads the version that it replaces. Its output then inherits that version's
    /// expiry, and whether it counts as computed.
    fn is_in_place(&self, job: &Submission) -> bool {
        match job.input {
            Input::Versions(_) if self.rules > 0 => job.own_source().is_some(),
            _ => job.input.versions().any(|(name, ..)| name == job.output),
        }
    }

    /// Refuses to let a small array pass its freedom from the policy on to a larger one that is
    /// computed from others. Giving that a ttl instead could lose the small one's cells.
    pub(super) fn check_spread(&self, job: &Submission) -> Result<()> {
        let is_bound = self.rules > 0 && self.longest_ttl(&job.by(), true) != Ttl::Never;
        let has_others = job.input.sources().iter().any(|source| source.name != job.output);
        let is_larger = |own: &Source| job.program.output.region.cells() > own.region.cells();
        ensure!(
            !(is_bound && has_others && job.own_source().is_some_and(is_larger))
                || self.is_computed(job),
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
            Some((_, entry)) => entry.is_computed,
            None => matches!(job.input, Input::Versions(_)),
        }
    }

    fn longest_ttl(&self, user: &User, is_computed: bool) -> Ttl {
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
    ) -> Option<u64> {
        let usual = if is_computed { self.policy.default_ttl } else { Ttl::Never };
        let ttl = match is_unnamed(name) {
            true => asked.unwrap_or(Ttl::Never).min(Ttl::Ms(timeouts::UNNAMED_RESULT_MS)),
            false => asked.unwrap_or(usual).min(self.longest_ttl(user, is_computed)),
        };
        let Ttl::Ms(period_ms) = ttl else { return None };
        Some(self.clock_ms.saturating_add(period_ms))
    }

    pub(super) fn deadline_of(&self, job: &Submission) -> Option<u64> {
        match job.ttl.is_none() && self.is_in_place(job) {
            true => self.names[&job.output].expires_ms,
            false => self.deadline(&job.by(), &job.output, job.ttl, self.is_computed(job)),
        }
    }

    pub(super) fn set_ttl(&mut self, user: &User, name: &str, ttl: Ttl) -> Result<()> {
        self.check_owner(user, name)?;
        let is_computed = self.entry(name, None)?.is_computed;
        self.check_ttl(user, Some(ttl), is_computed)?;
        let expires_ms = self.deadline(user, name, Some(ttl), is_computed);
        self.amend(name, |name| name.expires_ms = expires_ms);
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

    /// Removes a name whose ttl has ended. If a job is writing the name, the removal is put off, so
    /// that the job neither fails nor loses its output.
    pub(super) fn lapse(&mut self, name: &str) {
        let later_ms = self.clock_ms + timeouts::WRITER_REPRIEVE_MS;
        if self.running.keys().any(|job| self.jobs[job].submission.output == name) {
            self.amend(name, |name| name.expires_ms = Some(later_ms));
        } else if is_unnamed(name) {
            self.purge(name);
        } else {
            self.withdraw(name);
        }
    }
}
