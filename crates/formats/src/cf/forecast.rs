//! The valid times of a forecast, which lie only along its lead times while it has one run.

use halocline_core::Coord;

use super::{counts_time, has_dates, index, is_time};

/// Lays the valid times of a single run along `dim` too, if that is the run's date, so that they
/// are joined to those of other runs. They are the dates along a dimension of durations.
pub fn spread_valid_times(coords: &mut [Coord], dim: &str) {
    if !index(coords, dim).is_some_and(has_dates) {
        return;
    }
    let is_lead =
        |it: &&Coord| it.dims == [it.name.as_str()] && counts_time(it) && !is_time(&it.attrs);
    let leads = Vec::from_iter(coords.iter().filter(is_lead).map(|it| it.dims.clone()));
    for valid in coords.iter_mut().filter(|it| leads.contains(&it.dims) && has_dates(it)) {
        valid.dims.insert(0, dim.into());
    }
}
