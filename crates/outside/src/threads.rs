//! The threads that wait for storage. Each location has its own, so that one which hangs holds up no
//! other. They are started as they are needed.

use std::panic::resume_unwind;

use futures::{FutureExt, future::BoxFuture};
use halocline_core::{Result, panics};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

/// How far these threads yield: to the computing threads too, since they take no turns.
const NICENESS: i32 = 10;

/// A runtime that may be dropped from within another.
pub struct Threads(Option<Runtime>);

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Threads {
    /// Up to `most` threads for work, and `drivers` that are always there to serve connections.
    pub fn new(most: usize, drivers: usize) -> Result<Self> {
        let priority = rustix::process::getpriority_process(None).ok();
        // Only Linux gives each thread a priority of its own.
        let priority = priority.filter(|_| cfg!(target_os = "linux")).map(|base| base + NICENESS);
        let mut builder =
            if drivers > 0 { Builder::new_multi_thread() } else { Builder::new_current_thread() };
        if drivers > 0 {
            builder.worker_threads(drivers).enable_all();
        }
        builder.thread_name("outside").max_blocking_threads(most).on_thread_start(move || {
            _ = priority.map(|it| rustix::process::setpriority_process(None, it))
        });
        Ok(Self(Some(builder.build()?)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("it is in use").handle()
    }

    /// Queues some work. It is never begun if the future is dropped before its turn.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let task = AbortOnDropHandle::new(self.handle().spawn_blocking(panics::inherit(work)));
        task.map(|result| result.unwrap_or_else(|stopped| resume_unwind(stopped.into_panic())))
            .boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn abandoned_work_is_not_begun() {
        let threads = Threads::new(1, 0).unwrap();
        let ((release, held), (begin, begun)) = (mpsc::channel::<()>(), mpsc::channel());
        let first = threads.run(move || held.recv());
        drop(threads.run(move || begin.send(())));
        drop(release);
        first.await.unwrap_err();
        threads.run(|| ()).await;
        assert!(begun.try_recv().is_err());
    }
}
