//! numcodecs' filters on numbers and Zarr v3's successors to them, undone with NumPy's types and roundings.
//!
//! Each one views a chunk's bytes as one type and gives the bytes of another, whatever the array's
//! own type is. So `zarrs` runs them as it runs compressors, in the order in which they are listed.

use std::io;

use halocline_core::{Result, ensure, error};
use serde_json::{Map, Value, json};

use super::{
    codecs::claimed,
    numpy_types::{Kind, Number, Type},
};

/// The filters that are undone here, by their names in numcodecs or in Zarr v3.
pub const NAMES: [&str; 6] =
    ["delta", "fixedscaleoffset", "quantize", "astype", "scale_offset", "cast_value"];

/// One filter, with its settings.
#[derive(Debug)]
pub struct Filter {
    from: Type,
    to: Type,
    step: Step,
}

#[derive(Debug)]
enum Step {
    Cast,
    RunningSum,
    Unscale {
        scale: f64,
        offset: f64,
    },
    UnscaleWhole {
        scale: i128,
        offset: i128,
    },
    /// A cast that keeps each value, apart from those that stand for others, as -99 may for NaN.
    Convert {
        marks: Vec<(Number, Number)>,
    },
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
            "scale_offset" => {
                let scalar =
                    |key, absent: u8| to.scalar(settings.get(key).unwrap_or(&absent.into()));
                match (scalar("scale", 1)?, scalar("offset", 0)?) {
                    (Number::Whole(0), _) => return None,
                    (Number::Whole(scale), Number::Whole(offset)) => {
                        Step::UnscaleWhole { scale, offset }
                    }
                    (scale, offset) => {
                        Step::Unscale { scale: scale.float(), offset: offset.float() }
                    }
                }
            }
            "cast_value" => {
                let pairs = settings.get("scalar_map").and_then(|map| map["decode"].as_array());
                let mark = |pair: &Value| Some((from.scalar(&pair[0])?, to.scalar(&pair[1])?));
                Step::Convert {
                    marks: pairs.into_iter().flatten().map(mark).collect::<Option<_>>()?,
                }
            }
            _ => Step::Cast,
        };
        Some(Self { from, to, step })
    }

    pub fn undo(&self, bytes: &[u8]) -> io::Result<Vec<u8>> {
        let Self { from, to, ref step } = *self;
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
                (&Step::Unscale { scale, offset }, x) => {
                    let scaled = from.round(x.float() / from.round(scale));
                    Number::Float(from.round(scaled + from.round(offset)))
                }
                (&Step::UnscaleWhole { scale, offset }, Number::Whole(x)) if x % scale == 0 => {
                    to.exact(Number::Whole(x / scale + offset)).ok_or_else(inexact)?
                }
                (Step::UnscaleWhole { .. }, _) => return Err(inexact()),
                (Step::Convert { marks }, x) => {
                    let marked = marks.iter().find(|(mark, _)| mark.is(x)).map(|(_, value)| *value);
                    marked.or_else(|| to.exact(x)).ok_or_else(inexact)?
                }
            };
            to.write(value, place);
        }
        Ok(decoded)
    }
}

fn inexact() -> io::Error {
    io::Error::other("a stored number has no exact value in the array's type")
}

/// The settings that name a filter's encoded type and its decoded one.
fn type_keys(name: &str) -> [&'static str; 2] {
    match name {
        "astype" => ["encode_dtype", "decode_dtype"],
        "cast_value" => ["data_type", "dtype"],
        _ => ["astype", "dtype"],
    }
}

/// Rewrites an array's metadata so that its filters work on bytes.
pub fn prepare(metadata: &mut Value) -> Result<()> {
    let cell = metadata["dtype"].as_str().and_then(Type::parse);
    // The NetCDF library gives single bytes an order, which `zarrs` refuses.
    if let Some(cell) = cell.filter(|cell| cell.size == 1) {
        metadata["dtype"] = cell.code().replace(['<', '>'], "|").into();
    }
    // BitRound only rounds cells as they are written, so it has nothing to undo.
    if let Some(Value::Array(filters)) = metadata.get_mut("filters") {
        filters.retain(|filter| filter["id"] != "bitround");
    }
    cell.into_iter().for_each(|cell| size_shuffles(metadata, cell.size));
    let dtype = metadata["data_type"].as_str().unwrap_or_default().to_owned();
    match metadata.get_mut("codecs") {
        Some(Value::Array(codecs)) => move_after_bytes(codecs, &dtype),
        _ => Ok(()),
    }
}

/// The NetCDF library writes a shuffle's size as 0, to mean that of a cell.
fn size_shuffles(metadata: &mut Value, size: usize) {
    let mend = |codec: &mut Value| {
        if codec["id"] == "shuffle" && (codec["elementsize"] == 0 || codec["elementsize"] == "0") {
            codec["elementsize"] = size.into();
        }
    };
    metadata.get_mut("filters").and_then(Value::as_array_mut).into_iter().flatten().for_each(mend);
    metadata.get_mut("compressor").into_iter().for_each(mend);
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
