//! Who may call the cluster: tokens, and versions that are shared by a URL.

use halocline_core::{Digest, Result, StageId, ensure};
use serde::{Deserialize, Serialize};

use crate::Version;

/// The user of the token that was made with the cluster's keys.
pub const FIRST_USER: &str = "admin";

/// The holder of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    /// Their name.
    pub name: String,
    /// Whether they are the administrator.
    pub admin: bool,
}

impl User {
    /// Refuses anyone but a name's owner or an administrator.
    pub fn check_may_change(&self, name: &str, owner: &str) -> Result<()> {
        ensure!(
            self.name == owner || self.admin,
            Denied,
            "{name:?} belongs to {owner:?}, and only they or an administrator may change it"
        );
        Ok(())
    }
}

/// What is kept of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// [`Digest::of`] the token.
    pub hash: Digest,
    /// Whom it stands for.
    pub user: User,
    /// When it was made, unless it is the first administrator's, which is older than the catalog.
    pub created_ms: Option<u64>,
}

impl Token {
    /// The first administrator's.
    pub fn first(hash: Digest) -> Self {
        Self { hash, user: User { name: FIRST_USER.into(), admin: true }, created_ms: None }
    }
}

/// Names a share. The soonest to expire sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShareKey {
    /// When it ends, by [`Catalog::clock_ms`](crate::Catalog::clock_ms).
    pub expires_ms: u64,
    /// A random number.
    pub id: u64,
}

/// Permission to read one version with no token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// Which share it is.
    pub key: ShareKey,
    /// Who gave it, and whose share of the cluster the reads use.
    pub user: String,
    /// The hash of the token that gave it. Revoking that ends this too.
    pub token: Digest,
    /// The array's name.
    pub name: String,
    /// The version's number.
    pub version: u64,
    /// The version's cells, which tell it from a later one of the same name and number.
    pub cells: StageId,
    /// The date on which it ends, if the catalog's clock has not ended it by then. The catalog's
    /// leader fills this in, and revokes the shares of 0.1.0, which have none.
    #[serde(default)]
    pub end_date_ms: Option<u64>,
}

impl Share {
    pub(crate) fn has_expired(&self, clock_ms: u64, date_ms: u64) -> bool {
        self.key.expires_ms <= clock_ms || self.end_date_ms.is_some_and(|end| end <= date_ms)
    }
}

/// Picks the shares that agree with every field that is given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareFilter {
    /// See [`ShareKey::id`].
    pub id: Option<u64>,
    /// See [`Share::user`].
    pub user: Option<String>,
    /// See [`Share::name`].
    pub name: Option<String>,
    /// See [`Share::version`].
    pub version: Option<u64>,
    /// A user who either made the share or owns its array.
    pub maker_or_owner: Option<String>,
}

impl ShareFilter {
    /// `owner` is that of the shared version, if it is still readable.
    pub(crate) fn picks(&self, share: &Share, owner: Option<&str>) -> bool {
        self.id.is_none_or(|id| id == share.key.id)
            && self.user.as_ref().is_none_or(|user| *user == share.user)
            && self.name.as_ref().is_none_or(|name| *name == share.name)
            && self.version.is_none_or(|version| version == share.version)
            && self.maker_or_owner.as_deref().is_none_or(|it| it == share.user || Some(it) == owner)
    }
}

/// Some shares, and the time against which to read their expiries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareList {
    /// The catalog's [clock](crate::Catalog::clock_ms).
    pub clock_ms: u64,
    /// The shares, with the soonest to expire first.
    pub shares: Vec<Share>,
}

/// What a share gives access to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedVersion {
    /// The user who made the share.
    pub user: String,
    /// The version that may be read.
    pub version: Version,
}

/// What one request has picked to revoke, or to share.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The tokens.
    pub tokens: Vec<Token>,
    /// The shares.
    pub shares: Vec<Share>,
}
