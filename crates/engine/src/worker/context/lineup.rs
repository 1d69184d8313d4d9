//! The order in which a node's bricks get their turns.
//!
//! Every node takes the first brick of each of its shards, then the second of each, and so on. A
//! brick's voters therefore come to it at about the same time, and can share its
//! reading. A brick that is not ready holds up no other.
//!
//! The exception is a task that the coordinator has *set aside*, since another node is making its
//! shard too. It waits until the node has finished the rest.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::BrickId;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::local::Line;

/// How many of its shard's bricks come before a brick, and that shard's number.
type Place = (usize, u32);

#[derive(Default)]
pub struct Lineup {
    places: Mutex<BTreeMap<BrickId, Place>>,
    line: Line<Place>,
}

impl Lineup {
    /// Notes the order of a shard's bricks.
    pub fn add(&self, shard: u32, bricks: &[BrickId]) {
        self.places.lock().extend(bricks.iter().copied().zip((0..).map(|before| (before, shard))));
    }

    fn place(&self, brick: BrickId) -> Option<Place> {
        self.places.lock().get(&brick).copied()
    }

    /// Waits for a `turn`, and stands back whenever an earlier brick wants one too.
    pub async fn in_order<F: Future>(&self, brick: BrickId, turn: impl Fn() -> F) -> F::Output {
        let Some(place) = self.place(brick) else { return turn().await };
        self.line.wait(place, turn).await
    }

    /// The same in the order of the bricks' numbers.
    pub async fn by_number<F: Future>(&self, brick: BrickId, turn: impl Fn() -> F) -> F::Output {
        self.line.wait((brick.0 as usize, 0), turn).await
    }
}

/// Which of a node's tasks may be under way.
#[derive(Default)]
pub struct TaskOrder(watch::Sender<Tasks>);

#[derive(Default)]
struct Tasks {
    /// Those whose source is on this node. A borrowed one leaves the disk and the cores mostly idle.
    open: BTreeSet<u32>,
    set_aside: BTreeSet<u32>,
}

impl Tasks {
    fn must_wait(&self, shard: u32) -> bool {
        self.set_aside.contains(&shard) && !self.open.is_subset(&self.set_aside)
    }
}

/// A task is open until this is dropped.
struct Open<'a>(&'a TaskOrder, u32);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|tasks| _ = tasks.open.remove(&self.1));
    }
}

impl TaskOrder {
    pub fn set_aside(&self, shards: BTreeSet<u32>) {
        self.0.send_if_modified(|it| std::mem::replace(&mut it.set_aside, shards) != it.set_aside);
    }

    /// Does a shard's task. A try is dropped if the task must wait, and another is made afterwards.
    pub async fn in_turn<F: Future>(
        &self,
        shard: u32,
        is_borrowed: bool,
        try_once: impl Fn() -> F,
    ) -> F::Output {
        self.0.send_modify(|tasks| tasks.open.extend((!is_borrowed).then_some(shard)));
        let (_open, mut tasks) = (Open(self, shard), self.0.subscribe());
        loop {
            drop(tasks.wait_for(|tasks| !tasks.must_wait(shard)).await);
            tokio::select! {
                biased;
                done = try_once() => return done,
                _ = tasks.wait_for(|tasks| tasks.must_wait(shard)) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::{join, join_all};
    use tokio::{
        sync::Semaphore,
        time::{Instant, sleep},
    };

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn shards_advance_together_and_an_absent_brick_holds_up_no_other() {
        let (lineup, turns, served) = (Lineup::default(), Semaphore::new(0), Mutex::new(vec![]));
        lineup.add(0, &[4, 2, 0].map(BrickId));
        lineup.add(1, &[5, 3, 1].map(BrickId));
        let serve = async |brick| {
            let _turn = lineup.in_order(BrickId(brick), || turns.acquire()).await;
            served.lock().push(brick);
        };
        let open = async {
            sleep(Duration::from_secs(1)).await;
            turns.add_permits(1);
        };
        join(join_all([0, 1, 2, 3, 5].map(&serve)), open).await;
        assert_eq!(*served.lock(), [5, 2, 3, 0, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_task_that_is_set_aside_starts_again_once_the_nodes_own_have_ended() {
        let (order, start) = (TaskOrder::default(), Instant::now());
        let task = async |shard, seconds| {
            order.in_turn(shard, shard == 3, || sleep(Duration::from_secs(seconds))).await;
            start.elapsed().as_secs()
        };
        let relieve = async {
            sleep(Duration::from_secs(1)).await;
            order.set_aside([1].into());
        };
        let (ends, ()) =
            join(join_all([task(0, 5), task(1, 2), task(2, 3), task(3, 9)]), relieve).await;
        assert_eq!(ends, [5, 7, 3, 9]);
    }
}
