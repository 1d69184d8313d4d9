//! Reading a brick through, to check it.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{Result, error};
use halocline_kernels::tile;

use super::Brick;
use crate::{Buffer, Store, index::Part, layers::STEP_TILES};

/// Tiles are read in stretches of about so many bytes, of which so many are on their way.
const READS: (u64, usize) = (1 << 20, 3);

impl Store {
    /// Checks both the cells and the bytes of some tiles. Any damage is reported.
    pub async fn check_tiles(&self, mut brick: Brick, tiles: Vec<Vec<u64>>) -> Result<Brick> {
        let (extents, account) = (brick.extents(), brick.account.clone());
        let (mut stretches, mut bytes) = (Vec::new(), READS.0);
        for position in tiles {
            if bytes >= READS.0 {
                stretches.push(Vec::new());
                bytes = 0;
            }
            bytes += brick.stored_len(&position) as u64;
            stretches.last_mut().expect("there is one").push(position);
        }
        // A short brick is read in its first turn on a core, since a further hop would cost more.
        let is_short = stretches.len() == 1;
        let read = |positions: Vec<Vec<u64>>| {
            let numbers = positions.iter().map(|it| extents.contents().number(it) as u64);
            let stretch = extents.stretch(&Vec::from_iter(numbers), &account);
            async move {
                let (stretch, tiles) = (stretch?, OnceLock::new());
                if !is_short {
                    _ = tiles.set(self.read_stretch(stretch.clone()).await.unwrap_or_default());
                }
                Result::<_>::Ok((positions, Arc::new((stretch, tiles))))
            }
        };
        let mut coming = stream::iter(stretches).map(read).buffered(READS.1).boxed();
        let mut cells = Buffer::default();
        while let Some((positions, read)) = coming.try_next().await? {
            for (first, some) in (0..).step_by(STEP_TILES).zip(positions.chunks(STEP_TILES)) {
                let (some, read) = (some.to_vec(), read.clone());
                let check = move || {
                    let stored = read.1.get_or_init(|| read.0.read().unwrap_or_default());
                    for (nth, position) in (first..).zip(some) {
                        brick.check_tile(&position, stored.get(nth).cloned(), &mut cells)?;
                    }
                    Result::<_>::Ok((brick, cells))
                };
                (brick, cells) = self.step(&account, check).await?;
            }
        }
        Ok(brick)
    }
}

impl Brick {
    /// Checks the shared tiles for which it records other bytes than their layers do. That record
    /// has no checksum, and a check of each file's own tiles never looks at this part of it.
    pub fn check_shared_forms(&mut self) -> Result<()> {
        let mut known = BTreeSet::new();
        for part in &self.parts[1..] {
            let (layer, index) = Part::open_indexed(part.path.clone(), part.file.clone())?;
            known.extend(layer.read_stored_hashes(&index)?);
        }
        for position in self.tiles_where(|extent| extent.file != 0) {
            if self.recorded_hash(&position)?.is_some_and(|hash| !known.contains(&hash)) {
                self.check_tile(&position, None, &mut Buffer::default())?;
            }
        }
        Ok(())
    }

    /// A tile whose stretch could not be read is read by itself, which shows whose fault that was.
    fn check_tile(
        &mut self,
        position: &[u64],
        stored: Option<Bytes>,
        cells: &mut Buffer,
    ) -> Result<()> {
        let (recorded, file) = (self.recorded_hash(position)?, self.extent(position).file);
        let stored = match stored {
            Some(stored) => stored,
            None => self.read_stored(position)?.into(),
        };
        self.contents()
            .decode(position, &stored, cells)
            .inspect_err(|_| self.report_damage(file))?;
        if recorded.is_none_or(|hash| hash == tile::hash(&stored)) {
            return Ok(());
        }
        // Either the record or the tile has changed.
        self.report_damage(0);
        self.report_damage(file);
        Err(error!(Corrupt, "a tile failed its checksum"))
    }
}
