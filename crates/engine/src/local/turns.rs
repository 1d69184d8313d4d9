//! Taking long work through the cores, a turn at a time.
//!
//! Ending a turn wakes two threads, which in a virtual machine costs as much as a tile. So while no other
//! job wants the core, the work asks for its next reads and starts its writes without leaving it.

use std::{
    future::poll_fn,
    task::{Context, Poll, Waker},
    time::Duration,
};

use halocline_core::Result;
use halocline_platform::Account;
use tokio::{runtime::Handle, time::Instant};

use super::LocalNode;

/// The job's other passes, and its end, wait no longer than this.
const LONGEST_TURN: Duration = Duration::from_millis(10);

pub(super) trait Work: Send + 'static {
    /// Starts the reads and writes that are due, and waits for any that the next step needs.
    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>>;

    /// Whether it must be polled before its next step.
    fn is_blocked(&mut self) -> bool {
        false
    }

    /// Does about one tile's work, and says whether any is left.
    fn advance(&mut self) -> Result<bool>;
}

impl LocalNode {
    /// Takes some work to its end. A turn can end after each `few` steps.
    pub(super) async fn in_turns<W: Work>(
        &self,
        account: &Account,
        few: usize,
        mut work: W,
    ) -> Result<W> {
        let mut has_more = true;
        while has_more {
            poll_fn(|context| work.poll_ready(context)).await?;
            let (workers, share) = (self.platform.workers.clone(), account.share);
            let runtime = Handle::current();
            let turn = self.store.step(account, move || -> Result<_> {
                let (_entered, start) = (runtime.enter(), Instant::now());
                while steps(&mut work, few)? {
                    let is_over = workers.is_core_wanted(share) || start.elapsed() > LONGEST_TURN;
                    let context = &mut Context::from_waker(Waker::noop());
                    if is_over || work.poll_ready(context)?.is_pending() {
                        return Ok((work, true));
                    }
                }
                Ok((work, false))
            });
            (work, has_more) = turn.await?;
        }
        Ok(work)
    }
}

/// Takes up to so many steps, and says whether any work is left.
fn steps(work: &mut impl Work, count: usize) -> Result<bool> {
    for _ in 0..count {
        if work.is_blocked() {
            break;
        } else if !work.advance()? {
            return Ok(false);
        }
    }
    Ok(true)
}
