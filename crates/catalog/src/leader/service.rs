//! The leader's service, which answers heartbeats, reads and writes during one term.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use halocline_core::{NodeId, Peer, Result, ensure};
use halocline_platform::MESSAGE_BYTES;
use openraft::{ReadPolicy, raft::linearizable_read::LinearizerOption};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    dates::{Clock, Dates},
    door::{Door, disks_full},
    liveness::Liveness,
    rounds::Rounds,
};
use crate::{
    Act, Outcome, Verdict,
    codec::{decode, encode},
    consensus::{Metadata, Voter},
    link::Link,
    state::{
        AccessChange, Applied, Burden, Change, Command, RULES, State,
        change::{self, Register},
    },
    timeouts,
    wire::{LeaderRequest, Refusal, Roster, WrittenAndRead, read::Query},
};

pub(super) struct Service {
    pub link: Arc<Link>,
    pub voter: Arc<Voter>,
    /// To avoid deadlock, this lock is taken after that of the voter's metadata, and never before
    /// it.
    pub liveness: Mutex<Liveness>,
    /// This lock too is taken after that of the metadata.
    pub dates: Mutex<Dates>,
    /// When Raft last confirmed that this node leads.
    pub leased: Mutex<Instant>,
    pub door: Door,
    rounds: Rounds,
    /// When this term began.
    began: Instant,
    /// This lock is taken last of all.
    pub clock: Mutex<Clock>,
}

impl Service {
    pub fn new(link: Arc<Link>, voter: Arc<Voter>, silent: BTreeMap<NodeId, Duration>) -> Self {
        let began = Instant::now();
        let first_clock_ms = voter.metadata().state.clock_ms();
        // If a follower has already told this node that it leads, the previous leader is on record
        // as deposed.
        let last = link.leader().map(|leader| leader.peer.id).filter(|&id| id != link.me.id);
        let predecessor = last.or(link.deposed());
        let liveness = Liveness::new(silent, predecessor).into();
        Self {
            link,
            voter,
            liveness,
            dates: Mutex::default(),
            leased: Mutex::new(began),
            door: Door::default(),
            rounds: Rounds::default(),
            began,
            clock: Clock::new(first_clock_ms).into(),
        }
    }

    /// See [`Command::clock_ms`].
    pub fn clock_ms(&self) -> u64 {
        self.clock.lock().now_ms()
    }

    pub fn time_as_leader(&self) -> Duration {
        self.began.elapsed()
    }

    pub async fn handle(
        &self,
        from: Peer,
        leader_request: LeaderRequest,
    ) -> Result<Bytes, Refusal> {
        // A node needs the first of these to vote, and the second to serve.
        if matches!(
            leader_request,
            LeaderRequest::Barrier | LeaderRequest::Write(Change::Register(_))
        ) {
            self.refuse_twin(&from).await?;
        }
        if let LeaderRequest::Write(Change::Register(register)) = &leader_request {
            self.check_newcomer(register).await?;
        }
        let answer = match leader_request {
            LeaderRequest::Heartbeat(heartbeat) => {
                Ok(encode(&self.answer_heartbeat(from.id, heartbeat).await?))
            }
            LeaderRequest::Barrier => {
                Ok(encode(&self.voter.raft.write_blank().await.map_err(Refusal::retry)?.log_id))
            }
            LeaderRequest::Write(change) => {
                self.accept(change).await.map(|applied| encode(&applied))
            }
            LeaderRequest::Read(query) => {
                self.check_unsealed()?;
                let read =
                    self.rounds.answer(self.confirm_round(), self.read_timely(from.id, query));
                Ok(read.await?)
            }
            LeaderRequest::Reads(queries) => {
                self.check_unsealed()?;
                let read =
                    |query: Bytes| async move { self.read_timely(from.id, decode(&query)?).await };
                let answers = self.rounds.answer_batch(self.confirm_round(), queries, read);
                Ok(encode(&answers.await?))
            }
            // The write has just proved that this node leads, so the read need not ask the voters.
            LeaderRequest::WriteAndRead(change, query) => {
                self.accept(change).await.map(|written| {
                    encode(&WrittenAndRead { written, read: self.read(from.id, query).ok() })
                })
            }
        };
        let (applied, leaps) = {
            let metadata = self.voter.metadata();
            (metadata.applied, metadata.leaps.clone())
        };
        self.link.note_commit(applied, leaps);
        // A message has room for what goes around the answer too.
        let bytes = answer.as_ref().map_or(0, Bytes::len);
        ensure!(
            bytes + 1024 <= MESSAGE_BYTES,
            Internal,
            "the catalog's answer of {bytes} bytes is too large to send"
        );
        answer
    }

    async fn confirm_round(&self) -> bool {
        let afresh = LinearizerOption::from(ReadPolicy::ReadIndex);
        self.confirm(afresh.with_wait_timeout(timeouts::READ_ROUND)).await.is_ok()
    }

    /// Answers a read, having first ended any share that it asks about and whose time is up.
    async fn read_timely(&self, from: NodeId, query: Query) -> Result<Bytes, Refusal> {
        match query {
            Query::Shared(ref read) => self.expire_shares(Some(read.key)).await?,
            Query::Shares(_) => self.expire_shares(None).await?,
            _ => {}
        }
        Ok(self.read(from, query)?)
    }

    fn check_unsealed(&self) -> Result<(), Refusal> {
        self.voter.metadata().state.check_unsealed().map_err(Refusal::retry)
    }

    async fn refuse_twin(&self, node: &Peer) -> Result<()> {
        let recorded = {
            let state = &self.voter.metadata().state;
            state.incarnation(node.id).map(|_| state.peer(node.id).addr)
        };
        match recorded.filter(|addr| *addr != node.addr) {
            Some(addr) => self.link.check_vacated(node, addr).await,
            None => Ok(()),
        }
    }

    /// Refuses a registration that would displace a running node, or one whose disk is not mounted.
    async fn check_newcomer(&self, Register { peer, attempt, info, .. }: &Register) -> Result<()> {
        let is_taken = {
            let (state, liveness) = (&self.voter.metadata().state, self.liveness.lock());
            let Ok(occupant) = state.find_node(&peer.addr) else { return Ok(()) };
            state.check_mounts(peer.id, info, occupant)?;
            state.incarnation(occupant).is_some() && !liveness.silent().contains(&occupant)
        };
        if is_taken { self.link.check_claim(peer, *attempt).await } else { Ok(()) }
    }

    pub async fn confirm(&self, policy: impl Into<LinearizerOption>) -> Result<(), Refusal> {
        let confirmed = self.voter.raft.ensure_linearizable(policy).await;
        confirmed.map(drop).map_err(|_| Refusal::retry("its leader cannot reach enough voters"))
    }

    async fn accept(&self, mut change: Change) -> Result<Applied, Refusal> {
        self.check_unsealed()?;
        if !matches!(change, Change::Register(_)) && !self.is_open(&self.voter.metadata()) {
            return Err(Refusal::retry("the cluster is still being founded"));
        }
        if let Change::Act(change::Act { act: Act::Publish(publication), .. }) = &mut change {
            let lost = async |&node: &NodeId| self.finds_lost(node).await.then_some(node);
            let lost = join_all(publication.silent.iter().map(lost)).await;
            publication.silent = lost.into_iter().flatten().collect();
        }
        let mut burden = self.voter.metadata().state.burden(&change);
        if matches!(burden, Burden::Answered(_)) {
            self.confirm(ReadPolicy::ReadIndex).await?;
            burden = self.voter.metadata().state.burden(&change);
        }
        let is_audited = matches!(change, Change::Submit(_) | Change::Finish(_) | Change::Act(_));
        if let Burden::Answered(answer) = burden {
            // The first try may have ended because its audit got no answer.
            if is_audited {
                self.voter.audit().await?;
            }
            return Ok(answer?);
        }
        if matches!(change, Change::Submit(_) | Change::PutLabels(_)) {
            self.check_voters(&self.voter.metadata())?;
        }
        if matches!(change, Change::Seal(_)) {
            self.check_room_for_seal()?;
        }
        let _turn = self.let_in(&change, burden).await?;
        if let Change::Submit(submit) = &mut change {
            let disks = self.disks(&self.voter.metadata().state);
            submit.disks = disks.is_whole.then_some(disks.known);
        }
        if let Change::Access(AccessChange::Share(share)) = &mut change {
            self.date_share(share)?;
        }
        if let Change::Act(change::Act { act: Act::Publish(publication), .. }) = &mut change {
            publication.silent.extend(self.liveness.lock().silent());
        }
        if let Change::Finish(finish) = &change {
            let silent = self.liveness.lock().silent().clone();
            if self.voter.metadata().state.lacks_custody(finish, &silent) {
                // A leader that has been cut off finds all nodes silent.
                self.confirm(ReadPolicy::ReadIndex).await?;
                return Ok(Verdict::Stale(Vec::new()).into());
            }
        }
        let commits =
            matches!(&change, Change::Finish(it) if matches!(it.outcome, Outcome::Commit { .. }));
        let reach = |step| {
            if commits {
                self.link.platform.host.reached(step);
            }
        };
        reach("catalog.before_commit");
        let applied = self.write(change).await;
        if is_audited && !matches!(applied, Err(Refusal::Retry(_))) {
            self.voter.audit().await?;
        }
        let applied = applied?;
        reach("catalog.after_commit");
        Ok(applied)
    }

    pub async fn write(&self, change: Change) -> Result<Applied, Refusal> {
        let command = Command {
            wall_ms: self.link.platform.host.now_ms(),
            clock_ms: self.clock_ms(),
            rules: RULES,
            change,
        };
        let written = self.voter.raft.client_write(command).await;
        Ok(written.map_err(|_| Refusal::retry("its leader has stepped down"))?.data?)
    }

    pub fn is_established(&self, metadata: &Metadata) -> bool {
        let sets = metadata.membership.get_joint_config();
        let least = metadata.state.least_voters(self.link.config.least_voters());
        sets.iter().all(|voters| voters.len() >= least)
    }

    /// Whether nodes may read and repair. A recovered catalog allows that however few voters it
    /// has.
    pub fn is_open(&self, metadata: &Metadata) -> bool {
        self.is_established(metadata) || metadata.state.is_recovered()
    }

    /// Refuses new work while its commit would not survive two losses.
    fn check_voters(&self, metadata: &Metadata) -> Result<()> {
        ensure!(
            self.is_established(metadata),
            Unavailable,
            "the recovered cluster takes jobs once it has {} nodes; add some",
            self.link.config.least_voters()
        );
        Ok(())
    }

    /// Refuses new work once half of the voters are using up their logs' reserves. The reserve is
    /// needed to record the removals that free space.
    pub fn check_room(&self, metadata: &Metadata) -> Result<()> {
        let voters: Vec<_> = metadata.membership.voter_ids().map(NodeId).collect();
        let liveness = self.liveness.lock();
        let low_on_space = voters
            .iter()
            .filter(|&&id| liveness.live(id).is_some_and(|heartbeat| heartbeat.low_on_space));
        if 2 * low_on_space.count() < voters.len() { Ok(()) } else { Err(disks_full()) }
    }

    pub fn roster(&self, state: &State, since: u64) -> Roster {
        let silent = self.liveness.lock().silences();
        Roster { update: state.roster_since(since), silent }
    }
}
