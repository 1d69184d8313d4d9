//! Long work that a node does for as long as some client keeps asking after it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use halocline_core::{Result, panics};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

/// Work that nobody has waited for in this long is stopped.
const LEASE: Duration = Duration::from_secs(10);

/// One piece of work that is running here, or has ended and not yet been asked after.
struct Task<P> {
    progress: Arc<Mutex<P>>,
    ending: watch::Sender<Option<Result<()>>>,
    asked: Notify,
}

/// The work of one kind that this node sees through, by key. `P` says how far each has come.
pub struct Running<K, P>(Mutex<BTreeMap<K, Arc<Task<P>>>>);

impl<K, P> Default for Running<K, P> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Clone + Ord + Send + 'static, P: Clone + Default + Send + 'static> Running<K, P> {
    /// Starts work unless it is running, and waits a while. Gives its progress, and whether it is done.
    pub async fn follow<F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        key: K,
        wait: Duration,
        work: impl FnOnce(Arc<Mutex<P>>) -> F,
    ) -> Result<(P, bool)> {
        let start = || self.start(key.clone(), work);
        let task = self.0.lock().entry(key.clone()).or_insert_with(start).clone();
        let mut ending = task.ending.subscribe();
        drop(timeout(wait, ending.wait_for(Option::is_some)).await);
        task.asked.notify_one();
        let ending = ending.borrow().clone();
        if ending.is_some() {
            self.forget(&key, &task);
        }
        let is_done = ending.transpose()?.is_some();
        Ok((task.progress.lock().clone(), is_done))
    }

    fn start<F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        key: K,
        work: impl FnOnce(Arc<Mutex<P>>) -> F,
    ) -> Arc<Task<P>> {
        let (progress, ending, asked) = Default::default();
        let started = Arc::new(Task { progress, ending, asked });
        let (all, task, work) = (self.clone(), started.clone(), work(started.progress.clone()));
        tokio::spawn(async move {
            let Task { ending, asked, .. } = &*task;
            let working = async {
                ending.send_replace(Some(panics::contain(work).await.flatten()));
                std::future::pending().await
            };
            let lease = async {
                while timeout(LEASE, asked.notified()).await.is_ok() || !ending.is_closed() {}
            };
            tokio::select! {
                biased;
                () = lease => all.forget(&key, &task),
                () = working => {}
            }
        });
        started
    }

    /// How work stood at its end, if it is done and nobody has heard so.
    pub fn unclaimed(&self, key: &K) -> Option<P> {
        let task = self.0.lock().get(key).cloned()?;
        let is_done = matches!(*task.ending.borrow(), Some(Ok(())));
        is_done.then(|| task.progress.lock().clone())
    }

    /// Has the next request start afresh, unless the work is still running.
    pub fn forget_ended(&self, key: &K) {
        self.0.lock().retain(|other, task| other != key || task.ending.borrow().is_none());
    }

    fn forget(&self, key: &K, task: &Arc<Task<P>>) {
        self.0.lock().retain(|other, its| other != key || !Arc::ptr_eq(its, task));
    }
}
