//! A second decoder of parity, which reads the disks themselves.
//!
//! It follows the description of the format, and shares no code with the store or the engine. It
//! takes from the catalog only each stripe's shards, their nodes and the hashes of their manifests.

mod field;
mod records;

use std::collections::{BTreeMap, BTreeSet};

use halocline_catalog::Located;
use halocline_core::{ErrorKind, Result, StageId, Stripe, ensure, error};
use halocline_platform::{Access, sim::Machine};
use twox_hash::XxHash3_128;

use self::records::{Brick, Folder, Listed, Row};
use crate::{Client, Cluster};

/// Checks that every stripe of every version can do without each pair of its nodes, using only its
/// own folders. Nothing may be damaged or moving. It gives the number of stripes.
pub async fn decode_stripes(client: &Client<'_>) -> usize {
    let mut stripes = 0;
    for cells in BTreeSet::from_iter(client.versions().await.iter().map(|it| it.cells)) {
        let locate = async || {
            let ask =
                async move |it: halocline_engine::Engine| it.catalog().locate(cells, None).await;
            let found = client.insist("a version's places", ask).await;
            found.inspect_err(|cause| assert_eq!(cause.kind, ErrorKind::Gone, "{cause}")).ok()
        };
        let Some(located) = locate().await else { continue };
        for stripe in &located.stripes {
            let copies =
                stripe.shards().map(|it| located.placement.replicas(it).len()).fold(1, usize::max);
            match (0..copies)
                .try_for_each(|it| check_stripe(client.cluster, cells, &located, stripe, it))
            {
                Ok(()) => stripes += 1,
                // A version that is still there now was there when the disks were read.
                Err(fault) => assert!(locate().await.is_none(), "{cells:?}, {stripe:?}: {fault}"),
            }
        }
    }
    stripes
}

/// `copy` says which to take of a place that has three.
fn check_stripe(
    cluster: &Cluster,
    cells: StageId,
    at: &Located,
    stripe: &Stripe,
    copy: usize,
) -> Result<()> {
    let (members, mut nodes) = (stripe.members.len(), BTreeSet::new());
    let mut rows = BTreeMap::<usize, Vec<Option<Brick>>>::new();
    for (place, shard) in stripe.shards().enumerate() {
        let replicas = at.placement.replicas(shard);
        let is_tripled = replicas.len() == 3;
        let apart = BTreeSet::from_iter(replicas.iter().map(|it| cluster.node_at(&it.addr)));
        let due = if is_tripled { 3 } else { 1 };
        ensure!(apart.len() == due, Corrupt, "place {place} is on nodes {apart:?}, not on {due}");
        let node = cluster.node_at(&replicas[if is_tripled { copy } else { 0 }].addr);
        ensure!(is_tripled || nodes.insert(node), Corrupt, "node {node} has two places");
        let path = format!("shards/{}.{}.{shard}", cells.job, cells.index);
        let folder = read_folder(&cluster.machines[node], &path)?;
        let unreadable = || error!(Corrupt, "{path} on node {node} cannot be read");
        let bricks = records::manifest(&folder, &at.manifests[&shard].to_string());
        for (number, name) in bricks.ok_or_else(unreadable)? {
            let row = if place < members { number / stripe.period as usize } else { number };
            rows.entry(row).or_insert_with(|| vec![None; members + 2])[place] =
                Some(Brick::read(&folder, &name).ok_or_else(unreadable)?);
        }
    }
    for (number, places) in rows {
        let [p, q] = [members, members + 1].map(|place| {
            let row = places[place].as_ref().and_then(Row::read);
            row.ok_or_else(|| error!(Corrupt, "place {place} lacks row {number}"))
        });
        check_row(&places[..members], &[p?, q?])
            .map_err(|lost| error!(Corrupt, "row {number} cannot do without places {lost:?}"))?;
    }
    Ok(())
}

fn read_folder(machine: &Machine, path: &str) -> Result<Folder> {
    let mut disks = machine.drives().iter().map(|drive| drive.mount());
    let disk = disks.find(|disk| disk.list(path).is_ok());
    let disk = disk.ok_or_else(|| error!(Corrupt, "no drive has {path}"))?;
    let read = |name: String| {
        let file = disk.open(&format!("{path}/{name}"), Access::Read)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(&mut bytes, 0)?;
        Ok((name, bytes))
    };
    disk.list(path)?.into_iter().map(read).collect()
}

/// Fails with the first pair of places that the others do not give back exactly.
fn check_row(members: &[Option<Brick>], parities: &[Row; 2]) -> Result<(), [usize; 2]> {
    let count = members.len();
    for lost in (0..count + 2).flat_map(|second| (0..second).map(move |first| [first, second])) {
        let mut found = members.to_vec();
        let wanted = Vec::from_iter(lost.into_iter().filter(|&place| place < count));
        wanted.iter().for_each(|&place| found[place] = None);
        let left = (0..2).filter(|parity| !lost.contains(&(count + parity)));
        let left = Vec::from_iter(left.map(|parity| (parity, &parities[parity])));
        let rebuilt = Vec::from_iter(wanted.iter().map(|&it| rebuild(&found, &left, it, &wanted)));
        wanted.iter().zip(rebuilt).for_each(|(&place, brick)| found[place] = brick);
        let is_folded = |parity: usize| fold(&found, parity) == parities[parity];
        if found != members || !lost.iter().filter_map(|it| it.checked_sub(count)).all(is_folded) {
            return Err(lost);
        }
    }
    Ok(())
}

/// Parity 0 is P, and 1 is Q.
fn weight(parity: usize, place: usize) -> u8 {
    field::power_of_two(parity * place)
}

fn sum(members: &[Option<Brick>], parity: usize, number: usize) -> Vec<u8> {
    field::sum(members.iter().enumerate().filter_map(|(place, brick)| {
        Some((weight(parity, place), &brick.as_ref()?.tiles.get(number)?[..]))
    }))
}

fn fold(members: &[Option<Brick>], parity: usize) -> Row {
    let list = |Brick { key, contents, tiles }| {
        let tiles = tiles.iter().map(|tile| (tile.len(), XxHash3_128::oneshot(tile))).collect();
        Listed { key, contents, tiles }
    };
    let sums = members.iter().flatten().map(|brick| brick.tiles.len()).max().unwrap_or(0);
    Row {
        index: members.iter().map(|brick| brick.clone().map(list)).collect(),
        sums: (0..sums).map(|number| sum(members, parity, number)).collect(),
    }
}

/// The brick at a data place, given as many parities as there are data places `lost`.
fn rebuild(
    others: &[Option<Brick>],
    parities: &[(usize, &Row)],
    place: usize,
    lost: &[usize],
) -> Option<Brick> {
    let Listed { key, contents, tiles } = parities[0].1.index.get(place)?.as_ref()?;
    let tile = |(number, &(len, _)): (usize, &(usize, u128))| {
        // What the lost places add up to in a parity.
        let rest = |&(parity, row): &(usize, &Row)| {
            Some(field::sum([(1, &row.sums.get(number)?[..]), (1, &sum(others, parity, number))]))
        };
        let (mut multiple, mut factor) = (rest(&parities[0])?, weight(parities[0].0, place));
        if let Some(&other) = lost.iter().find(|&&other| other != place) {
            multiple = field::sum([(weight(1, other), &multiple[..]), (1, &rest(&parities[1])?)]);
            factor = weight(1, other) ^ weight(1, place);
        }
        Some(field::sum([(field::inverse(factor), multiple.get(..len)?)]))
    };
    let tiles = tiles.iter().enumerate().map(tile).collect::<Option<_>>()?;
    Some(Brick { key: key.clone(), contents: contents.clone(), tiles })
}
