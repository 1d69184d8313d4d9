//! The passes over bricks that a node owes to a stage's reductions, and their order.
//!
//! Each total needs three votes, so a slow replica would hold up all its bricks. Nodes take their
//! passes in the order of the bricks, and report how long the rest will take. The coordinator says which
//! are *late*, and with what part of their bricks. Each author that comes to one of those has a spare
//! borrow it. The late node leaves them to the end, and then takes them from the back, so that no pass
//! is made twice until they meet. It drops none, so a wrong forecast or a slow link costs no time.

use std::time::Duration;

use futures::FutureExt;
use halocline_core::{BrickId, Digest, NodeId};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit, watch},
    time::{Instant, timeout},
};

use crate::{
    local::{Line, LocalNode, Peers},
    timeouts,
    wire::{Late, Passes},
};

/// A pass's time is taken over about this part of those so far, or at least this many.
const PART_REMEMBERED: f64 = 1.0 / 3.0;
const FEWEST_REMEMBERED: f64 = 32.0;
/// The spares that borrow for one author at once, which fill its link. A late node has only a few
/// partners, and any more would queue at those until they were late too.
const SPARES_AT_ONCE: usize = 2;

pub struct Backlog {
    me: NodeId,
    late: watch::Sender<Late>,
    /// To these, a node that is merely slow is not. A pass costs too much to move unless it is late.
    peers: Peers,
    /// Each [`Queue`], for the passes over this node's own bricks and for those that mostly wait for its link.
    queues: [[(Line<u64>, Semaphore); 2]; 2],
    /// The passes whose bricks are to be loaded first.
    loading: Line<u64>,
    lending: Semaphore,
    throughput: Mutex<Throughput>,
}

/// What a pass waits for.
#[derive(Clone, Copy)]
pub enum Queue {
    /// To open its brick, which as many have done as are running.
    Opening,
    Running,
}

/// It counts only passes over this node's own bricks.
struct Throughput {
    owed: u64,
    done: u64,
    /// Sums that fade, of the passes that have ended and of the seconds for which any was owed.
    recent: (f64, f64),
    updated: Instant,
}

/// A pass is owed until this is dropped.
pub struct Owed<'a> {
    backlog: &'a Backlog,
    brick: BrickId,
    is_borrowed: bool,
}

impl Backlog {
    /// It lets so many passes of each kind run at once.
    pub fn new(local: &LocalNode, turns: usize) -> Self {
        Self {
            me: local.me().id,
            late: watch::Sender::default(),
            peers: local.peers.patient(),
            queues: [2 * turns, turns]
                .map(|turns| [(); 2].map(|()| (Line::default(), Semaphore::new(turns)))),
            loading: Line::default(),
            lending: Semaphore::new(SPARES_AT_ONCE),
            throughput: Throughput {
                owed: 0,
                done: 0,
                recent: (0.0, 0.0),
                updated: Instant::now(),
            }
            .into(),
        }
    }

    /// See [`Outlook::late`](crate::wire::Outlook::late).
    pub fn note_late(&self, late: &Late) {
        self.late.send_if_modified(|known| std::mem::replace(known, late.clone()) != *late);
    }

    pub fn is_late(&self, node: NodeId) -> bool {
        self.late.borrow().contains_key(&node)
    }

    /// To these, the nodes that are late with a brick are slow.
    pub fn peers(&self, brick: BrickId) -> Peers {
        self.peers.avoiding(self.late.subscribe(), draw(brick))
    }

    /// Waits for a turn at having a spare borrow from this node. While it is late itself, those come rarely.
    pub async fn lending_turn(&self) -> SemaphorePermit<'_> {
        let turn = self.lending.acquire().await.expect("turns are never closed");
        let mut late = self.late.subscribe();
        let catching_up = late.wait_for(|late| !late.contains_key(&self.me)).map(drop);
        drop(timeout(timeouts::SLOW_READ, catching_up).await);
        turn
    }

    pub fn owe(&self, brick: BrickId, is_borrowed: bool) -> Owed<'_> {
        self.throughput.lock().update().owed += u64::from(!is_borrowed);
        Owed { backlog: self, brick, is_borrowed }
    }

    /// See [`Report::backlog`](crate::wire::Report::backlog).
    pub fn passes(&self) -> Option<Passes> {
        let mut throughput = self.throughput.lock();
        let &mut Throughput { owed, done, recent: (passes, seconds), .. } = throughput.update();
        // Those that are under way count as one.
        let interval = Duration::from_secs_f64(seconds / (passes + 1.0));
        (owed + done > 0).then_some(Passes { owed, done, interval })
    }
}

fn draw(brick: BrickId) -> u8 {
    Digest::of_value(&brick).0[0]
}

impl Throughput {
    fn update(&mut self) -> &mut Self {
        let since = std::mem::replace(&mut self.updated, Instant::now());
        self.recent.1 += if self.owed > 0 { since.elapsed().as_secs_f64() } else { 0.0 };
        self
    }
}

impl Owed<'_> {
    /// Waits for the pass's turn.
    pub async fn turn(&self, queue: Queue) -> SemaphorePermit<'_> {
        let (line, turns) = &self.backlog.queues[queue as usize][usize::from(self.is_borrowed)];
        self.in_line(line, turns).await
    }

    /// Waits for one of the node's `turns` at loading.
    pub async fn load_turn<'a>(&self, turns: &'a Semaphore) -> SemaphorePermit<'a> {
        self.in_line(&self.backlog.loading, turns).await
    }

    async fn in_line<'a>(&self, line: &Line<u64>, turns: &'a Semaphore) -> SemaphorePermit<'a> {
        let (me, draw, mut late) =
            (&self.backlog.me, draw(self.brick), self.backlog.late.subscribe());
        let wait = |rank| line.wait(rank, || turns.acquire());
        let turn = tokio::select! {
            biased;
            () = late.wait_for(|late| late.get(me) >= Some(&draw)).map(drop) => None,
            turn = wait(self.brick.0) => Some(turn),
        };
        // It stays at the back whatever is said later, since a spare may have begun it.
        let turn = match turn {
            Some(turn) => turn,
            None => wait(u64::MAX - self.brick.0).await,
        };
        turn.expect("turns are never closed")
    }

    /// Notes that the pass has been made.
    pub fn pay(&self) {
        if !self.is_borrowed {
            let mut throughput = self.backlog.throughput.lock();
            let Throughput { done, recent: (passes, seconds), .. } = throughput.update();
            let kept = 1.0 - 1.0 / (PART_REMEMBERED * *done as f64).max(FEWEST_REMEMBERED);
            (*done, *passes, *seconds) = (*done + 1, *passes * kept + 1.0, *seconds * kept);
        }
    }
}

impl Drop for Owed<'_> {
    fn drop(&mut self) {
        self.backlog.throughput.lock().update().owed -= u64::from(!self.is_borrowed);
    }
}
