//! Read-only Zarr groups, each pinned to one version.
//!
//! A Zarr client reads a 404 as fill values and does not retry. So 404 is only for keys that the
//! group does not have, and every other failure carries its cause in the reason phrase, which is
//! all that such a client shows.

use std::{ops::Bound, sync::Arc};

use axum::{
    Extension,
    extract::State,
    http::{HeaderMap, StatusCode},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use halocline_catalog::{ShareKey, SharedVersion, Version};
use halocline_core::{Error, ErrorKind, Result, StageId, ensure, error};
use halocline_formats::{ZarrItem, ZarrView};
use headers::{AcceptRanges, ContentRange, HeaderMapExt, Range};
use hyper::ext::ReasonPhrase;
use quick_cache::{Weighter, sync::Cache};

use super::dates;
use crate::{
    Api, blocking,
    extract::Path,
    failure::Failure,
    gate::Connection,
    grant::{self, Grant},
    present,
};

const CACHE_BYTES: u64 = 96 << 20;
/// What a view is taken to weigh, apart from its coordinates' values.
const METADATA_BYTES: u64 = 64 << 10;

/// The groups of recently read versions, each with its weight.
pub struct Views(Cache<StageId, (Arc<ZarrView>, u64), ByBytes>);

#[derive(Clone)]
struct ByBytes;

impl Weighter<StageId, (Arc<ZarrView>, u64)> for ByBytes {
    fn weight(&self, _: &StageId, (_, bytes): &(Arc<ZarrView>, u64)) -> u64 {
        *bytes
    }
}

impl Default for Views {
    fn default() -> Self {
        // So few expected entries keep the cache in one shard, which fits the largest labels.
        Self(Cache::with_weighter(32, CACHE_BYTES, ByBytes))
    }
}

pub(super) async fn view(api: &Api, version: &Version) -> Result<Arc<ZarrView>> {
    let build = async {
        let (stored, version) = (api.catalog().labels(&version.labels).await?, version.clone());
        dates::confirm(api, &version, &stored).await?;
        blocking(move || {
            let mut labels = present::labels(&version, &stored)?;
            halocline_formats::shield_unread_cells(&mut labels.attrs, version.schema.dtype);
            let view = ZarrView::new(&version.name, &version.schema.shown(), &labels)?;
            Ok::<_, Error>((Arc::new(view), METADATA_BYTES + present::label_bytes(&labels)))
        })
        .await
    };
    Ok(api.views.0.get_or_insert_async(&version.cells, build).await?.0)
}

/// One key of a Zarr URL's group: metadata or a chunk.
#[utoipa::path(get, path = "/zarr/{grant}/{*key}", security(()),
    params(("grant" = String, Path), ("key" = String, Path)),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn item(
    State(api): State<Api>,
    Extension(connection): Extension<Connection>,
    Path((grant, key)): Path<(String, String)>,
    headers: HeaderMap,
) -> Response {
    let fetched =
        async { fetch(&api, admit(&api, connection, &grant)?, &key, headers.typed_get()).await };
    match fetched.await {
        Ok(Some(answer)) => answer,
        Ok(None) => Failure::from(error!(NotFound, "the group has no key {key:?}")).into_response(),
        Err(error) => refusal(error),
    }
}

/// The share that a URL names, if this process may serve it on this connection.
fn admit(api: &Api, connection: Connection, sealed: &str) -> Result<ShareKey> {
    let Grant { share, process } = grant::open(sealed, &api.secrets.signing_key())?;
    ensure!(
        process.is_none_or(|process| process == api.sessions.process()),
        Gone,
        "a plain URL works only at its own node, until that stops; get a new one with \
         `halocline url`, or a lasting one with `halocline url --https`"
    );
    ensure!(
        process.is_some() || connection.takes_tokens,
        Denied,
        "this URL needs TLS; begin it with https:// and trust the output of `halocline ca`, \
         or get a plain one with `halocline url`"
    );
    Ok(share)
}

async fn fetch(
    api: &Api,
    share: ShareKey,
    key: &str,
    range: Option<Range>,
) -> Result<Option<Response>> {
    let SharedVersion { user, version } = api.catalog().shared(share).await?;
    let view = view(api, &version).await?;
    let region = match view.get(key) {
        None => return absent(&version.name, key).map(|()| None),
        Some(ZarrItem::Bytes(bytes)) => return Ok(Some(ranged(bytes, range))),
        Some(ZarrItem::Cells(region)) => region,
    };
    let schema = &version.schema;
    let room = api.room.for_client(&user, region.cells() * schema.dtype.size() as u64).await;
    let cells = api.engine.reader().read_shared(&user, &version, &schema.stored(&region)).await?;
    let chunk = blocking(move || view.pad(&region, cells)).await;
    Ok(Some(room.send(ranged(chunk, range)).await))
}

/// Refuses an unknown key unless it is a probe for metadata or lies outside the array's grid.
/// Zarr clients do not escape names, so any other key may be a real chunk's, mangled on the way.
fn absent(name: &str, key: &str) -> Result<()> {
    let (parent, last) = key.rsplit_once('/').unwrap_or(("", key));
    let is_probe = last == "zarr.json" || last.starts_with(".z");
    let is_ours = parent.split('/').next() == Some(name);
    ensure!(is_probe || is_ours, Invalid, "the group has no key {key:?}");
    Ok(())
}

/// The part of `bytes` that one range asks for. Several ranges get the whole, as HTTP allows.
fn ranged(bytes: Bytes, range: Option<Range>) -> Response {
    let len = bytes.len() as u64;
    let asked: Vec<_> = range.iter().flat_map(|range| range.satisfiable_ranges(len)).collect();
    let [(Bound::Included(start), last)] = asked[..] else {
        let mut whole = bytes.into_response();
        whole.headers_mut().typed_insert(AcceptRanges::bytes());
        return whole;
    };
    let end = if let Bound::Included(last) = last { last.saturating_add(1).min(len) } else { len };
    let (mut response, sent) = match ContentRange::bytes(start..end, len) {
        Ok(sent) if start < end => {
            let part = bytes.slice(start as usize..end as usize);
            ((StatusCode::PARTIAL_CONTENT, part).into_response(), sent)
        }
        _ => {
            let failure = Failure::from(error!(Invalid, "the range is outside the {len} bytes"));
            let response = (StatusCode::RANGE_NOT_SATISFIABLE, failure).into_response();
            (response, ContentRange::unsatisfied_bytes(len))
        }
    };
    response.headers_mut().typed_insert(sent);
    response
}

fn refusal(mut error: Error) -> Response {
    use ErrorKind::{Denied, Gone, Internal, Invalid};
    if !matches!(error.kind, Gone | Denied | Invalid | Internal) {
        error.kind = ErrorKind::Unavailable;
    }
    let printable = |c: char| if c.is_ascii_graphic() { c } else { ' ' };
    let phrase: String = error.message.chars().map(printable).take(400).collect();
    let mut response = Failure::from(error).into_response();
    response.extensions_mut().insert(ReasonPhrase::try_from(phrase).expect("it is printable"));
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_failure_reads_as_a_missing_chunk() {
        for error in [error!(NotFound, "no\r\nsuch é"), error!(Corrupt, "no\r\nsuch é")] {
            let response = refusal(error);
            assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
            let phrase = response.extensions().get::<ReasonPhrase>().unwrap();
            assert_eq!(phrase.as_bytes(), b"no  such  ");
        }
        assert_eq!(refusal(error!(Gone, "purged")).status(), StatusCode::GONE);
    }
}
