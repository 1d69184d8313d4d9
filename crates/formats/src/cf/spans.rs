//! Labels with the uncertainty that their floats leave, so that a rounded one is known again.

use halocline_core::{Coord, CoordValues, DType, Result};

use super::{Position, counts, join::time_units, positions, time::SECOND};

/// Counts of minutes or more are read to the nearest microsecond, which is this many nanoseconds.
const READING: f64 = 1e3;

/// Where a label lies, and how far from there the value that it was rounded from may lie.
#[derive(Clone, Copy)]
pub struct Span {
    pub position: Position,
    slack: f64,
}

impl Span {
    /// Whether both may stand for one value. Two different floats of one type and unit never do.
    pub fn meets(self, other: Self) -> bool {
        let ((whole, part), (other_whole, other_part)) = (self.position, other.position);
        let distance = (whole.saturating_sub(other_whole) as f64 + (part - other_part)).abs();
        distance == 0.0 || distance < self.slack.max(other.slack)
    }
}

/// A coordinate's labels, on the scale of [`positions`].
pub fn spans(coord: &Coord, like: &Coord) -> Result<Vec<Span>> {
    let digits = match coord.values {
        CoordValues::Numbers(DType::Float32, _) => Some(f32::MANTISSA_DIGITS),
        CoordValues::Numbers(DType::Float64, _) => Some(f64::MANTISSA_DIGITS),
        _ => None,
    };
    let step = time_units(coord).map_or(1, |units| units.step);
    let slack = |(whole, part): Position| {
        let Some(digits) = digits else { return 0.0 };
        // The power of two that the count's magnitude starts with.
        let power = f64::from_bits((whole as f64 + part).to_bits() & f64::INFINITY.to_bits());
        let half_place = power / 2f64.powi(digits as i32) * step as f64;
        half_place + if step > SECOND { READING } else { 0.0 }
    };
    let slacks = counts(coord)?.into_iter().map(|count| count.map_or(0.0, slack));
    let positions = positions(coord, like)?.into_iter();
    Ok(positions.zip(slacks).map(|(position, slack)| Span { position, slack }).collect())
}

/// The first of `new` that meets one of `old`.
pub fn first_repeat(mut old: Vec<Span>, new: &[Span]) -> Option<usize> {
    old.sort_by(|a, b| a.position.partial_cmp(&b.position).expect("no position is missing"));
    new.iter().position(|&span| {
        let next = old.partition_point(|it| it.position < span.position);
        old[next.saturating_sub(1)..old.len().min(next + 1)].iter().any(|it| it.meets(span))
    })
}
