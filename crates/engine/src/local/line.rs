//! Waiting for turns in an order of one's own, and not in that of arrival.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tokio::sync::watch;

/// Those who wait for one kind of turn. The lowest rank goes first, and equal ones go as they came.
///
/// Thousands may wait, so each is woken only when it becomes the first, or ceases to be.
#[derive(Default)]
pub struct Line<Rank> {
    /// Each is told whether it is the first.
    waiting: Mutex<BTreeMap<(Rank, u64), watch::Sender<bool>>>,
    arrivals: AtomicU64,
}

/// A position is taken until this is dropped.
struct Waiting<'a, Rank: Ord>(&'a Line<Rank>, (Rank, u64));

impl<Rank: Ord> Drop for Waiting<'_, Rank> {
    fn drop(&mut self) {
        self.0.change(|waiting| waiting.remove(&self.1));
    }
}

impl<Rank: Ord> Line<Rank> {
    /// Adds or removes one position.
    fn change<T>(&self, change: impl FnOnce(&mut BTreeMap<(Rank, u64), watch::Sender<bool>>) -> T) {
        let mut waiting = self.waiting.lock();
        change(&mut waiting);
        for (position, is_first) in waiting.values().zip([true, false]) {
            position
                .send_if_modified(|was_first| std::mem::replace(was_first, is_first) != is_first);
        }
    }
}

impl<Rank: Ord + Copy> Line<Rank> {
    /// Waits for a `turn`, and stands back whenever a lower rank wants one too.
    pub async fn wait<F: Future>(&self, rank: Rank, turn: impl Fn() -> F) -> F::Output {
        let position = (rank, self.arrivals.fetch_add(1, Relaxed));
        let (sender, mut news) = watch::channel(false);
        self.change(|waiting| waiting.insert(position, sender));
        let _waiting = Waiting(self, position);
        loop {
            drop(news.wait_for(|&is_first| is_first).await);
            tokio::select! {
                biased;
                turn = turn() => return turn,
                _ = news.wait_for(|&is_first| !is_first) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};

    use futures::future::try_join_all;
    use tokio::{sync::Semaphore, time::sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_line_is_served_in_order_and_wakes_each_only_a_few_times() {
        let shared = Arc::new((Line::default(), Semaphore::new(0), Mutex::new(Vec::new())));
        let wait = |rank: u64| {
            let shared = shared.clone();
            tokio::spawn(async move {
                let ((line, turns, served), mut polls) = (&*shared, 0);
                let mut waiting = pin!(line.wait(rank, || turns.acquire()));
                let _turn = poll_fn(|context| {
                    polls += 1;
                    waiting.as_mut().poll(context)
                })
                .await;
                served.lock().push(rank);
                polls
            })
        };
        let tasks = Vec::from_iter((0..500).rev().map(wait));
        sleep(Duration::from_secs(1)).await;
        shared.1.add_permits(1);
        let polls = try_join_all(tasks).await.unwrap();
        assert!(shared.2.lock().iter().copied().eq(0..500));
        assert!(polls.iter().all(|&polls| polls <= 4), "{polls:?}");
    }
}
