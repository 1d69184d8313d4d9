//! Making, listing and revoking tokens and Zarr URLs.
//!
//! A user sees and revokes their own, and an administrator everyone's. An array's owner also sees
//! and revokes the URLs that others have made of it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::{Extension, Json, extract::State};
use halocline_catalog::{
    self as catalog, Revocation, Share, ShareFilter, ShareKey, ShareList, User,
};
use halocline_core::{Digest, Result, ensure, error};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::{submit::check_request_id, zarr};
use crate::{
    Api,
    extract::{Admin, Path, Payload, Query},
    failure::Reply,
    gate::{Credential, Origins, is_plain},
    grant::{self, Grant},
    model::{Token, TokenFilter, TokenInfo, TokenRequest, UrlFilter, UrlInfo, UrlRequest, ZarrUrl},
};

const USUAL_LIFE: Duration = Duration::from_hours(24);
const LONGEST_LIFE: Duration = Duration::from_hours(30 * 24);

/// Names a request, so that a repeat of it gets the first outcome.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Once {
    /// Any text that has not been used before. Without it, a repeat is a new request.
    request_id: Option<String>,
}

/// A hash of a request, if it has an id. `by` is the hash of the caller's token.
fn identify(by: Digest, id: Option<String>, what: &impl Serialize) -> Result<Option<Digest>> {
    id.map(|id| check_request_id(&id).map(|()| Digest::of_value(&(by, id, what)))).transpose()
}

/// What a request picked when it first came, which may be now.
async fn first_pick(api: &Api, request: Option<Digest>, now: Revocation) -> Result<Revocation> {
    match request {
        Some(request) => api.catalog().pick_revoked(request, now).await,
        None => Ok(now),
    }
}

/// Makes a token for a user. For an administrator only.
#[utoipa::path(post, path = "/v1/tokens", params(Once), request_body = TokenRequest,
    responses((status = OK, body = Token)))]
pub async fn create_token(
    State(api): State<Api>,
    _: Admin,
    Extension(Credential(by)): Extension<Credential>,
    Query(Once { request_id }): Query<Once>,
    Payload(TokenRequest { user, admin }, _): Payload<TokenRequest>,
) -> Reply<Json<Token>> {
    halocline_core::check_name(&user)?;
    let token = match identify(by, request_id, &(&user, admin))? {
        Some(request) => api.secrets.token_for(&request.0),
        None => api.secrets.new_token(),
    };
    let hash = Digest::of(token.as_bytes());
    api.catalog().add_token(hash, User { name: user.clone(), admin }, by).await?;
    tracing::info!(id = token_id(hash), user, admin, by = token_id(by), "token made");
    Ok(Json(Token { id: token_id(hash), user, token }))
}

/// The tokens that work, oldest first.
#[utoipa::path(get, path = "/v1/tokens", params(TokenFilter),
    responses((status = OK, body = Vec<TokenInfo>)))]
pub async fn tokens(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Extension(Credential(by)): Extension<Credential>,
    Query(filter): Query<TokenFilter>,
) -> Reply<Json<Vec<TokenInfo>>> {
    let tokens = find_tokens(&api, &user, filter).await?;
    Ok(Json(tokens.into_iter().map(|token| token_info(token, by)).collect()))
}

/// A [`TokenFilter`] and a [`Once`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevokeTokens {
    id: Option<String>,
    user: Option<String>,
    request_id: Option<String>,
}

/// Revokes tokens, with the URLs that they made. It answers once no node can accept them.
#[utoipa::path(delete, path = "/v1/tokens", params(TokenFilter, Once),
    responses((status = OK, body = Vec<TokenInfo>)))]
pub async fn revoke_tokens(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Extension(Credential(by)): Extension<Credential>,
    Query(RevokeTokens { id, user: holder, request_id }): Query<RevokeTokens>,
) -> Reply<Json<Vec<TokenInfo>>> {
    let request = identify(by, request_id, &("tokens", &id, &holder))?;
    let filter = TokenFilter { id, user: holder };
    ensure!(
        filter != TokenFilter::default(),
        Invalid,
        "say which tokens to revoke: an id or a user"
    );
    let tokens = find_tokens(&api, &user, filter).await?;
    let Revocation { tokens, .. } =
        first_pick(&api, request, Revocation { tokens, shares: Vec::new() }).await?;
    // With none found it still waits, since this may repeat a call that was cut short in its wait.
    api.catalog().revoke_tokens(tokens.iter().map(|token| token.hash).collect(), by).await?;
    let revoked: Vec<_> = tokens.into_iter().map(|token| token_info(token, by)).collect();
    for TokenInfo { id, user, .. } in &revoked {
        tracing::info!(id, user, by = token_id(by), "token revoked");
    }
    Ok(Json(revoked))
}

async fn find_tokens(api: &Api, caller: &User, filter: TokenFilter) -> Result<Vec<catalog::Token>> {
    let (user, mut tokens) = (whose(caller, filter.user)?, api.catalog().tokens().await?);
    tokens.retain(|token| {
        user.as_ref().is_none_or(|user| *user == token.user.name)
            && filter.id.as_ref().is_none_or(|id| *id == token_id(token.hash))
            // An administrator may also have a lesser token, which must not undo the greater.
            && (caller.admin || !token.user.admin)
    });
    Ok(tokens)
}

/// The user to look at, or none for everyone.
fn whose(caller: &User, asked: Option<String>) -> Result<Option<String>> {
    if caller.admin {
        return Ok(asked);
    }
    ensure!(
        asked.is_none_or(|user| user == caller.name),
        Denied,
        "another user's tokens need the administrator's token"
    );
    Ok(Some(caller.name.clone()))
}

fn token_id(hash: Digest) -> String {
    hash.to_string()[..12].into()
}

fn token_info(catalog::Token { hash, user, created_ms }: catalog::Token, by: Digest) -> TokenInfo {
    let User { name, admin } = user;
    TokenInfo { id: token_id(hash), user: name, admin, created_ms, current: hash == by }
}

/// What to share, and for how long.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct NewUrl {
    /// The current one, unless given.
    version: Option<u64>,
    /// The URL's life as text, such as `7d`, in place of the body's `expires_in_seconds`.
    expires_in: Option<String>,
    /// Any text that has not been used before. Without it, a repeat is a new request.
    request_id: Option<String>,
}

/// Makes a URL from which any Zarr client can read this one version, with no token.
#[utoipa::path(post, path = "/v1/arrays/{name}/url", params(("name" = String, Path), NewUrl),
    request_body = UrlRequest, responses((status = OK, body = ZarrUrl)))]
pub async fn url(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Extension(Credential(token)): Extension<Credential>,
    origins: Origins,
    Path(name): Path<String>,
    Query(which): Query<NewUrl>,
    Payload(request, _): Payload<UrlRequest>,
) -> Reply<Json<ZarrUrl>> {
    let life = match (&which.expires_in, request.expires_in_seconds) {
        (Some(text), None) => catalog::parse_period(text).unwrap_or_default(),
        (None, seconds) => seconds.map_or(USUAL_LIFE, Duration::from_secs),
        _ => return Err(error!(Invalid, "give expires_in or expires_in_seconds, not both").into()),
    };
    let longest = LONGEST_LIFE.as_secs();
    ensure!(
        (1..=longest).contains(&life.as_secs()),
        Invalid,
        "a URL lasts 1 to {longest} seconds (30 days); give seconds, or text such as 7d"
    );
    ensure!(
        !name.contains(['#', '?']),
        Invalid,
        "Zarr clients cannot ask for a name with # or ?; export {name:?}, or copy it to another name"
    );
    let catalog = api.catalog();
    let request = identify(token, which.request_id, &(&name, which.version, life))?;
    let (version, clock_ms) =
        tokio::try_join!(catalog.open(&name, which.version), catalog.clock_ms())?;
    halocline_core::dataset::check_has_cells(&name, &version.schema.dims)?;
    // If the version cannot be a Zarr group, say so now, where the whole message is seen.
    zarr::view(&api, &version).await?;
    let id = request.map_or_else(|| fastrand::u64(..), |it| it.number() as u64);
    let key = ShareKey { expires_ms: clock_ms + life.as_millis() as u64, id };
    let (cells, version) = (version.cells, version.number);
    let share = Share { key, user: user.name, token, name, version, cells, end_date_ms: None };
    let picked = first_pick(&api, request, Revocation { tokens: Vec::new(), shares: vec![share] });
    let share = picked.await?.shares.remove(0);
    let key = share.key;
    catalog.share(share.clone()).await?;
    let UrlInfo { id, expires_ms, .. } = url_info(share, clock_ms);
    let signing_key = api.secrets.signing_key();
    let path =
        |process| format!("/zarr/{}", grant::seal(Grant { share: key, process }, &signing_key));
    let at = |origin: &str| {
        format!("{origin}{}", path(is_plain(origin).then(|| api.sessions.process())))
    };
    let (url, plain_url) = (at(&origins.usual), origins.plain.as_deref().map(at));
    Ok(Json(ZarrUrl { id, url, plain_url, path: path(None), expires_ms }))
}

/// The Zarr URLs that have not expired, the soonest to do so first.
#[utoipa::path(get, path = "/v1/urls", params(UrlFilter),
    responses((status = OK, body = Vec<UrlInfo>)))]
pub async fn urls(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Query(filter): Query<UrlFilter>,
) -> Reply<Json<Vec<UrlInfo>>> {
    let ShareList { clock_ms, shares } = find_urls(&api, &user, filter).await?;
    Ok(Json(shares.into_iter().map(|share| url_info(share, clock_ms)).collect()))
}

/// A [`UrlFilter`] and a [`Once`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevokeUrls {
    id: Option<String>,
    user: Option<String>,
    name: Option<String>,
    version: Option<u64>,
    request_id: Option<String>,
}

/// Revokes Zarr URLs, on every node at once.
#[utoipa::path(delete, path = "/v1/urls", params(UrlFilter, Once),
    responses((status = OK, body = Vec<UrlInfo>)))]
pub async fn revoke_urls(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Extension(Credential(by)): Extension<Credential>,
    Query(RevokeUrls { id, user: maker, name, version, request_id }): Query<RevokeUrls>,
) -> Reply<Json<Vec<UrlInfo>>> {
    let request = identify(by, request_id, &("urls", &id, &maker, &name, version))?;
    let filter = UrlFilter { id, user: maker, name, version };
    ensure!(
        filter.id.is_some() || filter.name.is_some() || filter.user.is_some(),
        Invalid,
        "say which URLs to revoke: one of them, an array's or a user's"
    );
    let ShareList { clock_ms, shares } = find_urls(&api, &user, filter).await?;
    let Revocation { shares, .. } =
        first_pick(&api, request, Revocation { tokens: Vec::new(), shares }).await?;
    api.catalog().revoke_shares(shares.iter().map(|share| share.key).collect()).await?;
    Ok(Json(shares.into_iter().map(|share| url_info(share, clock_ms)).collect()))
}

async fn find_urls(api: &Api, caller: &User, filter: UrlFilter) -> Result<ShareList> {
    let UrlFilter { id, user, name, version } = filter;
    let id = id.map(|text| url_id(api, &text)).transpose()?;
    let maker_or_owner = (!caller.admin).then(|| caller.name.clone());
    api.catalog().shares(ShareFilter { id, user, name, version, maker_or_owner }).await
}

fn url_id(api: &Api, text: &str) -> Result<u64> {
    let Some((_, path)) = text.split_once("/zarr/") else {
        let id = u64::from_str_radix(text, 16);
        return id.map_err(|_| error!(Invalid, "give a Zarr URL, or its id from `halocline urls`"));
    };
    let sealed = path.split_once('/').map_or(path, |(sealed, _)| sealed);
    Ok(grant::open(sealed, &api.secrets.signing_key())?.share.id)
}

fn url_info(share: Share, clock_ms: u64) -> UrlInfo {
    let Share { key, user, token, name, version, end_date_ms, .. } = share;
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let by_clock_ms = now.as_millis() as u64 + key.expires_ms - clock_ms;
    let expires_ms = by_clock_ms.min(end_date_ms.unwrap_or(u64::MAX));
    let id = format!("{:016x}", key.id);
    UrlInfo { id, name, version, user, token: token_id(token), expires_ms }
}
