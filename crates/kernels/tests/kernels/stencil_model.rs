//! Stencils over a whole domain, cell by cell, as their definitions read.

use halocline_core::{
    Compensation, Edge, Fold, Layer, LayerAction, MissingTaps, Reach, Region, Stencil, StencilKind,
    Variance,
};

use crate::cells::Cells;

pub fn model(stencil: &Stencil, input: &Cells) -> Cells {
    let passes = match stencil.kind {
        StencilKind::Stack(ref layers) => return stack(layers, input),
        StencilKind::Smooth { .. } => stencil.reaches[0].before,
        _ => 1,
    };
    (0..passes).fold(input.clone(), |cells, _| pass(stencil, &cells))
}

fn stack(layers: &[Layer], input: &Cells) -> Cells {
    let mut made = vec![input.clone()];
    for Layer { action, inputs, dtype } in layers {
        made.push(match action {
            LayerAction::Stencil(stencil) => model(stencil, &made[inputs[0]]),
            LayerAction::Map(map) => {
                let mut output = Cells::blank(*dtype, &input.region);
                let inputs: Vec<_> = inputs.iter().map(|&input| made[input].bytes()).collect();
                halocline_kernels::map(map, &inputs, output.bytes_mut()).unwrap();
                output
            }
        });
    }
    made.pop().unwrap()
}

fn pass(Stencil { kind, reaches }: &Stencil, input: &Cells) -> Cells {
    let dtype = Stencil { kind: kind.clone(), reaches: Vec::new() }.output(input.dtype);
    let mut output = Cells::blank(dtype, &input.region);
    for place in 0..input.len() {
        let cell = Cell { input, place };
        let value = match kind {
            StencilKind::Shift { fill } => {
                let Reach { before, after, .. } = reaches[0];
                let from = cell.moved(&reaches[0], after as i64 - before as i64);
                let bits = from.map_or(u64::from_le_bytes(*fill), |from| input.bits(from.place));
                output.set_bits(place, bits);
                if !output.float(place).is_nan() {
                    continue;
                }
                f64::NAN
            }
            &StencilKind::Smooth { center_weight } => smooth(cell, reaches, center_weight),
            &StencilKind::Rolling { fold, min_periods } => {
                rolling(cell, &reaches[0], fold, min_periods)
            }
            StencilKind::Gradient { coordinate, edge_order } => {
                gradient(cell, &reaches[0], coordinate, *edge_order)
            }
            StencilKind::Weights { weights, edges, skipna } => {
                let rule = if *skipna { MissingTaps::Zero } else { MissingTaps::Propagate };
                weighted(cell, reaches, weights, edges, rule)
            }
            StencilKind::CompensatedWeights { weights, edges, rule } => {
                let rule = match rule {
                    Compensation::Rescale => MissingTaps::Rescale,
                    Compensation::Center => MissingTaps::Center,
                };
                weighted(cell, reaches, weights, edges, rule)
            }
            StencilKind::Variance(goal) => variance(cell, reaches, goal),
            StencilKind::Fill => {
                let Reach { before, after, .. } = reaches[0];
                let back = (0..=before as i64).map(|by| -by).chain(0..=after as i64);
                let mut cells = back.map(|by| cell.near(&reaches[0], by));
                cells.find(|value| !value.is_nan()).unwrap_or(f64::NAN)
            }
            StencilKind::Stack(_) | StencilKind::Run { .. } | StencilKind::Joined(_) => {
                unreachable!("it has no passes")
            }
            StencilKind::Interpolate { coordinate, widest } => {
                interpolated(cell, &reaches[0], coordinate, *widest)
            }
        };
        output.set_float(place, value);
    }
    output
}

fn interpolated(cell: Cell, reach: &Reach, coordinate: &[f64], widest: f64) -> f64 {
    let point = |by: i64| {
        let cell = cell.moved(reach, by).filter(|cell| !cell.value().is_nan())?;
        Some((coordinate[cell.along(reach.axis)[0] as usize], cell.value()))
    };
    let before = (1..=reach.before as i64).find_map(|by| point(-by));
    match (before, (1..=reach.after as i64).find_map(point)) {
        (Some((x0, v0)), Some((x1, v1))) if cell.value().is_nan() && x1 - x0 <= widest => {
            let x = coordinate[cell.along(reach.axis)[0] as usize];
            if v0.is_infinite() { v0 + v1 } else { (v1 - v0) / (x1 - x0) * (x - x0) + v0 }
        }
        _ => cell.value(),
    }
}

#[derive(Clone, Copy)]
struct Cell<'a> {
    input: &'a Cells,
    place: usize,
}

impl Cell<'_> {
    fn value(self) -> f64 {
        self.input.float(self.place)
    }

    /// Its index along an axis, the axis's length, and its stride.
    fn along(self, axis: usize) -> [i64; 3] {
        let region = &self.input.region;
        let (len, stride) = (region.len(axis), region.cells_over(axis + 1..region.rank()));
        [self.place as u64 / stride % len, len, stride].map(|it| it as i64)
    }

    fn moved(self, reach: &Reach, by: i64) -> Option<Self> {
        let [index, len, stride] = self.along(reach.axis);
        let to = if reach.periodic { (index + by).rem_euclid(len) } else { index + by };
        let place = (self.place as i64 + (to - index) * stride) as usize;
        (0..len).contains(&to).then_some(Self { place, ..self })
    }

    fn near(self, reach: &Reach, by: i64) -> f64 {
        self.moved(reach, by).map_or(f64::NAN, Self::value)
    }
}

fn smooth(cell: Cell, reaches: &[Reach], center_weight: f64) -> f64 {
    let (mut sum, mut weights) = (0.0, 0.0);
    for (reach, by) in [(0, -1), (1, -1), (0, 0), (1, 1), (0, 1)] {
        let (tap, weight) =
            (cell.near(&reaches[reach], by), if by == 0 { center_weight } else { 1.0 });
        if !tap.is_nan() {
            sum += weight * tap;
            weights += weight;
        }
    }
    if cell.value().is_nan() { f64::NAN } else { sum / weights }
}

fn rolling(cell: Cell, reach: &Reach, fold: Fold, min_periods: u64) -> f64 {
    let (before, after) = (reach.before as i64, reach.after as i64);
    let all: Vec<f64> = (-before..=after).map(|by| cell.near(reach, by)).collect();
    let into_block = (cell.along(reach.axis)[0] - before).rem_euclid(all.len() as i64);
    let (tail, head) = all.split_at(all.len() - into_block as usize);
    let add = |sum: f64, &tap: &f64| if tap.is_nan() { sum } else { sum + tap };
    let sum = tail.iter().rev().fold(0.0, add) + head.iter().fold(0.0, add);
    let values = all.iter().copied().filter(|tap| !tap.is_nan());
    let count = values.clone().count();
    match fold {
        _ if count < min_periods as usize => f64::NAN,
        Fold::Sum => sum,
        Fold::Mean => sum / count as f64,
        Fold::Count => count as f64,
        Fold::Min => values.reduce(|a, b| if b < a { b } else { a }).unwrap(),
        Fold::Max => values.reduce(|a, b| if b > a { b } else { a }).unwrap(),
    }
}

/// The count of some values, the first, and the sums of their distances from it and of the squares.
type Run = [f64; 4];

fn run_of(value: f64) -> Run {
    let distance = if value.is_finite() { 0.0 } else { f64::NAN };
    if value.is_nan() { [0.0; 4] } else { [1.0, value, distance, distance] }
}

fn join([n0, p0, s0, q0]: Run, [n1, p1, s1, q1]: Run) -> Run {
    let pivot = if n0 > 0.0 { p0 } else { p1 };
    let distance = if n1 > 0.0 { p1 - pivot } else { 0.0 };
    let moved = s1 + n1 * distance;
    [n0 + n1, pivot, s0 + moved, q0 + (q1 + distance * (s1 + moved))]
}

fn variance(cell: Cell, reaches: &[Reach], goal: &Variance) -> f64 {
    let steps = |reach: &Reach| -(reach.before as i64)..=reach.after as i64;
    let (last, others) = reaches.split_last().unwrap();
    let column = |by| {
        let mut cells = vec![cell.moved(last, by)];
        for reach in others {
            let line = |cell| {
                steps(reach).map(move |by| Option::and_then(cell, |it: Cell| it.moved(reach, by)))
            };
            cells = cells.into_iter().flat_map(line).collect();
        }
        cells.iter().map(|it| run_of(it.map_or(f64::NAN, Cell::value))).fold([0.0; 4], join)
    };
    let columns: Vec<_> = steps(last).map(column).collect();
    let into_block =
        (cell.along(last.axis)[0] - last.before as i64).rem_euclid(columns.len() as i64);
    let backwards = if others.is_empty() { columns.len() - into_block as usize } else { 0 };
    let (tail, head) = columns.split_at(backwards);
    let tail = tail.iter().rev().fold([0.0; 4], |rest, &run| join(run, rest));
    let [count, _, sum, squares] = join(tail, head.iter().copied().fold([0.0; 4], join));
    let spread = squares - sum * (sum / count);
    let variance = if spread < 0.0 { 0.0 } else { spread } / (count - goal.ddof);
    match goal.root {
        _ if count < goal.min_periods as f64 || count <= goal.ddof => f64::NAN,
        true => variance.sqrt(),
        false => variance,
    }
}

fn gradient(cell: Cell, reach: &Reach, x: &[f64], edge_order: u8) -> f64 {
    let ([index, len, _], h) = (cell.along(reach.axis), x[1] - x[0]);
    let is_even = (1..x.len()).all(|at| x[at] - x[at - 1] == h);
    let (is_first, is_last) = (index == 0, index == len - 1);
    let from = if is_last { index - i64::from(edge_order) } else { (index - 1).max(0) };
    let [f0, f1, f2] = [0, 1, 2].map(|by| cell.near(reach, from + by - index));
    let p = x[from as usize + 1] - x[from as usize];
    if (is_first || is_last) && edge_order == 1 {
        return (f1 - f0) / p;
    }
    let q = x[from as usize + 2] - x[from as usize + 1];
    let (left, middle, right) = (p * (p + q), p * q, q * (p + q));
    match (is_even, is_first, is_last) {
        (true, true, _) => -1.5 / h * f0 + 2.0 / h * f1 + -0.5 / h * f2,
        (true, _, true) => 0.5 / h * f0 + -2.0 / h * f1 + 1.5 / h * f2,
        (true, ..) => (f2 - f0) / (2.0 * h),
        (_, true, _) => -(2.0 * p + q) / left * f0 + (p + q) / middle * f1 + -p / right * f2,
        (_, _, true) => q / left * f0 + -(q + p) / middle * f1 + (2.0 * q + p) / right * f2,
        _ => -q / left * f0 + (q - p) / middle * f1 + p / right * f2,
    }
}

fn weighted(
    cell: Cell,
    reaches: &[Reach],
    weights: &[f64],
    edges: &[Edge],
    rule: MissingTaps,
) -> f64 {
    let (mut sum, mut present, mut total) = (0.0, 0.0, 0.0);
    let kernel: Region = reaches.iter().map(|reach| 0..2 * reach.before + 1).collect();
    for (steps, &weight) in kernel.points().zip(weights).filter(|(_, weight)| **weight != 0.0) {
        let (mut tap, mut beyond) = (cell, None);
        for ((reach, edge), step) in reaches.iter().zip(edges).zip(steps) {
            let [index, len, _] = cell.along(reach.axis);
            let mut to = index + step as i64 - reach.before as i64;
            while !(0..len).contains(&to) {
                let (side, out) = if to < 0 { (0, -1) } else { (len - 1, 1) };
                to = match edge {
                    Edge::Periodic => to - out * len,
                    Edge::MirrorAboutCell if len > 1 => 2 * side - to,
                    Edge::MirrorAboutEdge => 2 * side + out - to,
                    _ => side,
                };
                match edge {
                    Edge::Missing => beyond = Some(f64::NAN),
                    Edge::Zero => beyond = beyond.or(Some(0.0)),
                    _ => {}
                }
            }
            tap = tap.moved(reach, to - index).unwrap();
        }
        let value = beyond.unwrap_or(tap.value());
        total += weight;
        if !value.is_nan() || rule == MissingTaps::Propagate {
            sum += weight * value;
            present += weight;
        } else if rule == MissingTaps::Center {
            sum += weight * cell.value();
        }
    }
    match rule {
        MissingTaps::Propagate => sum,
        _ if cell.value().is_nan() => f64::NAN,
        MissingTaps::Rescale if present != total => sum / present * total,
        _ => sum,
    }
}
