//! Files outside the cluster, which the engine reaches only through [`Outside`].
//!
//! A file holds a wide map of a few steps, and a brick a small patch of a thousand. So an import
//! groups tiles into [`lots`] that follow the files. One node reads each lot, once, and leaves its
//! tiles compressed in a [`spool`]; every replica pulls its own from there. A lot is a pure function
//! of the import's plan, so any other node can read it in place of one that fails.
//!
//! Work that makes no brick, such as an export, is shared out as [chores](Chore).

mod laggards;
mod lots;
mod spool;
mod supply;

use std::sync::{Arc, atomic::AtomicU64};

use bytes::Bytes;
use futures::future::BoxFuture;
use halocline_core::{Digest, Packing, Region, Result};
pub(crate) use laggards::Laggards;
pub(crate) use spool::FOLDER as SPOOL_FOLDER;
pub(crate) use spool::clear;
pub(crate) use supply::Supply;

#[cfg(doc)]
use crate::Chore;

/// A node's way to files. It has threads of its own, since reading both waits and computes.
pub trait Outside: crate::Depot {
    /// Understands a plan that was given to [`Ingest::plan_import`](crate::Ingest::plan_import).
    fn intake(&self, plan: Vec<u8>) -> BoxFuture<'static, Result<Box<dyn Intake>>>;

    /// Does a [`Chore`]'s work, given its cells. It may be asked to do the same again.
    fn perform(&self, work: Bytes, cells: Vec<u8>) -> BoxFuture<'static, Result<Bytes>>;
}

/// The cells of one import, counted from 0. They never change: a read gives them or fails.
pub trait Intake: Send + Sync + 'static {
    /// The grid of boxes that can each be read without decompressing much else.
    fn grain(&self) -> &[u64];

    /// A hash that differs whenever the cells of a region might.
    fn fingerprint(&self, region: &Region) -> Digest;

    /// The packings of the files that hold a region, in order.
    fn packings(&self, region: &Region) -> Vec<Packing>;

    /// Starts on a lot. What one read decompresses in passing is kept for the others. Each read
    /// adds to `masked` the number of its cells that lay outside their file's valid range.
    fn reading(&self, masked: Arc<AtomicU64>) -> Reading;
}

/// Gives the cells of a region, in C order.
pub type Reading = Arc<dyn Fn(Region) -> BoxFuture<'static, Result<Vec<u8>>> + Send + Sync>;
