//! Arrays that come with the plan.

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use halocline_core::{
    Action, Cells, Coord, CoordValues, DType, Gather, Index, Indices, Labels, Region, Result,
    Schema, Table, Values, WrittenCoord, ensure, error, limits,
};

use crate::{
    graph::{Frame, Graph},
    labels::Described,
    types::Weak,
    value::Value,
};

/// The value of a `values` step. `spent` counts the bytes of all such steps.
pub fn value(graph: &mut Graph, values: &Values, spent: &mut usize) -> Result<Value> {
    within(graph, values, spent, limits::VALUES_BYTES)
}

/// An array that the planner has made itself. Only the graph's own limit bounds it.
pub fn derived(graph: &mut Graph, values: &Values) -> Result<Value> {
    within(graph, values, &mut 0, usize::MAX)
}

fn within(graph: &mut Graph, values: &Values, spent: &mut usize, most: usize) -> Result<Value> {
    let Values { dims, shape, dtype, data, coords, attrs } = values;
    let schema = if dims.is_empty() && shape.is_empty() {
        let region = Region::default();
        Schema { dims: Vec::new(), dtype: *dtype, region, chunks: Vec::new(), dropped: 0 }
    } else {
        Schema::new(dims.clone(), *dtype, shape, shape.clone())?
    };
    let coords = coords.iter().map(coord).collect::<Result<_>>()?;
    let (bytes, labels) = (cells(data, *dtype)?, Labels { attrs: attrs.clone(), coords });
    *spent += bytes.len() + labels.encode(&schema)?.len();
    ensure!(
        *spent <= most,
        Invalid,
        "the arrays that come with the plan, with their coordinates, are past the limit of {} MiB; \
         store the largest with `put`, and open it",
        most >> 20
    );
    ensure!(
        bytes.len() as u64 == schema.bytes(),
        Invalid,
        "shape {shape:?} of {dtype} takes {} bytes, and the data has {}",
        schema.bytes(),
        bytes.len()
    );
    let region = schema.region.clone();
    let indices = (0..dims.len()).map(|axis| Index::Along { axis, offset: 0 }).collect();
    let gather = Gather { table: Table::Constant(region.clone(), bytes), indices };
    let mut frame = Frame { graph, grid: None, region };
    let operator = frame.add(Action::Gather(gather), &[], *dtype)?;
    let labels = Described::given(labels, &schema)?;
    Ok(Value { operator, grid: None, schema, uncut: frame.region, labels, home: None })
}

/// The little-endian bytes of some cells.
pub fn cells(cells: &Cells, dtype: DType) -> Result<Bytes> {
    let mut bytes = Vec::new();
    match cells {
        Cells::Base64(text) => BASE64_STANDARD
            .decode_vec(text, &mut bytes)
            .map_err(|cause| error!(Invalid, "the data is not base64: {cause}"))?,
        Cells::List(list) => {
            for number in list.iter().map(Weak::from) {
                let unfit = || error!(Invalid, "{number} does not fit in {dtype}");
                bytes.extend(&number.cell(dtype).ok_or_else(unfit)?[..dtype.size()]);
            }
        }
    }
    let is_sound = dtype != DType::Bool || bytes.iter().all(|&cell| cell <= 1);
    ensure!(is_sound, Invalid, "a bool is one byte, 0 or 1");
    Ok(bytes.into())
}

pub fn indices(indices: &Indices) -> Result<Vec<i64>> {
    let bytes = match indices {
        Indices::List(list) => return Ok(list.clone()),
        Indices::Base64(text) => cells(&Cells::Base64(text.clone()), DType::Int64)?,
    };
    let (whole, rest) = bytes.as_chunks();
    ensure!(rest.is_empty(), Invalid, "indices in base64 take 8 bytes each");
    Ok(whole.iter().copied().map(i64::from_le_bytes).collect())
}

/// A coordinate of the plan, whose values may not fit its dimensions.
pub fn coord(
    WrittenCoord { name, dims, dtype, data, text, attrs }: &WrittenCoord,
) -> Result<Coord> {
    let values = match (dtype, data, text) {
        (Some(dtype), Some(data), None) => CoordValues::Numbers(*dtype, cells(data, *dtype)?),
        (None, None, Some(names)) => CoordValues::Text(names.clone()),
        _ => return Err(error!(Invalid, "coordinate {name:?} needs dtype and data, or text")),
    };
    let mut attrs = attrs.clone();
    Labels::drop_packing(&mut attrs);
    Ok(Coord { name: name.clone(), dims: dims.clone(), values, attrs })
}
