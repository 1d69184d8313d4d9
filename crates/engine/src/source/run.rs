//! A *run*: the tiles of one brick that one request or one turn on a core takes.

use bytes::Bytes;
use halocline_core::{Counter, DType, Peer, Result, ShardId, TILE_CELLS, Tiling, ensure, error};
use halocline_platform::Account;
use halocline_store::Buffer;

use super::{Rebuilder, Source, serve::read_tiles};
use crate::{
    Witnesses,
    local::LocalNode,
    wire::{BATCH_TILES, Errand, GetTiles, Named, StoredTile},
};

#[derive(Clone)]
pub struct TileRun {
    pub brick: Named,
    pub dtype: DType,
    /// The brick's cells that are wanted. Tiles may reach past them.
    pub part: Tiling,
    /// The tiles, by their numbers in `part`.
    pub tiles: Vec<u64>,
}

/// The most tiles that a run of a stored brick may have.
pub fn run_length(stored: &Tiling) -> usize {
    // A thin array has tiles of a few cells, and must not cost a round trip for every sixteen.
    (BATCH_TILES * TILE_CELLS / stored.largest_tile()).min(64 * BATCH_TILES) as usize
}

impl TileRun {
    /// All the tiles of a part of a brick. They must be [split](Self::split) before they are read.
    pub fn all(brick: Named, dtype: DType, part: Tiling) -> Self {
        Self { brick, dtype, tiles: (0..part.positions().cells()).collect(), part }
    }

    /// Its tiles, in runs of at most this length.
    pub fn split(&self, length: usize) -> Vec<Self> {
        self.tiles.chunks(length).map(|tiles| self.only(tiles)).collect()
    }

    /// Its tiles, in runs with at most so many bytes of cells, or with one tile. Those at a brick's
    /// edge can be far smaller than the rest.
    pub(super) fn split_by_bytes(&self, most_bytes: u64) -> Vec<Self> {
        let (mut runs, longest) = (Vec::new(), run_length(&self.part));
        let (mut start, mut bytes) = (0, 0);
        for (nth, more) in self.tile_bytes().enumerate() {
            if nth > start && (bytes + more > most_bytes || nth - start == longest) {
                runs.push(self.only(&self.tiles[start..nth]));
                (start, bytes) = (nth, 0);
            }
            bytes += more;
        }
        runs.extend((start < self.tiles.len()).then(|| self.only(&self.tiles[start..])));
        runs
    }

    /// The bytes that its cells take.
    pub(super) fn most_bytes(&self) -> u64 {
        self.tile_bytes().sum()
    }

    fn tile_bytes(&self) -> impl Iterator<Item = u64> {
        let (positions, size) = (self.part.positions(), self.dtype.size() as u64);
        self.tiles.iter().map(move |&it| self.part.tile(&positions.point(it)).cells() * size)
    }

    /// What a proxy must know to get it, from these `replicas` or by rebuilding.
    pub(super) fn errand(&self, replicas: Vec<Peer>) -> Option<Errand> {
        Some(Errand { replicas, dtype: self.dtype, tiling: self.part.clone() })
    }

    fn only(&self, tiles: &[u64]) -> Self {
        Self { tiles: tiles.into(), part: self.part.clone(), ..*self }
    }

    fn is_covered_by(&self, sent: &[StoredTile]) -> bool {
        let positions = self.part.positions();
        let wanted = self.tiles.iter().map(|&number| self.part.tile(&positions.point(number)));
        sent.len() == wanted.len() && wanted.zip(sent).all(|(cells, it)| it.region.contains(&cells))
    }
}

/// Fetches or rebuilds some tiles of a brick that this node lacks, as another node's proxy.
pub(super) async fn do_errand(
    local: LocalNode,
    (shard, brick, tiles): (ShardId, Named, Vec<u64>),
    Errand { replicas, dtype, tiling: part }: Errand,
    account: Account,
) -> Result<Vec<StoredTile>> {
    let source = Source::new(&local, shard, &replicas, &account).striped(true);
    source.fetch(&TileRun { brick, dtype, part, tiles }, false).await
}

/// The stored forms alone, as a stretch has them.
pub(super) fn encoded(tiles: Vec<StoredTile>) -> Vec<Bytes> {
    tiles.into_iter().map(|tile| tile.cells.encoded).collect()
}

impl Source {
    /// Decodes and checks a run's tiles on a core, and shows each to `see` with its cells. That may
    /// refuse one, and may be shown one twice.
    ///
    /// If a tile is wrong, each replica in turn is asked to check its own copy and send it. A damaged
    /// copy is thus found, and repaired. Each tile is asked for alone, since no copy may have all sound.
    pub async fn read_checked(
        &self,
        run: &TileRun,
        see: impl Fn(&StoredTile, &[u8]) -> bool + Clone + Send + 'static,
    ) -> Result<Vec<StoredTile>> {
        let dtype = run.dtype;
        let check = move |tiles: Vec<StoredTile>| {
            let mut cells = Buffer::default();
            let check = |tile: StoredTile| {
                let is_sound = tile.cells.unpack(dtype, &tile.region, &mut cells).is_ok();
                if is_sound && see(&tile, &cells) { Ok(tile) } else { Err(tile) }
            };
            Vec::from_iter(tiles.into_iter().map(check))
        };
        let mut tiles = Vec::with_capacity(run.tiles.len());
        let checked = self.read_stored(run, false, check.clone()).await?;
        for (tile, &number) in checked.into_iter().zip(&run.tiles) {
            tiles.push(match tile {
                Ok(tile) => tile,
                Err(_) => Box::pin(self.read_again(&run.only(&[number]), check.clone())).await?,
            });
        }
        Ok(tiles)
    }

    async fn read_again(
        &self,
        tile: &TileRun,
        check: impl FnOnce(Vec<StoredTile>) -> Vec<Result<StoredTile, StoredTile>>
        + Clone
        + Send
        + 'static,
    ) -> Result<StoredTile> {
        for turn in 0..self.peers.len().max(1) {
            match self.starting_at(turn).read_stored(tile, true, check.clone()).await?.remove(0) {
                Ok(sound) => return Ok(sound),
                Err(wrong) => {
                    let (catalog, peers) = (self.local.catalog.clone(), self.local.peers.clone());
                    Witnesses::new(catalog, peers).check_decoding(tile.dtype, wrong).await;
                }
            }
        }
        Err(error!(Corrupt, "a tile failed its checksum"))
    }

    /// Has every replica check its copy of a run, and so find any damage in it.
    pub async fn check_copies(&self, run: &TileRun) {
        for replica in self.replicas().into_iter().filter(|it| self.local.catalog.hears(it.id)) {
            let is_held = replica == *self.local.me();
            let alone = Self::new(&self.local, self.shard, &[replica], &self.account).held(is_held);
            drop(alone.read_stored(run, true, drop).await);
        }
    }

    /// Gives a run's tiles to `take`, on a core. Whoever decodes them must check their hashes, even
    /// if their replica `must_check` them too.
    pub async fn read_stored<T: Send + 'static>(
        &self,
        run: &TileRun,
        must_check: bool,
        take: impl FnOnce(Vec<StoredTile>) -> T + Clone + Send + 'static,
    ) -> Result<T> {
        let (workers, share, take_sent) = (self.local.workers(), self.account.share, take.clone());
        let sent = async {
            let tiles = Box::pin(self.fetch(run, must_check)).await?;
            Ok(workers.compute(share, move || take_sent(tiles)).await)
        };
        if !self.is_held {
            return sent.await;
        }
        let (local, account) = (self.local.clone(), self.account.clone());
        let call = self.call_for(run, must_check);
        let own =
            workers.compute(share, move || read_tiles(&local, call, false, &account).map(take));
        self.own_or_sent(async { self.local.catalog.unless_stalled(own).await? }, sent).await
    }

    /// Has a peer send a run.
    pub(super) async fn fetch(&self, run: &TileRun, must_check: bool) -> Result<Vec<StoredTile>> {
        let call = self.call_for(run, must_check);
        // What a proxy has got wrong is asked for again with a check, and then rebuilt here.
        let rebuild = match self.is_spread && !must_check {
            true => Rebuilder::tiles_by_proxy,
            false => Rebuilder::tiles,
        };
        let wanted = run.clone();
        let sent = self.ask_or_rebuild(&call, move |it, of| rebuild(it, of, wanted)).await?;
        ensure!(
            run.is_covered_by(&sent),
            Corrupt,
            "a replica sent other tiles than were asked for"
        );
        let bytes = sent.iter().map(|tile| tile.cells.encoded.len() as u64).sum();
        self.account.add(Counter::BytesReadByPeers, bytes);
        Ok(sent)
    }

    pub(super) fn call_for(&self, run: &TileRun, must_check: bool) -> GetTiles {
        let (user, shard) = (self.account.share.user, self.shard);
        let (cells, tiles) = (run.part.region.clone(), run.tiles.clone());
        let (brick, is_urgent) = (run.brick, self.account.priority().is_medium());
        GetTiles { user, shard, brick, cells, tiles, must_check, is_urgent, errand: None }
    }
}
