//! The step `run`.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;

use super::{dtype_of, list, outputs, place};
use crate::{
    Array, DType, Error, Result,
    error::require,
    moves::Dim,
    number::Number,
    operands::Operand,
    plan::{Branch, Plan},
    seams::Seams,
    step::written,
    windows::Rule,
};

#[derive(Deserialize)]
pub(crate) struct Run {
    program: Value,
    #[serde(default)]
    output: usize,
    #[serde(default)]
    others: Vec<Value>,
    #[serde(default)]
    sizes: BTreeMap<String, usize>,
    #[serde(default)]
    edges: BTreeMap<String, Rule>,
    seams: Option<Seams>,
    #[serde(default)]
    trailing: Vec<String>,
    recur: Option<Recur>,
}

#[derive(Deserialize)]
struct Recur {
    dim: String,
    states: usize,
}

impl Plan<'_> {
    pub(crate) fn run(&self, run: &Run) -> Result<Branch> {
        let Run { program, output, others, sizes, edges, recur, .. } = run;
        let (inputs, names) = (list(&program["inputs"]), list(&program["dims"]));
        let output = (*output, list(&program["outputs"]).get(*output));
        let (nth, Some(output)) = output else {
            return Err(Error::Invalid("no such output".into()));
        };
        let (mut branches, mut operands) =
            (vec![self.last()?], vec![Operand::Array(self.last()?.array.clone())]);
        for other in others {
            let branch =
                other["step"].as_u64().map(|step| self.result(step as usize)).transpose()?;
            operands.push(
                branch.map_or_else(|| written(other), |it| Ok(Operand::Array(it.array.clone())))?,
            );
            branches.extend(branch);
        }
        require(inputs.len() == operands.len(), "an operand for each input")?;
        require(branches.iter().any(|it| it.is_stored), "an input must be stored")?;
        if !edges.is_empty() {
            return self.run_on_windows(run);
        }

        let mut labels = branches[0].array.clone();
        branches.iter().try_for_each(|it| labels.adopt_coords(&it.array))?;
        let dim = |name: &str| {
            let find = |it: &&Branch| it.array.all_dims().into_iter().find(|dim| dim.name == name);
            let stored = branches.iter().filter(|it| it.is_stored).find_map(find);
            let len = branches
                .iter()
                .find_map(find)
                .map(|it| it.len as usize)
                .or(sizes.get(name).copied());
            let dim = stored.unwrap_or_else(|| Dim::new(name, len.unwrap_or(0)));
            Dim { coordinate: labels.coords.get(name).cloned(), ..dim }
        };
        let core = Vec::from_iter(names.iter().map(|name| dim(name.as_str().unwrap_or_default())));
        let is_sized =
            |it: &Dim| it.len > 0 && sizes.get(&it.name).is_none_or(|&len| len as u64 == it.len);
        require(core.iter().all(is_sized), "a core dimension has one size")?;
        let mut across: Vec<Dim> = Vec::new();
        for name in branches.iter().flat_map(|it| &it.array.dims) {
            if across.iter().chain(&core).all(|it| it.name != *name) {
                across.push(dim(name));
            }
        }
        let mut cut = Vec::from_iter(branches.iter().flat_map(|it| it.cut.clone()));
        if core.is_empty() {
            let (frame, _) = self.line_up(&Vec::from_iter(others), None)?;
            (across, cut) = (frame.array.all_dims(), frame.cut.into_iter().collect());
        }
        let frame = |parameter: &Value| {
            let own = list(&parameter["dims"]).iter().map(|dim| core[place(dim)].clone());
            Array::build(&Vec::from_iter(across.iter().cloned().chain(own)), DType::Bool, |_| {
                false.into()
            })
        };

        let mut columns = Vec::new();
        for (input, operand) in inputs.iter().zip(&operands) {
            let (frame, dtype) = (frame(input)?, dtype_of(&input["type"]));
            let (own, own_dims) = match operand {
                Operand::Array(array) => (array.dtype, &array.dims[..]),
                _ => (dtype, &[][..]),
            };
            require_exact(own, dtype)?;
            let has_all = frame.dims[across.len()..].iter().all(|dim| own_dims.contains(dim));
            require(has_all, "an input must have its core dimensions")?;
            columns.push(operand.converted(&frame, dtype)?);
        }
        let lines = across.iter().map(|it| it.len as usize).product::<usize>();
        let (sizes, mut cells) =
            (Vec::from_iter(core.iter().map(|it| it.len)), Vec::<Number>::new());
        let along = recur.as_ref().map(|it| Ok((frame(output)?, it))).transpose()?;
        for line in 0..lines {
            let of_line =
                |all: &Vec<Number>| all.chunks(all.len() / lines).nth(line).map(Vec::from);
            let made = outputs(program, &sizes, columns.iter().filter_map(of_line).collect());
            let made = made.map_err(|_| Error::Unfit)?;
            cells.extend(&made[nth].cells);
            if let Some((frame, Recur { dim, states })) = &along {
                let (axis, first) = (frame.axis(dim)?, columns.len() - states);
                if frame.index(line)[axis] + 1 < frame.shape[axis] {
                    for (column, state) in columns[first..].iter_mut().zip(&made) {
                        column[line + frame.stride(axis)] = state.cells[0];
                    }
                }
            }
        }
        let array = frame(output)?.with_cells(dtype_of(&output["type"]), &cells);
        let cut = cut.into_iter().filter(|dim| array.dims.contains(dim)).collect();
        Ok(Branch { array, is_stored: true, cut })
    }

    fn run_on_windows(
        &self,
        Run { program, output, sizes, edges, trailing, seams, .. }: &Run,
    ) -> Result<Branch> {
        let (branch @ Branch { array, .. }, input) = (self.last()?, &program["inputs"][0]);
        let names = Vec::from_iter(list(&program["dims"]).iter().filter_map(Value::as_str));
        let own = Vec::from_iter(list(&input["dims"]).iter().map(|dim| names[place(dim)]));
        let (dtype, declared) = (dtype_of(&input["type"]), &program["outputs"][output]);
        let is_one = list(&program["inputs"]).len() == 1 && list(&declared["dims"]).is_empty();
        require(is_one && dtype.is_float() && own.len() == names.len(), "one window of floats")?;
        let is_lopsided =
            |(dim, rule): (_, &Rule)| *rule == Rule::MirrorAboutCell && sizes[dim] % 2 == 0;
        require(!edges.iter().any(is_lopsided), "a mirror about a cell needs an odd window")?;
        require_exact(array.dtype, dtype)?;
        branch.may_wrap(edges.iter().filter(|it| *it.1 == Rule::Periodic).map(|it| it.0))?;
        let axes = own.iter().map(|dim| array.axis(dim)).collect::<Result<Vec<_>>>()?;
        let (rules, mut taps) =
            (Vec::from_iter(own.iter().map(|&dim| edges[dim])), vec![vec![0; array.dims.len()]]);
        for (&axis, &dim) in axes.iter().zip(&own) {
            let (len, earlier) = (sizes[dim] as i64, std::mem::take(&mut taps));
            for (mut tap, x) in
                earlier.iter().flat_map(|tap| (0..len).map(move |x| (tap.clone(), x)))
            {
                tap[axis] = x - if trailing.iter().any(|it| it == dim) { len - 1 } else { len / 2 };
                taps.push(tap);
            }
        }
        let (floats, sizes) =
            (array.floats(), Vec::from_iter(names.iter().map(|&dim| sizes[dim] as u64)));
        let numbers = Vec::from_iter(floats.iter().copied().map(Number::Float));
        let rule = |dim| edges.get(dim).copied().unwrap_or(Rule::Missing);
        let by_axis = Vec::from_iter(array.dims.iter().map(rule));
        let cell = |place| {
            let window = taps.iter().map(|at| match seams {
                None => Number::Float(array.neighbour(&floats, place, (&axes, &rules), at)),
                Some(seams) => {
                    let index = array.index(place).into_iter().zip(at).map(|(x, by)| x as i64 + by);
                    let cell = seams.value(array, [&numbers; 2], index.collect(), &by_axis);
                    cell.unwrap_or(Number::Float(f64::NAN))
                }
            });
            Ok(outputs(program, &sizes, vec![window.collect()]).map_err(|_| Error::Unfit)?[*output]
                .cells[0])
        };
        let cells = (0..array.count()).map(cell).collect::<Result<Vec<_>>>()?;
        Ok(branch.with(array.with_cells(dtype_of(&declared["type"]), &cells)))
    }
}

fn require_exact(own: DType, declared: DType) -> Result<()> {
    let is_exact = declared.common(own) == declared && (own == declared || own.size() < 8);
    require(is_exact, "an input's type must hold its cells")
}
