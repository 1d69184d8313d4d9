//! The naive ways to hand carries over, chosen by words in `HALOCLINE_TRIAL` on every node.
//!
//! | Word | Effect |
//! |---|---|
//! | `chunks` | A new array's bricks are its chunks, so that each chunk has a total and a carry |
//! | `chain` | A brick's carry is the last one's, plus that brick's total, which is made only then |
//! | `objects` | Each total and carry is a synced file, which every request reads |
//! | `shared` | One node makes all carries, and appends them to one synced file, which every request reads |
//!
//! None of them copes with faults, or deletes its files.

use std::{
    collections::BTreeMap,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use halocline_core::{BrickId, Result, Subtree};
use halocline_platform::Access;
use parking_lot::Mutex;

use super::run::Run;
use crate::wire::{Face, Term};

#[allow(clippy::disallowed_methods)]
static WORDS: LazyLock<String> =
    LazyLock::new(|| std::env::var("HALOCLINE_TRIAL").unwrap_or_default());

pub fn has(word: &str) -> bool {
    WORDS.split(',').any(|it| it == word)
}

/// Whether every brick has a carry of its own, even if that equals another's.
pub fn is_naive() -> bool {
    ["chain", "objects", "shared"].into_iter().any(has)
}

/// Where a run's stored faces are: each one's offset and length.
#[derive(Default)]
pub struct Files {
    places: Mutex<BTreeMap<(BrickId, Term), (u64, usize)>>,
    end: AtomicU64,
    shared_reads: AtomicU64,
}

impl Run {
    fn face_path(&self, column: BrickId, term: Term) -> Option<String> {
        let job = self.id.stage.job;
        match term {
            Term::Brick(brick) if has("objects") => Some(format!("total.{job}.{brick}")),
            Term::Carry(Subtree { level: 0, index }) if has("objects") => {
                Some(format!("carry.{job}.{column}.{index}"))
            }
            Term::Carry(Subtree { level: 0, .. }) if has("shared") => {
                Some(format!("carries.{job}"))
            }
            _ => None,
        }
    }

    pub async fn write_face(&self, column: BrickId, term: Term, face: &Face) -> Result<()> {
        let Some(path) = self.face_path(column, term) else { return Ok(()) };
        let (bytes, disk) = (postcard::to_stdvec(face)?, self.engine.platform.disk.clone());
        let len = bytes.len();
        let at = if has("shared") { self.files.end.fetch_add(len as u64, Relaxed) } else { 0 };
        let writing = self.engine.store.blocking(move |_| {
            let file = disk.open(&path, Access::Write)?;
            file.write_at(&bytes, at)?;
            Ok(file.sync()?)
        });
        writing.await?;
        self.exchange.add("files_created", u64::from(at == 0));
        self.exchange.add("fsyncs", 1);
        self.files.places.lock().insert((column, term), (at, len));
        Ok(())
    }

    pub async fn read_face(&self, column: BrickId, term: Term) -> Result<Option<Face>> {
        let place = self.files.places.lock().get(&(column, term)).copied();
        let Some((path, (at, len))) = self.face_path(column, term).zip(place) else {
            return Ok(None);
        };
        if has("shared") {
            self.exchange.add("most_readers", self.files.shared_reads.fetch_add(1, Relaxed) + 1);
        }
        let disk = self.engine.platform.disk.clone();
        let reading = self.engine.store.blocking(move |_| {
            let mut bytes = vec![0; len];
            disk.open(&path, Access::Read)?.read_at(&mut bytes, at)?;
            Ok(Some(postcard::from_bytes(&bytes)?))
        });
        reading.await
    }
}
