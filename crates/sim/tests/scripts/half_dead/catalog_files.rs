//! Rot and loss in the catalog's own files.

use halocline_platform::sim::Machine;
use halocline_sim::{Cluster, Setup, settled};

use super::{status_within, tolerates_two};
use crate::{SECOND, play, voters};

/// Writes enough entries and bytes for every voter to take a snapshot, and shorten its log.
async fn force_snapshots(cluster: &Cluster) {
    for (count, bytes) in [(80, 1), (20, 256 << 10)] {
        let pieces = Vec::from_iter((0..count).map(|piece| vec![piece; bytes].into()));
        let put =
            cluster.ask(0, async |engine| engine.catalog().put_labels("ann", pieces, &[]).await);
        put.await.unwrap();
    }
    cluster.sleep(5 * SECOND).await;
}

#[test]
fn the_scrub_mends_the_catalogs_files_before_a_power_cut_finds_their_rot() {
    for file in ["snapshot", "log", "identity"] {
        let mut setup = Setup::new(0);
        setup.settings.scrub_interval = 20 * SECOND;
        let cluster = Cluster::new(setup);
        play(&cluster, async |client, source| {
            settled(client).await;
            force_snapshots(&cluster).await;
            for voter in voters(&cluster).await {
                cluster.machines[voter].drive().flip_bit(&format!("catalog/{file}"), 5).unwrap();
                cluster.sleep(20 * SECOND).await;
            }
            cluster.machines.iter().for_each(Machine::power_cut);
            (0..7).for_each(|node| cluster.boot(node));
            status_within(&cluster, 0, 30 * SECOND, tolerates_two).await;
            assert_eq!(client.open("a").await, Some(source));
        });
    }
}

#[test]
fn a_voter_that_has_lost_its_snapshot_fetches_another() {
    let cluster = Cluster::new(Setup { nodes: 5, ..Setup::new(0) });
    play(&cluster, async |_, _| {
        force_snapshots(&cluster).await;
        cluster.machines[4].crash();
        cluster.machines[4].drive().mount().remove_file("catalog/snapshot").unwrap();
        cluster.sleep(5 * SECOND).await;
        cluster.boot(4);
        status_within(&cluster, 0, 30 * SECOND, tolerates_two).await;
    });
}
