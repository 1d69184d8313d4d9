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
    numpy_times::NumpyTime,
    store::Store,
};
use crate::cf;

/// The fields of Zarr v3's metadata, for an array or a group.
const FIELDS: [&str; 12] = [
    "zarr_format",
    "node_type",
    "attributes",
    "consolidated_metadata",
    "shape",
    "data_type",
    "chunk_grid",
    "chunk_key_encoding",
    "fill_value",
    "codecs",
    "storage_transformers",
    "dimension_names",
];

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
            check_understood(&key, &metadata)?;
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
    // In v2 xarray masks the fill value. It opens only arrays with this attribute, and in the others
    // the fill is a plain value. A migration to v3 keeps the attribute.
    let is_fill_a_mask =
        attrs.contains_key("_ARRAY_DIMENSIONS") && NumpyTime::of(&metadata).is_none();
    let mut variable = variable(path, &metadata, attrs)?;
    let fill = &metadata["fill_value"];
    if is_fill_a_mask && metadata["zarr_format"] != 2 && fill.as_f64() == Some(0.0) {
        mask_migrated_zero(&mut variable, &metadata, document(".zarray")?);
    } else if is_fill_a_mask {
        mask(&mut variable, fill);
    }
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
    static UNITS: LazyLock<regex::bytes::Regex> = LazyLock::new(|| {
        regex::bytes::Regex::new(r#"(?-u)"units"\s*:\s*"[^"]*"#).expect("the pattern is valid")
    });
    let bytes = UNITS
        .replace_all(bytes, |it: &regex::bytes::Captures| super::text::units(&it[0]).into_owned());
    let text = String::from_utf8_lossy(&bytes);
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

/// Refuses a field that may change what the cells mean, as the specification says to.
fn check_understood(key: &str, metadata: &Attrs) -> Result<()> {
    for (name, value) in metadata {
        ensure!(
            FIELDS.contains(&name.as_str()) || value["must_understand"] == false,
            Invalid,
            "{key} has the field {name:?}, which a reader must understand and Halocline does not; \
             have the program that wrote it save a copy without that extension"
        );
    }
    Ok(())
}

/// Makes a fill value mark missing cells, as xarray does in Zarr v2.
fn mask(Variable { attrs, is_fill_presumed, .. }: &mut Variable, fill: &Value) {
    // Zero is also what zarr-python writes when it is given no fill value.
    let is_zero = fill.as_f64() == Some(0.0);
    match attrs.get_mut("_FillValue") {
        _ if fill.is_null() => {}
        Some(_) if is_zero => {}
        Some(named) => *named = Value::from([named.take(), fill.clone()]),
        // The NetCDF library writes only six digits of its default.
        None if *fill == 9.96921e36 => {
            attrs.insert("_FillValue".into(), json!([fill, cf::FLOAT_FILL]));
        }
        None => {
            attrs.insert("_FillValue".into(), fill.clone());
            *is_fill_presumed = is_zero;
        }
    }
}

/// A migration to v3 writes a fill value of 0 also where there was none. Only the metadata of `v2`
/// can tell which, if it has been kept.
fn mask_migrated_zero(variable: &mut Variable, metadata: &Value, v2: Option<Attrs>) {
    let is_migrated = metadata["chunk_key_encoding"]["name"] == "v2";
    if let Some(v2) = v2 {
        mask(variable, v2.get("fill_value").unwrap_or(&Value::Null));
    } else if is_migrated && !variable.attrs.contains_key("_FillValue") {
        variable.doubt = Some(
            "its migration to Zarr v3 has lost whether zeros are missing; if they are, give it the \
             attribute _FillValue = 0, and otherwise keep them",
        );
    }
}

fn variable(path: &str, metadata: &Value, mut attrs: Attrs) -> Result<Variable> {
    let shape: Vec<u64> = serde_json::from_value(metadata["shape"].clone())
        .map_err(|_| error!(Corrupt, "array {path:?} has the shape {}", metadata["shape"]))?;
    let is_v2 = metadata["zarr_format"] == 2;
    let names = attrs.remove("_ARRAY_DIMENSIONS");
    if let Some(fill) = attrs.get_mut("_FillValue") {
        *fill = base64_float(fill).unwrap_or(fill.take());
    }
    let names = metadata.get("dimension_names").filter(|names| names.is_array()).or(names.as_ref());
    let dim = |axis: usize| {
        let name = names.and_then(|names| names[axis].as_str()).filter(|name| !name.is_empty());
        name.map_or_else(|| format!("dim_{axis}"), Into::into)
    };
    let content = match NumpyTime::of(metadata) {
        Some(time) => {
            time.describe(&mut attrs);
            Content::Numbers(DType::Int64)
        }
        None if is_v2 => content_v2(metadata),
        None => content_v3(&metadata["data_type"]),
    };
    let (path, dims) = (path.to_owned(), (0..shape.len()).map(dim).collect());
    Ok(Variable {
        path,
        dims,
        shape,
        content,
        attrs,
        attr_types: BTreeMap::new(),
        is_fill_presumed: false,
        has_rounded_attrs: false,
        doubt: None,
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
