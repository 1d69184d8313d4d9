//! A brick whose tiles come through a [`Relay`].

use std::{iter::repeat, sync::Arc};

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};

use super::{OpenBrick, Run, run_length};
use crate::{
    source::relay::{Relay, STRETCHES_AHEAD, spawn},
    wire::{Relayed, STRETCH_BYTES},
};

impl OpenBrick {
    /// Has its tiles come through a relay, even if this node has a copy. Call it before any are read.
    pub fn take_from(&mut self, relay: Arc<Relay>) {
        // If the relay fails, a keeper's own copy may be the only one that is left.
        self.source.is_held |= self.own.take().is_some();
        (self.relay, self.source.voters) = (Some(relay), None);
    }

    pub(super) fn stream_from(
        &self,
        relay: Arc<Relay>,
        positions: impl Iterator<Item = Vec<u64>>,
    ) -> BoxStream<'static, Vec<(u64, Bytes)>> {
        let all = self.run(positions.map(|it| self.contents.number(&it) as u64).collect());
        let length = STRETCH_BYTES / (all.part.largest_tile() * all.dtype.size() as u64);
        let runs = all.split((length as usize).clamp(1, run_length(&all.part)));
        let (source, entry) = (self.source.clone(), self.entry);
        let fetch = move |run: Run| {
            let (source, relay) = (source.clone(), relay.clone());
            // A task of its own goes on while the pass is busy.
            spawn(async move {
                let stretch = Relayed { shard: source.shard, entry, tiles: run.tiles.clone() };
                let tiles = match relay.get(&source.local, stretch, &source.account).await {
                    Some(tiles) => tiles,
                    None => {
                        let sent = source.read_stored(&run, false, |tiles| tiles).await;
                        sent.into_iter().flatten().map(|tile| tile.cells.encoded).collect()
                    }
                };
                run.tiles.into_iter().zip(tiles.into_iter().chain(repeat(Bytes::new()))).collect()
            })
        };
        stream::iter(runs).map(fetch).buffered(STRETCHES_AHEAD).fuse().boxed()
    }
}
