//! One variable of one file or many, as one array.
//!
//! A [`Survey`] reads each file's [`Header`], and checks and orders them into a [`Series`]. That is
//! plain data, so any machine that sees the same files can make a [`Reader`] of it. It pins the
//! state of every file: a reader gives the cells as they were at the survey, or an error.

mod agree;
mod alike;
mod coords;
mod edit;
mod follow;
mod header;
mod key;
mod lacking;
mod later;
mod order;
mod reader;
pub(crate) mod room;
mod source;

use std::{
    ops::Range,
    path::{Path, PathBuf},
};

pub(crate) use agree::gather;
pub use agree::same_values;
pub use edit::{Appended, Labelled};
use halocline_core::{Digest, Packing, Region, Schema};
pub use header::{Header, Question, Survey};
pub use later::{Fate, Fates, LaterMeanings, Order};
pub use reader::{Pass, Reader};
pub use room::LEFT_OUT;
use serde::{Deserialize, Serialize};
pub use source::Source;

use crate::read::Address;

/// Which files hold which cells of an array.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Series {
    /// The array: its decoded type, and the files' own chunks.
    pub schema: Schema,
    /// The grid of boxes that can each be read without decompressing much else.
    pub grain: Vec<u64>,
    /// The variable's name in the first file, if it has one.
    pub variable: Option<String>,
    /// Whether a valid range can mask some of its cells.
    pub has_range: bool,
    /// The cells of its coordinates that a valid range masked.
    pub masked_labels: u64,
    /// The grid in which cells are compressed, if they are.
    stored_chunks: Option<Vec<u64>>,
    /// The axis along which the files follow one another.
    axis: usize,
    /// Whether the files lack that axis, and so hold one step each.
    is_stacked: bool,
    members: Vec<Member>,
}

/// One file of a series.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Member {
    /// As the user knows it.
    path: PathBuf,
    address: Address,
    /// Its cells on the series' axis.
    span: Range<u64>,
    packing: Option<Packing>,
}

impl Series {
    /// The number of files.
    pub fn files(&self) -> usize {
        self.members.len()
    }

    /// A hash that differs whenever the cells of a region might.
    pub fn fingerprint(&self, region: &Region) -> Digest {
        let members = self.members[self.holders(region)].iter();
        let states: Vec<_> = members.map(|it| (it.address.fingerprint(), &it.span)).collect();
        Digest::by_names(&(region, self.schema.dtype, self.axis, self.is_stacked, states))
    }

    /// The first of the files that hold a region.
    pub fn first_path(&self, region: &Region) -> &Path {
        &self.members[self.holders(region).start].path
    }

    /// The packings of the files that hold some of a region, in order.
    pub fn packings(&self, region: &Region) -> Vec<Packing> {
        let members = self.members[self.holders(region)].iter();
        let mut packings: Vec<_> = members.filter_map(|member| member.packing).collect();
        packings.dedup();
        packings
    }

    /// The members that hold some of a region.
    fn holders(&self, region: &Region) -> Range<usize> {
        let wanted = &region.0[self.axis];
        let first = self.members.partition_point(|member| member.span.end <= wanted.start);
        first..self.members.partition_point(|member| member.span.start < wanted.end)
    }
}
