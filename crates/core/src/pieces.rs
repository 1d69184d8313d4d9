//! Cutting stored labels so that an append changes few of the pieces.

use bytes::Bytes;
use memchr::memmem;

use crate::{CoordValues, Labels, Result, Schema};

/// The most bytes in a piece.
const LARGEST: usize = 256 << 10;
/// Fewer bytes than this are not worth a piece of their own.
const SMALLEST: usize = 4 << 10;

/// Any bytes, in pieces that the catalog can keep.
pub fn in_pieces(bytes: &Bytes) -> Vec<Bytes> {
    bytes.chunks(LARGEST).map(|piece| bytes.slice_ref(piece)).collect()
}

impl Labels {
    /// The [stored form](Self::encode), in pieces. A long coordinate's values start a piece, and
    /// their unfinished end is cut into aligned runs, which merge as they fill.
    pub fn pieces(&self, schema: &Schema) -> Result<Vec<Bytes>> {
        let (mut rest, mut pieces) = (Bytes::from(self.encode(schema)?), Vec::new());
        let mut take = |rest: &mut Bytes, len: usize| pieces.extend(in_pieces(&rest.split_to(len)));
        for coord in &self.coords {
            if let CoordValues::Numbers(_, values) = &coord.values
                && values.len() >= SMALLEST
                && let Some(start) = memmem::find(&rest, values)
            {
                take(&mut rest, start);
                let mut left = values.len();
                while left >= SMALLEST {
                    let run = LARGEST.min(1 << left.ilog2());
                    take(&mut rest, run);
                    left -= run;
                }
            }
        }
        let len = rest.len();
        take(&mut rest, len);
        Ok(pieces)
    }
}
