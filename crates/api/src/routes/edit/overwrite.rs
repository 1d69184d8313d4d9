//! The rule that an import or an upload may not drop any of the times that its name has.
//!
//! Whoever forgets `append_dim` would otherwise replace an archive with one night's file.

use std::collections::HashSet;

use halocline_catalog::Replacing;
use halocline_core::{Coord, Digest, Error, ErrorKind, Labels, Result, Schema, error};
use halocline_formats::{is_time, label, positions};

use crate::{Api, blocking, present};

/// Names that mean time even where no attribute says so.
const TIME_NAMES: [&str; 4] = ["time", "times", "date", "year"];

/// Refuses new cells that lack a time of the current version of `name`. Otherwise it gives what
/// the catalog needs to hold the commit to this answer, unless neither side has any times.
pub async fn check(
    api: &Api,
    name: &str,
    schema: &Schema,
    new: &Labels,
) -> Result<Option<Replacing>> {
    let (shape, new) = (schema.region.shape(), new.clone());
    let (digest, has_times) = (Digest::of_value(&times(&new)), !times(&new).is_empty());
    let current = match api.catalog().open(name, None).await {
        Ok(current) => current,
        Err(cause) if cause.kind == ErrorKind::NotFound => {
            return Ok(has_times.then_some(Replacing { version: None, times: digest }));
        }
        Err(cause) => return Err(cause),
    };
    let stored = api.catalog().labels(&current.labels).await?;
    blocking(move || {
        let labels = present::labels(&current, &stored)?;
        let mut guarded = times(&labels);
        // Cells with no labels at all, such as a NumPy array's, can be judged only by their shape.
        if new == Labels::default() {
            guarded.retain(|old| looks_like_a_part(&shape, &current.schema.shown(), old));
        }
        for &old in &guarded {
            check_kept(old, counterpart(old, &labels, &new))
                .map_err(|cause| refusal(&current.name, old, cause))?;
        }
        Ok(has_times.then_some(Replacing { version: Some(current.number), times: digest }))
    })
    .await
}

fn is_named_time(coord: &Coord) -> bool {
    let attr = |name| coord.attrs.get(name).and_then(|value| value.as_str());
    TIME_NAMES.contains(&coord.name.to_lowercase().as_str())
        || attr("standard_name") == Some("time")
        || attr("axis") == Some("T")
}

/// The coordinates that say when an array's cells are: that of each dimension which is a time.
/// With no such dimension, it is the one other coordinate that says so best.
fn times(labels: &Labels) -> Vec<&Coord> {
    let all = labels.coords.iter().filter(|coord| is_time(&coord.attrs) || is_named_time(coord));
    let (indexes, others): (Vec<_>, Vec<_>) = all.partition(|it| it.dims == [it.name.as_str()]);
    if !indexes.is_empty() {
        return indexes;
    }
    let best = others.into_iter().min_by_key(|it| (!is_named_time(it), it.dims.is_empty()));
    Vec::from_iter(best)
}

/// The new coordinate that stands for an old one. It has the same name, or else a new one.
fn counterpart<'a>(old: &Coord, labels: &Labels, new: &'a Labels) -> Option<&'a Coord> {
    let is_renamed = |coord: &&Coord| labels.coords.iter().all(|it| it.name != coord.name);
    let namesake = new.coords.iter().find(|coord| coord.name == old.name);
    namesake.or_else(|| times(new).into_iter().find(is_renamed))
}

/// Whether a shape is that of some of an array's times, or of one time without its dimension.
fn looks_like_a_part(shape: &[u64], array: &Schema, times: &Coord) -> bool {
    let Some(axis) = times.dims.first().and_then(|dim| array.axis(dim).ok()) else { return false };
    let (mut part, mut whole) = (shape.to_vec(), array.region.shape());
    let steps = if part.len() == whole.len() { part.remove(axis) } else { 1 };
    steps < whole.remove(axis) && part == whole
}

/// Says what would be lost, unless `new` has every time that `old` has.
fn check_kept(old: &Coord, new: Option<&Coord>) -> Result<()> {
    let new = new.ok_or_else(|| error!(Conflict, "the new cells have no times"))?;
    let (kept, due) = match (positions(new, old), positions(old, old)) {
        (Ok(kept), Ok(due)) => (kept, due),
        // Text, and times with gaps, have no positions.
        _ if old.values == new.values && old.attrs == new.attrs => return Ok(()),
        (Err(cause), _) | (_, Err(cause)) => {
            return Err(error!(Conflict, "the new times cannot be compared with them: {cause}"));
        }
    };
    // Adding zero makes -0.0 and 0.0 the same key.
    let key = |&(whole, part): &(i128, f64)| (whole, (part + 0.0).to_bits());
    let kept: HashSet<_> = kept.iter().map(key).collect();
    let mut lost = (0..due.len()).filter(|&step| !kept.contains(&key(&due[step])));
    let Some(first) = lost.next() else { return Ok(()) };
    let (count, all, first) = (1 + lost.count(), due.len(), label(old, first)?);
    Err(error!(Conflict, "the new cells lack {count} of the {all}, starting with {first}"))
}

fn refusal(name: &str, old: &Coord, cause: Error) -> Error {
    let dim = old.dims.first().unwrap_or(&old.name);
    error!(
        Conflict,
        "this would drop times that {name:?} has now, as {cause}; add to it with --append-dim {dim}, \
         replace some of it with --region auto, or replace all of it with --overwrite \
         (append_dim, region and overwrite in Python and HTTP)"
    )
}
