//! Answers heartbeats, reads and writes, for one term.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use halocline_core::{NodeId, Peer, Result, ensure};
use openraft::ReadPolicy;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{dates::Dates, liveness::Liveness};
use crate::{
    Outcome,
    codec::encode,
    consensus::{Replica, Voter},
    link::Link,
    state::{AccessChange, Applied, Change, Command, State},
    wire::{Errand, Refusal, Roster, WrittenAndRead, read::Query},
};

pub(super) struct Desk {
    pub link: Arc<Link>,
    pub voter: Arc<Voter>,
    /// Taken after the replica's lock, never before it.
    pub liveness: Mutex<Liveness>,
    /// Also taken after the replica's lock.
    pub dates: Mutex<Dates>,
    /// When its lease was last confirmed.
    pub leased: Mutex<Instant>,
    /// When this term began, and the catalog's clock at the time.
    began: (Instant, u64),
}

impl Desk {
    pub fn new(link: Arc<Link>, voter: Arc<Voter>, silent: BTreeSet<NodeId>) -> Self {
        let began = (Instant::now(), voter.replica().state.clock_ms());
        // A follower may have told this node of its own election already.
        let last = link.leader().map(|leader| leader.peer.id).filter(|&id| id != link.me.id);
        let predecessor = last.or(link.deposed());
        let liveness = Liveness::new(silent, predecessor).into();
        Self { link, voter, liveness, dates: Mutex::default(), leased: Mutex::new(began.0), began }
    }

    /// See [`Command::clock_ms`].
    pub fn clock_ms(&self) -> u64 {
        self.began.1 + self.time_in_office().as_millis() as u64
    }

    pub fn time_in_office(&self) -> Duration {
        self.began.0.elapsed()
    }

    pub async fn handle(&self, from: Peer, errand: Errand) -> Result<Bytes, Refusal> {
        let answer = match errand {
            Errand::Beat(beat) => Ok(encode(&self.answer_beat(from.id, beat).await?)),
            Errand::Barrier => {
                Ok(encode(&self.voter.raft.write_blank().await.map_err(Refusal::retry)?.log_id))
            }
            Errand::Write(change) => self.accept(change).await.map(|applied| encode(&applied)),
            Errand::Read(query) => {
                self.confirm(ReadPolicy::ReadIndex).await?;
                match query {
                    Query::Shared(ref read) => self.expire_shares(Some(read.key)).await?,
                    Query::Shares(_) => self.expire_shares(None).await?,
                    _ => {}
                }
                Ok(self.read(from.id, query)?)
            }
            // The write has just proved that this node leads, so the read need not ask the voters.
            Errand::WriteAndRead(change, query) => self.accept(change).await.map(|written| {
                encode(&WrittenAndRead { written, read: self.read(from.id, query).ok() })
            }),
        };
        self.link.witness(self.voter.replica().applied);
        answer
    }

    pub async fn confirm(&self, policy: ReadPolicy) -> Result<(), Refusal> {
        let confirmed = self.voter.raft.ensure_linearizable(policy).await;
        confirmed.map(drop).map_err(|_| Refusal::retry("its leader cannot reach enough voters"))
    }

    async fn accept(&self, mut change: Change) -> Result<Applied, Refusal> {
        if !matches!(change, Change::Register(_)) && !self.is_open(&self.voter.replica()) {
            return Err(Refusal::retry("the cluster is still being founded"));
        }
        if matches!(change, Change::Submit(_) | Change::PutLabels(_)) {
            let replica = self.voter.replica();
            self.check_voters(&replica)?;
            self.check_room(&replica)?;
        }
        if let Change::Submit(submit) = &mut change {
            let disks = self.disks(&self.voter.replica().state);
            submit.disks = disks.is_whole.then_some(disks.known);
        }
        if let Change::Access(AccessChange::Share(share)) = &mut change {
            self.date_share(share)?;
        }
        let commits =
            matches!(&change, Change::Finish(it) if matches!(it.outcome, Outcome::Commit { .. }));
        let mark = |step| commits.then(|| self.link.platform.host.reached(step));
        mark("catalog.before_commit");
        let applied = self.write(change).await?;
        mark("catalog.after_commit");
        Ok(applied)
    }

    pub async fn write(&self, change: Change) -> Result<Applied, Refusal> {
        let command = Command {
            wall_ms: self.link.platform.host.now_ms(),
            clock_ms: self.clock_ms(),
            change,
        };
        let written = self.voter.raft.client_write(command).await;
        Ok(written.map_err(|_| Refusal::retry("its leader has stepped down"))?.data?)
    }

    pub fn is_established(&self, replica: &Replica) -> bool {
        let sets = replica.membership.get_joint_config();
        sets.iter().all(|voters| voters.len() >= self.link.config.least_voters())
    }

    /// Whether nodes may read and repair. A recovered catalog allows that with however few voters.
    pub fn is_open(&self, replica: &Replica) -> bool {
        self.is_established(replica) || replica.state.is_recovered()
    }

    /// Refuses new work while its commit would not survive two losses.
    fn check_voters(&self, replica: &Replica) -> Result<()> {
        ensure!(
            self.is_established(replica),
            Unavailable,
            "the recovered cluster takes jobs once it has {} nodes; add some",
            self.link.config.least_voters()
        );
        Ok(())
    }

    /// Refuses new work once a quorum would need its reserve, which is kept for making room.
    pub fn check_room(&self, replica: &Replica) -> Result<()> {
        let voters: Vec<_> = replica.membership.voter_ids().map(NodeId).collect();
        let liveness = self.liveness.lock();
        let cramped =
            voters.iter().filter(|&&id| liveness.live(id).is_some_and(|beat| beat.cramped));
        ensure!(
            2 * cramped.count() < voters.len(),
            Full,
            "the catalog's disks are full; free space with `halocline rm --purge`"
        );
        Ok(())
    }

    pub fn roster(&self, state: &State, since: u64) -> Roster {
        let silent = self.liveness.lock().silent().iter().copied().collect();
        Roster { update: state.roster_since(since), silent }
    }
}
