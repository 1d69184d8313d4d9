//! Cells grouped by a part of their dates, as in `time.month`, by period, as in `time.MS`, or
//! by a coordinate's numbers.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Attrs, Coord, CoordValues, DType, Index, Result, ensure, error};
use halocline_formats::{DateParts, Frequency, Scale, dates, is_time, label, positions};

use crate::{labels::numbers, value::Value};

/// In the order of the alphabet, as xarray has them.
const SEASONS: [&str; 4] = ["DJF", "JJA", "MAM", "SON"];

/// In nanoseconds.
const HOUR: i128 = 3_600_000_000_000;

/// The group of each cell along one dimension.
pub struct Groups {
    /// The name of the groups' dimension: the part of the date, or for periods the coordinate's.
    pub name: String,
    /// The dimension that is grouped, and its axis.
    pub dim: String,
    pub axis: usize,
    /// Each cell's label, or for seasons its place among them.
    keys: Vec<i64>,
    /// What the keys mean. For periods, it makes them dates.
    attrs: Attrs,
    /// The label of each result, in ascending order. A period has one even if it has no cells.
    labels: Vec<i64>,
}

/// What comes after the dot.
enum Rule {
    Part(fn(&DateParts) -> i64),
    Period(Frequency),
}

impl Groups {
    pub fn new(value: &Value, by: &str) -> Result<Self> {
        let refuse = |why: &str| error!(Invalid, "cannot group by {by:?}: {why}");
        if let Some(coord) = value.labels.coord(by).filter(|it| !is_time(&it.attrs)) {
            return Self::of_labels(value, &coord).map_err(|cause| refuse(&cause.message));
        }
        let (coord, part) = by.rsplit_once('.').unwrap_or((by, ""));
        let rule = match part {
            "year" => Rule::Part(|date| date.year),
            "season" => Rule::Part(|date| [0, 2, 1, 3][date.month as usize % 12 / 3]),
            "quarter" => Rule::Part(|date| (date.month + 2) / 3),
            "month" => Rule::Part(|date| date.month),
            "dayofyear" => Rule::Part(|date| date.dayofyear),
            "day" => Rule::Part(|date| date.day),
            "hour" => Rule::Part(|date| date.hour),
            _ => Rule::Period(Frequency::parse(part).ok_or_else(|| {
                refuse(
                    "give a time coordinate and one of year, season, quarter, month, dayofyear, \
                     day and hour, as in \"time.month\", or a period such as YS, QS-DEC, 3MS, YE, \
                     QE, ME, W, 7D or 6h",
                )
            })?),
        };
        let name = if matches!(rule, Rule::Period(_)) { coord } else { part };
        let coord =
            value.labels.coord(coord).ok_or_else(|| refuse("there is no such coordinate"))?;
        let [dim] = &coord.dims[..] else {
            return Err(refuse("the coordinate must have one dimension"));
        };
        if dim != name && value.schema.axis(name).is_ok() {
            return Err(refuse(&format!("the array already has a dimension {name:?}")));
        }
        let (keys, labels, attrs) = match rule {
            Rule::Part(key) => {
                let dates = dates(&coord).map_err(|cause| refuse(&cause.message))?;
                let keys: Vec<_> = dates.iter().map(key).collect();
                let labels = distinct(&keys);
                (keys, labels, Attrs::new())
            }
            Rule::Period(frequency) => {
                let periods = frequency.periods(&coord).map_err(|cause| refuse(&cause.message))?;
                (periods.of_dates, periods.labels, periods.attrs)
            }
        };
        let axis = value.schema.axis(dim)?;
        Ok(Self { name: name.into(), dim: dim.clone(), axis, keys, attrs, labels })
    }

    /// A group for each of a coordinate's whole numbers.
    fn of_labels(value: &Value, coord: &Coord) -> Result<Self> {
        let keys = numbers(coord)?.map(|key| key.whole()?.try_into().ok());
        let ([dim], Some(keys)) = (&coord.dims[..], keys.collect::<Option<Vec<_>>>()) else {
            return Err(error!(Invalid, "it must be whole numbers along one dimension; use bins"));
        };
        let (name, axis, labels) = (coord.name.clone(), value.schema.axis(dim)?, distinct(&keys));
        let is_free = name != "season" && (name == *dim || value.schema.axis(&name).is_err());
        ensure!(is_free, Invalid, "that name is taken; rename the coordinate");
        let mut attrs = Attrs::new();
        Scale::of(&coord.attrs).mark(&mut attrs);
        Ok(Self { name, dim: dim.clone(), axis, keys, attrs, labels })
    }

    /// Each cell's group. Only the groups that have cells are numbered, in ascending order.
    pub fn numbered(&self) -> Vec<u32> {
        let occupied = distinct(&self.keys);
        self.keys.iter().map(|key| occupied.partition_point(|own| own < key) as u32).collect()
    }

    /// For each result, the [number](Self::numbered) of its group, or `None` for an empty period.
    pub fn results(&self) -> Vec<Option<u64>> {
        let occupied = distinct(&self.keys);
        self.labels.iter().map(|label| Some(occupied.binary_search(label).ok()? as u64)).collect()
    }

    /// Each cell's place among the results.
    pub fn places(&self) -> Vec<u32> {
        self.keys.iter().map(|key| self.labels.partition_point(|own| own < key) as u32).collect()
    }

    /// The coordinate of the results.
    pub fn of_results(&self) -> Coord {
        self.coord(&self.name, &self.labels)
    }

    /// The coordinate that gives each cell's group.
    pub fn of_cells(&self) -> Coord {
        self.coord(&self.dim, &self.keys)
    }

    /// For each cell, whether a scan enters another group there.
    pub fn starts(&self, reverse: bool) -> Result<Vec<u8>> {
        let mut seen = BTreeSet::new();
        for run in self.keys.chunk_by(i64::eq) {
            ensure!(
                seen.insert(run[0]),
                Invalid,
                "a running total by {0} needs each {0} to be one run of cells, and {1} comes back",
                if self.is_by_period() { "period" } else { &self.name },
                self.label(run[0])
            );
        }
        let mut starts: Vec<_> =
            self.keys.windows(2).map(|two| u8::from(two[0] != two[1])).collect();
        starts.insert(if reverse { starts.len() } else { 0 }, 0);
        Ok(starts)
    }

    /// Takes each cell of `grouped` to its group's place in `table`.
    pub fn lookup(&self, grouped: &Value, table: &Value) -> Result<Index> {
        let name = &self.name;
        let coord = table.labels.index(name).ok_or_else(|| {
            error!(Invalid, "the other array needs a dimension {name:?}, with a coordinate")
        })?;
        let keys: Vec<_> = match &coord.values {
            CoordValues::Text(names) if self.is_by_season() => {
                let key = |name: &String| Some(SEASONS.iter().position(|own| own == name)? as i128);
                names.iter().map(key).collect()
            }
            _ if self.is_by_period() => {
                let origin = self.coord(name, &[0]);
                let start = positions(&origin, &origin)?[0].0;
                let since = positions(&coord, &origin)?.into_iter().map(|(at, _)| at - start);
                since.map(|since| (since % HOUR == 0).then_some(since / HOUR)).collect()
            }
            _ => numbers(&coord)?.map(|key| key.whole().filter(|_| !self.is_by_season())).collect(),
        };
        let mut places = BTreeMap::new();
        for (key, place) in
            keys.into_iter().zip(table.schema.region.0[table.schema.axis(name)?].clone())
        {
            let is_new = key.is_none_or(|key| places.insert(key, place).is_none());
            ensure!(is_new, Invalid, "the other array's coordinate {name:?} repeats a label");
        }
        let place = |&key: &i64| {
            let lacks = || error!(Invalid, "the other array has no {name} {}", self.label(key));
            places.get(&key.into()).copied().ok_or_else(lacks)
        };
        let places = self.keys.iter().map(place).collect::<Result<_>>()?;
        let start = grouped.schema.region.0[self.axis].start;
        Ok(Index::Lookup { axis: self.axis, start, places })
    }

    fn label(&self, key: i64) -> String {
        if self.is_by_season() {
            return SEASONS[key as usize].into();
        }
        label(&self.coord(&self.name, &[key]), 0).unwrap_or(key.to_string())
    }

    fn is_by_season(&self) -> bool {
        self.name == "season" && !self.is_by_period()
    }

    fn is_by_period(&self) -> bool {
        is_time(&self.attrs)
    }

    fn coord(&self, dim: &str, keys: &[i64]) -> Coord {
        let values = if self.is_by_season() {
            CoordValues::Text(keys.iter().map(|&key| self.label(key)).collect())
        } else {
            CoordValues::Numbers(
                DType::Int64,
                keys.iter().flat_map(|key| key.to_le_bytes()).collect(),
            )
        };
        Coord { name: self.name.clone(), dims: vec![dim.into()], values, attrs: self.attrs.clone() }
    }
}

fn distinct(keys: &[i64]) -> Vec<i64> {
    BTreeSet::from_iter(keys.iter().copied()).into_iter().collect()
}
