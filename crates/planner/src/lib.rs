//! From a user's steps to the stages of a job, with no I/O.
//!
//! The cost depends on the steps and on the coordinates that they use, never on the number of cells.
//!
//! 1. `lower` checks each step, and adds its operations to one `graph`, which holds equal ones once.
//!    A step's result is a `value`: an operator, with its dimensions and `labels`.
//!    A step that moves cells adds to the `grids`.
//! 2. `stages` finds the cells that are wanted of each operator, chooses the operators to store,
//!    and writes a [`Formula`] for each of those.

mod align;
mod graph;
mod grids;
mod groups;
mod guards;
mod inline;
mod labels;
mod lower;
mod stages;
mod text;
mod types;
mod value;

use std::{collections::BTreeSet, sync::Arc};

use halocline_core::{
    Attrs, Fold, Formula, Labels, Layout, Links, Operand, Region, Result, Schema, Step, ensure,
    limits,
};
use halocline_formats::Sense;
pub use lower::coord_hash;
pub use stages::Explained;
pub use text::describe;

/// A stored array that a plan reads.
#[derive(Clone, Debug)]
pub struct Source {
    /// Its name.
    pub name: String,
    /// Its version.
    pub version: u64,
    /// What it is.
    pub schema: Schema,
    /// How it is stored.
    pub layout: Layout,
    /// Its stored labels, and the region that they label. Only some plans [need them](needs_labels).
    pub labels: Option<(Arc<Labels>, Region)>,
}

/// What a plan depends on besides its steps and its sources' cells. None of it changes a result.
#[derive(Clone, Debug)]
pub struct Setting {
    /// The copies of each brick that the cluster keeps.
    pub copies: u32,
    /// None unless they have been timed, which pays only if the plan [depends on them](Calculation::depends_on_links).
    pub links: Option<Links>,
    /// The sources that have parity, and so are on the disk of only one of their workers.
    pub striped: BTreeSet<usize>,
}

impl Setting {
    /// That of a cluster of which nothing else is known.
    pub fn with_copies(copies: u32) -> Self {
        Self { copies, links: None, striped: BTreeSet::new() }
    }
}

/// What a job runs, and what it makes.
#[derive(Clone, Debug)]
pub struct Calculation {
    /// One for each stage. The last makes the output.
    pub formulas: Vec<Formula>,
    /// The output.
    pub output: Schema,
    /// The output's labels, unless it can share those of the [grid's](Self::grid) source.
    pub labels: Option<Labels>,
    /// Whether it is large, and would have other stages if the [links](Setting::links) were known.
    pub depends_on_links: bool,
    /// For each formula, the step that asked for each operator, and then for each layer of its
    /// stacks.
    steps: Vec<Vec<usize>>,
}

impl Calculation {
    /// The source whose replicas the output has, and whose layout unless its cells have moved.
    pub fn grid(&self) -> usize {
        self.formulas.last().expect("a calculation has a stage").grid
    }
}

/// Checks the steps, and orders only the work that their result needs. They start from the first
/// source, and may open the others. The cluster keeps `copies` of each brick.
pub fn plan(sources: &[Source], steps: &[Step], copies: u32) -> Result<Calculation> {
    plan_while(sources, steps, &Setting::with_copies(copies), &[], &|| true)
}

/// As [`plan`], for a job whose output takes the place of the sources with the `replaced` names. It
/// gives up between two steps once nobody wants the result.
pub fn plan_while(
    sources: &[Source],
    steps: &[Step],
    setting: &Setting,
    replaced: &[String],
    is_wanted: &dyn Fn() -> bool,
) -> Result<Calculation> {
    check_size(steps, sources.len())?;
    let has_labels = sources.iter().all(|source| source.labels.is_some());
    assert!(has_labels || !needs_labels(steps), "these steps need their sources' labels");
    let (graph, result, sizes) = lower::lower(sources, steps, is_wanted)?;
    let grid = result.stored("be the result of a job")?;
    let newest =
        |name: &String| sources.iter().filter(|it| it.name == *name).max_by_key(|it| it.version);
    let mut kept = Attrs::new();
    for source in replaced.iter().filter_map(newest) {
        let is_first = source.name == sources[0].name;
        kept.extend(guards::after_job(source, is_first, (steps, &sizes), &result)?);
    }
    let (formulas, asked, depends_on_links) = stages::write(graph, &result, sources, setting)?;
    let is_shared = match sources.get(grid) {
        Some(source) if has_labels && result.schema.dims == source.schema.dims => {
            (replaced.is_empty() || kept == guards::shared(source, &result))
                && result.labels.is(&labels::Described::stored(source, &result.schema)?)
        }
        _ => !has_labels,
    };
    let mut labels = (!is_shared).then(|| result.labels.written());
    if let Some(Labels { attrs, .. }) = &mut labels {
        attrs.retain(|name, _| ![Labels::KEYS, Labels::LATER_MEANINGS].contains(&&**name));
        attrs.extend(kept);
    }
    Ok(Calculation { formulas, output: result.schema, labels, depends_on_links, steps: asked })
}

/// Refuses a plan with too many steps or sources, which a caller can do before it opens them.
pub fn check_size(steps: &[Step], sources: usize) -> Result<()> {
    let (count, most) = (steps.len(), limits::STEPS);
    ensure!(count <= most, Invalid, "a request has at most {most} steps, not {count}");
    let most = limits::SOURCES;
    ensure!(
        sources <= most,
        Invalid,
        "a request reads at most {most} stored arrays, not {sources}"
    );
    Ok(())
}

/// Whether these steps would make plain numbers of cells that are times, which only labels can show.
pub fn may_drop_units(steps: &[Step]) -> bool {
    steps.iter().any(|step| lower::kept_by(step) < Sense::Digits)
}

/// Whether these steps read or change coordinates or attributes, whatever the cells are.
pub fn needs_labels(steps: &[Step]) -> bool {
    let is_number = |operand: &Operand| matches!(operand, Operand::Literal(_));
    !steps.iter().all(|step| match step {
        Step::Cumsum { reset, by, .. } => reset.is_none() && by.is_none(),
        Step::Rolling(rolling) => rolling.fold != Fold::Count,
        Step::Add(with) | Step::Subtract(with) | Step::Multiply(with) | Step::Divide(with) => {
            is_number(&with.other) && with.by.is_none()
        }
        Step::Isel { .. }
        | Step::Cummax { .. }
        | Step::Cummin { .. }
        | Step::Ffill { .. }
        | Step::Bfill { .. }
        | Step::Smooth { .. }
        | Step::RollingVar(_)
        | Step::RollingStd(_)
        | Step::Stencil(_)
        | Step::Diff { .. }
        | Step::Astype { .. } => true,
        _ => false,
    })
}
