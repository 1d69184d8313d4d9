//! The answers to the latest requests, so that a repeat gets the same one.

use std::collections::{BTreeMap, VecDeque};

use halocline_core::Digest;
use serde::{Deserialize, Serialize};

use super::HISTORY;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Recent<T> {
    answers: BTreeMap<Digest, T>,
    oldest_first: VecDeque<Digest>,
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self { answers: BTreeMap::new(), oldest_first: VecDeque::new() }
    }
}

impl<T> Recent<T> {
    pub fn get(&self, request: Digest) -> Option<&T> {
        self.answers.get(&request)
    }

    pub fn is_empty(&self) -> bool {
        self.answers.is_empty()
    }

    pub fn answers_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.answers.values_mut()
    }

    pub fn insert(&mut self, request: Digest, answer: T) {
        self.answers.insert(request, answer);
        self.oldest_first.push_back(request);
        if let Some(oldest) = self.oldest_first.pop_front_if(|_| self.answers.len() > HISTORY) {
            self.answers.remove(&oldest);
        }
    }
}
