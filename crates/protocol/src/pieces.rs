//! A read's cells as they are stored, which a client decodes and checks.

use halocline_core::{DType, Digest, Region, Result, TILE_CELLS, ensure};
use halocline_kernels::tile;

use crate::Buffer;

/// A box as users see it, its shape with any dropped axes, the hash of its cells, and their encoding.
type Piece<'a> = (Region, Vec<u64>, Digest, &'a [u8]);

/// Decodes and checks the pieces that a node has sent for a region, and shows each to `see`.
pub fn unpack_pieces(
    mut body: &[u8],
    (dtype, region): (DType, &Region),
    mut see: impl FnMut(&Region, &[u8]),
) -> Result<()> {
    let (mut buffer, mut found) = (Buffer::default(), 0);
    while !body.is_empty() {
        let ((piece, shape, hash, encoded), rest): (Piece, _) = postcard::take_from_bytes(body)?;
        let count = Region::of_shape(&shape).cells();
        let fits = piece.rank() == region.rank()
            && piece.0.iter().all(|range| range.start < range.end)
            && piece.cells() == count
            && count <= TILE_CELLS;
        ensure!(fits, Corrupt, "a node sent a piece that is no tile");
        let cells = buffer.reset(count as usize * dtype.size());
        tile::decode(dtype, &shape, encoded, cells)?;
        ensure!(tile::hash(cells) == hash, Corrupt, "a tile failed its checksum");
        see(&piece, cells);
        found += piece.intersect(region).map_or(0, |part| part.cells());
        body = rest;
    }
    let due = region.cells();
    ensure!(found == due, Corrupt, "a node sent {found} cells, not {due}");
    Ok(())
}
