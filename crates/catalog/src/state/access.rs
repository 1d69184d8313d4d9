//! The rules for tokens and shares.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Included, Unbounded},
    sync::Arc,
};

use halocline_core::{Digest, ErrorKind, Result, check_name, ensure, error, limits};
use serde::{Deserialize, Serialize};

use super::{State, recent::Recent, revocations::Revocations};
use crate::{FIRST_USER, Share, ShareFilter, ShareKey, Token, User, Version};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Access {
    /// Raised whenever a token is made or revoked.
    stamp: u64,
    tokens: BTreeMap<Digest, Arc<Token>>,
    /// The revoked tokens. They are never forgotten, so that a delayed request cannot add one
    /// again.
    revoked: BTreeSet<Digest>,
    shares: BTreeMap<ShareKey, Arc<Share>>,
    /// The latest shares to be made, so that a repeated request cannot bring back a share that has
    /// been revoked.
    shared: Recent<()>,
    #[serde(default)]
    pub revocations: Revocations,
}

/// A change to tokens or shares. `by` is the hash of the caller's token, which may have been
/// revoked since the caller's node accepted it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AccessChange {
    AddToken {
        hash: Digest,
        user: User,
        by: Digest,
    },
    /// `first` is the hash of the first administrator's token. That token comes from the cluster's
    /// keys, and is not in the state.
    RevokeTokens {
        hashes: BTreeSet<Digest>,
        first: Digest,
        by: Digest,
    },
    Share(Share),
    RevokeShares(Vec<ShareKey>),
    /// Removes the shares that have expired, by the catalog's clock or by this date.
    Expire {
        date_ms: u64,
    },
}

impl Access {
    /// Whether a change would end a token or a share.
    pub fn revokes(&self, change: &AccessChange) -> bool {
        match change {
            AccessChange::RevokeTokens { hashes, .. } => !hashes.is_subset(&self.revoked),
            AccessChange::RevokeShares(keys) => {
                keys.iter().any(|key| self.shares.contains_key(key))
            }
            AccessChange::Expire { .. } => true,
            AccessChange::AddToken { .. } | AccessChange::Share(_) => false,
        }
    }

    pub fn record_count(&self) -> usize {
        self.tokens.len() + self.revoked.len() + self.shares.len()
    }

    pub fn apply(&mut self, change: AccessChange, clock_ms: u64, wall_ms: u64) -> Result<()> {
        let current = ShareKey { expires_ms: clock_ms + 1, id: 0 };
        self.shares = self.shares.split_off(&current);
        match change {
            AccessChange::AddToken { hash, user, by } => {
                self.add_token(Token { hash, user, created_ms: Some(wall_ms) }, by)
            }
            AccessChange::RevokeTokens { hashes, first, by } => self.revoke(hashes, first, by),
            AccessChange::Share(share) => self.share(share),
            AccessChange::RevokeShares(keys) => {
                keys.iter().for_each(|key| drop(self.shares.remove(key)));
                Ok(())
            }
            AccessChange::Expire { date_ms } => {
                self.shares.retain(|_, share| !share.has_expired(clock_ms, date_ms));
                Ok(())
            }
        }
    }

    fn check(&self, token: Digest) -> Result<()> {
        ensure!(!self.revoked.contains(&token), Unauthenticated, "the token has been revoked");
        Ok(())
    }

    fn add_token(&mut self, token: Token, by: Digest) -> Result<()> {
        if self.tokens.contains_key(&token.hash) || self.revoked.contains(&token.hash) {
            return Ok(());
        }
        self.check(by)?;
        check_name(&token.user.name)?;
        ensure!(
            token.user.admin || token.user.name != FIRST_USER,
            Invalid,
            "{FIRST_USER} is the administrator's name; choose another, or add --admin"
        );
        ensure!(
            self.tokens.len() < limits::TOKENS,
            Invalid,
            "the cluster has {} tokens, which is the limit; revoke some",
            limits::TOKENS
        );
        self.tokens.insert(token.hash, Arc::new(token));
        self.stamp += 1;
        Ok(())
    }

    fn revoke(&mut self, hashes: BTreeSet<Digest>, first: Digest, by: Digest) -> Result<()> {
        if hashes.is_subset(&self.revoked) {
            return Ok(());
        }
        self.check(by)?;
        ensure!(
            self.tokens(first).any(|token| token.user.admin && !hashes.contains(&token.hash)),
            Conflict,
            "that would leave no administrator's token; \
             first make another with `halocline token create USER --admin`"
        );
        self.tokens.retain(|hash, _| !hashes.contains(hash));
        self.shares.retain(|_, share| !hashes.contains(&share.token));
        self.revoked.extend(hashes);
        self.stamp += 1;
        Ok(())
    }

    /// Revokes every token and share. The new stamp is above `floor`, since nodes may have seen any
    /// stamp up to that.
    pub fn revoke_all(&mut self, first: Digest, floor: u64) {
        self.revoked.extend(std::mem::take(&mut self.tokens).into_keys().chain([first]));
        self.shares.clear();
        self.stamp = self.stamp.max(floor) + 1;
    }

    fn tokens(&self, first: Digest) -> impl Iterator<Item = Arc<Token>> {
        let first = self.check(first).is_ok().then(|| Arc::new(Token::first(first)));
        first.into_iter().chain(self.tokens.values().cloned())
    }

    fn share(&mut self, share: Share) -> Result<()> {
        let request = Digest::of_value(&share.key);
        if self.shared.get(request).is_some() {
            return Ok(());
        }
        self.check(share.token)?;
        let most = limits::USER_URLS;
        let mut theirs = self.shares.values().filter(|it| it.user == share.user);
        ensure!(
            self.shares.len() < most || theirs.nth(most - 1).is_none(),
            Invalid,
            "{} has {most} URLs, which is the limit; end some with `halocline urls --revoke`",
            share.user
        );
        self.shared.insert(request, ());
        self.shares.insert(share.key, Arc::new(share));
        Ok(())
    }
}

impl State {
    pub(super) fn has_token(&self, user: &str) -> bool {
        self.access.tokens.values().any(|token| token.user.name == user)
    }

    pub(super) fn is_admin(&self, user: &str) -> bool {
        let mut tokens = self.access.tokens.values();
        user == FIRST_USER || tokens.any(|token| token.user.admin && token.user.name == user)
    }

    pub fn token_stamp(&self) -> u64 {
        self.access.stamp
    }

    /// Whether this share, or with no key any share, has expired and has yet to be removed.
    pub fn has_expired_share(&self, key: Option<ShareKey>, clock_ms: u64, date_ms: u64) -> bool {
        self.share_or_all(key).any(|share| share.has_expired(clock_ms, date_ms))
    }

    /// This share, or with no key every share, that has no date to end on.
    pub fn undated_shares(&self, key: Option<ShareKey>) -> Vec<ShareKey> {
        self.share_or_all(key).filter(|it| it.end_date_ms.is_none()).map(|it| it.key).collect()
    }

    fn share_or_all(&self, key: Option<ShareKey>) -> impl Iterator<Item = &Share> {
        let bound = key.map_or(Unbounded, Included);
        self.access.shares.range((bound, bound)).map(|(_, share)| &**share)
    }

    /// The tokens that have not been revoked. `first` is the hash of the first administrator's.
    pub fn tokens(&self, first: Digest) -> Vec<Token> {
        self.access.tokens(first).map(Arc::unwrap_or_clone).collect()
    }

    /// The shares on record that a filter picks, after this one. The caller must remove the expired
    /// ones first.
    pub fn shares_after(
        &self,
        filter: &ShareFilter,
        after: Option<ShareKey>,
    ) -> Result<impl Iterator<Item = Share>> {
        if let (Some(asker), Some(maker)) = (&filter.maker_or_owner, &filter.user) {
            ensure!(
                asker == maker || self.accounts.contains_key(asker),
                Denied,
                "another user's URLs need the token of the array's owner, or an administrator's"
            );
        }
        let later = self.access.shares.range((after.map_or(Unbounded, Excluded), Unbounded));
        let picked = later.filter(|(_, share)| filter.picks(share, self.owner_of_shared(share)));
        Ok(picked.map(|(_, share)| Share::clone(share)))
    }

    /// Whoever takes a purged name does not own the versions that it once had.
    fn owner_of_shared(&self, share: &Share) -> Option<&str> {
        let name = self.names.get(&share.name)?;
        name.readable.contains_key(&share.version).then_some(&name.owner)
    }

    /// A share's user and version. The caller must remove the share first if it has expired.
    pub fn shared(&self, key: ShareKey, clock_ms: u64) -> Result<(&str, &Version)> {
        let how = if key.expires_ms <= clock_ms { "expired" } else { "been revoked, or expired" };
        let ended = || error!(Gone, "this URL has {how}; get a new one with `halocline url`");
        let share = self.access.shares.get(&key).ok_or_else(ended)?;
        match self.open(&share.name, Some(share.version)) {
            Ok(version) if version.cells == share.cells => Ok((&share.user, version)),
            Err(error) if error.kind != ErrorKind::NotFound => Err(error),
            _ => Err(error!(Gone, "{}@{} has expired or been purged", share.name, share.version)),
        }
    }
}
