//! Cells out: in parts, several at a time, and where possible straight from their keepers.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{Region, Result, copy_cells, ensure};
use parking_lot::Mutex;
use reqwest::{Method, Url};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Client,
    arrays::about,
    blocking,
    transfer::{joined, width},
};
use crate::model::{ArrayInfo, Part, Ranges};

/// Up to this size, asking where a box is kept costs more than it saves.
const ONE_CALL_BYTES: u64 = 4 << 20;
/// A large result is locked in about this many stripes, so that many threads can fill it.
const STRIPES: u64 = 64;

impl Client {
    /// Every cell of a version: little-endian, in C order.
    pub async fn read_all(&self, array: &ArrayInfo) -> Result<Vec<u8>> {
        self.read(array, &Region::of_shape(&array.schema.shape)).await
    }

    /// The cells of a box of any size, indexed from 0: little-endian, in C order.
    pub async fn read(&self, array: &ArrayInfo, region: &Region) -> Result<Vec<u8>> {
        let (shape, size) = (&array.schema.shape, array.schema.dtype.size());
        let (ranges, name) = (Ranges::from(region), &array.name);
        let is_inside = Region::of_shape(shape).contains(region);
        ensure!(is_inside, Invalid, "box {ranges} is not inside {name}, of shape {shape:?}");
        match region.cells() * size as u64 {
            0 => return Ok(Vec::new()),
            1..=ONE_CALL_BYTES => return Ok(self.read_part(array, region, vec![]).await?.into()),
            _ => {}
        }
        let call = about(array, Method::GET, "parts").query("box", ranges);
        let mut parts: Vec<Part> = self.json(call).await?;
        // Neighbours share a keeper and a stripe.
        fastrand::shuffle(&mut parts);
        let route = |part: &Part| match self.learns {
            true => (Region::from(&part.ranges), self.nodes.usable(&part.keepers)),
            false => (Region::from(&part.ranges), self.nodes.spread()),
        };

        let mut rest = BytesMut::zeroed(region.cells() as usize * size);
        let stripes = slabs(region.clone(), region.cells() / STRIPES).into_iter().map(|stripe| {
            let cells = rest.split_to(stripe.cells() as usize * size);
            (stripe, Mutex::new(cells))
        });
        let stripes: Arc<[_]> = stripes.collect();
        drop(rest);
        let filling = stripes.clone();
        let sink = move |part: &Region, cells: &[u8]| {
            for (stripe, into) in filling.iter().filter(|(it, _)| it.intersect(part).is_some()) {
                copy_cells((part, cells), (stripe, &mut into.lock()), size);
            }
            Ok(())
        };
        self.fetch(array, parts.iter().map(route).collect(), sink).await?;
        let mut all = BytesMut::new();
        stripes.iter().for_each(|(_, cells)| all.unsplit(std::mem::take(&mut cells.lock())));
        Ok(all.into())
    }

    /// Reads boxes of at most [`halocline_core::limits::READ_BYTES`], and hands each to `sink` on a
    /// thread that may block.
    pub async fn download<S>(&self, array: &ArrayInfo, parts: Vec<Region>, sink: S) -> Result<()>
    where
        S: Fn(&Region, &[u8]) -> Result<()> + Send + Sync + 'static,
    {
        let routed = parts.into_iter().map(|part| (part, self.nodes.spread()));
        self.fetch(array, routed.collect(), sink).await
    }

    async fn fetch<S>(
        &self,
        array: &ArrayInfo,
        parts: Vec<(Region, Vec<Url>)>,
        sink: S,
    ) -> Result<()>
    where
        S: Fn(&Region, &[u8]) -> Result<()> + Send + Sync + 'static,
    {
        let width = width(parts.iter().map(|(part, _)| part.cells()), array.schema.dtype.size());
        let shared = Arc::new((self.clone(), array.clone(), sink));
        // Each is a task, since receiving a body is a copy that would keep one thread busy.
        let transfers = stream::iter(parts).map(|(part, via)| {
            let shared = shared.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let cells = shared.0.read_part(&shared.1, &part, via).await?;
                blocking(move || (shared.2)(&part, &cells)).await
            }))
        });
        transfers.map(joined).buffer_unordered(width).try_collect().await
    }

    async fn read_part(&self, array: &ArrayInfo, part: &Region, via: Vec<Url>) -> Result<Bytes> {
        let call = about(array, Method::GET, "cells").query("box", Ranges::from(part));
        let cells = self.bytes(call.prefer(via)).await?;
        let (got, wanted) = (cells.len() as u64, part.cells() * array.schema.dtype.size() as u64);
        ensure!(got == wanted, Corrupt, "a node sent {got} bytes of cells, not {wanted}");
        Ok(cells)
    }
}

/// Cuts a box into boxes of at most `cells`, whose cells follow one another in C order.
fn slabs(region: Region, cells: u64) -> Vec<Region> {
    let axis = (0..region.rank()).find(|&axis| region.len(axis) > 1);
    match axis {
        _ if region.cells() == 0 => Vec::new(),
        Some(axis) if region.cells() > cells => {
            let (range, half) = (&region.0[axis], region.len(axis).next_power_of_two() / 2);
            let halves = [range.start..range.start + half, range.start + half..range.end];
            halves.into_iter().flat_map(|half| slabs(region.with(axis, half), cells)).collect()
        }
        _ => vec![region],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slabs_are_small_enough_and_keep_c_order() {
        let region = Region(vec![2..5, 1..2, 3..10, 0..6]);
        for most in [1, 5, 6, 41, 42, 100, 126] {
            let slabs = slabs(region.clone(), most);
            assert!(slabs.iter().all(|slab| slab.cells() <= most));
            assert!(slabs.iter().flat_map(Region::points).eq(region.points()));
        }
    }
}
