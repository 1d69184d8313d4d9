//! A calculation's stages, for people.

use std::collections::BTreeSet;

use halocline_core::{Action, Formula, Gather, Step, Stored, Table};

use super::traffic;
use crate::{Calculation, Source, text};

/// One stage. Sizes are estimates, before compression, for one copy of its output.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Explained {
    /// What it reads, then the steps that it computes.
    pub operations: Vec<String>,
    /// Cells read from disks.
    pub bytes_read: u64,
    /// Cells written to disks.
    pub bytes_written: u64,
    /// Carries, halos and other arrays' cells that pass between bricks.
    pub bytes_sent: u64,
}

impl Calculation {
    /// Its stages, given what it was planned from.
    pub fn explain(&self, sources: &[Source], steps: &[Step]) -> Vec<Explained> {
        let stages = self.formulas.iter().zip(&self.steps);
        stages.map(|(formula, asked)| explain(formula, asked, sources, steps)).collect()
    }
}

fn explain(formula: &Formula, asked: &[usize], sources: &[Source], steps: &[Step]) -> Explained {
    let (mut stage, mut computed) =
        (Explained::default(), asked[formula.operators.len()..].to_vec());
    for (operator, &step) in formula.operators.iter().zip(asked) {
        let input =
            operator.inputs.first().map_or(0, |&input| formula.operators[input].dtype.size());
        let layout = formula.layout.as_deref().unwrap_or(&sources[formula.grid].layout);
        let sent = traffic::bytes_sent(operator, input, layout);
        stage.bytes_sent = stage.bytes_sent.saturating_add(sent as u64);
        let (verb, stored, cells) = match &operator.action {
            Action::Read(stored) => ("read", stored, operator.wanted.cells()),
            Action::Gather(gather @ Gather { table: Table::Stored(stored), .. }) => {
                ("fetch", stored, gather.project(&operator.wanted).cells())
            }
            Action::Gather(_) => continue,
            _ => {
                computed.push(step);
                continue;
            }
        };
        stage.bytes_read += cells * operator.dtype.size() as u64;
        let operation = match *stored {
            Stored::Source(i) => format!("{verb} {}@{}", sources[i].name, sources[i].version),
            Stored::Stage(i) => format!("{verb} stage {}", i + 1),
        };
        if !stage.operations.contains(&operation) {
            stage.operations.push(operation);
        }
    }
    computed.sort_unstable();
    computed.dedup();
    // A cascade's steps come round again and again.
    let (is_cascade, mut seen) =
        (matches!(formula.root().action, Action::Cascade(_)), BTreeSet::new());
    let texts = computed.into_iter().map(|step| text::brief(&steps[step]));
    stage.operations.extend(texts.filter(|it| !is_cascade || seen.insert(it.clone())));
    stage.bytes_written = formula.root().wanted.cells() * formula.root().dtype.size() as u64;
    stage
}
