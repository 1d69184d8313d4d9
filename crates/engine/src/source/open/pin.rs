//! Pinning a brick's stored tiles in the cache, so that several passes need only one reading.

use std::{collections::BTreeMap, future::poll_fn, sync::Arc};

use halocline_core::{Counter, Region};
use halocline_store::{Brick, Contents, Entry};

use super::{OpenBrick, Source};
use crate::source::{Pinned, supply::Window};

impl Source {
    /// Opens a brick that this job has pinned.
    pub fn open_if_pinned(&self, entry: Entry) -> Option<OpenBrick> {
        let pinned = self.local.stretches.pinned((self.shard, entry), self.account.share.job)?;
        Some(self.open_pinned(pinned))
    }

    /// Opens a brick from its tiles, which touches no disk. One that is wrong or missing is fetched again.
    pub fn open_pinned(&self, pinned: Arc<Pinned>) -> OpenBrick {
        let brick = OpenBrick::elsewhere(self.clone(), pinned.entry, pinned.contents.clone());
        OpenBrick { pinned: Some(pinned), ..brick }
    }
}

impl OpenBrick {
    /// The most memory that the stored tiles of some cells take.
    pub fn stored_bytes(&self, cells: &Region) -> u64 {
        let Contents { tiling, dtype, .. } = &self.contents;
        let bytes = |position: Vec<u64>| match &self.own {
            Some(own) => own.stored_len(&position) as u64,
            None => tiling.tile(&position).cells() * dtype.size() as u64,
        };
        tiling.touching(cells).points().map(bytes).sum()
    }

    /// The numbers of some cells' tiles, in the order of a scan along time.
    fn numbers(&self, cells: &Region, time_axis: usize) -> Vec<u64> {
        let positions = self.contents.tiling.touching(cells).points_along(time_axis);
        positions.map(|it| self.contents.number(&it) as u64).collect()
    }

    /// Starts to load some cells into the page cache, if they will be read through that, and says
    /// whether it has. They then need no pin, which would copy them to fresh pages.
    pub fn preload(&self, cells: &Region, time_axis: usize) -> bool {
        let (numbers, priority) = (self.numbers(cells, time_axis), self.source.account.priority());
        let own = self.own.as_ref().filter(|_| self.is_read_alone()).map(Brick::extents);
        own.is_some_and(|own| own.is_worth_preloading(&numbers, priority) && own.preload())
    }

    /// Gets the stored tiles of some cells, in the order of a scan along time.
    pub async fn load_cells(self, cells: &Region, time_axis: usize) -> Arc<Pinned> {
        let numbers = self.numbers(cells, time_axis);
        self.load(numbers).await
    }

    /// The same, and pins them.
    pub async fn pin(self, cells: &Region, time_axis: usize) -> Arc<Pinned> {
        let Source { local, shard, account, .. } = self.source.clone();
        let pinned = self.load_cells(cells, time_axis).await;
        local.stretches.pin((shard, pinned.entry), account.share.job, &pinned);
        account.add(Counter::BricksLoaded, 1);
        pinned
    }

    /// Gets the stored tiles with these numbers.
    pub async fn load(self, numbers: Vec<u64>) -> Arc<Pinned> {
        let (all, own) = (self.run(numbers), self.own.as_ref().map(|own| own.extents().into()));
        let window = Window::new(&self.source, self.entry, &all, own, self.is_cold);
        let (mut window, mut tiles) = (window.without_giving_way(), BTreeMap::new());
        window.fill();
        while let Some(stretch) = poll_fn(|context| window.poll_next(context)).await {
            tiles.extend(stretch);
            window.fill();
        }
        Arc::new(Pinned { entry: self.entry, contents: self.contents, tiles })
    }
}
