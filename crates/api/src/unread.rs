//! Refuses a query string or a body that a route would not read.
//!
//! A route that reads one refuses the fields that it does not know. Without this, a route that reads
//! none would ignore them all, and `restore?version=3` would restore some other version.

use std::{collections::HashMap, sync::Arc};

use axum::{
    Extension,
    body::Body,
    extract::{FromRequest, MatchedPath, Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use halocline_core::{ensure, error};
use serde_json::{Map, Value};
use utoipa::openapi::{OpenApi, RefOr, path::ParameterIn};

use crate::{Api, extract::Payload, failure::Reply};

/// What each route reads, by its method and path.
#[derive(Clone)]
pub struct Inputs(Arc<HashMap<(Method, String), Reads>>);

#[derive(Clone, Copy)]
struct Reads {
    query: bool,
    body: bool,
}

impl Inputs {
    /// As the routes' description says.
    pub fn of(description: &OpenApi) -> Self {
        let mut routes = HashMap::new();
        for (path, item) in &description.paths.paths {
            let operations = [
                (Method::GET, &item.get),
                (Method::POST, &item.post),
                (Method::PUT, &item.put),
                (Method::DELETE, &item.delete),
            ];
            for (method, operation) in operations {
                let Some(operation) = operation else { continue };
                let mut parameters = operation.parameters.iter().flatten();
                let query = parameters
                    .any(|it| matches!(it, RefOr::T(it) if it.parameter_in == ParameterIn::Query));
                let body = operation.request_body.is_some();
                routes.insert((method, path.clone()), Reads { query, body });
            }
        }
        Self(Arc::new(routes))
    }
}

/// Passes a request on only if its route will read all of it. An empty JSON object is no body.
pub async fn refuse(
    State(api): State<Api>,
    Extension(inputs): Extension<Inputs>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Reply<Response> {
    let (method, path) = (request.method().clone(), path.as_str());
    let Some(reads) = inputs.0.get(&(method.clone(), path.to_owned())) else {
        return Ok(next.run(request).await);
    };
    let query = request.uri().query().unwrap_or_default();
    ensure!(
        reads.query || query.is_empty(),
        Invalid,
        "{method} {path} takes no query string; /v1/openapi.json lists its fields"
    );
    if reads.body {
        return Ok(next.run(request).await);
    }
    let (parts, body) = request.into_parts();
    match Payload::<Map<String, Value>, 1024>::from_request(Request::new(body), &api).await {
        Ok(Payload(fields, _)) if fields.is_empty() => {
            Ok(next.run(Request::from_parts(parts, Body::empty())).await)
        }
        _ => Err(error!(
            Invalid,
            "{method} {path} takes no body; /v1/openapi.json lists its parameters"
        )
        .into()),
    }
}
