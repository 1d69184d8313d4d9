//! Repairs that have something in their way.

use halocline_catalog::Version;
use halocline_engine::Striping;
use halocline_platform::sim::{DiskFaults, Machine};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, repaired, settled};
use serde_json::json;

use crate::{
    SECOND, committed, derive, play,
    rot::{bricks, rot, verify},
    stripes::locate,
};

/// Commits an array of so many steps of eight cells, and a job's output on the same nodes.
async fn array_and_output(client: &Client<'_>, steps: u64) -> [Version; 2] {
    let cells = (0..steps * 8).flat_map(|cell| (cell as f64).to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &[steps, 8], &[4, 8], cells).unwrap();
    let (array, _) = committed(client, client.import("c", array, &[steps, 8]).await).await;
    let (output, _) = derive(client, &array, &json!([{"op": "negative"}])).await;
    settled(client).await;
    [array, output]
}

/// The files of one shard's bricks.
fn bricks_of(machine: &Machine, version: &Version, shard: u32) -> Vec<String> {
    let folder = format!("shards/{}.{}.{shard}/", version.cells.job, version.cells.index);
    Vec::from_iter(bricks(machine, version.cells).into_iter().filter(|it| it.starts_with(&folder)))
}

/// Listing a disk at every tick would take too long.
async fn each_second_until(cluster: &Cluster, condition: impl Fn() -> bool) {
    while !condition() {
        cluster.sleep(SECOND).await;
    }
}

#[test]
fn a_member_of_a_stripe_is_rebuilt_without_the_rest_crossing_its_node_s_link() {
    const RATE: u64 = 20_000;
    let mut setup = Setup { nodes: 12, ..Setup::new(0) };
    setup.settings.striping = Striping::Always;
    (setup.settings.brick_bytes, setup.settings.compress) = (Some(64 << 10), false);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, _| {
        let [_, output] = array_and_output(client, 1 << 17).await;
        let located = locate(&cluster, &output).await;
        let members = &located.stripes.iter().max_by_key(|it| it.members.len()).unwrap().members;
        let holder = &located.placement.replicas(members[0])[0].addr;
        let machine = &cluster.machines[cluster.node_at(holder)];
        let lost = bricks_of(machine, &output, members[0]);
        assert!(members.len() > 3 && !lost.is_empty(), "{members:?}");
        lost.iter().for_each(|path| machine.drive().mount().remove_file(path).unwrap());
        cluster.net.slow_links().choke(holder, [None, Some(RATE)]);
        let start = cluster.now();
        verify(&cluster, &output).await;
        each_second_until(&cluster, || bricks_of(machine, &output, members[0]) == lost).await;
        let copying = (lost.len() << 16) as f64 / RATE as f64;
        let seconds = (cluster.now() - start).as_secs_f64();
        // It also fetches the index of each row.
        assert!((copying..3.0 * copying).contains(&seconds), "{seconds} s, and {copying} to copy");
        cluster.net.slow_links().choke(holder, [None; 2]);
    });
}

#[test]
fn a_long_repair_is_broken_off_for_one_that_goes_before_it() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        let [older, newer] = array_and_output(client, 1 << 13).await;
        let holder = &locate(&cluster, &newer).await.placement.replicas(0)[0].addr;
        let machine = &cluster.machines[cluster.node_at(holder)];
        let [all_older, all_newer] = [&older, &newer].map(|it| bricks_of(machine, it, 0));
        cluster.net.slow_links().choke(holder, [None, Some(400)]);
        for (version, lost) in [(&newer, &all_newer[..]), (&older, &all_older[..1])] {
            lost.iter().for_each(|path| machine.drive().mount().remove_file(path).unwrap());
            verify(&cluster, version).await;
            each_second_until(&cluster, || !bricks_of(machine, &newer, 0).is_empty()).await;
        }
        each_second_until(&cluster, || bricks_of(machine, &older, 0) == all_older).await;
        assert!(bricks_of(machine, &newer, 0).len() < all_newer.len());
        cluster.net.slow_links().choke(holder, [None; 2]);
        repaired(client).await;
    });
}

#[test]
fn repair_does_not_wait_for_garbage_to_be_deleted() {
    let cluster = Cluster::new(Setup { work_delay: SECOND / 10, ..Setup::new(0) });
    play(&cluster, async |client, source| {
        let cells = vec![1; 8192 * 8 * 8];
        let junk =
            Array::from_bytes(&["time", "y"], "float64", &[8192, 8], &[4, 8], cells).unwrap();
        let job = client.import("c", junk, &[8192, 8]).await;
        let (junk, _) = committed(client, job).await;
        settled(client).await;
        let machine = &cluster.machines[6];
        let before = bricks(machine, junk.cells).len();
        client.remove("c", true).await;
        cluster.until(|| bricks(machine, junk.cells).len() < before).await;

        let lost = bricks(machine, source.cells).remove(0);
        machine.drive().mount().remove_file(&lost).unwrap();
        assert_eq!(verify(&cluster, &source).await.copies_damaged, 1);
        cluster.until(|| bricks(machine, source.cells).contains(&lost)).await;
        assert!(!bricks(machine, junk.cells).is_empty(), "all {before} were deleted first");
    });
}

#[test]
fn a_damaged_copy_on_a_full_disk_is_made_on_another_node() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        settled(client).await;
        let drive = cluster.machines[6].drive();
        let capacity = Some(drive.files().iter().map(|(_, size)| size).sum());
        drive.set_faults(DiskFaults { capacity, ..DiskFaults::default() });
        rot(&cluster.machines[6..], source.cells);
        assert!(verify(&cluster, &source).await.copies_damaged > 0);
        repaired(client).await;
        settled(client).await;
    });
}
