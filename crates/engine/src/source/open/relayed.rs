//! A brick whose tiles come in stretches, through a [`Relay`] or from a [pool](crate::source::Pool).

use std::{
    collections::VecDeque,
    iter::repeat,
    sync::Arc,
    task::{Poll, ready},
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    stream::{self, BoxStream},
};
use halocline_store::Entry;

use super::{OpenBrick, Run, Source, run_length};
use crate::{
    source::relay::{Relay, STRETCHES_AHEAD, spawn},
    wire::{Relayed, STRETCH_BYTES},
};

/// A stretch that is rebuilt takes far longer to come, so more are on their way while there is room.
const REBUILT_AHEAD: usize = 16;

impl OpenBrick {
    /// Has its tiles come through a relay, even if this node has a copy. Call it before any are read.
    pub fn take_from(&mut self, relay: Arc<Relay>) {
        self.relay = Some(relay);
        self.set_own_aside();
    }

    /// Has its tiles come from the pool, if there is one, unless this node can share its reading with
    /// other replicas or has no need to. It says whether they will.
    pub(super) fn join_pool(&mut self) -> bool {
        let Source { pool, voters, rebuilder, .. } = &self.source;
        let is_only_copy_shared = voters.is_some() && rebuilder.is_some();
        self.is_pooled = pool.is_some() && (self.own.is_none() || is_only_copy_shared);
        if self.is_pooled {
            self.set_own_aside();
        }
        self.is_pooled
    }

    /// If the stretches fail, this node's copy may be the only one that is left.
    fn set_own_aside(&mut self) {
        self.source.is_held |= self.own.take().is_some();
        self.source.voters = None;
    }

    pub(super) fn stream_stretches(
        &self,
        positions: impl Iterator<Item = Vec<u64>>,
    ) -> BoxStream<'static, Vec<(u64, Bytes)>> {
        let all = self.run(positions.map(|it| self.contents.number(&it) as u64).collect());
        let length = STRETCH_BYTES / (all.part.largest_tile() * all.dtype.size() as u64);
        let mut runs = all.split((length as usize).clamp(1, run_length(&all.part))).into_iter();
        let (source, relay, entry) = (self.source.clone(), self.relay.clone(), self.entry);
        let mut coming = VecDeque::new();
        let next = move |context: &mut std::task::Context| {
            while coming.len() < REBUILT_AHEAD {
                let mut room = None;
                if coming.len() >= STRETCHES_AHEAD {
                    let pool = source.pool.as_ref().filter(|pool| pool.needs_proxies(&source));
                    room = pool.and_then(|_| source.local.memory.spare_room(STRETCH_BYTES));
                    if room.is_none() {
                        break;
                    }
                }
                let Some(run) = runs.next() else { break };
                // A task of its own goes on while the pass is busy.
                coming.push_back((spawn(get(source.clone(), relay.clone(), entry, run)), room));
            }
            let Some((first, _)) = coming.front_mut() else { return Poll::Ready(None) };
            let tiles = ready!(first.poll_unpin(context));
            coming.pop_front();
            Poll::Ready(Some(tiles))
        };
        stream::poll_fn(next).boxed()
    }
}

/// A stretch's tiles, with their numbers. Any that could not be had are empty.
async fn get(
    source: Source,
    relay: Option<Arc<Relay>>,
    entry: Entry,
    run: Run,
) -> Vec<(u64, Bytes)> {
    let stretch = Relayed { shard: source.shard, entry, tiles: run.tiles.clone() };
    let tiles = if let Some(relay) = relay
        && let Some(tiles) = relay.get(&source.local, stretch.clone(), &source.account).await
    {
        tiles
    } else if let Some(pool) = &source.pool
        && let Some(tiles) = Box::pin(pool.get(&source, &stretch, &run)).await
    {
        tiles
    } else {
        let sent = source.read_stored(&run, false, |tiles| tiles).await;
        sent.into_iter().flatten().map(|tile| tile.cells.encoded).collect()
    };
    run.tiles.into_iter().zip(tiles.into_iter().chain(repeat(Bytes::new()))).collect()
}
