//! The records that guard an array's appends, for an output that replaces that array.
//!
//! They name dimensions and coordinates, and some depend on the order of the steps. So a [`Trail`]
//! follows the source through the plan.

use std::collections::{BTreeMap, btree_map::Entry};

use halocline_core::{Attrs, Key, Keys, Result, Step};
use halocline_formats::{Fate, Fates, LaterMeanings, Order};

use crate::{Source, labels::Described, lower::used_by, value::Value};

/// The length of each dimension of a step's result.
pub type Sizes = BTreeMap<String, u64>;

/// What has become of a source in one step's result.
#[derive(Clone)]
struct Trail {
    fates: Fates,
    /// The present name of each of the source's coordinates.
    coords: BTreeMap<String, String>,
}

impl Trail {
    /// The trail in the last result, if that has anything of the source. `sizes` has an entry for each
    /// step, and the plan begins with the source if it `is_first`.
    fn follow(source: &Source, is_first: bool, steps: &[Step], sizes: &[Sizes]) -> Option<Self> {
        let names = source.labels.iter().flat_map(|it| &it.0.coords).map(|it| it.name.clone());
        let opened = Self {
            fates: Fate::of_part(&source.schema, &source.schema.region),
            coords: names.map(|name| (name.clone(), name)).collect(),
        };
        let (mut current, mut results) =
            (is_first.then(|| opened.clone()), Vec::<Option<_>>::new());
        for (step, sizes) in steps.iter().zip(sizes) {
            current = match step {
                Step::Open { source: name, .. } => (*name == source.name).then(|| opened.clone()),
                Step::Recall { step } => results[*step].clone(),
                Step::Values(_) => None,
                _ => {
                    let operands = used_by(step).into_iter().filter_map(|it| results[it].clone());
                    let met = current.into_iter().chain(operands).reduce(Self::or);
                    met.map(|trail| trail.after(step, sizes))
                }
            };
            results.push(current.clone());
        }
        current
    }

    /// Takes from a later operand the dimensions that it lacks.
    fn or(mut self, mut later: Self) -> Self {
        for (dim, fate) in &mut self.fates {
            fate.has_lost_end &= later.fates.get(dim).is_none_or(|it| it.has_lost_end);
        }
        later.fates.append(&mut self.fates);
        Self { fates: later.fates, ..self }
    }

    fn after(mut self, step: &Step, sizes: &Sizes) -> Self {
        if let Step::Rename { names } = step {
            let dims = self.fates.values_mut().map(|fate| &mut fate.dim);
            for name in dims.chain(self.coords.values_mut()) {
                *name = names.get(name).unwrap_or(name).clone();
            }
        }
        self.fates.retain(|_, fate| {
            let Some(&len) = sizes.get(&fate.dim) else { return false };
            fate.has_lost_end |= drops_end(step, fate);
            fate.order = match (fate.order, order_after(step, &fate.dim)) {
                _ if len != fate.len => Order::Other,
                (Order::Same, order) | (order, Order::Same) => order,
                (Order::Reversed, Order::Reversed) => Order::Same,
                _ => Order::Other,
            };
            fate.len = len;
            true
        });
        self
    }

    /// A dimension's key, under the names that the output has for both.
    fn key(&self, dim: &String, key: &Key) -> (String, Key) {
        let renamed = |name: &String| self.coords.get(name).unwrap_or(name).clone();
        let dim = self.fates.get(dim).map_or(dim, |fate| &fate.dim);
        (dim.clone(), Key { labels: key.labels.iter().map(renamed).collect(), ..*key })
    }
}

/// Whether a step pushes off a dimension what may be the source's latest steps.
fn drops_end(step: &Step, fate: &Fate) -> bool {
    let Step::Shift { dim, by, seams: None, .. } = step else { return false };
    *dim == fate.dim && if fate.order == Order::Reversed { *by < 0 } else { *by > 0 }
}

/// How a step that keeps the length of a dimension orders it.
fn order_after(step: &Step, dim: &String) -> Order {
    let is_moved = match step {
        Step::Stride { dim: own, by: -1 } if own == dim => return Order::Reversed,
        Step::Roll { dim: own, .. } | Step::Shift { dim: own, .. } => own == dim,
        Step::Take(take) => {
            take.indices.contains_key(dim) || take.labels.iter().any(|it| it.name == *dim)
        }
        Step::Interp(interp) => interp.coords.iter().any(|it| it.name == *dim),
        Step::Transform(transform) => transform.dim == *dim,
        Step::Bins(bins) => bins.keys.iter().any(|key| key.dim == *dim),
        _ => false,
    };
    if is_moved { Order::Other } else { Order::Same }
}

/// The records of one of the sources, as they hold for an `output` that replaces it.
pub fn after_job(
    source: &Source,
    is_first: bool,
    (steps, sizes): (&[Step], &[Sizes]),
    output: &Value,
) -> Result<Attrs> {
    let mut records = Attrs::new();
    let Some((labels, whole)) = &source.labels else { return Ok(records) };
    let keys = Keys::read(&labels.attrs);
    let Some(trail) = Trail::follow(source, is_first, steps, sizes) else {
        keys.write(&mut records);
        return Ok(records);
    };
    Keys(keys.0.iter().map(|(dim, key)| trail.key(dim, key)).collect()).write(&mut records);
    // On other dimensions, or on another grid with their names, its cells may be in another projection.
    let mut fates = trail.fates;
    for (dim, old) in Fate::of_part(&source.schema, &source.schema.region) {
        if let Entry::Vacant(place) = fates.entry(dim) {
            let Some(fate) = made_anew(old, source, steps, output)? else { return Ok(records) };
            place.insert(fate);
        }
    }
    let own = LaterMeanings::read(&labels.attrs).after_job(&Fate::of_part(&source.schema, whole));
    own.after_job(&fates).write(&mut records);
    Ok(records)
}

/// The fate of a dimension that a step has dropped, if the output has another in its place.
fn made_anew(old: Fate, source: &Source, steps: &[Step], output: &Value) -> Result<Option<Fate>> {
    let Ok(len) = output.len(&old.dim) else { return Ok(None) };
    if !steps.iter().any(|step| matches!(step, Step::Regrid(it) if it.dims.contains(&old.dim))) {
        return Ok(Some(Fate { len, order: Order::Other, ..old }));
    }
    let is_same = len == old.len
        && Described::stored(source, &source.schema)?.agrees_along(&old.dim, &output.labels);
    Ok(is_same.then_some(old))
}

/// The records that an output has if it shares a source's stored labels.
pub fn shared(source: &Source, output: &Value) -> Attrs {
    let mut records = Attrs::new();
    if let Some((labels, whole)) = &source.labels {
        Keys::read(&labels.attrs).write(&mut records);
        let fates = Fate::of_part(&output.schema, whole);
        LaterMeanings::read(&labels.attrs).after_job(&fates).write(&mut records);
    }
    records
}
