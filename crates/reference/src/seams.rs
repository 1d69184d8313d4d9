//! Steps on a grid with seams. The array is padded with what lies beyond its edges, the plain step
//! runs on that, and the padding is cut off again. A smoothing is padded anew for each pass.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    Array, DType, Error, Result, Sources,
    error::require,
    moves::Dim,
    number::Number,
    operands::Operand,
    plan::{Branch, Plan},
    step::written,
    windows::Rule,
};

type Link = Option<(i64, String, bool)>;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Periodic(Vec<Wrapping>),
    Tripolar {
        y: Vec<String>,
        x: Vec<String>,
        pivot: char,
    },
    Faces {
        dim: String,
        y: BTreeMap<String, String>,
        x: BTreeMap<String, String>,
        links: Vec<Links>,
    },
}

#[derive(Deserialize)]
struct Wrapping {
    dim: Vec<String>,
    period: Option<f64>,
}

#[derive(Deserialize)]
struct Links {
    y: [Link; 2],
    x: [Link; 2],
}

/// A description that is taken to fit its array.
#[derive(Deserialize)]
pub(crate) struct Seams {
    grid: Kind,
    point: Option<char>,
    component: Option<String>,
    other: Option<Value>,
}

/// A cell that has been reached from another.
#[derive(Clone, Default)]
struct Tap {
    index: Vec<i64>,
    is_negated: bool,
    /// Whether its `x` runs along the `y` of the cell that it was reached from.
    is_rotated: bool,
    /// Whether it lies where no face has a cell.
    is_unstored: bool,
}

impl Seams {
    pub fn of(json: &Value) -> Result<Self> {
        Self::deserialize(json).map_err(|cause| Error::Invalid(cause.to_string()))
    }

    /// The same cell on the far side of the edge that it lies beyond on an axis, if that has a seam.
    fn cross(&self, array: &Array, tap: &Tap, axis: usize) -> Option<Tap> {
        let find = |names: &[String]| array.dims.iter().position(|dim| names.contains(dim));
        let (mut tap, len) = (tap.clone(), |axis: usize| array.shape[axis] as i64);
        let (at, is_vector) = (tap.index[axis], self.component.is_some());
        match &self.grid {
            Kind::Periodic(dims) if dims.iter().any(|it| find(&it.dim) == Some(axis)) => {
                tap.index[axis] = at.rem_euclid(len(axis));
            }
            Kind::Tripolar { x, .. } if find(x)? == axis => {
                tap.index[axis] = at.rem_euclid(len(axis))
            }
            Kind::Tripolar { y, x, pivot } if find(y)? == axis && at > 0 => {
                // In half cells: where the pivot lies, and where the array's first point does.
                let (x, point, corner) = (find(x)?, self.point?, i64::from(*pivot == 'F'));
                let (north, east) =
                    (i64::from("VF".contains(point)), i64::from("UF".contains(point)));
                tap.index[axis] = 2 * (len(axis) - 1) + corner - north - at;
                tap.index[x] = (-corner - east - tap.index[x]).rem_euclid(len(x));
                tap.is_negated ^= is_vector;
            }
            Kind::Faces { dim, y, x, links } => {
                // Each axis, and the half cells from a face's start to its first point there.
                let [(y, north), (x, east)] = [y, x].map(|names| {
                    let own = |(half, name)| Some((array.axis(names.get(name)?).ok()?, half));
                    (0..).zip(["left", "center", "right"]).find_map(own).expect("the array has one")
                });
                let faces = array.axis(dim).ok().filter(|_| axis == x || axis == y)?;
                let (normal, tangent) = if axis == x { (east, north) } else { (north, east) };
                let own = links.get(tap.index[faces] as usize)?;
                let (face, to, is_reversed) =
                    if axis == x { &own.x } else { &own.y }[usize::from(at > 0)].clone()?;
                let (to, to_along) = if to == "x" { (x, y) } else { (y, x) };
                let along = tap.index[x + y - axis];
                let across = if at > 0 { at - len(axis) } else { at + len(to) };
                let is_flipped = to != axis && !is_reversed;
                tap.index[faces] = face;
                tap.index[to] = if is_reversed { len(to) - normal - across } else { across };
                tap.index[to_along] =
                    if is_flipped { len(to_along) - tangent - along } else { along };
                let is_inside = |axis: usize| (0..len(axis)).contains(&tap.index[axis]);
                tap.is_unstored =
                    !is_inside(to) || (!is_inside(to_along) && (0..len(to_along)).contains(&along));
                let is_normal = (self.component.as_deref() == Some("x")) == (axis == x);
                tap.is_negated ^= is_vector && if is_normal { is_reversed } else { is_flipped };
                tap.is_rotated ^= to != axis;
            }
            _ => return None,
        }
        Some(tap)
    }

    /// The cell at an index, by way of the seams. Axes are tried in this order.
    fn follow(&self, array: &Array, mut tap: Tap, order: &[usize]) -> Option<Tap> {
        for _ in 0..8 {
            let is_beyond =
                |&&axis: &&usize| !(0..array.shape[axis] as i64).contains(&tap.index[axis]);
            let Some(&axis) = order.iter().find(is_beyond) else { return Some(tap) };
            tap = self.cross(array, &tap, axis).filter(|it| !it.is_unstored)?;
        }
        None
    }

    /// What stands at any index, given a rule for the open edges of each axis. `cells` has those of
    /// the array, and of its other component.
    pub fn value(
        &self,
        array: &Array,
        cells: [&[Number]; 2],
        index: Vec<i64>,
        rules: &[Rule],
    ) -> Option<Number> {
        let (mut tap, mut is_zero) = (Tap { index, ..Tap::default() }, false);
        for (axis, (&rule, &len)) in rules.iter().zip(&array.shape).enumerate() {
            let at = tap.index[axis];
            if !(0..len as i64).contains(&at) && self.cross(array, &tap, axis).is_none() {
                match rule.find(at, len as i64) {
                    Some(at) => tap.index[axis] = at as i64,
                    None if rule == Rule::Zero => is_zero = true,
                    None => return None,
                }
            }
        }
        if is_zero {
            return Some(Number::Float(0.0));
        }
        let mut order = Vec::from_iter(0..rules.len());
        let one_way = self.follow(array, tap.clone(), &order)?;
        order.reverse();
        let tap = self.follow(array, tap, &order)?;
        (tap.index == one_way.index && tap.is_negated == one_way.is_negated).then_some(())?;
        let place = array.place(&Vec::from_iter(tap.index.iter().map(|&x| x as u64)));
        Some(match cells[usize::from(tap.is_rotated)][place] {
            Number::Float(cell) if tap.is_negated => Number::Float(-cell),
            cell => cell,
        })
    }

    /// The array with so many more cells at both ends of each axis.
    fn padded(
        &self,
        arrays: [&Array; 2],
        margins: &[i64],
        rules: &[Rule],
        fill: Number,
    ) -> Result<Array> {
        let (array, cells) = (arrays[0], arrays.map(Array::numbers));
        let longer = |(dim, margin): (Dim, &i64)| {
            Dim::new(&dim.name, (dim.len as i64 + 2 * margin) as usize)
        };
        let dims = Vec::from_iter(array.all_dims().into_iter().zip(margins).map(longer));
        Array::build(&dims, array.dtype, |index| {
            let index = index.iter().zip(margins).map(|(&x, margin)| x as i64 - margin).collect();
            self.value(array, [&cells[0], &cells[1]], index, rules).unwrap_or(fill)
        })
    }

    /// A plain step on the padded array, without the padding.
    fn run(
        &self,
        arrays: [&Array; 2],
        step: &Value,
        margins: &[i64],
        rules: &[Rule],
        fill: Number,
    ) -> Result<Array> {
        let mut result = self
            .padded(arrays, margins, rules, fill)?
            .apply_with(&json!([step]), &Sources::new())?;
        for ((dim, &len), &margin) in arrays[0].dims.iter().zip(&arrays[0].shape).zip(margins) {
            result = result.isel(dim, margin as u64..margin as u64 + len)?;
        }
        Ok(arrays[0].with_cells(result.dtype, &result.numbers()))
    }

    /// Each line with the cells across its seams, if it has any there, and the positions of those.
    fn differentiate(&self, array: &Array, axis: usize, order: u64) -> Array {
        let (x, cells) = (array.positions(axis, true), array.numbers());
        let period = match &self.grid {
            Kind::Periodic(dims) => {
                dims.iter().find(|it| it.dim.contains(&array.dims[axis])).and_then(|it| it.period)
            }
            _ => None,
        };
        let (first, last, step) = (x[0], x[x.len() - 1], x[1] - x[0]);
        let ends = period.map_or([first - step, last + step], |it| {
            [last - it * step.signum(), first + it * step.signum()]
        });
        let cells = array.remake_lines(axis, |line: Vec<f64>, place| {
            let [before, after] = [-1, line.len() as i64].map(|at| {
                let mut index = Vec::from_iter(array.index(place).into_iter().map(|x| x as i64));
                index[axis] = at;
                self.cross(array, &Tap { index: index.clone(), ..Tap::default() }, axis)?;
                let rules = vec![Rule::Missing; array.dims.len()];
                self.value(array, [&cells, &cells], index, &rules).or(Some(Number::Float(f64::NAN)))
            });
            let (skipped, float) =
                (usize::from(before.is_some()), |it: Option<Number>| it.map(Number::float));
            let line = Vec::from_iter(float(before).into_iter().chain(line).chain(float(after)));
            let positions =
                before.map(|_| ends[0]).into_iter().chain(x.clone()).chain(after.map(|_| ends[1]));
            crate::windows::derivatives(&line, &Vec::from_iter(positions), order)[skipped..]
                [..x.len()]
                .to_vec()
        });
        array.with_cells(array.dtype, &cells)
    }
}

impl Plan<'_> {
    /// A step that has `seams`.
    pub(crate) fn across(&self, step: &Value) -> Result<Branch> {
        let (seams, mut step, branch) = (Seams::of(&step["seams"])?, step.clone(), self.last()?);
        step.as_object_mut().map(|fields| fields.remove("seams"));
        let (floats, rank) =
            (branch.array.astype(branch.array.dtype.or_float64())?, branch.array.dims.len());
        let axis = |dim: &Value| floats.axis(dim.as_str().unwrap_or_default());
        let list = |name: &str| step[name].as_array().cloned().unwrap_or_default();
        let (mut margins, mut rules, nan) =
            (vec![0; rank], vec![Rule::Missing; rank], Number::Float(f64::NAN));
        let mut passes = 1;
        match step["op"].as_str().unwrap_or_default() {
            "shift" => return self.shift_across(&seams, &step).map(|it| branch.with(it)),
            "diff" => return self.diff_across(&seams, &step),
            "differentiate" => {
                let order = step["edge_order"].as_u64().unwrap_or(1);
                return Ok(branch.with(seams.differentiate(&floats, axis(&step["coord"])?, order)));
            }
            "smooth" => {
                list("dims").iter().try_for_each(|dim| axis(dim).map(|it| margins[it] = 1))?;
                passes =
                    step.as_object_mut().and_then(|it| it.remove("passes")?.as_u64()).unwrap_or(1);
            }
            "stencil" => {
                for ((dim, len), rule) in list("dims").iter().zip(list("shape")).zip(list("edges"))
                {
                    margins[axis(dim)?] = len.as_i64().unwrap_or(0) / 2;
                    rules[axis(dim)?] = Rule::deserialize(rule).unwrap_or(Rule::Missing);
                }
            }
            // A whole window of padding keeps the blocks of its sums in place.
            _ => {
                for window in
                    if step["op"] == "rolling" { vec![step.clone()] } else { list("windows") }
                {
                    margins[axis(&window["dim"])?] = window["window"].as_i64().unwrap_or(0);
                }
            }
        }
        let once = |it: Array, _| seams.run([&it, &it], &step, &margins, &rules, nan);
        Ok(branch.with((0..passes).try_fold(floats, once)?))
    }

    fn shift_across(&self, seams: &Seams, step: &Value) -> Result<Array> {
        let array = &self.last()?.array;
        let (dtype, fill) = match Some(&step["fill_value"]).filter(|it| !it.is_null()) {
            Some(fill) => (array.dtype, written(fill)?.converted(array, array.dtype)?[0]),
            None => (array.dtype.with_gaps(), Number::Float(f64::NAN)),
        };
        let other = seams.other.as_ref().and_then(|it| it["step"].as_u64());
        let other = other.map_or(Ok(array), |it| self.result(it as usize).map(|it| &it.array))?;
        require(other.shape == array.shape, "components are alike")?;
        let mut margins = vec![0; array.dims.len()];
        margins[array.axis(step["dim"].as_str().unwrap_or_default())?] =
            step["by"].as_i64().unwrap_or(0).abs();
        let rules = vec![Rule::Missing; margins.len()];
        seams.run([&array.astype(dtype)?, &other.astype(dtype)?], step, &margins, &rules, fill)
    }

    fn diff_across(&self, seams: &Seams, step: &Value) -> Result<Branch> {
        let (branch, is_lower) = (self.last()?, step["label"] == "lower");
        let axis = branch.array.axis(step["dim"].as_str().unwrap_or_default())?;
        let wraps = match &seams.grid {
            Kind::Periodic(dims) => dims.iter().any(|it| it.dim.contains(&branch.array.dims[axis])),
            Kind::Tripolar { x, .. } => x.contains(&branch.array.dims[axis]),
            Kind::Faces { .. } => false,
        };
        let fill = match branch.array.dtype {
            _ if !wraps => Value::Null,
            DType::Bool => json!(false),
            _ => json!(0),
        };
        let shift = json!({"op": "shift", "dim": step["dim"], "by": if is_lower { -1 } else { 1 }, "fill_value": fill});
        let moved = self.shift_across(seams, &shift)?;
        let own = branch.array.astype(moved.dtype)?;
        let op = if own.dtype == DType::Bool { "not_equal" } else { "subtract" };
        Ok(branch.with(own.binary(op, &Operand::Array(moved), is_lower, &own)?))
    }
}
