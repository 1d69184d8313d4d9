//! A node's copy of the tokens. It spares the leader from sending them each time, and is trusted
//! only for a request that came before the leader last confirmed it.

use std::collections::BTreeMap;

use halocline_core::Digest;
use parking_lot::Mutex;

use crate::{Token, User, wire::read::TokenUpdate};

pub(crate) struct Tokens(Mutex<Known>);

struct Known {
    stamp: u64,
    tokens: BTreeMap<Digest, Token>,
}

impl Tokens {
    /// The tokens of a new cluster.
    pub fn new(first: Digest) -> Self {
        Self(Mutex::new(Known { stamp: 0, tokens: [(first, Token::first(first))].into() }))
    }

    pub fn stamp(&self) -> u64 {
        self.0.lock().stamp
    }

    /// Takes in the leader's reply. A node asks once at a time, so this is the latest.
    pub fn update(&self, TokenUpdate { stamp, tokens }: TokenUpdate) {
        if let Some(tokens) = tokens {
            let tokens = tokens.into_iter().map(|token| (token.hash, token)).collect();
            *self.0.lock() = Known { stamp, tokens };
        }
    }

    pub fn user(&self, hash: Digest) -> Option<User> {
        self.0.lock().tokens.get(&hash).map(|token| token.user.clone())
    }

    pub fn all(&self) -> Vec<Token> {
        self.0.lock().tokens.values().cloned().collect()
    }
}
