//! `run`: a user's program, for each cell, each window or each whole line.

use std::sync::Arc;

use halocline_core::{
    Action, Cut, DType, Digest, Edge, Function, Index, LineKind, Lines, Reach, Region, Result,
    Ruler, Run, RunProgram, StencilKind, ensure, error, limits,
};
use halocline_formats::counts_time;
use halocline_program::{Interpreter, LANES, Parameter, Program};

use super::{
    Lowering,
    broadcast::{Argument, Term},
    joined::Joined,
    regrid::Axis,
};
use crate::{
    graph::{Frame, Id},
    grids::{Columns, cut_results},
    labels::Described,
    types,
    value::Value,
};

/// The most bytes of one dimension's labels, and of a plan's, that are kept to name a line that fails.
const RULER_BYTES: u64 = 256 << 10;
const RULERS_BYTES: u64 = 1 << 20;
/// About what a byte of a program's JSON takes while it is verified.
const BYTES_TO_VERIFY: u64 = 40;

/// A step, its verified program, and what it gives each of that program's inputs.
pub(super) struct Call<'a> {
    pub step: &'a RunProgram,
    pub program: Arc<Program>,
    pub arguments: Vec<Argument>,
}

impl Lowering<'_> {
    pub(super) fn run(&mut self, input: Value, step: &RunProgram) -> Result<Value> {
        let program = Arc::new(Program::verify(&step.program)?);
        let mut arguments = vec![Argument::Array(input.into())];
        for other in &step.others {
            arguments.push(self.argument(other)?);
        }
        let (due, given, outputs) = (program.inputs.len(), arguments.len(), program.outputs.len());
        ensure!(given == due, Invalid, "the program takes {due} inputs, not {given}");
        ensure!(step.output < outputs, Invalid, "the program has no output {}", step.output);
        for (argument, Parameter { name, kind, .. }) in arguments.iter().zip(&program.inputs) {
            let own = argument.array().map_or(kind.dtype(), |it| it.schema.dtype);
            ensure!(
                holds(kind.dtype(), own),
                Invalid,
                "the function takes {name:?} as {kind}, which cannot hold every {own}; convert it with astype"
            );
        }
        if let Some(dim) = step.sizes.keys().find(|dim| !program.dims.contains(dim)) {
            return Err(error!(Invalid, "{dim:?} has a size, but is no core dimension"));
        }
        if let Some(dim) = step.trailing.iter().find(|dim| !step.edges.contains_key(*dim)) {
            return Err(error!(Invalid, "{dim:?} is trailing, but has no window"));
        }
        ensure!(
            step.seams.is_none() || !step.edges.is_empty(),
            Invalid,
            "only a function of windows takes seams"
        );
        let call = Call { step, program, arguments };
        let mut result = match &step.recur {
            Some(recurrence) => self.run_along(&call, recurrence)?,
            None if !step.edges.is_empty() => self.run_on_windows(&call)?,
            None if call.program.dims.is_empty() => {
                self.run_on_cells(&call, |_, run| Ok(Action::Run(run)))?
            }
            None => self.run_on_lines(&call)?,
        };
        result.labels.attrs = Arc::default();
        Ok(result)
    }

    pub(super) fn run_on_cells(
        &mut self,
        call: &Call,
        action: impl FnOnce(&Value, Run) -> Result<Action>,
    ) -> Result<Value> {
        let (first, others) =
            (call.arrays().next().expect("there is an input"), &call.arguments[1..]);
        let (value, mut terms) = self.broadcast_all(first, &Vec::from_iter(others))?;
        value.stored("be the only input of a function")?;
        terms.insert(0, Term::Cells(value.operator));
        let action = action(&value, call.run(Vec::new(), LANES, self.rulers_of(&value))?)?;
        let mut frame = value.frame(&mut self.graph);
        let inputs = terms.into_iter().zip(&call.program.inputs);
        let inputs = inputs.map(|(term, input)| frame.convert(term, input.kind.dtype()));
        let inputs: Vec<_> = inputs.collect::<Result<_>>()?;
        let operator = frame.add(action, &inputs, call.output().kind.dtype())?;
        Ok(value.with(&self.graph, operator))
    }

    fn run_on_windows(&mut self, call: &Call) -> Result<Value> {
        let (Program { dims, inputs, .. }, RunProgram { sizes, edges, .. }) =
            (&*call.program, call.step);
        let (input, dtype) = (&inputs[0], call.output().kind.dtype());
        let takes_window =
            inputs.len() == 1 && input.dims.len() == dims.len() && input.kind.dtype().is_float();
        ensure!(
            takes_window && call.output().dims.is_empty(),
            Invalid,
            "a function of windows takes one window of floats, and gives one number"
        );
        let is_described =
            |dim| sizes.get(dim).is_some_and(|&it| it > 0) && edges.contains_key(dim);
        ensure!(
            edges.len() == dims.len() && dims.iter().all(is_described),
            Invalid,
            "a window needs a size of at least 1 and an edge rule for each of {dims:?}, and no others"
        );
        let (cells, most) = (sizes.values().copied().fold(1, u64::saturating_mul), limits::WEIGHTS);
        ensure!(cells <= most, Invalid, "a function's window has at most {most} cells");

        let value = call.arrays().next().expect("there is an input").clone();
        let reach = |dim: &str| {
            let is_trailing = call.step.trailing.iter().any(|it| it == dim);
            let before = if is_trailing { sizes[dim] - 1 } else { sizes[dim] / 2 };
            let periodic = edges[dim] == Edge::Periodic;
            // A mirror shows the first cell's window some cells after it, which it must reach.
            let mirrored = match edges[dim] {
                Edge::MirrorAboutCell => before,
                Edge::MirrorAboutEdge => before.saturating_sub(1),
                _ => 0,
            };
            ensure!(
                before + mirrored < sizes[dim],
                Invalid,
                "a mirrored window must be centred on {dim:?}, and for mirror_about_cell have an odd width"
            );
            Ok((
                Reach { axis: value.along(dim)?, before, after: sizes[dim] - 1 - before, periodic },
                edges[dim],
            ))
        };
        let mut sides = call.core_dims(input).into_iter().map(reach).collect::<Result<Vec<_>>>()?;
        let axes = sides.iter().map(|it| it.0.axis).collect();
        sides.sort_by_key(|it| it.0.axis);
        let (reaches, edges): (Vec<_>, _) = sides.into_iter().unzip();
        let run = call
            .run(dims.iter().map(|dim| sizes[dim]).collect(), LANES, self.rulers_of(&value))?
            .into();
        let floats = self.unary(value, Function::Cast(input.kind.dtype()))?;
        self.across(
            floats,
            StencilKind::Run { run, edges, axes, dtype },
            &reaches,
            call.step.seams.as_deref(),
        )
    }

    /// The lines get a grid of their own. Its first axes run across them. Each input's core dimensions,
    /// and the output's, end at its last axis, so no input is repeated along another's.
    fn run_on_lines(&mut self, call: &Call) -> Result<Value> {
        let (sizes, across) = (call.sizes()?, call.across()?);
        let (joined, labels) =
            (Joined::of(&call.program, &sizes, call.step.output)?, call.labels(&across)?);
        let given = call.arguments.iter().map(|argument| match argument {
            Argument::Number(number) => Err(number.to_string()),
            Argument::Array(it) => Ok((it.operator, &it.schema)),
        });
        let Program { dims, .. } = &*call.program;
        let name = (call.program.key(), dims, &sizes, &joined.outputs, Vec::from_iter(given));
        let name = Digest::of_value(&name);
        let operator = match self.graph.calls.get(&name) {
            Some(&operator) => operator,
            None => self.on_lines(call, (&sizes, &across), &joined, &labels)?,
        };
        self.graph.calls.insert(name, operator);

        let made = &self.graph.operators[operator].wanted;
        let (made, grid) =
            (made.with(made.rank() - 1, joined.own.clone()), self.graph.grids[operator]);
        let own = call.output().dims.iter().map(|&dim| call.axis(&dims[dim], sizes[dim]));
        let first = call.arrays().next().expect("there is an input").clone();
        let results =
            Value { grid, uncut: made.clone(), labels, ..first }.with(&self.graph, operator);
        let placed = self.placed(call, results, made, [across, own.collect()])?;
        let own = joined.part(
            placed.frame(&mut self.graph),
            placed.operator,
            call.output().kind.dtype(),
        )?;
        Ok(placed.with(&self.graph, own))
    }

    /// The operator that runs the program, and has the `joined` outputs.
    fn on_lines(
        &mut self,
        call: &Call,
        (sizes, across): (&[u64], &[Axis]),
        joined: &Joined,
        labels: &Described,
    ) -> Result<Id> {
        let lengths = |it: &Parameter| Vec::from_iter(it.dims.iter().map(|&dim| sizes[dim]));
        let shapes = || call.program.inputs.iter().map(lengths).chain([joined.shape.clone()]);
        let line_rank = shapes().map(|it| it.len()).fold(1, usize::max);
        let (face_rank, most) = (across.len().max(1), limits::DIMS);
        ensure!(
            face_rank + line_rank <= most,
            Invalid,
            "the result would need over {most} dimensions"
        );
        let region = |shape: Vec<u64>| -> Region {
            let face = across
                .iter()
                .map(|axis| axis.cells.clone())
                .chain((across.len()..face_rank).map(|_| 0..1));
            let line = (shape.len()..line_rank).map(|_| 1).chain(shape);
            face.chain(line.map(|len| 0..len)).collect()
        };
        let cells = |shape: Vec<u64>| shape.into_iter().fold(1, u64::saturating_mul);
        super::lines::check_line(
            call.program.inputs.iter().map(lengths).map(cells).fold(1, u64::max),
        )?;
        let (made, count) = (region(joined.shape.clone()), cells(joined.shape.clone()));
        let all = shapes().map(region).fold(made.clone(), |all, it| all.hull(&it));
        let longest = shapes().map(cells).fold(1, u64::max);

        let (arrays, lead, mut cuts) = self.in_columns(call, across, [longest, count])?;
        cuts.resize(face_rank, Cut { chunk: 1, brick: 1, tile: 1 });
        let lines =
            cuts.iter().zip(all.shape()).map(|(cut, len)| cut.tile.min(len)).product::<u64>();
        cuts.extend(cut_results(lines, &all.shape()[face_rank..], &made.shape()[face_rank..]));
        let grid = Some(self.graph.add_cuts(
            lead.stored("be the only input of a function")?,
            cuts,
            &all,
            0,
        ));
        let (mut arrays, mut inputs) = (arrays.into_iter(), Vec::new());
        for (argument, input) in call.arguments.iter().zip(&call.program.inputs) {
            let mut frame = Frame { graph: &mut self.graph, grid, region: region(lengths(input)) };
            let term = match argument {
                Argument::Number(number) => Term::Number(*number),
                Argument::Array(_) => {
                    let array = arrays.next().expect("each array has been put in columns");
                    Term::Cells(spread(&mut frame, &array, across, &call.core_dims(input))?)
                }
            };
            inputs.push(frame.convert(term, input.kind.dtype())?);
        }

        let rulers =
            self.rulers(labels, across.iter().map(|it| it.dim.clone()).enumerate().collect());
        let run = call.run(sizes.into(), lines as usize, rulers)?;
        let kind = LineKind::Run(Run { outputs: joined.outputs.clone(), ..run });
        let action = Action::Lines(Lines { kind, results: made.shape()[face_rank..].into() });
        Frame { graph: &mut self.graph, grid, region: all }.add(action, &inputs, joined.dtype)
    }

    /// The arrays, each stored with narrower tiles first if its lines would bring too much else with
    /// them. Then the largest of those, and cuts across its lines, given the most cells that one of the
    /// program's arrays has in a line, and its output's.
    fn in_columns(
        &mut self,
        call: &Call,
        across: &[Axis],
        [longest, results]: [u64; 2],
    ) -> Result<(Vec<Value>, Value, Vec<Cut>)> {
        let (mut arrays, mut lead) = (Vec::new(), None::<(Value, Vec<Cut>)>);
        for (argument, input) in call.arguments.iter().zip(&call.program.inputs) {
            let Some(mut array) = argument.array().cloned() else { continue };
            if let Some(grid) = array.grid {
                let along = call.core_dims(input).into_iter().map(|dim| array.schema.axis(dim));
                let along: Vec<_> = along.collect::<Result<_>>()?;
                let own =
                    Vec::from_iter(across.iter().filter_map(|it| array.schema.axis(&it.dim).ok()));
                let (cuts, cells) =
                    (self.graph.layout(grid).cuts.clone(), array.schema.region.clone());
                let mut columns = Columns { cuts, cells, along: &along };
                let sizes = array.frame(&mut self.graph).fetched_sizes(&[array.operator]);
                let size = sizes.into_iter().fold(array.schema.dtype.size() as u64, u64::max);
                if let Some(cuts) = columns.narrowed(&own, size).filter(|_| !along.is_empty()) {
                    let grid = self.graph.add_cuts(grid, cuts.clone(), &columns.cells, 0);
                    self.store_on(grid, &columns.cells, std::slice::from_mut(&mut array.operator))?;
                    (array.grid, columns.cuts) = (Some(grid), cuts);
                }
                if lead.as_ref().is_none_or(|(it, _)| it.schema.bytes() < array.schema.bytes()) {
                    let axes = across.iter().map(|it| {
                        array
                            .schema
                            .axis(&it.dim)
                            .unwrap_or_else(|_| columns.repeat_along(it.cells.clone()))
                    });
                    let axes = Vec::from_iter(axes);
                    lead = Some((array.clone(), columns.face_of_program(&axes, longest, results)));
                }
            }
            arrays.push(array);
        }
        let (lead, cuts) = lead.unwrap_or_else(|| (arrays[0].clone(), Vec::new()));
        Ok((arrays, lead, cuts))
    }

    /// Moves results, which fill `made`, to an ordinary grid with the axes across the lines and then their own.
    fn placed(
        &mut self,
        call: &Call,
        mut results: Value,
        made: Region,
        [across, own]: [Vec<Axis>; 2],
    ) -> Result<Value> {
        let unused = across.len()..made.rank() - own.len();
        let padding = Vec::from_iter(unused.clone().map(|_| Axis::new("", 1)));
        let all = || across.iter().chain(&padding).chain(&own);
        (results.schema.dims, results.schema.chunks) =
            all().map(|it| (it.dim.clone(), it.chunk)).unzip();
        results.schema.dropped = unused.fold(0, |all, axis| all | 1 << axis);
        results.schema.region = made;
        for (axis, dim) in results.schema.dims.iter().enumerate() {
            let is_cut =
                |it: &Value| it.schema.axis(dim).is_ok_and(|own| it.check_whole(own).is_err());
            if call.arrays().any(is_cut) {
                results.uncut.0[axis] = 0..0;
            }
        }
        self.reshaped(&results, [across, own].concat())
    }

    fn rulers_of(&mut self, value: &Value) -> Vec<Ruler> {
        let axes =
            value.dims().into_iter().filter_map(|dim| Some((value.schema.axis(&dim).ok()?, dim)));
        self.rulers(&value.labels, axes.collect())
    }

    /// For some axes, each with its dimension.
    fn rulers(&mut self, labels: &Described, axes: Vec<(usize, String)>) -> Vec<Ruler> {
        let ruler = |(axis, dim): (usize, String)| {
            let index = labels.index(&dim).map(|mut coord| {
                let is_time = counts_time(&coord);
                coord.attrs.retain(|name, _| is_time && ["units", "calendar"].contains(&&**name));
                coord
            });
            let room = RULERS_BYTES.saturating_sub(self.graph.ruler_bytes).min(RULER_BYTES);
            let ruler = Ruler::new(axis, &dim, index, room);
            self.graph.ruler_bytes += ruler.bytes();
            ruler
        };
        axes.into_iter().map(ruler).collect()
    }
}

impl Call<'_> {
    fn output(&self) -> &Parameter {
        &self.program.outputs[self.step.output]
    }

    fn arrays(&self) -> impl Iterator<Item = &Value> {
        self.arguments.iter().filter_map(Argument::array)
    }

    fn core_dims(&self, parameter: &Parameter) -> Vec<&str> {
        parameter.dims.iter().map(|&dim| &*self.program.dims[dim]).collect()
    }

    /// The size of each core dimension. An array must have just those that its input has.
    fn sizes(&self) -> Result<Vec<u64>> {
        let size = |(nth, dim): (usize, &String)| {
            let mut size = self.step.sizes.get(dim).copied();
            for (argument, Parameter { name, dims, .. }) in
                self.arguments.iter().zip(&self.program.inputs)
            {
                let (own, is_core) =
                    (argument.array().and_then(|it| it.len(dim).ok()), dims.contains(&nth));
                let Some(own) = own else {
                    ensure!(!is_core, Invalid, "{name:?} lacks its core dimension {dim:?}");
                    continue;
                };
                ensure!(
                    is_core,
                    Invalid,
                    "{name:?} has the core dimension {dim:?}, so it must list it too"
                );
                check_lengths(dim, *size.get_or_insert(own), own)?;
            }
            let size = size.filter(|&size| size > 0);
            size.ok_or_else(|| {
                error!(Invalid, "the new dimension {dim:?} needs a size of at least 1")
            })
        };
        self.program.dims.iter().enumerate().map(size).collect()
    }

    /// The other dimensions, in the order in which the inputs first have them.
    fn across(&self) -> Result<Vec<Axis>> {
        let mut across: Vec<Axis> = Vec::new();
        for array in self.arrays() {
            for dim in array.dims().iter().filter(|dim| !self.program.dims.contains(dim)) {
                match across.iter().find(|axis| axis.dim == *dim) {
                    Some(Axis { cells, .. }) => {
                        check_lengths(dim, cells.end - cells.start, array.len(dim)?)?
                    }
                    None => across.push(self.axis(dim, array.len(dim)?)),
                }
            }
        }
        Ok(across)
    }

    /// A dimension as the first stored input with it has it, or else a new one.
    fn axis(&self, dim: &str, len: u64) -> Axis {
        let stored = self.arrays().filter(|it| it.grid.is_some());
        let own = stored.flat_map(Axis::all).find(|axis| axis.dim == dim);
        own.unwrap_or_else(|| Axis::new(dim, len))
    }

    /// The inputs' coordinates, which must agree, without those along core dimensions that the output lacks.
    fn labels(&self, across: &[Axis]) -> Result<Described> {
        Described::check_clocks(self.arrays().map(|it| &it.labels))?;
        let dims =
            Vec::from_iter(across.iter().map(|it| &it.dim).chain(&self.program.dims).cloned());
        let mut labels = Described::default();
        labels.merge_coords(self.arrays().map(|it| &it.labels), &dims)?;
        let kept = self.core_dims(self.output());
        self.program
            .dims
            .iter()
            .filter(|dim| !kept.contains(&&***dim))
            .for_each(|dim| labels.drop_along(dim));
        Ok(labels)
    }

    fn run(&self, sizes: Vec<u64>, lanes: usize, rulers: Vec<Ruler>) -> Result<Run> {
        let interpreter = Interpreter::new(self.program.clone(), &sizes)?.with_most_lanes(lanes);
        let program: Arc<str> = self.step.program.to_string().into();
        let memory_bytes = interpreter.memory_bytes() + BYTES_TO_VERIFY * program.len() as u64;
        let (key, cost, outputs) =
            (self.program.key(), self.program.cost(), vec![self.step.output]);
        let loops = self.program.loops();
        Ok(Run { program, key, sizes, outputs, lanes, memory_bytes, cost, loops, rulers })
    }
}

/// An array's cells in a box of the lines' grid, whose last axes are its `core` dimensions.
fn spread(frame: &mut Frame, array: &Value, across: &[Axis], core: &[&str]) -> Result<Id> {
    let index = |(own, dim): (usize, &String)| {
        let start = array.schema.region.0[own].start;
        let in_line =
            core.iter().position(|it| it == dim).map(|nth| frame.region.rank() - core.len() + nth);
        let axis = in_line.or_else(|| across.iter().position(|it| it.dim == *dim));
        match axis.filter(|_| array.schema.dropped >> own & 1 == 0) {
            Some(axis) => {
                Index::Along { axis, offset: start as i64 - frame.region.0[axis].start as i64 }
            }
            None => Index::Fixed(start),
        }
    };
    let indices = Vec::from_iter(array.schema.dims.iter().enumerate().map(index));
    let mut operators = [array.operator];
    frame.spread_or_store(&mut operators, &indices)?;
    Ok(operators[0])
}

fn check_lengths(dim: &str, a: u64, b: u64) -> Result<()> {
    ensure!(
        a == b,
        Invalid,
        "dimension {dim:?} has length {a} in one place and {b} in another; select the same labels from all the arrays"
    );
    Ok(())
}

/// Whether every value of one type is a value of another.
fn holds(wide: DType, own: DType) -> bool {
    let would_round = wide.is_float() && !own.is_float() && own.size() == 8;
    types::common(wide, own) == wide && !would_round
}
