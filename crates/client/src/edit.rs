//! Appends and region writes, which start again when another writer gets in first.

use std::time::Instant;

use halocline_core::ErrorKind;

use crate::model::{Job, Where};

/// One of the writers wins each round, so this many can race.
pub(crate) const TRIES: u32 = 100;

/// Where new cells go. By default they are the whole of the name's next version.
#[derive(Clone, Debug, Default)]
pub struct Placing {
    /// After the array's end on this dimension.
    pub append_dim: Option<String>,
    /// In place of this box.
    pub region: Option<Where>,
}

impl Placing {
    /// Runs `write`, which makes a new request each time, until no other writer has moved the array.
    pub async fn until_unmoved<E, F>(&self, mut write: impl FnMut() -> F) -> Result<Job, E>
    where
        F: Future<Output = Result<Job, E>>,
    {
        let is_edit = self.append_dim.is_some() || self.region.is_some();
        if is_edit { retry_conflicts(write).await } else { write().await }
    }
}

/// Runs `write`, which makes a new request each time, until its job does not end in a conflict.
pub async fn retry_conflicts<E, F>(mut write: impl FnMut() -> F) -> Result<Job, E>
where
    F: Future<Output = Result<Job, E>>,
{
    for losses in 0..TRIES - 1 {
        let start = Instant::now();
        let job = write().await?;
        if job.error.as_ref().is_none_or(|it| it.kind != ErrorKind::Conflict) {
            return Ok(job);
        }
        make_room(start, losses).await;
    }
    write().await
}

/// Pauses after a lost try. The more often a writer has lost, the more others there are.
pub(crate) async fn make_room(start: Instant, losses: u32) {
    let turns = fastrand::f64() * f64::from(losses.min(16));
    tokio::time::sleep(start.elapsed().mul_f64(turns)).await;
}
