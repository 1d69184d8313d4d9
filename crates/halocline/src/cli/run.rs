//! Running a plan as a job, or showing its stages: what `run` and each one-step command end with.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use halocline_core::{Protect, Step};
use halocline_protocol::check_unique_keys;
use serde_json::Value;

use super::{jobs::Running, selection::Selection, space::Life, values::Named};
use crate::{
    client::{Client, request_id},
    model::{Plan, Planned, PlannedStage, Submit},
    output::{Output, by_dim, counted, join, size},
};

/// `halocline run`.
#[derive(clap::Args)]
pub struct Saved {
    /// A JSON file with a source and steps, as Python's plan.save writes it
    plan: PathBuf,
    #[command(flatten)]
    target: Target,
}

/// The arguments that all one-step commands have.
#[derive(clap::Args)]
pub struct Derive {
    /// The array to read: NAME, or NAME@VERSION
    source: Named,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    selection: Selection,
}

#[derive(clap::Args)]
struct Target {
    /// The name to commit to
    #[arg(required_unless_present = "explain")]
    output: Option<String>,
    /// Show the stages, and the bytes that they would read, write and send. Nothing runs
    #[arg(long)]
    explain: bool,
    /// Replace an imported or uploaded array
    #[arg(long)]
    overwrite: bool,
    /// How the output survives the loss of two nodes: by copies, by parity, or as the cluster chooses
    #[arg(long, default_value_t, value_name = "auto|parity|copies")]
    protect: Protect,
    #[command(flatten)]
    running: Running,
    #[command(flatten)]
    life: Life,
    #[command(flatten)]
    trust: super::jobs::Trust,
}

impl Saved {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        let path = self.plan.display();
        let json = std::fs::read(&self.plan).with_context(|| format!("cannot read {path}"))?;
        // Editors on Windows put a byte-order mark first.
        let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&json);
        let plan = check_unique_keys(json).and_then(|()| serde_json::from_slice(json));
        let plan = plan.with_context(|| format!("{path} is not a plan"))?;
        ensure!(
            !may_hold_its_day(json)?,
            "{path} has the form that Python saved before 0.4.0, and such a plan may hold lengths, \
             times or values of the day on which it was saved; make it again from \
             client.latest(NAME), or if it holds none, add \"version\": null beside each \
             \"source\" that has no version"
        );
        self.target.run(plan, client, out).await
    }
}

/// Whether a plan is in the form that Python saved before 0.4.0, and follows an array as it grows.
///
/// Those files have no mark but their layout: `source` comes first, each key has a line of its own,
/// and the indent is one space. Today's give every `version`, with null for the latest.
fn may_hold_its_day(json: &[u8]) -> Result<bool> {
    let text = String::from_utf8_lossy(json).replace('\r', "");
    if !(text.starts_with("{\n \"source\": ") && text.contains("\n   \"op\": ")) {
        return Ok(false);
    }
    let plan: Value = serde_json::from_slice(json)?;
    let mut parts = plan["steps"].as_array().into_iter().flatten().chain([&plan]);
    Ok(parts.any(|part| part.get("source").is_some() && part.get("version").is_none()))
}

impl Derive {
    pub async fn run(self, step: Step, client: &Client, out: Output) -> Result<()> {
        let Self { source, target, selection: Selection(mut steps) } = self;
        steps.push(step);
        target.run(Plan { source: source.name, version: source.version, steps }, client, out).await
    }
}

impl Target {
    async fn run(self, plan: Plan, client: &Client, out: Output) -> Result<()> {
        let Self { output, explain, overwrite, protect, running, trust, life: Life { ttl } } = self;
        if explain {
            let planned = client.explain(&plan).await?;
            out.show(&planned, explanation(&planned));
            return Ok(());
        }
        let (Plan { source, version, steps }, reuse) = (plan, !running.no_reuse);
        let request = Submit {
            request_id: request_id(),
            source,
            version,
            steps,
            output,
            reuse,
            trust_checks_within: trust.trust_checks_within,
            protect,
            ttl,
            overwrite,
            batch: None,
            chosen: Vec::new(),
        };
        running.submit(client, &request, out).await
    }
}

fn explanation(Planned { schema, stages, .. }: &Planned) -> String {
    let stage = |(stage, number): (&PlannedStage, usize)| {
        let [read, written, sent] =
            [stage.bytes_read, stage.bytes_written, stage.bytes_sent].map(size);
        let operations = join(&stage.operations, "\n  ");
        format!("Stage {number} reads {read}, writes {written} and sends {sent}:\n  {operations}")
    };
    format!(
        "{} would make {} {}. Sizes are for one copy, before compression.\n{}",
        counted(stages.len(), "stage"),
        schema.dtype,
        by_dim(&schema.dims, &schema.shape),
        join(stages.iter().zip(1..).map(stage), "\n")
    )
}
