//! Choosing which of the nodes that have each shard's source is to hold it, so that all hold about
//! the same bytes.
//!
//! A node has only a few shards, so one that takes a shard must usually pass another on. Such chains
//! are tried at random, and at first a slightly worse spread is accepted too (journal/parity-speed.md).

use std::collections::BTreeMap;

use fastrand::Rng;
use halocline_core::NodeId;

/// The chains that are tried for each shard, and the most in all. One takes about 0.3 µs.
const CHAINS_A_SHARD: usize = 400;
const MOST_CHAINS: usize = 250_000;
/// The most shards that one chain moves.
const LINKS: usize = 4;
/// By how much the first chains may raise the sum of the squared loads, in squares of the mean shard.
const SLACK: f64 = 0.4;

/// Nodes go by their numbers here.
struct Spread {
    /// By shard, its size and its nodes, with its holder first.
    shards: Vec<(f64, Vec<usize>)>,
    loads: Vec<f64>,
    held: Vec<Vec<usize>>,
}

/// Takes each shard's size and nodes, largest shard first, and gives its holder. The same shards
/// always get the same holders.
pub fn choose<'a>(shards: impl Iterator<Item = (u64, &'a [NodeId])>) -> Vec<NodeId> {
    let (mut numbers, mut nodes) = (BTreeMap::new(), Vec::new());
    let mut number = |&node: &NodeId| {
        *numbers.entry(node).or_insert_with(|| {
            nodes.push(node);
            nodes.len() - 1
        })
    };
    let shards = shards.map(|(bytes, its)| (bytes as f64, its.iter().map(&mut number).collect()));
    let mut spread = Spread::greedy(shards.collect(), nodes.len());
    spread.anneal();
    spread.shards.iter().map(|(_, its)| nodes[its[0]]).collect()
}

impl Spread {
    fn greedy(mut shards: Vec<(f64, Vec<usize>)>, nodes: usize) -> Self {
        let (mut loads, mut held) = (vec![0f64; nodes], vec![Vec::new(); nodes]);
        for (shard, (bytes, nodes)) in shards.iter_mut().enumerate() {
            nodes.sort_by(|&a, &b| loads[a].total_cmp(&loads[b]));
            loads[nodes[0]] += *bytes;
            held[nodes[0]].push(shard);
        }
        Self { shards, loads, held }
    }

    fn anneal(&mut self) {
        let (count, mut random) = (self.shards.len(), Rng::with_seed(0));
        let mean = self.loads.iter().sum::<f64>() / count as f64;
        let chains = (CHAINS_A_SHARD * count).min(MOST_CHAINS);
        for left in (0..chains).rev() {
            let heat = left as f64 / chains as f64;
            let slack = SLACK * mean * mean * heat * heat * heat * random.f64();
            self.try_chain(left % count, slack, &mut random);
        }
    }

    /// Moves a shard, then one of its taker's, and so on, until the spread is no more than `slack`
    /// worse. Failing that, it puts them all back.
    fn try_chain(&mut self, mut shard: usize, mut slack: f64, random: &mut Rng) {
        let mut moves = [None; LINKS];
        for link in &mut moves {
            let Some(to) = random.choice(1..self.shards[shard].1.len()) else { break };
            *link = Some((shard, to));
            slack -= self.pass(shard, to);
            if slack >= 0.0 {
                return;
            }
            let (_, others) = self.held[self.shards[shard].1[0]].split_last().expect("it took one");
            let Some(&next) = random.choice(others) else { break };
            shard = next;
        }
        for (shard, to) in moves.into_iter().rev().flatten() {
            self.pass(shard, to);
        }
    }

    /// Gives a shard to another of its nodes, and says how the sum of the squared loads has changed.
    /// Doing it again undoes it.
    fn pass(&mut self, shard: usize, to: usize) -> f64 {
        let (bytes, ref mut nodes) = self.shards[shard];
        let (giver, taker) = (nodes[0], nodes[to]);
        nodes.swap(0, to);
        self.held[giver].retain(|&other| other != shard);
        self.held[taker].push(shard);
        self.loads[giver] -= bytes;
        self.loads[taker] += bytes;
        2.0 * bytes * (self.loads[taker] - self.loads[giver] - bytes)
    }
}
