//! A cascade's way through a brick: it gathers its frames, computes the whole brick slice by slice, and
//! then gives out tiles.

use std::{
    collections::BTreeMap,
    task::{Poll, ready},
};

use halocline_core::{
    Action, Cascade, DType, Formula, Gather, Needs, Operator, Region, Result, Stored, copy_cells,
};
use halocline_kernels::CascadeKernel;

use crate::{Buffer, OnPause, Tile, maker::gather, table::Table};

/// The state of one cascade during a pass.
pub struct Slices {
    /// Until the last slice is done.
    kernel: Option<CascadeKernel>,
    inputs: Vec<Operator>,
    /// One for each input in each frame.
    fills: Vec<Fill>,
    frames: Vec<Region>,
    sliced: Vec<usize>,
    /// The brick, with one cell on each axis that is not sliced.
    slices: Region,
    /// The fills and the slices that are done, and whether the kernel has the next slice's inputs.
    filled: usize,
    finished: u64,
    is_loaded: bool,
    brick: Tile,
    memory_bytes: u64,
    on_pause: OnPause,
}

struct Fill {
    input: usize,
    frame: usize,
    region: Region,
    /// None if it is the same in every slice, and so goes straight to the kernel.
    cells: Option<Buffer>,
}

impl Slices {
    pub fn new(
        formula: &Formula,
        (operator, cascade): (&Operator, &Cascade),
        cells: &Region,
        on_pause: OnPause,
    ) -> Self {
        let inputs =
            Vec::from_iter(operator.inputs.iter().map(|&it| formula.operators[it].clone()));
        let types: Vec<DType> = inputs.iter().map(|it| it.dtype).collect();
        let (Needs { frames, layers }, sliced) =
            (cascade.needs(&operator.domain, cells), cascade.sliced_axes(cells));
        let in_slice = |frame| in_slice(frame, &sliced, &cells.start());
        let mut memory_bytes = cells.cells() * operator.dtype.size() as u64;
        let (mut fills, firsts) = (Vec::new(), Vec::from_iter(frames.iter().map(in_slice)));
        for (input, it) in inputs.iter().enumerate() {
            for (frame, whole) in frames.iter().enumerate() {
                let region = as_gather(it).distinct(whole, &sliced);
                let varies = region != firsts[frame];
                memory_bytes += u64::from(varies) * region.cells() * it.dtype.size() as u64;
                fills.push(Fill { input, frame, region, cells: varies.then(Buffer::default) });
            }
        }
        let is_once = sliced.iter().all(|&axis| cells.len(axis) == 1);
        memory_bytes += firsts.iter().map(Region::cells).sum::<u64>()
            * CascadeKernel::cell_bytes(cascade, &types, is_once);
        let needs = Needs { frames: firsts, layers };
        let side = |axis| if sliced.contains(&axis) { cells.0[axis].clone() } else { 0..1 };
        Self {
            kernel: Some(CascadeKernel::new(cascade, &types, &operator.domain, needs, is_once)),
            slices: (0..cells.rank()).map(side).collect(),
            brick: Tile { region: cells.clone(), ..Tile::default() },
            inputs,
            fills,
            frames,
            sliced,
            filled: 0,
            finished: 0,
            is_loaded: false,
            memory_bytes,
            on_pause,
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// What it will gather, in order.
    pub fn fills(&self) -> impl Iterator<Item = (&Gather, Region)> {
        self.fills.iter().map(|it| (as_gather(&self.inputs[it.input]), it.region.clone()))
    }

    /// It is `Pending` while a stored tile is not at hand, and after each millisecond or so of work.
    pub fn make(
        &mut self,
        operator: &Operator,
        tables: &mut BTreeMap<Stored, Table>,
        output: &mut Tile,
    ) -> Poll<Result<()>> {
        let size = operator.dtype.size();
        let Some(kernel) = &mut self.kernel else {
            let Tile { region, cells, .. } = &self.brick;
            copy_cells((region, cells), (&output.region, &mut output.cells), size);
            return Poll::Ready(Ok(()));
        };
        if let Some(Fill { input, frame, region, cells }) = self.fills.get_mut(self.filled) {
            let room = match cells {
                Some(it) => it.reset(region.cells() as usize * self.inputs[*input].dtype.size()),
                None => kernel.input(*input, *frame),
            };
            ready!(gather(&self.inputs[*input], tables, (region, room)))?;
            self.filled += 1;
            return Poll::Pending;
        }
        let at = self.slices.point(self.finished);
        for fill in self.fills.iter().filter(|_| !self.is_loaded) {
            let Some(cells) = &fill.cells else { continue };
            let (slice, room) =
                (in_slice(&fill.region, &self.sliced, &at), kernel.input(fill.input, fill.frame));
            copy_cells((&fill.region, cells), (&slice, room), self.inputs[fill.input].dtype.size());
        }
        self.is_loaded = !kernel.advance();
        if self.is_loaded {
            (self.on_pause)();
            return Poll::Pending;
        }
        let Tile { region, cells, .. } = &mut self.brick;
        let cells = cells.reset(region.cells() as usize * size);
        for (nth, frame) in self.frames.iter().enumerate() {
            let slice = in_slice(frame, &self.sliced, &at);
            copy_cells((&slice, kernel.output(nth)), (region, cells), size);
        }
        self.finished += 1;
        if self.finished == self.slices.cells() {
            (self.kernel, self.fills) = (None, Vec::new());
        }
        Poll::Pending
    }
}

fn as_gather(input: &Operator) -> &Gather {
    let Action::Gather(gather) = &input.action else { unreachable!("a cascade takes gathers") };
    gather
}

/// A box's cells in the slice at some point, or in its own nearest one.
fn in_slice(cells: &Region, sliced: &[usize], at: &[u64]) -> Region {
    sliced.iter().fold(cells.clone(), |cells, &axis| {
        let x = at[axis].min(cells.0[axis].end - 1);
        cells.with(axis, x..x + 1)
    })
}
