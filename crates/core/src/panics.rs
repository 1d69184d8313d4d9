//! Which panics stop a node, and which fail only a request or a job.
//!
//! A node aborts on a panic, since the cluster survives a dead node better than a half-alive one.
//! But work is deterministic, and is tried again elsewhere, so a panic that a request causes would
//! stop one node after another. Such work is therefore *contained*: its panic unwinds, and becomes
//! an `Internal` error, which nobody retries.
//!
//! That is sound because locks do not poison, memory and drafts are released on drop, and what the
//! work had made is thrown away. A spawned task is not contained unless it asks to be.

use std::{
    any::Any,
    cell::Cell,
    future::poll_fn,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::pin,
    task::Poll,
};

use crate::{Result, error};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
    static CAUGHT: Cell<u64> = const { Cell::new(0) };
}

/// Whether a panic on this thread would become an error, if it were left to unwind.
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}

/// How many panics [`contain`] has caught on this thread since this was last called. The simulator
/// fails on them, since each is a bug.
pub fn take_count() -> u64 {
    CAUGHT.take()
}

fn marked<T>(is_contained: bool, work: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_CONTAINED.set(self.0);
        }
    }
    let _outer = Restore(IS_CONTAINED.replace(is_contained));
    work()
}

fn text(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or_else(|| panic.downcast_ref().copied()).unwrap_or("a panic").into()
}

/// Runs work that changes no shared state, and gives its panic's text.
pub fn survive<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(|| marked(true, work))).map_err(|panic| text(&*panic))
}

/// Runs a step of a request or of a job. Its panic becomes an `Internal` error.
pub fn contain_step<T>(work: impl FnOnce() -> T) -> Result<T> {
    survive(work).map_err(|cause| {
        CAUGHT.set(CAUGHT.get() + 1);
        error!(Internal, "this has met a bug in Halocline, so please report it: {cause}")
    })
}

/// The same for a future.
pub async fn contain<T>(work: impl Future<Output = T>) -> Result<T> {
    let mut work = pin!(work);
    poll_fn(|context| match contain_step(|| work.as_mut().poll(context)) {
        Ok(polled) => polled.map(Ok),
        Err(bug) => Poll::Ready(Err(bug)),
    })
    .await
}

/// Runs a future whose panic must stop the node, even if its caller is contained.
pub async fn vital<T>(work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    poll_fn(|context| marked(false, || work.as_mut().poll(context))).await
}

/// Wraps work for another thread, so that it is contained if its caller is. That thread must hand a
/// panic back to the caller.
pub fn inherit<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let is_contained = is_contained();
    move || marked(is_contained, work)
}

#[cfg(test)]
mod tests {
    use std::{
        task::{Context, Waker},
        thread,
    };

    use super::*;
    use crate::ErrorKind;

    fn finish<T>(work: impl Future<Output = T>) -> T {
        match pin!(work).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(value) => value,
            Poll::Pending => unreachable!("these futures never wait"),
        }
    }

    #[test]
    fn a_contained_panic_is_an_internal_error() {
        let bug = finish(contain(async { assert!(!is_contained(), "index 2 of 2") })).unwrap_err();
        assert_eq!(bug.kind, ErrorKind::Internal);
        assert!(bug.message.ends_with("index 2 of 2") && !bug.is_retryable());
        assert_eq!((is_contained(), take_count(), take_count()), (false, 1, 0));
    }

    #[test]
    fn vital_work_is_never_contained_and_other_threads_inherit() {
        let elsewhere = || thread::spawn(inherit(is_contained)).join().unwrap();
        let seen =
            contain(async { [elsewhere(), vital(async { elsewhere() }).await, elsewhere()] });
        assert_eq!(finish(seen), Ok([true, false, true]));
    }
}
