//! The plan of a stage that computes a formula: each operator's cells, columns and keys.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use halocline_core::{
    Action, BrickId, Column, Digest, Error, Formula, Gather, GroupLeaves, Layout, Operator, Region,
    Result, Stored, ensure, error,
};
use serde::Serialize;

use super::StagePlan;
use crate::{
    local::DEPTHS,
    wire::{Kept, Portion, Tree},
};

/// An operator is named by its position in the formula.
pub struct FormulaPlan {
    stage: Arc<StagePlan>,
    formula: Arc<Formula>,
    /// Each operator's [outline](Operator::outline) and [depth](Formula::depths).
    outlines: Vec<Digest>,
    depths: Vec<usize>,
    /// Whether each operator's cells go into some scan, stencil or reduction.
    feeds_exchange: Vec<bool>,
    group_leaves: Vec<Option<GroupLeaves>>,
    /// The stored arrays that it gathers from.
    tables: BTreeMap<Stored, Kept>,
}

impl FormulaPlan {
    pub fn new(stage: Arc<StagePlan>, tables: BTreeMap<Stored, Kept>) -> Result<Self> {
        let formula = Arc::new(stage.stage().formula().expect("the stage has a formula").clone());
        let depths = formula.depths();
        ensure!(depths.iter().all(|&it| it < DEPTHS), Invalid, "a stage has too many exchanges");
        let outlines = formula.operators.iter().map(Operator::outline).collect();
        let mut feeds_exchange = vec![false; formula.operators.len()];
        for (position, operator) in formula.operators.iter().enumerate().rev() {
            if operator.exchanges() || feeds_exchange[position] {
                operator.inputs.iter().for_each(|&input| feeds_exchange[input] = true);
            }
        }
        let group_leaves =
            formula.operators.iter().map(|it| GroupLeaves::of(stage.layout(), it)).collect();
        Ok(Self { stage, formula, outlines, depths, feeds_exchange, group_leaves, tables })
    }

    pub fn stage(&self) -> &StagePlan {
        &self.stage
    }

    pub fn formula(&self) -> &Arc<Formula> {
        &self.formula
    }

    pub fn layout(&self) -> &Arc<Layout> {
        self.stage.layout()
    }

    pub fn time_axis(&self) -> usize {
        self.layout().time_axis
    }

    pub fn operator(&self, operator: usize) -> &Operator {
        &self.formula.operators[operator]
    }

    /// The operator whose cells are stored.
    pub fn root(&self) -> usize {
        self.formula.operators.len() - 1
    }

    /// The longest chain of exchanges that an operator's input waits for.
    pub fn depth(&self, operator: usize) -> usize {
        self.depths[operator]
    }

    /// How long to wait for an operator's summary, if each exchange below it may take `for_one` too.
    pub fn max_wait(&self, operator: usize, for_one: Duration) -> Duration {
        for_one * (1 + self.depths[operator] as u32)
    }

    /// The cells of a brick that an operator makes. A scan goes through all that it reads.
    pub fn cells_made(&self, operator: usize, brick: BrickId) -> Result<Region> {
        if let Some((above, blocks)) = self.formula.blocks_above(operator) {
            return Ok(
                blocks.reads(&self.operator(operator).domain, &self.cells_made(above, brick)?)
            );
        }
        match self.operator(operator) {
            Operator { action: Action::Scan(_) | Action::Recur(_), .. } => {
                self.cells_read(operator, brick)
            }
            Operator { wanted, .. } => {
                self.layout().clip(brick, wanted).ok_or_else(|| unused(brick))
            }
        }
    }

    /// Each of a cascade's inputs, with each box of it that a brick takes.
    pub fn frames(&self, operator: usize, brick: BrickId) -> Result<Vec<(usize, &Gather, Region)>> {
        let Operator { action, inputs, domain, .. } = self.operator(operator);
        let Action::Cascade(cascade) = action else { return Ok(Vec::new()) };
        let (frames, mut all) =
            (cascade.needs(domain, &self.cells_made(operator, brick)?).frames, Vec::new());
        for &input in inputs {
            let Action::Gather(gather) = &self.operator(input).action else {
                return Err(error!(Internal, "a cascade takes only gathers"));
            };
            all.extend(frames.iter().map(|frame| (input, gather, frame.clone())));
        }
        Ok(all)
    }

    /// The cells of a brick of its inputs that an operator reads.
    pub fn cells_read(&self, operator: usize, brick: BrickId) -> Result<Region> {
        self.layout().clip(brick, &self.operator(operator).reads()).ok_or_else(|| unused(brick))
    }

    /// The cells of a brick of each stored array that a pass reads, if it is to make the operators `goals`.
    pub fn cells_stored(
        &self,
        goals: &[usize],
        brick: BrickId,
    ) -> Result<BTreeMap<Stored, Region>> {
        let mut reads = BTreeMap::<_, Region>::new();
        for operator in self.formula.in_pass(goals) {
            if let Action::Read(array) = self.operator(operator).action {
                let cells = self.cells_made(operator, brick)?;
                reads.entry(array).and_modify(|it| *it = it.hull(&cells)).or_insert(cells);
            }
        }
        Ok(reads)
    }

    /// The column of a scan's or a reduction's bricks that passes through one of them.
    pub fn column(&self, operator: usize, through: BrickId) -> Result<Column<'_>> {
        let this = self.formula.operators.get(operator);
        let column = this.and_then(|this| Column::of(self.layout(), this, &this.reads(), through));
        column.ok_or_else(|| error!(Internal, "operator {operator} has no tree"))
    }

    /// The column that a tree is over, through its first brick.
    pub fn column_of(&self, tree: Tree) -> Result<Column<'_>> {
        let column = self.column(tree.operator, tree.column)?;
        Ok(match (&self.group_leaves[tree.operator], tree.portion) {
            (
                Some(leaves),
                Portion::Lanes { groups: (start, end), .. }
                | Portion::Hash { groups: Some((start, end)) },
            ) => column.for_groups(leaves, start..end),
            _ => column,
        })
    }

    /// A scan's column among the bricks of the output, if the pass that makes this brick's output
    /// goes through that scan. Each replica then finds the brick's total for itself, so the
    /// [balance](crate::worker::balance) *confirms* the total that the tree used.
    pub fn confirmed_column(&self, operator: usize, brick: BrickId) -> Option<Column<'_>> {
        let output = &self.stage.stage().output;
        let is_in_output = self.layout().clip(brick, output).is_some();
        if !is_in_output || !self.formula.in_pass(&[self.root()]).contains(&operator) {
            return None;
        }
        Column::of(self.layout(), self.operator(operator), output, brick)
    }

    /// Whether other totals or halos are made from an operator's cells.
    pub fn feeds_exchange(&self, operator: usize) -> bool {
        self.feeds_exchange[operator]
    }

    /// Whether the balance sees every use of a brick's total in a scan, so that it needs no witness.
    /// It sees only the carries of the output's own passes.
    pub fn is_left_to_balance(&self, operator: usize, brick: BrickId) -> bool {
        !self.feeds_exchange(operator)
            && self.confirmed_column(operator, brick).is_some_and(|it| it.dependants() > 0)
    }

    /// The cache key of something that an operator makes. `what` keeps different things apart.
    pub fn cache_key(
        &self,
        operator: usize,
        what: &str,
        cells: &Region,
        inputs: &impl Serialize,
    ) -> Digest {
        self.stage.cache_key(cells, &(self.outlines[operator], what, inputs))
    }

    pub fn table(&self, stored: Stored) -> Result<&Kept> {
        self.tables.get(&stored).ok_or_else(|| error!(Internal, "the assignment lacks {stored:?}"))
    }

    /// The times of each slab of some cells of a brick.
    pub fn slab_times(&self, cells: &Region) -> Vec<Range<u64>> {
        let (time, tiling) = (self.time_axis(), self.layout().tiling(cells));
        tiling.positions().0[time].clone().map(|slab| tiling.span(time, slab)).collect()
    }

    /// Whether an operator reduces along time by groups that follow each other.
    pub fn is_by_periods(&self, operator: usize) -> bool {
        matches!(&self.operator(operator).action, Action::Reduce(it) if it.axis == self.time_axis())
            && self.group_leaves[operator].as_ref().is_some_and(GroupLeaves::are_in_order)
    }
}

fn unused(brick: BrickId) -> Error {
    error!(Internal, "the job does not read brick {brick}")
}
