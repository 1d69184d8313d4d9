mod absences;
mod backups;
mod bounds;
mod datasets;
mod holdings;
mod jobs;
mod lives;
mod moves;
mod names;
mod owners;
mod places;
mod plans;
mod racks;
mod room;
mod sets;
mod suspects;

use std::sync::Arc;

use halocline_core::{Digest, Error, ErrorKind, NodeId, Peer, Result};

use super::{AccessChange, Applied, Change, Command, Retention, State, change, jobs::Driver};
use crate::{
    Act, Acted, Job, JobState, Outcome, Receipt, Stats, Submission, Verdict, Version,
    codec::{decode, encode},
    tests::fixtures::{commit, committed, creation, ended, user},
};

const HOUR_MS: u64 = 3_600_000;
const FIRST_NODE: Driver = Driver { node: NodeId(1), incarnation: 1 };

fn kind<T>(result: Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind)
}

fn failure(verdict: Verdict) -> Error {
    match ended(verdict).state {
        JobState::Failed { error, .. } => error,
        state => panic!("the job did not fail: {state:?}"),
    }
}

fn by(who: &str, submission: Submission) -> Submission {
    Submission { user: who.into(), is_admin: user(who).admin, ..submission }
}

/// Shorthand for commands. Each also checks that a snapshot loses nothing that it depends on.
impl State {
    fn with_nodes(count: u64) -> Self {
        let mut state = Self::default();
        (1..=count).for_each(|id| state.start_node(id, id));
        state
    }

    /// Three nodes, Ann and Bob.
    fn with_users() -> Self {
        let mut state = Self::with_nodes(3);
        for name in ["ann", "bob"] {
            let (hash, by) = (Digest::of_value(&name), Digest::default());
            let change = AccessChange::AddToken { hash, user: user(name), by };
            state.run(Change::Access(change)).unwrap();
        }
        state
    }

    fn run(&mut self, change: impl Into<Change>) -> Result<Applied> {
        *self = decode(&encode(self)).unwrap();
        let result = self.apply(Command {
            wall_ms: 7,
            clock_ms: self.clock_ms,
            rules: super::RULES,
            change: change.into(),
        });
        self.assert_invariants();
        result
    }

    fn start_node(&mut self, id: u64, host: u64) {
        let peer = Peer { id: NodeId(id), addr: format!("n{host}:1") };
        self.run(change::Register {
            tenure: None,
            is_copy: false,
            peer,
            attempt: self.roster_stamp + 1,
            copies: 3,
            info: <_>::default(),
        })
        .unwrap();
    }

    fn receipts(&self, nodes: &[u64]) -> Vec<Receipt> {
        let receipt = |node| Receipt { node, incarnation: self.incarnation(node).unwrap() };
        nodes.iter().map(|&id| receipt(NodeId(id))).collect()
    }

    fn start(&mut self, submission: Submission) -> Result<Arc<Job>> {
        let Receipt { node, incarnation } = self.receipts(&[1])[0];
        match self.run(change::Submit {
            submission: Box::new(submission),
            node,
            incarnation,
            disks: None,
        })? {
            Applied::Job(job) => Ok(job),
            other => panic!("{other:?}"),
        }
    }

    fn conclude(&mut self, job: &Job, outcome: Outcome) -> Result<Verdict> {
        let stats = Stats::default();
        match self.run(change::Finish { job: job.id, fence: job.fence, outcome, stats })? {
            Applied::Verdict(verdict) => Ok(verdict),
            other => panic!("{other:?}"),
        }
    }

    fn commit_on(&mut self, job: &Job, shards: &[[u64; 3]]) -> Verdict {
        self.conclude(job, commit(shards.iter().map(|nodes| self.receipts(nodes)))).unwrap()
    }

    fn create(&mut self, name: &str, shards: &[[u64; 3]]) -> Version {
        let job = self.start(creation(&format!("job {}", self.last_job), name)).unwrap();
        committed(self.commit_on(&job, shards))
    }

    fn rm(&mut self, request_id: &str, name: &str, purge: bool) -> Result<Applied> {
        let act = Act::Remove { name: name.into(), purge };
        self.run(change::Act { request_id: request_id.into(), user: user("ann"), act })
    }

    /// Each is a new request.
    fn ask(&mut self, who: &str, act: Act) -> Result<Acted> {
        let request_id = Digest::of(&encode(self)).to_string();
        match self.run(change::Act { request_id, user: user(who), act })? {
            Applied::Acted(acted) => Ok(acted),
            other => panic!("{other:?}"),
        }
    }

    fn bring_back(&mut self, name: &str, number: Option<u64>) -> Result<Version> {
        match self.ask(
            "ann",
            Act::Restore { name: name.into(), number, ttl: None, spares_archive: false },
        )? {
            Acted::Restored(version) => Ok(*version),
            other => panic!("{other:?}"),
        }
    }

    fn pass_hours(&mut self, hours: u64) {
        self.clock_ms += hours * HOUR_MS;
        let retention = Retention { version_ms: 24 * HOUR_MS, work_ms: 24 * HOUR_MS };
        self.run(Change::Tidy(retention)).unwrap();
    }
}
