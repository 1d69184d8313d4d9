//! Tokens and Zarr URLs.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Asks for a user's token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    /// The user's name.
    pub user: String,
    /// Whether it is an administrator's token.
    #[serde(default)]
    pub admin: bool,
}

/// A new token. The cluster keeps only its hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// Names it in lists, and is no secret.
    pub id: String,
    /// The user's name.
    pub user: String,
    /// The token.
    pub token: String,
}

/// What is known of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenInfo {
    /// The start of its hash.
    pub id: String,
    /// Whom it stands for.
    pub user: String,
    /// Whether it is an administrator's.
    pub admin: bool,
    /// When it was made. Null for the token that was made with the cluster's keys.
    pub created_ms: Option<u64>,
    /// Whether it is the token that made this request.
    pub current: bool,
}

/// Picks the tokens that agree with all that is given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TokenFilter {
    /// A token's id.
    pub id: Option<String>,
    /// A user's name.
    pub user: Option<String>,
}

/// A read-only Zarr group that holds one version. Anyone with the URL can read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ZarrUrl {
    /// Names it in lists, and is no secret.
    pub id: String,
    /// The group on the node that answered: plain for a local cluster, and otherwise `https`.
    pub url: String,
    /// For a caller on loopback, an `http` URL. It works only at that node, and ends when it stops.
    pub plain_url: Option<String>,
    /// A path that works over TLS on every node, and outlasts their restarts.
    pub path: String,
    /// When it stops working, at the latest.
    pub expires_ms: u64,
}

impl ZarrUrl {
    /// The lasting form of [`Self::url`].
    pub fn https_url(&self) -> String {
        let address = self.url.split('/').nth(2).unwrap_or_default();
        format!("https://{address}{}", self.path)
    }
}

/// What is known of a Zarr URL. The URL itself is not kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UrlInfo {
    /// Its id.
    pub id: String,
    /// The array's name.
    pub name: String,
    /// The version's number.
    pub version: u64,
    /// Who made it.
    pub user: String,
    /// The id of the token that made it.
    pub token: String,
    /// When it stops working.
    pub expires_ms: u64,
}

/// Picks the Zarr URLs that agree with all that is given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct UrlFilter {
    /// A URL's id, or the URL itself.
    pub id: Option<String>,
    /// Who made it.
    pub user: Option<String>,
    /// The array's name.
    pub name: Option<String>,
    /// The version's number.
    pub version: Option<u64>,
}

/// A certificate for browsers and other programs to trust.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Authority {
    /// The certificate.
    pub pem: String,
    /// The nodes' hosts. It is good for these and for loopback, and for nothing else.
    pub hosts: Vec<String>,
}

/// What a browser keeps in place of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Session {
    /// A bearer token for `GET` requests to the node that made it, until that node stops.
    pub key: String,
    /// A link that opens that node's dashboard with the key.
    pub dashboard: String,
}

/// How a browser may sign in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SignIn {
    /// True over TLS, and on loopback if the node was started with `--plain-http`.
    pub takes_tokens: bool,
}
