//! *Packs*: the files that hold tiles, encoded as the cluster stored them.
//!
//! A pack's tiles are all of one slab, so an append leaves the packs of earlier times as they were.
//! It is named by its cells and not its bytes, since replicas may encode the same cells differently.

use bytes::{Buf, Bytes};
use halocline_core::{Digest, ErrorKind, Region, Result};
use halocline_store::{Buffer, Contents};

use super::{Pack, SavedBrick, SavedTile, Vault, damaged, in_the_way};
use crate::{local::LocalNode, source::run_length, wire::EncodedCells};

const HASH_BYTES: usize = size_of::<Digest>();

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
        runs.map(|run| Self { dtype: *dtype, tiles: run.iter().map(tile).collect() }).collect()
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

    /// The tiles in its file. None unless each of them decodes to the cells that it should.
    fn decode(&self, mut file: Bytes) -> Option<Vec<EncodedCells>> {
        let hash = file.split_off(file.len().checked_sub(HASH_BYTES)?);
        if Digest::of(&file).0 != *hash {
            return None;
        }
        let mut cells = Buffer::default();
        let take = |tile: &SavedTile| {
            let len = file.try_get_u32_le().ok()? as usize;
            let encoded = (len <= file.len()).then(|| file.split_to(len))?;
            let found = EncodedCells { hash: tile.hash, encoded };
            found.unpack(self.dtype, &Region::of_shape(&tile.shape), &mut cells).ok()?;
            Some(found)
        };
        self.tiles.iter().map(take).collect()
    }
}

impl Vault {
    fn path_of(&self, pack: &Pack) -> String {
        self.hashed("packs", Digest::by_names(pack))
    }

    pub async fn has_pack(&self, pack: &Pack) -> Result<bool> {
        Ok(self.depot.size(self.path_of(pack)).await?.is_some())
    }

    pub async fn add_pack(&self, pack: &Pack, file: Bytes) -> Result<()> {
        self.depot.add(self.path_of(pack), file).await
    }

    /// Reads a pack's tiles, and checks them on a core.
    pub async fn read_pack(
        &self,
        pack: &Pack,
        local: &LocalNode,
        share: halocline_platform::Share,
    ) -> Result<Vec<EncodedCells>> {
        let (path, pack) = (self.path_of(pack), pack.clone());
        let file = self.needed(&path).await?;
        local
            .workers()
            .compute(share, move || pack.decode(file))
            .await
            .ok_or_else(|| damaged(&path))
    }

    /// Checks a pack that a new backup is about to share with an earlier one.
    pub async fn verify_pack(
        &self,
        pack: &Pack,
        local: &LocalNode,
        share: halocline_platform::Share,
    ) -> Result<()> {
        match self.read_pack(pack, local, share).await {
            Err(cause) if cause.kind == ErrorKind::Corrupt => Err(in_the_way(cause)),
            read => read.map(drop),
        }
    }
}
