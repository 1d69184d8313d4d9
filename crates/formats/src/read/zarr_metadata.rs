//! Zarr v2 and v3 metadata, as Python writes it and xarray understands it.

use std::{collections::BTreeMap, sync::LazyLock};

use base64::{Engine, prelude::BASE64_STANDARD};
use halocline_core::{Attrs, DType, Result, ensure, error};
use regex::{Captures, Regex};
use serde_json::Value;

use super::{
    dataset::{Content, Variable, child},
    store::Store,
};
use crate::integrity::{Checksum, Manifest};

/// What a folder is.
pub enum Node {
    /// An array, with its metadata less the attributes.
    Array(Box<Variable>, Value),
    /// A group, which may have no metadata at all.
    Group(Attrs),
}

/// Reads a folder's metadata.
pub fn node(store: &Store, path: &str) -> Result<Node> {
    let document = |name| document(store, &child(path, name));
    let (metadata, attrs) = match document("zarr.json")? {
        Some(mut metadata) => {
            let attrs = metadata.remove("attributes").and_then(|attrs| attrs.as_object().cloned());
            (metadata.contains_key("shape").then_some(metadata), attrs)
        }
        None => (document(".zarray")?, document(".zattrs")?),
    };
    let attrs = attrs.unwrap_or_default();
    let Some(metadata) = metadata.map(Value::Object) else { return Ok(Node::Group(attrs)) };
    Ok(Node::Array(Box::new(variable(path, &metadata, attrs)?), metadata))
}

/// The manifest in a folder, if an export wrote it. Refuses metadata that differs from it.
pub fn manifest(store: &Store, path: &str) -> Result<Option<Manifest>> {
    let read = |key: &str| store.read(key).map_err(|cause| error!(Corrupt, "{key}: {cause}"));
    let (key, advice) = (child(path, Manifest::KEY), Manifest::ADVICE);
    let Some(bytes) = read(&key)? else { return Ok(None) };
    let manifest =
        Manifest::decode(&bytes).ok_or_else(|| error!(Corrupt, "{key} is damaged; {advice}"))?;
    let key = child(path, "zarr.json");
    ensure!(
        read(&key)?.is_some_and(|bytes| Checksum::of(&bytes) == manifest.metadata),
        Corrupt,
        "{key} is missing, or is not the file that was exported; {advice}"
    );
    Ok(Some(manifest))
}

fn document(store: &Store, key: &str) -> Result<Option<Attrs>> {
    // Python writes these three bare, which is not JSON. Strings are matched to pass over them.
    static WORDS: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#""(?:[^"\\]|\\.)*"|(NaN|-?Infinity)"#).expect("the pattern is valid")
    });
    let bytes = store.read(key).map_err(|cause| error!(Corrupt, "{key}: {cause}"))?;
    let Some(bytes) = bytes else { return Ok(None) };
    let text = String::from_utf8_lossy(&bytes);
    let text = WORDS.replace_all(&text, |found: &Captures| match found.get(1) {
        Some(word) => format!("{:?}", word.as_str()),
        None => found[0].to_owned(),
    });
    serde_json::from_str(&text)
        .map(Some)
        .map_err(|cause| error!(Corrupt, "{key} is damaged: {cause}"))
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
