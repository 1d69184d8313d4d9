//! What a gather takes of its table.

use halocline_core::{Gather, Index, Region, Stored, Table, Tiling};

/// To look at every point for every tile would take hours.
#[test]
fn the_tiles_on_a_long_track_are_found_among_millions() {
    let (side, points) = (2000, 1_000_000);
    let places = (0..points).map(|x| x * side / points).collect();
    let indices = vec![Index::Lookup { axis: 0, start: 0, places }; 2];
    let gather = Gather { table: Table::Stored(Stored::Source(0)), indices };
    let tiling = Tiling::from_grid(Region::of_shape(&[side, side]), vec![(0, 1); 2]).unwrap();
    let tiles = gather.taken(&Region::of_shape(&[points])).tiles(&tiling);
    assert_eq!(tiles, Vec::from_iter((0..side).map(|x| x * side + x)));
}
