//! Bytes that wait on the disk for a slow client or node, so that their memory can go to others.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use halocline_core::{Digest, Result, ensure, error};
use halocline_kernels::tile;
use halocline_platform::{Access, File, Platform};
use tokio::time::timeout;

use crate::{Engine, outside::SPOOL_FOLDER};

/// The longest wait for the disk, which may have stalled.
const DISK_TIMEOUT: Duration = Duration::from_secs(20);

/// A queue of pieces, in a file that has no name. It is never synced.
pub struct Spill {
    platform: Platform,
    file: Option<Arc<dyn File>>,
    /// The offset, length and hash of each piece that has yet to be taken.
    pieces: VecDeque<(u64, usize, Digest)>,
    end: u64,
}

impl Spill {
    /// The length of a whole piece.
    pub const PIECE_BYTES: usize = 256 << 10;

    /// An empty queue. It fails if `bytes` more would leave the disk short of space.
    pub async fn new(engine: &Engine, bytes: u64) -> Result<Self> {
        Self::ensure_room(&engine.local.platform, bytes).await?;
        Self::on(engine.local.platform.clone()).await
    }

    /// Fails if `bytes` more would leave the disk short of space.
    pub(crate) async fn ensure_room(platform: &Platform, bytes: u64) -> Result<()> {
        let disk = platform.disk.clone();
        let check = move || {
            let space = disk.space_at(SPOOL_FOLDER)?;
            ensure!(space.free > space.total / 64 + bytes, Full, "the disk is nearly full");
            Ok(())
        };
        on_disk(platform, check).await
    }

    pub(crate) async fn on(platform: Platform) -> Result<Self> {
        let path = format!("{SPOOL_FOLDER}/{:x}", platform.host.random());
        let Platform { disk, discards, .. } = platform.clone();
        let file = on_disk(&platform, move || {
            disk.create_dir(SPOOL_FOLDER)?;
            let file = disk.open(&path, Access::Write)?;
            discards.remove(&*disk, path);
            Ok(file)
        });
        Ok(Self { file: Some(file.await?), platform, pieces: VecDeque::new(), end: 0 })
    }

    /// Adds bytes at the end.
    pub async fn push(&mut self, bytes: &[u8]) -> Result<()> {
        self.append(bytes).await.map(drop)
    }

    /// Adds bytes at the end, and gives their pieces' positions in the queue.
    pub(crate) async fn append(&mut self, bytes: &[u8]) -> Result<Range<usize>> {
        let first = self.pieces.len();
        for piece in bytes.chunks(Self::PIECE_BYTES).map(<[u8]>::to_vec) {
            let (file, offset, len) = (self.file(), self.end, piece.len());
            let write = move || Ok(file.write_at(&piece, offset).map(|()| tile::hash(&piece))?);
            self.pieces.push_back((offset, len, on_disk(&self.platform, write).await?));
            self.end += len as u64;
        }
        Ok(first..self.pieces.len())
    }

    /// Takes the first piece, if one is left.
    pub async fn pop(&mut self) -> Result<Option<Vec<u8>>> {
        let Some(piece) = self.pieces.pop_front() else { return Ok(None) };
        self.read_piece(piece).await.map(Some)
    }

    /// The bytes of the pieces at these positions, which stay in the queue.
    pub(crate) async fn read(&self, positions: Range<usize>) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for position in positions {
            bytes.extend(self.read_piece(self.pieces[position]).await?);
        }
        Ok(bytes)
    }

    async fn read_piece(&self, (offset, len, hash): (u64, usize, Digest)) -> Result<Vec<u8>> {
        let file = self.file();
        let read = move || {
            let mut piece = vec![0; len];
            file.read_at(&mut piece, offset)?;
            ensure!(tile::hash(&piece) == hash, Corrupt, "a piece failed its checksum");
            Ok(piece)
        };
        on_disk(&self.platform, read).await
    }

    fn file(&self) -> Arc<dyn File> {
        self.file.clone().expect("it is open until it is dropped")
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        // Closing it frees its blocks, which may wait for the disk.
        let file = self.file.take();
        self.platform.workers.spawn_io(Box::new(move || drop(file)));
    }
}

/// Any failure is this node's own, so it is one that a client tries again.
async fn on_disk<T: Send + 'static>(
    platform: &Platform,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let done = timeout(DISK_TIMEOUT, platform.workers.io(work)).await;
    done.unwrap_or_else(|_| Err(error!(Unavailable, "the disk has stalled")))
        .map_err(|cause| error!(Unavailable, "the node cannot keep a slow transfer: {cause}"))
}
