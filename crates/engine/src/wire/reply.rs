//! Turning replies into bytes and back, with as few copies of their cells as postcard allows.

use bytes::Bytes;
use halocline_core::Result;
use postcard::ser_flavors::Size;
use serde::{Serialize, de::DeserializeOwned};

/// It measures the reply first, since a vector that grew would copy its tiles again at each doubling.
pub fn encode_reply<T: Serialize>(reply: &Result<T>) -> Bytes {
    postcard::serialize_with_flavor(reply, Size::default())
        .and_then(|size| postcard::to_io(reply, Vec::with_capacity(size)))
        .expect("plain data always serialises")
        .into()
}

/// A reply that could be read is an answer, or the peer's refusal.
pub type Decoded<T> = postcard::Result<Result<T>>;

pub fn copied<T: DeserializeOwned>(reply: &Bytes) -> Decoded<T> {
    postcard::from_bytes(reply)
}

/// A stretch's tiles stay in the reply that brought them. Each keeps all of it in memory, so this
/// suits only tiles that are used together.
pub fn stretch(reply: &Bytes) -> Decoded<Vec<Bytes>> {
    Ok(postcard::from_bytes::<Result<_>>(reply)?.map(|tiles| slices(reply, tiles)))
}

pub fn stretch_if_any(reply: &Bytes) -> Decoded<Option<Vec<Bytes>>> {
    let answer: Result<Option<_>> = postcard::from_bytes(reply)?;
    Ok(answer.map(|tiles| Some(slices(reply, tiles?))))
}

fn slices(reply: &Bytes, tiles: Vec<&[u8]>) -> Vec<Bytes> {
    tiles.into_iter().map(|tile| reply.slice_ref(tile)).collect()
}

#[cfg(test)]
mod tests {
    use halocline_core::error;

    use super::*;
    use crate::wire::{Call, GetPooled, GetRelayed, TakeStretch};

    #[test]
    fn a_stretch_arrives_whole_and_is_not_copied() {
        let tiles = Vec::from(["tile", "", "another", ""].map(Bytes::from));
        let (plain, optional) = (encode_reply(&Ok(&tiles)), encode_reply(&Ok(Some(&tiles))));
        for (reply, found) in [
            (&plain, GetRelayed::decode_reply(&plain).unwrap().unwrap()),
            (&plain, GetPooled::decode_reply(&plain).unwrap().unwrap()),
            (&optional, TakeStretch::decode_reply(&optional).unwrap().unwrap().unwrap()),
        ] {
            assert_eq!(found, tiles);
            assert!(reply.as_ptr_range().contains(&found[2].as_ptr()));
        }
        assert!((0..plain.len()).all(|len| stretch(&plain.slice(..len)).is_err()));
    }

    #[test]
    fn a_refusal_arrives_as_it_was_sent() {
        let refusal = error!(Unavailable, "no such shard");
        let reply = encode_reply(&Err::<(), _>(refusal.clone()));
        assert_eq!(stretch(&reply), Ok(Err(refusal.clone())));
        assert_eq!(stretch_if_any(&reply), Ok(Err(refusal)));
        assert_eq!(stretch_if_any(&encode_reply(&Ok(None::<()>))), Ok(Ok(None)));
    }
}
