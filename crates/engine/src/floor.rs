//! The floor: the time that the nodes need just to read a version and write as many plain bytes.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use halocline_catalog::Version;
use halocline_core::{Result, ShardId};
use halocline_platform::{Access, DIRECT_ALIGN, Disk};
use halocline_store::{Buffer, Entry, Store};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    Engine,
    node::errand,
    wire::{ClearFloor, Floor},
};

const FOLDER: &str = "floor";
const BLOCK_BYTES: usize = 4 << 20;

/// One way of writing, timed on all nodes at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FloorRun {
    /// Whether writes bypassed the page cache.
    pub direct: bool,
    /// Writers on each node.
    pub writers: u32,
    /// The slowest node's own time, which leaves out the time taken to reach it.
    pub seconds: f64,
    /// Each node's own time.
    pub node_seconds: Vec<f64>,
}

impl Engine {
    /// Times each way of writing. The floor is the least of them.
    pub async fn floor(&self, version: &Version, direct_only: bool) -> Result<Vec<FloorRun>> {
        let located = self.catalog.locate(version.cells, None).await?;
        let mut shares = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (&index, &page) in &located.pages {
            for keeper in
                located.placement.keepers(index).into_iter().take(self.catalog.copies() as usize)
            {
                shares.entry(keeper).or_default().push((version.cells.shard(index), page));
            }
        }
        let mut runs = Vec::new();
        // The first run also brings the source into the page cache, so its way is timed again.
        let ways = [(true, 4), (false, 1), (false, 4), (true, 1), (true, 16), (true, 4)];
        for (direct, writers) in ways.into_iter().filter(|&(direct, _)| direct || !direct_only) {
            let times = try_join_all(shares.iter().map(|(keeper, shards)| {
                let call = Floor { shards: shards.clone(), direct, writers };
                self.peers.while_alive(keeper, self.peers.send(keeper, call, None))
            }));
            let times = times.await;
            try_join_all(shares.keys().map(|keeper| self.peers.call(keeper, &ClearFloor {}, None)))
                .await?;
            let node_seconds: Vec<_> = times?.iter().map(Duration::as_secs_f64).collect();
            let seconds = node_seconds.iter().copied().fold(0.0, f64::max);
            runs.push(FloorRun { direct, writers, seconds, node_seconds });
        }
        Ok(runs)
    }

    pub(crate) async fn run_floor(
        &self,
        Floor { shards, direct, writers }: Floor,
    ) -> Result<Duration> {
        let (start, disk) = (Instant::now(), self.platform.disk.clone());
        let listing = self.store.blocking(move |store| {
            disk.create_dir(FOLDER)?;
            let mut bricks = Vec::new();
            for (shard, page) in shards {
                bricks.extend(store.page(shard, page)?.0.into_values().map(|entry| (shard, entry)));
            }
            Ok(Arc::new(Mutex::new(bricks)))
        });
        let bricks = listing.await?;
        let access = if direct { Access::Direct } else { Access::Write };
        let writing = (0..writers).map(|writer| {
            let (disk, bricks) = (self.platform.disk.clone(), bricks.clone());
            self.store.blocking(move |store| write(store, &*disk, writer, access, &bricks))
        });
        try_join_all(writing).await.map(|_| start.elapsed())
    }

    pub(crate) async fn clear_floor(&self) -> Result<()> {
        let disk = self.platform.disk.clone();
        self.workers().io(move || clear(&*disk)).await;
        Ok(())
    }
}

/// Takes bricks until none is left: reads each one's file, and writes its cells' size.
fn write(
    store: &Store,
    disk: &dyn Disk,
    writer: u32,
    access: Access,
    bricks: &Mutex<Vec<(ShardId, Entry)>>,
) -> Result<()> {
    let output = disk.open(&format!("{FOLDER}/{writer}"), access)?;
    let (mut block, mut end) = (Buffer::new(BLOCK_BYTES), 0);
    let next = || bricks.lock().pop();
    while let Some((shard, entry)) = next() {
        let brick = store.brick(shard, entry, &errand(0))?;
        let plain = brick.contents().tiling.region.cells() * brick.contents().dtype.size() as u64;
        let stored = brick.stored_bytes();
        for offset in (0..plain).step_by(BLOCK_BYTES) {
            let rest = |size: u64| size.saturating_sub(offset).min(BLOCK_BYTES as u64) as usize;
            brick.read_unchecked(&mut block[..rest(stored)], offset.min(stored))?;
            let len = rest(plain).next_multiple_of(DIRECT_ALIGN);
            output.write_at(&block[..len], end)?;
            end += len as u64;
        }
    }
    Ok(output.sync()?)
}

/// Deletes what a floor run wrote, if anything, and waits until the disk has freed it.
pub fn clear(disk: &dyn Disk) {
    if disk.remove_dir(FOLDER).is_ok() {
        drop(disk.sync_dir(""));
    }
}
