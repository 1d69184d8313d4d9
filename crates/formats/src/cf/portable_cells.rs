//! Cells that are dates, written so that other programs find the dates in them that Halocline does.

use halocline_core::{Attrs, Coord, CoordValues, DType, Labels, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    Scale, Sense, TimeUnits, Timeline, is_time,
    portable::{Encoding, SINCE, portable, respell},
    text,
};
use crate::numbers::{cast, cells};

/// The origin of some cells' units, as a coordinate.
fn origin(attrs: &Attrs) -> Coord {
    Scale::of(attrs).with_values(CoordValues::Numbers(DType::Int8, vec![0].into()))
}

/// Gives the units of cells a spelling that every reader takes alike. If there is none, as for weeks,
/// it keeps xarray from decoding them.
pub fn respell_cells(attrs: &mut Attrs) {
    let Ok(own) = Timeline::read(&origin(attrs)) else { return };
    let (plain, is_shielded) =
        (portable(origin(attrs)), text(attrs, "units").is_some_and(|it| it.contains(SINCE[1])));
    let counts_alike = Timeline::read(&plain).is_ok_and(|it| same(it.units, own.units));
    if counts_alike {
        attrs.extend(plain.attrs);
    }
    if is_shielded || !counts_alike {
        shield_cells(attrs);
    }
}

fn same(a: TimeUnits, b: TimeUnits) -> bool {
    (a.step, a.origin) == (b.step, b.origin)
}

/// Whether xarray would decode such cells with cftime, and so show a missing one as the origin.
pub fn hides_missing_cells(attrs: &Attrs, dtype: DType) -> bool {
    let timeline = Timeline::read(&origin(attrs));
    dtype.is_float() && timeline.is_ok_and(|it| !Encoding::new(&it, it.units).is_for_pandas)
}

/// Keeps xarray from decoding some cells, so that it shows numbers.
pub fn shield_cells(attrs: &mut Attrs) {
    respell(attrs, SINCE[0], SINCE[1]);
}

/// The same for cells that nobody has read, if a missing one would be hidden.
pub fn shield_unread_cells(attrs: &mut Attrs, dtype: DType) {
    if hides_missing_cells(attrs, dtype) {
        shield_cells(attrs);
    }
}

/// Gives bounds the units and calendar of their `owner`, as CF does, where they lack their own.
/// Bounds of dates count from its origin even if they say only `days`, as some models write.
pub fn inherit_units(bounds: &mut Attrs, owner: &Attrs) {
    if let Some(due) = text(owner, "units").filter(|_| is_time(owner) && !is_time(bounds)) {
        let (unit, origin) = due.trim().split_once(char::is_whitespace).unwrap_or_default();
        let step = |unit: &str| Some(TimeUnits::elapsed(unit.trim())?.step);
        let own = text(bounds, "units").filter(|it| step(it).is_some() && step(it) != step(unit));
        let units = own.map_or(due.into(), |own| format!("{} {origin}", own.trim()));
        // It marks durations for xarray.
        bounds.shift_remove("dtype");
        bounds.insert("units".into(), units.into());
    }
    for (name, value) in owner.iter().filter(|it| ["units", "calendar"].contains(&&**it.0)) {
        bounds.entry(name).or_insert_with(|| value.clone());
    }
}

/// Whether the variable `name` holds a coordinate's bounds.
pub fn has_bounds(coord: &Coord, name: &str) -> bool {
    ["bounds", "climatology"].iter().any(|it| text(&coord.attrs, it) == Some(name))
}

/// Does [`inherit_units`] if the variable `name` holds the bounds of dates among its own labels, and
/// gives those dates. An earlier release may have stored such bounds as plain `days`.
pub fn date_bounds<'a>(name: &str, labels: &'a mut Labels) -> Option<&'a Coord> {
    let owner = labels.coords.iter().find(|it| has_bounds(it, name) && is_time(&it.attrs))?;
    if !is_time(&labels.attrs) {
        inherit_units(&mut labels.attrs, &owner.attrs);
    }
    Some(owner)
}

/// The conversion of bounds to the units that their coordinate is given, as CF requires.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recount {
    from: (Scale, DType),
    to: Scale,
}

impl Recount {
    /// That of an export of the variable `name`, if it holds bounds in other units. Its labels get the new ones.
    pub fn new(name: &str, dtype: DType, labels: &mut Labels) -> Option<Self> {
        let due = portable(date_bounds(name, labels)?.clone()).attrs;
        let recount = Self { from: (Scale::of(&labels.attrs), dtype), to: Scale::of(&due) };
        recount.from.0.step().and(recount.to.step())?;
        recount.from.0.check_same_times(&recount.to).err()?;
        Scale::forget_time(&mut labels.attrs);
        labels.attrs.extend(origin(&due).attrs);
        Some(recount)
    }

    /// That of bounds which are dates in other units or another type than stored ones. Their `attrs`
    /// get those units.
    pub fn onto((to, due): (&Scale, DType), dtype: DType, attrs: &mut Attrs) -> Option<Self> {
        let from = Scale::of(attrs);
        [&from, to].iter().all(|it| it.sense() == Sense::Date).then_some(())?;
        from.step().and(to.step())?;
        (dtype != due || from.check_same_times(to).is_err()).then_some(())?;
        to.count(&origin(attrs)).ok()?;
        to.mark(attrs);
        Some(Self { from: (from, dtype), to: to.clone() })
    }

    /// Some of its cells in this type, unless that would change them.
    pub fn apply_as(&self, dtype: DType, bytes: &[u8]) -> Result<Vec<u8>> {
        let wide = self.apply(bytes)?;
        let narrow = cast(wide.clone(), DType::Float64, dtype);
        let back = cast(narrow.clone(), dtype, DType::Float64);
        let most = if dtype.is_float() { f64::MAX } else { 2_f64.powi(53) };
        let is_kept = |(a, b): (f64, f64)| a == b && a.abs() < most || a.is_nan() && b.is_nan();
        ensure!(
            cells(&wide).zip(cells(&back)).all(is_kept),
            Invalid,
            "the stored bounds are {dtype}, which cannot hold these exactly in their units"
        );
        Ok(narrow)
    }

    /// Some of its cells, as float64.
    pub fn apply(&self, cells: &[u8]) -> Result<Vec<u8>> {
        let times =
            self.from.0.with_values(CoordValues::Numbers(self.from.1, cells.to_vec().into()));
        Ok(self.to.count(&times)?.into_iter().flat_map(f64::to_le_bytes).collect())
    }
}
