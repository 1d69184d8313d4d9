//! Bricks' totals, packed into one file a job so that a later job need not make them again.
//!
//! ```text
//! stamp | header | bytes | header | bytes | ...
//! ```
//!
//! A job also lists its finished bricks there. All of that can be made again, so any fault in one of
//! these files is just a miss.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{Counter, Digest, JobId, Result};
use halocline_platform::{Access, Account, Discards, Disk};
use parking_lot::Mutex;

use crate::record::{FileKind, STAMP_BYTES, v1::TotalHeader};

const ROOT: &str = "totals";

/// Where one total is, and what it should hash to.
#[derive(Clone, Copy)]
struct Location {
    /// Where its bytes start in the file.
    offset: u64,
    header: TotalHeader,
}

#[derive(Default)]
struct Index {
    records: BTreeMap<(Digest, JobId), Location>,
    /// Where each file's next record goes.
    ends: BTreeMap<JobId, u64>,
    /// The files whose names have been synced.
    durable: BTreeSet<JobId>,
}

/// The totals on this node's disk. Its methods block.
pub struct Totals {
    disk: Arc<dyn Disk>,
    index: Mutex<Index>,
}

impl Totals {
    /// Finds the totals that earlier runs left.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        disk.create_dir(ROOT)?;
        let mut index = Index::default();
        let names = disk.list(ROOT).unwrap_or_default();
        for job in names.iter().filter_map(|name| name.parse().ok().map(JobId)) {
            index.ends.insert(job, 0);
            // What was indexed before a torn record is still good.
            drop(index.load(&*disk, job));
        }
        Ok(Self { disk, index: Mutex::new(index) })
    }

    /// The last job that stored a total with this key. It does not block.
    pub fn latest_job(&self, key: Digest) -> Option<JobId> {
        let jobs = (key, JobId(0))..=(key, JobId(u64::MAX));
        self.index.lock().records.range(jobs).next_back().map(|(&(_, job), _)| job)
    }

    /// Whether a job has stored a total with this key. It does not block.
    pub fn has(&self, job: JobId, key: Digest) -> bool {
        self.index.lock().records.contains_key(&(key, job))
    }

    /// The total that a job has stored with this key.
    pub fn get(&self, job: JobId, key: Digest) -> Option<Vec<u8>> {
        let location = *self.index.lock().records.get(&(key, job))?;
        let mut bytes = vec![0; location.header.len as usize];
        self.disk.open(&path(job), Access::Read).ok()?.read_at(&mut bytes, location.offset).ok()?;
        (TotalHeader::of(key, &bytes) == location.header).then_some(bytes)
    }

    /// Stores a total for as long as the job's other work is kept.
    pub fn put(&self, job: JobId, key: Digest, bytes: &[u8], account: &Account) -> Result<()> {
        let header = TotalHeader::of(key, bytes);
        let mut record = [&FileKind::Totals.stamp()[..], &header.encode(), bytes].concat();
        let start = {
            let mut index = self.index.lock();
            let end = index.ends.entry(job).or_default();
            match *end {
                0 => account.add(Counter::FilesCreated, 1),
                _ => drop(record.drain(..STAMP_BYTES)),
            }
            std::mem::replace(end, *end + record.len() as u64)
        };
        self.disk.open(&path(job), Access::Write)?.write_at(&record, start)?;
        account.add(Counter::BytesWritten, record.len() as u64);
        let offset = start + (record.len() - bytes.len()) as u64;
        let mut index = self.index.lock();
        // The file may have been deleted and made again meanwhile, and must still be found.
        index.ends.entry(job).or_insert(offset + u64::from(header.len));
        index.records.insert((key, job), Location { offset, header });
        Ok(())
    }

    /// Lets what a job has stored so far outlast a power cut.
    pub fn sync(&self, job: JobId) -> Result<()> {
        self.disk.open(&path(job), Access::Read)?.sync()?;
        if self.index.lock().durable.insert(job) {
            self.disk.sync_dir(ROOT)?;
        }
        Ok(())
    }

    /// The jobs that have totals.
    pub fn jobs(&self) -> BTreeSet<JobId> {
        self.index.lock().ends.keys().copied().collect()
    }

    /// Deletes the totals of the jobs that are not wanted.
    pub fn retain(&self, discards: &Discards, wanted: impl Fn(JobId) -> bool) {
        let mut index = self.index.lock();
        let unwanted: Vec<_> = index.ends.extract_if(.., |&job, _| !wanted(job)).collect();
        if !unwanted.is_empty() {
            index.records.retain(|&(_, job), _| wanted(job));
            index.durable.retain(|&job| wanted(job));
        }
        drop(index);
        unwanted.into_iter().for_each(|(job, _)| discards.remove(&*self.disk, path(job)));
    }
}

impl Index {
    fn load(&mut self, disk: &dyn Disk, job: JobId) -> Result<()> {
        let file = disk.open(&path(job), Access::Read)?;
        let size = file.size()?;
        let mut bytes = [0; TotalHeader::BYTES];
        file.read_at(&mut bytes[..STAMP_BYTES], 0)?;
        FileKind::Totals.after_stamp(&bytes)?;
        let mut end = STAMP_BYTES as u64;
        loop {
            file.read_at(&mut bytes, end)?;
            let header = TotalHeader::decode(&bytes);
            let offset = end + TotalHeader::BYTES as u64;
            end = offset + u64::from(header.len);
            if header.len == 0 || end > size {
                return Ok(());
            }
            self.records.insert((header.key, job), Location { offset, header });
            self.ends.insert(job, end);
        }
    }
}

fn path(job: JobId) -> String {
    format!("{ROOT}/{job}")
}
