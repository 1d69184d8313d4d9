//! Raft's log and vote: read from memory, and made durable in order by one writer.

use std::{
    collections::BTreeMap,
    io,
    ops::RangeBounds,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use halocline_core::Result;
use halocline_platform::{Platform, Workers};
use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinHandle,
};

use super::log_file::LogFile;
use crate::{
    FormatMark,
    codec::{decode, encode},
    format,
    raft::{Entry, Position, Types, Vote},
    tenure::Tenures,
};

const QUEUED_WRITES: usize = 256;
/// Roughly the most that one message to a follower carries.
const BATCH_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every record is an entry")]
pub(super) enum Record {
    Vote(Vote),
    Entry(Entry),
    TruncateAfter(Option<Position>),
    Purge(Position),
}

#[derive(Default)]
pub(super) struct Contents {
    pub vote: Option<Vote>,
    pub purged: Option<Position>,
    /// Each entry, with its size when encoded.
    pub entries: BTreeMap<u64, (Entry, usize)>,
    tenures: Tenures,
}

impl Contents {
    pub fn apply(&mut self, record: Record, size: usize) {
        match record {
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Entry(entry) => {
                self.tenures.note_entry(&entry);
                self.entries.insert(entry.log_id.index, (entry, size));
            }
            Record::TruncateAfter(last) => {
                self.tenures.truncate(last.next_index());
                self.entries.split_off(&last.next_index());
            }
            Record::Purge(last) => {
                self.entries = self.entries.split_off(&(last.index + 1));
                self.purged = Some(last);
            }
        }
    }

    /// The fewest records that give these contents.
    fn records(&self) -> Vec<Bytes> {
        let entries = self.entries.values().map(|(entry, _)| Record::Entry(entry.clone()));
        let head = self.vote.map(Record::Vote).into_iter().chain(self.purged.map(Record::Purge));
        head.chain(entries).map(|record| encode(&record)).collect()
    }
}

struct Write {
    records: Vec<Bytes>,
    /// If given, the file is then replaced by one that holds only these records.
    compacted: Option<Vec<Bytes>>,
    /// The bytes that the file must then have room for, besides its reserve.
    room: u64,
    done: Box<dyn FnOnce(io::Result<()>) + Send>,
}

#[derive(Clone)]
pub(super) struct Log {
    contents: Arc<Mutex<Contents>>,
    writes: mpsc::Sender<Write>,
    written_bytes: Arc<AtomicU64>,
    low_on_space: Arc<AtomicBool>,
    mark: Arc<dyn FormatMark>,
    workers: Arc<dyn Workers>,
}

impl Log {
    /// Opens the log, and starts the task that writes it. That task ends at its first error, or
    /// when the last clone of the log is dropped.
    pub async fn open(
        platform: &Platform,
        mark: Arc<dyn FormatMark>,
    ) -> Result<(Self, JoinHandle<()>)> {
        let (disk, format) = (platform.disk.clone(), mark.catalog_format());
        let load = move || -> Result<_> {
            let (file, records) = LogFile::open(disk, format)?;
            let mut contents = Contents::default();
            for record in &records {
                contents.apply(decode(record)?, record.len());
            }
            Ok((file, contents, records.iter().map(|record| record.len() as u64).sum::<u64>()))
        };
        let (file, contents, bytes) = platform.workers.io(load).await?;
        let (writes, queue) = mpsc::channel(QUEUED_WRITES);
        let low_on_space = Arc::new(AtomicBool::new(file.is_low_on_space()));
        let workers = platform.workers.clone();
        let writer =
            tokio::spawn(write(file, queue, workers.clone(), mark.clone(), low_on_space.clone()));
        let (contents, written_bytes) = (Arc::new(Mutex::new(contents)), Arc::new(bytes.into()));
        Ok((Self { contents, writes, written_bytes, low_on_space, mark, workers }, writer))
    }

    pub fn tenures(&self) -> Tenures {
        self.contents.lock().tenures.clone()
    }

    pub fn vote(&self) -> Option<Vote> {
        self.contents.lock().vote
    }

    pub fn last(&self) -> Option<Position> {
        let contents = self.contents.lock();
        contents.entries.values().next_back().map(|(entry, _)| entry.log_id).or(contents.purged)
    }

    /// Whether it has neither a vote nor an entry, as a new log has, or one that was deleted.
    pub fn is_blank(&self) -> bool {
        let contents = self.contents.lock();
        contents.vote.is_none() && contents.entries.is_empty()
    }

    pub fn entries_from(&self, index: u64) -> Vec<Entry> {
        self.contents.lock().entries.range(index..).map(|(_, (entry, _))| entry.clone()).collect()
    }

    /// The date of the last command that the log holds.
    pub fn last_date_ms(&self) -> Option<u64> {
        self.contents.lock().entries.values().rev().find_map(|(entry, _)| match &entry.payload {
            EntryPayload::Normal(command) => Some(command.wall_ms),
            _ => None,
        })
    }

    /// Empties the log, so that it goes on from a snapshot. The vote is written last, so its
    /// presence after a crash shows that the rest was done.
    pub async fn restart_at(&self, snapshot: Position) -> io::Result<()> {
        let vote = Vote { leader_id: snapshot.leader_id, committed: false };
        let records = [Record::TruncateAfter(None), Record::Purge(snapshot), Record::Vote(vote)];
        self.write_durably(self.record(records), 0).await
    }

    /// Goes on in a later generation, behind the back of a Raft that is about to be opened again.
    pub async fn enter_generation(&self, vote: Vote, entries: Vec<Entry>) -> io::Result<()> {
        format::adopt(&self.mark, &self.workers).await?;
        let records =
            [Record::Vote(vote)].into_iter().chain(entries.into_iter().map(Record::Entry));
        self.write_durably(self.record(records), 0).await
    }

    /// The size of the log when it was opened, and of all records since.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    /// Whether a write has failed, after which the log must be opened again.
    pub fn is_broken(&self) -> bool {
        self.writes.is_closed()
    }

    /// See [`LogFile::is_low_on_space`].
    pub fn is_low_on_space(&self) -> bool {
        self.low_on_space.load(Relaxed)
    }

    /// Waits for all earlier writes, and restores the reserve if the disk has room.
    pub async fn flush(&self) -> io::Result<()> {
        self.write_durably(Vec::new(), 0).await
    }

    /// Takes room on the disk for this many bytes of entries. It fails if the disk is too full.
    pub async fn make_room(&self, bytes: u64) -> io::Result<()> {
        self.write_durably(Vec::new(), bytes).await
    }

    /// Writes the file afresh from memory, if the disk has room for that.
    pub async fn rewrite(&self) -> io::Result<()> {
        let place = self.writes.reserve().await.map_err(stopped)?;
        // The lock is held until the write is queued, so that no later record can precede it.
        let contents = self.contents.lock();
        let (compacted, done) = (Some(contents.records()), Box::new(drop));
        place.send(Write { records: Vec::new(), compacted, room: 0, done });
        Ok(())
    }

    fn record(&self, records: impl IntoIterator<Item = Record>) -> Vec<Bytes> {
        let mut contents = self.contents.lock();
        let apply = |record| {
            let bytes = encode(&record);
            self.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
            contents.apply(record, bytes.len());
            bytes
        };
        records.into_iter().map(apply).collect()
    }

    async fn write_durably(&self, records: Vec<Bytes>, room: u64) -> io::Result<()> {
        let (sender, result) = oneshot::channel();
        let done = Box::new(|result| drop(sender.send(result)));
        self.writes.send(Write { records, compacted: None, room, done }).await.map_err(stopped)?;
        result.await.map_err(stopped)?
    }
}

fn stopped<E>(_: E) -> io::Error {
    io::Error::other("an earlier write to the catalog's log failed")
}

/// Writes whatever has queued up with one sync, and stops at the first error.
async fn write(
    mut file: LogFile,
    mut queue: mpsc::Receiver<Write>,
    workers: Arc<dyn Workers>,
    mark: Arc<dyn FormatMark>,
    low_on_space: Arc<AtomicBool>,
) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, QUEUED_WRITES).await > 0 {
        let mut records = Vec::new();
        let mut compacted: Option<Vec<Bytes>> = None;
        for write in &mut batch {
            if write.compacted.is_some() {
                compacted = write.compacted.take();
            } else if let Some(all) = &mut compacted {
                all.extend_from_slice(&write.records);
            }
            records.append(&mut write.records);
        }
        let room = batch.iter().map(|write| write.room).max().unwrap_or(0);
        let _window = workers.open_window();
        let format = mark.catalog_format();
        let result;
        (file, result) = workers
            .io(move || {
                let appended = file.set_format(format).and_then(|()| file.append(&records));
                let result =
                    appended.and_then(|()| compacted.map_or(Ok(()), |all| file.compact(&all)));
                let has_room = result.and_then(|()| Ok(room == 0 || file.make_room(room)?));
                (file, has_room)
            })
            .await;
        low_on_space.store(file.is_low_on_space(), Relaxed);
        for write in batch.drain(..) {
            (write.done)(match &result {
                Ok(false) if write.room > 0 => Err(io::ErrorKind::StorageFull.into()),
                Ok(_) => Ok(()),
                Err(cause) => Err(io::Error::new(cause.kind(), cause.to_string())),
            });
        }
        if result.is_err() {
            return;
        }
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let contents = self.contents.lock();
        let from = contents.entries.range((range.start_bound(), std::ops::Bound::Unbounded));
        let within = from.take_while(|(index, _)| range.contains(index));
        Ok(within.map(|(_, (entry, _))| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (contents, mut bytes) = (self.contents.lock(), 0);
        let within =
            contents.entries.range(start..end.max(start)).map_while(|(_, (entry, size))| {
                let has_room = bytes < BATCH_BYTES;
                bytes += size;
                has_room.then(|| entry.clone())
            });
        Ok(within.collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_log_id = self.last();
        Ok(LogState { last_purged_log_id: self.contents.lock().purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write_durably(self.record([Record::Vote(*vote)]), 0).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        format::adopt(&self.mark, &self.workers).await?;
        let records = self.record(entries.into_iter().map(Record::Entry));
        let done = Box::new(|result| callback.io_completed(result));
        self.writes.send(Write { records, compacted: None, room: 0, done }).await.map_err(stopped)
    }

    async fn truncate_after(&mut self, last: Option<Position>) -> io::Result<()> {
        self.write_durably(self.record([Record::TruncateAfter(last)]), 0).await
    }

    async fn purge(&mut self, last: Position) -> io::Result<()> {
        let records = self.record([Record::Purge(last)]);
        let compacted = Some(self.contents.lock().records());
        // Raft need not wait: a failure stops the writer, and so every later write.
        self.writes
            .send(Write { records, compacted, room: 0, done: Box::new(drop) })
            .await
            .map_err(stopped)
    }
}
