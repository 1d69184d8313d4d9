//! The real threads.

use std::sync::{Arc, Barrier};

use futures::future::join_all;
use halocline_platform::{
    Priority::{Large, LargeAwaited},
    Share, Workers, real,
    sim::{Machine, Net},
};

fn workers(cores: usize) -> Arc<dyn Workers> {
    let network = Machine::new(&Net::new(0), "a:1").boot().network;
    real::platform::<halocline_core::Error>(
        &[tempfile::tempdir().unwrap().path().into()],
        cores,
        network,
        halocline_platform::Arbiter::NONE,
        |_| Ok(Ok(())),
    )
    .unwrap()
    .workers
}

#[tokio::test]
async fn every_task_runs_on_no_more_threads_than_cores() {
    let workers = workers(3);
    let share = |n: u64| Share {
        user: n % 3,
        job: n % 7,
        priority: if n % 5 == 1 { LargeAwaited } else { Large },
    };
    let tasks = (0..5000).map(|n| workers.compute(share(n), || std::thread::current().id()));
    let threads: std::collections::HashSet<_> = join_all(tasks).await.into_iter().collect();
    assert!((1..=3).contains(&threads.len()));
}

#[tokio::test]
async fn blocked_io_tasks_do_not_hold_up_others() {
    let (workers, barrier) = (workers(1), Arc::new(Barrier::new(12)));
    let wait = |barrier: Arc<Barrier>| workers.io(move || barrier.wait().is_leader());
    let leaders = join_all(vec![barrier; 12].into_iter().map(wait)).await;
    assert_eq!(leaders.into_iter().filter(|&leader| leader).count(), 1);
}

#[tokio::test]
#[should_panic(expected = "broken task")]
async fn a_panic_reaches_whoever_waits() {
    workers(1).io(|| panic!("broken task")).await
}
