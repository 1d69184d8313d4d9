//! A [`Series`] as 0.1.0 and 0.2.0 stored it, for an import that runs across the upgrade.

use std::{ops::Range, path::PathBuf};

use halocline_core::{Packing, Schema};
use serde::{Deserialize, de::DeserializeOwned};

use super::{Member, Series};
use crate::read::FirstAddress;

/// The layout of 0.1.0, which applied no valid range.
#[derive(Deserialize)]
struct FirstSeries {
    schema: Schema,
    grain: Vec<u64>,
    stored_chunks: Option<Vec<u64>>,
    axis: usize,
    is_stacked: bool,
    members: Vec<FirstMember>,
}

#[derive(Deserialize)]
struct FirstMember {
    path: PathBuf,
    address: FirstAddress,
    span: Range<u64>,
    packing: Option<Packing>,
}

impl Series {
    /// Reads a series of 0.1.0, or one of 0.2.0, which has the present layout. Neither says which
    /// it is, so the layout that takes exactly these bytes is the one.
    pub fn of_earlier_release(bytes: &[u8]) -> Option<Self> {
        if let Some(series) = whole(bytes) {
            return Some(series);
        }
        let FirstSeries { schema, grain, stored_chunks, axis, is_stacked, members } = whole(bytes)?;
        let member = |FirstMember { path, address, span, packing }| Member {
            path,
            address: address.into(),
            span,
            packing,
        };
        Some(Self {
            schema,
            grain,
            variable: None,
            has_range: false,
            masked_labels: 0,
            stored_chunks,
            axis,
            is_stacked,
            members: members.into_iter().map(member).collect(),
        })
    }
}

fn whole<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(value)
}
