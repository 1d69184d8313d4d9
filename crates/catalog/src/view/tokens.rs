//! A node's copy of the tokens. It spares the leader from sending them each time, and is trusted
//! only for a request that came before the leader last confirmed it.

use std::collections::BTreeMap;

use halocline_core::Digest;
use parking_lot::Mutex;

use crate::{Token, User, raft::Position, wire::read::TokenUpdate};

pub(crate) struct Tokens(Mutex<Known>);

struct Known {
    stamp: u64,
    position: Option<Position>,
    tokens: BTreeMap<Digest, Token>,
}

impl Tokens {
    /// The tokens of a new cluster.
    pub fn new(first: Digest) -> Self {
        Self(Mutex::new(Known {
            stamp: 0,
            position: None,
            tokens: [(first, Token::first(first))].into(),
        }))
    }

    pub fn stamp(&self) -> u64 {
        self.0.lock().stamp
    }

    /// Where the catalog stood when the leader last confirmed this copy.
    pub fn position(&self) -> Option<Position> {
        self.0.lock().position
    }

    /// Takes in the leader's reply. A node asks once at a time, so this is the latest.
    pub fn update(&self, TokenUpdate { stamp, tokens, position }: TokenUpdate) {
        let mut known = self.0.lock();
        (known.stamp, known.position) = (stamp, position);
        if let Some(tokens) = tokens {
            known.tokens = tokens.into_iter().map(|token| (token.hash, token)).collect();
        }
    }

    pub fn user(&self, hash: Digest) -> Option<User> {
        self.0.lock().tokens.get(&hash).map(|token| token.user.clone())
    }

    pub fn all(&self) -> Vec<Token> {
        self.0.lock().tokens.values().cloned().collect()
    }
}
