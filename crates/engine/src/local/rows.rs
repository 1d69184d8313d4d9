//! Streaming one row of parity onto the disk, while its members' tiles are made or fetched.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll},
};

use futures::{future::try_join, task::AtomicWaker};
use halocline_core::{BrickId, DType, Digest, Result, ShardId, Tiling};
use halocline_platform::Account;
use halocline_store::{
    Buffer, Contents, Draft, Entry, Inheritance, Key, Packer, Size,
    parity::{Attestation, Folder, Imprint, Member, Signatures, StoredForm},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Form, LocalNode, PollReady, Producer};

/// A row that is being written.
#[derive(Clone)]
pub struct Row(Arc<Shared>);

struct Shared {
    local: LocalNode,
    account: Account,
    folder: Mutex<Folder>,
    /// The sums that it shares with an earlier row.
    shared: Mutex<Option<Inheritance>>,
    writer: AtomicWaker,
}

/// A row that is whole and synced.
#[derive(Serialize, Deserialize)]
pub struct WrittenRow {
    pub entry: Entry,
    pub size: Size,
    pub attestation: Attestation,
}

/// A brick that has gone into a row.
pub struct FoldedBrick {
    pub entry: Entry,
    pub total_hashes: Vec<Digest>,
    pub imprint: Imprint,
}

impl LocalNode {
    /// Writes the row with this number, into which `feed` must [fold](Row::fold) each member.
    ///
    /// It first reserves the most that the row can take. So no member ever waits for another.
    pub(crate) async fn write_row<T, F: Future<Output = Result<T>>>(
        &self,
        (shard, number): (ShardId, BrickId),
        (folder, shared): (Folder, Option<Inheritance>),
        account: &Account,
        feed: impl FnOnce(Row) -> F,
    ) -> Result<(WrittenRow, Signatures, T)> {
        let bytes = folder.memory_bytes() + Draft::memory_bytes();
        let memory = self.memory.rows.reserve_share(account.share, bytes).await?;
        let ((dtype, tiling), folder, writer) = (folder.form(), folder.into(), AtomicWaker::new());
        let form = Form { dtype, tiling, rim: None };
        let (local, shared) = (self.clone(), shared.into());
        let row = Row(Shared { local, account: account.clone(), folder, shared, writer }.into());
        let writing = async {
            let key = poll_fn(|context| row.poll(context, |folder| folder.key(number))).await;
            self.write_holding(memory, shard, key, form, Box::new(row.clone()), account).await
        };
        let ((entry, size, _), fed) = try_join(writing, feed(row.clone())).await?;
        let signatures = row.0.folder.lock().signatures().clone();
        Ok((WrittenRow { entry, size, attestation: row.attestation() }, signatures, fed))
    }

    /// Finds the imprint of a stored brick.
    pub(crate) async fn read_imprint(
        &self,
        shard: ShardId,
        entry: Entry,
        account: &Account,
    ) -> Result<Imprint> {
        Ok(Imprint::of_tiles(entry.key, &self.read_forms(shard, entry, account).await?))
    }

    /// The forms in which a brick's tiles were written, by number.
    pub(crate) async fn read_forms(
        &self,
        shard: ShardId,
        entry: Entry,
        account: &Account,
    ) -> Result<Vec<StoredForm>> {
        let account = account.clone();
        let reading = self.store.blocking(move |store| {
            let (mut brick, mut cells) = (store.brick(shard, entry, &account)?, Buffer::default());
            let positions = brick.contents().tiling.positions();
            positions.points().map(|position| brick.form(&position, &mut cells)).collect()
        });
        reading.await
    }
}

impl Row {
    fn poll<T>(&self, context: &mut Context, look: impl Fn(&Folder) -> Option<T>) -> Poll<T> {
        self.0.writer.register(context.waker());
        look(&self.0.folder.lock()).map_or(Poll::Pending, Poll::Ready)
    }

    fn attestation(&self) -> Attestation {
        self.0.folder.lock().attestation().expect("all its sums have been written")
    }

    /// Does some brief work on its folder, on this thread.
    pub fn change<T>(&self, change: impl FnOnce(&mut Folder) -> T) -> T {
        let mut folder = self.0.folder.lock();
        let (changed, is_ready) = (change(&mut folder), folder.is_ready());
        drop(folder);
        if is_ready {
            self.0.writer.wake();
        }
        changed
    }

    /// Notes that a data place has the brick that it had in the row which this one revises.
    pub fn keep(&self, place: usize, Member { key, contents, .. }: &Member) {
        self.change(|folder| {
            folder.begin(place, *key);
            folder.end(place, contents.clone());
        });
    }

    /// Adds the new tiles of the brick at a data place. They are encoded, and are not stored.
    pub async fn fold(
        &self,
        (place, key): (usize, Key),
        (dtype, tiling): (DType, Tiling),
        mut producer: Box<dyn Producer>,
    ) -> Result<FoldedBrick> {
        let Shared { local, account, .. } = &*self.0;
        self.0.folder.lock().begin(place, key);
        self.0.writer.wake();
        let packer = Packer::detached(dtype, tiling, local.settings.compress);
        let (slabs, bytes) = (producer.slab_keys(), producer.memory_bytes());
        let folding = Folding { row: self.clone(), place, producer, packer };
        let poll_ready: PollReady<Folding> = |it, context| it.producer.poll_ready(context);
        let Folding { producer, packer, .. } =
            local.in_steps(account, bytes, folding, poll_ready, Folding::advance).await?;
        let total_hashes = producer.total_hashes();
        let contents =
            Contents { slabs, total_hashes: total_hashes.clone(), ..packer.contents().clone() };
        let (entry, imprint) = self.change(|folder| folder.end(place, contents));
        Ok(FoldedBrick { entry, total_hashes, imprint })
    }
}

impl Producer for Row {
    fn advance(&mut self, packer: &mut Packer) -> Result<bool> {
        let host = &self.0.local.platform.host;
        self.0.folder.lock().advance(packer, |sum| host.computed("parity", sum))
    }

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        self.poll(context, |folder| folder.is_ready().then_some(Ok(())))
    }

    fn inheritance(&mut self) -> Option<Inheritance> {
        self.0.shared.lock().take()
    }

    fn total_hashes(&self) -> Vec<Digest> {
        self.attestation().to_hashes()
    }
}

/// One member on its way into a row.
struct Folding {
    row: Row,
    place: usize,
    producer: Box<dyn Producer>,
    packer: Packer,
}

impl Folding {
    fn advance(&mut self) -> Result<bool> {
        let has_more = self.producer.advance(&mut self.packer)?;
        if let Some((number, encoded)) = self.packer.take_latest() {
            self.row.change(|folder| folder.fold(self.place, number, encoded));
        }
        Ok(has_more)
    }
}
