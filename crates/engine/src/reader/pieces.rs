//! A read's cells as they are stored: how a node sends them, for a client to decode and check.
//!
//! A replica then only copies compressed bytes from its disk to the network, and the one checksum
//! covers their whole way.

use bytes::Bytes;
use halocline_core::{DType, Digest, Region, Result, Schema};
use halocline_kernels::tile;
use halocline_store::{Brick, Buffer};

use crate::{reader::Output, wire::EncodedCells};

/// Room for what comes before a usual piece's encoding.
const HEAD_BYTES: usize = 64;

/// Makes the pieces of one read. They may reach past its region.
pub(crate) struct Pieces {
    pub schema: Schema,
    pub region: Region,
}

impl Pieces {
    /// Adds a piece, and gives the room for its encoding.
    fn add<'a>(
        &self,
        run: &'a mut Vec<u8>,
        (cells, hash): (&Region, Digest),
        len: usize,
    ) -> Result<&'a mut [u8]> {
        let shown =
            Region::from_iter(self.schema.squeeze(&cells.minus(&self.schema.region.start()).0));
        // Bytes are their length and then themselves, and serde would copy them one by one.
        *run = postcard::to_extend(&(shown, cells.shape(), hash, len), std::mem::take(run))?;
        let start = run.len();
        run.resize(start + len, 0);
        Ok(&mut run[start..])
    }

    fn add_parcel(
        &self,
        run: &mut Vec<u8>,
        cells: &Region,
        encoded_tile: &EncodedCells,
    ) -> Result<()> {
        self.add(run, (cells, encoded_tile.hash), encoded_tile.encoded.len())?
            .copy_from_slice(&encoded_tile.encoded);
        Ok(())
    }
}

impl Output for Pieces {
    type Run = Bytes;

    fn own(&self, mut brick: Brick, positions: Vec<Vec<u64>>) -> Result<Bytes> {
        let (dtype, tiling) = (self.schema.dtype, brick.contents().tiling.clone());
        let wanted = |position: &[u64]| {
            let part = tiling.tile(position).intersect(&self.region).expect("the tile is touched");
            (tile::bound(part.cells() as usize * dtype.size()), part)
        };
        let room = positions.iter().map(|at| HEAD_BYTES + brick.stored_len(at).min(wanted(at).0));
        let (mut run, mut buffer) = (Vec::with_capacity(room.sum()), Buffer::default());
        for position in &positions {
            let (len, (plain, part)) = (brick.stored_len(position), wanted(position));
            if len <= plain {
                let whole = (&tiling.tile(position), brick.contents().tile_hash(position));
                brick.read_stored(position, self.add(&mut run, whole, len)?)?;
            } else {
                brick.read_part(position, &part, &mut buffer)?;
                self.add_parcel(
                    &mut run,
                    &part,
                    &EncodedCells::pack(dtype, &part, &buffer, false),
                )?;
            }
        }
        Ok(run.into())
    }

    fn sent(&self, _: DType, encoded_tiles: Vec<(Region, EncodedCells)>) -> Result<Bytes> {
        let room =
            encoded_tiles.iter().map(|(_, encoded_tile)| HEAD_BYTES + encoded_tile.encoded.len());
        let mut run = Vec::with_capacity(room.sum());
        encoded_tiles
            .iter()
            .try_for_each(|(cells, encoded_tile)| self.add_parcel(&mut run, cells, encoded_tile))?;
        Ok(run.into())
    }
}

#[cfg(test)]
mod tests {
    use halocline_protocol::unpack_pieces;

    use super::*;

    #[test]
    fn a_damaged_or_missing_piece_is_never_taken_for_cells() {
        let (dtype, dims) = (DType::UInt8, ["y", "x"].map(String::from).into());
        let schema = Schema::new(dims, dtype, &[8, 100], vec![4, 100]).unwrap();
        let (region, halves) = (Region::from_iter([1..7, 0..100]), [0..4, 4..8]);
        let cells: Vec<u8> = (0..400).map(|cell| (cell / 7) as u8).collect();
        let pack = |half: Region| (half.clone(), EncodedCells::pack(dtype, &half, &cells, true));
        let encoded_tiles = halves.map(|rows| pack(region.with(0, rows))).into();
        let body = Pieces { schema, region: region.clone() }.sent(dtype, encoded_tiles).unwrap();
        let unpack =
            |body: &[u8]| unpack_pieces(body, (dtype, &region), |_, seen| assert_eq!(seen, cells));
        unpack(&body).unwrap();
        assert!((0..body.len()).all(|len| unpack(&body[..len]).is_err()));
        let refused = (0..body.len()).filter(|&place| {
            let mut body = body.to_vec();
            body[place] ^= 1;
            unpack(&body).is_err()
        });
        assert!(refused.count() > body.len() / 2);
    }
}
