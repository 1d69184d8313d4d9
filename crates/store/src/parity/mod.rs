//! Reed-Solomon parity over encoded tiles. Nothing here does I/O.
//!
//! A *stripe* has `k` data shards, its *members*, at places `0..k`. Place `k` is the parity shard P,
//! and place `k + 1` is Q. *Row* `j` has each member's brick whose number, divided by the layout's
//! count of shards, is `j`. A member may have no such brick. A parity shard has one brick for each
//! row in which some member has one, and that brick's number is `j`.
//!
//! # The sums
//!
//! Sum `n` of a row covers the stored bytes of tile number `n` of each of its bricks. It is as long
//! as the longest of them. A shorter tile is padded with zeros, and a missing one is all zeros.
//! Bytes are numbers in GF(256), with the polynomial `0x11d`:
//!
//! ```text
//! P[n] = tile(0, n) +     tile(1, n) +     tile(2, n) + ...
//! Q[n] = tile(0, n) + 2 * tile(1, n) + 4 * tile(2, n) + ...     the weight of place i is 2^i
//! ```
//!
//! # A row's file
//!
//! A row is an ordinary brick, in a shard with an ordinary manifest, so it is checked, moved and
//! deleted like any other. Its cells are `uint8`, of shape `[slots, width]`, and each *slot* is one
//! tile. The `width` is one more than the bytes of the largest tile that any of the members' tilings
//! allows. A slot is stored in the codec's trimmed form: the tag 254, and then bytes that are to be
//! padded with zeros. The slots' cells are, in order:
//!
//! | Slots | Cells |
//! |---|---|
//! | As few as hold them | `HLrw`, the format as a `u32`, the index's length as a `u32`, the index, zeros |
//! | One for each sum | The sum, zeros |
//!
//! Those integers are little-endian. The index is the same in P and Q. It is a postcard list, with an
//! item for each data place: the byte 0 if that has no brick in the row, or else 1 and these fields.
//!
//! | Field | Form |
//! |---|---|
//! | The brick's number, cache key and lineage key | A varint, 16 bytes, a varint |
//! | Its contents | The record with which a brick's index starts, and whose hash is the brick's |
//! | Its stored tiles, by number | A list of a varint and 16 bytes: the length, and the big-endian XXH3-128 |
//!
//! So the indexes of a parity shard give each member's manifest, and a row is a pure function of its
//! members' stored tiles, whatever the order in which they were made.
//!
//! A row's cache key is the hash of a byte that is 0 for P and 1 for Q, followed by the cache key at
//! each data place, which is zeros where there is no brick. Its lineage key is the first eight bytes,
//! little-endian, of the same hash with little-endian lineage keys in place of the cache keys.
//!
//! Where a scan's brick has the hashes of its totals, a row has its keeper's [`Attestation`]. So two
//! keepers that reuse their rows can still be compared.
//!
//! A [`Revision`] makes the same row from an earlier one, whose other sums it shares as layers.

mod code;
mod fold;
mod index;
mod signature;
#[cfg(test)]
mod tests;

pub use self::{
    code::Parity,
    fold::{Attestation, Folder, Revision},
    index::{Imprint, Member, RowIndex, StoredForm},
    signature::Signatures,
};
