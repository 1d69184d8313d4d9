//! Listing, describing, reading and removing arrays.

use std::convert::Infallible;

use axum::{Extension, Json, body::Body, extract::State, http::header, response::IntoResponse};
use bytes::Bytes;
use futures::stream;
use halocline_catalog::{Act, User, Version};
use halocline_core::{CoordValues, Keys, Region, Result, ensure, limits};
use halocline_formats::{Ticks, is_time};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    edit::{exported_labels, records},
    space::{act, done},
};
use crate::{
    Api, blocking, blocking_if_long,
    extract::{Path, Query},
    failure::Reply,
    model::{ArrayInfo, Coord, Labels, Ranges, Verification},
    present,
    room::FREE_BYTES,
};

/// The memory that a read of tiles needs for each, besides its cells.
const PIECE_BYTES: u64 = 128;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Which {
    /// The version, or else the current one.
    pub version: Option<u64>,
}

/// One version of an array, with its attributes.
#[utoipa::path(get, path = "/v1/arrays/{name}", params(("name" = String, Path), Which),
    responses((status = OK, body = ArrayInfo)))]
pub async fn info(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
) -> Reply<impl IntoResponse> {
    let version = api.catalog().open(&name, which.version).await?;
    let attrs_bytes =
        |stored: &halocline_core::Labels| 2 * halocline_core::attrs_bytes(&stored.attrs);
    let (mut stored, mut room) = (api.catalog().labels(&version.labels).await?, None);
    // Opening an array is the first step of all else, so it queues only for unusual attributes.
    if attrs_bytes(&stored) > FREE_BYTES {
        drop(stored);
        let (again, loan) = api.room.with_labels(&user.name, &version, attrs_bytes).await?;
        (stored, room) = (again, Some(loan));
    }
    let disk_bytes = Some(version.disk_bytes(api.catalog().copies()));
    let rim_bytes = api.engine.rim_bytes(&version);
    let json = blocking_if_long(version.description.len(), move || {
        let attrs = Some(present::attrs(&version, &stored)?);
        let keys = Keys::read(&records(&version, &stored)?);
        let info = ArrayInfo { attrs, keys, disk_bytes, rim_bytes, ..present::array(&version)? };
        Result::<_>::Ok(serde_json::to_vec(&info).expect("plain data always serialises"))
    });
    let json = json.await?;
    let answer = ([(header::CONTENT_TYPE, "application/json")], json);
    Ok(match room {
        Some(room) => room.send(answer).await,
        None => answer.into_response(),
    })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct WhichLabels {
    /// The version, or else the current one.
    pub version: Option<u64>,
    /// Whether to add the dates that each time coordinate stands for.
    #[serde(default)]
    pub dates: bool,
    /// Whether to add the hidden attributes that an export keeps for the restored array.
    #[serde(default)]
    pub records: bool,
}

/// A version's coordinates and attributes.
#[utoipa::path(get, path = "/v1/arrays/{name}/labels", params(("name" = String, Path), WhichLabels),
    responses((status = OK, body = Labels)))]
pub async fn labels(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Query(which): Query<WhichLabels>,
) -> Reply<impl IntoResponse> {
    let version = api.catalog().open(&name, which.version).await?;
    // The values are held as base64, and again in the JSON text.
    let bytes = |stored: &halocline_core::Labels| {
        3 * stored.memory_bytes() + if which.dates { date_bytes(stored) } else { 0 }
    };
    let (stored, room) = api.room.with_labels(&user.name, &version, bytes).await?;
    if which.dates {
        super::dates::confirm(&api, &version, &stored).await?;
    }
    let json = blocking(move || -> Result<_> {
        let own = if which.records { exported_labels } else { present::labels };
        let labels = own(&version, &stored)?;
        let labels = if which.dates { with_dates(labels) } else { labels.into() };
        Ok(serde_json::to_vec(&labels).expect("plain data always serialises"))
    });
    Ok(room.send(([(header::CONTENT_TYPE, "application/json")], json.await?)).await)
}

/// Labels for a client, with the dates that each time coordinate stands for.
pub fn with_dates(labels: halocline_core::Labels) -> Labels {
    let shown = |coord: halocline_core::Coord| match Ticks::of(&coord) {
        Some(it) => Coord::from(coord).with_dates(it.calendar, it.unit, &it.counts, &it.units),
        None => coord.into(),
    };
    Labels { attrs: labels.attrs, coords: labels.coords.into_iter().map(shown).collect() }
}

/// About how much memory [`with_dates`] takes while it reads the times.
fn date_bytes(labels: &halocline_core::Labels) -> u64 {
    const BYTES_A_DATE: usize = 128;
    let counts = labels.coords.iter().map(|coord| match &coord.values {
        CoordValues::Numbers(dtype, bytes) if is_time(&coord.attrs) => bytes.len() / dtype.size(),
        _ => 0,
    });
    (counts.sum::<usize>() * BYTES_A_DATE) as u64
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Read {
    /// The version. It is required, so that a read in several calls cannot mix two.
    pub version: u64,
    /// Half-open ranges from 0, such as `0:10,5:8`, or else the whole array.
    #[serde(rename = "box")]
    ranges: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct ReadCells {
    /// The version. It is required, so that a read in several calls cannot mix two.
    version: u64,
    /// Half-open ranges from 0, such as `0:10,5:8`, or else the whole array.
    #[serde(rename = "box")]
    ranges: Option<String>,
    /// Has every replica check its copy of the box first, and repair it if it is damaged.
    #[serde(default)]
    check: bool,
}

impl Read {
    /// Where the box lies in the version's grid.
    pub fn region(&self, version: &Version) -> Result<Region> {
        halocline_core::dataset::check_has_cells(&version.name, &version.schema.dims)?;
        let shape = version.schema.shown().region.shape();
        let whole = Region::of_shape(&shape);
        let ranges = self.ranges.as_ref().map_or(Ok(Ranges::from(&whole)), |text| text.parse())?;
        let region = Region::from(&ranges);
        ensure!(whole.contains(&region), Invalid, "box {ranges} does not fit in shape {shape:?}");
        ensure!(region.cells() > 0, Invalid, "box {ranges} is empty");
        Ok(version.schema.stored(&region))
    }

    /// The same and its bytes, if one call may read so many.
    fn limited(&self, version: &Version) -> Result<(Region, u64)> {
        let region = self.region(version)?;
        let bytes = region.cells() * version.schema.dtype.size() as u64;
        ensure!(
            bytes <= limits::READ_BYTES,
            Invalid,
            "the box has {bytes} bytes; split it into reads of at most {} MiB",
            limits::READ_BYTES >> 20
        );
        Ok((region, bytes))
    }
}

/// At most 64 MiB of one version's cells: little-endian, in C order.
#[utoipa::path(get, path = "/v1/arrays/{name}/cells", params(("name" = String, Path), ReadCells),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn cells(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Query(ReadCells { version, ranges, check }): Query<ReadCells>,
) -> Reply<impl IntoResponse> {
    let (api, user, read) = (&api, &user, &Read { version, ranges });
    let cells = |version: Version| async move {
        let (region, bytes) = read.limited(&version)?;
        let room = api.room.for_client(&user.name, bytes).await;
        if check {
            api.engine.reader().check_copies(&user.name, &version, &region).await?;
        }
        Ok(room.send(api.engine.reader().read_shared(&user.name, &version, &region).await?).await)
    };
    Ok(while_opening(api, (&name, read.version), cells).await?)
}

/// The same cells, mostly as tiles in their stored form. The client decodes and checks them.
#[utoipa::path(get, path = "/v1/arrays/{name}/tiles", params(("name" = String, Path), Read),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn tiles(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Query(read): Query<Read>,
) -> Reply<impl IntoResponse> {
    let (api, user, read) = (&api, &user, &read);
    let tiles = |version: Version| async move {
        let (region, bytes) = read.limited(&version)?;
        let sides = region.shape().into_iter().zip(&version.layout.cuts);
        let count: u64 = sides.map(|(len, cut)| len.min(len / cut.tile + 2)).product();
        let room = api.room.for_client(&user.name, bytes + count * PIECE_BYTES).await;
        let runs = api.engine.reader().read_pieces(&user.name, &version, &region).await?;
        let body = Body::from_stream(stream::iter(runs.into_iter().map(Ok::<Bytes, Infallible>)));
        Ok(room.send(([(header::CONTENT_TYPE, "application/octet-stream")], body)).await)
    };
    Ok(while_opening(api, (&name, read.version), tiles).await?)
}

/// The leader must say that a version has not been purged, but it can do so while that is read.
async fn while_opening<T, F: Future<Output = Result<T>>>(
    api: &Api,
    (name, number): (&str, u64),
    read: impl FnOnce(Version) -> F,
) -> Result<T> {
    let opening = api.catalog().reopen(name, number);
    let Some(version) = api.catalog().recall(name, number) else {
        return read(opening.await?).await;
    };
    let (opened, answer) = tokio::join!(opening, read(version));
    opened.and(answer)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Removal {
    /// Makes a retry harmless, even if the name has been used again.
    request_id: String,
    /// Whether its versions go at once, and not after the retention period.
    #[serde(default)]
    purge: bool,
}

/// Removes an array's name.
#[utoipa::path(delete, path = "/v1/arrays/{name}", params(("name" = String, Path), Removal),
    responses((status = OK, body = Object)))]
pub async fn remove(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Query(removal): Query<Removal>,
) -> Reply<Json<serde_json::Value>> {
    let Removal { request_id, purge } = removal;
    Ok(done(act(&api, &user, &request_id, Act::Remove { name, purge }).await?))
}

/// Re-reads and checks every copy of a version or a dataset, and queues what is damaged for repair.
#[utoipa::path(post, path = "/v1/arrays/{name}/verify", params(("name" = String, Path), Which),
    responses((status = OK, body = Verification)))]
pub async fn verify(
    State(api): State<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
) -> Reply<Json<Verification>> {
    let version = api.catalog().open(&name, which.version).await?;
    let mut all = Verification {
        bricks: 0,
        copies_good: 0,
        copies_damaged: 0,
        copies_unreachable: 0,
        bricks_lost: 0,
    };
    for version in super::datasets::with_variables(&api, version).await? {
        let found = api.engine.replicator().verify(&version).await?;
        all.bricks += found.bricks;
        all.copies_good += found.copies_good;
        all.copies_damaged += found.copies_damaged;
        all.copies_unreachable += found.copies_unreachable;
        all.bricks_lost += found.bricks_lost;
    }
    Ok(Json(all))
}
