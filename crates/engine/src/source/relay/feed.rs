//! The holder's side of a relay.
//!
//! It reads each stretch when any voter first asks for it, and keeps it until all have it. A voter
//! that is a whole window ahead waits. If the window does not move, or the laggard is slow or silent,
//! the others go on without it, and each of its stretches is read again.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{RemoteHandle, Shared},
    stream::FuturesUnordered,
};
use halocline_catalog::Member;
use halocline_core::{NodeId, Result, ShardId};
use halocline_platform::Account;
use halocline_store::{Contents, Entry, Reach, Stretch};
use tokio::{sync::watch, time::timeout};

use super::{PATIENCE, Pace, STRETCHES_AHEAD, spawn};
use crate::{
    local::{LocalNode, Reservation},
    source::stretches::Stretches,
    timeouts,
    wire::Relayed,
};

/// The stretches by which one pass may be ahead of another, while the node has room for them.
const WINDOW: usize = 32;
/// The bricks that stay open, for each lane.
const OPEN_BRICKS: usize = 4;

pub struct Feed {
    local: LocalNode,
    voters: BTreeSet<NodeId>,
    lanes: usize,
    pace: Arc<Pace>,
    stretches: Stretches,
    state: watch::Sender<State>,
}

type Reading = Shared<RemoteHandle<Result<Vec<Bytes>>>>;

#[derive(Default)]
struct State {
    /// Oldest first.
    kept: VecDeque<Kept>,
    /// The voters that are not waited for, until they ask for a stretch that is still kept.
    laggards: BTreeSet<NodeId>,
}

struct Kept {
    name: Relayed,
    /// The voters that have yet to take it.
    left: BTreeSet<NodeId>,
    reading: Reading,
    _memory: Option<Reservation>,
}

impl Feed {
    /// The feed of a shard whose voters each make this many of its bricks at a time.
    pub fn new(
        local: &LocalNode,
        keepers: &[NodeId],
        lanes: usize,
        pace: Pace,
        bricks_a_node: u64,
        account: &Account,
    ) -> Self {
        Self {
            local: local.clone(),
            voters: keepers.iter().copied().chain([local.me().id]).collect(),
            lanes,
            pace: pace.into(),
            stretches: Stretches::new(local, OPEN_BRICKS * lanes, bricks_a_node, account),
            state: watch::Sender::default(),
        }
    }

    /// Gives a voter a stretch.
    pub async fn take(&self, name: Relayed, taker: NodeId) -> Result<Vec<Bytes>> {
        let stretch = Arc::new(self.stretches.locate(&name).await?);
        let (mut changes, mut has_waited) = (self.state.subscribe(), false);
        loop {
            let mut reading = None;
            self.state.send_if_modified(|state| {
                let found = state.find(&name, taker);
                reading = found.or_else(|| self.begin(state, (&name, &stretch), taker, has_waited));
                reading.is_some()
            });
            if let Some(reading) = reading {
                return reading.await;
            }
            tokio::select! {
                biased;
                change = timeout(PATIENCE, changes.changed()) => has_waited = change.is_err(),
                Some(keeper) = self.silent_keeper() => {
                    self.state.send_if_modified(|state| state.laggards.insert(keeper));
                }
            }
        }
    }

    /// Waits no more for the keepers.
    pub fn dismiss_keepers(&self) {
        let keepers = &self.voters - &[self.local.me().id].into();
        self.state.send_if_modified(|state| {
            let is_news = !keepers.is_subset(&state.laggards);
            state.laggards.extend(keepers);
            is_news
        });
    }

    /// The first of the keepers that are waited for to fall silent. None if none is waited for.
    async fn silent_keeper(&self) -> Option<NodeId> {
        let (members, me) = (self.local.catalog.members(), self.local.me());
        let awaited = &self.voters - &self.state.borrow().laggards;
        let mut silences = FuturesUnordered::new();
        for Member { peer, .. } in members.iter() {
            if peer != me && awaited.contains(&peer.id) {
                let silence = self.local.peers.silence(peer, timeouts::HEDGE_SILENCE);
                silences.push(silence.map(|()| peer.id));
            }
        }
        silences.next().await
    }

    /// A brick's index, if the brick is open.
    pub fn contents(&self, brick: (ShardId, Entry)) -> Option<Contents> {
        self.stretches.contents(brick)
    }

    /// Starts to read a stretch, unless its taker is too far ahead.
    fn begin(
        &self,
        state: &mut State,
        (name, stretch): (&Relayed, &Arc<Stretch>),
        taker: NodeId,
        has_waited: bool,
    ) -> Option<Reading> {
        if state.laggards.contains(&taker) {
            return Some(self.read(stretch.clone()));
        }
        let _memory = self.local.memory.spare_room(stretch.memory_bytes());
        let window = if _memory.is_some() { WINDOW } else { STRETCHES_AHEAD };
        if state.kept.len() >= window * self.lanes {
            if has_waited {
                state.laggards.extend(state.kept[0].left.iter().filter(|&&voter| voter != taker));
            }
            state.laggards.extend(self.voters.iter().filter(|&&it| self.local.peers.is_slow(it)));
            let unwanted = state.kept.iter().position(|it| it.left.is_subset(&state.laggards));
            state.kept.remove(unwanted.or(has_waited.then_some(0))?);
        }
        let (reading, left) = (self.read(stretch.clone()), &self.voters - &[taker].into());
        state.kept.push_back(Kept { name: name.clone(), left, reading: reading.clone(), _memory });
        Some(reading)
    }

    fn read(&self, stretch: Arc<Stretch>) -> Reading {
        let (store, pace) = (self.local.store.clone(), self.pace.clone());
        let reading = async move { store.read_stretch(stretch, Reach::Exact).await };
        spawn(async move { pace.in_turn(reading).await }).shared()
    }
}

impl State {
    /// Takes a stretch that is kept.
    fn find(&mut self, name: &Relayed, taker: NodeId) -> Option<Reading> {
        let at = self.kept.iter().position(|kept| kept.name == *name)?;
        let Kept { left, reading, .. } = &mut self.kept[at];
        let reading = reading.clone();
        left.remove(&taker);
        if left.is_empty() {
            self.kept.remove(at);
        }
        self.laggards.remove(&taker);
        Some(reading)
    }
}
