//! Jobs of several stages that cannot be finished, or lose their coordinator.

use std::time::Duration;

use fastrand::Rng;
use halocline_catalog::JobState;
use halocline_core::StageId;
use halocline_sim::{Client, Cluster, Setup, repaired};
use serde_json::{Value, json};

use crate::{SECOND, committed, endings::coordinator, noise, play, rot::bricks};

/// The first stage reads only the array `c`, and the second reads `a`.
fn less_the_others_mean() -> Value {
    json!([
        {"op": "isel", "ranges": {}}, {"op": "open", "source": "c"},
        {"op": "mean", "dims": ["time"]}, {"op": "recall", "step": 0},
        {"op": "subtract", "other": {"step": 2}},
    ])
}

/// Runs two stages on an array whose first shard has rotted on every replica. The job must fail
/// within half a minute, and this gives the share of its chunks that it lists as unfinished.
pub fn unfinished_share(steps: &Value) -> f64 {
    let cluster = Cluster::new(Setup::new(0));
    let client = Client::new(&cluster, Rng::with_seed(1));
    cluster.run(async {
        repaired(&client).await;
        let (source, _) = committed(&client, client.upload("a", noise(2)).await).await;
        let (other, _) = committed(&client, client.upload("c", noise(3)).await).await;
        let first_shard = format!("shards/{}.0.0/", source.cells.job);
        for machine in &cluster.machines {
            let lost = bricks(machine, source.cells).into_iter();
            for path in lost.filter(|path| path.starts_with(&first_shard)) {
                machine.drive().flip_bit(&path, 9).unwrap();
            }
        }
        let job = client.derive_from(&source, &[other], steps, "b").await.unwrap();
        assert_eq!(job.submission.program.stages.len(), 2);
        cluster.sleep(30 * SECOND).await;
        let ended = cluster.ask(0, async move |engine| engine.catalog().job(job.id).await).await;
        let JobState::Failed { unfinished, .. } = ended.unwrap().state else {
            panic!("it goes on")
        };
        let chunks: u64 = unfinished.iter().map(|chunks| chunks.cells()).sum();
        chunks as f64 / source.schema.chunk_count() as f64
    })
}

#[test]
fn a_later_stage_whose_source_is_lost_soon_fails_with_its_own_chunks() {
    let share = unfinished_share(&less_the_others_mean());
    assert!(0.0 < share && share < 1.0, "{share}");
}

#[test]
fn a_job_that_fails_in_its_first_stage_lists_only_the_chunks_that_need_the_lost_bricks() {
    let steps = json!([
        {"op": "isel", "ranges": {}}, {"op": "mean", "dims": ["y"]},
        {"op": "open", "source": "c"}, {"op": "subtract", "other": {"step": 1}},
    ]);
    let share = unfinished_share(&steps);
    assert!(0.0 < share && share < 1.0, "{share}");
}

#[test]
fn a_new_coordinator_does_not_read_a_finished_stage_again() {
    let cluster = Cluster::new(Setup { dead_after: 600 * SECOND, ..Setup::new(0) });
    play(&cluster, async |client, source| {
        let (other, _) = committed(client, client.upload("c", noise(3)).await).await;
        let set_disk_time = |time| cluster.machines.iter().for_each(|it| it.set_disk_time(time));
        set_disk_time(SECOND);
        let steps = less_the_others_mean();
        let job = client.derive_from(&source, &[other], &steps, "b").await.unwrap();
        let second = StageId { job: job.id, index: 1 };
        cluster.until(|| cluster.machines.iter().any(|it| !bricks(it, second).is_empty())).await;
        let lost = coordinator(&cluster, &job);
        cluster.machines[lost].crash();
        let job = client.wait(&job).await;
        set_disk_time(Duration::ZERO);
        let (_, job) = committed(client, job).await;
        assert_eq!(job.fence, 2);
        assert_eq!(job.stats.counts["cross_checks"], 0, "only the first stage has votes on totals");
        cluster.boot(lost);
    });
}

#[test]
fn a_new_coordinator_finds_the_lists_that_a_record_leaves_out() {
    let cluster = Cluster::new(Setup { dead_after: 600 * SECOND, ..Setup::new(0) });
    play(&cluster, async |client, source| {
        let set_disk_time = |time| cluster.machines.iter().for_each(|it| it.set_disk_time(time));
        set_disk_time(SECOND);
        let times = Vec::from_iter((0..600).map(|nth| nth * nth % 61));
        let steps = json!([{"op": "take", "indices": {"time": times}}]);
        let job = client.derive_from(&source, &[], &steps, "b").await.unwrap();
        assert!(!job.submission.lists.is_empty());
        let lost = coordinator(&cluster, &job);
        cluster.machines[lost].crash();
        set_disk_time(Duration::ZERO);
        assert_eq!(committed(client, job).await.1.fence, 2);
        cluster.boot(lost);
    });
}
