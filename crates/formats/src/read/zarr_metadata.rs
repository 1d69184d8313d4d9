//! Zarr v2 and v3 metadata, as Python writes it and xarray understands it.

use std::{collections::BTreeMap, sync::LazyLock};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use halocline_core::{Attrs, DType, Result, ensure, error, limits};
use regex::{Captures, Regex};
use serde_json::{Value, json};

use super::{
    consolidated::Consolidated,
    dataset::{Content, Variable, child},
    exported::Exported,
    store::Store,
};
use crate::cf;

/// What a folder is.
pub enum Node {
    /// An array, with its metadata less the attributes.
    Array(Box<Variable>, Value),
    /// A group, which may have no metadata at all.
    Group(Attrs),
}

/// Reads a folder's metadata, and holds it to what the rest of the store says. Groups must be read
/// before the folders in them.
pub fn node(
    store: &Store,
    path: &str,
    consolidated: &mut Consolidated,
    exported: &mut Exported,
) -> Result<Node> {
    let document = |name| {
        let key = child(path, name);
        read(store, &key)?.map(|bytes| parse(&key, &bytes)).transpose()
    };
    let key = child(path, "zarr.json");
    let v3 = read(store, &key)?;
    exported.note(store, path, v3.as_deref())?;
    let (metadata, attrs, copy) = match v3 {
        Some(bytes) => {
            let mut metadata = parse(&key, &bytes)?;
            let mut take = |name| metadata.remove(name).and_then(|it| it.as_object().cloned());
            let (attrs, copy) = (take("attributes"), take("consolidated_metadata"));
            let attrs = Some(attrs.unwrap_or_default());
            (metadata.contains_key("shape").then_some(metadata), attrs, copy)
        }
        None => match document(".zarray")? {
            None => (None, document(".zattrs")?, document(".zmetadata")?),
            array => (array, document(".zattrs")?, None),
        },
    };
    consolidated.check(path, metadata.is_some(), attrs.is_some())?;
    consolidated.note(path, &copy.unwrap_or_default());
    let attrs = attrs.or_else(|| consolidated.attrs(path).cloned()).unwrap_or_default();
    let Some(mut metadata) = metadata.map(Value::Object) else { return Ok(Node::Group(attrs)) };
    // This is how the NetCDF library stores a scalar. Its one chunk has the same key either way.
    if attrs.get("_ARRAY_DIMENSIONS") == Some(&json!(["_scalar_"]))
        && [&metadata["shape"], &metadata["chunks"]] == [&json!([1]); 2]
    {
        (metadata["shape"], metadata["chunks"]) = (json!([]), json!([]));
    }
    let variable = variable(path, &metadata, attrs)?;
    consolidated.check_shape(path, &variable.shape)?;
    Ok(Node::Array(Box::new(variable), metadata))
}

/// A file of metadata, if it is there.
pub fn read(store: &Store, key: &str) -> Result<Option<Bytes>> {
    store.read(key).map_err(|cause| error!(Corrupt, "{key}: {cause}"))
}

fn parse(key: &str, bytes: &[u8]) -> Result<Attrs> {
    // Python writes these three bare, which is not JSON. Strings are matched to pass over them.
    static WORDS: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#""(?:[^"\\]|\\.)*"|(NaN|-?Infinity)"#).expect("the pattern is valid")
    });
    let text = String::from_utf8_lossy(bytes);
    let values =
        WORDS.split(&text).map(|bare| bare.matches([',', '[', '{']).count()).sum::<usize>();
    let most = limits::JSON_VALUES;
    ensure!(values <= most, Invalid, "the values in {key} are past the limit of {most}");
    let text = WORDS.replace_all(&text, |found: &Captures| match found.get(1) {
        Some(word) => format!("{:?}", word.as_str()),
        None => found[0].to_owned(),
    });
    serde_json::from_str(&text).map_err(|cause| error!(Corrupt, "{key} is damaged: {cause}"))
}

fn variable(path: &str, metadata: &Value, mut attrs: Attrs) -> Result<Variable> {
    let shape: Vec<u64> = serde_json::from_value(metadata["shape"].clone())
        .map_err(|_| error!(Corrupt, "array {path:?} has the shape {}", metadata["shape"]))?;
    let is_v2 = metadata["zarr_format"] == 2;
    let names = attrs.remove("_ARRAY_DIMENSIONS");
    // In v2 xarray masks the fill value. It opens only arrays with named dimensions, and in the
    // others the fill is a plain value.
    if let Some(fill) = attrs.get_mut("_FillValue") {
        *fill = base64_float(fill).unwrap_or(fill.take());
    }
    let fill = &metadata["fill_value"];
    let mut is_fill_presumed = false;
    if is_v2 && names.is_some() && !fill.is_null() {
        // Zero is also what zarr-python writes when it is given no fill value.
        let is_zero = fill.as_f64() == Some(0.0);
        match attrs.get_mut("_FillValue") {
            Some(_) if is_zero => {}
            Some(named) => *named = Value::from([named.take(), fill.clone()]),
            // The NetCDF library writes only six digits of its default.
            None if *fill == 9.96921e36 => {
                attrs.insert("_FillValue".into(), json!([fill, cf::FLOAT_FILL]));
            }
            None => {
                attrs.insert("_FillValue".into(), fill.clone());
                is_fill_presumed = is_zero;
            }
        }
    }
    let names = metadata.get("dimension_names").filter(|names| names.is_array()).or(names.as_ref());
    let dim = |axis: usize| {
        let name = names.and_then(|names| names[axis].as_str()).filter(|name| !name.is_empty());
        name.map_or_else(|| format!("dim_{axis}"), Into::into)
    };
    let content = if is_v2 { content_v2(metadata) } else { content_v3(&metadata["data_type"]) };
    let (path, dims) = (path.to_owned(), (0..shape.len()).map(dim).collect());
    Ok(Variable {
        path,
        dims,
        shape,
        content,
        attrs,
        attr_types: BTreeMap::new(),
        is_fill_presumed,
        scales: Vec::new(),
    })
}

/// xarray writes a float's `_FillValue` in v3 as the base64 of a float64.
fn base64_float(fill: &Value) -> Option<Value> {
    let x = f64::from_le_bytes(BASE64_STANDARD.decode(fill.as_str()?).ok()?.try_into().ok()?);
    Some(if x.is_finite() { x.into() } else { x.to_string().into() })
}

fn content_v3(data_type: &Value) -> Content {
    match data_type.as_str().or(data_type["name"].as_str()).unwrap_or("unknown") {
        "string" | "fixed_length_utf32" | "null_terminated_bytes" => Content::Text,
        "float16" => Content::Numbers(DType::Float32),
        name => name.parse().map_or_else(|_| Content::Other(name.into()), Content::Numbers),
    }
}

fn content_v2(metadata: &Value) -> Content {
    let Some(code) = metadata["dtype"].as_str() else { return Content::Other("structured".into()) };
    let (kind, size) = code.get(1..).and_then(|code| code.split_at_checked(1)).unwrap_or_default();
    let bits = u32::from(size.parse::<u16>().unwrap_or(0)) * 8;
    let name = match kind {
        "U" | "S" => return Content::Text,
        "O" if metadata["filters"][0]["id"] == "vlen-utf8" => return Content::Text,
        "b" => DType::Bool.to_string(),
        "i" => format!("int{bits}"),
        "u" => format!("uint{bits}"),
        "f" => format!("float{bits}"),
        "c" => format!("complex{bits}"),
        "M" => "datetime64".into(),
        "m" => "timedelta64".into(),
        _ => code.into(),
    };
    content_v3(&name.into())
}
