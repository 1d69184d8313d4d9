//! The rule that appended steps are new, and come after an array's own.

use halocline_core::{Coord, CoordValues, Error, Key, Result, error};

use super::{
    key::{
        self,
        repeats::{self, Part, Repeat},
    },
    order::show,
};
use crate::cf::{self, Position};

/// Refuses to add steps along `dim` that repeat the key, or do not carry on from the array's. The
/// parts are the array and the new cells, and `joined` has the coordinates of both.
pub fn check(parts: &[Part; 2], joined: &[Coord], dim: &str, key: Option<&Key>) -> Result<()> {
    let remedy = key::remedy(joined, dim);
    let labels = key.map_or(Ok(Vec::new()), |key| key::coords(key, joined, dim))?;
    if let Some(repeat) = repeats::find(parts, &labels, dim)? {
        return Err(refusal(repeat, &remedy));
    }
    if key.is_some_and(|key| key.allows_any_order(dim)) {
        return Ok(());
    }
    let own = cf::index(joined, dim);
    // Where it is not the key, the dimension's own coordinate may have repeated itself before.
    if let Some(own) = own.filter(|_| labels.iter().all(|it| it.name != dim))
        && let Some(repeat) = repeats::find(parts, &[own], dim)?.filter(|it| it.parts[1] == 1)
    {
        return Err(refusal(repeat, &remedy));
    }
    let old = parts[0].steps(dim)?;
    match (own, &labels[..]) {
        (Some(own), _) if matches!(own.values, CoordValues::Text(_)) && !cf::has_dates(own) => {
            Ok(())
        }
        (Some(own), _) => check_order(own, &cf::ranks(own, own)?, old),
        (None, [time]) if time.dims == [dim] => {
            let Ok(ranks) = cf::ranks(time, time) else { return Ok(()) };
            check_order(time, &ranks, old).map_err(|cause| {
                let name = &time.name;
                error!(
                    Invalid,
                    "{cause}; if steps may come in any order, give --key {name} \
                     (key in Python and HTTP)"
                )
            })
        }
        _ => Ok(()),
    }
}

/// The refusal of a repeat in an array, which is part 0, or in the new cells.
pub fn refusal(Repeat { parts, labels }: Repeat, remedy: &str) -> Error {
    match parts {
        [0, 0] => error!(Invalid, "several of its own steps have {labels}; {remedy}"),
        [0, _] => error!(
            Invalid,
            "it already has {labels}, so nothing was added; to replace that, use region auto. \
             If these are other steps, {remedy}"
        ),
        _ => error!(Invalid, "the new cells have {labels} twice; if that is right, {remedy}"),
    }
}

/// Refuses labels from `old` on that do not carry on in the direction of those before, if they have one.
fn check_order(coord: &Coord, ranks: &[Position], old: usize) -> Result<()> {
    let is_time = || cf::is_time(&coord.attrs) || cf::has_dates(coord);
    let descends = ranks[0] > ranks[1] && (old > 1 || !is_time());
    let follows = |&step: &usize| {
        ranks[step] != ranks[step - 1] && (ranks[step - 1] > ranks[step]) == descends
    };
    match (1..ranks.len()).find(|step| !follows(step)) {
        Some(step) if step >= old => {
            let (late, early) = (show(coord, step)?, show(coord, step - 1)?);
            Err(error!(Invalid, "{late} does not come after {early}"))
        }
        _ => Ok(()),
    }
}
