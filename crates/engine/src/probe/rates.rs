//! A brief test of one node's disk and link together, as a large job starts.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use halocline_core::{Peer, Result, error};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Probe, disk};
use crate::{
    timeouts,
    wire::{GetFiller, GetRates, Rates},
};

/// The writes to each scratch file, unless they would be too long.
const WRITES: u64 = 3;
/// The calls that are open on the link. Together they ask for a quarter of what the disk writes.
const FETCHES: u64 = 16;
/// Fewer replies than this say nothing about the link.
const LEAST_ARRIVALS: usize = 6;
/// A disk that has been idle may take much of a test in one burst. The next finds its usual rate.
const TRIES: usize = 3;

impl Probe {
    /// Other work takes an unknown part of the link, so a busy node answers from its last quiet test.
    /// If it has had none, its link seems slower than it is.
    pub(crate) async fn rates_here(&self, GetRates { from, bytes }: GetRates) -> Result<Rates> {
        for tried in 0..TRIES {
            let (found, was_quiet) = self.try_rates(&from, bytes).await?;
            let mut undisturbed = self.undisturbed.lock();
            if was_quiet {
                *undisturbed = found;
            }
            let may_be_burst = |rates: &Rates| tried == 0 && was_quiet && rates.has_slow_link();
            if let Some(rates) = undisturbed.or(found).filter(|it| !may_be_burst(it)) {
                return Ok(rates);
            }
        }
        Err(error!(Unavailable, "the link could not be timed"))
    }

    /// The rates, unless the write ended too soon, and whether the disk did little else meanwhile.
    async fn try_rates(&self, from: &Peer, bytes: u64) -> Result<(Option<Rates>, bool)> {
        let (meter, arrivals) = (&self.platform.disk_meter, Mutex::default());
        let before = meter.load();
        let written = tokio::select! {
            biased;
            written = self.write_briefly(bytes) => written?,
            Err(cause) = self.fetch_for_ever(from, bytes / 4 / FETCHES, &arrivals) => return Err(cause),
        };
        let after = meter.load();
        let moved = after.bytes - before.bytes;
        let both = rate(moved, after.busy - before.busy).zip(steady_rate(&arrivals.lock()));
        let cores = self.platform.workers.cores() as u64;
        let platform = self.platform.clone();
        let states = self.store.blocking(move |_| Ok(platform.disk.states())).await?;
        let disks = states.iter().filter(|it| it.fault.is_none()).count().max(1) as u64;
        let found = both.map(|(disk, link)| Rates { disk: disk * disks, link, cores });
        Ok((found, moved <= written + written / 8))
    }

    /// Writes about so many bytes to one disk, past the page cache, or fewer if time runs out. Returns how many.
    async fn write_briefly(&self, bytes: u64) -> Result<u64> {
        let files = disk::scratch_files(self, bytes, 1).await?;
        let each = bytes / files.len() as u64;
        let piece = (each / WRITES).clamp(1, disk::BLOCK_BYTES).next_multiple_of(disk::ALIGN);
        let pattern = Arc::new(self.store.blocking(move |_| Ok(disk::noise(piece))).await?);
        let start = Instant::now();
        let writes = files.iter().map(async |file| {
            let mut offset = 0;
            while offset < each && start.elapsed() < timeouts::RATE_TEST {
                let (file, pattern) = (file.clone(), pattern.clone());
                self.store.blocking(move |_| Ok(file.write_at(&pattern, offset)?)).await?;
                offset += piece;
            }
            Result::<u64>::Ok(offset)
        });
        let written = try_join_all(writes).await;
        // Closing the files frees their space, which may wait for the disk.
        self.platform.workers.spawn_io(Box::new(move || drop(files)));
        Ok(written?.iter().sum())
    }

    async fn fetch_for_ever(
        &self,
        from: &Peer,
        bytes: u64,
        arrivals: &Mutex<Vec<(Instant, u64)>>,
    ) -> Result<Vec<()>> {
        let fetch = |_| async move {
            loop {
                let filler =
                    self.peers.send(from, GetFiller { bytes: bytes as usize }, None).await?;
                arrivals.lock().push((Instant::now(), filler.len() as u64));
            }
        };
        try_join_all((0..FETCHES).map(fetch)).await
    }
}

fn rate(bytes: u64, time: Duration) -> Option<u64> {
    (!time.is_zero()).then(|| (bytes as f64 / time.as_secs_f64()) as u64)
}

/// Leaves out the first third, in which a connection gathers speed, or a shaper allows a burst.
fn steady_rate(arrivals: &[(Instant, u64)]) -> Option<u64> {
    if arrivals.len() < LEAST_ARRIVALS {
        return None;
    }
    let ((start, _), rest) = arrivals[arrivals.len() / 3..].split_first()?;
    rate(rest.iter().map(|(_, bytes)| bytes).sum(), start.elapsed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_link_is_not_timed_by_a_few_replies() {
        let (mut arrivals, mut rates) = (Vec::new(), Vec::new());
        for _ in 0..7 {
            tokio::time::advance(Duration::from_millis(500)).await;
            arrivals.push((Instant::now(), 1000));
            rates.push(steady_rate(&arrivals));
        }
        assert_eq!(rates, [None, None, None, None, None, Some(2000), Some(2000)]);
    }
}
