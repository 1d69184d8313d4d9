//! `coordinate` and `size`, which make cells of what an append changes, and coordinates as distances.

use std::sync::Arc;

use halocline_core::{
    Action, Attrs, Coord, CoordValues, DType, Function, Gather, Result, Table, error,
};
use halocline_formats::{
    Scale, Sense, counts_time, dates, is_time, measurable, nanoseconds_to, positions, time_step,
};

use super::{Lowering, regrid::Axis};
use crate::{
    graph::check_listed,
    labels::{Described, numbers},
    types::Weak,
    value::Value,
};

impl Lowering<'_> {
    pub(super) fn size(&mut self, value: &Value, dim: &str) -> Result<Value> {
        let len = Weak::Integer(value.len(dim)?.into());
        let result = self.regrid(value, Vec::new(), Described::default())?;
        let operator = result.frame(&mut self.graph).number(len, DType::Int64)?;
        Ok(result.with(&self.graph, operator))
    }

    pub(super) fn coordinate(&mut self, value: &Value, name: &str) -> Result<Value> {
        let (whole, part) = match name.rsplit_once('.') {
            Some((whole, part)) if value.labels.coord(name).is_none() => (whole, Some(part)),
            _ => (name, None),
        };
        let coord = match value.labels.coord(whole) {
            Some(coord) => coord,
            None => counting(whole, value.len(whole)?)?,
        };
        let ([dim], CoordValues::Numbers(dtype, cells)) = (&coord.dims[..], &coord.values) else {
            return Err(error!(Invalid, "{whole:?} must be numbers or times along one dimension"));
        };
        let (dtype, cells, attrs) = match part {
            Some(part) => (DType::Int64, date_part(&coord, part)?.into(), Attrs::new()),
            None if time_step(&coord)?.is_some() => {
                let mut attrs = Attrs::new();
                if is_time(&coord.attrs) {
                    attrs.insert("units".into(), "nanoseconds since 1970-01-01".into());
                    attrs.extend(
                        coord.attrs.get("calendar").map(|it| ("calendar".into(), it.clone())),
                    );
                } else {
                    attrs.insert("units".into(), "nanoseconds".into());
                    attrs.insert("dtype".into(), "timedelta64[ns]".into());
                }
                (DType::Float64, float_bytes(since_epoch(&coord)?), attrs)
            }
            None => (*dtype, cells.clone(), coord.attrs.clone()),
        };
        let mut labels = value.labels.clone();
        labels.attrs = Arc::new(attrs);
        value.dims().iter().filter(|other| *other != dim).for_each(|it| labels.drop_along(it));
        let axis = Axis::of(&value.schema, value.schema.axis(dim)?);
        let result = self.regrid(value, vec![axis], labels)?;
        let operator = result.frame(&mut self.graph).line(0, cells, dtype)?;
        Ok(result.with(&self.graph, operator))
    }

    /// Cells that are times, as [`since_epoch`] measures a coordinate. Others stay as they are.
    pub(super) fn positions(&mut self, value: Value) -> Result<Value> {
        let (scale, mut frame) = (value.labels.scale(), value.frame(&mut self.graph));
        let operator = match (scale.sense(), frame.graph.operators[value.operator].action.clone()) {
            (Sense::Quantity, _) => return Ok(value),
            (
                Sense::Digits,
                Action::Gather(Gather { table: Table::Constant(all, cells), indices }),
            ) => {
                let digits = scale.with_values(CoordValues::Numbers(value.schema.dtype, cells));
                let table = Table::Constant(all, float_bytes(since_epoch(&digits)?));
                frame.add(Action::Gather(Gather { table, indices }), &[], DType::Float64)?
            }
            (Sense::Digits, _) => {
                return Err(error!(
                    Invalid,
                    "computed dates that are written as digits cannot be measured; give them as a \
                     DataArray, or give the coordinate units like \"days since 2000-01-01\""
                ));
            }
            (Sense::Duration | Sense::Date, _) => {
                let origin = scale.with_values(CoordValues::Numbers(DType::Int8, vec![0].into()));
                let (origin, step) = (since_epoch(&origin)?[0], scale.step().unwrap_or(1) as f64);
                let mut cells = frame.cast(value.operator, DType::Float64)?;
                for (function, number) in [(Function::Multiply, step), (Function::Add, origin)] {
                    let number = frame.number(Weak::Float(number), DType::Float64)?;
                    cells = frame.map(function, &[cells, number])?;
                }
                cells
            }
        };
        Ok(value.with(&self.graph, operator))
    }
}

fn date_part(coord: &Coord, part: &str) -> Result<Vec<u8>> {
    let mut cells = Vec::new();
    for date in dates(coord)? {
        cells.extend(i64::to_le_bytes(match part {
            "year" => date.year,
            "quarter" => (date.month + 2) / 3,
            "month" => date.month,
            "day" => date.day,
            "dayofyear" => date.dayofyear,
            "hour" => date.hour,
            "days_in_month" => date.days_in_month,
            _ => {
                return Err(error!(
                    Invalid,
                    "a date has no {part:?}; it has year, quarter, month, day, dayofyear, hour and \
                     days_in_month"
                ));
            }
        }));
    }
    Ok(cells)
}

pub fn float_bytes(cells: impl IntoIterator<Item = f64>) -> bytes::Bytes {
    cells.into_iter().flat_map(f64::to_le_bytes).collect()
}

/// A dimension's coordinate, with these values and no attributes.
pub fn index(dim: &str, dtype: DType, cells: bytes::Bytes) -> Coord {
    let values = CoordValues::Numbers(dtype, cells);
    Coord { name: dim.into(), dims: vec![dim.into()], values, attrs: Attrs::new() }
}

fn counting(dim: &str, len: u64) -> Result<Coord> {
    check_listed(len)?;
    Ok(index(dim, DType::Int64, (0..len).flat_map(u64::to_le_bytes).collect()))
}

/// A dimension's coordinate, or else its indices.
pub fn index_of(value: &Value, dim: &str) -> Result<Coord> {
    let len = value.len(dim)?;
    value.labels.index(dim).map_or_else(|| counting(dim, len), Ok)
}

/// The numbers of labels that the scale of `like` has [admitted](Scale::admit), such that differences
/// are distances. Times are in nanoseconds from the first of `like`, and a missing one is NaN.
pub fn measured(coord: &Coord, like: &Coord) -> Result<Vec<f64>> {
    let measure = || {
        let is_converted = counts_time(like) && coord.attrs.get("units") != like.attrs.get("units");
        match time_step(like)? {
            None if is_converted => Scale::of(&like.attrs).count(coord),
            None => Ok(numbers(&measurable(coord)?)?.map(Weak::float).collect()),
            Some(_) => {
                let lengths = nanoseconds_to(coord, like, positions(like, like)?[0].0)?;
                Ok(lengths.into_iter().map(|it| it.map_or(f64::NAN, |it| it as f64)).collect())
            }
        }
    };
    measure().map_err(|cause: halocline_core::Error| {
        error!(Invalid, "cannot measure along {:?}: {cause}", like.name)
    })
}

/// A coordinate's numbers as xarray fits them. Times are in nanoseconds, and dates from 1970.
pub fn since_epoch(coord: &Coord) -> Result<Vec<f64>> {
    let mut epoch = Coord { attrs: coord.attrs.clone(), ..counting(&coord.name, 1)? };
    if is_time(&coord.attrs) {
        epoch.attrs.insert("units".into(), "days since 1970-01-01".into());
    }
    measured(coord, &epoch)
}
