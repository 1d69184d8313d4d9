//! What NetCDF-3 and NetCDF-4 files have in common.

use std::{collections::BTreeSet, sync::Arc};

use halocline_core::{Attrs, DType, Result, ensure, limits};
use hdf5_reader::{Storage, StorageBuffer};
use netcdf_reader::{NcAttrValue, NcAttribute, NcDimension, NcType};
use serde_json::Value;

use super::{
    classic,
    dataset::{Content, Dataset, Variable},
    hdf5::{float, one_or_many},
    netcdf4, text,
};
use crate::{files::Blob, grid};

/// A file's bytes and nothing else, so that no link in it can lead to another.
pub struct Contents(pub Arc<dyn Blob>);

impl Storage for Contents {
    fn len(&self) -> u64 {
        self.0.size()
    }

    fn read_range(&self, offset: u64, len: usize) -> hdf5_reader::error::Result<StorageBuffer> {
        StorageBuffer::from_shared_owner(Arc::new(self.0.read(offset, len)?), 0, len)
    }
}

/// Opens a file of either format.
pub fn open(file: Arc<dyn Blob>) -> Result<Dataset> {
    match file.read(0, 3).is_ok_and(|magic| magic == b"CDF"[..]) {
        true => classic::open(file),
        false => netcdf4::open(file),
    }
}

/// Refuses a file that is shorter than its header says.
pub fn check_length(found: u64, due: u64) -> Result<()> {
    ensure!(
        found >= due,
        Corrupt,
        "it is cut short: its header needs {due} bytes, and it has {found}"
    );
    Ok(())
}

/// Refuses to read more text than labels can hold. A small file can declare any amount.
pub fn check_text_size(shape: &[u64], size: usize) -> Result<()> {
    let (bytes, most) = (grid::bytes(shape, size), limits::LABEL_BYTES as u64);
    ensure!(
        bytes <= most,
        Invalid,
        "its {bytes} bytes of text are past the limit of {} MiB",
        most >> 20
    );
    Ok(())
}

/// A name without the zeros that pad it, if it has taken the place of a longer one.
pub fn name(padded: &str) -> String {
    padded.split('\0').next().unwrap_or_default().to_owned()
}

/// Makes texts of the `characters` that run along their variable's last dimension. As in xarray they
/// do, unless that dimension has any other use. Each character is then a text of its own.
pub fn join_characters(variables: &mut [Variable], is_characters: impl Fn(&Variable) -> bool) {
    let mut used = BTreeSet::new();
    for variable in &*variables {
        let others = variable.dims.len().saturating_sub(usize::from(is_characters(variable)));
        let names = variable.dims[..others].iter().map(String::as_str).chain([variable.name()]);
        used.extend(names.map(|name| (variable.group().to_owned(), name.to_owned())));
    }
    for variable in variables.iter_mut().filter(|it| is_characters(it)) {
        let last = variable.dims.last().map(|dim| (variable.group().to_owned(), dim.clone()));
        if last.is_some_and(|dim| !used.contains(&dim)) {
            variable.dims.pop();
            variable.shape.pop();
        }
    }
}

/// A variable's texts, from its characters.
pub fn texts(variable: &Variable, characters: &[u8]) -> Result<Vec<String>> {
    let count = grid::bytes(&variable.shape, 1) as usize;
    let width = characters.len() / count.max(1);
    text::decode(&variable.attrs, (0..count).map(|index| &characters[index * width..][..width]))
}

/// The attributes of a group.
pub fn attrs(all: &[NcAttribute]) -> Attrs {
    attributes(all).map(|(name, (value, _))| (name, value)).collect()
}

/// Each attribute that has a JSON form, by name. Once they have more values than an array may, long
/// lists are cut short. Their variable is then refused, and the file's others can still be read.
fn attributes(all: &[NcAttribute]) -> impl Iterator<Item = (String, (Value, Option<DType>))> {
    const SHORT_LIST: usize = 16;
    let mut left = limits::ATTRIBUTE_VALUES + 1;
    all.iter().filter_map(move |it| {
        let (value, dtype) = attribute(it, left.max(SHORT_LIST))?;
        left = left.saturating_sub(value.as_array().map_or(0, Vec::len));
        Some((name(&it.name), (value, dtype)))
    })
}

/// A variable, from what the library has made of its parts.
pub fn variable(
    path: String,
    dims: &[NcDimension],
    dtype: &NcType,
    attrs: &[NcAttribute],
) -> Variable {
    let attrs: Vec<_> = attributes(attrs).collect();
    Variable {
        path,
        dims: dims.iter().map(|dim| name(&dim.name)).collect(),
        shape: dims.iter().map(|dim| dim.size).collect(),
        content: content(dtype),
        is_fill_presumed: false,
        has_rounded_attrs: false,
        doubt: None,
        scales: Vec::new(),
        attr_types: attrs.iter().filter_map(|(name, (_, t))| Some((name.clone(), (*t)?))).collect(),
        attrs: attrs.into_iter().map(|(name, (value, _))| (name, value)).collect(),
    }
}

fn content(dtype: &NcType) -> Content {
    Content::Numbers(match dtype {
        NcType::Byte => DType::Int8,
        NcType::Short => DType::Int16,
        NcType::Int => DType::Int32,
        NcType::Int64 => DType::Int64,
        NcType::UByte => DType::UInt8,
        NcType::UShort => DType::UInt16,
        NcType::UInt => DType::UInt32,
        NcType::UInt64 => DType::UInt64,
        NcType::Float => DType::Float32,
        NcType::Double => DType::Float64,
        NcType::Enum { base, .. } => return content(base),
        NcType::Char | NcType::String => return Content::Text,
        NcType::Compound { .. } => return Content::Other("compound".into()),
        NcType::Opaque { .. } => return Content::Other("opaque".into()),
        NcType::Array { .. } => return Content::Other("array".into()),
        NcType::VLen { .. } => return Content::Other("vlen".into()),
    })
}

/// An attribute as JSON, with the type of its numbers. One of a user-defined type has no such form.
fn attribute(attribute: &NcAttribute, most: usize) -> Option<(Value, Option<DType>)> {
    fn list<T: Clone + Into<Value>>(values: &[T], most: usize) -> Vec<Value> {
        values.iter().take(most).cloned().map(Into::into).collect()
    }
    let (values, dtype) = match &attribute.value {
        NcAttrValue::Chars(text) => (vec![text.as_str().into()], None),
        NcAttrValue::Strings(texts) => (list(texts, most), None),
        NcAttrValue::Bytes(xs) => (list(xs, most), Some(DType::Int8)),
        NcAttrValue::Shorts(xs) => (list(xs, most), Some(DType::Int16)),
        NcAttrValue::Ints(xs) => (list(xs, most), Some(DType::Int32)),
        NcAttrValue::Int64s(xs) => (list(xs, most), Some(DType::Int64)),
        NcAttrValue::UBytes(xs) => (list(xs, most), Some(DType::UInt8)),
        NcAttrValue::UShorts(xs) => (list(xs, most), Some(DType::UInt16)),
        NcAttrValue::UInts(xs) => (list(xs, most), Some(DType::UInt32)),
        NcAttrValue::UInt64s(xs) => (list(xs, most), Some(DType::UInt64)),
        NcAttrValue::Floats(xs) => {
            (xs.iter().take(most).map(|&x| float(x.into())).collect(), Some(DType::Float32))
        }
        NcAttrValue::Doubles(xs) => {
            (xs.iter().take(most).map(|&x| float(x)).collect(), Some(DType::Float64))
        }
        NcAttrValue::UserDefined { .. } => return None,
    };
    Some((one_or_many(values), dtype))
}
