//! Turning replies into bytes and back, without copying their cells.
//!
//! A reply's *cells* are the long byte strings that its call names. The reply is serialised with those
//! left empty. If it has any, their lengths follow, and then the cells themselves. So they are sent from
//! where they lie, and the receiver's are slices of the message. Each keeps all of that in memory.

use std::mem;

use bytes::Bytes;
use halocline_core::{Counters, Result};
use postcard::{Error::DeserializeUnexpectedEnd, ser_flavors::Size};
use serde::{Serialize, de::DeserializeOwned};

use super::{HaloReply, StoredTile};

/// Lists the cells of a reply.
pub type Cells<T> = fn(&mut T) -> Vec<&mut Bytes>;

/// A reply that could be read is an answer, or the peer's refusal.
pub type Decoded<T> = postcard::Result<Result<T>>;

/// The parts of the message, to be sent one after another.
pub fn encode_reply<T: Serialize>(mut reply: Result<T>, cells: Cells<T>) -> Vec<Bytes> {
    let cells = Vec::from_iter(reply.iter_mut().flat_map(cells).map(mem::take));
    let head = match cells.is_empty() {
        true => serialise(&reply),
        false => serialise(&(reply, Vec::from_iter(cells.iter().map(Bytes::len)))),
    };
    [head].into_iter().chain(cells).collect()
}

/// It measures the value first, since a vector that grew would be copied again at each doubling.
fn serialise(value: &impl Serialize) -> Bytes {
    postcard::serialize_with_flavor(value, Size::default())
        .and_then(|size| postcard::to_io(value, Vec::with_capacity(size)))
        .expect("plain data always serialises")
        .into()
}

pub fn decode_reply<T: DeserializeOwned>(message: &Bytes, cells: Cells<T>) -> Decoded<T> {
    let (mut reply, rest) = postcard::take_from_bytes::<Result<T>>(message)?;
    let cells = Vec::from_iter(reply.iter_mut().flat_map(cells));
    if !cells.is_empty() {
        let (lengths, mut rest) = postcard::take_from_bytes::<Vec<usize>>(rest)?;
        for (nth, cells) in cells.into_iter().enumerate() {
            let bytes = lengths.get(nth).and_then(|&len| rest.split_off(..len));
            *cells = message.slice_ref(bytes.ok_or(DeserializeUnexpectedEnd)?);
        }
    }
    Ok(reply)
}

pub fn no_cells<T>(_: &mut T) -> Vec<&mut Bytes> {
    Vec::new()
}

pub fn whole(bytes: &mut Bytes) -> Vec<&mut Bytes> {
    vec![bytes]
}

pub fn stretch(tiles: &mut [Bytes]) -> Vec<&mut Bytes> {
    tiles.iter_mut().collect()
}

pub fn stored_tiles(tiles: &mut [StoredTile]) -> Vec<&mut Bytes> {
    tiles.iter_mut().map(|tile| &mut tile.cells.encoded).collect()
}

pub fn halo((halo, _): &mut (HaloReply, Counters)) -> Vec<&mut Bytes> {
    halo.cells.iter_mut().flat_map(|tiles| stored_tiles(tiles)).collect()
}

#[cfg(test)]
mod tests {
    use halocline_core::error;

    use super::*;

    const TILES: Cells<Vec<Bytes>> = |tiles| stretch(tiles);

    #[test]
    fn cells_arrive_whole_and_are_copied_at_neither_end() {
        let tiles = Vec::from(["tile", "", "another", ""].map(Bytes::from));
        let parts = encode_reply(Ok(tiles.clone()), TILES);
        assert_eq!(parts[3].as_ptr(), tiles[2].as_ptr());
        let message = Bytes::from(parts.concat());
        let found = decode_reply(&message, TILES).unwrap().unwrap();
        assert_eq!(found, tiles);
        assert!(message.as_ptr_range().contains(&found[2].as_ptr()));
        assert!((0..message.len()).all(|len| decode_reply(&message.slice(..len), TILES).is_err()));
    }

    #[test]
    fn a_refusal_or_a_reply_with_no_cells_arrives_as_it_was_sent() {
        let refusal = error!(Unavailable, "no such shard");
        let message = encode_reply(Err::<(), _>(refusal.clone()), no_cells).remove(0);
        assert_eq!(decode_reply(&message, TILES), Ok(Err(refusal)));
        let message = encode_reply(Ok(Vec::new()), TILES).remove(0);
        assert_eq!(decode_reply(&message, TILES), Ok(Ok(Vec::new())));
    }
}
