//! The seeds that draw racks, disks, parity, relays and a slow node, each regardless of the others.

use std::{ops::Range, time::Duration};

use fastrand::Rng;
use halocline_catalog::{RELAYS, Status};
use halocline_engine::{Engine, Settings, Striping};
use halocline_platform::sim::Drive;

use crate::{
    Client, Setup,
    copies::{fewest_copies, folders},
};

/// The seeds whose clusters are drawn in that way, and whose status is held against their disks.
pub const MIXED_SEEDS: Range<u64> = 900_000_000..910_000_000;

const INTERVAL: Duration = Duration::from_millis(500);
/// How long news of a loss may take to reach the status, over a network that drops and delays messages.
const REPORTED_WITHIN: Duration = Duration::from_secs(10);
/// The time that a node gives a file which it has found damaged.
const DAMAGED_MS: u64 = 24 * 3600 * 1000;

pub fn draw(rng: &mut Rng) -> Setup {
    let setup = Setup::draw(rng);
    let striping = if rng.bool() { Striping::Always } else { setup.settings.striping };
    let nodes = rng.usize(6..=12);
    Setup {
        nodes,
        racks: [0, 2, 3, 4][rng.usize(..4)],
        disks: rng.usize(1..=3),
        relays: if rng.bool() { 2 } else { RELAYS },
        slow_node: rng.bool().then(|| rng.usize(..nodes)),
        settings: Settings { striping, ..setup.settings },
        ..setup
    }
}

/// Checks that the status claims no more than the disks hold, once their nodes have noticed what is
/// lost. It never ends.
pub async fn watch_claims(client: &Client<'_>) {
    let (cluster, mut wrong_since) = (client.cluster, None);
    loop {
        cluster.sleep(INTERVAL).await;
        let status = client.ask(async |engine| engine.catalog().status().await).await;
        match status {
            Ok(status) if claims_too_much(client, &status).await => {
                let since = *wrong_since.get_or_insert(cluster.now());
                assert!(
                    cluster.now() < since + REPORTED_WITHIN,
                    "the disks hold less than {status:?}"
                );
            }
            _ => wrong_since = None,
        }
    }
}

async fn claims_too_much(client: &Client<'_>, status: &Status) -> bool {
    let cluster = client.cluster;
    let mut held = Vec::new();
    for node in status.nodes.iter().filter(|node| node.alive) {
        let drives = cluster.machines[cluster.node_at(&node.peer.addr)].drives().iter().enumerate();
        let has_failed = |at| node.failed_disks.iter().any(|it| it.dir == format!("/disk{at}"));
        let files = drives.filter(|&(at, _)| !has_failed(at)).flat_map(|(_, it)| sound_files(it));
        held.push((node.info.rack.as_deref(), folders(files.collect())));
    }
    let without = |lost: Option<&str>| {
        let left = held.iter().filter(|(rack, _)| lost.is_none() || *rack != lost);
        Vec::from_iter(left.map(|(_, folders)| folders.clone()))
    };
    // Each is some disks, and the copies that they are said to have.
    let mut claims = Vec::new();
    if status.data_losses_tolerable > 0 {
        claims.push((without(None), status.data_losses_tolerable as usize + 1));
    }
    if status.survives_rack_loss {
        claims.extend((0..cluster.setup.racks).map(|rack| (without(Some(&rack.to_string())), 1)));
    }
    let versions = Vec::from_iter(client.ledger.borrow().versions().cloned());
    for version in versions {
        let is_short = |stripes: &[_]| {
            claims.iter().any(|(disks, due)| fewest_copies(&version, stripes, disks) < *due)
        };
        let cells = version.cells;
        let locate = async move |engine: Engine| engine.catalog().locate(cells, None).await;
        if is_short(&[]) && client.ask(locate).await.is_ok_and(|it| is_short(&it.stripes)) {
            return true;
        }
    }
    false
}

fn sound_files(drive: &Drive) -> Vec<(String, u64)> {
    let (disk, mut files) = (drive.mount(), drive.files());
    files.retain(|(path, _)| !disk.stat(path).is_ok_and(|it| it.modified_ms == DAMAGED_MS));
    files
}
