//! What a rerun costs after an append.

use fastrand::Rng;
use halocline_catalog::Job;
use halocline_reference::Array;
use halocline_sim::{Cluster, Setup};
use serde_json::json;

use crate::{committed, cumsum, play};

fn count(job: &Job, name: &str) -> u64 {
    job.stats.counts.get(name).copied().unwrap_or(0)
}

/// The bytes that a job read, besides those that it only checked before sharing them.
fn read_to_compute(job: &Job) -> u64 {
    count(job, "bytes_read") - count(job, "bytes_checked")
}

/// The archive has eleven bricks along time, and the last night begins another.
#[test]
fn a_rerun_reads_and_writes_no_more_than_its_last_brick() {
    const START: u64 = 11 * 128 - 3;
    let mut setup = Setup { nodes: 5, ..Setup::new(0) };
    setup.settings.brick_bytes = Some(32 << 10);
    play(&Cluster::new(setup), async |client, _| {
        client.always_reuse();
        let mut rng = Rng::with_seed(4);
        let cells = (0..START * 32).flat_map(|_| rng.f64().to_le_bytes()).collect();
        let array = Array::from_bytes(&["time", "y"], "float64", &[START, 32], &[1, 32], cells);
        let (mut sea, _) = committed(client, client.upload("a", array.unwrap()).await).await;
        assert_eq!(sea.layout.bricks(&sea.schema.region).count(), 11);
        let smooth = json!([{"op": "smooth", "dims": ["time", "y"]}]);
        let (jobs, mut colds) = ([("b", cumsum()), ("c", smooth)], Vec::new());
        for (name, steps) in &jobs {
            colds.push(committed(client, client.derive(&sea, steps, name).await.unwrap()).await.1);
        }
        for day in START..START + 4 {
            let written = sea.schema.region.with(0, day..day + 1);
            (sea, _) = committed(client, client.edit(&sea, written).await.unwrap()).await;
            for ((name, steps), cold) in jobs.iter().zip(&colds) {
                let rerun = client.derive(&sea, steps, name).await.unwrap();
                let (output, rerun) = committed(client, rerun).await;
                let what = format!(
                    "{steps} on day {day}: {:?}, {:?}",
                    rerun.stats.counts, cold.stats.counts
                );
                let share = |of: &dyn Fn(&Job) -> u64| of(&rerun) as f64 / of(cold) as f64;
                assert_eq!(count(&rerun, "stand_ins") + count(cold, "stand_ins"), 0, "{what}");
                assert!(share(&read_to_compute) < 0.12, "{what}");
                assert!(share(&|job| count(job, "bytes_written")) < 0.12, "{what}");
                assert!(count(&rerun, "bytes_checked") <= 3 * output.stored_bytes, "{what}");
            }
        }
    });
}
