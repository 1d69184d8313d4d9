//! Seeded random plans over every operation, for tests to run on clusters.
//!
//! Steps are proposed with little care, and the reference is tried on each. One is kept if it is
//! valid, and seldom if it leaves nothing to compare, such as an array that is all missing.

mod analysis;
mod arrays;
mod programs;
mod runs;
mod statistics;
mod steps;

pub use arrays::{companions, labelled};
use fastrand::Rng;
pub use programs::{program, program_cells};
use serde_json::{Value, json};

use crate::{Array, Error, Sources, plan::Plan};

/// A random request.
pub struct Drawn {
    /// Its steps, which the reference accepts.
    pub steps: Value,
    /// Other lists, whose last step must be refused, or must fail the job.
    pub wrong: Vec<(Value, Error)>,
}

/// A plan of about this many operations on `source`, which may open any of `sources`. Every result
/// stays on the grid of one of them.
pub fn plan(rng: &mut Rng, source: &Array, sources: &Sources, operations: usize) -> Drawn {
    draw(rng, source, sources, operations, Range::Plain)
}

/// The same, but half of its operations call functions by name, move cells, or need whole lines.
pub fn analysis(rng: &mut Rng, source: &Array, sources: &Sources, operations: usize) -> Drawn {
    draw(rng, source, sources, operations, Range::Analysis)
}

/// As [`analysis`], but half of its operations are variances, weighted means, products and their like.
pub fn statistics(rng: &mut Rng, source: &Array, sources: &Sources, operations: usize) -> Drawn {
    draw(rng, source, sources, operations, Range::Statistics)
}

/// As [`analysis`], but half of its operations run programs.
pub fn with_programs(rng: &mut Rng, source: &Array, sources: &Sources, operations: usize) -> Drawn {
    draw(rng, source, sources, operations, Range::Programs)
}

/// The operations to draw from. New ones get a new range, so that each seed keeps its plan.
#[derive(Clone, Copy, PartialEq)]
enum Range {
    Plain,
    Analysis,
    Statistics,
    Programs,
}

/// [`plan`], [`analysis`], [`statistics`] or [`with_programs`].
pub type Drawer = fn(&mut Rng, &Array, &Sources, usize) -> Drawn;

fn draw(
    rng: &mut Rng,
    source: &Array,
    sources: &Sources,
    operations: usize,
    range: Range,
) -> Drawn {
    let plan = Plan::new(source, sources);
    let mut draw = Draw {
        rng,
        sources,
        range,
        most_cells: 3 * source.count().min(3000),
        plan,
        steps: Vec::new(),
        wrong: Vec::new(),
    };
    // Later steps can only refer to the source through a step.
    draw.push(json!({"op": "isel", "ranges": {}}));
    for _ in 0..operations {
        (0..30).any(|_| draw.attempt());
    }
    Drawn { steps: draw.steps.into(), wrong: draw.wrong }
}

struct Draw<'a> {
    rng: &'a mut Rng,
    sources: &'a Sources,
    range: Range,
    /// No result of an analysis grows past this.
    most_cells: usize,
    plan: Plan<'a>,
    steps: Vec<Value>,
    wrong: Vec<(Value, Error)>,
}

impl Draw<'_> {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())].clone()
    }

    fn one_in(&mut self, count: u8) -> bool {
        self.rng.u8(..count) == 0
    }

    fn current(&self) -> Array {
        self.plan.last().expect("only steps that work are kept").array.clone()
    }

    /// Whether an array is small enough to go on with, and has dates that the reference can read.
    fn is_manageable(&self, array: &Array) -> bool {
        let most = self.plan.last().map_or(0, |last| last.array.count()).max(self.most_cells);
        let mut dates =
            array.coords.values().filter(|it| it.calendar.is_some()).flat_map(|it| &it.values);
        array.count() <= most && array.dims.len() <= 5 && dates.all(|hours| hours.fract() == 0.0)
    }

    /// Adds a step if it works, and gives the operand that stands for its result.
    fn push(&mut self, step: Value) -> Option<Value> {
        let result = self.plan.evaluate(&step);
        let is_first = self.steps.is_empty();
        let has_spread = self.plan.has_spread.take();
        let is_unwanted = match &result {
            _ if self.range == Range::Plain => has_spread,
            Ok(branch) => !is_first && !self.is_manageable(&branch.array),
            Err(_) => false,
        };
        if is_unwanted {
            return None;
        }
        self.steps.push(step);
        if let Err(cause) = result {
            self.wrong.push((self.steps.clone().into(), cause));
            self.steps.pop();
            return None;
        }
        self.plan.results.push(result);
        Some(json!({"step": self.steps.len() - 1}))
    }

    /// Tries to add one operation, with the steps that make its operands.
    fn attempt(&mut self) -> bool {
        let before = self.steps.len();
        let works = self.operation().and_then(|step| self.push(step)).is_some();
        let is_kept = works && (is_varied(&self.current()) || self.one_in(12));
        if !is_kept {
            self.steps.truncate(before);
            self.plan.results.truncate(before);
        }
        is_kept
    }

    /// Makes an operand in steps of its own, and then returns to the present result.
    fn aside(&mut self, make: impl FnOnce(&mut Self) -> Option<Value>) -> Option<Value> {
        let present = self.steps.len() - 1;
        let operand = make(self)?;
        self.push(json!({"op": "recall", "step": present}))?;
        Some(operand)
    }

    /// An argument for a step on the present result.
    fn operand(&mut self) -> Option<Value> {
        match self.rng.u8(..10) {
            0..=2 => Some(self.scalar()),
            3 | 4 => Some(json!({"step": self.rng.usize(..self.steps.len())})),
            5 => self.aside(|draw| {
                let array = draw.current();
                let step = arrays::values(draw.rng, &array, None);
                draw.push(step)
            }),
            6 | 7 => self.aside(Self::stored),
            _ => self.aside(|draw| {
                let step = if draw.rng.bool() { draw.reduction() } else { draw.along()? };
                draw.push(step)
            }),
        }
    }

    /// Another stored array, cut to fit the present result where their labels allow.
    fn stored(&mut self) -> Option<Value> {
        let (name, other) = self.rng.choice(self.sources)?;
        let (ours, mut ranges) = (self.current(), serde_json::Map::new());
        for (dim, &len) in other.dims.iter().zip(&other.shape) {
            let Ok(axis) = ours.axis(dim) else {
                ranges.extend((!self.one_in(4)).then(|| (dim.clone(), self.rng.u64(..len).into())));
                continue;
            };
            let start = match (ours.coords.get(dim), other.coords.get(dim)) {
                (Some(a), Some(b)) => b.values.iter().position(|it| *it == a.values[0])? as u64,
                _ => self.rng.u64(..=len.checked_sub(ours.shape[axis])?),
            };
            if len != ours.shape[axis] {
                ranges
                    .insert(dim.clone(), json!({"start": start, "stop": start + ours.shape[axis]}));
            }
        }
        let mut operand = self.push(json!({"op": "open", "source": name}));
        if self.one_in(4) {
            operand = self.along().and_then(|step| self.push(step));
        }
        if ranges.is_empty() { operand } else { self.push(json!({"op": "isel", "ranges": ranges})) }
    }

    /// An argument with an entry for each group.
    fn table(&mut self, by: &str) -> Option<Value> {
        let array = self.current();
        let groups = array.groups(by).ok()?;
        self.aside(|draw| {
            let step = match draw.rng.u8(..4) {
                0 => arrays::values(draw.rng, &array, Some(&groups)),
                1 => json!({"op": "open", "source": draw.rng.choice(draw.sources.keys())?}),
                _ => json!({"op": draw.pick(&["mean", "max", "sum"]), "by": by}),
            };
            draw.push(step)
        })
    }

    /// An argument of bools.
    fn condition(&mut self) -> Option<Value> {
        if self.one_in(5) {
            return self.operand();
        }
        self.aside(|draw| {
            if draw.one_in(3) {
                draw.stored()?;
            }
            let step = draw.threshold();
            draw.push(step)
        })
    }
}

fn is_varied(array: &Array) -> bool {
    let values = Vec::from_iter(array.floats().into_iter().filter(|cell| cell.is_finite()));
    values.len() * 5 > array.count() && values.iter().any(|value| *value != values[0])
}
