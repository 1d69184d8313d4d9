//! Faults that land in the middle of a job with fused steps, reductions and several sources.

use std::time::{Duration, UNIX_EPOCH};

use halocline::model::Job;
use halocline_core::ErrorKind;
use serde_json::{Value, json};

use crate::{
    jobs::{SMALL_BRICKS, Stored, smooth},
    lab::{Lab, eventually},
    plan_reruns::{daily, forward_plans, heat},
    plans::Scene,
};

async fn start() -> Lab {
    Lab::start(&format!("--nodes 7 {SMALL_BRICKS}")).await
}

async fn scene(lab: &Lab) -> Scene<'_> {
    let (sea, others) = daily([400, 12, 12], [4, 2, 2]);
    Scene::new(lab, "sea", sea, others).await
}

/// Ten rounds that each need a reduction of the one before. Only the end reads `mmm` and `p90`.
fn many_stages() -> Value {
    let mut steps = vec![
        json!({"op": "isel", "ranges": {}}),
        json!({"op": "open", "source": "mmm"}),
        json!({"op": "open", "source": "p90"}),
        json!({"op": "recall", "step": 0}),
    ];
    for round in 0..10 {
        let before = steps.len() - 1;
        steps.extend([
            json!({"op": "mean", "by": "time.month"}),
            json!({"op": "recall", "step": before}),
            json!({"op": "subtract", "other": {"step": before + 1}, "by": "time.month"}),
            smooth(2)[0].clone(),
            json!({"op": "cumsum", "dim": (["time", "lon"][round % 2])}),
        ]);
    }
    steps.push(json!({"op": "multiply", "other": {"step": 1}}));
    steps.push(json!({"op": "add", "other": {"step": 2}, "by": "time.dayofyear"}));
    steps.into()
}

impl Scene<'_> {
    /// Submits [`many_stages`], and returns once it has got under way.
    async fn begin(&self, output: &str) -> Job {
        let (lab, request) = (self.lab, self.source.request(&many_stages(), output));
        let (idle, node) = (lab.stored_bytes(), lab.nodes_where(|node| !node.leader).await[0]);
        let job = lab.via(node).submit(&request, Duration::ZERO).await.unwrap();
        eventually("the job writes", async || lab.stored_bytes() > idle).await;
        job
    }

    /// Asserts that the fault came before the end, and that the job still commits the right bits.
    async fn commits(&self, job: Job) -> Stored {
        let fault_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let job = self.lab.end(job).await;
        assert!(job.ended_ms.unwrap() > fault_ms, "the job ended before the fault");
        let output = Stored::new(job, self.expected(&many_stages()).unwrap());
        self.lab.check(&output).await;
        output
    }
}

#[tokio::test]
async fn a_job_keeps_its_other_sources_although_they_are_purged_and_replaced() {
    let lab = start().await;
    let scene = scene(&lab).await;
    let job = scene.begin("out").await;
    lab.client.remove("p90", true).await.unwrap();
    lab.put("mmm", scene.others["mmm"].apply(&json!([{"op": "negative"}])).unwrap()).await;
    let output = scene.commits(job).await;

    let again = lab.client.resubmit(output.job.id, Duration::ZERO).await;
    assert_eq!(again.unwrap_err().kind, ErrorKind::Gone);
    for name in ["sea", "mmm", "out"] {
        lab.client.remove(name, true).await.unwrap();
    }
    eventually("no stage is left on disk", async || lab.stored_bytes() == 0).await;
}

#[tokio::test]
async fn a_job_that_rewrites_its_second_source_loses_to_a_newer_version() {
    let lab = start().await;
    let scene = scene(&lab).await;
    let job = scene.begin("mmm").await;
    let newer = lab.put("mmm", scene.others["mmm"].clone()).await;
    assert_eq!(lab.end(job).await.error.unwrap().kind, ErrorKind::Conflict);
    assert_eq!(lab.current("mmm").await, Ok(newer.info.version));
}

#[tokio::test]
async fn many_stages_outlive_the_disks_of_the_coordinator_and_the_leader() {
    let lab = start().await;
    let scene = scene(&lab).await;
    let job = scene.begin("out").await;
    lab.erase(&[lab.node_at(job.coordinator.as_ref().unwrap()), lab.leader().await]).await;
    lab.check_copies(&scene.commits(job).await).await;
}

#[tokio::test]
async fn many_stages_outlive_a_restart_of_every_node() {
    let mut lab = start().await;
    let Scene { source, others, .. } = scene(&lab).await;
    let job =
        Scene { lab: &lab, source: source.clone(), others: others.clone() }.begin("out").await;
    lab.kill(&[0, 1, 2, 3, 4, 5, 6]).await;
    lab.up("").await;
    Scene { lab: &lab, source, others }.commits(job).await;
}

#[tokio::test]
async fn fused_and_reducing_jobs_pass_two_replicas_that_have_just_stalled() {
    let lab = start().await;
    let scene = scene(&lab).await;
    let totals = json!([{"op": "mean", "dims": ["time", "lat"]}]);
    let plans = forward_plans().into_iter().chain([heat(), totals]);
    for (turn, steps) in plans.enumerate() {
        let stalled = [turn, (turn + 3) % 7];
        for node in stalled {
            lab.stall(node).await;
        }
        let output = scene.check(&steps).await.unwrap();
        lab.check_copies(&output).await;
        stalled.into_iter().for_each(|node| lab.resume(node));
        lab.settle().await;
    }
}

#[tokio::test]
async fn local_carries_outlive_two_replicas_that_are_erased_in_mid_job() {
    let lab = Lab::start("--nodes 7 --threads 1 --brick-bytes 16KiB").await;
    let (sea, others) = daily([1900, 32, 56], [8, 2, 4]);
    let scene = Scene::new(&lab, "sea", sea, others).await;
    let (fill, sum) =
        (json!({"op": "ffill", "dim": "time"}), json!({"op": "cumsum", "dim": "time"}));
    let healthy = scene.check(&json!([sum])).await.unwrap();
    let has_local_carries = healthy.count("carry_bytes_sent") == 0 || healthy.count("hedges") > 0;
    assert!(has_local_carries, "the array is too narrow for local carries");

    let steps = json!([fill, sum, fill, sum, fill, sum, fill, sum]);
    let request = scene.source.request(&steps, "out");
    let job = lab.via(0).submit(&request, Duration::ZERO).await.unwrap();
    eventually("the job writes", async || lab.has_written(job.id)).await;
    let fault_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    lab.erase(&[2, 5]).await;
    let job = lab.end(job).await;
    assert!(job.ended_ms.unwrap() > fault_ms, "the job ended before the fault");
    let output = Stored::new(job, scene.expected(&steps).unwrap());
    lab.check(&output).await;
    lab.check_copies(&output).await;
}
