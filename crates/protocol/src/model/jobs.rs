//! Jobs and uploads.
//!
//! A request that starts a job has a `request_id`: any text that its user has not used before.
//! Sending the same id again returns the first job, so a retry is always safe.

use std::collections::BTreeMap;

use halocline_core::{DType, Field, Protect, Step};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ArrayInfo, Failure, Labels, Origin, Ranges};
use crate::Tiler;

/// Steps to check against an array, without running them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The array to read.
    pub source: String,
    /// Its version, or else the current one.
    pub version: Option<u64>,
    /// What to do, in order.
    #[schema(value_type = Vec<Object>, example = json!([{"op": "cumsum", "dim": "time"}]))]
    pub steps: Vec<Step>,
}

/// Starts a job that computes an array from others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submit {
    /// Makes a retry harmless.
    pub request_id: String,
    /// The array to read.
    pub source: String,
    /// Its version, or else the current one.
    pub version: Option<u64>,
    /// What to do, in order.
    #[schema(value_type = Vec<Object>, example = json!([{"op": "cumsum", "dim": "time"}]))]
    pub steps: Vec<Step>,
    /// The name to commit to. With none, a small result gets a name that lists leave out.
    pub output: Option<String>,
    /// Whether earlier work may be used. True unless given.
    #[serde(default = "yes")]
    pub reuse: bool,
    /// Shares tiles unread if they were written or checked so lately, such as `7d`. Else as the nodes say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trust_checks_within: Option<String>,
    /// The output's protection: `parity`, `copies`, or `auto` unless given.
    #[serde(default, skip_serializing_if = "Protect::is_auto")]
    #[schema(value_type = String)]
    pub protect: Protect,
    /// How long the output stays after its commit, such as `7d` or `never`. Else as the policy says.
    pub ttl: Option<String>,
    /// Replaces the output although it was imported or uploaded.
    #[serde(default)]
    pub overwrite: bool,
    /// Makes the output a draft, which stays hidden until this batch is published as a dataset.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch: Option<String>,
    /// Other variables of that dataset whose versions were chosen on purpose, and need not be current.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub chosen: Vec<String>,
}

fn yes() -> bool {
    true
}

/// Starts a job that makes synthetic sea temperatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Generate {
    /// Makes a retry harmless.
    pub request_id: String,
    /// The name to commit to.
    pub output: String,
    /// The name of each axis. Time, depth, latitude and longitude get coordinates.
    pub dims: Vec<String>,
    /// The length of each axis.
    pub shape: Vec<u64>,
    /// The chunk length on each axis, or else a default.
    pub chunks: Option<Vec<u64>>,
    /// Only `float32` is made.
    #[schema(value_type = Option<String>)]
    pub dtype: Option<DType>,
    /// The same seed and shape give the same cells. 0 unless given.
    #[serde(default)]
    pub seed: u64,
    /// The kind of data: `simple` unless given, or `ocean`.
    #[serde(default, skip_serializing_if = "Field::is_default")]
    #[schema(value_type = Option<String>)]
    pub field: Field,
    /// How long the output stays after its commit, such as `7d` or `never`. Else as the policy says.
    pub ttl: Option<String>,
    /// Replaces the output although it was imported or uploaded.
    #[serde(default)]
    pub overwrite: bool,
}

/// Runs a job's request again, on the same source versions, as a new job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Resubmit {
    /// Makes a retry harmless.
    pub request_id: String,
    /// Whether earlier work may be used. True unless given.
    #[serde(default = "yes")]
    pub reuse: bool,
}

/// A job's record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Job {
    /// Its id.
    pub id: u64,
    /// How it stands.
    pub state: JobState,
    /// Who asked.
    pub user: String,
    /// The name that it commits to.
    pub output: String,
    /// What was asked.
    pub request: Origin,
    /// When.
    pub submitted_ms: u64,
    /// When it ended.
    pub ended_ms: Option<u64>,
    /// The URL of the node that coordinates it.
    pub coordinator: Option<String>,
    /// How far a running job has come. Zeros in a list of jobs.
    pub progress: Progress,
    /// What it cost. Filled in when it ends.
    pub stats: Stats,
    /// The protection that it chose for its output, and why, in words. Filled in when it commits.
    pub protection: Option<String>,
    /// The version that it committed.
    pub result: Option<ArrayInfo>,
    /// Whether that is only a draft, which no write of its dataset has published.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub draft: bool,
    /// Why it failed.
    pub error: Option<Failure>,
    /// A failed job's unfinished chunks: boxes of chunk indices, from the output's first chunk.
    pub unfinished: Vec<Ranges>,
}

/// A job leaves `running` once, and never changes again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    /// It may still commit.
    Running,
    /// Its output is the name's next version.
    Committed,
    /// It can no longer commit.
    Failed,
    /// A user stopped it.
    Cancelled,
}

/// How far a job has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// The stage that is running.
    pub stage: u32,
    /// The job's stages.
    pub stages: u32,
    /// Finished bricks.
    pub bricks_done: u64,
    /// All bricks.
    pub bricks_total: u64,
    /// Its place in the queue, from 1, or 0 if it is not waiting for its turn.
    #[serde(default)]
    pub place: u32,
}

/// What a job cost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Stats {
    /// Seconds by phase.
    pub seconds: BTreeMap<String, f64>,
    /// Totals over all nodes, such as `chunks_reused` and `bytes_sent`.
    #[serde(flatten)]
    pub counts: BTreeMap<String, u64>,
}

/// Starts a job whose cells the client sends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewUpload {
    /// Makes a retry harmless.
    pub request_id: String,
    /// The name to commit to.
    pub output: String,
    /// The name of each axis.
    pub dims: Vec<String>,
    /// The length of each axis.
    pub shape: Vec<u64>,
    /// The chunk length on each axis, or else a default.
    pub chunks: Option<Vec<u64>>,
    /// The type of a cell, by NumPy's name.
    #[schema(value_type = String, example = "float32")]
    pub dtype: DType,
    /// Coordinates and attributes.
    #[serde(default)]
    pub labels: Labels,
    /// Puts the cells after the end of `output` on this dimension. The array keeps its own chunks.
    pub append_dim: Option<String>,
    /// Puts the cells in place of a box of `output`.
    #[schema(value_type = Option<Object>, example = json!({"time": [10, 11]}))]
    pub region: Option<Where>,
    /// The name of the variable that the cells come from. Later writes to the array are held to it.
    pub variable: Option<String>,
    /// Writes to an array although its names, units or levels differ, or labels are absent.
    /// Nothing is converted.
    #[serde(default)]
    pub assume_same: bool,
    /// The coordinates in which no two steps may all agree, or `[]` for none. The array remembers them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<Vec<String>>,
    /// Shares tiles unread if they were written or checked so lately, such as `7d`. Else as the nodes say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trust_checks_within: Option<String>,
    /// Replaces the output although it was imported or uploaded.
    #[serde(default)]
    pub overwrite: bool,
    /// How long the output stays after its commit, such as `7d` or `never`. Else as the policy says.
    pub ttl: Option<String>,
    /// Makes the output a draft, which stays hidden until this batch is published as a dataset.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch: Option<String>,
}

/// The box of an array that new cells replace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(
    rename_all = "snake_case",
    expecting = "region must be \"auto\", or like {\"time\": [10, 11]}"
)]
pub enum Where {
    /// Wherever the array has their coordinates.
    Auto,
    /// `[start, stop]` on some dimensions. The rest are found by their coordinates.
    #[serde(untagged)]
    Indices(BTreeMap<String, [u64; 2]>),
}

/// An upload, and the parts that it needs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Upload {
    /// Its job. Cancel that to abandon the upload.
    pub job: Job,
    /// They tile the cells to send. Empty if the job has ended.
    pub parts: Vec<Part>,
    /// For the Rust client, which sends parts as tiles.
    #[schema(value_type = Object)]
    pub tiler: Tiler,
}

/// A box of at most 64 MiB to send or to read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Part {
    /// Its id among the parts.
    pub id: u64,
    /// Its cells.
    pub ranges: Ranges,
    /// The URLs of its replicas. Any node will do, but these save a hop.
    pub keepers: Vec<String>,
}

/// Says that a part is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PartReceipt {
    /// To be handed back when the upload is finished.
    pub hash: String,
}

/// Commits an upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishUpload {
    /// The hash of each part, in the order of the parts.
    pub hashes: Vec<String>,
}
