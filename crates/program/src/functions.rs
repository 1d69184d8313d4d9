//! The slow operations, which are computed only for the lanes that need them.

use bytemuck::{cast_slice, cast_slice_mut};
use halocline_core::{DType, Map};
use halocline_kernels::Named;
use serde::Serialize;

use crate::{code::Type, operations::Held, run::LANES};

/// A function of up to three words.
#[derive(Clone, Copy, Debug, Serialize)]
pub enum Function {
    /// One of those that plans apply to cells, computed in this type.
    Kernel {
        function: halocline_core::Function,
        arity: usize,
        dtype: DType,
    },
    Own(Own),
}

/// The functions that the kernels lack.
#[derive(Clone, Copy, Debug, Serialize)]
pub enum Own {
    Erf,
    Erfc,
    Gamma,
    Lgamma,
    J0,
    J1,
    Y0,
    Y1,
    NextAfter32,
    NextAfter64,
    FloorDivide,
    Remainder,
    Fmod,
    /// The exponent is not negative.
    Power,
}

impl Function {
    /// The function of floats with this name. If it is not [rounded](Self::is_rounded), it gives a float64.
    pub fn of_floats(name: &str, kind: Type) -> Option<Self> {
        let kernel = |function, arity, takes_float32: bool| {
            let dtype = if takes_float32 { kind.dtype() } else { DType::Float64 };
            Self::Kernel { function, arity, dtype }
        };
        Some(Self::Own(match name {
            "erf" => Own::Erf,
            "erfc" => Own::Erfc,
            "gamma" => Own::Gamma,
            "lgamma" => Own::Lgamma,
            "j0" => Own::J0,
            "j1" => Own::J1,
            "y0" => Own::Y0,
            "y1" => Own::Y1,
            "nextafter" if kind == Type::Float32 => Own::NextAfter32,
            "nextafter" => Own::NextAfter64,
            "power" => return Some(kernel(halocline_core::Function::Power, 2, true)),
            "hypot" => return Some(kernel(halocline_core::Function::Hypot, 2, true)),
            _ => {
                return Named::find(name)
                    .map(|named| kernel(named.function(), named.arity, named.takes_float32()));
            }
        }))
    }

    /// Whether it gives a float32.
    pub fn is_rounded(self) -> bool {
        matches!(self, Self::Kernel { dtype: DType::Float32, .. } | Self::Own(Own::NextAfter32))
    }

    pub fn arity(self) -> usize {
        use Own::*;
        match self {
            Self::Kernel { arity, .. } => arity,
            Self::Own(Erf | Erfc | Gamma | Lgamma | J0 | J1 | Y0 | Y1) => 1,
            Self::Own(_) => 2,
        }
    }

    /// Computes as many lanes as there are `results`.
    pub fn apply(self, room: &mut Room, arguments: &[[u64; LANES]; 3], results: &mut [u64]) {
        let count = results.len();
        let (function, arity, dtype) = match self {
            Self::Kernel { function, arity, dtype } => (function, arity, dtype),
            Self::Own(own) => {
                let pairs = arguments[0].iter().zip(&arguments[1]);
                return results.iter_mut().zip(pairs).for_each(|(it, (&a, &b))| *it = own.of(a, b));
            }
        };
        let Room { map, narrow, narrow_results } = room;
        (map.function, map.input) = (function, dtype);
        map.constants.resize(arity, None);
        let made = if dtype == DType::Float64 {
            let inputs = arguments.each_ref().map(|words| cast_slice(&words[..count]));
            halocline_kernels::map(map, &inputs[..arity], cast_slice_mut(results))
        } else {
            for (cells, words) in narrow.iter_mut().zip(&arguments[..arity]) {
                cells.iter_mut().zip(&words[..count]).for_each(|(it, &word)| *it = f32::of(word));
            }
            let inputs = narrow.each_ref().map(|cells| cast_slice(&cells[..count]));
            let output = &mut narrow_results[..count];
            let made = halocline_kernels::map(map, &inputs[..arity], cast_slice_mut(output));
            results.iter_mut().zip(output).for_each(|(it, cell)| *it = cell.word());
            made
        };
        made.expect("only a cast can fail");
    }
}

/// Working memory for [`Function::apply`].
pub struct Room {
    map: Map,
    narrow: [[f32; LANES]; 3],
    narrow_results: [f32; LANES],
}

impl Default for Room {
    fn default() -> Self {
        let function = halocline_core::Function::Abs;
        let map = Map { function, input: DType::Float64, constants: Vec::new() };
        Self { map, narrow: [[0.0; _]; _], narrow_results: [0.0; _] }
    }
}

impl Own {
    fn of(self, a: u64, b: u64) -> u64 {
        let (x, m, n) = (f64::of(a), i64::of(a), i64::of(b));
        let rest = || if n == 0 { 0 } else { m.wrapping_rem(n) };
        let overshoots = || rest() != 0 && (rest() < 0) != (n < 0);
        match self {
            Self::Erf => libm::erf(x).word(),
            Self::Erfc => libm::erfc(x).word(),
            Self::Gamma => libm::tgamma(x).word(),
            Self::Lgamma => libm::lgamma(x).word(),
            Self::J0 => libm::j0(x).word(),
            Self::J1 => libm::j1(x).word(),
            Self::Y0 => libm::y0(x).word(),
            Self::Y1 => libm::y1(x).word(),
            Self::NextAfter32 => libm::nextafterf(f32::of(a), f32::of(b)).word(),
            Self::NextAfter64 => libm::nextafter(x, f64::of(b)).word(),
            Self::FloorDivide if n == 0 => 0,
            Self::FloorDivide => (m.wrapping_div(n) - i64::from(overshoots())).word(),
            Self::Remainder => (rest() + if overshoots() { n } else { 0 }).word(),
            Self::Fmod => rest().word(),
            Self::Power => power(a, b),
        }
    }
}

/// By squaring, modulo 2^64.
fn power(mut base: u64, mut exponent: u64) -> u64 {
    let mut product = 1u64;
    while exponent != 0 {
        if exponent & 1 == 1 {
            product = product.wrapping_mul(base);
        }
        (base, exponent) = (base.wrapping_mul(base), exponent >> 1);
    }
    product
}
