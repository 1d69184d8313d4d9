//! Lets in a request that has a good token, and whose user is not calling too fast.

mod connection;

use std::time::{Duration, Instant};

use axum::{
    extract::{Request, State},
    http::{Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
pub use connection::{Connection, Origins, is_plain};
use halocline_catalog::{FIRST_USER, User};
use halocline_core::{Digest, ErrorKind, Result, ensure, error};
use headers::{Authorization, HeaderMapExt, authorization::Bearer};
use tokio::time::timeout;

use crate::{
    Api,
    failure::{Failure, Reply},
    routes::metrics,
    sessions,
};

/// A change is a write to the catalog on five machines, and counts as this many requests.
const CHANGE_WEIGHT: u32 = 10;

/// The hash of the caller's token.
#[derive(Clone, Copy)]
pub struct Credential(pub Digest);

/// Gives handlers the caller's [`User`] and [`Credential`] as extensions.
pub async fn admit(State(api): State<Api>, mut request: Request, next: Next) -> Reply<Response> {
    let bearer = request.headers().typed_get::<Authorization<Bearer>>().ok_or_else(|| {
        error!(
            Unauthenticated,
            "no token; send the header `Authorization: Bearer TOKEN` over https"
        )
    })?;
    let (token, method, path) = (bearer.token(), request.method(), request.uri().path());
    let hash = if token.starts_with(sessions::PREFIX) {
        let hash = api.sessions.token(token)?;
        ensure!(method == Method::GET, Denied, "a session only reads; send a token instead");
        hash
    } else {
        ensure!(
            request.extensions().get::<Connection>().is_some_and(|it| it.takes_tokens),
            Denied,
            "a token needs TLS, since any program may take a stopped node's port; use https:// and \
             trust the output of `halocline ca`, or restart the nodes with --plain-http"
        );
        Digest::of(token.as_bytes())
    };
    let user = identify(&api, hash, method, path);
    let user = if path == "/metrics" {
        match timeout(metrics::TOKEN_TIMEOUT, user).await {
            Ok(Ok(user)) => user,
            Ok(Err(error)) if error.kind != ErrorKind::Unavailable => return Err(error.into()),
            _ => return Ok(metrics::cut_off().into_response()),
        }
    } else {
        user.await?
    };
    let weight = match *method {
        // An upload's parts wait for room in the memory budget instead.
        Method::PUT => 0,
        Method::POST | Method::DELETE if path != "/v1/plan" => CHANGE_WEIGHT,
        _ => 1,
    };
    if let Err(wait) = api.rates.admit(&user.name, weight, Instant::now()) {
        return Ok(too_many(&user, api.rates.per_second, wait));
    }
    request.extensions_mut().insert(user);
    request.extensions_mut().insert(Credential(hash));
    Ok(next.run(request).await)
}

async fn identify(api: &Api, hash: Digest, method: &Method, path: &str) -> Result<User> {
    let has_keys = || hash == Digest::of(api.secrets.rescue_token().as_bytes());
    let keyholder = || User { name: FIRST_USER.into(), admin: true };
    match (method.as_str(), path) {
        ("POST", "/v1/tokens") if has_keys() => Ok(keyholder()),
        _ if path.starts_with("/v1/recovery") => has_keys().then(keyholder).ok_or_else(|| {
            error!(Unauthenticated, "this takes the cluster's keys; use `halocline recover`")
        }),
        _ => api.catalog().authenticate(hash).await,
    }
}

fn too_many(user: &User, rate: u32, wait: Duration) -> Response {
    let failure = Failure::from(error!(
        Unavailable,
        "{} is past this node's limit of {rate} requests a second, \
         in which a change counts as {CHANGE_WEIGHT}; slow down",
        user.name
    ));
    let seconds = wait.as_secs_f64().ceil().to_string();
    (StatusCode::TOO_MANY_REQUESTS, [(header::RETRY_AFTER, seconds)], failure).into_response()
}
