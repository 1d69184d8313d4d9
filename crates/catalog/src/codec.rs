//! The encoding of messages and stored records: MessagePack with names, so fields can be added.

use bytes::Bytes;
use halocline_core::{Result, error};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    rmp_serde::to_vec_named(value).expect("plain data always serialises").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    rmp_serde::from_slice(bytes)
        .map_err(|cause| error!(Corrupt, "malformed catalog record: {cause}"))
}
