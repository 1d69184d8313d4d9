//! A brick whose stored tiles are all in memory, so that several passes need only one reading.

use std::{collections::BTreeMap, sync::Arc, task::Poll};

use bytes::Bytes;
use futures::StreamExt;
use halocline_core::{Counter, Region, Result};
use halocline_pass::TileSource;
use halocline_store::{Brick, Contents, Entry};

use super::{OpenBrick, Source};
use crate::local::{PRODUCER_BYTES, PollReady};

/// Its tiles are unchecked. A pass that finds one wrong or missing gets that one again.
pub struct LoadedBrick {
    entry: Entry,
    contents: Contents,
    tiles: BTreeMap<u64, Bytes>,
}

impl LoadedBrick {
    /// Opens it for one pass, which touches no disk.
    pub fn open(&self, source: Source) -> OpenBrick {
        let brick = OpenBrick::elsewhere(source, self.entry, self.contents.clone());
        OpenBrick { arrived: self.tiles.clone(), is_loaded: true, ..brick }
    }
}

impl OpenBrick {
    /// Whether all its tiles come straight from this node's disk.
    pub fn is_read_alone(&self) -> bool {
        self.own.is_some() && !self.source.voters.as_ref().is_some_and(|voters| voters.pays())
    }

    /// The most memory that the stored tiles of some cells take.
    pub fn stored_bytes(&self, cells: &Region) -> u64 {
        let Contents { tiling, dtype, .. } = &self.contents;
        let bytes = |position: Vec<u64>| match &self.own {
            Some(own) => own.stored_len(&position) as u64,
            None => tiling.tile(&position).cells() * dtype.size() as u64,
        };
        tiling.touching(cells).points().map(bytes).sum()
    }

    /// Gets the stored tiles of some cells, in the order of a scan along time.
    pub async fn load(mut self, cells: &Region, time_axis: usize) -> Result<Arc<LoadedBrick>> {
        let positions =
            Vec::from_iter(self.contents.tiling.touching(cells).points_along(time_axis));
        let mut tiles = Vec::new();
        if !self.is_read_alone() {
            self.read_ahead(&mut positions.iter().cloned());
            tiles = self.arriving.concat().await;
        }
        if let Some(own) = self.own.take_if(|_| tiles.len() < positions.len()) {
            tiles.extend(read_all(&self.source, own, positions[tiles.len()..].into()).await?);
        }
        self.source.account.add(Counter::BricksLoaded, 1);
        let Self { entry, contents, .. } = self;
        Ok(Arc::new(LoadedBrick { entry, contents, tiles: tiles.into_iter().collect() }))
    }
}

async fn read_all(
    Source { local, account, .. }: &Source,
    mut brick: Brick,
    positions: Vec<Vec<u64>>,
) -> Result<Vec<(u64, Bytes)>> {
    brick.read_ahead(positions.iter().cloned());
    let state = (brick, positions.into_iter(), Vec::new());
    let at_hand: PollReady<_> = |_, _| Poll::Ready(Ok(()));
    let reading =
        local.in_steps(account, PRODUCER_BYTES, state, at_hand, |(brick, left, tiles)| {
            let Some(position) = left.next() else { return Ok(false) };
            let number = brick.contents().number(&position) as u64;
            tiles.push((number, brick.read_stored(&position)?.into()));
            Ok(true)
        });
    Ok(reading.await?.2)
}
