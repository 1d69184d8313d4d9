//! Repairs that have something in their way.

use halocline_platform::sim::DiskFaults;
use halocline_reference::Array;
use halocline_sim::{Cluster, Setup, repaired, settled};

use crate::{
    SECOND, committed, play,
    rot::{bricks, rot, verify},
};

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
