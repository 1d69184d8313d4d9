//! How a node checks the tiles that a client's [`Tiler`] has made of an upload's parts.

use std::collections::BTreeMap;

use bytes::Bytes;
use halocline_core::{DType, Digest, Packing, Region, Result, Tiling, ensure, error, limits};
use halocline_kernels::tile;
pub(crate) use halocline_protocol::{Tiler, normalise};
use halocline_store::Buffer;

use crate::wire::EncodedCells;

/// The most bytes of a part's tiles. Those that do not compress are a little longer than their cells.
pub const TILES_BYTES: u64 = 2 * limits::BRICK_BYTES;

/// A tile's number in its part, the hash of its cells, and its stored form.
type Sent<'a> = (u64, Digest, &'a [u8]);

/// Gives a tile its stored form, in no more memory than that needs.
pub(crate) fn pack_tile(
    dtype: DType,
    (tile, cells): (&Region, &[u8]),
    (compress, packings): (bool, &[Packing]),
    scratch: &mut Buffer,
) -> EncodedCells {
    let into = scratch.reset(tile::bound(cells.len()));
    let len = tile::encode_with(dtype, &tile.shape(), cells, compress, packings, into);
    EncodedCells { hash: tile::hash(cells), encoded: Bytes::copy_from_slice(&into[..len]) }
}

/// The tiles that a client has sent for a part, by number. Each is still to be checked.
pub(crate) fn sent_tiles(tiling: &Tiling, body: &Bytes) -> Result<Vec<EncodedCells>> {
    let (count, mut encoded_tiles, mut rest) =
        (tiling.positions().cells(), BTreeMap::new(), &body[..]);
    while !rest.is_empty() {
        let ((number, hash, encoded), after): (Sent, _) = postcard::take_from_bytes(rest)
            .map_err(|cause| error!(Invalid, "the part's tiles cannot be read: {cause}"))?;
        let earlier =
            encoded_tiles.insert(number, EncodedCells { hash, encoded: body.slice_ref(encoded) });
        ensure!(number < count, Invalid, "the part has no tile {number}");
        ensure!(earlier.is_none(), Invalid, "tile {number} was sent twice");
        rest = after;
    }
    let got = encoded_tiles.len() as u64;
    ensure!(got == count, Invalid, "the part has {count} tiles, and {got} were sent");
    Ok(encoded_tiles.into_values().collect())
}

/// Whether a tile from a client may be stored as it came.
pub(crate) fn is_sound(
    dtype: DType,
    tile: &Region,
    encoded_tile: &EncodedCells,
    cells: &mut Buffer,
) -> bool {
    encoded_tile.unpack(dtype, tile, cells).is_ok()
        && encoded_tile.encoded.len() <= tile::bound(cells.len())
        && (dtype != DType::Bool || cells.iter().all(|&cell| cell <= 1))
}

#[cfg(test)]
mod tests {
    use halocline_core::{Layout, Schema};

    use super::*;

    #[test]
    fn slabs_make_up_a_part_and_a_node_wants_each_tile_once() {
        let dims = ["time", "y", "x"].map(String::from).into();
        let schema = Schema::new(dims, DType::Int16, &[200, 100, 90], vec![1, 100, 90]).unwrap();
        let (layout, origin) = (Layout::choose(&schema, 64 << 20, 1), vec![3, 0, 0]);
        let brick = layout.bricks(&schema.region).next().unwrap();
        let cells = layout.clip(brick, &schema.region.with(0, 3..200)).unwrap();
        let part = cells.minus(&origin);
        let tiler = Tiler { layout: layout.clone(), origin, dtype: DType::Int16, compress: true };
        let slabs = tiler.slabs(&part, &[1, 100, 90]);
        assert!(slabs.len() > 1 && slabs.iter().map(Region::cells).sum::<u64>() == part.cells());
        let sevens = vec![7; tiler.bytes(&part) as usize];
        let encode = |slab| tiler.encode(&part, slab, (&part, &sevens), &[]);
        let sent: Vec<_> = slabs.iter().rev().map(|slab| encode(slab).unwrap()).collect();
        let refusal = |body: Vec<u8>| {
            sent_tiles(&layout.tiling(&cells), &body.into()).err().map(|it| it.message)
        };
        let whole = sent.concat();
        assert_eq!(refusal(whole.clone()), None);
        assert!(refusal(sent[1..].concat()).unwrap().contains("were sent"));
        assert!(refusal([&whole[..], &sent[0]].concat()).unwrap().contains("twice"));
        assert!(refusal(whole[..whole.len() - 1].into()).unwrap().contains("cannot be read"));
    }
}
