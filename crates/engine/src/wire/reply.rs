//! Turning replies into bytes and back, with as few copies of their cells as postcard allows.

use bytes::Bytes;
use halocline_core::Result;
use postcard::ser_flavors::Size;
use serde::Serialize;

/// It measures the reply first, since a vector that grew would copy its tiles again at each doubling.
pub fn encode_reply<T: Serialize>(reply: &Result<T>) -> Bytes {
    postcard::serialize_with_flavor(reply, Size::default())
        .and_then(|size| postcard::to_io(reply, Vec::with_capacity(size)))
        .expect("plain data always serialises")
        .into()
}
