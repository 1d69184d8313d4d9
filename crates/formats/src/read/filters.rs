//! numcodecs' filters on numbers, undone with NumPy's types and roundings.
//!
//! Each one views a chunk's bytes as one type and gives the bytes of another, whatever the array's
//! own type is. So `zarrs` runs them as it runs compressors, in the order in which they are listed.

use std::io;

use half::f16;
use halocline_core::{Result, ensure, error};
use serde_json::{Map, Value, json};

use super::codecs::claimed;

/// The filters that are undone here, by their names in Zarr v2.
pub const NAMES: [&str; 4] = ["delta", "fixedscaleoffset", "quantize", "astype"];

/// One filter, with its settings.
#[derive(Clone, Copy, Debug)]
pub struct Filter {
    from: Type,
    to: Type,
    step: Step,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Cast,
    RunningSum,
    Unscale { scale: f64, offset: f64 },
}

impl Filter {
    /// The filter of one of the [`NAMES`], unless its settings are not understood.
    pub fn new(name: &str, settings: &Map<String, Value>) -> Option<Self> {
        let [encoded, decoded] =
            type_keys(name).map(|key| settings.get(key).and_then(Value::as_str));
        let (from, to) = (Type::parse(encoded.or(decoded)?)?, Type::parse(decoded?)?);
        let number = |key| settings.get(key)?.as_f64();
        let step = match name {
            "delta" => Step::RunningSum,
            "fixedscaleoffset" => {
                Step::Unscale { scale: number("scale")?, offset: number("offset")? }
            }
            _ => Step::Cast,
        };
        Some(Self { from, to, step })
    }

    pub fn undo(&self, bytes: &[u8]) -> io::Result<Vec<u8>> {
        let Self { from, to, step } = *self;
        let mut decoded = vec![0; claimed(bytes.len() / from.size * to.size)?];
        let (mut whole_sum, mut sum) = (0i128, -0.0);
        for (cell, place) in bytes.chunks_exact(from.size).zip(decoded.chunks_exact_mut(to.size)) {
            let value = match (step, from.read(cell)) {
                (Step::Cast, x) => x,
                (Step::RunningSum, Number::Whole(x)) if to.kind != Kind::Float => {
                    whole_sum += x;
                    Number::Whole(whole_sum)
                }
                (Step::RunningSum, x) => {
                    sum = from.promoted(to).round(sum + x.float());
                    Number::Float(sum)
                }
                // Integers are divided in float64, and floats in their own type.
                (Step::Unscale { scale, offset }, x) => {
                    let scaled = from.round(x.float() / from.round(scale));
                    Number::Float(from.round(scaled + from.round(offset)))
                }
            };
            to.write(value, place);
        }
        Ok(decoded)
    }
}

/// The settings that name a filter's encoded type and its decoded one.
fn type_keys(name: &str) -> [&'static str; 2] {
    if name == "astype" { ["encode_dtype", "decode_dtype"] } else { ["astype", "dtype"] }
}

/// Rewrites an array's metadata so that its filters work on bytes.
pub fn prepare(metadata: &mut Value) -> Result<()> {
    // BitRound only rounds cells as they are written, so it has nothing to undo.
    if let Some(Value::Array(filters)) = metadata.get_mut("filters") {
        filters.retain(|filter| filter["id"] != "bitround");
    }
    let dtype = metadata["data_type"].as_str().unwrap_or_default().to_owned();
    match metadata.get_mut("codecs") {
        Some(Value::Array(codecs)) => move_after_bytes(codecs, &dtype),
        _ => Ok(()),
    }
}

/// In Zarr v3 the filters come before the `bytes` codec, which gives the stored byte order.
fn move_after_bytes(codecs: &mut Vec<Value>, dtype: &str) -> Result<()> {
    let name = |codec: &Value| {
        codec["name"].as_str().unwrap_or_default().trim_start_matches("numcodecs.").to_owned()
    };
    let is_filter = |codec: &Value| NAMES.contains(&&*name(codec));
    codecs.retain(|codec| name(codec) != "bitround");
    for codec in codecs.iter_mut() {
        // The frames are the same, and this name leads to the decompressor that is registered here.
        if codec["name"] == "blosc" {
            codec["name"] = "numcodecs.blosc".into();
        }
        if let Some(Value::Array(inner)) = codec.pointer_mut("/configuration/codecs") {
            move_after_bytes(inner, dtype)?;
        }
    }
    let Some(first) = codecs.iter().position(is_filter) else { return Ok(()) };
    let end = first + codecs[first..].iter().take_while(|codec| is_filter(codec)).count();
    ensure!(
        codecs.get(end).is_some_and(|codec| name(codec) == "bytes"),
        Invalid,
        "its {} filter is not followed by the bytes codec; save it without that filter",
        name(&codecs[first])
    );
    let is_big = codecs[end]["configuration"]["endian"] == "big";
    let mut dtype = dtype.to_owned();
    for (at, codec) in codecs.iter_mut().enumerate().take(end).skip(first) {
        let name = name(codec);
        let unknown = || error!(Invalid, "the settings of its {name} filter are not supported");
        let settings = codec.as_object_mut().ok_or_else(unknown)?.entry("configuration");
        let settings = settings.or_insert(json!({})).as_object_mut().ok_or_else(unknown)?;
        let [encoded, decoded] = type_keys(&name);
        // A type that is left out is the one before it.
        for (key, is_big) in [(decoded, false), (encoded, is_big && at + 1 == end)] {
            let given = settings.get(key).and_then(Value::as_str).unwrap_or(&dtype);
            dtype = Type { is_big, ..Type::parse(given).ok_or_else(unknown)? }.code();
            settings.insert(key.into(), dtype.clone().into());
        }
    }
    codecs[end] = json!({"name": "bytes", "configuration": {"endian": "little"}});
    codecs[first..=end].rotate_right(1);
    Ok(())
}

#[derive(Clone, Copy)]
enum Number {
    Whole(i128),
    Float(f64),
}

impl Number {
    fn float(self) -> f64 {
        match self {
            Self::Whole(x) => x as f64,
            Self::Float(x) => x,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Signed,
    Unsigned,
    Float,
}

/// One of NumPy's types of number.
#[derive(Clone, Copy, Debug)]
struct Type {
    kind: Kind,
    size: usize,
    is_big: bool,
}

impl Type {
    /// Reads a code such as `>i2`, or a name such as `int16`.
    fn parse(text: &str) -> Option<Self> {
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

    fn code(self) -> String {
        let letter = match self.kind {
            Kind::Signed => 'i',
            Kind::Unsigned => 'u',
            Kind::Float => 'f',
        };
        format!("{}{letter}{}", if self.is_big { '>' } else { '<' }, self.size)
    }

    /// The float that holds the values of both.
    fn promoted(self, other: Self) -> Self {
        let size = |it: Self| if it.kind == Kind::Float { it.size } else { (2 * it.size).min(8) };
        Self { kind: Kind::Float, size: size(self).max(size(other)), is_big: false }
    }

    /// The nearest value of this type, if it is a float.
    fn round(self, x: f64) -> f64 {
        match (self.kind, self.size) {
            (Kind::Float, 2) => f16::from_f64(x).to_f64(),
            (Kind::Float, 4) => f64::from(x as f32),
            _ => x,
        }
    }

    fn read(self, cell: &[u8]) -> Number {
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
    fn write(self, value: Number, place: &mut [u8]) {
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
