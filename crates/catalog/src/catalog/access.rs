//! Calls about tokens and shares.

use std::collections::BTreeSet;

use halocline_core::{Digest, Result, error};

use super::Catalog;
use crate::{
    Revocation, Share, ShareFilter, ShareKey, ShareList, SharedVersion, Token, User, Version,
    state::{AccessChange, revocations::Pick},
    wire::read,
};

impl Catalog {
    /// Finds the user whose token has this [`Digest::of`]. Every node refuses a token from the
    /// moment that [`revoke_tokens`](Self::revoke_tokens) returns.
    ///
    /// The leader confirms each check, in a request that many share. A lease would spare that, but
    /// would outlive a revocation on a machine that is suspended or whose clock is slow.
    pub async fn authenticate(&self, hash: Digest) -> Result<User> {
        self.view().refresh_tokens().await?;
        self.view().tokens.user(hash).ok_or_else(|| {
            error!(
                Unauthenticated,
                "the token is unknown or revoked; ask the administrator for one"
            )
        })
    }

    /// As [`open`](Self::open) with a number, for a request that has been
    /// [authenticated](Self::authenticate). That check showed where the catalog stood. If no write has
    /// come since the version was last opened here, the leader is not asked again.
    pub async fn reopen(&self, name: &str, number: u64) -> Result<Version> {
        self.view().reopen(name, number).await
    }

    /// The tokens that have not been revoked, oldest first.
    pub async fn tokens(&self) -> Result<Vec<Token>> {
        self.view().refresh_tokens().await?;
        let mut tokens = self.view().tokens.all();
        tokens.sort_by_key(|token| token.created_ms);
        Ok(tokens)
    }

    /// Records a new token for a user. `by` is the hash of the caller's own token, which must not
    /// have been revoked.
    pub async fn add_token(&self, hash: Digest, user: User, by: Digest) -> Result<()> {
        self.write(AccessChange::AddToken { hash, user, by }).await
    }

    /// Notes what a request is about to revoke or to share, and gives what it picked the first time.
    pub async fn pick_revoked(&self, request: Digest, picked: Revocation) -> Result<Revocation> {
        self.write(Pick { request, picked }).await
    }

    /// Revokes these tokens and the shares made with them. The error is `Conflict` if no
    /// administrator's token would be left.
    pub async fn revoke_tokens(&self, hashes: BTreeSet<Digest>, by: Digest) -> Result<()> {
        let first = self.0.node.link.config.admin_token_hash;
        self.write(AccessChange::RevokeTokens { hashes, first, by }).await
    }

    /// Records a share.
    pub async fn share(&self, share: Share) -> Result<()> {
        self.write(AccessChange::Share(share)).await
    }

    /// Logs a share as the leader of 0.1.0 did, with no date. This node must lead.
    #[cfg(test)]
    pub(crate) async fn share_undated(&self, share: Share) {
        let change = crate::state::Change::Access(AccessChange::Share(share));
        let command = crate::state::Command { wall_ms: 0, clock_ms: 0, rules: 0, change };
        self.0.node.seat.voter().expect("it is a voter").raft.client_write(command).await.unwrap();
    }

    /// A share's user and version. `Gone` if either has expired, or the share has been revoked.
    pub async fn shared(&self, key: ShareKey) -> Result<SharedVersion> {
        self.view().shared(key).await
    }

    /// The shares that a filter picks.
    pub async fn shares(&self, filter: ShareFilter) -> Result<ShareList> {
        let mut shares: Vec<Share> = Vec::new();
        loop {
            let after = shares.last().map(|last| last.key);
            let page = self.read(read::Shares { filter: filter.clone(), after }).await?;
            let is_last = page.shares.len() < crate::PAGE_SHARES;
            shares.extend(page.shares);
            if is_last {
                shares.retain(|share| share.key.expires_ms > page.clock_ms);
                return Ok(ShareList { clock_ms: page.clock_ms, shares });
            }
        }
    }

    /// Ends these shares on every node at once.
    pub async fn revoke_shares(&self, keys: Vec<ShareKey>) -> Result<()> {
        self.write(AccessChange::RevokeShares(keys)).await
    }
}
