//! What a bucket's failure means, and whose fault it is.
//!
//! `object_store` keeps the type that holds a response private, so all of this is read from its text.

use std::io;

use halocline_formats::files::outage;
use object_store::{Error, client::HttpError};

use crate::{listings, places::denied};

/// Whether the server did not answer, or answered that it is failing or overloaded.
pub fn is_outage(cause: &Error) -> bool {
    let first: &(dyn std::error::Error + 'static) = cause;
    let mut chain = std::iter::successors(Some(first), |cause| cause.source());
    let text = cause.to_string();
    chain.any(|cause| cause.is::<HttpError>()) && !text.contains(listings::CUT_SHORT)
        || matches!(status(&text), Some(429 | 500 | 502..=506 | 508..))
}

/// A failure as the user is told it. A server's account may repeat the request, `secrets` and all,
/// so only its code is kept.
pub fn explain(cause: &Error, secrets: &[String]) -> io::Error {
    let text = secrets.iter().fold(cause.to_string(), |text, secret| text.replace(secret, "..."));
    let code = code(&text);
    let is_denied = matches!(cause, Error::PermissionDenied { .. } | Error::Unauthenticated { .. });
    let told = match meaning(code) {
        Some(meaning) => format!("the storage answers {code}: {meaning}"),
        None if is_denied => format!("the storage forbids it to the operator's keys {code}"),
        None => text.split('<').next().unwrap_or_default().to_owned() + code,
    };
    match status(&text) {
        _ if is_denied => denied(told.trim_end()),
        _ if is_outage(cause) => outage(told),
        Some(507) => io::Error::new(io::ErrorKind::StorageFull, told),
        _ => io::Error::other(told),
    }
}

/// Whether a write was turned away only because another to the same key was under way.
pub fn is_race(cause: &Error) -> bool {
    code(&cause.to_string()) == "ConditionalRequestConflict"
}

fn status(text: &str) -> Option<u16> {
    text.split_once("status code: ")?.1.get(..3)?.parse().ok()
}

/// S3's name for the error. It is empty if the answer had none, as that to a HEAD never has.
fn code(text: &str) -> &str {
    text.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next()).unwrap_or_default()
}

fn meaning(code: &str) -> Option<&'static str> {
    Some(match code {
        "AccessDenied" => "its policy does not allow this to the operator's keys",
        "InvalidAccessKeyId" | "SignatureDoesNotMatch" => "it does not accept the operator's keys",
        "ExpiredToken" => "the operator must renew the location's session_token",
        "InvalidObjectState" => "the object is archived; restore it in the storage first",
        "RequestTimeTooSkewed" => "a node's clock is too far from its own; set the nodes' clocks",
        "NotImplemented" => "it lacks a feature that nodes need, such as If-None-Match on a write",
        _ => return None,
    })
}
