//! The functions that plans call by name. A new one needs only a line in this table.
//!
//! They come from `libm` and `gsw`, which are plain Rust, since the system's differ between machines.

use bytemuck::{cast_slice, cast_slice_mut};
use gsw::{conversions, volume};
use halocline_core::{DType, Function};

use self::Types::*;
use super::{Block, estimated, wide};
use crate::float::Float;

/// One row of the table.
pub struct Named {
    /// NumPy's name, or that of the `gsw` package in lower case.
    pub name: &'static str,
    /// The number of its arguments.
    pub arity: usize,
    /// The type of its result.
    pub types: Types,
    /// About the nanoseconds that a cell takes.
    pub cost: f64,
    /// Raise it when the function gives other cells, so that stored work is not reused.
    revision: u32,
    of_float64: fn(Block),
}

/// The type that a function gives. Floats are always computed in float64, and rounded once.
#[derive(Clone, Copy)]
pub enum Types {
    /// The smallest float that holds its arguments.
    Inexact,
    /// Always float64.
    Wide,
    /// That of its arguments. Integers are given to this function, as int64 or uint64.
    Kept(fn(i128, i128) -> i128),
}

macro_rules! table {
    ($($name:ident($($x:ident),+): $types:expr, $cost:literal, $revision:literal => $body:expr;)+) => {
        &[$(Named {
            name: stringify!($name),
            arity: [$(stringify!($x)),+].len(),
            types: $types,
            cost: $cost as f64,
            revision: $revision,
            of_float64: |block| each(block, |[$($x),+]: [f64; _]| $body),
        }),+]
    };
}

/// Each row has a name and arguments, then types, cost and revision, and then the result.
const TABLE: &[Named] = table! {
    exp(x): Inexact, 6, 1 => libm::exp(x);
    exp2(x): Inexact, 6, 1 => libm::exp2(x);
    expm1(x): Inexact, 8, 1 => libm::expm1(x);
    log(x): Inexact, 6, 1 => libm::log(x);
    log2(x): Inexact, 8, 1 => libm::log2(x);
    log10(x): Inexact, 8, 1 => libm::log10(x);
    log1p(x): Inexact, 8, 1 => libm::log1p(x);
    cbrt(x): Inexact, 15, 1 => libm::cbrt(x);
    sin(x): Inexact, 10, 1 => libm::sin(x);
    cos(x): Inexact, 10, 1 => libm::cos(x);
    tan(x): Inexact, 15, 1 => libm::tan(x);
    arcsin(x): Inexact, 8, 1 => libm::asin(x);
    arccos(x): Inexact, 8, 1 => libm::acos(x);
    arctan(x): Inexact, 8, 1 => libm::atan(x);
    arctan2(y, x): Inexact, 15, 1 => libm::atan2(y, x);
    sinh(x): Inexact, 12, 1 => libm::sinh(x);
    cosh(x): Inexact, 12, 1 => libm::cosh(x);
    tanh(x): Inexact, 12, 1 => libm::tanh(x);
    arcsinh(x): Inexact, 15, 1 => libm::asinh(x);
    arccosh(x): Inexact, 15, 1 => if x < 1.0 { f64::NAN } else { libm::acosh(x) };
    arctanh(x): Inexact, 15, 1 => libm::atanh(x);
    rint(x): Inexact, 1, 1 => libm::rint(x);
    floor(x): Kept(|x, _| x), 1, 1 => libm::floor(x);
    ceil(x): Kept(|x, _| x), 1, 1 => libm::ceil(x);
    trunc(x): Kept(|x, _| x), 1, 1 => libm::trunc(x);
    sign(x): Kept(|x, _| x.signum()), 1, 1 => if x == 0.0 { 0.0 } else { x.signum() };
    copysign(x, y): Inexact, 1, 1 => if y.is_nan() { x.abs() } else { x.copysign(y) };
    floor_divide(x, y): Kept(floor_of_quotient), 20, 1 => divide(x, y).0;
    remainder(x, y): Kept(remainder), 20, 1 => divide(x, y).1;
    fmod(x, y): Kept(|x, y| x.checked_rem(y).unwrap_or(0)), 20, 1 => libm::fmod(x, y);

    rho(s, t, p): Wide, 15, 1 => known([s, t, p], || volume::rho(s, t, p));
    specvol(s, t, p): Wide, 15, 1 => known([s, t, p], || volume::specvol(s, t, p));
    specvol_anom_standard(s, t, p): Wide, 20, 1 => known([s, t, p], || volume::specvol_anom_standard(s, t, p));
    alpha(s, t, p): Wide, 25, 1 => known([s, t, p], || volume::alpha(s, t, p));
    beta(s, t, p): Wide, 25, 1 => known([s, t, p], || volume::beta(s, t, p));
    sound_speed(s, t, p): Wide, 25, 1 => known([s, t, p], || volume::sound_speed(s, t, p));
    sigma0(s, t): Wide, 8, 1 => known([s, t], || volume::sigma0(s, t));
    sigma1(s, t): Wide, 15, 1 => known([s, t], || volume::sigma1(s, t));
    sigma2(s, t): Wide, 15, 1 => known([s, t], || volume::sigma2(s, t));
    sigma3(s, t): Wide, 15, 1 => known([s, t], || volume::sigma3(s, t));
    sigma4(s, t): Wide, 15, 1 => known([s, t], || volume::sigma4(s, t));
    ct_from_pt(s, t): Wide, 8, 1 => known([s, t], || conversions::ct_from_pt(s, t));
    sr_from_sp(s): Wide, 1, 1 => conversions::sr_from_sp(s);
    sp_from_sr(s): Wide, 1, 1 => conversions::sp_from_sr(s);
};

impl Named {
    /// Every function.
    pub const ALL: &[Self] = TABLE;

    /// The function with this name.
    pub fn find(name: &str) -> Option<&'static Self> {
        TABLE.iter().find(|named| named.name == name)
    }

    /// Whether it has a quicker kernel for float32, which gives the same cells.
    pub fn takes_float32(&self) -> bool {
        estimated::find(self.name).is_some()
    }

    /// How a formula calls it.
    pub fn function(&self) -> Function {
        let name = self.name.try_into().expect("the table's names are short");
        Function::Named { name, revision: self.revision }
    }
}

pub(super) fn apply(name: &str, input: DType, mut block: Block) {
    let named = Named::find(name).expect("the planner found it in this table");
    if named.arity == 1 {
        block.arguments[1] = block.arguments[0];
    }
    match (named.types, input) {
        (_, DType::Float64) => wide::find(name).unwrap_or(named.of_float64)(block),
        (_, DType::Float32) => estimated::find(name).expect("the planner found it too")(block),
        (Kept(exact), DType::Int64) => block.binary(|a: i64, b| exact(a.into(), b.into()) as i64),
        (Kept(exact), DType::UInt64) => block.binary(|a: u64, b| exact(a.into(), b.into()) as u64),
        _ => unreachable!("{name} of {input}"),
    }
}

#[inline(always)]
fn each<const N: usize>(block: Block, function: impl Fn([f64; N]) -> f64) {
    let arguments: [&[f64]; N] = std::array::from_fn(|nth| cast_slice(block.arguments[nth]));
    for (place, cell) in cast_slice_mut::<_, f64>(block.output).iter_mut().enumerate() {
        *cell = function(arguments.map(|cells| cells[place])).canonical();
    }
}

/// Land is not worth a long polynomial, and `gsw` refuses a negative salinity.
#[inline(always)]
fn known<const N: usize>(arguments: [f64; N], result: impl Fn() -> gsw::Result<f64>) -> f64 {
    if arguments.iter().any(|it| it.is_nan()) { f64::NAN } else { result().unwrap_or(f64::NAN) }
}

fn remainder(x: i128, y: i128) -> i128 {
    let rest = x.checked_rem(y).unwrap_or(0);
    if rest != 0 && (rest < 0) != (y < 0) { rest + y } else { rest }
}

fn floor_of_quotient(x: i128, y: i128) -> i128 {
    (x - remainder(x, y)).checked_div(y).unwrap_or(0)
}

/// Python's `divmod`.
fn divide(x: f64, y: f64) -> (f64, f64) {
    let rest = libm::fmod(x, y);
    if y == 0.0 {
        return (x / y, rest);
    }
    let (quotient, rest) = match (x - rest) / y {
        quotient if rest == 0.0 => (quotient, rest.copysign(y)),
        quotient if (rest < 0.0) != (y < 0.0) => (quotient - 1.0, rest + y),
        quotient => (quotient, rest),
    };
    let floor = libm::floor(quotient);
    let nearest = if quotient - floor > 0.5 { floor + 1.0 } else { floor };
    (if quotient == 0.0 { quotient.copysign(x / y) } else { nearest }, rest)
}
