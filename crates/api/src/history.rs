//! The record of how an array was made, which it carries as CF's `history` attribute.
//!
//! Outputs share their source's stored labels, and a source may be purged. So the lines for
//! earlier jobs are copied into each job's description.

use halocline_catalog::{Catalog, Version};
use halocline_core::{Attrs, ErrorKind, Result, is_unnamed, parse_stored_json};
use halocline_planner::{describe, needs_labels};
use serde::{Deserialize, Serialize};

use crate::{blocking, model::Origin};

/// The most text that a description keeps about earlier jobs. The oldest lines go first.
const EARLIER_BYTES: usize = 4096;
/// A version keeps its description for good, so a longer one has its steps only as a line of history.
const STEPS_BYTES: usize = 2 << 20;
const LEFT_OUT: &str = "halocline: ...";

/// A job's description, as the catalog keeps it.
#[derive(Serialize, Deserialize)]
struct Description {
    #[serde(flatten)]
    origin: Origin,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<String>,
    /// See [`changes_archive`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    changes_archive: bool,
    /// Whether it [succeeds](Target::succeeds) a source that has another name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    succeeds_sibling: bool,
}

/// The name that a job writes.
#[derive(Clone, Copy)]
pub struct Target<'a> {
    pub name: &'a str,
    /// Whether the job is a part of the write of a dataset.
    pub is_in_batch: bool,
}

impl Target<'_> {
    /// Whether the output will take the appends that this source took, and so needs its guards.
    pub fn succeeds(self, source: &str) -> bool {
        source == self.name || self.is_in_batch && are_siblings(source, self.name)
    }
}

fn are_siblings(a: &str, b: &str) -> bool {
    a.rsplit_once('.').zip(b.rsplit_once('.')).is_some_and(|(a, b)| a.0 == b.0)
}

/// Whether a version was made from another variable of its dataset, in a write of that dataset.
pub fn succeeds_sibling(version: &Version) -> bool {
    parse_stored_json(&version.description).is_ok_and(|it: Description| it.succeeds_sibling)
}

/// Whether a job replaces an [archive](Version::is_archive) with what it makes of that archive, or of
/// another in the same dataset. A dataset's variables are replaced together, as when two are swapped.
async fn changes_archive(catalog: &Catalog, sources: &[Version], output: &str) -> Result<bool> {
    let archives =
        Vec::from_iter(sources.iter().filter(|it| it.is_archive()).map(|it| it.name.as_str()));
    if archives.contains(&output) {
        return Ok(true);
    }
    if !archives.iter().any(|name| are_siblings(name, output)) {
        return Ok(false);
    }
    match catalog.open(output, None).await {
        Err(cause) if cause.kind == ErrorKind::NotFound => Ok(false),
        current => Ok(current?.is_archive()),
    }
}

/// The description of a job that writes `output`, with the history of the versions that it reads.
pub async fn description(
    catalog: &Catalog,
    origin: Origin,
    sources: &[Version],
    output: Target<'_>,
) -> Result<String> {
    let is_derived = matches!(origin, Origin::Derive { .. });
    let changes_archive = is_derived && changes_archive(catalog, sources, output.name).await?;
    let succeeds_sibling =
        is_derived && sources.iter().any(|it| it.name != output.name && output.succeeds(&it.name));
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
    let is_plain = !matches!(&origin, Origin::Derive { steps, .. } if needs_labels(steps));
    let mut description = Description { origin, earlier, changes_archive, succeeds_sibling };
    let name = output.name.to_owned();
    let mut write = move || {
        let mut text = description.text();
        if text.len() > STEPS_BYTES {
            description.earlier.extend(own_line(&name, &description.origin));
            if let Origin::Derive { steps, steps_left_out, .. } = &mut description.origin {
                (*steps, *steps_left_out) = (Vec::new(), true);
                text = description.text();
            }
        }
        text
    };
    Ok(if is_plain { write() } else { blocking(write).await })
}

impl Description {
    fn text(&self) -> String {
        serde_json::to_string(self).expect("plain data always serialises")
    }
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
    earlier.extend(own_line(name, &origin));
    earlier
}

fn own_line(name: &str, origin: &Origin) -> Option<String> {
    let Origin::Derive { source, version, steps, steps_left_out: false } = origin else {
        return None;
    };
    let name = if is_unnamed(name) { "result" } else { name };
    Some(format!("halocline: {name} = {}", describe(source, *version, steps)))
}
