//! A running Raft node: a voter, or a learner about to become one.

use std::{convert::Infallible, sync::Arc};

use bytes::Bytes;
use halocline_core::{Digest, Error, Peer, Result, ensure, error};
use openraft::{
    Raft, SnapshotPolicy,
    async_runtime::WatchReceiver,
    raft::{SnapshotResponse, VoteRequest},
    storage::RaftLogStorage,
    vote::leader_id_adv::LeaderId,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    select,
    sync::{SetOnce, watch},
    task::JoinHandle,
    time::{sleep, timeout},
};

use super::{
    Metadata,
    gate::Gate,
    hearing::Hearing,
    log::Log,
    machine::{Machine, Snapshot},
    network::Connector,
    vigil::Vigil,
};
use crate::{
    Trouble,
    codec::encode,
    link::Link,
    raft::{Membership, Position, Runtime, Types, Vote, generation_of},
    timeouts,
    wire::{Message, Refusal, Rejected, Report, SnapshotPart},
};

/// The log grows by this much, or by half a snapshot if that is more, between snapshots.
const SNAPSHOT_AFTER_BYTES: u64 = 4 << 20;

fn raft_config() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: timeouts::ms(timeouts::RAFT_HEARTBEAT),
        heartbeat_min_interval: Some(timeouts::ms(timeouts::RAFT_HEARTBEAT_MIN)),
        election_timeout_min: timeouts::ms(timeouts::ELECTION_MIN),
        election_timeout_max: timeouts::ms(timeouts::ELECTION_MAX),
        enable_pre_vote: Some(true),
        backoff: Some(timeouts::RAFT_BACKOFF.into()),
        broadcast_submitted_on_append: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 64,
        install_snapshot_timeout: timeouts::ms(timeouts::SNAPSHOT),
        // A restarted voter may have lost entries, and campaigns only once it has caught up.
        allow_log_reversion: Some(true),
        enable_leader_restore: Some(false),
        enable_elect: false,
        ..Default::default()
    }
}

pub(crate) struct Voter {
    pub raft: Raft<Types, Machine>,
    pub(super) link: Arc<Link>,
    pub(super) log: Log,
    pub(super) gate: Arc<Gate>,
    /// The last voter that sent a message here. A node that has no log yet knows of no other voter.
    pub(super) caller: Mutex<Option<Peer>>,
    pub(super) machine: Machine,
    /// The generation that its log belongs to.
    pub(super) generation: u64,
    /// The newest generation that the node had heard of when the log was opened. If that is later
    /// than the log's own, the voter is *fenced*: it keeps its log for a recovery to read, and
    /// takes no part in consensus.
    pub(super) opened_in: u64,
    /// Set once a leader of that generation has sent it entries or a snapshot.
    pub(super) enlisted: SetOnce<()>,
    /// Why this node cannot serve, if it cannot.
    pub trouble: watch::Sender<Option<Trouble>>,
    pub(super) vigil: Mutex<Vigil>,
    /// The snapshot that is being received.
    incoming: Mutex<Incoming>,
}

#[derive(Default)]
struct Incoming {
    /// The hash of the whole snapshot.
    hash: Digest,
    /// The bytes that have arrived so far.
    bytes: Vec<u8>,
}

/// The tasks and handles through which a voter writes its files.
pub(super) struct Files {
    writer: JoinHandle<()>,
    machine: Machine,
}

impl Files {
    /// Waits until nothing of a stopped voter can touch its files.
    pub async fn released(self) {
        self.writer.await.ok();
        self.machine.last_handle().await;
    }
}

fn stopped(cause: impl std::fmt::Display) -> Error {
    error!(Unavailable, "this node's copy of the catalog has stopped: {cause}")
}

impl Voter {
    pub(super) async fn open(link: &Arc<Link>) -> Result<(Self, Files)> {
        let mark = &link.config.format_mark;
        let machine =
            Machine::open(&link.platform, mark.clone(), link.config.checks_invariants).await?;
        let (log, writer) = Log::open(&link.platform, mark.clone()).await?;
        let snapshot = machine.metadata().applied;
        let voted_in = |log: &Log| log.vote().map(|vote| generation_of(vote.leader_id.term));
        let ended_in = log.last().map(|last| generation_of(last.leader_id.term));
        // A recovery may write only the snapshot, and leave the log of an earlier generation. A
        // snapshot whose log was deleted must not be given a vote.
        if let Some((snapshot, earlier)) = snapshot.zip(voted_in(&log).or(ended_in))
            && generation_of(snapshot.leader_id.term) > earlier
        {
            log.restart_at(snapshot).await?;
        }
        let purged = log.clone().get_log_state().await?.last_purged_log_id;
        ensure!(
            purged <= snapshot,
            Corrupt,
            "this node's snapshot of the catalog is missing or too old"
        );
        let logged_in = log.last().or(snapshot).map(|last| generation_of(last.leader_id.term));
        let generation = voted_in(&log).or(logged_in).unwrap_or(link.generation());
        link.hear_generation(generation);
        let opened_in = link.generation();
        log.tenures().note_snapshot(&machine.metadata().state);
        *link.tenures.lock() = log.tenures();
        let gate = Arc::new(Gate::default());
        let hearing = Arc::new(Hearing::default());
        let connector =
            Connector { link: link.clone(), gate: gate.clone(), hearing: hearing.clone() };
        let config = Arc::new(raft_config().validate().expect("the timings are consistent"));
        let raft = Raft::new(link.me.id.0, config, connector, log.clone(), machine.clone());
        let raft = Runtime::scope(link.platform.host.random(), raft).await.map_err(stopped)?;
        hearing.watch(raft.metrics());
        let files = Files { writer, machine: machine.clone() };
        let (link, caller, incoming) = (link.clone(), Mutex::default(), Mutex::default());
        let trouble = watch::Sender::default();
        Ok((
            Self {
                raft,
                link,
                log,
                gate,
                caller,
                machine,
                generation,
                opened_in,
                enlisted: SetOnce::new(),
                trouble,
                vigil: Mutex::new(Vigil::new()),
                incoming,
            },
            files,
        ))
    }

    /// Starts a new log, with this node as its only voter.
    pub(super) async fn found(&self) -> Result<()> {
        let Peer { id, addr } = &self.link.me;
        let voters = std::collections::BTreeMap::from([(id.0, openraft::BasicNode::new(addr))]);
        if self.log.last().is_none() {
            self.raft.initialize(voters).await.map_err(stopped)?;
        }
        self.log.flush().await?;
        self.gate.open(None);
        Ok(())
    }

    pub fn metadata(&self) -> MutexGuard<'_, Metadata> {
        self.machine.metadata()
    }

    /// The newest membership in the log, whether or not it is committed.
    pub fn membership(&self) -> Membership {
        self.raft.metrics().borrow_watched().membership_config.membership().clone()
    }

    pub fn is_taking_part(&self) -> bool {
        self.gate.is_open()
    }

    /// Whether its log still ends before the recovery that began its generation.
    pub(super) fn is_behind(&self) -> bool {
        self.log.last().is_some_and(|last| generation_of(last.leader_id.term) < self.generation)
    }

    /// Whether the disk is too full for the log to keep its reserve.
    pub fn is_low_on_space(&self) -> bool {
        self.log.is_low_on_space()
    }

    /// Lets this node campaign. It must have caught up first. If an old log named it as the only
    /// voter it would need no messages to win, so the gate would not stop it.
    pub(super) async fn stand(&self) {
        self.raft.runtime_config().elect(true);
        if !self.raft.is_leader() && self.membership().voter_ids().eq([self.link.me.id.0]) {
            self.raft.trigger().elect(false).await.ok();
        }
    }

    /// Holds back this node's campaigns for a [`timeouts::settling_time`] after each change of
    /// leader, and for as long as nobody can call it.
    pub(super) async fn spare_new_leaders(&self) -> Infallible {
        let (mut leaders, mut trouble) = (self.link.leaders(), self.trouble.subscribe());
        loop {
            let is_callable = *trouble.borrow_and_update() != Some(Trouble::Uncallable);
            self.raft.runtime_config().elect(is_callable);
            let had_one = leaders.borrow_and_update().is_some();
            select! {
                biased;
                changed = leaders.changed() => changed.expect("the link holds the sender"),
                _ = trouble.changed() => continue,
                never = self.keep_vigil(), if is_callable => match never {},
            }
            if !had_one {
                continue;
            }
            self.raft.runtime_config().elect(false);
            while timeout(timeouts::settling_time(self.link.nodes()), leaders.changed())
                .await
                .is_ok()
            {}
        }
    }

    /// Keeps Raft from ever mixing two generations' terms or entries.
    fn check_generation(&self, other: u64) -> Result<()> {
        let is_current = other == self.generation && other == self.link.generation();
        ensure!(is_current, Unavailable, "the catalog has been recovered since");
        Ok(())
    }

    /// Durably raises this node's vote, which Raft refuses while it follows a live leader.
    pub(super) async fn take_up(&self, vote: Vote) -> Result<()> {
        self.check_generation(generation_of(vote.leader_id.term))?;
        if self.log.vote() < Some(vote) {
            let newest = Position::new(LeaderId { term: u64::MAX, node_id: 0 }, 0);
            self.raft.vote(VoteRequest::new(vote, Some(newest))).await.map_err(stopped)?;
        }
        ensure!(self.log.vote() >= Some(vote), Unavailable, "this voter follows a leader");
        Ok(self.log.flush().await?)
    }

    pub(super) async fn report(&self, fence: Option<u64>) -> Result<Report> {
        if let Some(term) = fence {
            self.take_up(Vote::new(term, 0)).await?;
        }
        let report = self
            .raft
            .with_raft_state(|state| state.membership_state.effective().membership().clone());
        let membership = report.await.map_err(stopped)?;
        let term = self.log.vote().map_or(0, |vote| vote.leader_id.term);
        Ok(Report { term, last: self.log.last(), membership })
    }

    pub async fn handle(&self, from: Peer, message: Message) -> Result<Bytes, Refusal> {
        let generation = message.generation().unwrap_or(self.generation);
        if generation == self.opened_in
            && matches!(message, Message::Append(_) | Message::Snapshot(_))
        {
            self.enlisted.set(()).ok();
        }
        self.check_generation(generation).map_err(Refusal::retry)?;
        *self.caller.lock() = Some(from);
        self.gate.admit(&message)?;
        if let Message::Append(append) = &message {
            self.vigil.lock().hear(append.vote);
        }
        let raft = &self.raft;
        Ok(match message {
            Message::Misses(leader) => {
                encode(&self.log.last().filter(|_| self.vigil.lock().misses(leader)))
            }
            Message::Append(append) => encode(
                &raft.append_entries(append).await.map_err(Refusal::retry)?.map_err(Rejected::from),
            ),
            Message::PreVote(ask) => encode(&raft.pre_vote(ask).await.map_err(Refusal::retry)?),
            Message::Vote(ask) => encode(&raft.vote(ask).await.map_err(Refusal::retry)?),
            Message::Transfer(ask) => {
                encode(&raft.handle_transfer_leader(ask).await.map_err(Refusal::retry)?)
            }
            Message::Snapshot(part) => encode(&self.receive(part).await?),
            Message::MakeRoom { bytes } => {
                encode(&self.log.make_room(bytes).await.map_err(Error::from)?)
            }
            Message::Survey { fence } => {
                self.check_has_log()?;
                encode(&self.report(fence).await?)
            }
        })
    }

    async fn receive(&self, part: SnapshotPart) -> Result<Option<SnapshotResponse<Types>>> {
        let snapshot = {
            let Incoming { hash, bytes } = &mut *self.incoming.lock();
            if *hash != part.hash {
                (*hash, *bytes) = (part.hash, Vec::new());
            }
            ensure!(part.offset <= bytes.len(), Unavailable, "part of the snapshot is missing");
            if part.offset == bytes.len() {
                bytes.extend_from_slice(&part.bytes);
            }
            if !part.last {
                return Ok(None);
            }
            Bytes::from(std::mem::take(bytes))
        };
        let whole = snapshot.clone();
        let hash = self.link.platform.workers.io(move || Digest::of(&whole)).await;
        ensure!(hash == part.hash, Corrupt, "the snapshot was damaged on its way");
        let install =
            self.raft.install_full_snapshot(part.vote, Snapshot { meta: part.meta, snapshot });
        let response = install.await.map_err(stopped)?;
        self.log.tenures().note_snapshot(&self.metadata().state);
        Ok(Some(response))
    }

    /// Takes snapshots and restores the log's reserve, until Raft stops.
    pub(super) async fn maintain(&self) -> Error {
        let mut covered_bytes = 0;
        loop {
            sleep(timeouts::LOG_MAINTENANCE).await;
            if let Err(fatal) = self.raft.metrics().borrow_watched().running_state.clone() {
                return stopped(fatal);
            }
            // Raft does not hear of a failed write that was not its own.
            if (self.is_low_on_space() || self.log.is_broken())
                && let Err(cause) = self.log.flush().await
            {
                return stopped(cause);
            }
            let snapshot_bytes = self.machine.snapshot_bytes().await;
            let growth = self.log.written_bytes() - covered_bytes;
            if growth >= SNAPSHOT_AFTER_BYTES.max(snapshot_bytes / 2)
                && self.can_snapshot(snapshot_bytes + growth).await
            {
                covered_bytes += growth;
                self.raft.trigger().snapshot().await.ok();
            }
        }
    }

    /// Writes the log and the snapshot afresh from memory, so that their rot cannot add up unseen.
    /// False if that must be tried again.
    pub async fn rewrite_files(&self) -> bool {
        let bytes = self.machine.snapshot_bytes().await;
        self.can_snapshot(bytes + SNAPSHOT_AFTER_BYTES).await
            && self.log.rewrite().await.is_ok()
            && (bytes == 0 || self.raft.trigger().snapshot().await.is_ok())
    }

    /// Raft stops if a snapshot cannot be saved, so none is tried without ample room. Nor is one
    /// tried in a folder that an earlier release must still be able to read.
    async fn can_snapshot(&self, bytes: u64) -> bool {
        let disk = self.link.platform.disk.clone();
        let space =
            self.link.platform.workers.io(move || disk.space_at(crate::files::FOLDER)).await;
        self.is_taking_part()
            && self.link.config.format_mark.is_raised()
            && space.is_ok_and(|space| space.free > 2 * bytes)
    }
}
