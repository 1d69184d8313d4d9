//! NumPy's types of number, as Zarr's filters name them, and one cell of any of them.

use half::f16;
use serde_json::Value;

/// The value of one cell.
#[derive(Clone, Copy, Debug)]
pub enum Number {
    Whole(i128),
    Float(f64),
}

impl Number {
    /// Whether the two have the same value, or are both NaN.
    pub fn is(self, other: Self) -> bool {
        match (self, other) {
            (Self::Whole(a), Self::Whole(b)) => a == b,
            (Self::Float(a), Self::Float(b)) => a == b || a.is_nan() && b.is_nan(),
            (Self::Whole(whole), Self::Float(x)) | (Self::Float(x), Self::Whole(whole)) => {
                x.fract() == 0.0 && x as i128 == whole
            }
        }
    }

    pub fn float(self) -> f64 {
        match self {
            Self::Whole(x) => x as f64,
            Self::Float(x) => x,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Signed,
    Unsigned,
    Float,
}

/// One of NumPy's types of number.
#[derive(Clone, Copy, Debug)]
pub struct Type {
    pub kind: Kind,
    pub size: usize,
    pub is_big: bool,
}

impl Type {
    /// Reads a code such as `>i2`, or a name such as `int16`.
    pub fn parse(text: &str) -> Option<Self> {
        let bare = text.trim_start_matches(['<', '>', '|', '=']);
        let (word, digits) = bare.split_at(bare.find(|c: char| c.is_ascii_digit())?);
        let kind = match word {
            "i" | "int" => Kind::Signed,
            "u" | "uint" => Kind::Unsigned,
            "f" | "float" => Kind::Float,
            _ => return None,
        };
        let size = digits.parse::<usize>().ok()? / if word.len() == 1 { 1 } else { 8 };
        let exists = matches!(size, 2 | 4 | 8) || size == 1 && kind != Kind::Float;
        exists.then_some(Self { kind, size, is_big: text.starts_with('>') })
    }

    pub fn code(self) -> String {
        let letter = match self.kind {
            Kind::Signed => 'i',
            Kind::Unsigned => 'u',
            Kind::Float => 'f',
        };
        format!("{}{letter}{}", if self.is_big { '>' } else { '<' }, self.size)
    }

    /// The float that holds the values of both.
    pub fn promoted(self, other: Self) -> Self {
        let size = |it: Self| if it.kind == Kind::Float { it.size } else { (2 * it.size).min(8) };
        Self { kind: Kind::Float, size: size(self).max(size(other)), is_big: false }
    }

    /// The nearest value of this type, if it is a float.
    pub fn round(self, x: f64) -> f64 {
        match (self.kind, self.size) {
            (Kind::Float, 2) => f16::from_f64(x).to_f64(),
            (Kind::Float, 4) => f64::from(x as f32),
            _ => x,
        }
    }

    /// A value of this type, as Zarr's metadata writes one.
    pub fn scalar(self, json: &Value) -> Option<Number> {
        let whole = json.as_number().and_then(|number| number.as_i128()).map(Number::Whole);
        let float = || json.as_f64().or_else(|| json.as_str()?.parse().ok()).map(Number::Float);
        let value = whole.or_else(float)?;
        if self.kind == Kind::Float { Some(self.stored(value)) } else { self.exact(value) }
    }

    /// The same value in this type, if it has one.
    pub fn exact(self, value: Number) -> Option<Number> {
        Some(self.stored(value)).filter(|stored| stored.is(value))
    }

    /// What a cell holds once a value has been written to it.
    fn stored(self, value: Number) -> Number {
        let cell = &mut [0; 8][..self.size];
        self.write(value, cell);
        self.read(cell)
    }

    pub fn read(self, cell: &[u8]) -> Number {
        let push = |bits: u64, &byte: &u8| bits << 8 | u64::from(byte);
        let bits = if self.is_big { cell.iter().fold(0, push) } else { cell.iter().rfold(0, push) };
        let spare = 64 - 8 * self.size;
        match (self.kind, self.size) {
            (Kind::Signed, _) => Number::Whole(((bits << spare) as i64 >> spare).into()),
            (Kind::Unsigned, _) => Number::Whole(bits.into()),
            (Kind::Float, 2) => Number::Float(f16::from_bits(bits as u16).to_f64()),
            (Kind::Float, 4) => Number::Float(f32::from_bits(bits as u32).into()),
            (Kind::Float, _) => Number::Float(f64::from_bits(bits)),
        }
    }

    /// Floats are truncated to integers, and integers wrap round.
    pub fn write(self, value: Number, place: &mut [u8]) {
        let bits = match (self.kind, self.size, value) {
            (Kind::Float, 2, x) => f16::from_f64(x.float()).to_bits().into(),
            (Kind::Float, 4, x) => (x.float() as f32).to_bits().into(),
            (Kind::Float, _, x) => x.float().to_bits(),
            (.., Number::Whole(x)) => x as u64,
            (.., Number::Float(x)) => x as i128 as u64,
        };
        place.copy_from_slice(&bits.to_le_bytes()[..self.size]);
        if self.is_big {
            place.reverse();
        }
    }
}
