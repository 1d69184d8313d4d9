//! Having a witness read a version's dates too, before this node serves or exports them.

use halocline_catalog::Version;
use halocline_core::{Coord, CoordValues, Digest, Labels, Result};
use halocline_formats::{Ticks, is_time};

use super::witness::{Pin, Task};
use crate::{Api, blocking, present};

/// Fails unless a majority finds the same dates as this node in a version's `stored` labels.
pub async fn confirm(api: &Api, version: &Version, stored: &Labels) -> Result<()> {
    if !stored.coords.iter().any(has_float_times) {
        return Ok(());
    }
    let own = async { Ok(((), hash(api, version.clone()).await?)) };
    Task::Dates(Pin::of(version)).confirm(api, own).await
}

/// Only times that are floats are rounded when they become dates.
fn has_float_times(coord: &Coord) -> bool {
    let is_float = matches!(coord.values, CoordValues::Numbers(dtype, _) if dtype.is_float());
    is_float && is_time(&coord.attrs)
}

/// The hash of those times' dates, and of the units that an export would give them.
pub async fn hash(api: &Api, version: Version) -> Result<Digest> {
    let stored = api.catalog().labels(&version.labels).await?;
    blocking(move || {
        let coords = present::labels(&version, &stored)?.coords;
        let dates = coords.iter().filter(|it| has_float_times(it)).filter_map(Ticks::of);
        Ok(Digest::of_value(&Vec::from_iter(dates.map(|it| (it.counts, it.units)))))
    })
    .await
}
