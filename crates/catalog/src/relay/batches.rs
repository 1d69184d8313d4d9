//! A relay's reads, which go to the leader one batch at a time.
//!
//! A read joins only a batch that has yet to be sent, and the leader answers a batch only after the
//! voters have confirmed that it leads. So a reply reflects every write that was acknowledged before
//! its read began, however long the relay was paused in between.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use halocline_core::{Digest, limits};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::{
    codec::{decode, encode},
    link::Link,
    view::Cache,
    wire::{
        LeaderRequest, Refusal,
        read::{self, Consistency, Query, Read},
    },
};

const MOST_IN_A_BATCH: usize = 512;
/// Room for every shard of forty arrays that are spread over 1,000 nodes.
const LOCATION_BYTES: usize = 8 << 20;

type Answer = Result<Bytes, Refusal>;

pub(super) struct Batches {
    /// The reads that have come since the last batch was made, by the hashes of their queries.
    arrivals: Mutex<BTreeMap<Digest, Question>>,
    has_arrivals: Notify,
    immutable: Cache<Bytes>,
    locations: Cache<Bytes>,
}

struct Question {
    query: Bytes,
    consistency: Consistency,
    askers: Vec<oneshot::Sender<Answer>>,
}

impl Question {
    fn settle(&mut self, answer: &Answer) {
        self.askers.drain(..).for_each(|asker| drop(asker.send(answer.clone())));
    }
}

impl Batches {
    pub fn new() -> Self {
        Self {
            arrivals: Mutex::default(),
            has_arrivals: Notify::new(),
            immutable: Cache::new(Consistency::Immutable, limits::LABEL_BYTES),
            locations: Cache::new(read::LocateRecent::CONSISTENCY, LOCATION_BYTES),
        }
    }

    pub async fn read(&self, query: Query) -> Answer {
        let (consistency, query) = (query.consistency(), encode(&query));
        let (key, (asker, answer)) = (Digest::of(&query), oneshot::channel());
        if let Some(reply) = self.cached(consistency, key) {
            return Ok(reply);
        }
        let question = Question { query, consistency, askers: Vec::new() };
        self.arrivals.lock().entry(key).or_insert(question).askers.push(asker);
        self.has_arrivals.notify_one();
        answer.await.unwrap_or_else(|_| Err(Refusal::retry("its relay is stopping")))
    }

    pub async fn run(&self, link: &Link) {
        // The leader answers as many as its link has room for, and the rest go first the next time.
        let mut open = VecDeque::new();
        loop {
            open.extend(std::mem::take(&mut *self.arrivals.lock()));
            open.retain_mut(|(key, question)| {
                if let Some(reply) = self.cached(question.consistency, *key) {
                    question.settle(&Ok(reply));
                }
                question.askers.iter().any(|asker| !asker.is_closed())
            });
            if open.is_empty() {
                self.has_arrivals.notified().await;
                continue;
            }
            let batch = open.iter().take(MOST_IN_A_BATCH).map(|(_, it)| it.query.clone()).collect();
            let reply = link.forward(link.me.clone(), LeaderRequest::Reads(batch)).await;
            let answers = reply.and_then(|reply| Ok(decode::<Vec<Answer>>(&reply)?));
            for answer in answers.unwrap_or_else(|refusal| vec![Err(refusal); open.len()]) {
                let Some((key, mut question)) = open.pop_front() else { break };
                if let (Some(cache), Ok(reply)) = (self.cache(question.consistency), &answer) {
                    cache.insert(key, reply.clone(), size_of::<Question>() + reply.len());
                }
                question.settle(&answer);
            }
        }
    }

    fn cached(&self, consistency: Consistency, key: Digest) -> Option<Bytes> {
        self.cache(consistency)?.get(key)
    }

    fn cache(&self, consistency: Consistency) -> Option<&Cache<Bytes>> {
        match consistency {
            Consistency::Linearizable => None,
            Consistency::Immutable => Some(&self.immutable),
            Consistency::Stale(_) => Some(&self.locations),
        }
    }
}
