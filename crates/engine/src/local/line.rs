//! Waiting for turns in an order of one's own, and not in that of arrival.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use tokio::sync::watch;

/// Those who wait for one kind of turn. The lowest rank goes first, and equal ones go as they came.
#[derive(Default)]
pub struct Line<Rank> {
    waiting: watch::Sender<BTreeSet<(Rank, u64)>>,
    arrivals: AtomicU64,
}

/// A place is taken until this is dropped.
struct Waiting<'a, Rank: Ord>(&'a Line<Rank>, (Rank, u64));

impl<Rank: Ord> Drop for Waiting<'_, Rank> {
    fn drop(&mut self) {
        self.0.waiting.send_if_modified(|waiting| waiting.remove(&self.1));
    }
}

impl<Rank: Ord + Copy> Line<Rank> {
    /// Waits for a `turn`, and stands back whenever a lower rank wants one too.
    pub async fn wait<F: Future>(&self, rank: Rank, turn: impl Fn() -> F) -> F::Output {
        let place = (rank, self.arrivals.fetch_add(1, Relaxed));
        self.waiting.send_if_modified(|waiting| waiting.insert(place));
        let (_waiting, mut news) = (Waiting(self, place), self.waiting.subscribe());
        let is_first = |waiting: &BTreeSet<_>| waiting.first().is_none_or(|&it| it >= place);
        loop {
            drop(news.wait_for(is_first).await);
            tokio::select! {
                biased;
                turn = turn() => return turn,
                _ = news.wait_for(|waiting| !is_first(waiting)) => {}
            }
        }
    }
}
