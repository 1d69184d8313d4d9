//! Finding what one node's disks and link can do, as a large job starts.
//!
//! The node fills both up with bytes of its own, and then reads its meters, which count all its work.
//! So other jobs help to fill them, and cannot make either seem slow.

use std::sync::Arc;

use futures::future::{join, join_all, try_join_all};
use halocline_core::{Peer, Result, ShardId, error};
use halocline_platform::{Access, DiskLoad, File, Inflow};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{Probe, disk};
use crate::{
    timeouts,
    wire::{GetFiller, GetRates, Rates},
};

/// The writes to each scratch file before the meters are first read, and after that.
const WRITES: [u64; 2] = [1, 2];
/// The calls that are open on the link. Together they ask for a quarter of what the disk writes.
const FETCHES: u64 = 16;
const MOST_FILLER_BYTES: u64 = 256 << 10;
/// Fewer replies than this say nothing about the link.
const LEAST_REPLIES: u64 = 6;
/// A disk that has been idle may take much of a test in one burst. The next finds its usual rate.
const TRIES: usize = 3;
/// The files of a source by which it is judged to be in the page cache.
const SAMPLED_FILES: usize = 8;

/// What the node's meters show.
struct Reading {
    at: Instant,
    disk: DiskLoad,
    /// From all peers together.
    inflow: f64,
}

impl Reading {
    /// The rates of the disks and of the link since an earlier reading, if both have moved bytes.
    fn since(&self, before: &Self) -> Option<[u64; 2]> {
        let busy = self.disk.busy - before.disk.busy;
        let disk = (self.disk.bytes - before.disk.bytes) as f64 / busy.as_secs_f64();
        let link = Inflow::rate_between(before.inflow, self.inflow, self.at - before.at);
        [disk, link]
            .iter()
            .all(|it| (1.0..f64::MAX).contains(it))
            .then_some([disk as u64, link as u64])
    }
}

impl Probe {
    pub(crate) async fn rates_here(&self, call: GetRates) -> Result<Rates> {
        let (GetRates { from, bytes, source }, platform) = (call, self.platform.clone());
        let states = self.store.blocking(move |_| Ok(platform.disk.states())).await?;
        let disks = states.iter().filter(|it| it.fault.is_none()).count().max(1) as u64;
        let (cores, is_cached) =
            (self.platform.workers.cores() as u64, self.is_cached(source).await);
        for tried in 0..TRIES {
            let before = self.platform.disk_meter.load();
            let Some([disk, link]) = self.try_rates(&from, bytes).await? else { continue };
            let rates = Rates { disk: disk * disks, link, cores, is_cached };
            let was_idle = self.platform.disk_meter.load().bytes - before.bytes <= 2 * bytes;
            if !(tried == 0 && was_idle && rates.link < rates.disk / 3 * 2) {
                return Ok(rates);
            }
        }
        Err(error!(Unavailable, "the disk and the link could not be timed"))
    }

    async fn is_cached(&self, source: Vec<ShardId>) -> bool {
        let disk = self.platform.disk.clone();
        let looking = self.store.blocking(move |store| {
            let paths = store.files(&source)?;
            let sample = paths.iter().step_by(paths.len().div_ceil(SAMPLED_FILES).max(1));
            let is_cached =
                |path: &&String| disk.open(path, Access::Read).is_ok_and(|it| it.seems_cached());
            let (cached, cold): (Vec<_>, Vec<_>) = sample.partition(is_cached);
            // A manifest and a brick's rim are in the cache or out of it for reasons of their own.
            Ok(cached.len() > cold.len())
        });
        looking.await.unwrap_or(false)
    }

    /// Writes about so many bytes to one disk, past the page cache, while it downloads. The first
    /// third is left out, since connections gather speed in it, and a shaper allows a burst.
    async fn try_rates(&self, from: &[Peer], bytes: u64) -> Result<Option<[u64; 2]>> {
        let (files, replies) = (disk::scratch_files(self, bytes, 1).await?, watch::Sender::new(0));
        let piece = bytes / files.len() as u64 / WRITES.iter().sum::<u64>();
        let piece = piece.clamp(1, disk::BLOCK_BYTES).next_multiple_of(disk::ALIGN);
        let pattern = Arc::new(self.store.blocking(move |_| Ok(disk::noise(piece))).await?);
        let fill = async |pieces: std::ops::Range<u64>| {
            let write = async |file: &Arc<dyn File>| {
                for offset in pieces.clone().map(|it| it * piece) {
                    let (file, pattern) = (file.clone(), pattern.clone());
                    self.store.blocking(move |_| Ok(file.write_at(&pattern, offset)?)).await?;
                }
                Result::<()>::Ok(())
            };
            let (mut replies, enough) = (replies.subscribe(), *replies.borrow() + LEAST_REPLIES);
            let arriving = async { drop(replies.wait_for(|&it| it >= enough).await) };
            let filling = join(try_join_all(files.iter().map(write)), arriving);
            if let Ok((written, ())) = timeout(timeouts::RATE_TEST, filling).await {
                written?;
            }
            Result::<_>::Ok(self.read_meters())
        };
        let measuring = async {
            let before = fill(0..WRITES[0]).await?;
            Ok(fill(WRITES[0]..WRITES[0] + WRITES[1]).await?.since(&before))
        };
        let filler = (bytes / 4 / FETCHES).min(MOST_FILLER_BYTES) as usize;
        // A peer that fails leaves the link to the others.
        let fetch = async |peer: &Peer| {
            while self.peers.send(peer, GetFiller { bytes: filler }, None).await.is_ok() {
                replies.send_modify(|it| *it += 1);
            }
        };
        let fetches = from.iter().cycle().take(FETCHES as usize).map(fetch);
        let found = tokio::select! {
            biased;
            found = measuring => found,
            _ = join_all(fetches) => Ok(None),
        };
        // Closing the files frees their space, which may wait for the disk.
        self.platform.workers.spawn_io(Box::new(move || drop(files)));
        found
    }

    fn read_meters(&self) -> Reading {
        let inflow = self.platform.network.inflows().values().map(|it| it.rate).sum();
        Reading { at: Instant::now(), disk: self.platform.disk_meter.load(), inflow }
    }
}
