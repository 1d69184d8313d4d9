//! The one write that turns a job's shards into a version.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{JobId, NodeId, Result, StageId, Stripe, ensure};

use super::{
    State,
    change::Finish,
    names::{Entry, Stored},
    places::nodes_of,
    shard_table::{Shard, ShardTable},
};
use crate::{
    Custody, FinishedShard, Input, JobState, Member, Outcome, ReplicaSetId, Stats, Submission, Ttl,
    Verdict, Version, model::charge_for,
};

impl State {
    pub(super) fn finish(
        &mut self,
        id: JobId,
        fence: u64,
        outcome: Outcome,
        stats: Stats,
        wall_ms: u64,
    ) -> Result<Verdict> {
        let job = self.job(id)?;
        if job.state != JobState::Running {
            return Ok(Verdict::Ended(Box::new(job.as_ref().clone())));
        }
        if job.fence != fence {
            return Ok(Verdict::Fenced);
        }
        match outcome {
            Outcome::Fail { error, unfinished } => {
                self.end(id, JobState::Failed { error, unfinished }, wall_ms);
            }
            Outcome::Commit { shards, stripes, unable } => {
                match self.check_commit(id, &shards, &stripes) {
                    Err(refusal) => self.fail(id, refusal, wall_ms),
                    Ok(()) => {
                        self.check_protection(&shards, &stripes)?;
                        let stale = self.stale_receipts(&shards)?;
                        if !stale.is_empty() || self.would_strand_a_drain(&shards, &stripes) {
                            return Ok(Verdict::Stale(stale));
                        }
                        self.commit(id, &shards, stripes, unable, wall_ms);
                    }
                }
            }
        }
        self.job_mut(id).stats = stats;
        self.count_disagreements(id);
        Ok(Verdict::Ended(Box::new(self.jobs[&id].as_ref().clone())))
    }

    /// Whether a commit that would otherwise be made breaks the rule of [`Custody`]. Only the leader
    /// knows which nodes are `silent`, so it asks this before it logs the commit.
    pub fn lacks_custody(&self, finish: &Finish, silent: &BTreeSet<NodeId>) -> bool {
        let Outcome::Commit { shards, stripes, unable, .. } = &finish.outcome else { return false };
        let is_due = self.runs_under(finish.job, finish.fence)
            && self.check_protection(shards, stripes).is_ok()
            && self.stale_receipts(shards).is_ok_and(|stale| stale.is_empty());
        if !is_due {
            return false;
        }
        let members = self.roster(silent);
        let of_copies = Custody::of_copies(&members, self.copies as usize, unable);
        let of_stripes = Custody::of_stripes(&members, self.copies as usize);
        let copies = shards.values().map(|shard| (&of_copies, nodes_of([shard])));
        let places =
            |it: &Stripe| (&of_stripes, nodes_of(it.shards().map(|index| &shards[&index])));
        let mut groups = copies.chain(stripes.iter().map(places));
        groups.any(|(custody, nodes)| nodes.len() > custody.select(nodes).len())
    }

    /// The members, as [`Custody`] judges them.
    pub(super) fn roster(&self, silent: &BTreeSet<NodeId>) -> Vec<Member> {
        Vec::from_iter(self.active_nodes().map(|(id, node)| Member {
            peer: self.peer(id),
            alive: !silent.contains(&id),
            draining: self.draining.contains(&id),
            reserved: self.is_reserved(id),
            sanction: self.suspicion(id).map(|it| it.sanction),
            rack: node.info.rack.clone(),
        }))
    }

    /// Repeats the checks of admission. The name may have another owner or version by now, and the
    /// output's size was only an estimate.
    fn check_commit(
        &self,
        id: JobId,
        shards: &BTreeMap<u32, FinishedShard>,
        stripes: &[Stripe],
    ) -> Result<()> {
        let submission = &self.jobs[&id].submission;
        self.check_owner(&submission.by(), &submission.output)?;
        self.check_unmoved(submission)?;
        self.check_siblings(submission)?;
        self.check_revival(submission)?;
        self.check_overwrite(submission)?;
        self.check_replacing(submission)?;
        let stored = Sizes::of(shards, stripes, |shard| shard.stored_bytes).charge();
        let stored = self.with_rims(stored, &submission.layout, self.is_computed(submission));
        let shared = self.overlap(submission, shards, stripes).map_or(0, |(_, bytes)| bytes);
        self.check_growth(submission, stored - shared)
    }

    /// The number of the version that these shards will replace, and the bytes that they are taken
    /// to share with it.
    fn overlap(
        &self,
        job: &Submission,
        shards: &BTreeMap<u32, FinishedShard>,
        stripes: &[Stripe],
    ) -> Option<(u64, u64)> {
        let (number, entry) = match job.revival {
            // The versions that a restore brings back before the last are never current.
            Some(_) => {
                self.names.get(&job.output)?.readable.last_key_value().map(|(&at, it)| (at, it))?
            }
            None => self.current(&job.output)?,
        };
        let linked = Sizes::of(shards, stripes, |shard| shard.shared_bytes.min(shard.stored_bytes));
        let linked = self.with_rims(linked.charge(), &job.layout, self.is_computed(job));
        Some((number, entry.charge.min(linked)))
    }

    /// Refuses a job that reads the name it writes, if another version has been committed
    /// meanwhile. Its commit would undo that version.
    fn check_unmoved(&self, submission: &Submission) -> Result<()> {
        let current = self.current(&submission.output).map(|(number, _)| number);
        for (name, number, _) in submission.input.versions() {
            ensure!(
                name != submission.output || current == Some(number),
                Conflict,
                "the job read version {number} of {name:?}, which is no longer the current one; \
                 run it on the current version, or write to another name"
            );
        }
        Ok(())
    }

    fn stale_receipts(&self, shards: &BTreeMap<u32, FinishedShard>) -> Result<Vec<NodeId>> {
        ensure!(!shards.is_empty(), Internal, "a commit needs at least one shard");
        let receipts = shards.values().flat_map(|shard| &shard.receipts);
        // An operator may have been told that such a node keeps nothing.
        let is_drained =
            |node| self.rules >= 4 && self.draining.contains(&node) && !self.is_needed(node);
        let stale = receipts
            .filter(|it| self.incarnation(it.node) != Some(it.incarnation) || is_drained(it.node));
        Ok(stale.map(|receipt| receipt.node).collect::<BTreeSet<_>>().into_iter().collect())
    }

    fn commit(
        &mut self,
        id: JobId,
        shards: &BTreeMap<u32, FinishedShard>,
        stripes: Vec<Stripe>,
        unable: BTreeSet<NodeId>,
        wall_ms: u64,
    ) {
        let submission = &self.jobs[&id].submission;
        let cells = StageId { job: id, index: submission.program.stages.len() as u32 - 1 };
        let sizes = Sizes::of(shards, &stripes, |shard| shard.stored_bytes);
        let version = Version {
            name: submission.first_name(),
            number: self.next_number(&submission.first_name()),
            schema: submission.program.output.clone(),
            layout: submission.layout.clone(),
            cells,
            labels: submission.labels.clone(),
            user: submission.user.clone(),
            description: submission.description.clone(),
            created_ms: wall_ms,
            stored_bytes: sizes.copied + sizes.striped,
            striped_bytes: sizes.striped,
            parity_bytes: sizes.parity,
            is_edited: matches!(submission.input, Input::Edit { .. }),
            restored_from: None,
        };
        let version = match &submission.revival {
            Some(revival) => self.as_revived(version, revival),
            None => version,
        };
        let is_computed = self.is_computed(submission);
        let charge = self.with_rims(version.charge(), &version.layout, is_computed);
        let entry = Entry { cells, restored: None, charge, is_computed, superseded_ms: None };
        let expires_ms = self.deadline_of(submission);
        let overlap = self.overlap(submission, shards, &stripes);
        if let (Some((number, bytes)), None) = (overlap, submission.batch) {
            self.amend(&version.name, |name| name.discharge(number, bytes));
        }
        let job = self.jobs[&id].clone();
        let places = stripes.iter().flat_map(|stripe| self.attach_stripe(cells, stripe, shards));
        let places = BTreeMap::from_iter(places);
        let attach = |(&index, shard): (&u32, &FinishedShard)| {
            let (nodes, bytes) = (nodes_of([shard]), shard.stored_bytes);
            let set = places.get(&index).copied().unwrap_or_else(|| {
                let target = self.target_for(&job.submission, index, &nodes);
                self.attach(cells.shard(index), bytes, &nodes, target)
            });
            Shard { index, set, manifest: shard.manifest, bytes }
        };
        let shards = ShardTable::new(&Vec::from_iter(shards.iter().map(attach)));
        if matches!(job.submission.input, Input::Fresh(_)) {
            self.grow_latecomers(id);
        }
        self.labels.hold(&version.labels);
        let stored = Stored {
            version: version.clone(),
            shards,
            stripes,
            numbers: BTreeSet::new(),
            written_after: None,
        };
        let replaced = self.versions.insert(cells, Arc::new(stored));
        assert!(replaced.is_none(), "job {id} committed twice");
        self.note_precedent(cells);
        match (&job.submission.revival, job.submission.batch) {
            (Some(revival), _) => self.revive(&version, entry, revival),
            (_, Some(batch)) => {
                self.keep_draft(batch, &version, entry, overlap.map_or(0, |it| it.1), unable)
            }
            _ => {
                self.publish(&version, entry, expires_ms);
                if self.rules >= 4 && self.policy.default_ttl != Ttl::Never {
                    self.spare_beside_archives(&job.submission.by(), &version.name);
                }
            }
        }
        self.end(id, JobState::Committed(Box::new(version)), wall_ms);
    }

    /// The replica set that a shard is meant to end up in. That is its source shard's set, or else
    /// the set of the nodes that were chosen for it.
    fn target_for(
        &mut self,
        job: &Submission,
        index: u32,
        storers: &BTreeSet<NodeId>,
    ) -> ReplicaSetId {
        let source = job.placed_with().map(|cells| &self.versions[&cells]);
        let alike = source.filter(|source| source.version.layout == job.layout);
        if let Some(Shard { set, .. }) = alike.and_then(|source| source.shards.get(index))
            && !self.sets[&set].is_striped()
        {
            return self.sets[&set].target.unwrap_or(set);
        }
        let meant =
            job.input.placement().into_iter().flat_map(|placement| placement.replicas(index));
        let meant = meant.map(|peer| peer.id).filter(|&id| self.incarnation(id).is_some());
        let meant: BTreeSet<_> = meant.collect();
        self.target_on(if meant.len() == storers.len() { &meant } else { storers })
    }
}

/// Bytes of an output's shards, by how each is protected.
#[derive(Default)]
struct Sizes {
    copied: u64,
    striped: u64,
    parity: u64,
}

impl Sizes {
    fn of(
        shards: &BTreeMap<u32, FinishedShard>,
        stripes: &[Stripe],
        bytes: fn(&FinishedShard) -> u64,
    ) -> Self {
        let members = BTreeSet::from_iter(stripes.iter().flat_map(|stripe| &stripe.members));
        let mut sizes = Self::default();
        for (index, shard) in shards {
            match (Stripe::is_parity(*index), members.contains(index)) {
                (true, _) => sizes.parity += bytes(shard),
                (_, true) => sizes.striped += bytes(shard),
                _ => sizes.copied += bytes(shard),
            }
        }
        sizes
    }

    fn charge(&self) -> u64 {
        charge_for(self.copied, self.striped + self.parity)
    }
}
