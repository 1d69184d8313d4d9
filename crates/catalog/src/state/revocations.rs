//! What the latest requests to revoke or to share have picked.
//!
//! A repeated request would find nothing left to end, and a late one would end what has been made
//! since, or make anew a share that has been revoked. So each is held to its first pick.

use std::collections::VecDeque;

use halocline_core::{Digest, Result};
use serde::{Deserialize, Serialize};

use super::{Applied, HISTORY, State, Write};
use crate::Revocation;

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Revocations(VecDeque<Pick>);

/// Notes what a request is about to revoke or to share. The reply is what it picked the first time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pick {
    pub request: Digest,
    pub picked: Revocation,
}

impl Pick {
    fn entries(&self) -> usize {
        1 + self.picked.tokens.len() + self.picked.shares.len()
    }
}

impl Write for Pick {
    type Reply = Revocation;

    fn apply(self, state: &mut State, _: u64) -> Result<Revocation> {
        let picks = &mut state.access.revocations.0;
        if let Some(first) = picks.iter().find(|it| it.request == self.request) {
            return Ok(first.picked.clone());
        }
        let mut entries: usize = picks.iter().chain([&self]).map(Pick::entries).sum();
        while let Some(oldest) = picks.pop_front_if(|_| entries > HISTORY) {
            entries -= oldest.entries();
        }
        picks.push_back(self.clone());
        Ok(self.picked)
    }
}

impl From<Revocation> for Applied {
    fn from(picked: Revocation) -> Self {
        Self::Revocation(picked)
    }
}
