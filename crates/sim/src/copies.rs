//! Watching the disks themselves, to see that no shard ever has too few copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_catalog::Version;
use halocline_core::{ErrorKind, Stripe};

use crate::Client;

const INTERVAL: Duration = Duration::from_millis(200);

/// For each shard's folder on one disk, whether it has a manifest, and its number of bricks.
pub type Folders = BTreeMap<String, (bool, usize)>;

/// Checks that every version is whole on three disks, less those that faults have harmed since the
/// last repair. A stripe has three copies less one for each missing place. It never ends.
pub async fn watch_copies(client: &Client<'_>) {
    let (mut gone, mut stripes) = (BTreeSet::new(), BTreeMap::new());
    loop {
        client.cluster.sleep(INTERVAL).await;
        let (versions, harmed) = {
            let ledger = client.ledger.borrow();
            (ledger.versions().cloned().collect::<Vec<_>>(), ledger.harmed.clone())
        };
        let machines = client.cluster.machines.iter().enumerate();
        let unharmed = machines.filter(|(node, _)| !harmed.contains(node));
        let disks: Vec<_> = unharmed.map(|(_, it)| folders(it.files())).collect();
        for version in versions {
            let (cells, stripes) =
                (version.cells, stripes.entry(version.cells).or_insert(Vec::new()));
            if fewest_copies(&version, stripes, &disks) + harmed.len() < 3 && !gone.contains(&cells)
            {
                // A version that is still there now was there when the disks were read.
                let locate = async move |engine: halocline_engine::Engine| {
                    engine.catalog().locate(cells, None).await
                };
                let found = client.insist("a version's replicas", locate).await;
                if found.as_ref().is_err_and(|cause| cause.kind == ErrorKind::Gone) {
                    gone.insert(cells);
                    continue;
                }
                // Its stripes never change, so they too are as they were then.
                *stripes = found.map(|located| located.stripes).unwrap_or_default();
                let fewest = fewest_copies(&version, stripes, &disks);
                assert!(
                    fewest + harmed.len() >= 3,
                    "{cells:?} was down to {fewest} copies, with {harmed:?} harmed"
                );
            }
        }
    }
}

pub fn folders(files: Vec<(String, u64)>) -> Folders {
    let mut folders = Folders::new();
    // Two of a node's drives may have the same file.
    let paths = BTreeSet::from_iter(files.into_iter().map(|(path, _)| path));
    for (folder, name) in paths.iter().filter_map(|path| path.rsplit_once('/')) {
        let (has_manifest, bricks) = folders.entry(folder.to_owned()).or_default();
        *has_manifest |= name.starts_with("page-");
        *bricks += usize::from(name.split('-').count() == 3);
    }
    folders
}

pub fn fewest_copies(
    Version { layout, schema, cells, .. }: &Version,
    stripes: &[Stripe],
    disks: &[Folders],
) -> usize {
    let copies = |index: u32, bricks: usize| {
        let folder = format!("shards/{}.{}.{index}", cells.job, cells.index);
        let found = disks.iter().filter_map(|disk| disk.get(&folder));
        // A manifest of one brick is implied by that brick's name.
        let needs_manifest = bricks > 1;
        found
            .filter(|&&(has_manifest, count)| (has_manifest || !needs_manifest) && count >= bricks)
            .count()
    };
    let mut shards = layout.deal(&schema.region);
    let of_stripe = |stripe: &Stripe| {
        let members = Vec::from_iter(stripe.members.iter().filter_map(|it| shards.remove(it)));
        let rows = BTreeSet::from_iter(members.iter().flatten().map(|&it| stripe.row_of(it)));
        let places = stripe.shards().zip(members.iter().map(Vec::len).chain([rows.len(); 2]));
        3usize.saturating_sub(places.filter(|&(index, bricks)| copies(index, bricks) == 0).count())
    };
    let striped = stripes.iter().map(of_stripe).min();
    let copied = shards.into_iter().map(|(index, bricks)| copies(index, bricks.len()));
    copied.chain(striped).min().expect("a version has shards")
}
