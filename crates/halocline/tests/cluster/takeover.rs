//! Faults that land in the middle of a job.

use std::time::Duration;

use halocline::model::{Job, JobState};
use halocline_core::{ErrorKind, limits};
use serde_json::{Value, json};

use crate::{
    jobs::{SMALL_BRICKS, Stored, cumsum, sea, smooth},
    lab::{Lab, eventually},
};

/// Two dozen stages, each of which syncs files and exchanges carries or halos.
fn long_chain() -> Value {
    let pair = [cumsum()[0].clone(), smooth(1)[0].clone()];
    pair.into_iter().cycle().take(24).collect()
}

/// A long job, whose coordinator is not the leader.
struct Running {
    lab: Lab,
    sea: Stored,
    job: Job,
    coordinator: usize,
}

impl Running {
    /// Returns once the job has got under way.
    async fn start(steps: &Value, output: &str) -> Self {
        let lab = Lab::start(&format!("--nodes 7 {SMALL_BRICKS}")).await;
        let sea = lab.put("sea", sea(1)).await;
        let (idle, node) = (lab.stored_bytes(), lab.nodes_where(|node| !node.leader).await[0]);
        let job = lab.via(node).submit(&sea.request(steps, output), Duration::ZERO).await.unwrap();
        eventually("the job writes", async || lab.stored_bytes() > idle).await;
        let coordinator = lab.node_at(job.coordinator.as_ref().unwrap());
        Self { lab, sea, job, coordinator }
    }

    /// Asserts that the fault came before the end, and that the job still commits the right bits.
    async fn commits(&self) -> Stored {
        let fault_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let job = self.lab.end(self.job.clone()).await;
        assert!(job.ended_ms.unwrap() > fault_ms, "the job ended before the fault");
        let output = Stored::new(job, self.sea.cells.apply(&long_chain()).unwrap());
        self.lab.check(&output).await;
        assert_eq!(self.lab.current("out").await, Ok(1));
        output
    }
}

#[tokio::test]
async fn another_node_takes_over_from_a_killed_coordinator() {
    let running = Running::start(&long_chain(), "out").await;
    running.lab.kill(&[running.coordinator]).await;
    let output = running.commits().await;
    assert_ne!(output.job.coordinator, running.job.coordinator);
    running.lab.check_copies(&output).await;
}

#[tokio::test]
async fn a_stalled_coordinator_wakes_up_too_late_to_commit() {
    let running = Running::start(&long_chain(), "out").await;
    let (lab, sleeper) = (&running.lab, running.coordinator);
    lab.stall(sleeper).await;
    let output = running.commits().await;
    assert_ne!(output.job.coordinator, running.job.coordinator);
    let newer = lab.compute(&running.sea, &cumsum(), "out").await;

    lab.resume(sleeper);
    lab.settle().await;
    let seen = lab.via(sleeper).job(running.job.id, Duration::ZERO).await.unwrap();
    assert_eq!(
        (seen.result, seen.coordinator),
        (output.job.result.clone(), output.job.coordinator.clone())
    );
    lab.check_copies(&output).await;
    assert_eq!(lab.current("out").await, Ok(newer.info.version));
}

#[tokio::test]
async fn a_job_outlives_the_leader() {
    let running = Running::start(&long_chain(), "out").await;
    let leader = running.lab.leader().await;
    running.lab.kill(&[leader]).await;
    running.commits().await;
    assert_ne!(running.lab.leader().await, leader);
}

#[tokio::test]
async fn a_job_outlives_the_disks_of_its_coordinator_and_the_leader() {
    let running = Running::start(&long_chain(), "out").await;
    running.lab.erase(&[running.coordinator, running.lab.leader().await]).await;
    running.lab.check_copies(&running.commits().await).await;
}

#[tokio::test]
async fn a_job_outlives_a_restart_of_every_node() {
    let mut running = Running::start(&long_chain(), "out").await;
    running.lab.kill(&[0, 1, 2, 3, 4, 5, 6]).await;
    running.lab.up("").await;
    let output = running.commits().await;
    running.lab.settle().await;
    running.lab.check_copies(&output).await;
}

#[tokio::test]
async fn a_job_keeps_its_source_although_that_is_purged() {
    let running = Running::start(&long_chain(), "out").await;
    running.lab.client.remove("sea", true).await.unwrap();
    running.commits().await;
}

#[tokio::test]
async fn a_job_does_not_bring_back_a_name_that_was_removed() {
    let Running { lab, sea, job, .. } = Running::start(&long_chain(), "out").await;
    lab.put("out", sea.cells).await;
    lab.client.remove("out", false).await.unwrap();
    assert_eq!(lab.end(job).await.error.unwrap().kind, ErrorKind::Conflict);
    assert_eq!(lab.current("out").await.unwrap_err().kind, ErrorKind::NotFound);
}

#[tokio::test]
async fn a_job_that_rewrites_its_source_loses_to_a_newer_version() {
    let Running { lab, sea, job, .. } = Running::start(&long_chain(), "sea").await;
    let newer = lab.put("sea", sea.cells).await;
    assert_eq!(lab.end(job).await.error.unwrap().kind, ErrorKind::Conflict);
    assert_eq!(lab.current("sea").await, Ok(newer.info.version));
}

#[tokio::test]
async fn a_cancelled_job_never_commits() {
    let endless = json!(vec![&smooth(limits::PASSES)[0]; 8]);
    let Running { lab, sea, job, coordinator } = Running::start(&endless, "out").await;
    let elsewhere = lab.via((coordinator + 1) % lab.size());
    assert_eq!(elsewhere.cancel(job.id).await.unwrap().state, JobState::Cancelled);
    assert_eq!(lab.current("out").await.unwrap_err().kind, ErrorKind::NotFound);

    let next = lab.compute(&sea, &cumsum(), "out").await;
    assert_eq!(lab.client.cancel(next.job.id).await.unwrap().state, JobState::Committed);
    assert_eq!(lab.end(job).await.state, JobState::Cancelled);
    assert_eq!(lab.current("out").await, Ok(1));
}

/// The job is an open upload, which runs for as long as is needed.
#[tokio::test]
async fn a_wait_outlasts_crashes_that_are_further_apart_than_its_time_for_retries() {
    const RETRIES: Duration = Duration::from_secs(10);
    let mut lab = Lab::start("--nodes 1 --copies 1").await;
    let id = lab.start_upload("sea", &sea(1)).await.unwrap().job.id;
    let client = lab.client.clone().with_retry_timeout(RETRIES);
    let waiter = tokio::spawn(async move { client.job(id, 3 * RETRIES).await });
    for well_for in [RETRIES / 10, RETRIES + RETRIES / 10] {
        tokio::time::sleep(well_for).await;
        lab.kill(&[0]).await;
        lab.up("").await;
    }
    lab.client.cancel(id).await.unwrap();
    assert_ne!(waiter.await.unwrap().unwrap().state, JobState::Running);
}
