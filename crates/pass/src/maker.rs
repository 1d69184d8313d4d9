//! How each kind of operator makes one tile.

use std::task::{Poll, ready};

use bytes::Bytes;
use halocline_core::{DType, Function, Map, Operator, Region, Result, copy_cells, error};
use halocline_kernels::{BlockKernel, LineKernel};

use crate::{FinishedScan, Table, Tile, TileSource, run::Runner, scan::Lanes, stencil::Windows};

/// The state of one operator during a pass.
pub enum TileMaker {
    Read(Box<dyn TileSource>),
    Gather(Table),
    Map(Map),
    Scan(Lanes),
    Stencil(Box<Windows>),
    /// With the type of each input.
    Lines(Box<LineKernel>, Vec<DType>),
    Blocks(Box<BlockKernel>),
    Run(Box<Runner>),
    /// A reduction's results, in boxes.
    Results(Vec<(Region, Bytes)>),
}

impl TileMaker {
    /// The state of a user's program, if it runs one.
    pub fn runner(&self) -> Option<&Runner> {
        match self {
            Self::Run(runner) => Some(runner),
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
    ) -> Poll<Result<Option<FinishedScan>>> {
        if let Self::Scan(lanes) = self {
            return Poll::Ready(lanes.feed(operator, position, inputs, output));
        }
        let output = output.expect("only a scan makes tiles that nothing reads");
        match self {
            Self::Read(source) => {
                ready!(source.read(position, &output.region, &mut output.cells))?;
                output.packings = source.packings();
            }
            Self::Gather(table) => ready!(table.fill(&output.region, &mut output.cells))?,
            Self::Map(map) => apply(map, operator, inputs, output)?,
            Self::Run(runner) => ready!(runner.make(operator, inputs, output))?,
            Self::Stencil(windows) => ready!(windows.make(operator, inputs, output))?,
            Self::Lines(kernel, types) => {
                let inputs =
                    types.iter().zip(inputs).map(|(&dtype, it)| (dtype, &it.region, &it.cells[..]));
                kernel.run(&Vec::from_iter(inputs), operator.dtype, &mut output.cells);
            }
            Self::Blocks(kernel) => {
                kernel.run(&inputs[0].region, &inputs[0].cells, &mut output.cells)
            }
            Self::Results(boxes) => {
                let size = operator.dtype.size();
                for (region, cells) in boxes {
                    copy_cells((region, cells), (&output.region, &mut output.cells), size);
                }
            }
            Self::Scan(_) => unreachable!("a scan was fed above"),
        }
        Poll::Ready(Ok(None))
    }
}

fn apply(map: &Map, operator: &Operator, inputs: &[&Tile], output: &mut Tile) -> Result<()> {
    let cells: Vec<&[u8]> = inputs.iter().map(|input| &input.cells[..]).collect();
    halocline_kernels::map(map, &cells, &mut output.cells).map_err(|place| {
        let (cell, dtype) = (operator.index_of(&output.region.point(place as u64)), operator.dtype);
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
    })?;
    // These only choose among their inputs' values, so the result may fit the same packings.
    if matches!(map.function, Function::Where | Function::FillNa) {
        output.packings.extend(inputs.iter().flat_map(|input| &input.packings));
    }
    Ok(())
}
