//! Watching the disks themselves, to see that no shard ever has too few copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_catalog::Version;
use halocline_core::ErrorKind;

use crate::Client;

const INTERVAL: Duration = Duration::from_millis(200);

/// For each shard's folder on one disk, whether it has a manifest, and its number of bricks.
type Folders = BTreeMap<String, (bool, usize)>;

/// Checks that every version is whole on three disks, less those that faults have harmed since the
/// last repair. It never ends.
pub async fn watch_copies(client: &Client<'_>) {
    let mut gone = BTreeSet::new();
    loop {
        client.cluster.sleep(INTERVAL).await;
        let (versions, harmed) = {
            let ledger = client.ledger.borrow();
            (ledger.versions().cloned().collect::<Vec<_>>(), ledger.harmed.clone())
        };
        let machines = client.cluster.machines.iter().enumerate();
        let unharmed = machines.filter(|(node, _)| !harmed.contains(node));
        let disks: Vec<_> = unharmed.map(|(_, it)| folders(it.drive().files())).collect();
        for version in versions {
            let (cells, fewest) = (version.cells, fewest_copies(&version, &disks));
            if fewest + harmed.len() < 3 && gone.insert(cells) {
                // A version that is still there now was there when the disks were read.
                let locate = async move |engine: halocline_engine::Engine| {
                    engine.catalog().locate(cells, None).await
                };
                let found = client.insist("a version's replicas", locate).await;
                let is_gone = found.is_err_and(|cause| cause.kind == ErrorKind::Gone);
                assert!(is_gone, "{cells:?} was down to {fewest} copies, with {harmed:?} harmed");
            }
        }
    }
}

fn folders(files: Vec<(String, u64)>) -> Folders {
    let mut folders = Folders::new();
    for (folder, name) in files.iter().filter_map(|(path, _)| path.rsplit_once('/')) {
        let (has_manifest, bricks) = folders.entry(folder.to_owned()).or_default();
        *has_manifest |= name.starts_with("page-");
        *bricks += usize::from(name.split('-').count() == 3);
    }
    folders
}

fn fewest_copies(Version { layout, schema, cells, .. }: &Version, disks: &[Folders]) -> usize {
    let copies = |(index, bricks): (u32, Vec<_>)| {
        let folder = format!("shards/{}.{}.{index}", cells.job, cells.index);
        let found = disks.iter().filter_map(|disk| disk.get(&folder));
        // A manifest of one brick is implied by that brick's name.
        let needs_manifest = bricks.len() > 1;
        found
            .filter(|&&(has_manifest, count)| {
                (has_manifest || !needs_manifest) && count >= bricks.len()
            })
            .count()
    };
    layout.deal(&schema.region).into_iter().map(copies).min().expect("a version has shards")
}
