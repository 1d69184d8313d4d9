//! Labels for arrays, and random plans that need them or read several arrays.

use fastrand::Rng;
use halocline_catalog::Version;
use halocline_core::{Coord, CoordValues, DType};
use halocline_reference::{Array, Calendar, Coordinate, Sources};
use serde_json::Value;

use crate::{Client, arrays, workload::NAMES};

/// The hours between two dates, so that a few dozen span a year.
const STEP: f64 = 240.0;

/// Gives `time` dates and `y` uneven numbers. All arrays get the same, so that they can be combined.
pub fn labelled(mut array: Array) -> Array {
    for (dim, &len) in array.dims.iter().zip(&array.shape).filter(|(dim, _)| *dim != "x") {
        let calendar = (dim == "time").then_some(Calendar::Standard);
        let label = |x: u64| if calendar.is_some() { STEP * x as f64 } else { (x * x) as f64 };
        let values = (0..len).map(label).collect();
        array.coords.insert(dim.clone(), Coordinate { values, calendar });
    }
    array
}

/// Gives an array that has grown the labels that it had, and more for its new cells.
pub fn relabelled(mut after: Array, before: &Array) -> Array {
    after.coords = before.coords.clone();
    for (dim, &len) in after.dims.iter().zip(&after.shape) {
        let Some(Coordinate { values, .. }) = after.coords.get_mut(dim) else { continue };
        (values.len()..len as usize).for_each(|x| values.push(values[x - 1] + STEP));
    }
    after
}

pub fn coords(array: &Array) -> Vec<Coord> {
    let coords = array.coords.iter().map(|(dim, coordinate)| {
        let bytes = coordinate.values.iter().flat_map(|value| value.to_le_bytes()).collect();
        let values = CoordValues::Numbers(DType::Float64, bytes);
        Coord { name: dim.clone(), dims: vec![dim.clone()], values, attrs: coordinate.attrs() }
    });
    coords.collect()
}

/// Steps, and the versions that they open.
pub struct Plan {
    pub steps: Value,
    pub others: Vec<Version>,
}

impl Client<'_> {
    /// The cells that these versions must have.
    pub(crate) fn sources(&self, versions: &[Version]) -> Sources {
        let cells = |version| Array::clone(&self.ledger.borrow().expected(version));
        versions.iter().map(|version| (version.name.clone(), cells(version))).collect()
    }

    /// A plain chain, or a plan over every operation that may open the other names.
    pub(crate) async fn draw_plan(&self, rng: &mut Rng, source: &Version) -> Plan {
        let cells = self.ledger.borrow().expected(source);
        if rng.u8(..3) == 0 && !cells.dims.is_empty() {
            return Plan { steps: arrays::steps(rng, &cells), others: Vec::new() };
        }
        let mut others = Vec::new();
        for name in NAMES.into_iter().filter(|name| *name != source.name) {
            others.extend(self.open(name).await);
        }
        let operations = rng.usize(1..=5);
        let steps = (self.draw)(rng, &cells, &self.sources(&others), operations).steps;
        let opened = steps.as_array().expect("steps are a list");
        others.retain(|other| opened.iter().any(|step| step["source"] == other.name));
        Plan { steps, others }
    }
}
