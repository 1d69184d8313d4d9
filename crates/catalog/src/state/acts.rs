//! What users do to names without a job: removing, restoring and pruning.

use std::cmp::Reverse;

use halocline_core::{Digest, JobId, Result, ensure, error};

use super::{
    State,
    names::{Name, missing},
    owners::check_admin,
    undo::Terms,
};
use crate::{Act, Acted, Pruned, PrunedName, Pruning, Publication, Scope, User};

/// The names that the answer to a pruning lists.
const LISTED: usize = 100;

pub(super) fn request(user: &User, request_id: &str, act: &Act) -> Digest {
    match act {
        // What the leader fills in may differ in a repeat.
        Act::Publish(it) => {
            let asked = Publication { silent: <_>::default(), ..it.clone() };
            Digest::of_value(&(&user.name, request_id, Act::Publish(asked)))
        }
        _ => Digest::of_value(&(&user.name, request_id, act)),
    }
}

impl State {
    /// Carries out an act, or gives a repeated request its first answer. Refusals are remembered
    /// too. Otherwise a late repeat of a refused removal could remove an array that has been made
    /// since.
    pub(super) fn act_once(
        &mut self,
        request_id: &str,
        user: &User,
        act: Act,
        wall_ms: u64,
    ) -> Result<Acted> {
        ensure!(!request_id.is_empty(), Invalid, "a change needs a request id");
        let request = request(user, request_id, &act);
        if let Some(answer) = self.acts.get(request) {
            return answer.clone();
        }
        let answer = self.act(user, act, wall_ms);
        let mut kept = answer.clone();
        if let (Ok(Acted::Restored(version)), 1..) = (&mut kept, self.rules) {
            version.abridge();
        }
        self.acts.insert(request, kept);
        answer
    }

    fn act(&mut self, user: &User, act: Act, wall_ms: u64) -> Result<Acted> {
        match act {
            Act::Remove { name, purge } => self.remove(user, &name, purge, wall_ms)?,
            Act::Restore { name, number, ttl, spares_archive } => {
                let version =
                    self.restore(&name, number, Terms { user, ttl, spares_archive, wall_ms })?;
                return Ok(Acted::Restored(Box::new(version)));
            }
            Act::Publish(it) => {
                return self.publish_dataset(user, &it, wall_ms).map(Acted::Published);
            }
            Act::Abandon { batch } => {
                return Ok(self.end_batch(batch, wall_ms).map_or(Acted::Done, Acted::Published));
            }
            Act::SetTtl { name, ttl } => self.set_whole_ttl(user, &name, ttl)?,
            Act::Prune(pruning) => return self.prune(user, &pruning).map(Acted::Pruned),
            Act::HandOver { name, to } => {
                check_admin(user, "hand a name over")?;
                self.hand_over(&name, to)?;
            }
            Act::SetQuota { user: whose, quota } => {
                check_admin(user, "set a quota")?;
                self.set_quota(whose, quota)?;
            }
            Act::SetPolicy { default_ttl, max_ttl, default_quota } => {
                check_admin(user, "set the policy")?;
                self.set_policy(default_ttl, max_ttl, default_quota)?;
            }
        }
        Ok(Acted::Done)
    }

    /// The running jobs that a removal would stop and the work that it would drop, unless it is
    /// refused.
    pub(super) fn removable(
        &self,
        user: &User,
        name: &str,
        purge: bool,
    ) -> Result<[Vec<JobId>; 2]> {
        self.check_owner(user, name)?;
        // Removing a name stops everybody's jobs for it only if the name has an owner, or the user
        // is an administrator.
        let has_all = user.admin || self.owner(name).is_some();
        let is_affected = |job: &&JobId| {
            let job = &self.jobs[job].submission;
            job.output == name && (has_all || job.user == user.name)
        };
        let writers = Vec::from_iter(self.running.keys().filter(is_affected).copied());
        let work = self.reusable.keys().filter(|job| purge && is_affected(job));
        let work = Vec::from_iter(work.copied());
        let is_kept = self.owner(name).is_some() || !work.is_empty();
        if !(self.current(name).is_some() || purge && is_kept) {
            return Err(missing(name));
        }
        Ok([writers, work])
    }

    fn remove(&mut self, user: &User, name: &str, purge: bool, wall_ms: u64) -> Result<()> {
        let [writers, work] = self.removable(user, name, purge)?;
        self.withdraw(name);
        for &job in &writers {
            self.fail(job, error!(Conflict, "{name:?} was removed while the job ran"), wall_ms);
        }
        if purge {
            self.purge(name);
            self.forget_revival(name);
            let dropped = work.iter().chain(&writers).filter_map(|job| self.reusable.remove(job));
            self.holdings_clock += dropped.count() as u64;
        }
        Ok(())
    }

    fn prune(&mut self, user: &User, pruning: &Pruning) -> Result<Pruned> {
        let names = self.prunable(user, pruning)?;
        for PrunedName { name, through, .. } in &names {
            let numbers = self.names[name].readable.range(..=through).map(|(&number, _)| number);
            Vec::from_iter(numbers).into_iter().for_each(|number| self.expire(name, number));
        }
        Ok(summary(names))
    }

    /// What a pruning would drop.
    pub fn rehearse(&self, user: &User, pruning: &Pruning) -> Result<Pruned> {
        self.prunable(user, pruning).map(summary)
    }

    fn prunable(&self, user: &User, Pruning { scope, keep }: &Pruning) -> Result<Vec<PrunedName>> {
        let surplus = |(name, record): (&String, &Name)| {
            let older = record.readable.iter().rev().skip(*keep as usize);
            let mut older = older.filter(|(_, entry)| entry.superseded_ms.is_some()).peekable();
            let through = *older.peek()?.0;
            let (versions, bytes) =
                older.fold((0, 0), |(n, sum), (_, it)| (n + 1, sum + it.charge));
            Some(PrunedName { name: name.clone(), versions, through, bytes })
        };
        let whose = match scope {
            Scope::Name(name) => {
                self.check_owner(user, name)?;
                let record = self.names.get_key_value(name).ok_or_else(|| missing(name))?;
                return Ok(Vec::from_iter(surplus(record)));
            }
            Scope::User(whose) => Some(whose),
            Scope::All => None,
        };
        if whose.is_none_or(|whose| *whose != user.name) {
            check_admin(user, "prune other users' arrays")?;
            whose.map_or(Ok(()), |whose| self.check_known(whose))?;
        }
        let names = self.names.iter().filter(|(_, it)| whose.is_none_or(|user| it.owner == *user));
        Ok(names.filter_map(surplus).collect())
    }
}

fn summary(mut largest: Vec<PrunedName>) -> Pruned {
    let names = largest.len() as u64;
    let versions = largest.iter().map(|name| name.versions).sum();
    let bytes = largest.iter().map(|name| name.bytes).sum();
    largest.sort_by_key(|name| Reverse(name.bytes));
    largest.truncate(LISTED);
    Pruned { names, versions, bytes, largest }
}
