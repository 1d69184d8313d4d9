//! One brick of some of a formula's nodes, once all that it needs of other bricks has come.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::try_join_all;
use halocline_core::{Action, BrickId, Digest, Node, Region, Result, error};
use halocline_store::Key;

use super::{
    carries::Carry,
    halos::{ALL_TIME, Halo, NO_TIME},
    run::{Run, Source},
    scan::hash,
};
use crate::{Reservation, crosscheck::Role};

/// About what a schedule holds for each tile of each node.
const STEP_BYTES: u64 = 160;

pub struct Task {
    pub run: Arc<Run>,
    pub brick: BrickId,
    /// By node.
    pub parts: BTreeMap<usize, Part>,
}

/// One node's share of a brick.
pub struct Part {
    /// The cells that it makes. A scan passes through all that it reads.
    pub cells: Region,
    /// The hash of all that they depend on.
    pub key: Digest,
    pub supply: Supply,
}

/// What a part has besides its inputs.
pub enum Supply {
    Nothing,
    Stored(Source),
    Carry(Carry),
    Halos(Vec<Halo>),
    /// A hash that stands for cells which are fetched only if they turn out to be needed.
    Promise(Digest),
}

impl Task {
    pub fn node(&self, node: usize) -> &Node {
        &self.run.formula.nodes[node]
    }

    /// Adds a node whose inputs are there.
    pub fn add(&mut self, node: usize, cells: Region, supply: Supply) -> Digest {
        let key = self.key(node, &cells, &supply);
        self.parts.insert(node, Part { cells, key, supply });
        key
    }

    /// The key of a scan's total, which no carry changes. None if no other brick needs it.
    pub fn total_key(&self, node: usize) -> Option<Digest> {
        let Part { cells, supply: Supply::Carry(carry), .. } = &self.parts[&node] else {
            return None;
        };
        let alone = Supply::Carry(Carry { seed: carry.seed.clone(), ..Carry::default() });
        (carry.dependants > 0).then(|| self.key(node, cells, &alone))
    }

    fn key(&self, node: usize, cells: &Region, supply: &Supply) -> Digest {
        let Node { action, inputs, domain, .. } = self.node(node);
        let supplied = match (supply, action) {
            (Supply::Stored(source), _) => source.entry.hash,
            (Supply::Promise(digest), _) => *digest,
            (Supply::Carry(Carry { carry, seed, is_apart, .. }), _) => {
                let faces = [carry, seed].map(|face| face.as_ref().map(|face| hash(&face.lanes)));
                Digest::of_value(&(faces, is_apart))
            }
            (Supply::Halos(halos), Action::Stencil(stencil)) => {
                let marks: Vec<_> = halos.iter().map(|halo| (&halo.cells, &halo.marks)).collect();
                stencil.hash_with(&stencil.window(domain, cells), &marks)
            }
            _ => Digest::default(),
        };
        let inputs: Vec<_> = inputs.iter().filter_map(|it| Some(self.parts.get(it)?.key)).collect();
        self.run.key(node, "part", cells, &(inputs, supplied))
    }
}

impl Run {
    /// Waits for all that a brick of these nodes needs. A lazy task gets only the marks of its halos.
    pub async fn task(
        self: &Arc<Self>,
        brick: BrickId,
        goals: &[usize],
        is_lazy: bool,
    ) -> Result<Task> {
        let is_lazy =
            is_lazy || self.forerunner(Key::in_lineage(self.lineage, brick).lineage_key).is_some();
        let supply = |node: usize| async move {
            let cells = self.cells_made(node, brick)?;
            let supply = match &self.formula.nodes[node].action {
                Action::Read(stored) => Supply::Stored(self.source(*stored, brick).await?),
                Action::Gather(gather) => Supply::Promise(self.table_hash(node, gather, &cells)?),
                Action::Map(_) => Supply::Nothing,
                Action::Scan(scan) => Supply::Carry(self.carry(node, *scan, brick).await?),
                Action::Stencil(_) => {
                    let span = if is_lazy { NO_TIME } else { ALL_TIME };
                    Supply::Halos(self.halos(node, brick, &cells, &span).await?)
                }
                Action::Reduce(_) => Supply::Promise(self.column_hash(node, brick).await?),
            };
            Ok::<_, halocline_core::Error>((node, cells, supply))
        };
        let mut task = Task { run: self.clone(), brick, parts: BTreeMap::new() };
        let nodes = self.formula.in_pass(goals);
        for (node, cells, supply) in try_join_all(nodes.into_iter().map(supply)).await? {
            task.add(node, cells, supply);
        }
        Ok(task)
    }

    fn cells_made(&self, node: usize, brick: BrickId) -> Result<Region> {
        match &self.formula.nodes[node] {
            Node { action: Action::Scan(_), .. } => self.cells_read(node, brick),
            Node { wanted, .. } => self.layout.clip(brick, wanted).ok_or_else(|| unused(brick)),
        }
    }

    /// The cells of a brick of its inputs that a node reads.
    pub fn cells_read(&self, node: usize, brick: BrickId) -> Result<Region> {
        self.layout.clip(brick, &self.formula.nodes[node].reads()).ok_or_else(|| unused(brick))
    }

    /// About how much memory a task's carries, halos, tables and schedule take.
    pub fn task_bytes(&self, brick: BrickId, goals: &[usize]) -> u64 {
        let nodes = &self.formula.nodes;
        let bytes = |node: usize| {
            let Node { action, inputs, dtype, domain, .. } = &nodes[node];
            let cells = self.cells_made(node, brick).ok()?;
            let steps = self.layout.tiling(&cells).positions().cells() * STEP_BYTES;
            Some(
                steps
                    + match action {
                        Action::Read(_) | Action::Map(_) => 0,
                        Action::Gather(gather) => {
                            self.table_cells(gather, &cells) * dtype.size() as u64
                        }
                        Action::Scan(scan) => {
                            // A piece of a chunk needs a seed as well.
                            let faces = self.layout.cuts[scan.axis].pieces().min(2);
                            cells.cells() / cells.len(scan.axis) * faces * 8
                        }
                        Action::Stencil(stencil) => {
                            let margin =
                                stencil.window(domain, &cells).outer.cells() - cells.cells();
                            margin * nodes[inputs[0]].dtype.size() as u64
                        }
                        Action::Reduce(_) => cells.cells() * dtype.size() as u64,
                    },
            )
        };
        self.formula.in_pass(goals).into_iter().filter_map(bytes).sum()
    }

    /// About how much memory the task behind a node's summary of a brick takes.
    pub fn summary_bytes(&self, node: usize, brick: BrickId) -> u64 {
        self.task_bytes(brick, &self.formula.nodes[node].inputs)
    }

    /// Waits for room for such tasks.
    pub async fn summary_room(&self, node: usize, bytes: u64, role: Role) -> Vec<Reservation> {
        let (depth, memory) = (self.depths[node], &self.local.memory);
        match role {
            Role::Author => vec![
                self.summary_inputs[depth].reserve(bytes).await,
                memory.summary_inputs[depth].reserve(bytes).await,
            ],
            Role::Witness => vec![memory.witness_inputs[depth].reserve(bytes).await],
        }
    }
}

fn unused(brick: BrickId) -> halocline_core::Error {
    error!(Internal, "the job does not read brick {brick}")
}
