//! What one stage computes: operations that are fused, so that only the last one's cells are stored.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Blocks, Cascade, Course, DType, Finer, Gather, Layout, LineKind, Lines, Link, Map, Product,
    Recur, Reduce, Region, Run, Scan, Stencil, StencilKind, Table,
};

/// Operations on one grid. An operator's cells are in that grid's coordinates, unless they go into
/// [`Blocks`] or a [`Product`]. So each brick of an operator is computed on the nodes that store that brick of the grid.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Formula {
    /// The index of the job's source from which the stage takes its replicas, and usually its layout.
    pub grid: usize,
    /// A layout of its own. It then takes all of its sources' cells through gathers.
    #[serde(default)]
    pub layout: Option<Box<Layout>>,
    /// Each comes after its inputs, and feeds the last, which is stored.
    #[serde(rename = "nodes")]
    pub operators: Vec<Operator>,
}

/// One operation, over one region.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operator {
    /// What it does.
    pub action: Action,
    /// The places of its inputs among the formula's operators.
    pub inputs: Vec<usize>,
    /// The type of its cells.
    pub dtype: DType,
    /// The input's cells that exist: a scan starts at this edge, and a stencil meets a boundary there.
    pub domain: Region,
    /// The cells that are wanted of it. They hold all that later operators [read](Operator::reads).
    pub wanted: Region,
}

/// What an operator does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// Stored cells that lie on the grid: its own source's, or an earlier stage's.
    Read(Stored),
    /// Cells of any other array, or constants, spread over the grid.
    Gather(Gather),
    /// A function of the same cell of each input.
    Map(Map),
    /// A scan of the first input. A sum may have a second, of bools, that says where it starts afresh.
    Scan(Scan),
    /// A function of the cells around each cell.
    Stencil(Stencil),
    /// Totals along an axis.
    Reduce(Reduce),
    /// A function of the same whole line of each input.
    Lines(Lines),
    /// Totals of blocks of an input that is finer than the grid.
    Blocks(Blocks),
    /// A user's program, for the same cell of each input.
    Run(Run),
    /// Many functions of the same cell of each input, of which the last is the result.
    Chain(Arc<[Link]>),
    /// Sums of the products of two inputs, which are finer than the grid.
    Product(Product),
    /// A user's program, as a step with states along an axis.
    Recur(Recur),
    /// Many small stencils and functions of cells. It gathers its own margin, and so exchanges nothing.
    Cascade(Cascade),
}

impl Action {
    /// Its way through an array, if each cell depends on all those before it.
    pub fn course(&self) -> Option<Course> {
        match *self {
            Self::Scan(Scan { axis, reverse, .. }) => Some(Course { axis, reverse }),
            Self::Recur(Recur { axis, .. }) => Some(Course { axis, reverse: false }),
            _ => None,
        }
    }

    /// Its blocks, if its inputs are finer than the grid.
    pub fn finer(&self) -> Option<Finer<'_>> {
        match self {
            Self::Blocks(Blocks { windows, .. }) | Self::Product(Product { windows, .. }) => {
                Some(Finer(windows))
            }
            _ => None,
        }
    }
}

/// An array on the replicas' disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stored {
    /// One of the versions that the job reads.
    Source(usize),
    /// The output of an earlier stage.
    Stage(usize),
}

impl Formula {
    /// The operator whose cells are stored.
    pub fn root(&self) -> &Operator {
        self.operators.last().expect("a formula has an operator")
    }

    /// An operator's first input.
    pub fn input_of(&self, operator: usize) -> &Operator {
        &self.operators[self.operators[operator].inputs[0]]
    }

    /// The operators that one pass over a brick of these goes through, in order. A reduction's
    /// input is made in other passes.
    pub fn in_pass(&self, goals: &[usize]) -> BTreeSet<usize> {
        let mut operators: BTreeSet<_> = goals.iter().copied().collect();
        for (index, operator) in self.operators.iter().enumerate().rev() {
            if operators.contains(&index) && !matches!(operator.action, Action::Reduce(_)) {
                operators.extend(&operator.inputs);
            }
        }
        operators
    }

    /// For each operator, the longest chain of exchanges below it.
    pub fn depths(&self) -> Vec<usize> {
        self.operators.iter().fold(Vec::new(), |mut depths, operator| {
            let above =
                |&input: &usize| depths[input] + usize::from(self.operators[input].exchanges());
            depths.push(operator.inputs.iter().map(above).max().unwrap_or(0));
            depths
        })
    }

    /// The arrays that it reads on its own grid.
    pub fn reads(&self) -> BTreeSet<Stored> {
        let stored = |operator: &Operator| match operator.action {
            Action::Read(stored) => Some(stored),
            _ => None,
        };
        self.operators.iter().filter_map(stored).collect()
    }

    /// The stored arrays that it gathers from.
    pub fn tables(&self) -> BTreeSet<Stored> {
        let stored = |operator: &Operator| match operator.action {
            Action::Gather(Gather { table: Table::Stored(stored), .. }) => Some(stored),
            _ => None,
        };
        self.operators.iter().filter_map(stored).collect()
    }

    /// The box that each of its gathers takes of a stored array.
    pub fn taken_of(&self, table: Stored) -> impl Iterator<Item = Region> {
        self.operators.iter().filter_map(move |operator| match &operator.action {
            Action::Gather(gather) if gather.table == Table::Stored(table) => {
                Some(gather.project(&operator.wanted))
            }
            _ => None,
        })
    }

    /// The operator whose blocks this one's cells go into, if they are finer than the grid.
    pub fn blocks_above(&self, operator: usize) -> Option<(usize, Finer<'_>)> {
        self.operators.iter().enumerate().find_map(|(place, above)| {
            let blocks = above.action.finer()?;
            self.in_pass(&above.inputs).contains(&operator).then_some((place, blocks))
        })
    }

    /// The smallest box of the grid that holds all of its work.
    pub fn extent(&self) -> Region {
        let on_grid = (0..self.operators.len()).filter(|&it| self.blocks_above(it).is_none());
        on_grid.fold(self.root().wanted.clone(), |all, it| all.hull(&self.operators[it].wanted))
    }
}

impl Operator {
    /// The smallest box of its inputs that its wanted cells depend on.
    pub fn reads(&self) -> Region {
        let along = |axis, cells: Range<u64>| self.wanted.with(axis, cells);
        match &self.action {
            Action::Read(_)
            | Action::Gather(_)
            | Action::Map(_)
            | Action::Chain(_)
            | Action::Run(_) => self.wanted.clone(),
            Action::Scan(_) | Action::Recur(_) => {
                let Course { axis, reverse } = self.action.course().expect("it has one");
                let (whole, wanted) = (&self.domain.0[axis], &self.wanted.0[axis]);
                along(axis, if reverse { wanted.start..whole.end } else { whole.start..wanted.end })
            }
            Action::Stencil(stencil) => stencil.reads(&self.domain, &self.wanted),
            Action::Cascade(cascade) => cascade.reads(&self.domain, &self.wanted),
            Action::Lines(lines) => lines.reads(&self.domain, &self.wanted),
            Action::Blocks(Blocks { windows, .. }) | Action::Product(Product { windows, .. }) => {
                Finer(windows).reads(&self.domain, &self.wanted)
            }
            Action::Reduce(reduce) => along(reduce.axis, self.domain.0[reduce.axis].clone()),
        }
    }

    /// The same, for one of its inputs. Those of a program or a product differ in shape.
    pub fn reads_of(&self, input: &Self) -> Region {
        match &self.action {
            Action::Lines(lines) => lines.reads(&input.domain, &self.wanted),
            Action::Product(product) => Finer(&product.windows).reads(&input.domain, &self.wanted),
            _ => self.reads(),
        }
    }

    /// The user's program that it runs, if any.
    pub fn run(&self) -> Option<&Run> {
        match &self.action {
            Action::Run(run) | Action::Lines(Lines { kind: LineKind::Run(run), .. }) => Some(run),
            Action::Stencil(stencil) => match &stencil.plain().kind {
                StencilKind::Run { run, .. } => Some(run),
                _ => None,
            },
            Action::Recur(recur) => Some(&recur.run),
            _ => None,
        }
    }

    /// A cell's index as users count it, from the domain's start.
    pub fn index_of(&self, cell: &[u64]) -> Vec<u64> {
        cell.iter().zip(self.domain.start()).map(|(x, origin)| x - origin).collect()
    }

    /// Whether a brick of it needs something of other bricks of its input.
    pub fn exchanges(&self) -> bool {
        self.action.course().is_some()
            || matches!(self.action, Action::Stencil(_) | Action::Reduce(_))
    }
}
