//! One pass over a brick: tiles go from node to node through the cache, as a [`Schedule`] says.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use halocline_core::{
    Action, DType, Function, Map, Node, Packing, Region, Result, Tiling, copy_cells, error,
};
use halocline_store::{Brick, Buffer};
use tokio::sync::oneshot;

use super::{
    run::Run,
    scan::Lanes,
    schedule::{Schedule, Step},
    stencil::Windows,
    tables::Borrowed,
};
use crate::local::PRODUCER_BYTES;

/// Steps that count as one tile's work: enough to read it, compute it and hand it over.
const STEPS_A_TILE: usize = 3;

/// Some cells in memory.
#[derive(Default)]
pub struct Tile {
    pub region: Region,
    pub cells: Buffer,
    /// The packings that may have made them.
    pub packings: Vec<Packing>,
}

/// What makes one node's tiles.
pub enum TileMaker {
    Read(Brick),
    Gather(Borrowed),
    Map(Map),
    Scan(Lanes),
    Stencil(Box<Windows>),
    /// A reduction's results, in boxes.
    Results(Vec<(Region, Bytes)>),
}

pub struct Pass {
    run: Arc<Run>,
    workers: BTreeMap<usize, TileMaker>,
    tilings: BTreeMap<usize, Tiling>,
    schedule: Schedule,
    done: usize,
    /// The tiles that later steps will read, by the step that made them.
    tiles: BTreeMap<usize, Tile>,
    spare: Vec<Tile>,
}

impl Pass {
    pub fn new(
        run: Arc<Run>,
        mut workers: BTreeMap<usize, TileMaker>,
        tilings: BTreeMap<usize, Tiling>,
        schedule: Schedule,
    ) -> Self {
        for (&node, worker) in &mut workers {
            if let TileMaker::Read(brick) = worker {
                let reads = schedule.steps.iter().filter(|it| it.node == node && !it.is_delivery);
                brick.read_ahead(reads.map(|step| step.position.clone()));
            }
        }
        let (tiles, spare) = Default::default();
        Self { run, workers, tilings, schedule, done: 0, tiles, spare }
    }

    /// About the most memory that it will hold.
    pub fn memory_bytes(&self) -> u64 {
        let tables = self.workers.values().filter_map(|worker| match worker {
            TileMaker::Gather(table) => Some(table.memory_bytes()),
            _ => None,
        });
        PRODUCER_BYTES.max(self.schedule.bytes + PRODUCER_BYTES / 2) + tables.sum::<u64>()
    }

    /// Its scans, in the order of their nodes.
    pub fn scans(&self) -> impl DoubleEndedIterator<Item = &Lanes> {
        self.workers.values().filter_map(|worker| match worker {
            TileMaker::Scan(lanes) => Some(lanes),
            _ => None,
        })
    }

    /// A scan's total, which comes when its last lane ends.
    pub fn promise_total(&mut self, node: usize) -> oneshot::Receiver<Vec<Bytes>> {
        let Some(TileMaker::Scan(lanes)) = self.workers.get_mut(&node) else {
            unreachable!("node {node} is a scan of this pass")
        };
        lanes.promise_total()
    }

    /// Does about one tile's work, and delivers at most one tile, cut to `wanted`.
    /// False once nothing is left.
    pub fn advance(
        &mut self,
        wanted: &Region,
        mut deliver: impl FnMut(&[u64], &Tile),
    ) -> Result<bool> {
        for _ in 0..STEPS_A_TILE {
            let Some(step) = self.schedule.steps.get_mut(self.done) else { break };
            let (position, inputs) =
                (std::mem::take(&mut step.position), std::mem::take(&mut step.inputs));
            let step = Step { position, inputs, ..*step };
            self.take(&step, wanted, &mut deliver)?;
            for input in step.inputs {
                self.schedule.steps[input].uses -= 1;
                if self.schedule.steps[input].uses == 0 {
                    self.spare.extend(self.tiles.remove(&input));
                }
            }
            self.done += 1;
            if step.uses == 0 {
                break;
            }
        }
        Ok(self.done < self.schedule.steps.len())
    }

    fn take(
        &mut self,
        step: &Step,
        wanted: &Region,
        deliver: &mut impl FnMut(&[u64], &Tile),
    ) -> Result<()> {
        let Self { run, workers, tilings, schedule, tiles, spare, done } = self;
        let (node, tile) =
            (&run.formula.nodes[step.node], tilings[&step.node].tile(&step.position));
        let bounds = match node.action {
            _ if step.is_delivery => wanted,
            Action::Stencil(_) => &node.domain,
            _ => &tile,
        };
        let mut crop = |input: &usize| {
            let (whole, dtype) =
                (&tiles[input], run.formula.nodes[schedule.steps[*input].node].dtype);
            let part = whole.region.intersect(bounds).expect("the tile is needed");
            (part != whole.region).then(|| whole.cut(part, dtype, spare.pop().unwrap_or_default()))
        };
        let cropped: Vec<_> = step.inputs.iter().map(&mut crop).collect();
        let inputs = step.inputs.iter().zip(&cropped);
        let inputs: Vec<_> = inputs.map(|(it, cut)| cut.as_ref().unwrap_or(&tiles[it])).collect();
        if step.is_delivery {
            deliver(&step.position, inputs[0]);
        } else {
            let mut output = (step.uses > 0).then(|| spare.pop().unwrap_or_default());
            if let Some(output) = &mut output {
                output.reset(tile.clone(), node.dtype);
            }
            let worker = workers.get_mut(&step.node).expect("the node is in the pass");
            worker.make(node, (&step.position, &tile), &inputs, output.as_mut())?;
            let is_root = step.node + 1 == run.formula.nodes.len();
            if let Some(mut output) = output {
                if is_root && matches!(node.action, Action::Read(_) | Action::Gather(_)) {
                    halocline_kernels::canonicalise(node.dtype, &mut output.cells);
                }
                if is_root {
                    run.local.platform.host.computed("cells", &mut output.cells);
                }
                tiles.insert(*done, output);
            }
        }
        spare.extend(cropped.into_iter().flatten());
        Ok(())
    }
}

impl TileMaker {
    /// Only a scan is ever asked to pass through a tile with no output.
    fn make(
        &mut self,
        node: &Node,
        (position, tile): (&[u64], &Region),
        inputs: &[&Tile],
        output: Option<&mut Tile>,
    ) -> Result<()> {
        let output = match (&mut *self, output) {
            (Self::Scan(lanes), output) => return lanes.feed(node, position, inputs, output),
            (_, output) => output.expect("the tile was pulled"),
        };
        match self {
            Self::Read(brick) => {
                brick.read_part(position, tile, &mut output.cells)?;
                output.packings = brick.packings();
            }
            Self::Gather(table) => table.fill(tile, &mut output.cells)?,
            Self::Map(map) => {
                let cells: Vec<&[u8]> = inputs.iter().map(|input| &input.cells[..]).collect();
                halocline_kernels::map(map, &cells, &mut output.cells).map_err(|place| {
                    let (cell, dtype) = (node.index_of(&tile.point(place as u64)), node.dtype);
                    error!(
                        Invalid,
                        "cell {cell:?} is missing or does not fit {dtype}; use fillna or clip first"
                    )
                })?;
                if matches!(map.function, Function::Where | Function::FillNa) {
                    output.packings.extend(inputs.iter().flat_map(|input| &input.packings));
                }
            }
            Self::Stencil(windows) => windows.make(node, inputs, output)?,
            Self::Results(boxes) => boxes.iter().for_each(|(region, cells)| {
                copy_cells((region, cells), (tile, &mut output.cells), node.dtype.size());
            }),
            Self::Scan(_) => unreachable!("it was fed above"),
        }
        Ok(())
    }
}

impl Tile {
    fn reset(&mut self, region: Region, dtype: DType) {
        self.cells.reset(region.cells() as usize * dtype.size());
        self.packings.clear();
        self.region = region;
    }

    fn cut(&self, part: Region, dtype: DType, mut into: Self) -> Self {
        into.reset(part, dtype);
        copy_cells((&self.region, &self.cells), (&into.region, &mut into.cells), dtype.size());
        into.packings.extend(&self.packings);
        into
    }
}
