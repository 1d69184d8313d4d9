//! Proposals of functions by name, of steps that move cells, and of those that need whole lines.

use serde_json::{Map, Value, json};

use super::Draw;
use crate::{
    Array,
    bins::CLOSED,
    lines::METHODS,
    named::{INEXACT, KEPT, SEAWATER, arity},
    reduce::FOLDS,
};

impl Draw<'_> {
    pub(super) fn analysis(&mut self) -> Option<Value> {
        let array = self.current();
        let dim = self.dims(&array, 1).pop()?;
        // A name that no earlier step has given.
        let new = format!("d{}", self.steps.len());
        match self.rng.u8(..10) {
            0 | 1 => self.function(&dim),
            2..=5 => self.movement(&array, &dim, &new),
            _ => self.over_lines(&dim, &new),
        }
    }

    fn function(&mut self, dim: &str) -> Option<Value> {
        let family = self.pick::<&[_]>(&[&INEXACT, &KEPT, &KEPT[4..], &SEAWATER]);
        let name = self.pick(family);
        Some(match self.rng.u8(..8) {
            0 => json!({"op": "isin", "values": [self.scalar(), self.some_cells(2).first()?]}),
            1 | 2 => {
                // The reference does not know the type of labels that a step has made.
                let is_given =
                    !["year", "month", "dayofyear", "day", "hour", "degree"].contains(&dim);
                let name = if is_given && self.rng.bool() { dim.into() } else { self.by()? };
                let steps =
                    [json!({"op": "size", "dim": dim}), json!({"op": "coordinate", "name": name})];
                let step = self.pick(&steps);
                let other = self.aside(|draw| draw.push(step))?;
                self.push(json!({"op": "max", "dims": [dim]}))?;
                json!({"op": "multiply", "other": other})
            }
            _ => {
                let others: Option<Vec<_>> = (1..arity(name)).map(|_| self.operand()).collect();
                json!({"op": "apply", "function": name, "others": others?, "position": self.rng.usize(..arity(name))})
            }
        })
    }

    /// Up to this many of the present result's finite values, in ascending order.
    fn some_cells(&mut self, most: usize) -> Vec<f64> {
        let all = self.current().floats();
        let mut cells =
            Vec::from_iter((0..most).map(|_| self.pick(&all)).filter(|it| it.abs() < 1e30));
        cells.sort_by(f64::total_cmp);
        cells.dedup();
        cells
    }

    /// Something for each of one or two dimensions, given its axis.
    fn for_dims(
        &mut self,
        array: &Array,
        each: impl Fn(&mut Self, usize) -> Value,
    ) -> Map<String, Value> {
        let most = self.rng.usize(1..=2);
        let entry = |dim: String| (array.axis(&dim).expect("it is the array's"), dim);
        let dims = self.dims(array, most).into_iter().map(entry);
        dims.map(|(axis, dim)| (dim, each(self, axis))).collect()
    }

    fn movement(&mut self, array: &Array, dim: &str, new: &str) -> Option<Value> {
        let (len, count) = (array.shape[array.axis(dim).ok()?] as i64, self.rng.usize(1..12));
        Some(match self.rng.u8(..13) {
            0 => json!({"op": "transpose", "dims": self.dims(array, 8)}),
            1 => json!({"op": "chunk", "chunks": {dim: self.rng.i64(-1..=len)}}),
            2 => json!({"op": "expand_dims", "dim": new, "size": self.rng.u8(1..3)}),
            3 => {
                let others: Option<Vec<_>> =
                    (0..self.rng.u8(1..3)).map(|_| self.operand()).collect();
                json!({"op": "concat", "others": others?, "dim": self.pick(&[dim, dim, new])})
            }
            4..=6 => {
                let indices = self.for_dims(array, |draw, axis| {
                    let len = array.shape[axis] as i64;
                    (0..count).map(|_| draw.rng.i64(-len..len)).collect()
                });
                json!({"op": "take", "indices": indices, "points": self.rng.bool().then_some(new)})
            }
            7 => json!({"op": "stride", "dim": dim, "by": self.pick(&[-1, 2, 3, -4, 0])}),
            8 => {
                json!({"op": "roll", "dim": dim, "by": self.rng.i64(-len..2 * len), "roll_coords": self.one_in(3)})
            }
            9 => {
                let mode =
                    self.pick(&["constant", "constant", "edge", "wrap", "reflect", "symmetric"]);
                if mode == "constant" && array.coords.contains_key(dim) {
                    self.push(json!({"op": "drop_vars", "names": [dim]}))?;
                }
                let fill = (mode == "constant" && self.rng.bool()).then(|| self.scalar());
                json!({"op": "pad", "dim": dim, "before": count / 2, "after": self.rng.u8(..6), "mode": mode, "fill_value": fill})
            }
            10 => {
                let (windows, edge) =
                    (self.for_dims(array, |draw, _| draw.rng.u8(1..5).into()), self.rng.u8(..5));
                json!({"op": "coarsen", "windows": windows, "fold": self.pick(&FOLDS), "pad": edge < 2, "trim": edge > 2})
            }
            _ => self.interpolation(array, new, count),
        })
    }

    fn interpolation(&mut self, array: &Array, new: &str, count: usize) -> Value {
        let labels = self.for_dims(array, |draw, axis| {
            let (old, is_dated) = (array.positions(axis, true), array.dims[axis] == "time");
            let offsets = if is_dated { [0.0, 3.0, 12.0, 100.0] } else { [0.0, 0.125, -0.5, 0.3] };
            (0..count).map(|_| draw.pick(&old) + draw.pick(&offsets)).collect()
        });
        let is_kept = labels.len() == 1 && self.rng.bool();
        let coords = labels.into_iter().map(|(name, data)| {
            let attrs = array.coords.get(&name).map(|own| own.attrs()).unwrap_or_default();
            json!({"name": name, "dims": [if is_kept { &name } else { new }], "dtype": "float64", "data": data, "attrs": attrs})
        });
        json!({"op": "interp", "coords": Vec::from_iter(coords), "method": self.pick(&["linear", "linear", "nearest"])})
    }

    fn over_lines(&mut self, dim: &str, new: &str) -> Option<Value> {
        let Value::Object(mut totals) = self.reduction() else { return None };
        let (dims, by) = (totals.remove("dims")?, totals.remove("by")?);
        Some(match self.rng.u8(..10) {
            0..=2 => {
                let q =
                    self.pick::<&[_]>(&[&[0.5], &[0.9], &[0.1, 1.0], &[0.0, 0.3, 0.25, 0.99, 0.7]]);
                let window = if by.is_null() { 1 } else { self.pick(&[1, 2, 5]) };
                json!({"op": "quantile", "q": q, "dims": dims, "by": by, "method": self.pick(&METHODS), "window": window, "center": self.rng.bool()})
            }
            3 if !by.is_null() => {
                json!({"op": "quantile", "q": [0.5], "by": self.pick(&["time.W", "time.W-WED", "time.YS"])})
            }
            3 | 4 => {
                json!({"op": self.pick(&["argmax", "argmin", "idxmax", "idxmin"]), "dim": dim})
            }
            5 | 6 => {
                json!({"op": "polyfit", "dim": if by.is_null() { dim } else { "time" }, "deg": self.rng.u8(..4), "by": by})
            }
            7 => {
                let (along, levels) = self.key()?;
                let target = json!({"name": new, "dims": [new], "dtype": "float64", "data": [levels.last()?, 0.25, levels[0] + 0.5, levels[0]]});
                json!({"op": "transform", "dim": dim, "target_data": along, "target": target})
            }
            _ => {
                let mut keys = Vec::new();
                for nth in 0..self.pick(&[1, 1, 2]) {
                    let ((of, numbers), kind) =
                        (self.key()?, self.pick(&["labels", "edges", "edges"]));
                    keys.push(json!({"of": of, "dim": format!("{new}_{nth}"), kind: numbers, "closed": self.pick(&CLOSED)}));
                }
                json!({"op": "bins", "keys": keys, "dims": dims, "fold": totals["op"], "min_count": totals.get("min_count")})
            }
        })
    }

    /// An operand that the present result is sorted or searched by, and some of its values.
    pub(super) fn key(&mut self) -> Option<(Value, Vec<f64>)> {
        let mut values = Vec::new();
        let operand = self.aside(|draw| {
            let present = json!({"step": draw.steps.len() - 1});
            let operand = if draw.rng.bool() { draw.stored()? } else { present };
            values = draw.some_cells(5);
            Some(operand)
        });
        Some((operand?, values))
    }
}
