//! The functions of `apply`. The libraries that the documents name define the inexact ones.

use crate::{
    Array, DType, Error, Result,
    error::require,
    number::Number::{self, Float, Integer},
    operands::Operand,
};

pub(crate) const KEPT: [&str; 7] =
    ["floor", "ceil", "trunc", "sign", "floor_divide", "remainder", "fmod"];
pub(crate) const INEXACT: [&str; 23] = [
    "exp", "exp2", "expm1", "log", "log2", "log10", "log1p", "cbrt", "sin", "cos", "tan", "arcsin",
    "arccos", "arctan", "arctan2", "sinh", "cosh", "tanh", "arcsinh", "arccosh", "arctanh", "rint",
    "copysign",
];
pub(crate) const SEAWATER: [&str; 14] = [
    "rho",
    "specvol",
    "specvol_anom_standard",
    "alpha",
    "beta",
    "sound_speed",
    "sigma0",
    "sigma1",
    "sigma2",
    "sigma3",
    "sigma4",
    "ct_from_pt",
    "sr_from_sp",
    "sp_from_sr",
];

impl Array {
    /// A function whose operands are `others`, with this array at `position` among them.
    pub(crate) fn call(&self, name: &str, others: &[Operand], position: usize) -> Result<Self> {
        require(position <= others.len(), "no such position")?;
        let common = others.first().map_or(self.dtype, |other| other.common(self.dtype));
        let dtype = match name {
            _ if SEAWATER.contains(&name) => DType::Float64,
            _ if KEPT.contains(&name) => common,
            _ => common.common(DType::Float32),
        };
        require(dtype != DType::Bool, "the function takes no bools")?;
        let mut operands = others.to_vec();
        operands.insert(position, Operand::Array(self.clone()));
        let columns =
            operands.iter().map(|it| it.converted(self, dtype)).collect::<Result<Vec<_>>>()?;
        let cell = |place: usize| {
            let cells: Vec<Number> = columns.iter().map(|column| column[place]).collect();
            let floats = || of_floats(name, &Vec::from_iter(cells.iter().map(|it| it.float())));
            if dtype.is_float() {
                floats().map(Float)
            } else {
                of_integers(name, &cells).map(Integer)
            }
        };
        let cells: Option<Vec<_>> = (0..self.count()).map(cell).collect();
        Ok(self.with_cells(dtype, &cells.ok_or(Error::Invalid("no such function".into()))?))
    }

    pub(crate) fn isin(&self, numbers: &[Operand]) -> Result<Self> {
        let mut found = self.with_cells(DType::Bool, &vec![Integer(0); self.count()]);
        for number in numbers {
            let equal = Operand::Array(self.binary("equal", number, false, self)?);
            found = found.binary("or", &equal, false, self)?;
        }
        Ok(found)
    }
}

/// The number of operands that a function takes.
pub(crate) fn arity(name: &str) -> usize {
    (1..=3).find(|&count| of_floats(name, &vec![1.0; count]).is_some()).unwrap_or(0)
}

pub(crate) fn of_integers(name: &str, cells: &[Number]) -> Option<i128> {
    let floor = |a: i128, b: i128| (a * b.signum()).div_euclid(b.abs());
    Some(match (name, cells) {
        ("floor" | "ceil" | "trunc", &[Integer(a)]) => a,
        ("sign", &[Integer(a)]) => a.signum(),
        ("floor_divide" | "remainder" | "fmod", [_, Integer(0)]) => 0,
        ("floor_divide", &[Integer(a), Integer(b)]) => floor(a, b),
        ("remainder", &[Integer(a), Integer(b)]) => a - b * floor(a, b),
        ("fmod", &[Integer(a), Integer(b)]) => a % b,
        _ => return None,
    })
}

pub(crate) fn of_floats(name: &str, cells: &[f64]) -> Option<f64> {
    let is_past = |a: f64, b: f64| a % b != 0.0 && (a < 0.0) != (b < 0.0);
    Some(match (name, cells) {
        ("exp", &[x]) => libm::exp(x),
        ("exp2", &[x]) => libm::exp2(x),
        ("expm1", &[x]) => libm::expm1(x),
        ("log", &[x]) => libm::log(x),
        ("log2", &[x]) => libm::log2(x),
        ("log10", &[x]) => libm::log10(x),
        ("log1p", &[x]) => libm::log1p(x),
        ("cbrt", &[x]) => libm::cbrt(x),
        ("sin", &[x]) => libm::sin(x),
        ("cos", &[x]) => libm::cos(x),
        ("tan", &[x]) => libm::tan(x),
        ("arcsin", &[x]) => libm::asin(x),
        ("arccos", &[x]) => libm::acos(x),
        ("arctan", &[x]) => libm::atan(x),
        ("arctan2", &[y, x]) => libm::atan2(y, x),
        ("sinh", &[x]) => libm::sinh(x),
        ("cosh", &[x]) => libm::cosh(x),
        ("tanh", &[x]) => libm::tanh(x),
        ("arcsinh", &[x]) => libm::asinh(x),
        ("arccosh", &[..1.0]) => f64::NAN,
        ("arccosh", &[x]) => libm::acosh(x),
        ("arctanh", &[x]) => libm::atanh(x),
        ("rint", &[x]) => x.round_ties_even(),
        ("floor", &[x]) => x.floor(),
        ("ceil", &[x]) => x.ceil(),
        ("trunc", &[x]) => x.trunc(),
        ("sign", &[0.0]) => 0.0,
        ("sign", &[x]) => x.signum(),
        ("copysign", &[a, b]) if b.is_sign_negative() && !b.is_nan() => -a.abs(),
        ("copysign", &[a, _]) => a.abs(),
        ("fmod", &[a, b]) => a % b,
        ("remainder", &[a, b]) if is_past(a, b) => a % b + b,
        ("remainder", &[a, b]) => (a % b).copysign(b),
        ("floor_divide", &[a, b]) if b == 0.0 => a / b,
        ("floor_divide", &[a, b]) => {
            let near = (a - a % b) / b - f64::from(u8::from(is_past(a, b)));
            let whole = if near.fract().abs() == 0.5 { near.floor() } else { near.round() };
            whole.copysign(a / b)
        }
        _ => of_seawater(name, cells)?.unwrap_or(f64::NAN),
    })
}

fn of_seawater(name: &str, cells: &[f64]) -> Option<gsw::Result<f64>> {
    use gsw::{conversions, volume};
    Some(match (name, cells) {
        ("rho", &[s, t, p]) => volume::rho(s, t, p),
        ("specvol", &[s, t, p]) => volume::specvol(s, t, p),
        ("specvol_anom_standard", &[s, t, p]) => volume::specvol_anom_standard(s, t, p),
        ("alpha", &[s, t, p]) => volume::alpha(s, t, p),
        ("beta", &[s, t, p]) => volume::beta(s, t, p),
        ("sound_speed", &[s, t, p]) => volume::sound_speed(s, t, p),
        ("sigma0", &[s, t]) => volume::sigma0(s, t),
        ("sigma1", &[s, t]) => volume::sigma1(s, t),
        ("sigma2", &[s, t]) => volume::sigma2(s, t),
        ("sigma3", &[s, t]) => volume::sigma3(s, t),
        ("sigma4", &[s, t]) => volume::sigma4(s, t),
        ("ct_from_pt", &[s, t]) => conversions::ct_from_pt(s, t),
        ("sr_from_sp", &[s]) => Ok(conversions::sr_from_sp(s)),
        ("sp_from_sr", &[s]) => Ok(conversions::sp_from_sr(s)),
        _ => return None,
    })
}
