//! What must be true of the state after every command.
//!
//! The state keeps several indexes and running totals, so that no command has to scan it. These
//! checks work each one out again from the records. They read the whole state and panic if it is
//! wrong, so they run in tests and in the simulator, and not in a real cluster.

use std::collections::{BTreeMap, BTreeSet};

use super::State;
use crate::{Account, DesiredState, JobState, ReplicaState};

impl State {
    pub fn assert_invariants(&self) {
        self.assert_nodes();
        self.assert_replica_sets();
        self.assert_names();
        self.assert_versions();
        self.assert_jobs();
    }

    fn assert_nodes(&self) {
        for (id, node) in self.nodes() {
            assert!(node.incarnation <= self.roster_stamp, "{id} has an incarnation to come");
            let sets = || node.sets.iter().map(|set| &self.sets[set]);
            assert!(sets().all(|set| set.replicas.contains_key(&id)), "{id} lists a foreign set");
            assert_eq!(node.bytes, sets().map(|set| set.bytes).sum::<u64>(), "the bytes on {id}");
            if node.retired {
                let is_former = sets().all(|set| set.replicas[&id] == ReplicaState::Former);
                assert!(is_former, "{id} is retired, but a set counts on it");
            }
        }
        let draining =
            self.active_nodes().filter(|(_, node)| node.desired_state != DesiredState::Stay);
        assert_eq!(self.draining, draining.map(|(id, _)| id).collect());
        let staying: BTreeSet<_> = self.staying().collect();
        assert!(self.growing.keys().all(|id| staying.contains(id)), "a leaving node is growing");
    }

    fn assert_replica_sets(&self) {
        for (id, set) in &self.sets {
            assert!(!set.shards.is_empty() || !set.temporaries.is_empty(), "{id:?} is unused");
            let size = set.size(self.copies) as usize;
            assert!(set.members().count() <= size, "{id:?} has too many members");
            assert!(set.replicas.keys().all(|node| self.nodes[node].sets.contains(id)), "{id:?}");
            let shards = || set.shards.iter().map(|it| self.shard(it).expect("it is a version's"));
            assert_eq!(set.bytes, shards().map(|it| it.bytes).sum::<u64>(), "{id:?}");

            // A move replaces one member by one arriving node.
            let arriving = set.with(ReplicaState::Arriving).count();
            assert_eq!(arriving, usize::from(set.leaving.is_some()), "the move of {id:?}");
            assert!(set.leaving.is_none_or(|node| set.has_member(node)), "the move of {id:?}");

            if let Some(target) = set.target {
                assert!(set.temporaries.is_empty(), "{id:?} is both temporary and a target");
                assert!(self.sets[&target].temporaries.contains(id), "the target of {id:?}");
            }
            assert!(set.temporaries.iter().all(|it| self.sets[it].target == Some(*id)), "{id:?}");

            assert!(self.places(set).all(|it| it.stripe == set.stripe), "the places of {id:?}");
            assert!(!set.is_striped() || set.target.is_none() && set.temporaries.is_empty());
            for node in set.members().chain(set.with(ReplicaState::Arriving)) {
                assert!(!self.has_other_place(*id, node), "{node} has two places of a stripe");
            }

            // The leader plans repairs only for the sets that are listed as unsettled.
            assert!(self.is_at_rest(set) || self.unsettled.contains(id), "{id:?} is overlooked");
            shards().for_each(|shard| assert_eq!(shard.set, *id));
        }
        assert!(self.unsettled.iter().all(|id| self.sets.contains_key(id)));
    }

    fn assert_names(&self) {
        let (mut superseded, mut expiring) = (BTreeSet::new(), BTreeSet::new());
        let mut accounts = BTreeMap::<String, Account>::new();
        for (name, record) in &self.names {
            let current = record.current().map(|(number, _)| number);
            for (&number, entry) in &record.readable {
                assert!(number <= record.last_number(), "{name}@{number} could be reused");
                assert!(self.versions[&entry.cells].numbers.contains(&number), "{name}@{number}");
                match entry.superseded_ms {
                    Some(since_ms) => drop(superseded.insert((since_ms, name.clone(), number))),
                    None => assert_eq!(current, Some(number), "{name} has two current versions"),
                }
            }
            let charges: u64 = record.readable.values().map(|entry| entry.charge).sum();
            assert_eq!(record.bytes, charges, "the size of {name}");
            if let Some(at_ms) = record.expires_ms {
                expiring.insert((at_ms, name.clone()));
            }
            if record.account() != Account::default() {
                let account = accounts.entry(record.owner.clone()).or_default();
                account.combine(record.account(), |sum, part| sum + part);
            }
        }
        assert_eq!(self.superseded, superseded);
        assert_eq!(self.expiring, expiring);
        assert_eq!(self.accounts, accounts);
        assert_eq!(self.charged_bytes, accounts.values().map(|it| it.bytes).sum::<u64>());
    }

    /// Cells are kept for exactly as long as a version is readable or pinned, or a running job reads them.
    fn assert_versions(&self) {
        let inputs = self.running.keys().map(|job| &self.jobs[job].submission.input);
        let pinned = self.pins.values().flat_map(|pin| &pin.held.cells).copied();
        let read: BTreeSet<_> = inputs
            .flat_map(|input| input.versions().map(|(.., cells)| cells))
            .chain(pinned)
            .collect();
        assert!(read.iter().all(|cells| self.versions.contains_key(cells)), "a source has gone");
        for (cells, stored) in &self.versions {
            assert!(!stored.numbers.is_empty() || read.contains(cells), "{cells:?} is unused");
            for number in &stored.numbers {
                assert_eq!(self.names[&stored.version.name].readable[number].cells, *cells);
            }
            for (index, set) in stored.shards.sets() {
                let mut listed = self.sets[&set].shards.of_job(cells.job);
                assert!(listed.any(|id| id == cells.shard(index)), "{cells:?}");
            }
        }
    }

    fn assert_jobs(&self) {
        for (id, job) in &self.jobs {
            assert!(id.0 <= self.last_job, "job {id} could be reused");
            let is_running = job.state == JobState::Running;
            assert_eq!(self.running.contains_key(id), is_running, "job {id}");
            assert_eq!(job.ended_ms.is_none(), is_running, "job {id}");
            assert!(!(is_running && self.reusable.contains_key(id)), "job {id}");
        }
        // A repeated request must find the job that it started.
        assert_eq!(self.submissions.len(), self.jobs.len());
        assert!(self.submissions.values().all(|id| self.jobs.contains_key(id)));
        assert!(self.reusable.keys().all(|id| self.jobs.contains_key(id)));

        let of_jobs = self.running.keys().map(|job| self.jobs[job].submission.pieces());
        let of_versions = self.versions.values().map(|stored| stored.version.labels.clone());
        self.labels.assert_references(of_jobs.chain(of_versions));
    }
}
