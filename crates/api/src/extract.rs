//! Extractors whose refusals have the API's one error shape.

use axum::{
    extract::{FromRequest, FromRequestParts, Request},
    http::request::Parts,
};
use bytes::Bytes;
use halocline_catalog::User;
use halocline_core::{Result, ensure, error, limits};
use halocline_engine::Reservation;
use halocline_protocol::check_unique_keys;
use serde::de::DeserializeOwned;

use crate::{
    Api, blocking, body,
    failure::{Failure, Reply},
};

/// Room for the largest labels, in base64.
pub const UPLOAD_JSON: u64 = limits::ARRAY_LABEL_BYTES as u64 * 3 / 2;
/// Room for the longest lists of files or of parts.
pub const LARGE_JSON: u64 = limits::LABEL_BYTES as u64 * 3 / 2;

/// Proves that the caller is the administrator.
pub struct Admin;

impl FromRequestParts<Api> for Admin {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Reply<Self> {
        let admin = parts.extensions.get::<User>().is_some_and(|user| user.admin);
        ensure!(admin, Denied, "this needs the administrator's token");
        Ok(Self)
    }
}

/// The parameters in a route's path.
pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send> FromRequestParts<Api> for Path<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Reply<Self> {
        let path = axum::extract::Path::from_request_parts(parts, api).await;
        Ok(Self(path.map_err(|cause| error!(Invalid, "{}", cause.body_text()))?.0))
    }
}

/// The query string.
pub struct Query<T>(pub T);

impl<T: DeserializeOwned> FromRequestParts<Api> for Query<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Reply<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        Ok(Self(query.map_err(|cause| error!(Invalid, "{}", cause.body_text()))?.0))
    }
}

/// A JSON body of at most `LIMIT` bytes, with its room in the budget. No body reads as `{}`.
pub struct Payload<T, const LIMIT: u64 = { 1 << 20 }>(pub T, pub Reservation);

impl<T: DeserializeOwned + Send + 'static, const LIMIT: u64> FromRequest<Api>
    for Payload<T, LIMIT>
{
    type Rejection = Failure;

    async fn from_request(request: Request, api: &Api) -> Reply<Self> {
        let Verbatim { value, room, .. } = Verbatim::<T, LIMIT>::from_request(request, api).await?;
        Ok(Self(value, room))
    }
}

/// A [`Payload`] that keeps its bytes, so that a witness can parse them too.
pub struct Verbatim<T, const LIMIT: u64> {
    pub value: T,
    pub json: Bytes,
    pub room: Reservation,
}

impl<T: DeserializeOwned + Send + 'static, const LIMIT: u64> FromRequest<Api>
    for Verbatim<T, LIMIT>
{
    type Rejection = Failure;

    async fn from_request(request: Request, api: &Api) -> Reply<Self> {
        let user =
            request.extensions().get::<User>().map(|user| user.name.clone()).unwrap_or_default();
        let (bytes, room) = body::receive(api, &user, request.into_body(), LIMIT).await?;
        let is_small = room.is_none();
        let room = room.unwrap_or_default().and(api.room.own.for_parsing(&user, &bytes).await);
        let json = if bytes.is_empty() { Bytes::from_static(b"{}") } else { bytes.into() };
        let text = json.clone();
        let value = if is_small { parse(&text) } else { blocking(move || parse(&text)).await };
        Ok(Self { value: value?, json, room })
    }
}

fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    // The parser would take a list's items for the fields, in an order that a witness does not know.
    let is_list = json.trim_ascii_start().starts_with(b"[");
    ensure!(!is_list, Invalid, "the request's body must be a JSON object, not a list");
    // The parser says better where the syntax is wrong.
    if let Some(cause) = check_unique_keys(json).err().filter(serde_json::Error::is_data) {
        return Err(error!(Invalid, "in the request's body, {cause}"));
    }
    let value = axum::Json::from_bytes(json);
    Ok(value.map_err(|cause| error!(Invalid, "{}", cause.body_text()))?.0)
}
