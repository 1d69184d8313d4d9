//! Bricks that share tiles with earlier ones.
//!
//! A brick that differs from an earlier one in a few tiles stores only those, and its index points
//! at the earlier files for the rest. They are its *layers*, hard-linked into its own folder.
//!
//! Each layer must hold more of the brick than all newer files together, or else it is merged into
//! the new file with them. So a growing brick is a few runs that merge as they fill, like the digits
//! of a binary counter, and a tile is copied only a logarithmic number of times.

use std::io;

use halocline_core::{Counter, Digest, Result, ShardId, ensure};
use halocline_platform::{Access, Disk};

use crate::{
    Brick, Buffer, Contents, Draft, Entry, Packer, Store,
    shards::{folder, path},
};

/// Tiles copied or checked in one turn on a core.
pub(crate) const STEP_TILES: usize = 24;

/// Tiles of an earlier brick that a new one has too.
pub struct Inheritance {
    /// The earlier brick.
    pub brick: Brick,
    /// The tiles' positions, in the order in which they are likely to be read.
    pub tiles: Vec<Vec<u64>>,
}

impl Draft {
    /// Takes over tiles of an earlier brick. Call it before adding any others.
    /// Those in a file that is known to be damaged are read, checked and copied, and not shared.
    pub async fn inherit(&mut self, Inheritance { mut brick, tiles }: Inheritance) -> Result<()> {
        let (ours, theirs) = (&self.index().contents, brick.contents());
        ensure!(
            tiles.iter().all(|position| is_same_tile(ours, theirs, position)),
            Internal,
            "a brick was about to take over a tile of other cells"
        );
        let mut live = vec![0; brick.layers().count()];
        tiles.iter().for_each(|position| live[brick.extent(position).file] += 1);
        let merged = files_to_merge(&live, self.index().extents.len() - tiles.len());
        let is_shared = |&file: &usize| live[file] > 0 && !brick.is_file_damaged(file);
        let shared: Vec<usize> = (merged..live.len()).filter(is_shared).collect();

        let (store, shard, files) = (self.store(), self.shard(), shared.clone());
        let linking = store.blocking(move |store| {
            brick.stored_hashes()?;
            store.link_layers(&brick, shard, files.into_iter()).map(|()| brick)
        });
        let mut brick = linking.await?;

        let (index, ids): (_, Vec<Digest>) = (self.index(), brick.layers().collect());
        index.layers = shared.iter().map(|&file| ids[file]).collect();
        let mut copied = Vec::new();
        for position in tiles {
            let mut extent = brick.extent(&position).clone();
            let Ok(place) = shared.binary_search(&extent.file) else {
                copied.push(position);
                continue;
            };
            extent.file = place + 1;
            let (number, cells) =
                (brick.contents().number(&position), brick.contents().tile_hash(&position));
            self.share(&position, extent, cells, brick.stored_hashes()?[number]);
        }

        brick.read_ahead(copied.iter().cloned());
        let mut copier = Copier { brick, positions: copied.into_iter(), cells: Buffer::default() };
        while copier.positions.len() > 0 {
            copier = self.pack(move |packer| copier.copy_some(packer).map(|()| copier)).await?;
        }
        Ok(())
    }
}

/// Whether both bricks have a tile at this position, and it covers the same cells in each.
fn is_same_tile(ours: &Contents, theirs: &Contents, position: &[u64]) -> bool {
    let tile = |Contents { dtype, tiling, .. }: &Contents| {
        let has_it = tiling.positions().contains(&position.iter().map(|&at| at..at + 1).collect());
        has_it.then(|| (*dtype, tiling.tile(position)))
    };
    tile(ours).is_some_and(|ours| Some(ours) == tile(theirs))
}

/// Copies tiles of an earlier brick into a new one, and checks each.
struct Copier {
    brick: Brick,
    positions: std::vec::IntoIter<Vec<u64>>,
    cells: Buffer,
}

impl Copier {
    /// Copies as many tiles as one turn on a core allows.
    fn copy_some(&mut self, packer: &mut Packer) -> Result<()> {
        for _ in 0..STEP_TILES {
            if !packer.has_room() {
                break;
            }
            let Some(position) = self.positions.next() else { break };
            let hash = self.brick.contents().tile_hash(&position);
            let (_, encoded) = self.brick.read_tile(&position, &mut self.cells)?;
            packer.add_decoded(&position, encoded, hash, &self.cells);
        }
        Ok(())
    }
}

/// How many of the newest files to merge with `new` tiles, given the tiles that each still holds.
fn files_to_merge(live: &[usize], new: usize) -> usize {
    let (mut newer, mut merged) = (new, 0);
    for (file, &tiles) in live.iter().enumerate() {
        if (1..=newer).contains(&tiles) {
            merged = file + 1;
        }
        newer += tiles;
    }
    merged
}

impl Store {
    /// Gives a shard an open brick that another has, under a name with the same hash. It refuses one
    /// that is known to be damaged.
    pub fn link(&self, brick: &Brick, to: ShardId, entry: Entry) -> Result<Brick> {
        ensure!(!brick.is_damaged(), Unavailable, "a replica's copy is damaged");
        if !self.has(to, entry) {
            self.link_layers(brick, to, 1..brick.layers().count())?;
            self.link_over(brick.path(0), to, &path(to, entry))?;
            self.link_rim(brick, 0, to);
            self.remember(to, entry);
        }
        // A file may have been replaced or found damaged since it was opened, so see what was linked.
        let linked = self.brick(to, entry, brick.account())?;
        ensure!(!linked.is_damaged(), Unavailable, "a replica's copy is damaged");
        Ok(linked)
    }

    /// Links some of a brick's files into a shard as layers.
    fn link_layers(
        &self,
        brick: &Brick,
        to: ShardId,
        files: impl ExactSizeIterator<Item = usize>,
    ) -> Result<()> {
        self.platform.disk.wish_beside(&folder(to), brick.path(0));
        self.create_shard(to)?;
        if files.len() == 0 {
            return Ok(());
        }
        let ids: Vec<Digest> = brick.layers().collect();
        for file in files {
            self.link_over(brick.path(file), to, &layer_path(to, ids[file]))?;
            self.link_rim(brick, file, to);
        }
        // The layers' names are synced first, so that a power cut cannot leave a brick without them.
        brick.account().add(Counter::Fsyncs, 1);
        self.sync_folder(&folder(to))
    }

    /// Gives a file a name in a shard. A damaged copy may have that name, and loses it in one step.
    /// A file that is on another disk, or has as many names as its file system allows, is copied instead.
    pub(crate) fn link_over(&self, from: &str, shard: ShardId, name: &str) -> Result<()> {
        use io::ErrorKind::{AlreadyExists, CrossesDevices, TooManyLinks};
        let disk = &self.platform.disk;
        match disk.link(from, name) {
            Err(error) if error.kind() == AlreadyExists => {
                if disk.stat(from)?.id == disk.stat(name)?.id {
                    return Ok(());
                }
            }
            Err(error) if matches!(error.kind(), TooManyLinks | CrossesDevices) => {}
            linked => return Ok(linked.map(|()| self.note_name(shard, name))?),
        }
        let draft = self.draft_path(shard);
        match disk.link(from, &draft) {
            Err(error) if matches!(error.kind(), TooManyLinks | CrossesDevices) => {
                self.copy_over(&**disk, from, shard, name)
            }
            linked => self.name_or_remove(linked, &draft, shard, name),
        }
    }

    /// Copies a file into a shard. The copy has the same time, and so the same condition.
    pub(crate) fn copy_over(
        &self,
        disk: &dyn Disk,
        from: &str,
        shard: ShardId,
        name: &str,
    ) -> Result<()> {
        let (file, draft) = (disk.open(from, Access::Read)?, self.draft_path(shard));
        self.check_room(shard, file.size()?)?;
        let copied = file.copy_to(&*self.platform.disk.open(&draft, Access::Write)?);
        self.name_or_remove(copied, &draft, shard, name)
    }

    fn name_or_remove(
        &self,
        made: io::Result<()>,
        draft: &str,
        shard: ShardId,
        name: &str,
    ) -> Result<()> {
        let named = made.and_then(|()| self.rename_draft(draft, shard, name, None));
        Ok(named.inspect_err(|_| drop(self.platform.disk.remove_file(draft)))?)
    }
}

/// Where a shard keeps the layer whose index has this hash.
pub(crate) fn layer_path(shard: ShardId, id: Digest) -> String {
    format!("{}/layer-{id}", folder(shard))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_growing_brick_stays_in_few_files_and_copies_little() {
        let (mut files, mut copied) = (Vec::new(), 0);
        for _ in 0..1024 {
            let merged: usize = files.drain(..files_to_merge(&files, 1)).sum();
            files.insert(0, merged + 1);
            copied += merged;
            assert!(files.len() <= 10);
        }
        assert_eq!((files, copied), (vec![1024], 5 * 1024));
    }
}
