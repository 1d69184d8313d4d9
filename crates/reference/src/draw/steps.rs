//! Proposals for the next step.

use serde_json::{Value, json};

use super::{Draw, Range};
use crate::{
    Array, DType,
    elementwise::{ARITHMETIC, BITWISE, COMPARISONS, UNARY},
    reduce::FOLDS,
};

const EDGES: [&str; 6] =
    ["missing", "zero", "nearest", "mirror_about_cell", "mirror_about_edge", "periodic"];

impl Draw<'_> {
    pub(super) fn operation(&mut self) -> Option<Value> {
        if self.range == Range::Statistics && self.rng.bool() {
            return self.statistic();
        }
        if self.range == Range::Programs && self.rng.bool() {
            return self.run();
        }
        if self.range != Range::Plain && self.rng.bool() {
            return self.analysis();
        }
        match self.rng.u8(..20) {
            0..=2 => Some(self.selection()),
            3 | 4 => Some(self.reduction()),
            5 => self.sum_with_resets(),
            6..=12 => self.along(),
            _ => self.elementwise(),
        }
    }

    pub(super) fn scalar(&mut self) -> Value {
        if self.one_in(5) {
            let rare = json!(["nan", "inf", "-inf", -0.0, 1e300, 300, -129, u64::MAX, 16_777_217]);
            return rare[self.rng.usize(..9)].clone();
        }
        json!([0, 1, 2, 3, -1, 7, 0.5, 0.1, -2.75, 2.0, true, false])[self.rng.usize(..12)].clone()
    }

    /// A comparison with one of the present result's own values.
    pub(super) fn threshold(&mut self) -> Value {
        let ops = if self.one_in(4) { &COMPARISONS[..] } else { &COMPARISONS[2..] };
        match self.rng.choice(self.current().floats()).filter(|cell| cell.is_finite()) {
            Some(cell) => json!({"op": self.pick(ops), "other": cell}),
            None => json!({"op": self.pick(&["isnull", "notnull"])}),
        }
    }

    pub(super) fn by(&mut self) -> Option<String> {
        let part = self.pick(&["year", "month", "month", "dayofyear", "day", "hour"]);
        self.current().coords.contains_key("time").then(|| format!("time.{part}"))
    }

    fn elementwise(&mut self) -> Option<Value> {
        Some(match self.rng.u8(..16) {
            0 | 1 => json!({"op": self.pick(&UNARY)}),
            2 => json!({"op": "astype", "dtype": self.pick(&DType::ALL).name()}),
            3 | 4 => {
                let other = if self.rng.bool() { self.operand() } else { None };
                json!({"op": "where", "other": other, "cond": self.condition()?})
            }
            5 => json!({"op": "fillna", "value": self.operand()?}),
            6 => {
                let [min, max] =
                    [(); 2].map(|()| if self.one_in(4) { None } else { self.operand() });
                json!({"op": "clip", "min": min, "max": max})
            }
            9 => {
                let other = self.condition()?;
                if self.current().dtype.is_float() {
                    let step = self.threshold();
                    self.push(step)?;
                }
                match self.pick(&["and", "or", "xor", "invert"]) {
                    "invert" => json!({"op": "invert"}),
                    op => json!({"op": op, "other": other}),
                }
            }
            7 | 8 => {
                let by = self.by()?;
                match (self.table(&by)?, self.pick(&["subtract", "divide", "greater", "fillna"])) {
                    (value, "fillna") => json!({"op": "fillna", "value": value, "by": by}),
                    (other, op) => json!({"op": op, "other": other, "by": by}),
                }
            }
            _ => {
                let family =
                    self.pick::<&[_]>(&[&ARITHMETIC, &ARITHMETIC[..4], &COMPARISONS, &BITWISE]);
                json!({"op": self.pick(family), "other": self.operand()?, "reflected": self.one_in(3)})
            }
        })
    }

    fn selection(&mut self) -> Value {
        let (array, mut ranges) = (self.current(), serde_json::Map::new());
        for (dim, &len) in array.dims.iter().zip(&array.shape) {
            let start = self.rng.u64(..=len / 2);
            let pick = match self.rng.u8(..10) {
                0 => json!(self.rng.i64(-(len as i64)..len as i64)),
                1 | 2 => json!({"start": start}),
                3 | 4 => json!({"start": start, "stop": self.rng.u64(start + 1..=len)}),
                _ => continue,
            };
            ranges.insert(dim.clone(), pick);
        }
        json!({"op": "isel", "ranges": ranges})
    }

    /// Up to `most` of an array's dimensions, in any order.
    pub(super) fn dims(&mut self, array: &Array, most: usize) -> Vec<String> {
        let mut dims = array.dims.clone();
        self.rng.shuffle(&mut dims);
        dims.truncate(most);
        dims
    }

    pub(super) fn reduction(&mut self) -> Value {
        let (by, most) = (self.by().filter(|_| self.rng.bool()), self.pick(&[0, 1, 1, 1, 2, 3]));
        let mut dims = self.dims(&self.current(), most);
        if by.is_some() && !dims.iter().any(|dim| dim == "time") {
            dims.pop();
            dims.push("time".into());
        }
        match self.pick(&FOLDS) {
            "sum" => {
                let min_count = self.pick(&[None, Some(0), Some(2), Some(5)]);
                json!({"op": "sum", "dims": dims, "by": by, "min_count": min_count})
            }
            op => json!({"op": op, "dims": dims, "by": by}),
        }
    }

    fn cumsum(&mut self, dim: &str) -> Value {
        let missing = self.pick(&["skip", "skip", "keep", "zero", "propagate"]);
        let dtype = self.pick(&[None, None, Some("float64")]);
        let dtype = dtype.filter(|_| self.current().dtype.is_float());
        json!({"op": "cumsum", "dim": dim, "missing": missing, "dtype": dtype, "reverse": self.one_in(3)})
    }

    fn sum_with_resets(&mut self) -> Option<Value> {
        let by = self.by().filter(|_| self.rng.bool());
        let dim = if by.is_some() { "time".into() } else { self.dims(&self.current(), 1).pop()? };
        let mut step = self.cumsum(&dim);
        if by.is_none() || self.one_in(3) {
            step["reset"] = self.condition()?;
        }
        step["by"] = json!(by);
        Some(step)
    }

    /// A scan or a stencil.
    pub(super) fn along(&mut self) -> Option<Value> {
        let array = self.current();
        let dim = self.dims(&array, 1).pop()?;
        let len = array.shape[array.axis(&dim).ok()?];
        let has_dates = array.coords.get(&dim).is_some_and(|it| it.calendar.is_some());
        let far = self.rng.u64(1..=(len + 2).min(300));
        let (width, limit) =
            (self.pick(&[1, 2, 3, 5, far, far]), self.pick(&[None, Some(1), Some(far)]));
        Some(match self.rng.u8(..16) {
            0 | 1 => self.cumsum(&dim),
            2 => json!({"op": self.pick(&["cummax", "cummin"]), "dim": dim}),
            3 => json!({"op": self.pick(&["ffill", "bfill"]), "dim": dim, "limit": limit}),
            4 | 5 => {
                let (use_coordinate, days) = (!self.one_in(4), format!("{}D", 3 * width));
                let gap = if has_dates && use_coordinate { json!(days) } else { json!(width + 1) };
                let max_gap = self.rng.bool().then_some(gap);
                json!({"op": "interpolate_na", "dim": dim, "max_gap": max_gap, "limit": limit, "use_coordinate": use_coordinate})
            }
            8 if self.rng.bool() => self.variance(&array, width),
            6..=8 => {
                let some = self.rng.u64(1..=width);
                json!({
                    "op": "rolling", "dim": dim, "window": width, "fold": self.pick(&FOLDS),
                    "center": self.rng.bool(), "periodic": self.one_in(3),
                    "min_periods": self.pick(&[None, Some(1), Some(some)]),
                })
            }
            9 => {
                let (by, fill) = (width as i64 * self.pick(&[1, 1, -1, -1, 0]), self.scalar());
                json!({"op": "shift", "dim": dim, "by": by, "fill_value": self.rng.bool().then_some(fill)})
            }
            10 => {
                let (n, label) = (self.pick(&[1, 1, 2, 3]), self.pick(&["upper", "lower"]));
                json!({"op": "diff", "dim": dim, "n": n, "label": label})
            }
            11 | 12 => {
                let unit = self.pick(&[None, Some("D"), Some("h")]).filter(|_| has_dates);
                json!({"op": "differentiate", "coord": dim, "edge_order": self.rng.u8(1..=2), "datetime_unit": unit})
            }
            13 => {
                let dims = self.dims(&array, 2);
                let periodic = Vec::from_iter(dims.iter().filter(|_| self.one_in(3)));
                json!({"op": "smooth", "dims": dims, "periodic": periodic, "passes": self.pick(&[1, 1, 2, 5])})
            }
            _ => self.stencil(&array),
        })
    }

    fn variance(&mut self, array: &Array, width: u64) -> Value {
        let most = self.pick(&[1, 1, 2, 3]);
        let window = |draw: &mut Self, dim| {
            let width = if most == 1 { width } else { draw.rng.u64(1..=4) };
            json!({"dim": dim, "window": width, "center": draw.rng.bool(), "periodic": draw.one_in(4)})
        };
        let windows = Vec::from_iter(self.dims(array, most).into_iter().map(|it| window(self, it)));
        json!({
            "op": self.pick(&["rolling_var", "rolling_std"]), "windows": windows,
            "min_periods": self.pick(&[None, Some(1), Some(2)]), "ddof": self.rng.u8(..2),
        })
    }

    fn stencil(&mut self, array: &Array) -> Value {
        let most = self.pick(&[1, 2, 2, 3]);
        let dims = self.dims(array, most);
        let sides: &[u64] = if most < 3 { &[1, 3, 3, 5, 7] } else { &[1, 3] };
        let shape = Vec::from_iter(dims.iter().map(|_| self.pick(sides)));
        let edges = Vec::from_iter(dims.iter().map(|_| self.pick(&EDGES)));
        let (skipna, missing) =
            (self.rng.bool(), self.pick(&[None, None, Some("center"), Some("zero")]));
        // Only weights of one sign can be rescaled.
        let large = if skipna && missing.is_none() { 4.0 } else { -4.0 };
        let weights = (0..shape.iter().product()).map(|_| self.pick(&[0.0, 0.0, 1.0, large, 0.3]));
        let weights = Vec::from_iter(weights);
        json!({"op": "stencil", "dims": dims, "shape": shape, "weights": weights, "edges": edges, "skipna": skipna, "missing": missing})
    }
}
