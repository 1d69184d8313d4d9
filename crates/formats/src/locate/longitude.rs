//! Longitudes, where a label and that label plus 360 name the same place.

use halocline_core::{Coord, Result, error};

use super::bound::Number;
use crate::cf;

const TURN: f64 = 360.0;

/// The values of a coordinate of longitudes in degrees.
pub struct Longitudes {
    degrees: Vec<f64>,
    least: f64,
    greatest: f64,
}

impl Longitudes {
    /// Knows a longitude by its units, or by its name if it has no units or just `degrees`.
    pub fn of(coord: &Coord, values: &[Number]) -> Option<Self> {
        let units = cf::text(&coord.attrs, "units").unwrap_or_default().to_lowercase();
        let names = [Some(&*coord.name), cf::text(&coord.attrs, "standard_name")];
        let is_named = names.into_iter().flatten().any(|name| {
            ["lon", "longitude", "grid_longitude"].contains(&name.to_lowercase().as_str())
        });
        let is_longitude = match &*units.replace(['_', ' '], "").replace("degrees", "degree") {
            "degreeeast" | "degreee" => true,
            "" | "degree" | "deg" => is_named,
            _ => false,
        };
        is_longitude.then(|| {
            let degrees: Vec<_> = values.iter().map(Number::float).collect();
            let least = degrees.iter().copied().fold(f64::INFINITY, f64::min);
            let greatest = degrees.iter().copied().fold(f64::NEG_INFINITY, f64::max);
            Self { degrees, least, greatest }
        })
    }

    /// Whether they go so far round that either way between two of them might be meant.
    pub fn is_circle(&self) -> bool {
        self.greatest - self.least > TURN / 2.0
    }

    /// Refuses a label beyond an end, if the coordinate has that place under another number.
    /// A method would otherwise settle for the end, which may be half the world away.
    pub fn check_label(&self, label: f64) -> Result<()> {
        let same = self.least + (label - self.least).rem_euclid(TURN);
        if (self.least..=self.greatest).contains(&label) || same > self.greatest || same.is_nan() {
            return Ok(());
        }
        Err(error!(Invalid, "longitude {label} is written {} in this coordinate", same as f32))
    }

    /// Refuses a range that would leave out cells which lie in it under another number.
    pub fn check_range(&self, west: f64, east: f64) -> Result<()> {
        // A cell that the coordinate repeats at its other end, as 360 repeats 0, is not left out.
        let is_left_out = |&&cell: &&f64| {
            let same = west + (cell - west).rem_euclid(TURN);
            let is_new = !(self.least..=self.greatest).contains(&same);
            !(west..=east).contains(&cell) && west < same && same < east && is_new
        };
        let Some(cell) = self.degrees.iter().find(is_left_out) else { return Ok(()) };
        Err(error!(
            Invalid,
            "the range would leave out longitudes such as {}, which lie in it but are numbered \
             otherwise here; write both ends as the coordinate does, and if the range crosses its \
             ends, {ACROSS_THE_ENDS}",
            *cell as f32
        ))
    }
}

/// What to do about a range that runs off one end of a circle and comes back at the other.
pub const ACROSS_THE_ENDS: &str =
    "select the part on each side by itself, or keep both with a mask in `where`";
