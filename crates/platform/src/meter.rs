//! How much a node's disk does in the time that it is busy, for all of the node's work together.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// Times the calls to one node's disks. Clones share their figures.
#[derive(Clone)]
pub struct DiskMeter {
    dial: Arc<Mutex<Dial>>,
    /// The disk whose calls it is shown.
    disk: usize,
}

/// What a [`DiskMeter`] shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskLoad {
    /// The bytes that have been read or written. Those that moved while some disks were idle count
    /// for more, as if all had worked, since a node is not slow for having work for only one.
    pub bytes: u64,
    /// The time for which at least one read or write has been open. Syncs are left out, since a disk
    /// that waits for one may have room for more work.
    pub busy: Duration,
    /// The age of the oldest call that is still open.
    pub longest_call: Duration,
}

#[derive(Default)]
struct Dial {
    bytes: u64,
    busy: Duration,
    /// When `busy` was last brought up to date.
    counted: Option<Instant>,
    calls: u64,
    /// The reads and writes that are open on each disk.
    transfers: Vec<u32>,
    /// When each open call began, by its number.
    open: BTreeMap<u64, Instant>,
}

/// A call to the disk, which is open until this is dropped.
pub(crate) struct DiskCall {
    meter: DiskMeter,
    number: u64,
    /// None unless it is a read or a write.
    bytes: Option<u64>,
}

impl DiskMeter {
    /// A meter for so many disks.
    pub fn new(disks: usize) -> Self {
        let dial = Dial { transfers: vec![0; disks], ..Dial::default() };
        Self { dial: Arc::new(dial.into()), disk: 0 }
    }

    /// A clone for the calls to one of them.
    pub(crate) fn at(&self, disk: usize) -> Self {
        Self { disk, ..self.clone() }
    }

    /// Opens a read or a write of this many bytes.
    pub(crate) fn call(&self, bytes: usize) -> DiskCall {
        self.open(Some(bytes as u64))
    }

    /// Opens any other call, such as a sync.
    pub(crate) fn other_call(&self) -> DiskCall {
        self.open(None)
    }

    fn open(&self, bytes: Option<u64>) -> DiskCall {
        let mut dial = self.dial.lock();
        let (now, number) = (dial.advance(), dial.calls);
        dial.calls += 1;
        dial.transfers[self.disk] += u32::from(bytes.is_some());
        dial.open.insert(number, now);
        DiskCall { meter: self.clone(), number, bytes }
    }

    /// The figures since the node started.
    pub fn load(&self) -> DiskLoad {
        let mut dial = self.dial.lock();
        let now = dial.advance();
        let longest_call = dial.open.values().next().map_or(Duration::ZERO, |&began| now - began);
        DiskLoad { bytes: dial.bytes, busy: dial.busy, longest_call }
    }
}

impl Drop for DiskCall {
    fn drop(&mut self) {
        let mut dial = self.meter.dial.lock();
        dial.advance();
        dial.open.remove(&self.number);
        if let Some(bytes) = self.bytes {
            dial.bytes += bytes * dial.transfers.len() as u64 / dial.busy_disks();
            dial.transfers[self.meter.disk] -= 1;
        }
    }
}

impl Dial {
    fn busy_disks(&self) -> u64 {
        self.transfers.iter().filter(|&&open| open > 0).count() as u64
    }

    /// Counts the time up to now, which it gives.
    fn advance(&mut self) -> Instant {
        let now = Instant::now();
        if let Some(counted) = self.counted.replace(now).filter(|_| self.busy_disks() > 0) {
            self.busy += now - counted;
        }
        now
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn calls_that_overlap_count_once_and_syncs_not_at_all() {
        let (meter, second) = (DiskMeter::new(1), Duration::from_secs(1));
        let first = meter.call(5);
        advance(second).await;
        let next = meter.call(7);
        advance(second).await;
        assert_eq!(meter.load(), DiskLoad { bytes: 0, busy: 2 * second, longest_call: 2 * second });
        drop(first);
        assert_eq!(meter.load(), DiskLoad { bytes: 5, busy: 2 * second, longest_call: second });
        drop(next);
        let _sync = meter.other_call();
        advance(second).await;
        assert_eq!(meter.load(), DiskLoad { bytes: 12, busy: 2 * second, longest_call: second });
    }

    #[test]
    fn a_disk_that_works_alone_shows_the_rate_of_all_together() {
        let meter = DiskMeter::new(2);
        let _other = meter.at(1).call(0);
        drop(meter.at(0).call(100));
        assert_eq!(meter.load().bytes, 100);
        drop(meter.at(1).call(100));
        assert_eq!(meter.load().bytes, 300);
    }
}
