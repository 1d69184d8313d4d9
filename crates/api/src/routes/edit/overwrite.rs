//! The rule that an import or an upload may not drop any of the times that its name has.
//!
//! Whoever forgets `append_dim` would otherwise replace an archive with one night's file.

use halocline_catalog::{Replacing, Version};
use halocline_core::{Coord, Digest, Error, ErrorKind, Labels, Result, Schema, error};
use halocline_formats::{Lacked, is_time_name, lacked, times};

use crate::{Api, blocking, model::Origin, present};

/// Refuses new cells that lack a time of the current version of `name`. Otherwise it gives what
/// the catalog needs to hold the commit to this answer.
pub async fn check(api: &Api, name: &str, schema: &Schema, new: &Labels) -> Result<Replacing> {
    let (schema, new) = (schema.clone(), new.clone());
    let lengths = schema.dims.iter().zip(schema.region.shape());
    let undated: Vec<_> = lengths.filter(|(dim, _)| is_time_name(dim)).collect();
    let times = Digest::of_value(&(times(&new.coords), undated));
    let Some(current) = current(api, name).await? else {
        return Ok(Replacing { version: None, times });
    };
    let stored = api.catalog().labels(&current.labels).await?;
    blocking(move || match loss(&current, &stored, &schema, &new)? {
        Some(loss) => Err(refusal(&current.name, loss)),
        None => Ok(Replacing { version: Some(current.number), times }),
    })
    .await
}

/// The current version of a name, if it has one.
pub async fn current(api: &Api, name: &str) -> Result<Option<Version>> {
    match api.catalog().open(name, None).await {
        Err(cause) if cause.kind == ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}

/// Times that an array has, and that the cells which would replace it lack.
pub struct Loss {
    /// The dimension that they lie along.
    dim: String,
    /// Says which they are.
    pub cause: Error,
}

/// What would be lost if new cells replaced `current`, whose stored labels are given.
pub fn loss(
    current: &Version,
    stored: &Labels,
    schema: &Schema,
    new: &Labels,
) -> Result<Option<Loss>> {
    let (labels, array) = (present::labels(current, stored)?, current.schema.shown());
    let (shape, mut guarded) = (schema.region.shape(), times(&labels.coords));
    let is_a_part = |dim: &String| looks_like_a_part(&shape, &array, dim);
    if guarded.is_empty() {
        // With no coordinate to compare, only the shape tells. An array that was written in parts
        // may have grown along any dimension.
        let has_parts = matches!(present::origin(&current.description)?, Origin::Edit { .. });
        let mut dims = array.dims.iter().filter(|dim| has_parts || is_time_name(dim));
        return Ok(dims.find(|dim| is_a_part(dim)).map(|dim| Loss {
            dim: dim.clone(),
            cause: error!(Conflict, "the new cells are shorter along {dim:?}"),
        }));
    }
    // Cells with no labels at all, such as a NumPy array's, can be judged only by their shape too.
    // Where no rerun would bring the old cells back, any doubt refuses them.
    if *new == Labels::default() {
        match current.is_archive() {
            true => guarded.retain(|old| !looks_whole(&shape, &array, &old.dims)),
            false => guarded.retain(|old| old.dims.iter().any(is_a_part)),
        }
    }
    Ok(guarded.into_iter().find_map(|old| {
        let cause = check_kept(old, counterpart(old, &labels, new)).err()?;
        let is_shorter = |dim: &&String| {
            let [new, old] =
                [schema, &array].map(|it| it.axis(dim).map(|at| it.region.len(at)).ok());
            new < old
        };
        let dim = old.dims.iter().find(is_shorter).or(old.dims.last()).unwrap_or(&old.name);
        Some(Loss { dim: dim.clone(), cause })
    }))
}

/// Whether an array has times, with or without a coordinate for them.
pub fn has_times(schema: &Schema, labels: &Labels) -> bool {
    !times(&labels.coords).is_empty() || schema.dims.iter().any(|dim| is_time_name(dim))
}

/// The new coordinate that stands for an old one. It has the same name, or else a new one.
fn counterpart<'a>(old: &Coord, labels: &Labels, new: &'a Labels) -> Option<&'a Coord> {
    let is_renamed = |coord: &&Coord| labels.coords.iter().all(|it| it.name != coord.name);
    let namesake = new.coords.iter().find(|coord| coord.name == old.name);
    let mut renamed: Vec<_> = times(&new.coords).into_iter().filter(is_renamed).collect();
    renamed.sort_by_key(|coord| check_kept(old, Some(coord)).is_err());
    namesake.or(renamed.first().copied())
}

/// Whether a shape is that of fewer of an array's times, with or without its axes of one cell.
fn looks_like_a_part(shape: &[u64], array: &Schema, dim: &str) -> bool {
    let Ok(axis) = array.axis(dim) else { return false };
    let squeezed = |sides: &[u64]| Vec::from_iter(sides.iter().copied().filter(|&side| side > 1));
    let mut fewer =
        shape.iter().copied().chain([1]).filter(|&steps| steps < array.region.len(axis));
    fewer.any(|steps| squeezed(&array.region.with(axis, 0..steps).shape()) == squeezed(shape))
}

/// Whether a shape is that of an array, or is longer only along some of `dims`.
fn looks_whole(shape: &[u64], array: &Schema, dims: &[String]) -> bool {
    let mut axes = shape.iter().zip(array.region.shape()).zip(&array.dims);
    shape.len() == array.dims.len()
        && axes.all(|((&new, old), dim)| new == old || new > old && dims.contains(dim))
}

/// Says what would be lost, unless `new` has every time that `old` has.
fn check_kept(old: &Coord, new: Option<&Coord>) -> Result<()> {
    let new = new.ok_or_else(|| error!(Conflict, "the new cells have no times"))?;
    match lacked(old, new) {
        Ok(None) => Ok(()),
        Ok(Some(Lacked { count, all, first })) => {
            Err(error!(Conflict, "the new cells lack {count} of the {all}, starting with {first}"))
        }
        Err(_) if old.values == new.values && old.attrs == new.attrs => Ok(()),
        Err(cause) => Err(error!(Conflict, "the new times cannot be compared with them: {cause}")),
    }
}

fn refusal(name: &str, Loss { dim, cause }: Loss) -> Error {
    error!(
        Conflict,
        "this would drop times that {name:?} has now, as {cause}; add to it with --append-dim {dim}, \
         replace some of it with --region auto, or replace all of it with --overwrite \
         (append_dim, region and overwrite in Python and HTTP)"
    )
}
