//! How arrays are laid out and placed.

use std::time::Duration;

use halocline_platform::sim::DiskFaults;
use halocline_reference::Array;
use halocline_sim::{Cluster, Setup};
use serde_json::json;

use crate::{committed, cumsum, derive, play, stripes::locate};

/// Each cell holds its own number, whatever the length and the chunks.
fn numbered(steps: u64, chunk: u64) -> Array {
    let cells = (0..steps * 4).flat_map(|cell| (cell as f64).to_le_bytes()).collect();
    Array::from_bytes(&["time", "y"], "float64", &[steps, 4], &[chunk, 4], cells).unwrap()
}

#[test]
fn a_selection_is_right_whichever_layout_its_last_run_had() {
    let band = json!([{"op": "isel", "ranges": {"y": {"start": 0, "stop": 3}}}]);
    for brick_bytes in [256, 1024] {
        let mut setup = Setup { nodes: 5, ..Setup::new(0) };
        setup.settings.brick_bytes = Some(brick_bytes);
        play(&Cluster::new(setup), async |client, _| {
            client.always_reuse();
            for (steps, chunk) in [(96, 12), (96, 1), (96, 3), (96, 7), (112, 112), (128, 128)] {
                let upload = client.upload("a", numbered(steps, chunk)).await;
                let (source, _) = committed(client, upload).await;
                let (_, job) = derive(client, &source, &band).await;
                assert_eq!(job.scrutiny.disagreements(), 0);
            }
        });
    }
}

#[test]
fn an_array_is_spread_by_the_size_of_disks_and_not_by_an_earlier_job_s_speeds() {
    const DISK_TIME: Duration = Duration::from_millis(20);
    let (small, slow) = (3, 8);
    let cluster = Cluster::new(Setup { nodes: 12, disk_time: DISK_TIME, ..Setup::new(0) });
    for (node, machine) in cluster.machines.iter().enumerate() {
        let capacity = Some(if node == small { 1 << 39 } else { 1 << 40 });
        machine.drive().set_faults(DiskFaults { capacity, ..DiskFaults::default() });
    }
    play(&cluster, async |client, _| {
        let (source, _) = committed(client, client.upload("a", numbered(6144, 8)).await).await;
        cluster.machines[slow].set_disk_time(5 * DISK_TIME);
        derive(client, &source, &cumsum()).await;
        cluster.machines[slow].set_disk_time(DISK_TIME);

        let (next, _) = committed(client, client.upload("c", numbered(3072, 8)).await).await;
        let (placement, mut places) = (locate(&cluster, &next).await.placement, [0; 12]);
        for replica in placement.shards().flat_map(|shard| placement.replicas(shard)) {
            places[cluster.node_at(&replica.addr)] += 1;
        }
        let fair = |node| if node == small { 6..=7 } else { 12..=13 };
        assert!((0..12).all(|node| fair(node).contains(&places[node])), "{places:?}");
    });
}
