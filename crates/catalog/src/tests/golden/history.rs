//! A short history of a cluster, in which every kind of change happens and every kind of record is
//! left in the state.

use std::collections::BTreeSet;

use bytes::Bytes;
use halocline_core::{BrickId, Digest, JobId, NodeId, Peer, Placement, Result, error};

use crate::{
    Act, Attempts, DesiredState, Disks, Dispute, Input, Milestone, NodeInfo, NodeTime, Outcome,
    Overwrite, Pruning, Receipt, Replacing, ReplicaSetId, Scope, Share, ShareKey, Stats,
    Submission, Timing, Ttl, Version,
    state::{
        AccessChange, Applied, Change, Command, Retention, State, Step, change, pins::BackupChange,
    },
    tests::fixtures::{commit, creation, derivation, upload, user},
};

pub const PIECE: Bytes = Bytes::from_static(b"coordinates");
pub const SHARE: ShareKey = ShareKey { expires_ms: 1 << 30, id: 1 };

/// The commands so far, and the state that they have led to.
#[derive(Default)]
pub struct History {
    pub log: Vec<Command>,
    pub state: State,
}

pub fn peer(id: u64) -> Peer {
    Peer { id: NodeId(id), addr: format!("n{id}:1") }
}

pub fn token(name: &str) -> Digest {
    Digest::of(name.as_bytes())
}

fn placement() -> Placement {
    [(0, [1, 2, 3].map(peer)), (1, [2, 3, 4].map(peer))].into_iter().collect()
}

impl History {
    pub fn new() -> Self {
        let mut history = Self::default();
        history.add_nodes_and_users();
        let version = history.run_jobs();
        history.share(&version);
        history.act_on_names();
        history.write_dataset();
        history.begin_upload();
        history.move_data(&version);
        history.dispute_and_restore(&version);
        history
    }

    fn try_run(&mut self, change: impl Into<Change>) -> Result<Applied> {
        let clock_ms = 1000 * self.log.len() as u64;
        let command = Command {
            wall_ms: (1 << 40) + clock_ms,
            clock_ms,
            rules: crate::state::RULES,
            change: change.into(),
        };
        self.log.push(command.clone());
        self.state.apply(command)
    }

    fn run(&mut self, change: impl Into<Change>) -> Applied {
        self.try_run(change).unwrap()
    }

    fn register(&mut self, id: u64) {
        let (rack, retention) = (Some(format!("rack {id}")), Some(<_>::default()));
        let mounts = [("/mnt/a/data".into(), "/mnt/a".into())].into();
        let info = NodeInfo {
            rack,
            release: "0.1.0".into(),
            retention,
            mounts,
            capacity: (1 << 40).try_into().ok(),
        };
        self.run(change::Register {
            peer: peer(id),
            attempt: id,
            copies: 3,
            info,
            tenure: None,
            is_copy: false,
        });
    }

    fn add_nodes_and_users(&mut self) {
        (1..=7).for_each(|id| self.register(id));
        let (first, by) = (token("admin"), token("admin"));
        for name in ["ann", "bob", "cat"] {
            let hash = token(name);
            self.run(Change::Access(AccessChange::AddToken { hash, user: user(name), by }));
        }
        let picked = crate::Revocation { tokens: vec![crate::Token::first(by)], shares: vec![] };
        self.run(crate::state::revocations::Pick { request: first, picked });
        let hashes = [token("cat")].into();
        self.run(Change::Access(AccessChange::RevokeTokens { hashes, first, by }));
    }

    fn submit(&mut self, submission: Submission) -> JobId {
        let disks = Some(Disks { total_bytes: 1 << 40, free_bytes: 1 << 39 });
        let submission = Box::new(submission);
        match self.run(change::Submit { submission, node: NodeId(1), incarnation: 1, disks }) {
            Applied::Job(job) => job.id,
            other => panic!("{other:?}"),
        }
    }

    fn finish(&mut self, job: JobId, outcome: Outcome) {
        let ranked = vec![NodeTime { addr: "n1:1".into(), bricks: 2, ..NodeTime::default() }];
        let stats = Stats {
            protection: Some("copies, because the job asked for them".into()),
            counts: [("bytes_sent".into(), 9)].into(),
            seconds: [("total".into(), 0.5)].into(),
            timing: Timing { stages_us: vec![500_000], nodes: 4, ranked },
        };
        let fence = self.state.job(job).unwrap().fence;
        self.run(change::Finish { job, fence, outcome, stats });
    }

    /// The second shard is on node 5 in place of node 4, which makes a temporary set.
    fn commit(&mut self, job: JobId) {
        let receipt = |id| Receipt { node: NodeId(id), incarnation: id };
        let outcome = commit([[1, 2, 3], [2, 3, 5]].map(|ids| ids.map(receipt).to_vec()));
        self.finish(job, outcome);
    }

    fn run_jobs(&mut self) -> Version {
        self.run(change::PutLabels { piece: PIECE, user: "ann".into() });
        self.run(change::PutLabels { piece: Bytes::from_static(b"unused"), user: "ann".into() });
        let mut first = upload("first", "sst");
        first.input = Input::Fresh(placement());
        first.labels.pieces = vec![Digest::of(&PIECE)];
        let job = self.submit(first);
        self.run(change::Assign { job, fence: 1, node: NodeId(2) });
        self.commit(job);

        let base = Box::new(self.state.open("sst", None).unwrap().clone());
        let input = Input::Edit { base, placement: placement() };
        let job = self.submit(Submission { input, ..upload("edit", "sst") });
        self.commit(job);
        let edited = self.state.open("sst", None).unwrap().clone();

        let nightly = derivation("nightly", &edited, "mean");
        let job = self.submit(Submission { ttl: Some(Ttl::Ms(1 << 30)), ..nightly });
        self.commit(job);
        let mean = self.state.open("mean", None).unwrap().clone();
        let job = self.submit(derivation("variant", &mean, "mean"));
        self.commit(job);

        let failing = creation("failing", "ice");
        let unfinished = vec![failing.program.output.region.clone()];
        let job = self.submit(Submission { input: Input::Fresh(placement()), ..failing });
        self.finish(job, Outcome::Fail { error: error!(Full, "the disks are full"), unfinished });
        let job = self.submit(derivation("cancelled", &edited, "other"));
        self.run(change::Cancel { job, user: user("ann") });
        let error = error!(Invalid, "there is no such dimension");
        let refusal = change::Refuse { user: "ann".into(), request_id: "refused".into(), error };
        self.try_run(refusal).unwrap_err();
        let job = self.submit(Submission {
            precedent_key: Some(token("steps")),
            ..derivation("running", &edited, "other")
        });
        let stripes = vec![halocline_core::Stripe { number: 0, members: vec![0, 1], period: 2 }];
        let nodes = [(0, [(1, vec![NodeId(2)])].into())].into();
        let precedent = crate::Precedent { source: Some(edited.cells), nodes, stripes };
        self.run(change::SetPrecedent { job, fence: 1, precedent });
        self.run(change::NoteWaiting { job, fence: 1, is_waiting: true });
        let attempts = Attempts { furthest: Milestone { start: 0, stage: 1, bricks: 2 }, spent: 1 };
        self.run(change::RecordAttempts { job, fence: 1, attempts });
        self.run(change::Rescue(change::Assign { job, fence: 1, node: NodeId(2) }));
        edited
    }

    fn share(&mut self, version: &Version) {
        let revoked = ShareKey { id: 2, ..SHARE };
        for key in [SHARE, revoked] {
            self.run(Change::Access(AccessChange::Share(Share {
                key,
                user: "ann".into(),
                token: token("ann"),
                name: version.name.clone(),
                version: version.number,
                cells: version.cells,
                end_date_ms: Some(1 << 41),
            })));
        }
        self.run(Change::Access(AccessChange::RevokeShares(vec![revoked])));
        self.run(Change::Access(AccessChange::Expire { date_ms: 1 << 40 }));
    }

    /// Publishes one batch, and leaves a draft of another.
    fn write_dataset(&mut self) {
        let mut record = creation("record", "sea");
        let dims = vec![halocline_core::dataset::VARIABLES.into()];
        record.program.output =
            halocline_core::Schema::new(dims, halocline_core::DType::UInt8, &[1], vec![1]).unwrap();
        let (batch, mut drafts) = (token("batch"), Vec::new());
        let left = (creation("left", "ice.u"), token("other batch"));
        for (job, batch) in [left, (record, batch), (creation("variable", "sea.u"), batch)] {
            drafts.push(halocline_core::unnamed(&job.user, &job.request_id));
            let job = self.submit(Submission { batch: Some(batch), ..job });
            self.commit(job);
        }
        let (name, variables, drafts) = ("sea".into(), vec!["u".into()], drafts.split_off(1));
        let (onto, ttl, silent) = (None, None, <_>::default());
        let all = crate::Publication { name, batch, variables, drafts, onto, ttl, silent };
        for act in [Act::Publish(all), Act::Abandon { batch }] {
            self.run(change::Act { request_id: "dataset".into(), user: user("ann"), act });
        }
    }

    fn act_on_names(&mut self) {
        let prune = |scope| Act::Prune(Pruning { scope, keep: 2 });
        let acts = [
            Act::Remove { name: "mean".into(), purge: false },
            Act::Restore {
                name: "mean".into(),
                number: Some(1),
                ttl: Some(Ttl::Never),
                spares_archive: false,
            },
            Act::SetTtl { name: "mean".into(), ttl: Ttl::Ms(1 << 30) },
            prune(Scope::Name("mean".into())),
            prune(Scope::User("ann".into())),
            prune(Scope::All),
            Act::HandOver { name: "mean".into(), to: "bob".into() },
            Act::SetQuota { user: "bob".into(), quota: Some(Some(1 << 30)) },
            Act::SetPolicy { default_ttl: None, max_ttl: None, default_quota: Some(None) },
            Act::Remove { name: "mean".into(), purge: false },
            Act::Restore {
                name: "mean".into(),
                number: None,
                ttl: Some(Ttl::Ms(1 << 30)),
                spares_archive: false,
            },
        ];
        for (number, act) in acts.into_iter().enumerate() {
            self.run(change::Act { request_id: number.to_string(), user: user("admin"), act });
        }
        self.run(Change::Tidy(Retention { version_ms: 1 << 30, work_ms: 1 << 30 }));
    }

    /// Its user has a quota, so its parts are counted.
    fn begin_upload(&mut self) {
        let input = Input::Fresh(placement());
        let job = self.submit(Submission { user: "bob".into(), input, ..upload("open", "salt") });
        self.run(change::CountPart { job, part: BrickId(0), bytes: 300, linked: 0 });
    }

    fn set_desired_state(&mut self, id: u64, desired_state: DesiredState) {
        let (stamp, silent) = (self.state.roster_stamp(), BTreeSet::from([NodeId(9)]));
        self.run(change::SetDesiredState { node: NodeId(id), desired_state, stamp, silent });
    }

    /// Leaves replicas that are settled, filling, arriving and former.
    fn move_data(&mut self, version: &Version) {
        let [one, three, four, six, eight] = [1, 3, 4, 6, 8].map(NodeId);
        let set = ReplicaSetId(1);
        self.register(8);
        self.register(9);
        self.run(change::ChangeReplicas(vec![
            Step::Split { set, epoch: 0 },
            Step::Move { set, epoch: 0, from: one, to: four },
            Step::Abandon { set, epoch: 1 },
            Step::Move { set, epoch: 1, from: one, to: six },
            Step::Review(set),
            Step::Refill { set, to: eight },
            Step::Grown(eight),
            Step::Unpin(halocline_core::JobId(1)),
            Step::Excuse { job: halocline_core::JobId(1), node: one },
            Step::Recruit { shard: version.cells.shard(0), to: four },
            Step::Relieve { job: halocline_core::JobId(1), node: one },
            Step::Reopen { job: halocline_core::JobId(1), fence: 2 },
            Step::Triple(set),
            Step::GiveCopies { set, epoch: 0 },
            Step::TakeCopiesBack { set, epoch: 0, keep: one },
            Step::Reinstate { set, epoch: 0, from: one, to: four },
        ]));
        self.run(change::Filled { node: six, sets: vec![(set, 2)], silent: [NodeId(99)].into() });
        self.run(change::ChangeReplicas(vec![Step::Move {
            set,
            epoch: 3,
            from: three,
            to: eight,
        }]));
        self.run(change::Damaged { node: three, shard: version.cells.shard(1) });
        self.set_desired_state(1, DesiredState::Drain);
        self.set_desired_state(7, DesiredState::Remove);
        self.run(change::Dismiss { node: NodeId(7) });
        self.run(change::Retire { node: four, incarnation: 4 });
        let stamp = self.state.roster_stamp();
        self.run(change::Reserve { nodes: [three].into(), period_ms: 1 << 40, stamp });
    }

    fn dispute_and_restore(&mut self, version: &Version) {
        let replacing = Some(Replacing { version: Some(2), times: Digest::of(b"times") });
        self.submit(Submission { overwrite: None, replacing, ..upload("replacing", "sst") });
        for (id, overwrite) in [("sparing", Overwrite::Never), ("again", Overwrite::UpTo(JobId(1)))]
        {
            self.submit(Submission { overwrite: Some(overwrite), ..creation(id, "ice") });
        }
        let job = self.submit(derivation("disputed", version, "other"));
        let (outvoted, what) = ([NodeId(2)].into(), "a halo differed".into());
        let dispute = Dispute { job, attempt: 0, outvoted, is_settled: false, what };
        self.run(change::Dispute { dispute, silent: [NodeId(9)].into() });
        let outvoted = [NodeId(3), NodeId(5)].into();
        self.run(change::NameSuspects { outvoted, silent: BTreeSet::new() });
        let shards = vec![version.cells.shard(1)];
        self.run(change::Inventory { node: NodeId(6), incarnation: 6, shards, is_last: true });
    }

    /// Goes on to a restore from a backup, which revokes every token and share.
    pub fn restored() -> Self {
        let mut history = Self::new();
        history.run(change::Restored { attempt: 1, first: token("admin") });
        history.run(BackupChange::Pin(token("backup")));
        history.run(BackupChange::Renew(token("backup")));
        history.run(BackupChange::Unpin(token("another backup")));
        history.run(BackupChange::AdoptRules(<_>::default()));
        let [ended, running] =
            ["ended", "running"].map(|it| crate::Ticket { restore: token(it), fence: 1 });
        history.run(BackupChange::TakeRestore(ended, "1-a".into()));
        history.run(BackupChange::EndRestore(ended, Ok(<_>::default())));
        history.run(BackupChange::TakeRestore(running, "1-a".into()));
        history.run(BackupChange::RenewRestore(running));
        history.run(change::Seal { id: 4 });
        history.run(change::Resume { id: 4 });
        history.run(change::Seal { id: 5 });
        let survivors = history.state.active_nodes().map(|(id, _)| id).collect();
        history.run(change::Recover {
            generation: 1,
            survivors,
            first: token("admin"),
            restore: Some(3),
        });
        history
    }
}
