//! Colour maps and point histories.

use axum::{
    Extension,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use halocline_catalog::User;
use halocline_core::{Region, Result, ensure};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::{
    Api, blocking,
    extract::{Path, Query},
    failure::Reply,
    model::{Map, Ranges, Sample},
    picture::{Grid, Picture, Wish},
    present,
};

const USUAL_SIZE: u64 = 720;
const LARGEST_SIZE: u64 = 2048;
const HISTORY_CELLS: u64 = 16_384;
/// A cell is held as it came, turned, as a float, sorted, in base64 and in the JSON text.
const BYTES_A_CELL: u64 = 56;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct MapQuery {
    /// The version, or else the current one.
    version: Option<u64>,
    /// Half-open ranges from 0, such as `0:10,5:8`, or else the whole array. Off the map's two
    /// dimensions, it shows the box's last time and its first index of anything else.
    #[serde(rename = "box")]
    ranges: Option<String>,
    /// The dimension across, or else the last one other than time that has several cells.
    x: Option<String>,
    /// The dimension up, or else the one before that.
    y: Option<String>,
    /// The most cells on a side: 720 unless given, and at most 2,048.
    size: Option<u64>,
    /// The value of the first colour, or else the sample's 1st percentile.
    min: Option<f64>,
    /// The value of the last colour, or else the sample's 99th percentile.
    max: Option<f64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct HistoryQuery {
    /// The version, or else the current one.
    version: Option<u64>,
    /// A box with one cell on every other dimension, such as `0:365,5:6`.
    #[serde(rename = "box")]
    ranges: Option<String>,
    /// The dimension, or else time, or else the first.
    along: Option<String>,
}

/// What to read.
struct Subject<'a> {
    name: &'a str,
    version: Option<u64>,
    ranges: Option<&'a str>,
    wish: Wish<'a>,
    size: u64,
}

impl MapQuery {
    fn subject<'a>(&'a self, name: &'a str) -> Result<Subject<'a>> {
        let size = self.size.unwrap_or(USUAL_SIZE);
        ensure!((1..=LARGEST_SIZE).contains(&size), Invalid, "size must be 1 to {LARGEST_SIZE}");
        let wish = Wish::Map { x: self.x.as_deref(), y: self.y.as_deref() };
        Ok(Subject { name, version: self.version, ranges: self.ranges.as_deref(), wish, size })
    }
}

/// A colour map of two dimensions, sampled if they are large.
#[utoipa::path(get, path = "/v1/arrays/{name}/map", params(("name" = String, Path), MapQuery),
    responses((status = OK, body = Map)))]
pub async fn map(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Query(query): Query<MapQuery>,
) -> Reply<impl IntoResponse> {
    let draw = move |picture: Picture| Ok(json(&picture.map((query.min, query.max))?));
    let body = query.subject(&name)?.show(&api, &user, draw).await?;
    Ok(([(header::CONTENT_TYPE, "application/json")], body))
}

/// The same map as a PNG, with its title, axes and scale.
#[utoipa::path(get, path = "/v1/arrays/{name}/map.png", params(("name" = String, Path), MapQuery),
    responses((status = OK, content_type = "image/png")))]
pub async fn map_png(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Query(query): Query<MapQuery>,
) -> Reply<impl IntoResponse> {
    let subject = query.subject(&name)?;
    let (ends, size) = ((query.min, query.max), subject.size);
    let body = subject.show(&api, &user, move |picture| picture.png(ends, size)).await?;
    Ok(([(header::CONTENT_TYPE, "image/png")], body))
}

/// One point's cells along a dimension, sampled if there are more than 16,384.
#[utoipa::path(get, path = "/v1/arrays/{name}/history",
    params(("name" = String, Path), HistoryQuery), responses((status = OK, body = Sample)))]
pub async fn history(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Query(HistoryQuery { version, ranges, along }): Query<HistoryQuery>,
) -> Reply<impl IntoResponse> {
    let (ranges, wish) = (ranges.as_deref(), Wish::History { along: along.as_deref() });
    let subject = Subject { name: &name, version, ranges, wish, size: HISTORY_CELLS };
    let body = subject.show(&api, &user, |picture| Ok(json(&picture.sample()))).await?;
    Ok(([(header::CONTENT_TYPE, "application/json")], body))
}

impl Subject<'_> {
    async fn show(
        self,
        api: &Api,
        user: &User,
        draw: impl FnOnce(Picture) -> Result<Vec<u8>> + Send + 'static,
    ) -> Result<Response> {
        let version = api.catalog().open(self.name, self.version).await?;
        let shape = version.schema.shown().region.shape();
        let whole = Region::of_shape(&shape);
        let ranges = self.ranges.map_or(Ok(Ranges::from(&whole)), str::parse)?;
        let region = Region::from(&ranges);
        ensure!(whole.contains(&region), Invalid, "box {ranges} does not fit in shape {shape:?}");
        ensure!(region.cells() > 0, Invalid, "box {ranges} is empty");
        let grid = Grid::choose(&version.schema, &version.layout, region, self.wish, self.size)?;

        let count: u64 = grid.picks.iter().map(|picks| picks.len() as u64).product();
        let image_bytes = 4 * self.size.min(LARGEST_SIZE).pow(2);
        let bytes = |stored: &halocline_core::Labels| {
            count * BYTES_A_CELL + image_bytes + stored.memory_bytes()
        };
        let (stored, room) = api.room.with_labels(&user.name, &version, bytes).await?;
        let cells =
            api.engine.reader().sample(&user.name, &version, &grid.stored(&version.schema)).await?;
        let drawing = blocking(move || {
            draw(Picture::new(&version, &present::labels(&version, &stored)?, &grid, &cells))
        });
        Ok(room.send(drawing.await?).await)
    }
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("plain data always serialises")
}
