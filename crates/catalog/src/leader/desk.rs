//! Answers heartbeats, reads and writes, for one term.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use halocline_core::{NodeId, Peer, Result, ensure};
use openraft::ReadPolicy;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{dates::Dates, liveness::Liveness};
use crate::{
    Listing, Outcome,
    codec::encode,
    consensus::{Replica, Voter},
    link::{
        Link,
        wire::{Errand, Query, Refusal, Roster},
    },
    listing::PAGE_VERSIONS,
    state::{AccessChange, AccessQuery, Applied, Change, Command, State},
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
                    Query::Access(AccessQuery::Shared(key)) => {
                        self.expire_shares(Some(key)).await?
                    }
                    Query::Access(AccessQuery::Shares(_)) => self.expire_shares(None).await?,
                    _ => {}
                }
                Ok(self.read(from.id, query)?)
            }
            // The write has just proved that this node leads, so the read need not ask the voters.
            Errand::WriteAndRead(change, query) => self
                .accept(change)
                .await
                .map(|applied| encode(&(applied, self.read(from.id, query).ok()))),
        };
        self.link.witness(self.voter.replica().applied);
        answer
    }

    pub async fn confirm(&self, policy: ReadPolicy) -> Result<(), Refusal> {
        let confirmed = self.voter.raft.ensure_linearizable(policy).await;
        confirmed.map(drop).map_err(|_| Refusal::retry("its leader cannot reach enough voters"))
    }

    async fn accept(&self, mut change: Change) -> Result<Applied, Refusal> {
        if !matches!(change, Change::Register { .. }) && !self.is_open(&self.voter.replica()) {
            return Err(Refusal::retry("the cluster is still being founded"));
        }
        if matches!(change, Change::Submit { .. } | Change::PutLabels { .. }) {
            let replica = self.voter.replica();
            self.check_voters(&replica)?;
            self.check_room(&replica)?;
        }
        if let Change::Submit { disks, .. } = &mut change {
            let (known, is_whole) = self.disks(&self.voter.replica().state);
            *disks = is_whole.then_some(known);
        }
        if let Change::Access(AccessChange::Share(share)) = &mut change {
            self.date_share(share)?;
        }
        let commits = matches!(change, Change::Finish { outcome: Outcome::Commit { .. }, .. });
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

    fn read(&self, node: NodeId, query: Query) -> Result<Bytes> {
        let replica = self.voter.replica();
        let state = &replica.state;
        Ok(match query {
            Query::Roster { since } => encode(&self.roster(state, since)),
            Query::Sites { since, recipe } => {
                let paces = state.active_nodes().map(|(id, _)| (id, state.pace(id)));
                let last_try = recipe.and_then(|recipe| state.last_try(recipe));
                let is_unknown = |id| id != self.link.me.id && self.liveness.lock().is_unknown(id);
                let is_unsure = state.active_nodes().any(|(id, _)| is_unknown(id));
                encode(&(is_unsure, self.roster(state, since), paces.collect::<Vec<_>>(), last_try))
            }
            Query::Usage => encode(&state.usage(self.disks(state).0)),
            Query::UsageOf { name } => encode(&state.usage_of(&name, self.clock_ms())?),
            Query::UsageByName { owner, after } => {
                let mut names = state.usage_by_name(owner.as_deref(), &after, self.clock_ms());
                let page = Vec::from_iter(names.by_ref().take(PAGE_VERSIONS));
                encode(&(page, names.next().is_some()))
            }
            Query::Rehearse { user, pruning } => encode(&state.rehearse(&user, &pruning)?),
            Query::Clock => encode(&self.clock_ms()),
            Query::Ready => encode(&self.is_ready(&replica)),
            Query::Outlook { nodes } => encode(&self.outlook(&replica, &nodes)?),
            Query::Status => encode(&self.status(&replica)),
            Query::Access(query) => {
                state.read_access(query, self.link.config.admin_token_hash, self.clock_ms())?
            }
            Query::Open { name, number } => encode(state.open(&name, number)?),
            Query::Locate { cells, shards } => encode(&state.locate(cells, shards.as_deref())?),
            Query::List { after } => encode(&Listing::first_of(state.list(&after))),
            Query::Versions { name, after } => {
                encode(&Listing::first_of(state.versions(&name, after)))
            }
            Query::LabelPiece(hash) => encode(state.label_piece(hash)?),
            Query::Job(id) => encode(state.job(id)?),
            Query::Jobs(filter) => encode(&filter.apply(state.jobs())),
            Query::Node { name } => encode(&state.find_node(&name)?),
            Query::Holdings(inquiry) => {
                encode(&state.holdings(node, &inquiry, self.liveness.lock().silent()))
            }
        })
    }
}
