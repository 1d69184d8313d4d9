//! Proposals of steps that run programs.

use serde_json::{Value, json};

use super::{Draw, program};
use crate::{Array, DType};

impl Draw<'_> {
    fn run_on_windows(&mut self) -> Value {
        let (array, most) = (self.current(), self.rng.usize(1..=3));
        let dims = self.dims(&array, most);
        let mut own = Vec::from_iter(0..dims.len());
        self.rng.shuffle(&mut own);
        let kind = if array.dtype.size() < 8 && self.rng.bool() { "float32" } else { "float64" };
        let (mut program, output) =
            (program(self.rng, &dims, &[(kind, own)]), self.pick(&[0, 1, 2, 3, 3]));
        program["outputs"][output]["dims"] = json!([]);
        let rules =
            ["missing", "zero", "nearest", "mirror_about_cell", "mirror_about_edge", "periodic"];
        let sizes = Value::from_iter(dims.iter().map(|dim| (dim, self.pick(&[1, 2, 3, 3, 5]))));
        let edges = Value::from_iter(dims.iter().map(|dim| (dim, self.pick(&rules))));
        json!({"op": "run", "program": program, "output": output, "sizes": sizes, "edges": edges})
    }

    pub(super) fn run(&mut self) -> Option<Value> {
        if self.one_in(4) {
            return Some(self.run_on_windows());
        }
        let (mut arrays, mut others) = (vec![Some(self.current())], Vec::new());
        for _ in 0..self.rng.u8(..3) {
            let other = self.operand()?;
            let step = other["step"].as_u64().and_then(|step| self.plan.result(step as usize).ok());
            arrays.push(step.map(|it| it.array.clone()));
            others.push(other);
        }
        let (mut dims, mut sizes) = (Vec::<String>::new(), serde_json::Map::new());
        for _ in 0..self.rng.u8(..3) {
            let all = Vec::from_iter(arrays.iter().flatten().flat_map(|it| &it.dims));
            let new = format!("d{}", self.steps.len());
            let dim = self.rng.choice(all).filter(|_| !self.one_in(5)).unwrap_or(&new);
            if *dim == new {
                sizes.insert(new.clone(), self.rng.u8(1..5).into());
            }
            dims.extend(Some(dim.clone()).filter(|dim| !dims.contains(dim)));
        }
        let mut input = |array: &Option<Array>| {
            let has = |&nth: &usize| array.as_ref().is_some_and(|it| it.dims.contains(&dims[nth]));
            let mut own = Vec::from_iter((0..dims.len()).filter(has));
            self.rng.shuffle(&mut own);
            own.truncate(if self.one_in(20) { 0 } else { own.len() });
            let kind = match array.as_ref().map(|it| it.dtype) {
                _ if self.one_in(6) => self.pick(&["bool", "int64", "float32", "float64"]),
                Some(DType::Bool) => "bool",
                Some(DType::Float32) => "float32",
                Some(DType::Float64) | None => "float64",
                _ => "int64",
            };
            (kind, own)
        };
        let inputs = Vec::from_iter(arrays.iter().map(&mut input));
        let (program, output) = (program(self.rng, &dims, &inputs), self.pick(&[0, 1, 2, 2, 3, 3]));
        Some(
            json!({"op": "run", "program": program, "output": output, "others": others, "sizes": sizes}),
        )
    }
}
