//! Seeded random arrays and requests, weighted towards the awkward ones.

use halocline_core::DType;
use halocline_reference::Array;
use serde_json::{Value, json};

/// Draws cases. The same seed gives the same ones.
pub struct Cases(fastrand::Rng);

impl Cases {
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())]
    }

    /// An array of 1 to 5 dimensions and about `cells` cells, on a grid that is seldom regular.
    pub fn array(&mut self, dtype: DType, cells: u64) -> Array {
        let rank = self.0.usize(1..=5);
        let mut dims = ["time", "depth", "lat", "lon", "member"][..rank].to_vec();
        let (mut shape, mut room) = (Vec::new(), cells);
        for axes_left in (1..=rank).rev() {
            let fair = (room as f64).powf(1.0 / axes_left as f64) as u64;
            let len = match self.0.u8(..6) {
                0 if axes_left > 1 => self.0.u64(1..=2),
                _ if axes_left > 1 => self.0.u64(fair / 2..=fair * 2),
                _ => self.0.u64(room / 2..=room),
            };
            shape.push(len.max(1));
            room = (room / len.max(1)).max(1);
        }
        self.0.shuffle(&mut dims);
        self.0.shuffle(&mut shape);
        let chunks: Vec<u64> = shape.iter().map(|&len| self.chunk(len)).collect();
        let bytes = self.cells(dtype, shape.iter().product());
        Array::from_bytes(&dims, &dtype.to_string(), &shape, &chunks, bytes).unwrap()
    }

    fn chunk(&mut self, len: u64) -> u64 {
        match self.0.u8(..6) {
            0 => 1,
            1 | 2 => self.0.u64(2..=7),
            3 | 4 => self.0.u64(1..=len),
            _ => self.0.u64(len..=3 * len),
        }
    }

    /// Float cells with gaps, whose sums round differently in every other order.
    pub fn sea(&mut self, dtype: DType, shape: [u64; 3], chunks: [u64; 3]) -> Array {
        let bytes = self.floats(dtype, shape.iter().product(), 0.1, 0.0);
        let dims = ["time", "lat", "lon"];
        Array::from_bytes(&dims, &dtype.to_string(), &shape, &chunks, bytes).unwrap()
    }

    /// A sum whose bits show its order: float64 along the longest axis, with no infinity to hide
    /// the rounding, from a selection that starts anywhere in the grid.
    pub fn delicate_sum(&mut self, cells: u64) -> (Array, Value) {
        let mut array = self.array(DType::Float64, cells);
        array.bytes = self.floats(DType::Float64, array.shape.iter().product(), 0.05, 0.0);
        let axis = (0..array.shape.len()).max_by_key(|&axis| array.shape[axis]).unwrap();
        let (dim, len) = (&array.dims[axis], array.shape[axis]);
        let long = self.0.u64(1..=len.div_ceil(4));
        array.chunks[axis] = self.pick(&[1, 2, 3, long]);
        let range = json!({"start": self.0.u64(..=len / 3), "stop": len - self.0.u64(..=len / 8)});
        let steps = json!([
            {"op": "isel", "ranges": {dim: range}},
            {"op": "cumsum", "dim": dim, "reverse": self.0.bool()},
        ]);
        (array, steps)
    }

    fn cells(&mut self, dtype: DType, count: u64) -> Vec<u8> {
        if dtype.is_float() {
            // One infinity hides the rounding of all that follows it, so most arrays have few.
            let (gaps, oddities) =
                (self.pick(&[0.0, 0.01, 0.3, 0.97]), self.pick(&[0., 0.003, 1.]));
            return self.floats(dtype, count, gaps, oddities);
        }
        // 64-bit sums then overflow never, now and then, or at once.
        let spare_bits = self.pick(&[20, 20, 5, 0]);
        let mut cell = || match dtype {
            DType::Bool => self.0.u64(..2),
            DType::Int64 => (self.0.i64(..) >> spare_bits) as u64,
            _ => self.0.u64(..) >> spare_bits,
        };
        (0..count).flat_map(|_| cell().to_le_bytes().into_iter().take(dtype.size())).collect()
    }

    fn floats(&mut self, dtype: DType, count: u64, gaps: f64, oddities: f64) -> Vec<u8> {
        let is_single = dtype == DType::Float32;
        let (max, tiny) = if is_single { (f32::MAX.into(), 1e-44) } else { (f64::MAX, 1e-322) };
        let rare = [f64::INFINITY, f64::NEG_INFINITY, max, -max];
        let mut bytes = Vec::new();
        for _ in 0..count {
            let value = if self.0.f64() >= oddities {
                (self.0.f64() - 0.5) * (1u64 << self.0.u8(..40)) as f64
            } else if self.0.f64() < 0.002 / oddities {
                self.pick(&rare)
            } else {
                self.pick(&[0.0, -0.0, -0.0, tiny, -tiny])
            };
            // NaNs of either sign, quiet or signalling, with any payload.
            let nan = if self.0.f64() < gaps { self.0.u64(..) | 1 } else { 0 };
            match (is_single, nan) {
                (true, 0) => bytes.extend((value as f32).to_le_bytes()),
                (true, _) => bytes.extend((nan as u32 | 0xff << 23).to_le_bytes()),
                (false, 0) => bytes.extend(value.to_le_bytes()),
                (false, _) => bytes.extend((nan | 0x7ff << 52).to_le_bytes()),
            }
        }
        bytes
    }

    /// A valid request of up to three operations, with selections before, between and after.
    pub fn steps(&mut self, source: &Array) -> Value {
        let (mut shape, mut is_float) = (source.shape.clone(), source.dtype.is_float());
        let mut steps = Vec::new();
        for _ in 0..self.pick(&[0, 1, 1, 1, 1, 1, 2, 2, 3]) {
            if self.0.u8(..3) == 0 {
                steps.push(self.selection(source, &mut shape));
            }
            if shape.len() > 1 && self.0.u8(..3) == 0 {
                steps.push(self.smoothing(source, &shape));
                is_float = true;
            } else {
                steps.push(self.scan(source, is_float));
            }
        }
        if self.0.u8(..3) == 0 {
            steps.push(self.selection(source, &mut shape));
        }
        steps.into()
    }

    fn selection(&mut self, source: &Array, shape: &mut [u64]) -> Value {
        let mut ranges = serde_json::Map::new();
        for (dim, len) in source.dims.iter().zip(shape) {
            if self.0.bool() {
                let (a, b) = (self.0.u64(..*len), self.0.u64(..*len));
                let (start, stop) = (a.min(b), self.pick(&[a.max(b) + 1, *len]));
                let written = self.pick(&[start as i64, start as i64 - *len as i64]);
                ranges.insert(dim.clone(), json!({"start": written, "stop": stop}));
                *len = stop - start;
            }
        }
        json!({"op": "isel", "ranges": ranges})
    }

    fn scan(&mut self, source: &Array, is_float: bool) -> Value {
        let axis = self.0.usize(..source.dims.len());
        let dim = &source.dims[axis];
        match self.0.u8(..4) {
            0 => json!({"op": self.pick(&["cummax", "cummin"]), "dim": dim}),
            1 => {
                let far = self.0.u64(1..=source.shape[axis] + 1);
                let limit = self.pick(&[None, Some(1), Some(3), Some(far)]);
                json!({"op": self.pick(&["ffill", "bfill"]), "dim": dim, "limit": limit})
            }
            _ => json!({
                "op": "cumsum",
                "dim": dim,
                "missing": self.pick(&["skip", "skip", "keep", "zero", "propagate"]),
                "dtype": self.pick(&[None, Some("float32"), Some("float64")]).filter(|_| is_float),
                "reverse": self.0.bool(),
            }),
        }
    }

    fn smoothing(&mut self, source: &Array, shape: &[u64]) -> Value {
        let mut axes: Vec<usize> = (0..shape.len()).collect();
        self.0.shuffle(&mut axes);
        axes.truncate(2);
        let dims: Vec<_> = axes.iter().map(|&axis| &source.dims[axis]).collect();
        axes.retain(|&axis| shape[axis] == source.shape[axis] && self.0.bool());
        json!({
            "op": "smooth",
            "dims": dims,
            "periodic": axes.iter().map(|&axis| &source.dims[axis]).collect::<Vec<_>>(),
            "passes": self.pick(&[1, 1, 1, 2, 3, 7, 16, 17, 35]),
            "center_weight": self.pick(&[1.0, 1.0, 4.0, 0.1]),
        })
    }
}
