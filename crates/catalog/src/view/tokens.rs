//! A node's copy of the tokens, and the lease under which the node may trust that copy.
//!
//! Each heartbeat renews the lease, so checking a token usually costs no request. A revocation
//! waits until every earlier lease has run out, so even a node that is cut off stops accepting the
//! token in time.

use std::collections::BTreeMap;

use halocline_core::Digest;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Token, User, timeouts};

pub(crate) struct Tokens(Mutex<Known>);

struct Known {
    stamp: u64,
    tokens: BTreeMap<Digest, Token>,
    /// When this node sent the latest request whose reply confirmed `stamp`.
    confirmed: Option<Instant>,
    /// The newest stamp that has been heard of.
    newest: u64,
}

impl Tokens {
    /// The tokens of a new cluster.
    pub fn new(first: Digest) -> Self {
        let tokens = [(first, Token::first(first))].into();
        Self(Mutex::new(Known { stamp: 0, tokens, confirmed: None, newest: 0 }))
    }

    pub fn stamp(&self) -> u64 {
        self.0.lock().stamp
    }

    /// Takes in the leader's reply to a request that was sent at `asked`.
    pub fn hear(&self, asked: Instant, stamp: u64, tokens: Option<Vec<Token>>) {
        let mut known = self.0.lock();
        known.newest = known.newest.max(stamp);
        if let Some(tokens) = tokens.filter(|_| stamp > known.stamp) {
            known.tokens = tokens.into_iter().map(|token| (token.hash, token)).collect();
            known.stamp = stamp;
        }
        if stamp == known.stamp {
            known.confirmed = known.confirmed.max(Some(asked));
        }
    }

    /// A token's holder, if this copy has it and the lease holds.
    pub fn leased(&self, hash: Digest) -> Option<User> {
        let known = self.0.lock();
        let holds = known.confirmed.is_some_and(|asked| asked.elapsed() < timeouts::TOKEN_LEASE);
        known.user(hash).filter(|_| holds && known.stamp == known.newest)
    }

    /// A token's user, even if the lease has run out, unless this copy is known to be out of date.
    pub fn undisputed(&self, hash: Digest) -> Option<User> {
        let known = self.0.lock();
        known.user(hash).filter(|_| known.stamp == known.newest)
    }

    /// A token's holder, however old this copy is.
    pub fn user(&self, hash: Digest) -> Option<User> {
        self.0.lock().user(hash)
    }

    pub fn all(&self) -> Vec<Token> {
        self.0.lock().tokens.values().cloned().collect()
    }
}

impl Known {
    fn user(&self, hash: Digest) -> Option<User> {
        self.tokens.get(&hash).map(|token| token.user.clone())
    }
}
