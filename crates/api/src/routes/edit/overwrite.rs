//! The rule that an import or an upload may not drop any of the times that its name has.
//!
//! Whoever forgets `append_dim` would otherwise replace an archive with one night's file.

use std::collections::HashSet;

use halocline_catalog::Replacing;
use halocline_core::{Coord, Digest, Error, ErrorKind, Labels, Result, error};
use halocline_formats::{is_time, label, positions};

use crate::{Api, blocking, present};

/// Refuses new labels that lack a time of the current version of `name`. Otherwise it gives what
/// the catalog needs to hold the commit to this answer, unless neither side has any times.
pub async fn check(api: &Api, name: &str, new: &Labels) -> Result<Option<Replacing>> {
    // Bare cells, such as a NumPy array's, are no part of a series and replace whatever is there.
    if *new == Labels::default() {
        return Ok(None);
    }
    let new = times(new).cloned();
    let current = match api.catalog().open(name, None).await {
        Ok(current) => current,
        Err(cause) if cause.kind == ErrorKind::NotFound => {
            return Ok(new.map(|new| Replacing { version: None, times: Digest::of_value(&new) }));
        }
        Err(cause) => return Err(cause),
    };
    let stored = api.catalog().labels(&current.labels).await?;
    blocking(move || {
        let labels = present::labels(&current, &stored)?;
        match (times(&labels), &new) {
            (None, None) => return Ok(None),
            (None, Some(_)) => {}
            (Some(old), new) => {
                check_kept(old, new.as_ref()).map_err(|cause| refusal(&current.name, old, cause))?
            }
        }
        let times = new.map_or_else(|| Digest::of(&[]), |new| Digest::of_value(&new));
        Ok(Some(Replacing { version: Some(current.number), times }))
    })
    .await
}

/// The coordinate that best says when an array's cells are. A dimension's own comes first, and a
/// scalar last.
fn times(labels: &Labels) -> Option<&Coord> {
    let is_named = |coord: &Coord| coord.name.eq_ignore_ascii_case("time");
    let all = labels.coords.iter().filter(|coord| is_time(&coord.attrs) || is_named(coord));
    all.min_by_key(|coord| {
        let is_index = coord.dims == [coord.name.as_str()];
        (!is_index, coord.dims.is_empty(), !is_named(coord), &coord.name)
    })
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
