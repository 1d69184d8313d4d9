//! Taking back the receipts of shards that this node has lost since it sealed them.
//!
//! A job may run for hours after that, and its commit cites what the last reports said.

use std::{sync::Arc, time::Duration};

use halocline_core::error;
use halocline_store::is_shortage;
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use super::context::Context;
use crate::{timeouts, wire::TaskState};

/// A quick job ends before the first look.
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);
/// A node with more bricks looks less often.
const REST_A_BRICK: Duration = Duration::from_micros(200);

/// When the next look is due. It is locked while one is under way.
pub struct Receipts(Arc<Mutex<Instant>>);

impl Receipts {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now() + BETWEEN_LOOKS)))
    }

    /// Looks for the files of the sealed shards, if that is due. A slow disk is not waited for.
    pub async fn check(&self, context: &Arc<Context>) {
        let Ok(mut due) = self.0.clone().try_lock_owned() else { return };
        if Instant::now() >= *due {
            let context = context.clone();
            let look = tokio::spawn(async move {
                let bricks = withdraw_lost(&context).await;
                *due = Instant::now() + BETWEEN_LOOKS + REST_A_BRICK * bricks;
            });
            drop(timeout(timeouts::STAFFING_PERIOD, look).await);
        }
    }
}

/// Gives the number of bricks that the run has made.
async fn withdraw_lost(Context { id, local, progress, .. }: &Context) -> u32 {
    let (stage, report) = (id.stage, progress.report());
    let look = local.store.blocking(move |store| {
        let lost = |(index, (_, state))| {
            let (shard, manifest) = match state {
                TaskState::Sealed(sealed) => (index, sealed.manifest),
                TaskState::Folded(folded) => (folded.shard, folded.parity),
                TaskState::Working | TaskState::Failed { .. } | TaskState::Stopped => return None,
            };
            let cause = store.check_sealed(stage.shard(shard), manifest).err()?;
            (!is_shortage(&cause)).then_some((index, cause))
        };
        Ok(Vec::from_iter(report.tasks.into_iter().filter_map(lost)))
    });
    for (index, cause) in look.await.unwrap_or_default() {
        progress.withdraw(index, error!(Unavailable, "a node has lost its new copy ({cause})"));
    }
    report.bricks_done as u32
}
