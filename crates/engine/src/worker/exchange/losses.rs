//! Which passes need a shard that is lost. It does no I/O.
//!
//! To find that out by asking would take hundreds of messages for each brick, since whoever is
//! refused a value asks every other node that could make it.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Action, BrickId, Gather, Region, Result, Table};
use parking_lot::Mutex;

use crate::{wire::LostShards, worker::plan::FormulaPlan};

pub struct Losses {
    plan: Arc<FormulaPlan>,
    pub shards: LostShards,
    /// By operator, whether a brick lacks a halo.
    halos: Mutex<BTreeMap<(usize, BrickId), bool>>,
    /// By operator and column, the earliest brick that can have no total.
    columns: Mutex<BTreeMap<(usize, BrickId), Option<BrickId>>>,
}

impl Losses {
    pub fn new(plan: Arc<FormulaPlan>, shards: LostShards) -> Self {
        Self { plan, shards, halos: Mutex::default(), columns: Mutex::default() }
    }

    /// Whether the pass that makes these operators in a brick can never have its inputs.
    pub fn prevent(&self, brick: BrickId, goals: &[usize]) -> bool {
        let operators = self.plan.formula().in_pass(goals);
        operators.into_iter().any(|operator| self.starve(operator, brick) == Ok(true))
    }

    fn starve(&self, operator: usize, brick: BrickId) -> Result<bool> {
        let (plan, this) = (&self.plan, self.plan.operator(operator));
        Ok(match &this.action {
            Action::Read(array) => self.shards.contains(&(*array, plan.layout().shard_of(brick))),
            Action::Gather(gather) => self.lacks(gather, &plan.cells_made(operator, brick)?)?,
            Action::Cascade(_) => {
                let frames = plan.frames(operator, brick)?;
                frames.iter().any(|(_, gather, cells)| self.lacks(gather, cells) == Ok(true))
            }
            Action::Map(_)
            | Action::Chain(_)
            | Action::Run(_)
            | Action::Lines(_)
            | Action::Blocks(_)
            | Action::Product(_) => false,
            Action::Scan(_) | Action::Recur(_) => {
                self.first_without_total(operator, brick)?.is_some_and(|first| {
                    let scan = this.action.course().expect("it has one");
                    let [first, own] =
                        [first, brick].map(|it| plan.layout().position(it)[scan.axis]);
                    if scan.reverse { first > own } else { first < own }
                })
            }
            Action::Stencil(stencil) => {
                let cells = plan.cells_made(operator, brick)?;
                remembered(&self.halos, (operator, brick), || {
                    let (window, layout) = (stencil.window(&this.domain, &cells), plan.layout());
                    window.parts.iter().any(|(part, offset)| {
                        let is_needed =
                            |it: Region| stencil.touches(&it.plus(offset), &window.inner);
                        layout.bricks(part).filter(|&it| it != brick).any(|neighbour| {
                            layout.clip(neighbour, part).is_some_and(is_needed)
                                && self.prevent(neighbour, &this.inputs)
                        })
                    })
                })
            }
            Action::Reduce(_) => self.first_without_total(operator, brick)?.is_some(),
        })
    }

    /// Whether some cells of a gather take any that are lost.
    fn lacks(&self, gather: &Gather, cells: &Region) -> Result<bool> {
        let Table::Stored(array) = gather.table else { return Ok(false) };
        let (taken, layout) = (gather.taken(cells), &self.plan.table(array)?.layout);
        Ok(layout.bricks(&taken.bounds).any(|it| {
            self.shards.contains(&(array, layout.shard_of(it)))
                && layout.clip(it, &taken.bounds).is_some_and(|part| taken.meets(&part))
        }))
    }

    fn first_without_total(&self, operator: usize, through: BrickId) -> Result<Option<BrickId>> {
        let (column, this) = (self.plan.column(operator, through)?, self.plan.operator(operator));
        Ok(remembered(&self.columns, (operator, column.id()), || {
            let mut bricks = Vec::from_iter(column.bricks(column.root()));
            if matches!(this.action, Action::Scan(scan) if scan.reverse) {
                bricks.reverse();
            }
            bricks.into_iter().find(|&brick| self.prevent(brick, &this.inputs))
        }))
    }
}

/// `find` runs unlocked, since it may come back here.
fn remembered<K: Ord, V: Copy>(all: &Mutex<BTreeMap<K, V>>, key: K, find: impl Fn() -> V) -> V {
    let known = all.lock().get(&key).copied();
    known.unwrap_or_else(|| {
        let found = find();
        all.lock().insert(key, found);
        found
    })
}
