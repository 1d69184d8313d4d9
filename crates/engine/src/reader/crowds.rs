//! One answer for all of a node's clients that want the same cells at the same time.
//!
//! An answer that nobody else asks for while it is on its way is not kept, so ordinary reads cost nothing
//! more, and always see the disks as they are.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use halocline_core::{Digest, Result};
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::sleep};

use crate::local::Memory;

/// How long an answer that several readers have wanted is kept for further ones.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// None if the fetch failed.
type Fetched = Arc<OnceCell<Option<Vec<Bytes>>>>;

/// The answers that are on their way or kept, by the hashes of their names. Clones share them.
#[derive(Clone, Default)]
pub struct Crowds(Arc<Mutex<BTreeMap<Digest, Wanted>>>);

struct Wanted {
    fetched: Fetched,
    /// The readers that wait for it, and one more while it is kept.
    seats: usize,
}

/// An answer stays until all its seats have been dropped.
struct Seat {
    crowds: Crowds,
    name: Digest,
    fetched: Fetched,
}

impl Crowds {
    /// The answer with this name, by `fetch` unless another reader has it coming.
    pub async fn share(
        &self,
        name: Digest,
        memory: &Memory,
        fetch: impl Future<Output = Result<Vec<Bytes>>>,
    ) -> Result<Vec<Bytes>> {
        let (seat, mut fetch, mut own) = (self.seat(name), Some(fetch), None);
        let fetching =
            async { own.insert(fetch.take().expect("it is started once").await).clone().ok() };
        let shared = seat.fetched.get_or_init(|| fetching).await;
        match (own, shared) {
            (Some(Ok(answer)), _) => {
                seat.keep_if_crowded(&answer, memory);
                Ok(answer)
            }
            (Some(failure), _) => {
                seat.take_out();
                failure
            }
            (None, Some(answer)) => Ok(answer.clone()),
            // This reader may know of other replicas.
            (None, None) => fetch.expect("it has not been started").await,
        }
    }

    /// Has later readers fetch everything anew, since some tile may be wrong.
    pub fn forget(&self) {
        self.0.lock().clear();
    }

    fn seat(&self, name: Digest) -> Seat {
        let mut answers = self.0.lock();
        let wanted =
            answers.entry(name).or_insert_with(|| Wanted { fetched: Arc::default(), seats: 0 });
        wanted.seats += 1;
        Seat { crowds: self.clone(), name, fetched: wanted.fetched.clone() }
    }
}

impl Seat {
    /// Changes its answer's entry, unless that has been taken out. It is, once it has no seats.
    fn change<T>(&self, change: impl FnOnce(&mut usize) -> T) -> Option<T> {
        let mut answers = self.crowds.0.lock();
        let wanted =
            answers.get_mut(&self.name).filter(|it| Arc::ptr_eq(&it.fetched, &self.fetched))?;
        let result = change(&mut wanted.seats);
        if wanted.seats == 0 {
            answers.remove(&self.name);
        }
        Some(result)
    }

    fn take_out(&self) {
        self.change(|seats| *seats = 0);
    }

    fn keep_if_crowded(self, answer: &[Bytes], memory: &Memory) {
        let bytes = answer.iter().map(|it| (size_of_val(it) + it.len()) as u64).sum();
        let is_crowded = self.change(|seats| *seats > 1) == Some(true);
        let Some(room) = is_crowded.then(|| memory.spare_room(bytes)).flatten() else {
            return self.take_out();
        };
        tokio::spawn(async move {
            sleep(KEPT_FOR).await;
            self.take_out();
            drop(room);
        });
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.change(|seats| *seats -= 1);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use halocline_core::error;
    use tokio::time::timeout;

    use super::*;

    const TRIP: Duration = Duration::from_millis(10);

    struct Node {
        crowds: Crowds,
        memory: Memory,
        fetches: Cell<usize>,
    }

    impl Node {
        fn new() -> Self {
            Self { crowds: Crowds::default(), memory: Memory::new(64 << 20), fetches: 0.into() }
        }

        async fn read(&self, works: bool) -> bool {
            let fetch = async {
                self.fetches.update(|count| count + 1);
                sleep(TRIP).await;
                works.then(Vec::new).ok_or_else(|| error!(Unavailable, "no replica"))
            };
            self.crowds.share(Digest::default(), &self.memory, fetch).await.is_ok()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_answer_that_a_crowd_has_wanted_is_kept_and_not_for_long() {
        let node = Node::new();
        assert!(node.read(true).await && node.read(true).await);
        assert_eq!(node.fetches.take(), 2);
        for is_forgotten in [false, true] {
            join_all((0..100).map(|_| node.read(true))).await;
            node.read(true).await;
            assert_eq!(node.fetches.take(), 1);
            assert!(node.memory.unreserved() < 64 << 20);
            if is_forgotten {
                node.crowds.forget()
            } else {
                sleep(2 * KEPT_FOR).await
            }
            node.read(true).await;
            assert_eq!(node.fetches.take(), 1);
        }
        sleep(2 * KEPT_FOR).await;
        assert!(node.memory.unreserved() == 64 << 20 && node.crowds.0.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_that_fails_or_leaves_fails_no_other() {
        let node = Node::new();
        assert_eq!(
            join_all([false, true, true].map(|it| node.read(it))).await,
            [false, true, true]
        );
        let (left, stayed) = tokio::join!(timeout(TRIP / 2, node.read(true)), node.read(true));
        assert!(left.is_err() && stayed && node.crowds.0.lock().is_empty());
    }
}
