//! Cells out: in parts, several at a time, and where possible straight from their replicas.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{Canvas, DType, Error, ErrorKind::Corrupt, Region, Result, ensure};
use halocline_protocol::unpack_pieces;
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
#[cfg(target_os = "linux")]
const HUGE_PAGE_BYTES: usize = 2 << 20;

impl Client {
    /// Every cell of a version: little-endian, in C order.
    pub async fn read_all(&self, array: &ArrayInfo) -> Result<Vec<u8>> {
        self.read(array, &Region::of_shape(&array.schema.shape)).await
    }

    /// The cells of a box of any size, indexed from 0: little-endian, in C order.
    pub async fn read(&self, array: &ArrayInfo, region: &Region) -> Result<Vec<u8>> {
        check(array, region)?;
        let size = array.schema.dtype.size();
        let canvas =
            Arc::new(Canvas::in_memory(region, size, room(region.cells() as usize * size)));
        let filling = canvas.clone();
        self.read_pieces(array, region, move |piece, cells| filling.paste(piece, cells)).await?;
        Ok(canvas.take())
    }

    /// Shows `see` boxes of cells that together cover a region, on many threads at once. They may
    /// reach past it, and may be shown again.
    pub async fn read_pieces(
        &self,
        array: &ArrayInfo,
        region: &Region,
        see: impl Fn(&Region, &[u8]) + Send + Sync + 'static,
    ) -> Result<()> {
        check(array, region)?;
        let parts = match region.cells() * array.schema.dtype.size() as u64 {
            0 => Vec::new(),
            // The node decodes these on all its cores.
            1..=ONE_CALL_BYTES => {
                return self.read_part(array, (region, &[]), Form::Cells).await?.unpack(see);
            }
            _ => self.route(array, region).await?,
        };
        self.fetch(array, parts, move |_, reply| reply.unpack(&see)).await
    }

    /// Cuts a box into parts, each with the nodes to ask.
    async fn route(&self, array: &ArrayInfo, region: &Region) -> Result<Vec<(Region, Vec<Url>)>> {
        let call = about(array, Method::GET, "parts").query("box", Ranges::from(region));
        let mut parts: Vec<Part> = self.json(call).await?;
        // Neighbours share a replica and a stripe.
        fastrand::shuffle(&mut parts);
        let route = |part: &Part| {
            let cells = Region::from(&part.ranges);
            match self.learns {
                true => (cells.clone(), self.nodes.usable_for(cells, &part.keepers)),
                false => (cells, self.nodes.spread()),
            }
        };
        Ok(parts.iter().map(route).collect())
    }

    /// Reads boxes of at most [`halocline_core::limits::READ_BYTES`], and hands each to `sink` on a
    /// thread that may block.
    pub async fn download<S>(&self, array: &ArrayInfo, parts: Vec<Region>, sink: S) -> Result<()>
    where
        S: Fn(&Region, &[u8]) -> Result<()> + Send + Sync + 'static,
    {
        let routed = parts.into_iter().map(|part| (part, self.nodes.spread()));
        self.fetch(array, routed.collect(), move |part, reply| sink(part, &reply.cells()?)).await
    }

    async fn fetch(
        &self,
        array: &ArrayInfo,
        parts: Vec<(Region, Vec<Url>)>,
        take: impl Fn(&Region, Reply) -> Result<()> + Send + Sync + 'static,
    ) -> Result<()> {
        let width = width(parts.iter().map(|(part, _)| part.cells()), array.schema.dtype.size());
        let shared = Arc::new((self.clone(), array.clone(), take));
        // Each is a task, since receiving a body is a copy that would keep one thread busy.
        let transfers = stream::iter(parts).map(|(part, via)| {
            let shared = shared.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let (client, array, _) = &*shared;
                let attempt = async |form| {
                    let reply = client.read_part(array, (&part, &via), form).await?;
                    let (shared, part) = (shared.clone(), part.clone());
                    blocking(move || (shared.2)(&part, reply)).await
                };
                let is_tiles = is_dense(array, &part);
                match attempt(if is_tiles { Form::Tiles } else { Form::Cells }).await {
                    Err(Error { kind: Corrupt, .. }) if is_tiles => {
                        attempt(Form::CheckedCells).await
                    }
                    ended => ended,
                }
            }))
        });
        transfers.map(joined).buffer_unordered(width).try_collect().await
    }

    async fn read_part(
        &self,
        array: &ArrayInfo,
        (part, via): (&Region, &[Url]),
        form: Form,
    ) -> Result<Reply> {
        let is_tiles = form == Form::Tiles;
        let (dtype, what) = (array.schema.dtype, if is_tiles { "tiles" } else { "cells" });
        let call = about(array, Method::GET, what).query("box", Ranges::from(part));
        let call = if form == Form::CheckedCells { call.query("check", true) } else { call };
        let body = self.bytes(call.prefer(via.to_vec())).await?;
        let (got, wanted) = (body.len() as u64, part.cells() * dtype.size() as u64);
        let is_whole = is_tiles || got == wanted;
        ensure!(is_whole, Corrupt, "a node sent {got} bytes of cells, not {wanted}");
        Ok(Reply { part: part.clone(), dtype, is_tiles, body })
    }
}

/// How a part is asked for.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    Tiles,
    Cells,
    /// After a damaged tile. Every replica checks its copy, since any may have sent that.
    CheckedCells,
}

/// What a node has sent for a part. Its methods block.
struct Reply {
    part: Region,
    dtype: DType,
    is_tiles: bool,
    body: Bytes,
}

impl Reply {
    fn unpack(&self, mut see: impl FnMut(&Region, &[u8])) -> Result<()> {
        if self.is_tiles {
            return unpack_pieces(&self.body, (self.dtype, &self.part), see);
        }
        see(&self.part, &self.body);
        Ok(())
    }

    fn cells(self) -> Result<Bytes> {
        if !self.is_tiles {
            return Ok(self.body);
        }
        let canvas = Canvas::new(&self.part, self.dtype.size());
        self.unpack(|piece, cells| canvas.paste(piece, cells))?;
        Ok(canvas.take().into())
    }
}

fn check(array: &ArrayInfo, region: &Region) -> Result<()> {
    let (ranges, name, shape) = (Ranges::from(region), &array.name, &array.schema.shape);
    let is_inside = Region::of_shape(shape).contains(region);
    ensure!(is_inside, Invalid, "box {ranges} is not inside {name}, of shape {shape:?}");
    Ok(())
}

/// Whether a box could hold half a tile. A node sends a thinner one decoded, since that is less.
fn is_dense(array: &ArrayInfo, region: &Region) -> bool {
    let axes = array.tile_shape.iter().zip(&array.schema.shape).zip(region.shape());
    let shares = axes.map(|((&tile, &whole), len)| len.min(tile) as f64 / whole.min(tile) as f64);
    region.rank() > 0 && shares.product::<f64>() >= 0.5
}

/// Memory for a large result, in huge pages where there are any. Small ones take 512 times the faults.
fn room(bytes: usize) -> BytesMut {
    let mut memory = BytesMut::with_capacity(bytes);
    #[cfg(target_os = "linux")]
    {
        use rustix::mm::{Advice, madvise};
        let spare = memory.spare_capacity_mut();
        let skipped = spare.as_ptr().align_offset(HUGE_PAGE_BYTES).min(spare.len());
        let pages = &mut spare[skipped..];
        // SAFETY: the memory is ours, and this advice changes none of its contents.
        _ = unsafe { madvise(pages.as_mut_ptr().cast(), pages.len(), Advice::LinuxHugepage) };
    }
    memory
}
