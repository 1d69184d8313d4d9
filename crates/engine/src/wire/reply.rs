//! Turning replies into bytes and back, with as few copies of their cells as postcard allows.

use std::{cell::RefCell, fmt};

use bytes::Bytes;
use halocline_core::Result;
use postcard::ser_flavors::Size;
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{DeserializeOwned, Visitor},
};

thread_local! {
    /// The reply that this thread is decoding. Serde has no other way to show it to a [`Slice`].
    static DECODING: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// Bytes that stay in the reply that brought them, and so keep all of it in memory.
#[derive(Serialize)]
#[serde(transparent)]
pub struct Slice(pub Bytes);

impl<'de> Deserialize<'de> for Slice {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(SliceVisitor)
    }
}

struct SliceVisitor;

impl Visitor<'_> for SliceVisitor {
    type Value = Slice;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("bytes")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Slice, E> {
        Ok(Slice(DECODING.with_borrow(|reply| {
            let is_within = reply.as_ptr_range().contains(&bytes.as_ptr());
            if is_within { reply.slice_ref(bytes) } else { Bytes::copy_from_slice(bytes) }
        })))
    }
}

pub fn encode_reply<T: Serialize>(reply: &Result<T>) -> Bytes {
    postcard::serialize_with_flavor(reply, Size::default())
        .and_then(|size| postcard::to_io(reply, Vec::with_capacity(size)))
        .expect("plain data always serialises")
        .into()
}

pub fn decode_reply<T: DeserializeOwned>(reply: &Bytes) -> Result<T> {
    DECODING.set(reply.clone());
    let decoded = postcard::from_bytes(reply);
    DECODING.take();
    decoded?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_arrive_whole_and_are_not_copied() {
        let parts = ["tile", "", "another", ""];
        let reply = encode_reply(&Ok(parts.map(|it| Slice(it.into()))));
        let slices: [Slice; 4] = decode_reply(&reply).unwrap();
        assert!(reply.as_ptr_range().contains(&slices[2].0.as_ptr()));
        assert_eq!(slices.map(|it| it.0), parts);
    }
}
