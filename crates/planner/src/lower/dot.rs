//! `dot`: the sum of two arrays' products over some dimensions.

use std::iter::successors;

use halocline_core::{
    Action, Cut, DType, Dot, Finer, Fold, Function, Index, Product, Region, Result, Role, Schema,
    TILE_CELLS, ensure, error,
};

use super::{
    Lowering,
    broadcast::{Argument, Term},
    reductions::Along,
    regrid::Axis,
};
use crate::{
    graph::{Frame, Id},
    grids::shorter,
    labels::Described,
    types,
    value::Value,
};

/// With no more pairs of a row and a column, most of the kernel's vectors would be empty.
const FEW_PAIRS: u64 = 16;
/// A block's greatest length along any summed dimension but the first.
const BLOCK_SIDE: u64 = 256;
/// The most bytes that a brick is meant to take of each array.
const TAKE: f64 = (64 << 20) as f64;
/// About the terms that a core does while it gets one byte.
const TERMS_A_BYTE: f64 = 50.0;
/// The work is cut into this many bricks, if each then has between these numbers of terms or their worth in bytes.
const BRICKS: f64 = 32.0;
const WORK: [f64; 2] = [(1u64 << 32) as f64, (1u64 << 36) as f64];
/// The most cells of an input's tile.
const TILE_INPUTS: u64 = 1 << 20;

impl Lowering<'_> {
    pub(super) fn dot(&mut self, first: &Value, Dot { other, dims }: &Dot) -> Result<Value> {
        let argument = self.argument(other)?;
        let second = argument.array().ok_or_else(|| error!(Invalid, "dot takes an array"))?;
        ensure!(!dims.is_empty(), Invalid, "dot needs a dimension to sum over");
        let (axes, product) = arranged([first, second], dims)?;
        let dtype = types::common(first.schema.dtype, second.schema.dtype);
        let cells = Region::from_iter(axes.iter().map(|axis| axis.cells.clone()));
        let [rows, columns] = [Role::Rows, Role::Columns].map(|it| product.cells(it, &cells));
        let is_matrix = rows.min(columns) > 1 && rows.saturating_mul(columns) > FEW_PAIRS;
        let mut result = match is_matrix && dtype.is_float() {
            true => self.matrix_product([first, second], axes, product, dtype)?,
            false => self.sum_of_products(first, &argument, dims, dtype)?,
        };
        result.labels.attrs = Default::default();
        Ok(result)
    }

    fn sum_of_products(
        &mut self,
        first: &Value,
        second: &Argument,
        dims: &[String],
        dtype: DType,
    ) -> Result<Value> {
        let (value, [second]) = self.broadcast(first, [second])?;
        let (first, dtype) = (Term::Cells(value.operator), types::total(dtype));
        self.reduce_with(value, dims, None, |frame, axes| {
            let factors = [frame.convert(first, dtype)?, frame.convert(second, dtype)?];
            let products = frame.map(Function::Multiply, &factors)?;
            let all = axes.iter().map(|it| frame.region.len(it.axis)).product();
            frame.totals(products, Fold::Sum, axes, all)
        })
    }

    /// The grid has an axis of blocks for each summed dimension. Reductions then add up the blocks.
    fn matrix_product(
        &mut self,
        arrays: [&Value; 2],
        axes: Vec<Axis>,
        product: Product,
        dtype: DType,
    ) -> Result<Value> {
        let cells = Region::from_iter(axes.iter().map(|axis| axis.cells.clone()));
        let terms = cells.shape().into_iter().fold(1, u64::saturating_mul);
        ensure!(terms < 1 << 60, Invalid, "the product has over 2^60 terms");
        let blocks = Finer(&product.windows).makes(&cells);
        let mut labels = merged_labels(arrays, &axes)?;
        let (dims, chunks): (Vec<_>, _) = axes.iter().map(|it| (it.dim.clone(), it.chunk)).unzip();
        let mut summed = Vec::from_iter(product.axes(Role::Summed));
        let region = summed.iter().fold(blocks.clone(), |it, &axis| it.with(axis, 0..1));
        summed.iter().for_each(|&axis| labels.drop_along(&dims[axis]));
        let dropped = summed.iter().fold(0, |all, axis| all | 1 << axis);
        let schema = Schema { dropped, ..Schema::new(dims, dtype, &region.shape(), chunks)? };
        let schema = Schema { region: region.clone(), ..schema };

        let lead = arrays.into_iter().max_by_key(|it| (it.grid.is_some(), it.schema.bytes()));
        let home = lead.expect("there are two").stored("be multiplied by another such")?;
        let stored_tile = |array: &Value, axis: &Axis| {
            let own = array.schema.axis(&axis.dim).ok()?;
            let tile = array.grid.map_or(1, |grid| self.graph.layout(grid).cuts[own].tile);
            Some(tile.min(array.schema.region.len(own)))
        };
        let tiles = arrays.map(|array| axes.iter().map(|it| stored_tile(array, it)).collect());
        let source = self.graph.sites[home].home;
        let usual = self.graph.layout(source).cuts.iter().map(|cut| cut.brick as f64).product();
        let is_cut =
            self.graph.layout(source).positions(&self.sources[source].schema.region).cells() > 1;
        let usual = if is_cut { usual } else { f64::INFINITY };
        let bricks =
            Bricks { product: &product, cells: &cells, blocks: &blocks, tiles, dtype, usual };
        let time = schema.axis(&schema.shown().dims[schema.shown().time_axis()])?;
        let grid = Some(self.graph.add_cuts(home, bricks.cuts(&axes), &blocks, time));

        let mut inputs = Vec::new();
        for (array, others) in arrays.into_iter().zip([Role::Columns, Role::Rows]) {
            let one = |it: Region, axis| it.with(axis, it.0[axis].start..it.0[axis].start + 1);
            let region = product.axes(others).fold(cells.clone(), one);
            let mut frame = Frame { graph: &mut self.graph, grid, region };
            let spread = frame.spread(array.operator, &indices(array, &axes))?;
            inputs.push(frame.cast(spread, dtype)?);
        }
        summed.retain(|&axis| blocks.len(axis) > 1);
        summed.sort_by_key(|&axis| std::cmp::Reverse(blocks.len(axis)));
        let mut frame = Frame { graph: &mut self.graph, grid, region: cells };
        let of_blocks = if summed.is_empty() { dtype } else { DType::Float64 };
        let operator = frame.add(Action::Product(product), &inputs, of_blocks)?;
        frame.region = blocks;
        let operator = frame.add_blocks(operator, &summed, dtype)?;
        self.graph.endings.insert(operator);

        let mut uncut = region;
        for (axis, Axis { dim, .. }) in axes.iter().enumerate() {
            if arrays
                .iter()
                .any(|it| it.schema.axis(dim).is_ok_and(|own| it.check_whole(own).is_err()))
            {
                uncut.0[axis] = 0..0;
            }
        }
        Ok(Value { operator, grid, schema, uncut, labels, home: None })
    }
}

impl Frame<'_> {
    /// Adds up blocks along each of some axes in turn. One that is missing makes the total missing.
    fn add_blocks(&mut self, mut blocks: Id, axes: &[usize], dtype: DType) -> Result<Id> {
        for &axis in axes {
            let all = self.region.len(axis);
            blocks = self.totals(blocks, Fold::Sum, &[Along { axis, groups: None }], all)?;
        }
        self.cast(blocks, dtype)
    }
}

/// The dimensions in the order in which the arrays first have them, and what each is for.
fn arranged(arrays: [&Value; 2], summed: &[String]) -> Result<(Vec<Axis>, Product)> {
    let (mut axes, mut roles) = (Vec::<Axis>::new(), Vec::new());
    for axis in arrays.into_iter().flat_map(Axis::all) {
        let dim = &axis.dim;
        let lengths = arrays.map(|it| it.len(dim).ok());
        if axes.iter().any(|it| it.dim == *dim) {
            continue;
        }
        roles.push(match lengths {
            [Some(a), Some(b)] if a != b => {
                let advice = "select the same labels from both";
                return Err(error!(
                    Invalid,
                    "dimension {dim:?} has length {a} in one array and {b} in the other; {advice}"
                ));
            }
            _ if summed.contains(dim) => Role::Summed,
            [Some(_), Some(_)] => Role::Batch,
            [Some(_), None] => Role::Rows,
            [None, _] => Role::Columns,
        });
        let mut stored = arrays.into_iter().filter(|it| it.grid.is_some()).flat_map(Axis::all);
        axes.push(match summed.contains(dim) {
            true => Axis { chunk: 1, ..Axis::new(dim, axis.cells.end - axis.cells.start) },
            false => stored.find(|it| it.dim == *dim).unwrap_or(axis),
        });
    }
    for (nth, dim) in summed.iter().enumerate() {
        ensure!(
            axes.iter().any(|it| it.dim == *dim),
            Invalid,
            "neither array has a dimension {dim:?}"
        );
        ensure!(!summed[..nth].contains(dim), Invalid, "{dim:?} is given twice");
    }
    let (mut windows, mut room) = (vec![1; axes.len()], Product::CELLS);
    let mut inner = (0..axes.len()).rev().filter(|&axis| roles[axis] == Role::Summed).peekable();
    while let Some(axis) = inner.next() {
        let most = if inner.peek().is_some() { room.min(BLOCK_SIDE) } else { room };
        windows[axis] = axes[axis].cells.end.min(most);
        room /= windows[axis].next_power_of_two();
    }
    Ok((axes, Product { roles, windows }))
}

fn merged_labels(arrays: [&Value; 2], axes: &[Axis]) -> Result<Described> {
    let (all, mut labels) = (|| arrays.iter().map(|it| &it.labels), Described::default());
    Described::check_clocks(all())?;
    labels.merge_coords(all(), &Vec::from_iter(axes.iter().map(|it| it.dim.clone())))?;
    Ok(labels)
}

/// For each axis of an array, the place that a cell of the product's inputs takes.
fn indices(Value { schema, .. }: &Value, axes: &[Axis]) -> Vec<Index> {
    let index = |(own, dim): (usize, &String)| {
        let start = schema.region.0[own].start;
        match axes.iter().position(|it| it.dim == *dim && schema.dropped >> own & 1 == 0) {
            Some(axis) => {
                Index::Along { axis, offset: start as i64 - axes[axis].cells.start as i64 }
            }
            None => Index::Fixed(start),
        }
    };
    schema.dims.iter().enumerate().map(index).collect()
}

/// What decides how a product's grid is cut. No cut changes a result.
struct Bricks<'a> {
    product: &'a Product,
    cells: &'a Region,
    blocks: &'a Region,
    /// For each array, the length of its stored tiles on each axis that it has.
    tiles: [Vec<Option<u64>>; 2],
    dtype: DType,
    /// The cells of a source's brick. The cluster may have been told to make small ones.
    usual: f64,
}

impl Bricks<'_> {
    /// Halves bricks until they are small enough, each time in the way that moves the fewest bytes.
    fn cuts(&self, axes: &[Axis]) -> Vec<Cut> {
        let whole = |(axis, &Axis { chunk, .. }): (usize, &Axis)| {
            let brick = chunk * self.blocks.len(axis).div_ceil(chunk).next_power_of_two();
            Cut { chunk, brick, tile: brick }
        };
        let mut cuts = Vec::from_iter(axes.iter().enumerate().map(whole));
        let loads = |cuts: &[Cut]| {
            let [a, b, results, terms] = self.sizes(cuts);
            let work = terms + (a + b + 8.0 * results) * TERMS_A_BYTE;
            let counts =
                cuts.iter().zip(self.blocks.shape()).map(|(it, len)| len.div_ceil(it.brick));
            let share = BRICKS / counts.map(|it| it as f64).product::<f64>();
            [a, b, results, share.clamp(work / WORK[1], work / WORK[0])]
        };
        let is_final = self.product.cells(Role::Summed, self.blocks) == 1;
        let results = Product::RESULTS as f64 * if is_final { 8.0 } else { 1.0 };
        let take = TAKE.min(256.0 * self.usual);
        let bounds = [take, take, results.min(4.0 * self.usual), 1.0];
        let excess = |cuts: &[Cut]| -> f64 {
            loads(cuts).iter().zip(bounds).map(|(load, most)| (load / most).max(1.0)).product()
        };
        let moved = |cuts: &[Cut]| {
            let [a, b, results, terms] = self.sizes(cuts);
            // A total is float64, and goes to its witnesses too.
            let bytes = a + b + 24.0 * results;
            // A sum's last brick may be short, and still take whole tiles.
            let spare = |axis: usize| {
                let (len, brick) = (self.blocks.len(axis), cuts[axis].brick);
                len.next_multiple_of(brick.min(len)) as f64 / len as f64
            };
            bytes / terms * self.product.axes(Role::Summed).map(spare).product::<f64>()
        };
        loop {
            let halves = (0..cuts.len()).map(|axis| {
                let mut half = cuts.clone();
                half[axis] = shorter(cuts[axis], self.blocks.len(axis));
                half
            });
            let gains = halves.filter(|half| excess(half) < excess(&cuts));
            let Some(best) = gains.min_by(|a, b| moved(a).total_cmp(&moved(b))) else { break };
            cuts = best;
        }
        // An early cut may have become needless, or be dearer than another now is.
        loop {
            let mut trades = Vec::new();
            for (axis, all) in axes.iter().enumerate().map(whole).enumerate() {
                let len = self.blocks.len(axis);
                let sides = successors(Some(all), |&it| Some(shorter(it, len)));
                for longer in sides.take_while(|it| it.brick > cuts[axis].brick) {
                    let mut trade = cuts.clone();
                    trade[axis] = longer;
                    for other in (0..cuts.len()).filter(|&it| it != axis) {
                        let mut trade = trade.clone();
                        while excess(&trade) > excess(&cuts) && trade[other].brick > 1 {
                            trade[other] = shorter(trade[other], self.blocks.len(other));
                        }
                        trades.push(trade);
                    }
                }
            }
            trades.retain(|it| excess(it) <= excess(&cuts) && moved(it) < moved(&cuts));
            let Some(best) = trades.into_iter().min_by(|a, b| moved(a).total_cmp(&moved(b))) else {
                break;
            };
            cuts = best;
        }
        self.cut_tiles(&mut cuts);
        cuts
    }

    /// For one brick: the bytes that it takes of each array, its results and its terms.
    fn sizes(&self, cuts: &[Cut]) -> [f64; 4] {
        let side =
            |axis: usize| (cuts[axis].brick * self.product.windows[axis]).min(self.cells.len(axis));
        let [a, b] = self.tiles.each_ref().map(|tiles| {
            let taken = |(axis, tile): (usize, &Option<u64>)| {
                // A brick that starts within a stored tile takes all of that.
                let (tile, side) = ((*tile)?, side(axis));
                let beyond = if side % tile == 0 {
                    0
                } else if tile % side == 0 {
                    tile - side
                } else {
                    tile - 1
                };
                Some((side + beyond).min(self.cells.len(axis).max(tile)) as f64)
            };
            tiles.iter().enumerate().filter_map(taken).product::<f64>() * self.dtype.size() as f64
        });
        let over = |role| self.product.axes(role).map(|axis| side(axis) as f64).product::<f64>();
        let results = over(Role::Batch) * over(Role::Rows) * over(Role::Columns);
        [a, b, results, results * over(Role::Summed)]
    }

    /// Tiles are square if blocks are long, since each packs its rows and its columns anew.
    fn cut_tiles(&self, cuts: &mut [Cut]) {
        let Self { product, blocks, .. } = self;
        let side = |cuts: &[Cut], role| -> u64 {
            product.axes(role).map(|axis| cuts[axis].tile.min(blocks.len(axis))).product()
        };
        let shrink = |cuts: &mut [Cut], role, most: u64| {
            for axis in product.axes(role) {
                while cuts[axis].tile > 1 && side(cuts, role) > most {
                    cuts[axis].tile = cuts[axis].tile.next_power_of_two() / 2;
                }
            }
            side(cuts, role)
        };
        shrink(cuts, Role::Summed, 1);
        let block: u64 = product.windows.iter().product();
        let (lines, usual) =
            (TILE_INPUTS / block, if block > Product::RUN as u64 { 256 } else { 64 });
        let rows =
            shrink(cuts, Role::Rows, (TILE_CELLS / side(cuts, Role::Columns)).clamp(usual, lines));
        let columns = shrink(cuts, Role::Columns, (TILE_CELLS / rows).min(lines));
        shrink(cuts, Role::Batch, (TILE_CELLS / (rows * columns)).min(lines / rows.max(columns)));
    }
}
