//! Jobs of several stages that cannot be finished, or lose their coordinator.

use std::time::Duration;

use fastrand::Rng;
use halocline_catalog::JobState;
use halocline_core::StageId;
use halocline_engine::Striping;
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, repaired, settled};
use serde_json::{Value, json};

use crate::{
    SECOND, committed,
    endings::{coordinator, record},
    noise, play,
    rot::bricks,
    stripes::locate,
};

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

/// A long job gathers from a table, while so many replicas of its last shard are lost in turn. Each
/// is repaired before the next goes.
fn outlast_losses_of_a_table(losses: usize) {
    let mut setup = Setup { nodes: 9, dead_after: 8 * SECOND, ..Setup::new(0) };
    (setup.settings.brick_bytes, setup.settings.striping) = (Some(2048), Striping::Never);
    let cluster = Cluster::new(setup);
    let client = &Client::new(&cluster, Rng::with_seed(1));
    let set_disk_time = |time| cluster.machines.iter().for_each(|it| it.set_disk_time(time));
    cluster.run(async {
        repaired(client).await;
        let cells = (0..256 * 8).flat_map(|cell| f64::from(cell).to_le_bytes()).collect();
        let array = Array::from_bytes(&["time", "y"], "float64", &[256, 8], &[32, 8], cells);
        let (table, _) = committed(client, client.upload("a", array.unwrap()).await).await;
        let last = table.layout.shard_of(table.layout.bricks(&table.schema.region).last().unwrap());
        let replicas = async || {
            let placement = locate(&cluster, &table).await.placement;
            Vec::from_iter(placement.replicas(last).iter().map(|it| cluster.node_at(&it.addr)))
        };
        let victims = replicas().await;
        client.entry.set((0..9).find(|node| !victims.contains(node)));
        let times = Vec::from_iter((0..256 * 96).map(|nth| nth % 256));
        let steps = json!([{"op": "take", "indices": {"time": times}}]);
        set_disk_time(SECOND / 2);
        let job = client.derive(&table, &steps, "b").await.unwrap();
        for victim in &victims[..losses] {
            cluster.sleep(SECOND).await;
            cluster.machines[*victim].crash();
            while replicas().await.contains(victim) {
                cluster.sleep(SECOND).await;
            }
            settled(client).await;
            assert_eq!(record(&cluster, job.id).await.state, JobState::Running);
        }
        set_disk_time(Duration::ZERO);
        client.read(&table, &table.schema.region).await;
        cluster.sleep(200 * SECOND).await;
        let state = record(&cluster, job.id).await.state;
        assert!(matches!(state, JobState::Committed(_)), "its table is whole, but it is {state:?}");
        committed(client, job).await;
    });
}

#[test]
fn a_job_outlasts_two_losses_of_its_tables_replicas() {
    outlast_losses_of_a_table(2);
}

#[test]
fn a_job_outlasts_the_loss_in_turn_of_all_its_tables_replicas() {
    outlast_losses_of_a_table(3);
}
