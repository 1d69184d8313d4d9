//! Drafts: the outputs of a batch of jobs, which wait to become current together.
//!
//! A draft is a result without a name, so it is charged, repaired and dropped as those are.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{
    Digest, JobId, NodeId, Result, StageId, dataset::array_name, ensure, error, unnamed,
};
use serde::{Deserialize, Serialize};

use super::{
    State,
    expiry::Deadline,
    jobs::{Purpose, Work},
    names::{Entry, Name},
    room::Reservation,
};
use crate::{Custody, JobState, ReplicaSetId, ReplicaState, Submission, User, Version, timeouts};

/// What a draft's commit has left for its publication to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Draft {
    batch: Digest,
    /// The name that it is to have.
    output: String,
    /// That name's version when the commit was checked. The checks hold while this is current.
    over: Option<u64>,
    /// The bytes that it shares with that version, which is still charged for them.
    shared: u64,
    life: Life,
    /// See [`Deadline::is_asked`].
    is_ttl_asked: bool,
    /// The room that its job was promised.
    reservation: Reservation,
    /// The members of its sets that were still filling when it reached them, and their incarnations.
    /// Their receipts stand until they restart, report damage or leave.
    early: BTreeMap<ReplicaSetId, BTreeMap<NodeId, u64>>,
    /// The nodes that could not take some copy of it. See [`Custody`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    unable: BTreeSet<NodeId>,
    /// See [`Submission::newest_read`].
    sources: BTreeMap<String, u64>,
}

/// How long a draft stays once it is current.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Life {
    /// As long as the version that it replaces would have.
    Inherited,
    Ms(u64),
    Endless,
}

impl Submission {
    /// The highest version that it reads of each name, other than the [chosen](Self::chosen).
    fn newest_read(&self) -> BTreeMap<String, u64> {
        let read = BTreeSet::from_iter(self.input.versions().map(|(name, at, _)| (name, at)));
        let read = read.into_iter().map(|(name, number)| (name.to_owned(), number));
        read.filter(|(name, _)| !self.chosen.contains(name)).collect()
    }

    /// The name that its commit writes.
    pub(super) fn first_name(&self) -> String {
        match self.batch {
            Some(_) => unnamed(&self.user, &self.request_id),
            None => self.output.clone(),
        }
    }
}

impl State {
    /// Keeps the output of a job of a batch.
    pub(super) fn keep_draft(
        &mut self,
        batch: Digest,
        version: &Version,
        entry: Entry,
        shared: u64,
        unable: BTreeSet<NodeId>,
    ) {
        let job = &self.jobs[&version.cells.job].submission;
        let (output, Deadline { expires_ms, is_asked }) =
            (job.output.clone(), self.deadline_of(job));
        let may_inherit = job.ttl.is_none() && self.is_in_place(job);
        let life = if may_inherit && expires_ms == self.names[&output].expires_ms {
            Life::Inherited
        } else {
            expires_ms.map_or(Life::Endless, |at_ms| Life::Ms(at_ms.saturating_sub(self.clock_ms)))
        };
        let (over, reservation) =
            (self.current_number(&output), self.running[&version.cells.job].reservation);
        let sources = job.newest_read();
        let entry = Entry { charge: entry.charge.saturating_sub(shared), ..entry };
        self.publish(version, entry, Some(self.clock_ms + timeouts::UPLOAD_MS));
        let early = self.filling_members(version.cells);
        let draft = Draft {
            batch,
            output,
            over,
            shared,
            life,
            is_ttl_asked: is_asked,
            reservation,
            early,
            unable,
            sources,
        };
        self.amend(&version.name, |name| name.draft = Some(Box::new(draft)));
    }

    fn filling_members(&self, cells: StageId) -> BTreeMap<ReplicaSetId, BTreeMap<NodeId, u64>> {
        let filling = |id: ReplicaSetId| {
            let nodes = self.sets[&id].with(ReplicaState::Filling);
            (id, BTreeMap::from_iter(nodes.filter_map(|it| Some((it, self.incarnation(it)?)))))
        };
        let sets = self.versions[&cells].shards.iter().map(|shard| shard.set);
        sets.map(filling).filter(|(_, nodes)| !nodes.is_empty()).collect()
    }

    /// For each set that a node is filling, the jobs whose drafts count on its copies there.
    pub(super) fn early_receipts(&self, node: NodeId) -> BTreeMap<ReplicaSetId, BTreeSet<JobId>> {
        let mut receipts = BTreeMap::<_, BTreeSet<_>>::new();
        for (_, name) in self.drafts(|it| !it.early.is_empty()) {
            let (Some(draft), Some((_, entry))) = (&name.draft, name.current()) else { continue };
            for &set in draft.early.keys().filter(|&&set| self.has_receipt(draft, set, node)) {
                receipts.entry(set).or_default().insert(entry.cells.job);
            }
        }
        receipts
    }

    fn has_receipt(&self, draft: &Draft, set: ReplicaSetId, node: NodeId) -> bool {
        let receipt = draft.early.get(&set).and_then(|it| it.get(&node).copied());
        receipt.is_some() && receipt == self.incarnation(node)
    }

    /// No draft counts on a node's copies in a set from now on, until it has vouched for them all.
    pub(super) fn void_early_receipts(&mut self, set: ReplicaSetId, node: NodeId) {
        let drafts = self.drafts(|it| self.rules >= 5 && self.has_receipt(it, set, node));
        for name in Vec::from_iter(drafts.map(|(name, _)| name.clone())) {
            self.amend(&name, |name| name.draft.as_mut()?.early.get_mut(&set)?.remove(&node));
        }
    }

    /// The nodes on which [the check of their copies](Self::check_draft_copies) may count.
    pub fn storers_of_drafts(&self, drafts: &[String]) -> BTreeSet<NodeId> {
        let versions = drafts.iter().filter_map(|name| Some(self.current(name)?.1.cells));
        let shards = versions.flat_map(|cells| self.versions[&cells].shards.iter());
        let sets = BTreeSet::from_iter(shards.map(|shard| shard.set));
        sets.iter().flat_map(|id| self.sets[id].members()).collect()
    }

    /// Refuses a [checked](Self::check_draft) draft whose copies could not be committed now. Its own commit
    /// may be hours old.
    pub(super) fn check_draft_copies(&self, name: &str, silent: &BTreeSet<NodeId>) -> Result<()> {
        let draft = self.names[name].draft.as_deref().expect("it is a draft");
        let custody = Custody::of_copies(&self.roster(silent), self.copies as usize, &draft.unable);
        let is_whole = |id: ReplicaSetId| {
            let set = &self.sets[&id];
            let storers = set.members().filter(|&node| {
                set.replicas[&node] == ReplicaState::Settled || self.has_receipt(draft, id, node)
            });
            let copies = match self.rules {
                5.. => custody.select(storers).len(),
                _ => storers.filter(|it| !silent.contains(it)).count(),
            };
            copies >= set.size(self.copies) as usize
        };
        let shards = self.versions[&self.entry(name, None)?.cells].shards.iter();
        ensure!(
            BTreeSet::from_iter(shards.map(|it| it.set)).into_iter().all(is_whole),
            Conflict,
            "a copy of {:?} was lost while the dataset was being written; write it again",
            draft.output
        );
        Ok(())
    }

    /// The name that a draft is to have, if it may have it now.
    pub(super) fn check_draft(&self, user: &User, batch: Digest, name: &str) -> Result<&str> {
        let is_as_committed = |it: &&Name| {
            it.readable.len() == 1 && it.current().is_some_and(|(_, it)| it.restored.is_none())
        };
        let draft = self.names.get(name).filter(is_as_committed).and_then(|it| it.draft.as_deref());
        let Draft { output, over, .. } = draft.filter(|it| it.batch == batch).ok_or_else(|| {
            error!(Gone, "a part of this write has expired or been removed; write it again")
        })?;
        self.check_owner(user, output)?;
        self.check_still_at(output, *over)?;
        Ok(output)
    }

    /// The name that a draft is to have, if it keeps that name's deadline.
    pub(super) fn output_in_place(&self, name: &str) -> Option<&str> {
        let draft = self.names[name].draft.as_deref()?;
        matches!(draft.life, Life::Inherited).then_some(&*draft.output)
    }

    /// The same, if it neither does that nor has a deadline that its user asked for.
    pub(super) fn output_without_ttl(&self, name: &str) -> Option<&str> {
        let draft = self.names[name].draft.as_deref()?;
        (!draft.is_ttl_asked && self.output_in_place(name).is_none()).then_some(&*draft.output)
    }

    /// The same, if the policy then gives it one.
    pub(super) fn output_under_policy(&self, name: &str) -> Option<&str> {
        self.output_without_ttl(name)
            .filter(|_| self.entry(name, None).is_ok_and(|it| self.is_under_policy(it)))
    }

    /// Refuses a job of a batch that read variables of its dataset which have since changed. The write
    /// would undo that change, even if their cells go to other variables.
    pub(super) fn check_siblings(&self, job: &Submission) -> Result<()> {
        let dataset = job.batch.and(job.output.rsplit_once('.'));
        dataset.map_or(Ok(()), |(dataset, _)| self.check_read(dataset, &job.newest_read()))
    }

    /// The same for a [checked](Self::check_draft) draft.
    pub(super) fn check_siblings_of_draft(&self, dataset: &str, name: &str) -> Result<()> {
        self.check_read(dataset, &self.names[name].draft.as_ref().expect("it was checked").sources)
    }

    fn check_read(&self, dataset: &str, read: &BTreeMap<String, u64>) -> Result<()> {
        for (name, &number) in read {
            let is_listed = |record| {
                self.variables_of(dataset, record).iter().any(|it| array_name(dataset, it) == *name)
            };
            ensure!(
                self.current_number(name) == Some(number)
                    || !self.current_number(dataset).is_some_and(is_listed),
                Conflict,
                "the write read version {number} of {name:?}, which is no longer the current one; \
                 open the dataset again, or write to another name"
            );
        }
        Ok(())
    }

    pub(super) fn check_still_at(&self, name: &str, number: Option<u64>) -> Result<()> {
        ensure!(
            self.current_number(name) == number,
            Conflict,
            "{name:?} was changed while the dataset was being written; write it again"
        );
        Ok(())
    }

    /// Makes a [checked](Self::check_draft) draft the current version of its true name. If that is new,
    /// it goes to the dataset's `owner`.
    pub(super) fn adopt_draft(&mut self, name: &str, owner: &str, wall_ms: u64) {
        let Draft { output, over, shared, life, is_ttl_asked: is_asked, .. } =
            *self.names[name].draft.clone().expect("it was checked");
        let (draft_number, entry) = self.current(name).expect("it was checked");
        let entry = Entry { charge: entry.charge + shared, ..entry.clone() };
        self.amend(name, |name| *name = Name::default());
        self.names.remove(name);

        let number = self.next_number(&output);
        let stored = Arc::make_mut(self.versions.get_mut(&entry.cells).expect("it was readable"));
        stored.numbers.remove(&draft_number);
        let version = &mut stored.version;
        (version.name, version.number, version.created_ms) = (output.clone(), number, wall_ms);
        let version = version.clone();
        if let Some(job) = self.jobs.get_mut(&entry.cells.job)
            && let JobState::Committed(result) = &mut Arc::make_mut(job).state
        {
            (result.name, result.number, result.created_ms) = (output.clone(), number, wall_ms);
        }
        if let Some(over) = over {
            self.amend(&output, |name| name.discharge(over, shared));
        }
        let deadline = match life {
            Life::Inherited => self.names[&output].deadline(),
            Life::Ms(ms) => {
                Deadline { expires_ms: Some(self.clock_ms.saturating_add(ms)), is_asked }
            }
            Life::Endless => None.into(),
        };
        let is_new = self.owner(&output).is_none();
        self.publish(&version, entry, deadline);
        if is_new {
            self.amend(&output, |name| name.owner = owner.into());
        }
    }

    /// Stops a batch's jobs, and drops its drafts.
    pub(super) fn clear_batch(&mut self, batch: Digest, wall_ms: u64) {
        for job in Vec::from_iter(self.jobs_of(batch)) {
            self.end(job, JobState::Cancelled, wall_ms);
        }
        for name in Vec::from_iter(self.drafts_of(batch).map(|(name, _)| name.clone())) {
            self.drop_draft(&name);
        }
    }

    /// Drops the drafts that were to replace a version which has expired. They can never be published,
    /// and nobody is charged for the cells that they share with it.
    pub(super) fn purge_drafts_over(&mut self, output: &str, number: u64) {
        let over = self.drafts(|it| it.output == output && it.over == Some(number));
        for name in Vec::from_iter(over.map(|(name, _)| name.clone())) {
            self.purge(&name);
        }
    }

    /// Leaves a draft's cells for a second try to reuse, as if its job had been cancelled.
    fn drop_draft(&mut self, name: &str) {
        let reservation = self.names[name].draft.as_ref().expect("it is a draft").reservation;
        let cells = self.current(name).map(|(_, entry)| entry.cells);
        let job =
            cells.and_then(|it| self.jobs.get(&it.job)).filter(|it| !it.submission.is_upload());
        let Some((cells, job)) = cells.zip(job.cloned()) else { return self.purge(name) };
        let (since_ms, stages) = (self.clock_ms, cells.index + 1);
        self.reusable
            .insert(job.id, Work { since_ms, stages, purpose: Purpose::Resubmit, reservation });
        // A record that has been abridged does not say what the job made.
        if job.submission.program.stages.len() == stages as usize {
            self.note_abandoned_work(job.id);
            self.note_dropped_version(job.id);
        }
        self.purge(name);
        self.trim_kept_work(&job);
    }

    /// Puts off the end of a draft whose batch is still being written. False for any other name.
    pub(super) fn reprieve_draft(&mut self, name: &str) -> bool {
        let Some(batch) = self.names[name].draft.as_ref().map(|it| it.batch) else { return false };
        let running = self.jobs_of(batch).map(|_| self.clock_ms + timeouts::WRITER_REPRIEVE_MS);
        let last_ms =
            self.drafts_of(batch).filter_map(|(_, it)| it.expires_ms).chain(running).max();
        let is_wanted = last_ms > Some(self.clock_ms);
        if is_wanted {
            self.amend(name, |name| name.expires_ms = last_ms);
        }
        is_wanted
    }

    pub(super) fn is_open_batch(&self, batch: Digest) -> bool {
        self.jobs_of(batch).next().is_some() || self.drafts_of(batch).next().is_some()
    }

    /// The names that running jobs of batches and drafts are to have.
    pub(super) fn outputs_of_batches(&self) -> impl Iterator<Item = &str> {
        let jobs = self.running.keys().map(|id| &self.jobs[id].submission);
        let drafts = self.drafts(|_| true).filter_map(|(_, it)| it.draft.as_deref());
        jobs.filter(|it| it.batch.is_some())
            .map(|it| &*it.output)
            .chain(drafts.map(|it| &*it.output))
    }

    fn jobs_of(&self, batch: Digest) -> impl Iterator<Item = JobId> {
        self.running.keys().copied().filter(move |id| self.jobs[id].submission.batch == Some(batch))
    }

    fn drafts_of(&self, batch: Digest) -> impl Iterator<Item = (&String, &Name)> {
        self.drafts(move |it| it.batch == batch)
    }

    fn drafts(&self, is_meant: impl Fn(&Draft) -> bool) -> impl Iterator<Item = (&String, &Name)> {
        let unnamed = self.names.range(".".to_owned().."/".to_owned());
        unnamed.filter(move |(_, it)| it.draft.as_deref().is_some_and(&is_meant))
    }
}
