//! A read's cells as they are stored: how a node sends them, for a client to decode and check.
//!
//! A replica then only copies compressed bytes from its disk to the network, and the one checksum
//! covers their whole way.

use bytes::Bytes;
use halocline_core::{Region, Result, Schema};

use crate::wire::{EncodedCells, StoredTile};

/// Room for what comes before a usual piece's encoding.
const HEAD_BYTES: usize = 64;

/// The pieces that some of an array's tiles make. They may reach past the read's region.
pub fn pieces(schema: &Schema, tiles: Vec<StoredTile>) -> Result<Bytes> {
    let room = tiles.iter().map(|tile| HEAD_BYTES + tile.cells.encoded.len());
    let mut run = Vec::with_capacity(room.sum());
    for StoredTile { region, cells: EncodedCells { hash, encoded } } in tiles {
        let shown = Region::from_iter(schema.squeeze(&region.minus(&schema.region.start()).0));
        // Bytes are their length and then themselves, and serde would copy them one by one.
        run = postcard::to_extend(&(shown, region.shape(), hash, encoded.len()), run)?;
        run.extend_from_slice(&encoded);
    }
    Ok(run.into())
}

#[cfg(test)]
mod tests {
    use halocline_core::DType;
    use halocline_protocol::unpack_pieces;

    use super::*;

    #[test]
    fn a_damaged_or_missing_piece_is_never_taken_for_cells() {
        let (dtype, dims) = (DType::UInt8, ["y", "x"].map(String::from).into());
        let schema = Schema::new(dims, dtype, &[8, 100], vec![4, 100]).unwrap();
        let (region, halves) = (Region::from_iter([1..7, 0..100]), [0..4, 4..8]);
        let cells: Vec<u8> = (0..400).map(|cell| (cell / 7) as u8).collect();
        let pack =
            |region| StoredTile { cells: EncodedCells::pack(dtype, &region, &cells, true), region };
        let body = pieces(&schema, halves.map(|rows| pack(region.with(0, rows))).into()).unwrap();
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
