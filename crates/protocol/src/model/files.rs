//! Imports and exports that run on the nodes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Labels, Where};

/// Starts a job that reads files where the nodes can see them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewImport {
    /// Makes a retry harmless.
    pub request_id: String,
    /// The name to commit to.
    pub output: String,
    /// `file://` or `s3://` URLs of NetCDF files or Zarr stores, or patterns of them.
    pub sources: Vec<String>,
    /// The variable. Needed if there are several.
    pub variable: Option<String>,
    /// The dimension along which several files are joined, or else the one that is time.
    pub concat_dim: Option<String>,
    /// Chunk lengths by dimension. One that is left out keeps the files'.
    #[serde(default)]
    pub chunks: BTreeMap<String, u64>,
    /// Adds the cells after the output's end on this dimension.
    pub append_dim: Option<String>,
    /// Replaces a box of the output with the cells.
    #[schema(value_type = Option<Object>, example = json!({"time": [10, 11]}))]
    pub region: Option<Where>,
    /// Keeps the cells that lie outside the variable's valid range, which otherwise become NaN.
    #[serde(default)]
    pub no_valid_range: bool,
    /// Joins cells although their names, units or levels differ, or labels are absent.
    /// Nothing is converted.
    #[serde(default)]
    pub assume_same: bool,
    /// The coordinates in which no two steps may all agree, or `[]` for none. The array remembers them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<Vec<String>>,
    /// Takes files whose last steps were never written, though their writer may not have finished.
    #[serde(default)]
    pub allow_unwritten: bool,
    /// Restores an export that has no hashes, though it may be a mix of several.
    #[serde(default)]
    pub unverified: bool,
    /// Replaces the output although it was imported or uploaded.
    #[serde(default)]
    pub overwrite: bool,
    /// How long the output stays after its commit, such as `7d` or `never`. Else as the policy says.
    pub ttl: Option<String>,
    /// Shares tiles unread if they were written or checked so lately, such as `7d`. Else as the nodes say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trust_checks_within: Option<String>,
    /// Coordinates that the array is not to have.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drop_coords: Vec<String>,
    /// Makes the output a draft, which stays hidden until this batch is published as a dataset.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch: Option<String>,
}

/// Asks which variables some files have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ContentsRequest {
    /// As for an import.
    pub sources: Vec<String>,
    /// Only these arrays. Else all.
    #[serde(default)]
    pub variables: Vec<String>,
    /// As for an import.
    pub concat_dim: Option<String>,
    /// As for an import.
    #[serde(default)]
    pub allow_unwritten: bool,
    /// As for an import.
    #[serde(default)]
    pub unverified: bool,
    /// As for an import.
    #[serde(default)]
    pub no_valid_range: bool,
    /// If they are to be appended to a dataset, its variables.
    pub stored: Option<Vec<String>>,
}

/// Asks for the state of some files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FilesRequest {
    /// As for an import.
    pub sources: Vec<String>,
    /// Only these arrays of a store. Else all.
    #[serde(default)]
    pub variables: Vec<String>,
}

/// The state of some files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FilesState {
    /// A hash, which changes if any of them does, or if the sources come to name others.
    pub state: String,
}

/// Asks whether files are as they were when their [`Contents`] were read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ContentsCheck {
    /// As in that answer.
    #[schema(value_type = Vec<String>)]
    pub files: Vec<std::path::PathBuf>,
    /// As in that answer.
    pub states: Vec<String>,
    /// As in its request.
    #[serde(default)]
    pub variables: Vec<String>,
}

/// What the first of some files holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Contents {
    /// Those that can be imported as arrays.
    pub variables: Vec<FileVariable>,
    /// The global attributes, and the scalar variables as coordinates.
    pub labels: Labels,
    /// The variables that can be neither, or that would be the first file's but differ in another.
    pub left_out: Vec<String>,
    /// The scalar variables that a valid range has masked.
    pub masked: Vec<String>,
    /// The scalar coordinates that belong to a file's own steps, and so to no fixed variable.
    pub varying: Vec<String>,
    /// The dimension along which the files follow one another, if they do.
    pub concat_dim: Option<String>,
    /// The files that the sources name.
    #[schema(value_type = Vec<String>)]
    pub files: Vec<std::path::PathBuf>,
    /// A hash of the state of each, from before it was read.
    pub states: Vec<String>,
}

/// One variable of some files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileVariable {
    /// Its name in the files.
    pub name: String,
    /// Its dimensions in one file.
    pub dims: Vec<String>,
    /// The names of its coordinates.
    pub coords: Vec<String>,
    /// Whether it holds a coordinate's bounds.
    pub is_bounds: bool,
    /// The one file to read, if it does not lie along `concat_dim`.
    #[schema(value_type = Option<String>)]
    pub file: Option<std::path::PathBuf>,
}

/// Has the nodes write a version as a Zarr v3 store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewExport {
    /// The array.
    pub source: String,
    /// Its version. The request is repeated until it is finished, and must mean the same each time.
    pub version: u64,
    /// The `file://` or `s3://` URL of the store to make.
    pub url: String,
}

/// How far an export has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Export {
    /// Whether the store is whole. Until it is, send the request again within ten seconds.
    pub finished: bool,
    /// The cells that are written, uncompressed.
    pub bytes_done: u64,
    /// All the cells, uncompressed.
    pub bytes_total: u64,
    /// The node that sees it through. Any other would start again.
    pub node: String,
}
