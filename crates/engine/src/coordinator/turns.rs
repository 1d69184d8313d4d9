//! How many of one user's jobs a node drives at once. The rest wait their turn.
//!
//! A running job takes memory and open files on every node that it touches, outside the budgets.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Op, Program};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// For each user, this many small jobs and as many large ones.
const JOBS_AT_ONCE: usize = 32;
/// A job that makes no more cells than this in any operator is small, and never waits for a large one.
const SMALL_CELLS: u64 = 16 << 20;

/// The queues, by user and by whether their jobs are small.
#[derive(Default)]
pub struct Turns(Mutex<BTreeMap<(String, bool), Arc<Semaphore>>>);

impl Turns {
    /// Gives a future of a job's turn. An upload needs none, since its client is what waits.
    pub fn wait_for(
        &self,
        user: &str,
        program: &Program,
    ) -> impl Future<Output = Option<OwnedSemaphorePermit>> + use<> {
        let stages = &program.stages;
        let operators = stages.iter().filter_map(|it| it.formula()).flat_map(|it| &it.operators);
        let mut regions = operators.map(|it| &it.wanted).chain(stages.iter().map(|it| &it.output));
        let queue = (stages[0].op != Op::Upload).then(|| {
            let key = (user.to_owned(), regions.all(|region| region.cells() <= SMALL_CELLS));
            self.0
                .lock()
                .entry(key)
                .or_insert_with(|| Arc::new(Semaphore::new(JOBS_AT_ONCE)))
                .clone()
        });
        async { queue?.acquire_owned().await.ok() }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use halocline_core::{DType, Field, Schema};

    use super::*;

    #[test]
    fn a_job_waits_only_for_its_users_jobs_of_its_own_size() {
        let turns = Turns::default();
        let turn = |user, cells| {
            let schema =
                Schema::new(vec!["x".into()], DType::Float32, &[cells], vec![cells]).unwrap();
            let op = Op::Generate { seed: 0, time_axis: 0, field: Field::default() };
            turns.wait_for(user, &Program::create(op, schema)).now_or_never()
        };
        let mut held = Vec::from_iter((0..JOBS_AT_ONCE).map(|_| turn("ann", 1 << 30).unwrap()));
        assert!(turn("ann", 1 << 30).is_none());
        assert!(turn("ann", 1000).is_some() && turn("bob", 1 << 30).is_some());
        held.pop();
        assert!(turn("ann", 1 << 30).is_some());
    }
}
