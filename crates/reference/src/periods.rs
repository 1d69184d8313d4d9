//! Consecutive periods, such as `MS` or `5D`, found by counting off days and months.

use crate::{Calendar, Error, Result};

const MONTHS: &str = "JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC";
/// From the first day of 2000.
const WEEKDAYS: &str = "SAT SUN MON TUE WED THU FRI";

/// The hours that label some periods.
pub(crate) struct Periods {
    /// The period of each hour.
    pub of_hours: Vec<f64>,
    /// Every period from the earliest of those to the latest.
    pub all: Vec<f64>,
}

/// The periods that some hours are in. None may begin before 2000.
pub(crate) fn labels(calendar: Calendar, frequency: &str, hours: &[f64]) -> Result<Periods> {
    let unknown = || Error::Invalid(format!("a date has no {frequency}"));
    let rest = frequency.trim_start_matches(|it: char| it.is_ascii_digit());
    let count = frequency.strip_suffix(rest).and_then(|it| it.parse().ok()).unwrap_or(1);
    let (name, month) = rest.split_once('-').map_or((rest, None), |(a, b)| (a, Some(b)));
    if frequency.starts_with(name) && name == "W" && calendar == Calendar::Standard {
        let day = WEEKDAYS.split(' ').position(|it| it == month.unwrap_or("SUN"));
        return Ok(weeks(day.ok_or_else(unknown)? as u64, hours));
    }
    let is_end = name.ends_with('E');
    if count == 0 || is_end && count > 1 || month.is_some() && !name.starts_with(['Q', 'Y']) {
        return Err(unknown());
    }
    let month = month.unwrap_or(if is_end { "DEC" } else { "JAN" });
    let anchor = MONTHS.split(' ').position(|it| it == month).ok_or_else(unknown)?;
    let months = |unit: usize| {
        let mut hour = 0;
        let starts = (0..).map(|n: u64| {
            let start = hour;
            hour += 24 * calendar.days_in(2000 + n / 12, n % 12 + 1);
            start
        });
        starts.skip((anchor + usize::from(is_end)) % unit).step_by(unit).take(1 << 14).collect()
    };
    let first = hours.iter().fold(f64::INFINITY, |a, &b| a.min(b)) as u64;
    let last = hours.iter().fold(0.0, |a: f64, &b| a.max(b)) as u64;
    let units: Vec<u64> = match name {
        "h" => (first / 24 * 24..=last).collect(),
        "D" => (first / 24 * 24..=last).step_by(24).collect(),
        "MS" | "ME" => months(1),
        "QS" | "QE" => months(3),
        "YS" | "YE" => months(12),
        _ => return Err(unknown()),
    };
    let earliest = if name == "h" { Some(0) } else { units.iter().rposition(|&it| it <= first) };
    let starts = Vec::from_iter(units[earliest.ok_or_else(unknown)?..].iter().step_by(count));
    let label = |&hour: &f64| {
        let next = starts.partition_point(|&&it| it as f64 <= hour);
        (if is_end { starts[next] - 24 } else { *starts[next - 1] }) as f64
    };
    let begun = starts.iter().filter(|&&&start| start <= last);
    let all = begun.map(|&&start| label(&(start as f64)));
    let earliest = label(&(first as f64));
    let all = all.filter(|&label| label >= earliest).collect();
    Ok(Periods { of_hours: hours.iter().map(label).collect(), all })
}

fn weeks(last_day: u64, hours: &[f64]) -> Periods {
    let end = |&hour: &f64| (hour as u64 / 24..).find(|day| day % 7 == last_day);
    let ends = Vec::from_iter(hours.iter().filter_map(end));
    let all = (ends.iter().copied().min().unwrap_or(1)..=ends.iter().copied().max().unwrap_or(0))
        .step_by(7);
    let label = |day: u64| 24.0 * day as f64;
    Periods { all: all.map(label).collect(), of_hours: ends.into_iter().map(label).collect() }
}
