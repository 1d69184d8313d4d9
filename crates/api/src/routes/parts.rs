//! How to read a large box: in parts that each decode their own tiles, from nodes that keep them.
//!
//! Any node serves any box, but a replica of all its cells decodes them once and asks nobody else.

use axum::{Json, extract::State};
use halocline_catalog::Version;
use halocline_core::{Region, ensure, limits};

use super::arrays::Read;
use crate::{
    Api, blocking,
    extract::{Path, Query},
    failure::Reply,
    model::Part,
    node_url,
};

/// The largest box that is cut at once.
const BOX_BYTES: u64 = 1 << 40;
/// Parts are as small as keeps this many busy, within these sizes.
const STREAMS: u64 = 16;
const LEAST_BYTES: u64 = 1 << 20;
const USUAL_BYTES: u64 = 8 << 20;
/// Past about this many, parts grow instead.
const MANY_PARTS: u64 = 1 << 13;

/// Cuts a box of up to 1 TiB into parts, each to be read from one of its replicas.
#[utoipa::path(get, path = "/v1/arrays/{name}/parts", params(("name" = String, Path), Read),
    responses((status = OK, body = Vec<Part>)))]
pub async fn parts(
    State(api): State<Api>,
    Path(name): Path<String>,
    Query(read): Query<Read>,
) -> Reply<Json<Vec<Part>>> {
    let version = api.catalog().reopen(&name, read.version).await?;
    let region = read.region(&version)?;
    let bytes = region.cells() * version.schema.dtype.size() as u64;
    ensure!(bytes <= BOX_BYTES, Invalid, "the box has {bytes} bytes; ask for 1 TiB at a time");
    let (layout, cells) = (version.layout.clone(), region.clone());
    let shards: Vec<u32> = blocking(move || layout.shards(&cells).into_iter().collect()).await;
    let located = api.catalog().locate_recent(version.cells, &shards).await?;
    let (copies, catalog) = (api.catalog().copies() as usize, api.catalog().clone());
    let listing = blocking(move || {
        let Version { schema, layout, .. } = &version;
        let part = |(id, cells): (u64, Region)| {
            let first = layout.bricks(&cells).next().expect("a part has cells");
            let replicas =
                located.placement.replicas(layout.shard_of(first)).into_iter().take(copies);
            let shown = Region::from_iter(schema.squeeze(&cells.minus(&schema.region.start()).0));
            // The address of a node that has gone may be another cluster's.
            let replicas = replicas.filter(|peer| catalog.hears(peer.id));
            let replicas = replicas.map(|peer| node_url(&peer.addr)).collect();
            Part { id, ranges: (&shown).into(), keepers: replicas }
        };
        let most = (bytes / STREAMS).clamp(LEAST_BYTES, USUAL_BYTES).max(bytes / MANY_PARTS);
        let most_cells = most.min(limits::READ_BYTES) / schema.dtype.size() as u64;
        (0..).zip(cut(&version, region, most_cells)).map(part).collect()
    });
    Ok(Json(listing.await))
}

/// Halves a box between bricks, and then between tiles, until its parts are small enough.
fn cut(version: &Version, cells: Region, most: u64) -> Vec<Region> {
    let layout = &version.layout;
    let middle = |positions: Region| {
        let axis = (0..positions.rank()).find(|&axis| positions.len(axis) > 1)?;
        let mut position = positions.start();
        position[axis] += positions.len(axis) / 2;
        Some((axis, position))
    };
    let edge = match middle(layout.positions(&cells)) {
        // A request of its own would cost a small share of a brick more than the extra hop does.
        Some(_) if cells.cells() <= most / 4 => None,
        Some((axis, brick)) => Some((axis, layout.cuts[axis].cells(brick[axis]).start)),
        None if cells.cells() <= most => None,
        None => {
            let tiling = layout.tiling(&cells);
            middle(tiling.positions()).map(|(axis, tile)| (axis, tiling.tile(&tile).0[axis].start))
        }
    };
    let Some((axis, edge)) = edge else { return vec![cells] };
    let halves = [cells.0[axis].start..edge, edge..cells.0[axis].end];
    halves.into_iter().flat_map(|half| cut(version, cells.with(axis, half), most)).collect()
}
