//! Lets many callers share one request to the leader, and still get a linearizable answer.
//!
//! A caller cannot use the reply to a request that was sent before the caller arrived, because a
//! write may have committed in between. So all the callers that arrive during one round trip wait,
//! and share the next.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use halocline_core::{ErrorKind, Result};
use parking_lot::Mutex;

pub(crate) struct Coalescer<K, V>(Mutex<BTreeMap<K, Arc<Flight<V>>>>);

struct Flight<V> {
    begun: AtomicU64,
    /// The latest answer, with the number of its round. The caller that asks holds this lock until
    /// it has the reply.
    answer: tokio::sync::Mutex<Option<(u64, Result<V>)>>,
}

impl<K, V> Default for Coalescer<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord + Clone, V: Clone> Coalescer<K, V> {
    /// Returns the answer of a round that began after this call did. `ask` runs only if no other
    /// caller has got such an answer.
    pub async fn share(&self, key: K, ask: impl Future<Output = Result<V>>) -> Result<V> {
        let new = || Arc::new(Flight { begun: AtomicU64::new(0), answer: None.into() });
        let _forget = Forget { coalescer: self, key: key.clone() };
        let flight = self.0.lock().entry(key).or_insert_with(new).clone();
        let too_early = flight.begun.load(SeqCst);
        let mut latest = flight.answer.lock().await;
        if let Some((_, answer)) = latest.as_ref().filter(|(round, _)| *round > too_early) {
            return answer.clone();
        }
        let round = flight.begun.fetch_add(1, SeqCst) + 1;
        let answer = ask.await;
        // A timeout is not shared, because the callers that came later still have time to try.
        if !matches!(&answer, Err(error) if error.kind == ErrorKind::Unavailable) {
            *latest = Some((round, answer.clone()));
        }
        answer
    }
}

/// Removes a question when its last caller leaves.
struct Forget<'a, K: Ord, V> {
    coalescer: &'a Coalescer<K, V>,
    key: K,
}

impl<K: Ord, V> Drop for Forget<'_, K, V> {
    fn drop(&mut self) {
        let mut flights = self.coalescer.0.lock();
        if flights.get(&self.key).is_some_and(|flight| Arc::strong_count(flight) == 1) {
            flights.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn those_who_come_during_a_round_share_the_next_and_leave_nothing() {
        let (coalescer, asked) = (Coalescer::default(), AtomicU64::new(0));
        let ask = || async {
            let round = asked.fetch_add(1, SeqCst);
            yield_now().await;
            Ok(round)
        };
        let answers = join_all((0..4).map(|_| coalescer.share("sst", ask()))).await;
        assert_eq!(answers, [0, 1, 1, 1].map(Ok));
        assert!(coalescer.0.lock().is_empty());
    }
}
