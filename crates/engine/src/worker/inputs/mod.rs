//! All that a pass over one brick depends on, and the cache keys that follow from it.
//!
//! Each operator's key hashes what it does, its inputs' keys, and whatever it was supplied with. So
//! the last operator's key names the brick's cells without any of them being read.

mod fingerprints;
mod opened;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Action, BrickId, Digest, Operator, Region};
use halocline_store::Buffer;

pub use self::{
    fingerprints::BrickFingerprints,
    opened::{Loaded, Opened},
};
use super::{context::StoredBrick, plan::FormulaPlan};
use crate::wire::{Fingerprints, Partial, StoredTile};

/// One brick of some of a formula's operators.
pub struct BrickInputs {
    plan: Arc<FormulaPlan>,
    brick: BrickId,
    /// By operator.
    parts: BTreeMap<usize, Part>,
}

/// One operator's part of a brick.
pub struct Part {
    /// See [`FormulaPlan::cells_made`].
    pub cells: Region,
    /// The hash of all that those cells depend on.
    pub key: Digest,
    pub supplied: Supplied,
}

/// What an operator has besides the cells of other operators.
pub enum Supplied {
    Nothing,
    Stored(StoredBrick),
    Carry(Carry),
    Halos(Vec<Halo>),
    /// Hashes that stand for a table's cells or a reduction's results: one for each slab, or one for
    /// all. Those are fetched only if the brick has to be computed.
    Deferred(Vec<Digest>),
}

/// All that a scan met before a brick.
#[derive(Clone, Default)]
pub struct Carry {
    /// The total of the chunks before the brick.
    pub carry: Option<Partial>,
    /// For a piece of a chunk, the total of the pieces before it.
    pub seed: Option<Partial>,
    /// How many of the output's bricks have this one's total in their carry or seed.
    pub dependants: u64,
    /// Whether the scan is not along time and meets no other brick. Each slab can then be scanned
    /// alone, and nothing needs the brick's total.
    pub is_isolated: bool,
}

/// What a stencil's window has of one other brick.
pub struct Halo {
    pub region: Region,
    pub fingerprints: Fingerprints,
    /// None if only the fingerprints were asked for.
    pub cells: Option<HaloCells>,
}

pub enum HaloCells {
    /// As another node sent them, in boxes.
    Encoded(Vec<StoredTile>),
    /// As this node made them.
    Plain(Buffer),
}

impl BrickInputs {
    pub fn new(plan: Arc<FormulaPlan>, brick: BrickId) -> Self {
        Self { plan, brick, parts: BTreeMap::new() }
    }

    pub fn brick(&self) -> BrickId {
        self.brick
    }

    pub fn part(&self, operator: usize) -> &Part {
        &self.parts[&operator]
    }

    pub fn into_parts(self) -> BTreeMap<usize, Part> {
        self.parts
    }

    /// Its scans, in the order of their operators.
    pub fn scans(&self) -> impl Iterator<Item = (usize, &Carry)> {
        self.parts.iter().filter_map(|(&operator, part)| match &part.supplied {
            Supplied::Carry(carry) => Some((operator, carry)),
            _ => None,
        })
    }

    /// Adds an operator, and gives its key.
    pub fn add(&mut self, operator: usize, cells: Region, supplied: Supplied) -> Digest {
        let is_in_order = self.parts.keys().all(|&added| added < operator);
        assert!(is_in_order, "an operator's key is made after those of its inputs");
        let key = self.key(operator, &cells, &supplied);
        self.parts.insert(operator, Part { cells, key, supplied });
        key
    }

    /// The cache key of the output's brick. A stored brick records the hash of each scan's total,
    /// so the key covers all that those totals depend on, as well as the cells.
    pub fn output_key(&self) -> Digest {
        let operators = self.scans().map(|(operator, _)| operator).chain([self.plan.root()]);
        let keys: Vec<_> = operators.map(|operator| self.parts[&operator].key).collect();
        self.plan.stage().cache_key(&self.plan.stage().cells_of(self.brick), &keys)
    }

    /// The cache key of a scan's total, which no carry changes. None if no other brick needs it.
    pub fn total_key(&self, operator: usize) -> Option<Digest> {
        let Part { cells, supplied: Supplied::Carry(carry), .. } = &self.parts[&operator] else {
            panic!("operator {operator} is not a scan")
        };
        if carry.dependants == 0 {
            return None;
        }
        let seed_only = Carry { seed: carry.seed.clone(), ..Carry::default() };
        Some(self.key(operator, cells, &Supplied::Carry(seed_only)))
    }

    fn key(&self, operator: usize, cells: &Region, supplied: &Supplied) -> Digest {
        let Operator { action, inputs, domain, .. } = self.plan.operator(operator);
        let supplied = match (action, supplied) {
            (Action::Read(_), Supplied::Stored(brick)) => brick.entry.hash,
            (
                Action::Gather(_) | Action::Reduce(_) | Action::Cascade(_),
                Supplied::Deferred(hashes),
            ) => Digest::of_value(hashes),
            (
                Action::Map(_)
                | Action::Chain(_)
                | Action::Run(_)
                | Action::Lines(_)
                | Action::Blocks(_)
                | Action::Product(_),
                Supplied::Nothing,
            ) => Digest::default(),
            (
                Action::Scan(_) | Action::Recur(_),
                Supplied::Carry(Carry { carry, seed, is_isolated, .. }),
            ) => {
                let hashes = [carry, seed].map(|it| it.as_ref().map(Partial::key));
                Digest::of_value(&(hashes, is_isolated))
            }
            (Action::Stencil(stencil), Supplied::Halos(halos)) => {
                let halos: Vec<_> = halos.iter().map(|it| (&it.region, &it.fingerprints)).collect();
                stencil.hash_with(&stencil.window(domain, cells), &halos)
            }
            _ => panic!("operator {operator} was supplied as another kind of operator"),
        };
        // A reduction's input is made in other passes, so it may have no part here.
        let inputs: Vec<_> = inputs.iter().filter_map(|it| Some(self.parts.get(it)?.key)).collect();
        self.plan.cache_key(operator, "part", cells, &(inputs, supplied))
    }
}
