//! One reading of a striped shard's source for all three of its voters.
//!
//! Keepers seldom have the source, so the holder reads each *stretch* of tiles, when any voter first
//! asks for it, and keeps it until all have it. A voter that is a whole window ahead waits. If the
//! window does not move, the others go on without the laggard, and each of its stretches is read again.
//!
//! None of this can change an answer. Tiles are checked when they are decoded, and a voter that gets
//! nothing here uses any other copy.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use halocline_core::{NodeId, Peer, Result};
use halocline_platform::Account;
use halocline_store::Reach;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    local::LocalNode,
    timeouts,
    wire::{GetRelayed, Relayed, RunId, STRETCH_BYTES},
};

/// The stretches that one pass has on their way.
pub const STRETCHES_AHEAD: usize = 8;
/// The stretches by which one pass may be ahead of another.
const WINDOW: usize = 4 * STRETCHES_AHEAD;
/// How long voters wait for one that takes nothing.
const PATIENCE: Duration = Duration::from_secs(2);

/// Where a voter gets one shard's source.
#[derive(Clone)]
pub enum Relay {
    /// This node is the holder.
    Here(Arc<Feed>),
    There {
        run: RunId,
        holder: Peer,
    },
}

/// The holder's side of it.
pub struct Feed {
    local: LocalNode,
    account: Account,
    voters: BTreeSet<NodeId>,
    window: usize,
    state: watch::Sender<State>,
}

type Reading = Shared<BoxFuture<'static, Result<Vec<Bytes>>>>;

#[derive(Default)]
struct State {
    /// Oldest first, each with the voters that have yet to take it.
    kept: VecDeque<(Relayed, BTreeSet<NodeId>, Reading)>,
    /// The voters that are not waited for, until they ask for a stretch that is still kept.
    laggards: BTreeSet<NodeId>,
}

impl Relay {
    /// The most that one pass holds. Its holder's window comes on top.
    pub fn memory_bytes(&self) -> u64 {
        STRETCHES_AHEAD as u64 * STRETCH_BYTES
    }

    /// A stretch's stored tiles, unchecked. None if the holder cannot give them in good time.
    pub async fn get(
        &self,
        local: &LocalNode,
        stretch: Relayed,
        account: &Account,
    ) -> Option<Vec<Bytes>> {
        let (peers, taker) = (&local.peers, local.me().id);
        let (run, holder) = match self {
            Self::Here(feed) => return feed.take(stretch, taker).await.ok(),
            Self::There { holder, .. } if peers.is_silent(holder, timeouts::CALL_SILENCE) => {
                return None;
            }
            Self::There { run, holder } => (*run, holder),
        };
        let _turn = peers.throttle.turn(local.workers(), account.priority()).await;
        tokio::select! {
            biased;
            reply = peers.send(holder, GetRelayed { run, stretch, taker }, Some(account)) => reply.ok(),
            () = peers.silence(holder, timeouts::CALL_SILENCE) => None,
            () = sleep(PATIENCE + timeouts::SLOW_READ) => None,
        }
    }
}

impl Feed {
    /// The feed of a shard whose voters each make this many of its bricks at a time.
    pub fn new(local: &LocalNode, keepers: &[NodeId], lanes: usize, account: &Account) -> Self {
        Self {
            local: local.clone(),
            account: account.clone(),
            voters: keepers.iter().copied().chain([local.me().id]).collect(),
            window: WINDOW * lanes,
            state: watch::Sender::default(),
        }
    }

    /// Gives a voter a stretch.
    pub async fn take(&self, stretch: Relayed, taker: NodeId) -> Result<Vec<Bytes>> {
        let (mut changes, mut has_waited) = (self.state.subscribe(), false);
        loop {
            let mut reading = None;
            self.state.send_if_modified(|state| {
                reading = state.find(&stretch, taker);
                reading = reading.take().or_else(|| self.begin(state, &stretch, taker, has_waited));
                reading.is_some()
            });
            if let Some(reading) = reading {
                return reading.await;
            }
            has_waited = timeout(PATIENCE, changes.changed()).await.is_err();
        }
    }

    /// Starts to read a stretch, unless its taker is too far ahead.
    fn begin(
        &self,
        state: &mut State,
        stretch: &Relayed,
        taker: NodeId,
        has_waited: bool,
    ) -> Option<Reading> {
        if state.laggards.contains(&taker) {
            return Some(self.read(stretch.clone()));
        }
        if state.kept.len() == self.window {
            if has_waited {
                state.laggards.extend(state.kept[0].1.iter().filter(|&&voter| voter != taker));
            }
            let unwanted =
                state.kept.iter().position(|(_, left, _)| left.is_subset(&state.laggards));
            state.kept.remove(unwanted.or(has_waited.then_some(0))?);
        }
        let reading = self.read(stretch.clone());
        state.kept.push_back((stretch.clone(), &self.voters - &[taker].into(), reading.clone()));
        Some(reading)
    }

    fn read(&self, Relayed { shard, entry, tiles }: Relayed) -> Reading {
        let (store, account) = (self.local.store.clone(), self.account.clone());
        let reading = async move {
            let stretch =
                store.blocking(move |it| Ok(it.brick(shard, entry, &account)?.stretch(&tiles)));
            store.read_stretch(Arc::new(stretch.await?), Reach::Exact).await
        };
        reading.boxed().shared()
    }
}

impl State {
    /// Takes a stretch that is kept.
    fn find(&mut self, stretch: &Relayed, taker: NodeId) -> Option<Reading> {
        let at = self.kept.iter().position(|(kept, ..)| kept == stretch)?;
        let (_, left, reading) = &mut self.kept[at];
        let reading = reading.clone();
        left.remove(&taker);
        if left.is_empty() {
            self.kept.remove(at);
        }
        self.laggards.remove(&taker);
        Some(reading)
    }
}
