//! The order in which a node's bricks get their turns.
//!
//! Every node takes the first brick of each of its shards, then the second of each, and so on. A
//! brick's workers therefore come to it at about the same time, and can share its
//! reading. A brick that is not ready holds up no other.

use std::collections::BTreeMap;

use halocline_core::BrickId;
use parking_lot::Mutex;

use crate::local::Line;

/// How many of its shard's bricks come before a brick, and that shard's number.
type Position = (usize, u32);

#[derive(Default)]
pub struct Lineup {
    positions: Mutex<BTreeMap<BrickId, Position>>,
    line: Line<Position>,
}

impl Lineup {
    /// Notes the order of a shard's bricks.
    pub fn add(&self, shard: u32, bricks: &[BrickId]) {
        self.positions
            .lock()
            .extend(bricks.iter().copied().zip((0..).map(|before| (before, shard))));
    }

    fn position(&self, brick: BrickId) -> Option<Position> {
        self.positions.lock().get(&brick).copied()
    }

    /// Waits for a `turn`, and stands back whenever an earlier brick wants one too.
    pub async fn in_order<F: Future>(&self, brick: BrickId, turn: impl Fn() -> F) -> F::Output {
        let Some(position) = self.position(brick) else { return turn().await };
        self.line.wait(position, turn).await
    }

    /// The same in the order of the bricks' numbers.
    pub async fn by_number<F: Future>(&self, brick: BrickId, turn: impl Fn() -> F) -> F::Output {
        self.line.wait((brick.0 as usize, 0), turn).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::{join, join_all};
    use tokio::{sync::Semaphore, time::sleep};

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
}
