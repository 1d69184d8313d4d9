//! Remembering for a moment which terms this node could not give out.
//!
//! Whoever is refused a term asks its other evaluators. If a leaf is lost, each level of the tree
//! would so multiply the tries below it, and every brick would begin them anew.

use std::collections::BTreeMap;

use halocline_core::{Digest, Error, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::timeouts;

#[derive(Default)]
pub struct Failures(Mutex<BTreeMap<Digest, (Instant, Error)>>);

impl Failures {
    /// Does some work, unless work of that name has just failed. A task's retry comes later than that.
    pub async fn unless_recent<T>(
        &self,
        name: Digest,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let is_recent = |at: &Instant| at.elapsed() < timeouts::TASK_RETRY / 2;
        if let Some((_, cause)) = self.0.lock().get(&name).filter(|(at, _)| is_recent(at)) {
            return Err(cause.clone());
        }
        work.await.inspect_err(|cause| {
            let mut failures = self.0.lock();
            failures.retain(|_, (at, _)| is_recent(at));
            failures.insert(name, (Instant::now(), cause.clone()));
        })
    }
}
