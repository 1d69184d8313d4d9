//! Errors as HTTP responses.

use axum::{
    Json,
    extract::Request,
    http::{HeaderValue, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use halocline_core::{Error, ErrorKind, panics};

use crate::model;

/// A handler's result.
pub type Reply<T> = Result<T, Failure>;

/// An error that a handler can return. Its body is a [`model::Failure`].
#[derive(Debug)]
pub struct Failure(Error);

/// Makes a panic the failure of its own request. A client would take it from node to node.
pub async fn contain(request: Request, next: Next) -> Reply<Response> {
    Ok(panics::contain(next.run(request)).await?)
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = match self.0.kind {
            ErrorKind::Invalid => StatusCode::BAD_REQUEST,
            ErrorKind::Unauthenticated => StatusCode::UNAUTHORIZED,
            ErrorKind::Denied => StatusCode::FORBIDDEN,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Conflict => StatusCode::CONFLICT,
            ErrorKind::Gone => StatusCode::GONE,
            ErrorKind::Corrupt | ErrorKind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::Full => StatusCode::INSUFFICIENT_STORAGE,
        };
        if status == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::error!(error = self.0.with_sources(), "a request failed");
        }
        let mut response = (status, Json(model::Failure::from(self.0))).into_response();
        if status == StatusCode::UNAUTHORIZED {
            let challenge = HeaderValue::from_static("Bearer");
            response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
        }
        response
    }
}
