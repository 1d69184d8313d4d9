//! Sorting a long list of places by the table's tiles, so that each tile meets only its own.

use std::collections::BTreeMap;

use halocline_core::{Index, Layout, Region, limits};

/// With fewer places or tiles than this, each tile may as well go through all the places.
const FEW_PLACES: u64 = 256;
const FEW_TILES: usize = 4;

/// Where a tile starts, on some of the table's axes.
type Corner = [u64; limits::DIMS];

/// The cells along one axis of the grid, by the tile that they take.
pub struct Sorted {
    axis: usize,
    /// The table's axes that follow it.
    followers: Vec<usize>,
    by_tile: BTreeMap<Corner, Vec<u32>>,
}

impl Sorted {
    /// For the longest axis of `cells` that is looked up, if that is worth it with this many tiles.
    pub fn of(layout: &Layout, indices: &[Index], cells: &Region, tiles: usize) -> Option<Self> {
        let looked_up = |index: &Index| match *index {
            Index::Lookup { axis, .. } => Some(axis),
            _ => None,
        };
        let axis = indices.iter().filter_map(looked_up).max_by_key(|&axis| cells.len(axis))?;
        if cells.len(axis) < FEW_PLACES || tiles < FEW_TILES {
            return None;
        }
        let followers = (0..indices.len()).filter(|&own| looked_up(&indices[own]) == Some(axis));
        let mut sorted = Self { axis, followers: followers.collect(), by_tile: BTreeMap::new() };
        let lists = Vec::from_iter(sorted.followers.iter().map(|&own| indices[own].places(cells)));
        for nth in 0..lists[0].len() {
            let corner = sorted.corner(layout, lists.iter().map(|places| places[nth]));
            sorted.by_tile.entry(corner).or_default().push(nth as u32);
        }
        Some(sorted)
    }

    fn corner(&self, layout: &Layout, places: impl Iterator<Item = u64>) -> Corner {
        let mut corner = Corner::default();
        for (&own, place) in self.followers.iter().zip(places) {
            corner[own] = layout.cuts[own].tile_start(place);
        }
        corner
    }

    /// The axis, and the cells along it that take from one of the table's tiles.
    pub fn within(&self, layout: &Layout, tile: &Region) -> (usize, &[u32]) {
        let corner = self.corner(layout, self.followers.iter().map(|&own| tile.0[own].start));
        (self.axis, self.by_tile.get(&corner).map_or(&[], Vec::as_slice))
    }
}
