//! The passes over bricks that a node owes to a stage's reductions, and their order.
//!
//! Each total needs three votes, so a slow replica would hold up all its bricks. Nodes take their
//! passes in the order of the bricks, and report how long the rest will take. While the coordinator
//! says that one is *late*, each author that comes to one of its bricks has a spare borrow that. The
//! late node meanwhile works from the other end, so that no pass is made twice until they meet. It
//! drops none, so a wrong forecast or a slow link costs no time.

use std::{collections::BTreeSet, time::Duration};

use halocline_core::{BrickId, NodeId};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit, watch},
    time::Instant,
};

use crate::{
    local::{Line, LocalNode, Peers},
    wire::Passes,
};

/// A pass's time is taken over about this part of those so far, or at least this many.
const PART_REMEMBERED: f64 = 1.0 / 3.0;
const FEWEST_REMEMBERED: f64 = 32.0;

pub struct Backlog {
    me: NodeId,
    late: watch::Sender<BTreeSet<NodeId>>,
    /// To these, the late nodes are slow too.
    pub peers: Peers,
    /// For the passes over this node's own bricks, and for those that mostly wait for its link.
    queues: [(Line<u64>, Semaphore); 2],
    pace: Mutex<Pace>,
}

/// It counts only passes over this node's own bricks.
struct Pace {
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
        let (late, news) = watch::channel(BTreeSet::new());
        Self {
            me: local.me().id,
            late,
            peers: local.peers.avoiding(news),
            queues: [(); 2].map(|()| (Line::default(), Semaphore::new(turns))),
            pace: Pace { owed: 0, done: 0, recent: (0.0, 0.0), updated: Instant::now() }.into(),
        }
    }

    /// See [`Outlook::late`](crate::wire::Outlook::late).
    pub fn note_late(&self, late: &BTreeSet<NodeId>) {
        self.late.send_if_modified(|known| std::mem::replace(known, late.clone()) != *late);
    }

    pub fn is_late(&self, node: NodeId) -> bool {
        self.late.borrow().contains(&node)
    }

    pub fn owe(&self, brick: BrickId, is_borrowed: bool) -> Owed<'_> {
        self.pace.lock().update().owed += u64::from(!is_borrowed);
        Owed { backlog: self, brick, is_borrowed }
    }

    /// See [`Report::backlog`](crate::wire::Report::backlog).
    pub fn passes(&self) -> Option<Passes> {
        let mut pace = self.pace.lock();
        let &mut Pace { owed, done, recent: (passes, seconds), .. } = pace.update();
        // Those that are under way count as one.
        let interval = Duration::from_secs_f64(seconds / (passes + 1.0));
        (owed + done > 0).then_some(Passes { owed, done, interval })
    }
}

impl Pace {
    fn update(&mut self) -> &mut Self {
        let since = std::mem::replace(&mut self.updated, Instant::now());
        self.recent.1 += if self.owed > 0 { since.elapsed().as_secs_f64() } else { 0.0 };
        self
    }
}

impl Owed<'_> {
    /// Waits for the pass's turn.
    pub async fn turn(&self) -> SemaphorePermit<'_> {
        let Backlog { me, late, queues, .. } = self.backlog;
        let ((line, turns), mut late) = (&queues[usize::from(self.is_borrowed)], late.subscribe());
        loop {
            let is_late = late.borrow().contains(me);
            let rank = if is_late { u64::MAX - self.brick.0 } else { self.brick.0 };
            tokio::select! {
                biased;
                _ = late.wait_for(|late| late.contains(me) != is_late) => {}
                turn = line.wait(rank, || turns.acquire()) => return turn.expect("it is never closed"),
            }
        }
    }

    /// Notes that the pass has been made.
    pub fn pay(&self) {
        if !self.is_borrowed {
            let mut pace = self.backlog.pace.lock();
            let Pace { done, recent: (passes, seconds), .. } = pace.update();
            let kept = 1.0 - 1.0 / (PART_REMEMBERED * *done as f64).max(FEWEST_REMEMBERED);
            (*done, *passes, *seconds) = (*done + 1, *passes * kept + 1.0, *seconds * kept);
        }
    }
}

impl Drop for Owed<'_> {
    fn drop(&mut self) {
        self.backlog.pace.lock().update().owed -= u64::from(!self.is_borrowed);
    }
}
