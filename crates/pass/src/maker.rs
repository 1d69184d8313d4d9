//! How each kind of operator makes one tile.

use std::{
    collections::BTreeMap,
    task::{Poll, ready},
};

use bytes::Bytes;
use halocline_core::{
    Action, DType, Error, Function, Map, Operator, Region, Result, Stored, copy_cells, error,
};
use halocline_kernels::{BlockKernel, ChainKernel, LineKernel, ProductKernel};

use crate::{
    FinishedScan, Tile, TileSource,
    cascade::Slices,
    recur::Stepper,
    run::Runner,
    scan::{Lanes, Scanning},
    stencil::Windows,
    table::Table,
};

/// The state of one operator during a pass.
pub enum TileMaker {
    Read(Box<dyn TileSource>),
    Gather,
    Map(Map),
    Chain(ChainKernel),
    Scan(Box<Lanes<Scanning>>),
    Recur(Box<Lanes<Stepper>>),
    Stencil(Box<Windows>),
    Cascade(Box<Slices>),
    Lines {
        kernel: Box<LineKernel>,
        /// That of each input.
        types: Vec<DType>,
        /// All the results of some lines, if they fill several tiles.
        results: Tile,
    },
    Blocks(Box<BlockKernel>),
    Product(Box<ProductKernel>),
    Run(Box<Runner>),
    /// A reduction's results, in boxes.
    Results(Vec<(Region, Bytes)>),
}

impl TileMaker {
    /// The state of a user's program, if it runs one.
    pub fn runner(&self) -> Option<&Runner> {
        match self {
            Self::Run(runner) => Some(runner),
            Self::Recur(lanes) => Some(&lanes.walker.runner),
            Self::Stencil(windows) => windows.runner.as_ref(),
            _ => None,
        }
    }

    /// Fills `output`, whose region is set. Only a scan may be given no output, and it returns its
    /// total if this was its last tile. After `Pending` it must be given the same output again.
    pub fn make(
        &mut self,
        operator: &Operator,
        position: &[u64],
        inputs: &[&Tile],
        output: Option<&mut Tile>,
        tables: &mut BTreeMap<Stored, Table>,
    ) -> Poll<Result<Option<FinishedScan>>> {
        match self {
            Self::Scan(lanes) => return lanes.feed(operator, position, inputs, output),
            Self::Recur(lanes) => return lanes.feed(operator, position, inputs, output),
            _ => {}
        }
        let output = output.expect("only a scan makes tiles that nothing reads");
        match self {
            Self::Read(source) => {
                ready!(source.read(position, &output.region, &mut output.cells))?;
                output.packings = source.packings();
            }
            Self::Gather => ready!(gather(operator, tables, (&output.region, &mut output.cells)))?,
            Self::Cascade(slices) => ready!(slices.make(operator, tables, output))?,
            Self::Map(map) => apply(map, operator, inputs, output)?,
            Self::Run(runner) => ready!(runner.make(operator, inputs, output))?,
            Self::Stencil(windows) => ready!(windows.make(operator, inputs, output))?,
            Self::Chain(kernel) => {
                let cells = Vec::from_iter(inputs.iter().map(|input| &input.cells[..]));
                let made = kernel.run(&cells, &mut output.cells);
                made.map_err(|(link, place)| misfit(&link.map, operator, &output.region, place))?;
            }
            Self::Lines { kernel, types, results } => {
                let Action::Lines(lines) = &operator.action else { unreachable!("it has lines") };
                let inputs =
                    types.iter().zip(inputs).map(|(&dtype, it)| (dtype, &it.region, &it.cells[..]));
                let (inputs, all) = (Vec::from_iter(inputs), lines.makes(&output.region));
                if all == output.region {
                    kernel.run(&inputs, operator.dtype, &mut output.cells);
                } else {
                    if results.region != all {
                        results.reset(all.clone(), operator.dtype);
                        kernel.run(&inputs, operator.dtype, &mut results.cells);
                    }
                    let size = operator.dtype.size();
                    copy_cells((&all, &results.cells), (&output.region, &mut output.cells), size);
                }
            }
            Self::Blocks(kernel) => {
                kernel.run(&inputs[0].region, &inputs[0].cells, &mut output.cells)
            }
            Self::Product(kernel) => {
                let inputs = [0, 1].map(|nth| (&inputs[nth].region, &inputs[nth].cells[..]));
                kernel.run(inputs, operator.dtype, (&output.region, &mut output.cells));
            }
            Self::Results(boxes) => {
                let size = operator.dtype.size();
                for (region, cells) in boxes {
                    copy_cells((region, cells), (&output.region, &mut output.cells), size);
                }
            }
            Self::Scan(_) | Self::Recur(_) => unreachable!("a scan was fed above"),
        }
        Poll::Ready(Ok(None))
    }
}

pub fn gather(
    operator: &Operator,
    tables: &mut BTreeMap<Stored, Table>,
    to: (&Region, &mut [u8]),
) -> Poll<Result<()>> {
    let Action::Gather(gather) = &operator.action else { unreachable!("it is a gather") };
    match &gather.table {
        halocline_core::Table::Stored(stored) => {
            let table = tables.get_mut(stored).expect("the gather was given its table");
            table.fill(gather, to.0, to.1)
        }
        halocline_core::Table::Constant(region, cells) => {
            halocline_kernels::gather(&gather.indices, operator.dtype.size(), (region, cells), to);
            Poll::Ready(Ok(()))
        }
    }
}

fn apply(map: &Map, operator: &Operator, inputs: &[&Tile], output: &mut Tile) -> Result<()> {
    let cells: Vec<&[u8]> = inputs.iter().map(|input| &input.cells[..]).collect();
    let made = halocline_kernels::map(map, &cells, &mut output.cells);
    made.map_err(|place| misfit(map, operator, &output.region, place))?;
    // These only choose among their inputs' values, so the result may fit the same packings.
    if matches!(map.function, Function::Where | Function::FillNa) {
        output.packings.extend(inputs.iter().flat_map(|input| &input.packings));
    }
    Ok(())
}

/// The refusal of the cell at this place in a tile.
fn misfit(map: &Map, operator: &Operator, tile: &Region, place: usize) -> Error {
    let (cell, dtype) = (operator.index_of(&tile.point(place as u64)), map.output());
    match map.function {
        Function::Unrounded => error!(
            Invalid,
            "float64 would round the integer in cell {cell:?}; if that will do, use astype first"
        ),
        _ => error!(
            Invalid,
            "cell {cell:?} is missing or does not fit {dtype}; use fillna or clip first"
        ),
    }
}
