//! All of a plan's operations, before they are cut into stages.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use halocline_core::{
    Action, DType, Digest, Function, Gather, Index, Lists, Map, Operator, Reach, Region, Result,
    Scalar, StencilKind, Stored, Table, ensure, error, limits,
};

use crate::{grids::Site, types::Weak};

/// Times that a plan may ask for as much as a program can hold, in operators that are equal or
/// unused.
const REPEATS: u64 = 4;
/// Operators past which a plan makes no more copies of any but its short functions of cells, and
/// those past which it makes none.
const COPYING_NODES: [usize; 2] = [limits::HEAVY_NODES / 2, limits::NODES / 2];
const SHORT_FORMULA: usize = 32;

/// A chain of up to so many stencils is never a cascade.
pub const SHALLOW: usize = 2;

/// An operator's place in the graph. It comes after its inputs.
pub type Id = usize;

/// The place among the graph's sites of the grid that some cells lie on. Those that come with the plan lie on none.
pub type Grid = Option<usize>;

/// Operators, no two of them equal. Until stages are numbered, [`Stored::Stage`] holds an [`Id`],
/// and all of an operator's cells are wanted.
#[derive(Default)]
pub struct Graph {
    pub operators: Vec<Operator>,
    pub grids: Vec<Grid>,
    /// One for each source, and then one for each grid that a step has added.
    pub sites: Vec<Site>,
    /// The step that first asked for each operator.
    pub steps: Vec<usize>,
    /// For each cascade, those that asked for its layers.
    pub inner_steps: BTreeMap<Id, BTreeSet<usize>>,
    /// For each operator, the longest chain of stencils that ends there through functions of cells.
    pub depths: Vec<usize>,
    /// Functions of cells that end a step which is not elementwise, such as `diff`.
    pub endings: BTreeSet<Id>,
    /// The step that is being lowered.
    pub step: usize,
    /// The size of the labels that its programs keep for their errors.
    pub ruler_bytes: u64,
    /// The programs of whole lines, by a hash of their calls. Several steps may take outputs of one.
    pub calls: BTreeMap<Digest, Id>,
    known: BTreeMap<Digest, Id>,
    lists: Lists,
    /// The size of every operator that was asked for, new or not, and that of their long lists.
    /// These bound the work of planning.
    bytes: u64,
    list_bytes: u64,
}

impl Graph {
    /// Whether an operator is a function of cells that is made anew wherever it is needed.
    pub fn is_elementwise(&self, id: Id) -> bool {
        matches!(self.operators[id].action, Action::Map(_)) && !self.endings.contains(&id)
    }

    /// Adds an operator that takes the place of another, on any grid.
    pub fn push_copy(&mut self, of: Id, grid: Grid, operator: Operator) -> Id {
        let id = self.operators.len();
        if self.endings.contains(&of) {
            self.endings.insert(id);
        }
        if let Some(steps) = self.inner_steps.get(&of) {
            self.inner_steps.insert(id, steps.clone());
        }
        self.push(operator, grid, self.steps[of]);
        id
    }

    fn push(&mut self, operator: Operator, grid: Grid, step: usize) {
        let below = operator.inputs.iter().map(|&input| self.depths[input]).max().unwrap_or(0);
        self.depths.push(match operator.action {
            Action::Stencil(_) => below + 1,
            Action::Map(_) => below,
            _ => 0,
        });
        self.operators.push(operator);
        self.grids.push(grid);
        self.steps.push(step);
    }

    /// For a short roll, the place that each cell takes on each axis.
    fn as_roll(&self, id: Id) -> Option<Vec<Index>> {
        let Operator { action: Action::Stencil(stencil), domain, .. } = &self.operators[id] else {
            return None;
        };
        let (StencilKind::Shift { .. }, &[Reach { axis, before, after, periodic: true }]) =
            (&stencil.kind, &stencil.reaches[..])
        else {
            return None;
        };
        let (start, len) = (domain.0[axis].start, domain.len(axis));
        (self.depths[id] <= SHALLOW && len <= limits::LISTED_CELLS).then(|| {
            let places = (0..len).map(|x| start + (x + len + after - before) % len).collect();
            let mut indices =
                Vec::from_iter((0..domain.rank()).map(|axis| Index::Along { axis, offset: 0 }));
            indices[axis] = Index::Lookup { axis, start, places };
            indices
        })
    }

    /// An operator, and all that it is made from through such functions.
    pub fn elementwise_below(&self, top: Id) -> BTreeSet<Id> {
        let (mut below, mut next) = (BTreeSet::new(), vec![top]);
        while let Some(id) = next.pop() {
            if below.insert(id) && self.is_elementwise(id) {
                next.extend(&self.operators[id].inputs);
            }
        }
        below
    }
}

/// Refuses a program of more operators than the limit.
pub fn check_count(operators: usize) -> Result<()> {
    let most = limits::NODES;
    ensure!(
        operators <= most,
        Invalid,
        "the plan is past the limit of {most} operations; store a part of it first"
    );
    Ok(())
}

/// Refuses a program that takes more bytes than the limit, without its long lists.
pub fn check_bytes(bytes: u64) -> Result<()> {
    let most = limits::PROGRAM_BYTES;
    ensure!(
        bytes <= most,
        Invalid,
        "the plan's operations and functions are past the limit of {} MiB; store a part of it first",
        most >> 20
    );
    Ok(())
}

/// Refuses lists that take more than the limits, in memory or packed.
pub fn check_lists([plain, packed]: [u64; 2]) -> Result<()> {
    let (most, most_packed) = (limits::LIST_BYTES, limits::PACKED_LIST_BYTES);
    ensure!(
        plain <= most && packed <= most_packed,
        Invalid,
        "the positions, groups, points and values that the plan lists are past the limit of {} MiB, \
         or {} MiB packed; run it on a part at a time, or store a part of it first",
        most >> 20,
        most_packed >> 20
    );
    Ok(())
}

/// Refuses an axis that is too long for a step to list something for each of its cells.
pub fn check_listed(cells: u64) -> Result<()> {
    let most = limits::LISTED_CELLS;
    ensure!(
        cells <= most,
        Invalid,
        "this lists something for each of {cells} cells of an axis, past the limit of {most}; \
         select a part of the axis at a time"
    );
    Ok(())
}

/// A box of one grid, and the means to add operators that fill it.
pub struct Frame<'a> {
    pub graph: &'a mut Graph,
    pub grid: Grid,
    pub region: Region,
}

impl Frame<'_> {
    pub fn dtype(&self, operator: Id) -> DType {
        self.graph.operators[operator].dtype
    }

    /// Adds an operator, or finds its equal.
    pub fn add(&mut self, mut action: Action, inputs: &[Id], dtype: DType) -> Result<Id> {
        let mut wanted = self.region.clone();
        if let Action::Reduce(reduce) = &action {
            let last = reduce.groups.iter().flat_map(|groups| groups.iter()).max().unwrap_or(&0);
            wanted.0[reduce.axis].end = wanted.0[reduce.axis].start + u64::from(*last) + 1;
        }
        if let Action::Lines(lines) = &action {
            wanted = lines.makes(&wanted);
        }
        if let Some(blocks) = action.finer() {
            wanted = blocks.makes(&wanted);
        }
        let (graph, domain) = (&mut *self.graph, self.region.clone());
        let (list_bytes, bare) = graph.lists.share(&mut action, dtype.size());
        let bytes = postcard::to_stdvec(&(self.grid, bare, inputs, dtype, &domain))?;
        let id = *graph.known.entry(Digest::of(&bytes)).or_insert(graph.operators.len());
        if id == graph.operators.len() {
            let inputs = inputs.to_vec();
            graph.push(Operator { action, inputs, dtype, domain, wanted }, self.grid, graph.step);
        }
        graph.bytes += bytes.len() as u64;
        graph.list_bytes += list_bytes;
        check_count(graph.operators.len())?;
        check_bytes(graph.bytes / REPEATS)?;
        check_lists([graph.lists.bytes()[0].max(graph.list_bytes / REPEATS), 0]).map(|()| id)
    }

    /// The same number in every cell.
    pub fn number(&mut self, number: Weak, dtype: DType) -> Result<Id> {
        let cell = number.cell(dtype).ok_or_else(|| {
            error!(Invalid, "{number} does not fit in {dtype}; convert the array with astype first")
        })?;
        self.constant(cell, dtype)
    }

    fn constant(&mut self, cell: Scalar, dtype: DType) -> Result<Id> {
        let table = Table::Constant(Region::default(), cell[..dtype.size()].to_vec().into());
        self.add(Action::Gather(Gather { table, indices: Vec::new() }), &[], dtype)
    }

    /// Cells that vary along one axis only.
    pub fn line(&mut self, axis: usize, cells: Bytes, dtype: DType) -> Result<Id> {
        let table = Table::Constant(Region::from_iter([self.region.0[axis].clone()]), cells);
        let indices = vec![Index::Along { axis, offset: 0 }];
        self.add(Action::Gather(Gather { table, indices }), &[], dtype)
    }

    /// The cells of `inside` on some places of an axis, and elsewhere those of `outside`.
    pub fn within(
        &mut self,
        axis: usize,
        places: Range<u64>,
        inside: Id,
        outside: Id,
    ) -> Result<Id> {
        let flags = self.region.0[axis].clone().map(|x| u8::from(places.contains(&x))).collect();
        let is_inside = self.line(axis, flags, DType::Bool)?;
        self.map(Function::Where, &[is_inside, inside, outside])
    }

    /// An operator's value, if it is known to be the same in every cell.
    pub fn scalar(&self, operator: Id) -> Option<Scalar> {
        match &self.graph.operators[operator].action {
            Action::Gather(Gather { table: Table::Constant(region, cell), .. }) => {
                (region.cells() == 1).then(|| std::array::from_fn(|i| *cell.get(i).unwrap_or(&0)))
            }
            _ => None,
        }
    }

    /// A function of operators that already have the type that it takes.
    pub fn map(&mut self, function: Function, arguments: &[Id]) -> Result<Id> {
        let input = self.dtype(*arguments.last().expect("a function has an argument"));
        let constants = arguments.iter().map(|&operator| self.scalar(operator)).collect();
        let map = Map { function, input, constants };
        let inputs: Vec<_> =
            arguments.iter().copied().filter(|&operator| self.scalar(operator).is_none()).collect();
        let (dtype, mut cell) = (map.output(), Scalar::default());
        if !inputs.is_empty() {
            return self.add(Action::Map(map), &inputs, dtype);
        }
        halocline_kernels::map(&map, &[], &mut cell[..dtype.size()])
            .map_err(|_| error!(Invalid, "the number is missing, or does not fit in {dtype}"))?;
        self.constant(cell, dtype)
    }

    pub fn cast(&mut self, operator: Id, dtype: DType) -> Result<Id> {
        if self.dtype(operator) == dtype {
            Ok(operator)
        } else {
            self.map(Function::Cast(dtype), &[operator])
        }
    }

    /// An operator of any grid, spread over this box. `indices` has one for each axis of that grid.
    /// Functions of cells are made anew above their spread inputs, so that they need not be stored.
    /// But each move multiplies them, so a plan that has grown large stores them instead. So does one with
    /// a long chain of stencils, each of which would otherwise be stored.
    pub fn spread(&mut self, operator: Id, indices: &[Index]) -> Result<Id> {
        if self.graph.grids[operator] == self.grid && self.is_in_place(indices) {
            return Ok(operator);
        }
        let copied = self.graph.elementwise_below(operator).len();
        let most = COPYING_NODES[usize::from(copied <= SHORT_FORMULA)];
        let is_storable = self.graph.grids[operator].is_some();
        if (self.graph.operators.len() + copied > most || self.graph.depths[operator] > SHALLOW)
            && is_storable
            && self.graph.is_elementwise(operator)
        {
            self.graph.endings.insert(operator);
        }
        let (step, mut spread) = (self.graph.step, BTreeMap::new());
        for id in self.graph.elementwise_below(operator) {
            let Operator { action, inputs, dtype, .. } = self.graph.operators[id].clone();
            self.graph.step = self.graph.steps[id];
            let moved = match action {
                Action::Map(_) if self.graph.is_elementwise(id) => {
                    let inputs: Vec<_> = inputs.iter().map(|input| spread[input]).collect();
                    self.add(action, &inputs, dtype)
                }
                Action::Gather(Gather { table, indices: inner }) => {
                    let both = inner.iter().map(|inner| self.compose(inner, indices)).collect();
                    self.gather(table, both, dtype)
                }
                Action::Read(stored) => self.gather(Table::Stored(stored), indices.to_vec(), dtype),
                _ => match self.graph.as_roll(id) {
                    // Its cells are moving anyway.
                    Some(inner) => {
                        let both = inner.iter().map(|inner| self.compose(inner, indices));
                        self.spread(inputs[0], &Vec::from_iter(both))
                    }
                    None => self.gather(Table::Stored(Stored::Stage(id)), indices.to_vec(), dtype),
                },
            };
            spread.insert(id, moved?);
        }
        self.graph.step = step;
        Ok(spread[&operator])
    }

    fn gather(&mut self, table: Table, indices: Vec<Index>, dtype: DType) -> Result<Id> {
        let operator = match table {
            Table::Stored(Stored::Stage(operator)) => Some(operator),
            Table::Stored(stored) => self
                .graph
                .operators
                .iter()
                .position(|operator| operator.action == Action::Read(stored)),
            Table::Constant(..) => None,
        };
        match operator {
            Some(operator)
                if self.graph.grids[operator] == self.grid && self.is_in_place(&indices) =>
            {
                Ok(operator)
            }
            _ => self.add(Action::Gather(Gather { table, indices }), &[], dtype),
        }
    }

    /// Whether every cell of the box would take the cell with its own coordinates.
    fn is_in_place(&self, indices: &[Index]) -> bool {
        let stays = |(axis, index): (usize, &Index)| match *index {
            Index::Fixed(place) => self.region.0[axis] == (place..place + 1),
            _ => *index == Index::Along { axis, offset: 0 },
        };
        self.grid.is_some() && indices.iter().enumerate().all(stays)
    }

    /// The index that gives `inner`'s place for the cell that `outer` picks.
    fn compose(&self, inner: &Index, outer: &[Index]) -> Index {
        let (Index::Along { axis, .. } | Index::Lookup { axis, .. }) = *inner else {
            return inner.clone();
        };
        let place = |x: u64| match inner {
            Index::Fixed(place) => *place,
            Index::Along { offset, .. } => x.wrapping_add_signed(*offset),
            Index::Lookup { start, places, .. } => places[(x - start) as usize],
            Index::Runs { .. } => unreachable!("only lines take runs"),
        };
        match (&outer[axis], inner) {
            (&Index::Fixed(x), _) => Index::Fixed(place(x)),
            (&Index::Along { axis, offset }, Index::Along { offset: more, .. }) => {
                Index::Along { axis, offset: offset + more }
            }
            (Index::Runs { outer, axis, starts, places }, _) => {
                let (starts, places) = match (places, inner) {
                    (None, Index::Along { .. }) => {
                        (starts.iter().map(|&x| place(x)).collect(), None)
                    }
                    (None, _) => {
                        let all = starts[0]..starts[starts.len() - 1] + self.region.len(*axis);
                        let starts = starts.iter().map(|x| x - all.start).collect();
                        (starts, Some(all.map(place).collect()))
                    }
                    (Some(all), _) => {
                        (starts.clone(), Some(all.iter().map(|&x| place(x)).collect()))
                    }
                };
                Index::Runs { outer: *outer, axis: *axis, starts, places }
            }
            (outer @ &(Index::Along { axis, .. } | Index::Lookup { axis, .. }), _) => {
                let places = outer.places(&self.region).into_iter().map(place).collect();
                Index::Lookup { axis, start: self.region.0[axis].start, places }
            }
        }
    }
}
