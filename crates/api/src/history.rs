//! The record of how an array was made, which it carries as CF's `history` attribute.
//!
//! Outputs share their source's stored labels, and a source may be purged. So the lines for
//! earlier jobs are copied into each job's description.

use halocline_catalog::Version;
use halocline_core::{Attrs, is_unnamed, parse_stored_json};
use halocline_planner::describe;
use serde::{Deserialize, Serialize};

use crate::model::Origin;

/// The most text that a description keeps about earlier jobs. The oldest lines go first.
const EARLIER_BYTES: usize = 4096;
const LEFT_OUT: &str = "halocline: ...";

/// A job's description, as the catalog keeps it.
#[derive(Serialize, Deserialize)]
struct Description {
    #[serde(flatten)]
    origin: Origin,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<String>,
    /// Whether the job read the name that it wrote, and that was an [archive](Version::is_archive).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    changes_archive: bool,
}

/// The description of a job that writes `output`, with the history of the versions that it reads.
pub fn description(origin: Origin, sources: &[Version], output: &str) -> String {
    let changes_archive = matches!(origin, Origin::Derive { .. })
        && sources.iter().any(|source| source.name == output && source.is_archive());
    let mut earlier = Vec::new();
    for line in sources.iter().flat_map(lines) {
        if !earlier.contains(&line) {
            earlier.push(line);
        }
    }
    let mut bytes = 0;
    let too_old = earlier.iter().rposition(|line| {
        bytes += line.len();
        bytes > EARLIER_BYTES
    });
    if let Some(last) = too_old {
        earlier.splice(..=last, [LEFT_OUT.to_owned()]);
    }
    let description = Description { origin, earlier, changes_archive };
    serde_json::to_string(&description).expect("plain data always serialises")
}

/// Adds a line for each job that led to a version, after any history that came with the data.
pub fn record(version: &Version, attrs: &mut Attrs) {
    let mut lines = lines(version);
    if lines.is_empty() {
        return;
    }
    let old = attrs.get("history").map(|old| old.as_str().map_or(old.to_string(), str::to_owned));
    // An append stores the labels that its base showed, with these lines.
    lines.retain(|line| old.as_ref().is_none_or(|old| !old.lines().any(|it| it == line)));
    lines.splice(..0, old);
    attrs.insert("history".into(), lines.join("\n").into());
}

fn lines(Version { name, description, .. }: &Version) -> Vec<String> {
    let Ok(Description { origin, mut earlier, .. }) = parse_stored_json(description) else {
        return Vec::new();
    };
    let Origin::Derive { source, version, steps, .. } = origin else { return earlier };
    let name = if is_unnamed(name) { "result" } else { name };
    earlier.push(format!("halocline: {name} = {}", describe(&source, version, &steps)));
    earlier
}
