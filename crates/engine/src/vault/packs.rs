//! *Packs*: the files that hold tiles, encoded as the cluster stored them.
//!
//! A pack's tiles are all of one slab, so an append leaves the packs of earlier times as they were.
//! It is named by its cells and not its bytes, since replicas may encode the same cells differently.

use bytes::{Buf, Bytes};
use halocline_core::{DType, Digest, Region, Result};
use halocline_platform::Share;
use halocline_store::{Buffer, Contents};

use super::{Pack, SavedBrick, SavedTile, Vault};
use crate::{
    Witnesses,
    source::run_length,
    wire::{EncodedCells, StoredTile},
};

const HASH_BYTES: usize = size_of::<Digest>();
/// Far above the size of any pack. No more is read of one.
const FILE_BYTES: u64 = 64 << 20;

impl Pack {
    /// Deals a brick's tiles into packs.
    pub fn all_of(contents: &Contents, time_axis: usize) -> SavedBrick {
        let Contents { dtype, tiling, .. } = contents;
        let mut positions = Vec::from_iter(tiling.positions().points());
        positions.sort_by_key(|position| position[time_axis]);
        let tile = |position: &Vec<u64>| SavedTile {
            number: contents.number(position) as u64,
            shape: tiling.tile(position).shape(),
            hash: contents.tile_hash(position),
        };
        let slabs = positions.chunk_by(|one, next| one[time_axis] == next[time_axis]);
        let runs = slabs.flat_map(|slab| slab.chunks(run_length(tiling)));
        runs.map(|run| Self::new(*dtype, run.iter().map(tile).collect())).collect()
    }

    /// Its name leaves out the tiles' numbers, which change as a brick grows.
    fn new(dtype: DType, tiles: Vec<SavedTile>) -> Self {
        let cells = Vec::from_iter(tiles.iter().map(|tile| (&tile.shape, tile.hash)));
        Self { dtype, file: Some(Digest::by_names(&(dtype, cells))), tiles }
    }

    /// The size of its cells, uncompressed.
    pub fn plain_bytes(&self) -> u64 {
        let cells = self.tiles.iter().map(|tile| tile.shape.iter().product::<u64>());
        cells.sum::<u64>() * self.dtype.size() as u64
    }

    /// Its file: each tile after its length, and then the hash of all that.
    pub fn encode<'a>(tiles: impl Iterator<Item = &'a [u8]>) -> Bytes {
        let mut file = Vec::new();
        for encoded in tiles {
            file.extend((encoded.len() as u32).to_le_bytes());
            file.extend(encoded);
        }
        file.extend(Digest::of(&file).0);
        file.into()
    }

    /// The tiles in its file, unless the bytes fail their hash.
    fn split(&self, mut file: Bytes) -> Option<Vec<StoredTile>> {
        let hash = file.split_off(file.len().checked_sub(HASH_BYTES)?);
        if Digest::of(&file).0 != *hash {
            return None;
        }
        let take = |tile: &SavedTile| {
            let len = file.try_get_u32_le().ok()? as usize;
            let encoded = (len <= file.len()).then(|| file.split_to(len))?;
            let cells = EncodedCells { hash: tile.hash, encoded };
            Some(StoredTile { region: Region::of_shape(&tile.shape), cells })
        };
        self.tiles.iter().map(take).collect()
    }
}

impl Vault {
    fn path_of(&self, pack: &Pack) -> String {
        self.hashed("packs", pack.file.unwrap_or_else(|| Digest::by_names(pack)))
    }

    /// The entry under which a pack has a file here, which may be damaged.
    pub async fn find_pack(&self, pack: &Pack) -> Result<Option<Pack>> {
        let has_format_1 = self.at.begun.as_ref().is_some_and(|it| it.oldest_format == 1);
        let older = has_format_1.then(|| Pack { file: None, ..pack.clone() });
        for pack in older.into_iter().chain([pack.clone()]) {
            if self.has(&self.path_of(&pack)).await? {
                return Ok(Some(pack));
            }
        }
        Ok(None)
    }

    pub async fn add_pack(&self, pack: &Pack, file: Bytes) -> Result<()> {
        self.add(self.path_of(pack), file).await
    }

    pub async fn replace_pack(&self, pack: &Pack, file: Bytes) -> Result<()> {
        self.replace(self.path_of(pack), file).await
    }

    /// A pack's file, and its path. One of format 1 that has gone is written again under its name of
    /// format 2.
    async fn read_pack_file(&self, pack: &Pack) -> Result<(String, Bytes)> {
        let newer = pack.file.is_none().then(|| Pack::new(pack.dtype, pack.tiles.clone()));
        for name in [Some(pack), newer.as_ref()].into_iter().flatten() {
            let path = self.path_of(name);
            let reading = self.bound(pack.plain_bytes(), self.depot.read(path.clone(), FILE_BYTES));
            if let Some(file) = reading.await? {
                return Ok((path, file));
            }
        }
        Err(self.missing(&self.path_of(pack)))
    }

    /// Reads a pack's tiles, and checks on a core that each decodes to the cells that it should.
    pub async fn read_pack(&self, pack: &Pack, share: Share) -> Result<Vec<EncodedCells>> {
        let (path, file) = self.read_pack_file(pack).await?;
        let (dtype, pack) = (pack.dtype, pack.clone());
        let decode = move || {
            let (tiles, mut cells) = (pack.split(file)?, Buffer::default());
            let wrong =
                tiles.iter().find(|it| it.cells.unpack(dtype, &it.region, &mut cells).is_err());
            Some(wrong.cloned().map_or(Ok(tiles), Err))
        };
        match self.local.workers().compute(share, decode).await {
            Some(Ok(tiles)) => return Ok(tiles.into_iter().map(|tile| tile.cells).collect()),
            // The bytes are sound, so this node may have miscalculated.
            Some(Err(wrong)) => {
                let witnesses =
                    Witnesses::new(self.local.catalog.clone(), self.local.peers.clone());
                Box::pin(witnesses.check_decoding(dtype, wrong)).await;
            }
            None => {}
        }
        Err(self.damaged(&path))
    }
}
