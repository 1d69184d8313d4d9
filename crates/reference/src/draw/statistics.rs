//! Proposals of variances, weighted means, products, decays, records, exact bins and regridding.

use serde_json::{Value, json};

use super::Draw;

impl Draw<'_> {
    pub(super) fn statistic(&mut self) -> Option<Value> {
        let array = self.current();
        let (dim, new) = (self.dims(&array, 1).pop()?, format!("d{}", self.steps.len()));
        let totals = self.reduction();
        let (dims, by) = (&totals["dims"], &totals["by"]);
        Some(match self.rng.u8(..12) {
            0 | 1 => json!({"op": "cumprod", "dim": dim, "skipna": !self.one_in(4)}),
            2 | 3 => {
                let alpha = self.pick(&[0.5, 0.01, 0.3, 0.999_999_999, 1.0, 0.0]);
                let fold = self.pick(&["mean", "mean", "sum", "sum", "max"]);
                json!({"op": "rolling_exp", "dim": dim, "alpha": alpha, "fold": fold, "min_weight": self.pick(&[0.0, 0.0, 0.4])})
            }
            4 => json!({"op": self.pick(&["cumidxmax", "cumidxmin"]), "dim": dim}),
            5 => self.regridding(&new)?,
            6 => {
                let (of, edges) = self.key()?;
                if array.dtype.is_float() && !self.one_in(8) {
                    self.push(json!({"op": "fillna", "value": 3}))?;
                    self.push(json!({"op": "clip", "min": -999, "max": 999}))?;
                    self.push(json!({"op": "astype", "dtype": "int64"}))?;
                    self.push(json!({"op": "multiply", "other": (1u64 << 47) + 1}))?;
                }
                json!({"op": "bins", "keys": [{"of": of, "dim": new, "edges": edges}], "dims": dims, "fold": self.pick(&["sum", "min", "max"]), "exact": true})
            }
            7 | 8 => json!({"op": "average", "dims": dims, "by": by, "weights": self.operand()?}),
            _ => {
                let weights = if self.rng.bool() { self.operand()? } else { Value::Null };
                json!({"op": self.pick(&["var", "std"]), "dims": dims, "by": by, "weights": weights, "ddof": self.pick(&[0, 0, 1])})
            }
        })
    }

    fn regridding(&mut self, new: &str) -> Option<Value> {
        let (array, most) = (self.current(), self.rng.usize(1..=2));
        let dims = self.dims(&array, most);
        let shape = dims.iter().map(|dim| Some(array.shape[array.axis(dim).ok()?]));
        let shape: Vec<u64> = shape.collect::<Option<_>>()?;
        let lengths = Vec::from_iter((0..self.rng.u8(1..=2)).map(|_| self.rng.u64(1..5)));
        let cells: u64 = shape.iter().product();
        // One past the last is a row or a column that does not exist.
        let mut numbers = |end: u64, scale: f64| {
            self.aside(|draw| {
                let data = Vec::from_iter((0..cells).map(|_| draw.rng.u64(..=end) as f64 * scale));
                draw.push(json!({"op": "values", "dims": dims, "shape": shape, "dtype": "float64", "data": data}))
            })
        };
        let (rows, columns) = (numbers(lengths.iter().product(), 1.0)?, numbers(cells, 1.0)?);
        let to = lengths.iter().enumerate().map(|(nth, len)| (format!("{new}_{nth}"), len));
        Some(
            json!({"op": "regrid", "dims": dims, "rows": rows, "columns": columns, "weights": numbers(4, 0.3)?, "to": Vec::from_iter(to)}),
        )
    }
}
