//! Bricks' totals, packed into one file a job so that a later job need not make them again.
//!
//! ```text
//! stamp, then for each: key | length (u32) | hash of the key and the bytes' hash | bytes
//! ```
//!
//! Totals can be recomputed, so these files are never synced, and any fault in one is just a miss.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{Digest, JobId, Result};
use halocline_kernels::tile;
use halocline_platform::{Access, Disk};
use parking_lot::Mutex;

use crate::{Account, STAMP_BYTES, after_stamp, stamp};

const ROOT: &str = "totals";
const KIND: &[u8; 4] = b"HLtt";
const HEADER_BYTES: usize = 36;

/// Where one total is, and what it should hash to.
#[derive(Clone, Copy)]
struct Record {
    offset: u64,
    len: u32,
    check: Digest,
}

#[derive(Default)]
struct Index {
    records: BTreeMap<(Digest, JobId), Record>,
    /// Where each file's next record goes.
    ends: BTreeMap<JobId, u64>,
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
        for job in disk.list(ROOT)?.iter().filter_map(|name| name.parse().ok().map(JobId)) {
            index.ends.insert(job, 0);
            // What was indexed before a torn record is still good.
            drop(index.load(&*disk, job));
        }
        Ok(Self { disk, index: Mutex::new(index) })
    }

    /// Whether there may be a total with this key. It does not block.
    pub fn has(&self, key: Digest) -> bool {
        self.index.lock().records.range((key, JobId(0))..=(key, JobId(u64::MAX))).next().is_some()
    }

    /// The newest total with this key.
    pub fn get(&self, key: Digest) -> Option<Vec<u8>> {
        let jobs = (key, JobId(0))..=(key, JobId(u64::MAX));
        let (&(_, job), &record) = self.index.lock().records.range(jobs).next_back()?;
        let mut bytes = vec![0; record.len as usize];
        self.disk.open(&path(job), Access::Read).ok()?.read_at(&mut bytes, record.offset).ok()?;
        (check(key, &bytes) == record.check).then_some(bytes)
    }

    /// Stores a total for as long as the job's other work is kept.
    pub fn put(&self, job: JobId, key: Digest, bytes: &[u8], account: &Account) -> Result<()> {
        let (len, check) = (bytes.len() as u32, check(key, bytes));
        let mut record = [&stamp(KIND)[..], &key.0, &len.to_le_bytes(), &check.0, bytes].concat();
        let start = {
            let mut index = self.index.lock();
            let end = index.ends.entry(job).or_default();
            match *end {
                0 => account.add("files_created", 1),
                _ => drop(record.drain(..STAMP_BYTES)),
            }
            std::mem::replace(end, *end + record.len() as u64)
        };
        self.disk.open(&path(job), Access::Write)?.write_at(&record, start)?;
        account.add("bytes_written", record.len() as u64);
        let offset = start + (record.len() - bytes.len()) as u64;
        let mut index = self.index.lock();
        // The file may have been deleted and made again meanwhile, and must still be found.
        index.ends.entry(job).or_insert(offset + u64::from(len));
        index.records.insert((key, job), Record { offset, len, check });
        Ok(())
    }

    /// The jobs that have totals.
    pub fn jobs(&self) -> BTreeSet<JobId> {
        self.index.lock().ends.keys().copied().collect()
    }

    /// Deletes the totals of the jobs that are not wanted.
    pub fn retain(&self, wanted: impl Fn(JobId) -> bool) {
        let mut index = self.index.lock();
        let unwanted: Vec<_> = index.ends.extract_if(.., |&job, _| !wanted(job)).collect();
        if !unwanted.is_empty() {
            index.records.retain(|&(_, job), _| wanted(job));
        }
        drop(index);
        unwanted.into_iter().for_each(|(job, _)| drop(self.disk.remove_file(&path(job))));
    }
}

impl Index {
    fn load(&mut self, disk: &dyn Disk, job: JobId) -> Result<()> {
        let file = disk.open(&path(job), Access::Read)?;
        let (size, mut header) = (file.size()?, [0; HEADER_BYTES]);
        file.read_at(&mut header[..STAMP_BYTES], 0)?;
        after_stamp(KIND, &header)?;
        let mut end = STAMP_BYTES as u64;
        loop {
            file.read_at(&mut header, end)?;
            let digest = |at: usize| Digest(header[at..at + 16].try_into().expect("sixteen bytes"));
            let len = u32::from_le_bytes(header[16..20].try_into().expect("four bytes"));
            let offset = end + HEADER_BYTES as u64;
            end = offset + u64::from(len);
            if len == 0 || end > size {
                return Ok(());
            }
            self.records.insert((digest(0), job), Record { offset, len, check: digest(20) });
            self.ends.insert(job, end);
        }
    }
}

fn check(key: Digest, bytes: &[u8]) -> Digest {
    Digest::of_value(&(key, tile::hash(bytes)))
}

fn path(job: JobId) -> String {
    format!("{ROOT}/{job}")
}
