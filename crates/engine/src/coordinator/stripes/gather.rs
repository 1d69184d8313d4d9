//! Rearranging a group's stripes, so that their keepers have more of the source on their own disks.
//!
//! Members, holders and keepers are swapped at random. At first worse plans are accepted too, and even
//! those that give a node two places in a stripe. On twelve nodes, the bytes that must be sent fall
//! from 1.6 sources to 0.75, and holders become less even (journal/local-parity.md).

use fastrand::Rng;
use halocline_catalog::Racks;
use halocline_core::{NodeId, Stripe};

use super::Draft;

/// The swaps that are tried for each shard. One takes about 0.3 µs.
const SWAPS_A_SHARD: usize = 600;
/// What the squares of the bytes that a node keeps, and of those that it lacks, count for beside
/// those of the bytes that it holds. All are in mean shards.
const KEPT: f64 = 0.5;
const LACKED: f64 = 0.2;
/// At the first swap and at the last: what a node with two places costs, and how much worse a plan
/// may usually get.
const CLASH: [f64; 2] = [0.5, 4.0];
const SLACK: [f64; 2] = [1.0, 0.2];

/// Nodes go by their position in the group here, and a set of them is a mask.
#[derive(Clone, Copy)]
struct Member {
    /// Its stripe and place as it came.
    origin: (usize, usize),
    size: f64,
    sources: u64,
    holder: usize,
}

#[derive(Default)]
struct Row {
    members: Vec<Member>,
    keepers: [usize; Stripe::PARITIES],
}

impl Row {
    fn nodes(&self) -> impl Iterator<Item = usize> + Clone {
        self.members.iter().map(|it| it.holder).chain(self.keepers)
    }

    fn copy(&mut self, other: &Self) {
        self.members.clone_from(&other.members);
        self.keepers = other.keepers;
    }
}

#[derive(Clone)]
struct Loads {
    /// By node, what it holds, keeps, and lacks of what it keeps.
    bytes: Vec<[f64; 3]>,
    clashes: f64,
}

impl Loads {
    fn add(&mut self, row: &Row, sign: f64) {
        for &Member { size, sources, holder, .. } in &row.members {
            self.bytes[holder][0] += sign * size;
            for keeper in row.keepers {
                self.bytes[keeper][1] += sign * size;
                self.bytes[keeper][2] += sign * size * (!sources >> keeper & 1) as f64;
            }
        }
        let nodes = row.nodes().fold(0u64, |mask, node| mask | 1 << node).count_ones();
        self.clashes += sign * (row.nodes().count() - nodes as usize) as f64;
    }

    fn cost(&self, clash: f64) -> f64 {
        let of = |&[held, kept, lacked]: &[f64; 3]| {
            held * held + KEPT * kept * kept + LACKED * lacked * lacked
        };
        self.bytes.iter().map(of).sum::<f64>() + clash * self.clashes
    }
}

/// The group has at most 64 nodes, and each stripe its keepers. The same stripes always give the same.
pub fn gather(drafts: &mut [Draft], group: &[NodeId], racks: &Racks) {
    let number = |node: &NodeId| group.iter().position(|it| it == node);
    let count: usize = drafts.iter().map(|it| it.members.len()).sum();
    let mean = drafts.iter().map(Draft::bytes).sum::<u64>() as f64 / count as f64;
    let row = |(stripe, draft): (usize, &Draft)| {
        let members = draft.members.iter().enumerate().map(|(place, it)| Member {
            origin: (stripe, place),
            size: it.bytes as f64 / mean,
            sources: it.nodes.iter().filter_map(number).fold(0, |mask, node| mask | 1 << node),
            holder: number(&it.holder()).expect("a holder is in its group"),
        });
        let keeper = |at| number(&draft.keepers[at]).expect("a keeper is in its group");
        Row { members: members.collect(), keepers: std::array::from_fn(keeper) }
    };
    let is_crowded = |row: &Row| {
        let nodes = row.nodes().map(|it| group[it]);
        nodes.clone().enumerate().any(|(at, node)| racks.crowds(node, nodes.clone().take(at)))
    };
    let rows = drafts.iter().enumerate().map(row).collect();
    let rows =
        anneal(rows, group.len(), SWAPS_A_SHARD * count, |it| racks.is_empty() || !is_crowded(it));
    let before = drafts.to_vec();
    for (draft, Row { members, keepers }) in drafts.iter_mut().zip(rows) {
        let candidate = |Member { origin: (stripe, place), holder, .. }| {
            before[stripe].members[place].clone().held_by(group[holder])
        };
        draft.members = members.into_iter().map(candidate).collect();
        draft.keepers = keepers.map(|it| group[it]).into();
    }
}

/// The best plan that it meets in which every row `fits`, and no node has two places in one.
fn anneal(mut rows: Vec<Row>, nodes: usize, swaps: usize, fits: impl Fn(&Row) -> bool) -> Vec<Row> {
    let (mut loads, mut random) =
        (Loads { bytes: vec![[0.0; 3]; nodes], clashes: 0.0 }, Rng::with_seed(0));
    let mut best = Vec::from_iter(rows.iter().map(|_| Row::default()));
    best.iter_mut().zip(&rows).for_each(|(best, row)| best.copy(row));
    rows.iter().for_each(|row| loads.add(row, 1.0));
    let (mut least, mut tried, mut pair) = (loads.cost(0.0), loads.clone(), <[Row; 2]>::default());
    for done in 0..swaps {
        let at = [(); 2].map(|()| random.usize(..rows.len()));
        if at[0] == at[1] {
            continue;
        }
        tried.bytes.clone_from(&loads.bytes);
        tried.clashes = loads.clashes;
        pair.iter_mut().zip(at).for_each(|(row, at)| row.copy(&rows[at]));
        pair.iter().for_each(|row| tried.add(row, -1.0));
        swap(&mut pair, &mut random);
        pair.iter().for_each(|row| tried.add(row, 1.0));
        let part = done as f64 / swaps as f64;
        let [clash, slack] = [CLASH, SLACK].map(|[first, last]| first * (last / first).powf(part));
        let cost = tried.cost(clash);
        if cost - loads.cost(clash) < -slack * random.f64().ln() && pair.iter().all(&fits) {
            std::mem::swap(&mut loads, &mut tried);
            pair.iter().zip(at).for_each(|(row, at)| rows[at].copy(row));
            if loads.clashes == 0.0 && cost < least {
                least = cost;
                best.iter_mut().zip(&rows).for_each(|(best, row)| best.copy(row));
            }
        }
    }
    best
}

/// Makes one small change to two stripes.
fn swap([one, other]: &mut [Row; 2], random: &mut Rng) {
    let (here, there) = (random.usize(..one.members.len()), random.usize(..other.members.len()));
    let place_of = |holder| other.members.iter().position(|it| it.holder == holder);
    let rehold = |member: &mut Member, random: &mut Rng| {
        let others = random.u32(..member.sources.count_ones());
        let sources = (0..others).fold(member.sources, |mask, _| mask & (mask - 1));
        member.holder = sources.trailing_zeros() as usize;
    };
    match random.u8(..8) {
        0 => std::mem::swap(
            &mut one.keepers[random.usize(..2)],
            &mut other.keepers[random.usize(..2)],
        ),
        // A node that takes a shard may have to pass another on.
        1 | 2 => {
            rehold(&mut one.members[here], random);
            if let Some(there) = place_of(one.members[here].holder) {
                rehold(&mut other.members[there], random);
            }
        }
        3 | 4 => {
            let there = place_of(one.members[here].holder).unwrap_or(there);
            std::mem::swap(&mut one.members[here], &mut other.members[there]);
        }
        _ => {
            std::mem::swap(&mut one.members[here], &mut other.members[there]);
            if random.bool() {
                rehold(&mut one.members[here], random);
                rehold(&mut other.members[there], random);
            }
        }
    }
}
