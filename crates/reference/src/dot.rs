//! The step `dot`.

use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    Array, DType, Error, Result,
    error::require,
    moves::Dim,
    number::Number::Float,
    operands::Operand,
    plan::{Branch, Plan},
    sum::tree_sum,
};

#[derive(Deserialize)]
pub(crate) struct Dot {
    other: Value,
    dims: Vec<String>,
}

impl Plan<'_> {
    pub(crate) fn dot(&self, Dot { other, dims }: &Dot) -> Result<Branch> {
        let step =
            other["step"].as_u64().ok_or_else(|| Error::Invalid("dot takes arrays".into()))?;
        let both = [self.last()?, self.result(step as usize)?];
        let [a, b] = both.map(|it| &it.array);
        let (mut frame, operands) = self.line_up(&[other], None)?;
        require(frame.is_stored && !dims.is_empty(), "a stored array, and a dimension")?;
        let own = |it: &Array, other: &Array| -> u64 {
            let is_own = |dim: &Dim| !other.dims.contains(&dim.name) && !dims.contains(&dim.name);
            it.all_dims().iter().filter(|dim| is_own(dim)).map(|dim| dim.len).product()
        };
        let (rows, columns, dtype) = (own(a, b), own(b, a), a.dtype.common(b.dtype));
        let axes = dims.iter().map(|dim| frame.array.axis(dim)).collect::<Result<Vec<_>>>()?;
        let array = if dtype.is_float() && rows > 1 && columns > 1 && rows * columns > 16 {
            frame.cut.extend(both.iter().flat_map(|it| it.cut.clone()));
            let (all, is_summed) = (frame.array.all_dims(), |it: &Dim| dims.contains(&it.name));
            let (summed, kept): (Vec<_>, Vec<_>) = all.into_iter().partition(is_summed);
            require(summed.len() == axes.len(), "a dimension is given twice")?;
            let order = [&kept[..], &summed].concat();
            let [a, b] = [a, b].map(|it| Ok(it.astype(dtype)?.spread(&order)?.floats()));
            let (a, b, shape) = (a?, b?, Vec::from_iter(summed.iter().map(|it| it.len)));
            let len = shape.iter().product::<u64>() as usize;
            let mut lines = a.chunks(len).zip(b.chunks(len));
            Array::build(&kept, dtype, |_| Float(total(lines.next().unwrap(), &shape, dtype)))?
        } else {
            let wide = if dtype.is_float() { dtype } else { dtype.of_sums() };
            let Operand::Array(b) = &operands[0] else { unreachable!("it is a step") };
            let b = Operand::Array(b.astype(wide)?);
            let products = a.astype(wide)?.binary("multiply", &b, false, &frame.array)?;
            let all: u64 = axes.iter().map(|&axis| products.shape[axis]).product();
            let totals = json!({"dims": dims, "min_count": all});
            products.reduce("sum", &serde_json::from_value(totals).expect("they are totals"))?
        };
        frame.cut.retain(|dim| array.dims.contains(dim));
        Ok(frame.with(array))
    }
}

/// The sum of the products of two lines, whose cells have this shape.
fn total((a, b): (&[f64], &[f64]), shape: &[u64], dtype: DType) -> f64 {
    let (mut sides, mut room) = (vec![1; shape.len()], 2048);
    for axis in (0..shape.len()).rev() {
        sides[axis] = shape[axis].min(room).min(if axis == 0 { room } else { 256 });
        room /= sides[axis].next_power_of_two();
    }
    let count = |axis: usize| shape[axis].div_ceil(sides[axis]);
    // The axis that is added up first varies fastest among the blocks.
    let mut order = Vec::from_iter(0..shape.len());
    order.sort_by_key(|&axis| std::cmp::Reverse(count(axis)));
    let mut blocks = vec![Vec::new(); order.iter().map(|&it| count(it)).product::<u64>() as usize];
    for place in 0..a.len() {
        let x =
            |axis: usize| place as u64 / shape[axis + 1..].iter().product::<u64>() % shape[axis];
        let number =
            order.iter().rev().fold(0, |it, &axis| it * count(axis) + x(axis) / sides[axis]);
        blocks[number as usize].push((a[place], b[place]));
    }
    let add = |sum: f64, &(a, b): &(f64, f64)| match dtype {
        DType::Float32 => (a as f32).mul_add(b as f32, sum as f32).into(),
        _ => a.mul_add(b, sum),
    };
    let of_block =
        |terms: &Vec<_>| terms.chunks(256).fold(0.0, |it, run| it + run.iter().fold(0.0, add));
    let mut totals = Vec::from_iter(blocks.iter().map(of_block));
    for axis in order {
        let lines = totals.chunks(count(axis) as usize);
        totals = lines.map(|line| tree_sum(0, 1, line.iter().copied())).collect();
    }
    totals[0]
}
