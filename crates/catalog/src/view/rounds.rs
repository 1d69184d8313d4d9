//! Lets many callers share one question to the leader, and still get a linearizable answer.
//!
//! A caller cannot use an answer that was asked for before it came, since a commit may lie between
//! the two. So those who come during one round all share the next.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use halocline_core::{ErrorKind, Result};
use parking_lot::Mutex;

pub(crate) struct Rounds<K, V>(Mutex<BTreeMap<K, Arc<Question<V>>>>);

struct Question<V> {
    begun: AtomicU64,
    /// The latest answer, and its round. Whoever asks holds the lock meanwhile.
    answer: tokio::sync::Mutex<Option<(u64, Result<V>)>>,
}

impl<K, V> Default for Rounds<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord + Clone, V: Clone> Rounds<K, V> {
    /// The answer of a round that began after this call did. `ask` runs only if there is none.
    pub async fn share(&self, key: K, ask: impl Future<Output = Result<V>>) -> Result<V> {
        let new = || Arc::new(Question { begun: AtomicU64::new(0), answer: None.into() });
        let _forget = Forget { rounds: self, key: key.clone() };
        let question = self.0.lock().entry(key).or_insert_with(new).clone();
        let too_early = question.begun.load(SeqCst);
        let mut latest = question.answer.lock().await;
        if let Some((_, answer)) = latest.as_ref().filter(|(round, _)| *round > too_early) {
            return answer.clone();
        }
        let round = question.begun.fetch_add(1, SeqCst) + 1;
        let answer = ask.await;
        // Those who came later have patience left.
        if !matches!(&answer, Err(error) if error.kind == ErrorKind::Unavailable) {
            *latest = Some((round, answer.clone()));
        }
        answer
    }
}

/// Removes a question when its last caller leaves.
struct Forget<'a, K: Ord, V> {
    rounds: &'a Rounds<K, V>,
    key: K,
}

impl<K: Ord, V> Drop for Forget<'_, K, V> {
    fn drop(&mut self) {
        let mut questions = self.rounds.0.lock();
        if questions.get(&self.key).is_some_and(|question| Arc::strong_count(question) == 1) {
            questions.remove(&self.key);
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
        let (rounds, asked) = (Rounds::default(), AtomicU64::new(0));
        let ask = || async {
            let round = asked.fetch_add(1, SeqCst);
            yield_now().await;
            Ok(round)
        };
        let answers = join_all((0..4).map(|_| rounds.share("sst", ask()))).await;
        assert_eq!(answers, [0, 1, 1, 1].map(Ok));
        assert!(rounds.0.lock().is_empty());
    }
}
