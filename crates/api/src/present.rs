//! The catalog's records, as users see them.

use std::net::SocketAddr;

use halocline_catalog::{self as catalog, Version};
use halocline_core::{
    Attrs, CoordValues, Labels, Protect, Region, Result, drop_ranges, error, limits,
    parse_stored_json,
};
use halocline_planner::Explained;
use halocline_protocol::check_unique_keys;

use crate::{
    blocking_if_long, history,
    model::{ArrayInfo, Job, JobState, Origin, Phase, PlannedStage, Progress, Ranges, Stats},
};

/// The URL at which clients reach the node at `host:port`: plain on loopback, else TLS.
pub fn node_url(addr: &str) -> String {
    let loopback = match addr.parse::<SocketAddr>() {
        Ok(socket) => socket.ip().to_canonical().is_loopback(),
        Err(_) => addr.rsplit_once(':').is_some_and(|(host, _)| host == "localhost"),
    };
    format!("{}://{addr}", if loopback { "http" } else { "https" })
}

/// Where a node is in its life.
pub fn phase(phase: catalog::Phase) -> Phase {
    match phase {
        catalog::Phase::Joining => Phase::Joining,
        catalog::Phase::Serving => Phase::Serving,
        catalog::Phase::Draining => Phase::Draining,
        catalog::Phase::Drained => Phase::Drained,
        catalog::Phase::Leaving => Phase::Leaving,
    }
}

/// One stage of a plan.
pub fn stage(stage: Explained) -> PlannedStage {
    let Explained { operations, bytes_read, bytes_written, bytes_sent } = stage;
    PlannedStage { operations, bytes_read, bytes_written, bytes_sent }
}

/// Reads a job's [description](history::description). One that the catalog has shortened, or that
/// is nested too deeply for a client to parse, loses its steps or its sources.
pub fn origin(description: &str) -> Result<Origin> {
    let may_be_deep = description.matches(['[', '{']).nth(limits::JSON_DEPTH).is_some();
    let is_too_deep = may_be_deep && check_unique_keys(description.as_bytes()).is_err();
    let whole = (!is_too_deep).then(|| parse_origin(description).ok()).flatten();
    whole.map_or_else(|| parse_origin(&outline(description)), Ok)
}

fn parse_origin(description: &str) -> Result<Origin> {
    parse_stored_json(description)
        .map_err(|cause| error!(Corrupt, "a job's description is in an unknown format: {cause}"))
}

/// A description without the fields that can be long. It needs only the text's start and end. No
/// string in JSON has a bare quotation mark, so these marks are never a part of one.
fn outline(description: &str) -> String {
    if let Some((head, _)) = description.split_once(r#","steps":["#) {
        return format!(r#"{head},"steps":[],"steps_left_out":true}}"#);
    }
    if let Some((head, rest)) = description.split_once(r#""sources":["#) {
        let tail = rest.rsplit_once(r#"],"files":"#).map_or("0}", |(_, tail)| tail);
        return format!(r#"{head}"sources":[],"files":{tail}"#);
    }
    let head = description.split_once(r#","earlier":["#).map_or(description, |(head, _)| head);
    format!("{head}}}")
}

/// A version, without its attributes.
pub fn array(version: &Version) -> Result<ArrayInfo> {
    let cuts = version.schema.squeeze(&version.layout.cuts);
    Ok(ArrayInfo {
        name: version.name.clone(),
        version: version.number,
        schema: (&version.schema).into(),
        bytes: version.schema.bytes(),
        stored_bytes: version.stored_bytes,
        protection: if version.striped_bytes > 0 { Protect::Parity } else { Protect::Copies },
        disk_bytes: None,
        rim_bytes: None,
        brick_shape: cuts.iter().map(|cut| cut.brick).collect(),
        tile_shape: cuts.iter().map(|cut| cut.tile).collect(),
        user: version.user.clone(),
        created_ms: version.created_ms,
        made_by: origin(&version.description)?,
        restored_from: version.restored_from,
        attrs: None,
        keys: <_>::default(),
    })
}

/// A version's attributes. An output shares its source's stored labels, so what a job made false
/// is left out here.
pub fn attrs(version: &Version, stored: &Labels) -> Result<Attrs> {
    let mut attrs = stored.attrs.clone();
    attrs.shift_remove(Labels::SOURCE_VARIABLE);
    attrs.shift_remove(Labels::LATER_MEANINGS);
    attrs.shift_remove(Labels::KEYS);
    if halocline_core::dataset::is_record(&version.schema.dims) {
        return Ok(attrs);
    }
    // Release 0.1.0 stored a file's valid range as it was, even in packed units.
    Labels::drop_valid_range(&mut attrs);
    Labels::drop_packing(&mut attrs);
    if matches!(origin(&version.description)?, Origin::Derive { .. } | Origin::Edit { .. }) {
        drop_ranges(&mut attrs);
        history::record(version, &mut attrs);
    }
    Ok(attrs)
}

/// A version's own labels. The cost grows with their size.
pub fn labels(version: &Version, stored: &Labels) -> Result<Labels> {
    let (schema, whole) = (&version.schema, &version.labels.region);
    let mut labels = stored.select(whole, schema)?;
    labels.attrs = attrs(version, stored)?;
    for (coord, stored) in labels.coords.iter_mut().zip(&stored.coords) {
        Labels::drop_valid_range(&mut coord.attrs);
        if stored.project(schema, whole)? != stored.project(schema, &schema.region)? {
            drop_ranges(&mut coord.attrs);
        }
    }
    Ok(labels)
}

/// About how much memory the values of these labels take.
pub fn label_bytes(labels: &Labels) -> u64 {
    let sizes = labels.coords.iter().map(|coord| match &coord.values {
        CoordValues::Numbers(_, bytes) => bytes.len(),
        CoordValues::Text(names) => names.iter().map(|name| name.len() + size_of::<String>()).sum(),
    });
    sizes.sum::<usize>() as u64
}

/// As [`job`], for the async threads. A description may hold a million numbers.
pub async fn job_aside(record: catalog::Job, progress: halocline_engine::Progress) -> Result<Job> {
    blocking_if_long(record.submission.description.len(), || job(record, progress)).await
}

/// A job, and how far it has come.
pub fn job(job: catalog::Job, progress: halocline_engine::Progress) -> Result<Job> {
    let halocline_engine::Progress { stage, stages, bricks_done, bricks_total, position } =
        progress;
    let mut shown = Job {
        id: job.id.0,
        state: JobState::Running,
        request: origin(&job.submission.description)?,
        user: job.submission.user,
        output: job.submission.output,
        submitted_ms: job.submitted_ms,
        ended_ms: job.ended_ms,
        coordinator: job.coordinator.map(|peer| node_url(&peer.addr)),
        progress: Progress { stage, stages, bricks_done, bricks_total, place: position },
        stats: Stats { seconds: job.stats.seconds, counts: job.stats.counts },
        protection: job.stats.protection,
        result: None,
        draft: false,
        error: None,
        unfinished: Vec::new(),
    };
    match job.state {
        catalog::JobState::Running => {}
        catalog::JobState::Cancelled => shown.state = JobState::Cancelled,
        catalog::JobState::Committed(version) => {
            shown.state = JobState::Committed;
            shown.result = Some(array(&version)?);
            shown.draft = job.submission.batch.is_some() && version.name != shown.output;
        }
        catalog::JobState::Failed { error, unfinished } => {
            shown.state = JobState::Failed;
            shown.error = Some(error.into());
            let output = &job.submission.program.output;
            let ranges =
                |chunks: &Region| Ranges::from(&Region::from_iter(output.squeeze(&chunks.0)));
            shown.unfinished = unfinished.iter().map(ranges).collect();
        }
    }
    Ok(shown)
}

#[cfg(test)]
mod tests {
    use halocline_core::clip;
    use serde_json::{Value, json};

    use super::{node_url, origin};

    #[test]
    fn a_description_that_cannot_be_shown_whole_is_outlined() {
        let shown = |text: String| serde_json::to_value(origin(&text).unwrap()).unwrap();
        let (long, source) = ("/".repeat(1 << 20), r#"a,"steps":["#);
        let derive = |value: Value| {
            let steps = [json!({"op": "assign_attrs", "attrs": {"a": value}})];
            json!({"kind": "derive", "source": source, "version": 3, "steps": steps}).to_string()
        };
        let outline = json!({"kind": "derive", "source": source, "version": 3, "steps": [], "steps_left_out": true});
        assert_eq!(shown(clip(derive(json!(long)), 1000, "\0")), outline);
        assert_eq!(shown(derive((0..122).fold(json!(1), |it, _| json!([it])))), outline);
        assert_eq!(shown(derive(json!(vec![[1]; 200])))["steps"][0]["attrs"]["a"][199], json!([1]));

        let import =
            |sources| json!({"kind": "import", "sources": sources, "files": 7, "variable": "v"});
        assert_eq!(shown(clip(import(vec![&long]).to_string(), 1000, "\0")), import(Vec::new()));
    }

    #[test]
    fn only_loopback_is_plain() {
        for addr in ["127.0.0.1:7400", "127.8.0.1:1", "[::1]:7400", "localhost:7400"] {
            assert_eq!(node_url(addr), format!("http://{addr}"));
        }
        for addr in ["192.0.2.1:7400", "tide:7400", "localhost.example:7400", "[2001:db8::1]:1"] {
            assert_eq!(node_url(addr), format!("https://{addr}"));
        }
    }
}
