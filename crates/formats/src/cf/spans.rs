//! Labels with the uncertainty that their floats leave, so that a rounded one is known again.

use halocline_core::{Coord, CoordValues, DType, Result};
use serde::{Deserialize, Serialize};

use super::{
    Position, counts, is_alike,
    join::time_units,
    positions,
    time::{MICROSECOND, SECOND},
    without_gaps,
};

/// Counts of minutes or more are read to the nearest microsecond, which is this many nanoseconds.
const READING: f64 = 1e3;

/// Where a label lies, and how far from there the value that it was rounded from may lie.
#[derive(Clone, Copy)]
pub struct Span {
    pub position: Position,
    slack: f64,
    time: Option<Written>,
}

/// The low bits of a time's origin, its unit, and the digits of its float.
type Form = (i64, i64, Option<u32>);

/// How a time was written. Two that were written differently have each been rounded in their own way.
#[derive(Clone, Copy)]
struct Written {
    form: Form,
    /// The most nanoseconds by which writing and reading can have moved it.
    error: f64,
    /// Whether its coordinate may have been rounded to microseconds.
    is_coarse: bool,
}

impl Span {
    /// Whether both may stand for one value. Two different floats of one type and unit never do.
    pub fn meets(self, other: Self) -> bool {
        let distance = self.distance(other);
        let is_rewritten = |(a, b): (Written, Written)| {
            let is_cut = (a.is_coarse || b.is_coarse) && distance < READING;
            // Two floats that are a whole place apart are neighbours.
            let are_single = [a, b].iter().all(|it| it.form.2 == Some(f32::MANTISSA_DIGITS));
            let most = a.error + b.error - if are_single { 2.0 * READING } else { 0.0 };
            a.form != b.form && (is_cut || distance <= most)
        };
        distance == 0.0
            || distance < self.slack.max(other.slack)
            || self.time.zip(other.time).is_some_and(is_rewritten)
    }

    fn distance(self, other: Self) -> f64 {
        let ((whole, part), (other_whole, other_part)) = (self.position, other.position);
        (whole.saturating_sub(other_whole) as f64 + (part - other_part)).abs()
    }
}

/// A coordinate's labels, on the scale of [`positions`].
pub fn spans(coord: &Coord, like: &Coord) -> Result<Vec<Span>> {
    // Writers calculate in float64, so they round one of those several times.
    let (digits, roundings) = match coord.values {
        CoordValues::Numbers(DType::Float32, _) => (Some(f32::MANTISSA_DIGITS), 1.0),
        CoordValues::Numbers(DType::Float64, _) => (Some(f64::MANTISSA_DIGITS), 4.0),
        _ => (None, 0.0),
    };
    let (units, positions) = (time_units(coord).ok(), positions(coord, like)?);
    let step = units.map_or(1, |units| units.step);
    let reading = if digits.is_some() && step > SECOND { READING } else { 0.0 };
    let is_coarse = (step == MICROSECOND || digits.is_some() && step > MICROSECOND)
        && positions.iter().all(|(instant, _)| instant % MICROSECOND == 0);
    let span = |(position, (whole, part)): (Position, Position)| {
        // The power of two that the count's magnitude starts with.
        let power = f64::from_bits((whole as f64 + part).to_bits() & f64::INFINITY.to_bits());
        let half_place = digits.map_or(0.0, |it| power / 2f64.powi(it as i32) * step as f64);
        let error = roundings * half_place + reading / 2.0;
        let time = units.map(|units| {
            // Two calendars give one origin different numbers.
            let shift = position.0.wrapping_sub(units.instant(whole, part));
            let form = (units.origin.wrapping_add(shift) as i64, step as i64, digits);
            Written { form, error, is_coarse }
        });
        Span { position, slack: half_place + reading, time }
    };
    Ok(positions.into_iter().zip(counts(coord)?.into_iter().flatten()).map(span).collect())
}

/// The first of `new` that meets one of `old`.
pub fn first_repeat(mut old: Vec<Span>, new: &[Span]) -> Option<usize> {
    old.sort_by(|a, b| a.position.partial_cmp(&b.position).expect("no position is missing"));
    new.iter().position(|&span| {
        let next = old.partition_point(|it| it.position < span.position);
        old[next.saturating_sub(1)..old.len().min(next + 1)].iter().any(|it| it.meets(span))
    })
}

/// Whether two coordinates hold the same times, though one may have lost their nanoseconds.
pub fn same_but_for_nanoseconds(a: &Coord, b: &Coord) -> bool {
    let (Ok(own), Ok(other)) = (spans(a, a), spans(b, a)) else { return false };
    let is_same =
        |(a, b): (&Span, Span)| a.time.is_some() && a.meets(b) && a.distance(b) < 2.0 * READING;
    own.len() == other.len() && own.iter().zip(other).all(is_same)
}

/// Whether two coordinates have the same type and units.
pub fn is_written_alike(a: &Coord, b: &Coord) -> bool {
    let types = (&a.values, &b.values);
    matches!(types, (CoordValues::Numbers(a, _), CoordValues::Numbers(b, _)) if a == b)
        && is_alike(a, b)
}

/// The times of a coordinate that came as floats. Once they are joined to others, their type and
/// units may no longer show how they were rounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rounding {
    /// The first and the last, in seconds of the calendar.
    first: i64,
    last: i64,
    /// The most nanoseconds by which one was moved.
    error: u64,
    /// How they were written. If they differ in that, it is like no form.
    form: Form,
}

impl Rounding {
    /// That of a part of the coordinate `like`, if it has any.
    pub fn of(part: &Coord, like: &Coord) -> Option<Self> {
        let CoordValues::Numbers(DType::Float32 | DType::Float64, _) = part.values else {
            return None;
        };
        let one = |span: Span| {
            let second = i64::try_from(span.position.0 / SECOND).ok()?;
            let Written { form, error, .. } = span.time?;
            Some(Self { first: second, last: second, error: error.ceil() as u64, form })
        };
        spans(&without_gaps(part).ok()?, like).ok()?.into_iter().filter_map(one).reduce(Self::and)
    }

    /// The most milliseconds by which one time was moved.
    pub fn millis(self) -> u64 {
        self.error.div_ceil(1_000_000)
    }

    /// One that covers both.
    pub fn and(self, other: Self) -> Self {
        let (first, last) = (self.first.min(other.first), self.last.max(other.last));
        let form = if self.form == other.form { self.form } else { (0, 0, self.form.2) };
        Self { first, last, error: self.error.max(other.error), form }
    }

    /// Gives a label the uncertainty that it came with.
    pub fn widen(self, span: &mut Span) {
        let seconds = i128::from(self.first)..=i128::from(self.last);
        if let Some(time) = &mut span.time
            && seconds.contains(&(span.position.0 / SECOND))
        {
            (time.form, time.error) = (self.form, time.error.max(self.error as f64));
        }
    }
}
