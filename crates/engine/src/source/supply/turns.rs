//! Keeping all of a job's striped shards at the same share of their bytes.
//!
//! Each disk and link has about as much to do in all, but shards differ in size. At equal rates the
//! small ones would end early, and leave the large ones to a few links. So each turn goes to the
//! shard that is furthest behind, and every disk and link has the same load from start to end.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::stored_bytes;
use crate::local::Line;

/// A run's turns at this node's disk, or at its link.
pub struct Turns {
    free: Semaphore,
    line: Line<u64>,
}

/// One shard's way through them.
pub struct ShardTurns {
    turns: Arc<Turns>,
    /// The size of its source.
    bytes: u64,
    /// Only its first stretch stands in line, since each one that begins changes its rank.
    queue: Semaphore,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// Of stretches.
    begun: u64,
    ended: u64,
    /// Of those that have ended.
    bytes: u64,
}

impl Turns {
    pub fn new(count: usize) -> Arc<Self> {
        Arc::new(Self { free: Semaphore::new(count), line: Line::default() })
    }
}

impl ShardTurns {
    pub fn new(turns: &Arc<Turns>, bytes: u64) -> Self {
        Self { turns: turns.clone(), bytes, queue: Semaphore::new(1), progress: Mutex::default() }
    }

    /// Moves one stretch, once it has a turn.
    pub async fn in_turn<E>(
        &self,
        moving: impl Future<Output = Result<Vec<Bytes>, E>>,
    ) -> Result<Vec<Bytes>, E> {
        let (Turns { free, line }, first) = (&*self.turns, self.queue.acquire().await);
        let _turn = line.wait(self.millionths_begun(), || free.acquire()).await;
        self.progress.lock().begun += 1;
        drop(first);
        let tiles = moving.await;
        let mut progress = self.progress.lock();
        progress.begun -= u64::from(tiles.is_err());
        progress.ended += u64::from(tiles.is_ok());
        progress.bytes += tiles.as_deref().map_or(0, stored_bytes);
        tiles
    }

    /// Stretches that are on their way count as of the mean size.
    fn millionths_begun(&self) -> u64 {
        let Progress { begun, ended, bytes } = *self.progress.lock();
        (1e6 * (bytes / ended.max(1) * begun) as f64 / self.bytes as f64) as u64
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{StreamExt, future::join_all, stream};
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn shards_of_different_sizes_end_together_and_waste_no_turn() {
        let (turns, start) = (Turns::new(3), Instant::now());
        let end_of = async |(stretches, bytes): (usize, usize)| {
            let turns = ShardTurns::new(&turns, (stretches * bytes) as u64);
            let moving = async || {
                sleep(Duration::from_secs(1)).await;
                Ok::<_, ()>(vec![vec![0; bytes].into()])
            };
            stream::iter(0..stretches).map(|_| turns.in_turn(moving())).buffered(4).count().await;
            start.elapsed().as_secs()
        };
        let ends = join_all([(30, 100), (90, 20), (180, 50)].map(&end_of)).await;
        assert!(ends.iter().all(|end| (96..=101).contains(end)), "{ends:?}");
    }
}
