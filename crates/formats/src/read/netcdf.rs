//! NetCDF-3 and NetCDF-4 files.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use halocline_core::{DType, Region, Result, ensure, error};
use hdf5_reader::{Hdf5File, Storage, StorageBuffer};
use netcdf_reader::{
    NcAttrValue, NcAttribute, NcDimension, NcFile, NcGroup, NcMetadataMode, NcOpenOptions,
    NcSliceInfo, NcSliceInfoElem, NcType, NcVariable, classic::data::compute_record_stride,
    nc4::attributes::extract_variable_attributes,
};
use serde_json::Value;

use super::{
    damaged,
    dataset::{Content, Dataset, File, Variable, child},
    halves,
    hdf5::{self, float, one_or_many},
    stored::{Fetch, Stored, bytes_of},
};
use crate::{files::Blob, grid, numbers::with_type};

struct NetCdf {
    file: Arc<NcFile>,
    /// NetCDF-4 seen as the HDF5 that it is, which alone tells how a variable is chunked.
    hdf5: Option<Hdf5File>,
}

/// A file's bytes and nothing else, so that no link in it can lead to another.
struct Contents(Arc<dyn Blob>);

impl Storage for Contents {
    fn len(&self) -> u64 {
        self.0.size()
    }

    fn read_range(&self, offset: u64, len: usize) -> hdf5_reader::error::Result<StorageBuffer> {
        StorageBuffer::from_shared_owner(Arc::new(self.0.read(offset, len)?), 0, len)
    }
}

/// Opens a file, and refuses one that is shorter than its header says.
pub fn open(file: Arc<dyn Blob>) -> Result<Dataset> {
    let storage = Arc::new(Contents(file));
    let open = |metadata_mode| {
        let file = NcFile::from_storage_with_options(
            storage.clone(),
            NcOpenOptions { metadata_mode, ..hdf5::options() },
        )?;
        file.root_group()?;
        Ok(file)
    };
    // The library refuses a whole file for one attribute that it cannot decode, such as a Latin-1
    // degree sign, or one variable of float16. Its lenient mode drops them, and they are put back.
    let file = open(NcMetadataMode::Strict).or_else(|cause| match &cause {
        netcdf_reader::Error::InvalidData(why)
            if why.starts_with("attribute ") || why.contains("float size 2 ") =>
        {
            open(NcMetadataMode::Lossy)
        }
        _ => Err(cause),
    });
    let file = file.map_err(|cause| match cause {
        netcdf_reader::Error::InvalidMagic => {
            error!(Invalid, "it is not a NetCDF file, a Zarr store or a zip of one")
        }
        cause => damaged(cause),
    })?;
    let (hdf5, due) = match file.as_classic() {
        Some(classic) => (None, classic_length(classic.root_group())?),
        None => {
            let hdf5 = Hdf5File::from_storage_with_options(storage.clone(), hdf5::options().into());
            let hdf5 = hdf5.map_err(damaged)?;
            let due = hdf5.superblock().eof_address;
            (Some(hdf5), due)
        }
    };
    let found = storage.len();
    ensure!(
        found >= due,
        Corrupt,
        "it is cut short: its header needs {due} bytes, and it has {found}"
    );

    let all = all_groups(file.root_group().map_err(damaged)?);
    let (mut variables, mut groups) = (Vec::new(), BTreeMap::new());
    for (path, group) in &all {
        variables.extend(group.variables.iter().map(|v| listed(path, v)));
        let attrs = group.attributes.iter().filter_map(|a| Some((a.name.clone(), attribute(a)?.0)));
        groups.insert(path.clone(), attrs.collect());
    }
    if let Some(hdf5) = &hdf5 {
        variables.extend(half_variables(hdf5, &all)?);
        variables.iter_mut().try_for_each(|variable| hdf5::restore_attributes(hdf5, variable))?;
    }
    Ok(Dataset {
        variables,
        groups,
        damaged: BTreeMap::new(),
        file: Box::new(NetCdf { file: Arc::new(file), hdf5 }),
    })
}

/// Every group, with its path.
fn all_groups(root: &NcGroup) -> Vec<(String, &NcGroup)> {
    let (mut all, mut unseen) = (Vec::new(), vec![(String::new(), root)]);
    while let Some((path, group)) = unseen.pop() {
        unseen.extend(group.groups.iter().rev().map(|inner| (child(&path, &inner.name), inner)));
        all.push((path, group));
    }
    all
}

/// The variables of 16-bit floats, which the library does not list.
fn half_variables(hdf5: &Hdf5File, groups: &[(String, &NcGroup)]) -> Result<Vec<Variable>> {
    let mut variables = Vec::new();
    for (path, group) in groups {
        let (_, mut names) = hdf5.group(path).and_then(|it| it.member_names()).map_err(damaged)?;
        names.retain(|name| group.variables.iter().all(|listed| listed.name != *name));
        for path in names.iter().map(|name| child(path, name)) {
            let cells = hdf5.dataset(&path).ok().filter(|cells| halves::is_half(cells.dtype()));
            let Some(cells) = &cells else { continue };
            let content = match halves::is_standard(cells) {
                true => Content::Numbers(DType::Float32),
                false => Content::Other("bfloat16".into()),
            };
            let attrs =
                extract_variable_attributes(cells, NcMetadataMode::Lossy).map_err(damaged)?;
            let dims = halves::dimensions(hdf5, groups, cells)?;
            variables.push(variable(path, &dims, content, &attrs));
        }
    }
    Ok(variables)
}

/// Where a NetCDF-3 file's last cell ends.
fn classic_length(root: &NcGroup) -> Result<u64> {
    let stride = compute_record_stride(&root.variables).map_err(damaged)?;
    root.variables.iter().try_fold(0, |length: u64, variable| {
        let (shape, size) = (variable.shape(), variable.dtype.size().map_err(damaged)?);
        let bytes = match shape.split_first() {
            Some((0, _)) => return Ok(length),
            Some((records, record)) if variable.is_record_var => {
                stride.saturating_mul(records - 1).saturating_add(grid::bytes(record, size))
            }
            _ => grid::bytes(&shape, size),
        };
        Ok(length.max(variable.data_offset.saturating_add(bytes)))
    })
}

fn listed(group: &str, from: &NcVariable) -> Variable {
    // The last dimension of characters runs along each text.
    let rank = from.dimensions.len().saturating_sub(usize::from(from.dtype == NcType::Char));
    let path = child(group, &from.name);
    variable(path, &from.dimensions[..rank], content(&from.dtype), &from.attributes)
}

fn variable(
    path: String,
    dims: &[NcDimension],
    content: Content,
    attrs: &[NcAttribute],
) -> Variable {
    let attrs: Vec<_> = attrs.iter().filter_map(|a| Some((&a.name, attribute(a)?))).collect();
    Variable {
        path,
        dims: dims.iter().map(|dim| dim.name.clone()).collect(),
        shape: dims.iter().map(|dim| dim.size).collect(),
        content,
        is_fill_presumed: false,
        attr_types: attrs
            .iter()
            .filter_map(|(name, (_, t))| Some(((*name).clone(), (*t)?)))
            .collect(),
        attrs: attrs.into_iter().map(|(name, (value, _))| (name.clone(), value)).collect(),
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
fn attribute(attribute: &NcAttribute) -> Option<(Value, Option<DType>)> {
    fn list<T: Clone + Into<Value>>(values: &[T]) -> Vec<Value> {
        values.iter().cloned().map(Into::into).collect()
    }
    let (values, dtype) = match &attribute.value {
        NcAttrValue::Chars(text) => (vec![text.as_str().into()], None),
        NcAttrValue::Strings(texts) => (list(texts), None),
        NcAttrValue::Bytes(xs) => (list(xs), Some(DType::Int8)),
        NcAttrValue::Shorts(xs) => (list(xs), Some(DType::Int16)),
        NcAttrValue::Ints(xs) => (list(xs), Some(DType::Int32)),
        NcAttrValue::Int64s(xs) => (list(xs), Some(DType::Int64)),
        NcAttrValue::UBytes(xs) => (list(xs), Some(DType::UInt8)),
        NcAttrValue::UShorts(xs) => (list(xs), Some(DType::UInt16)),
        NcAttrValue::UInts(xs) => (list(xs), Some(DType::UInt32)),
        NcAttrValue::UInt64s(xs) => (list(xs), Some(DType::UInt64)),
        NcAttrValue::Floats(xs) => {
            (xs.iter().map(|&x| float(x.into())).collect(), Some(DType::Float32))
        }
        NcAttrValue::Doubles(xs) => (xs.iter().map(|&x| float(x)).collect(), Some(DType::Float64)),
        NcAttrValue::UserDefined { .. } => return None,
    };
    Some((one_or_many(values), dtype))
}

impl File for NetCdf {
    fn numbers(&self, variable: &Variable, dtype: DType) -> Result<Stored> {
        let Some(hdf5) = &self.hdf5 else {
            let (file, path) = (self.file.clone(), variable.path.clone());
            let fetch: Fetch = Box::new(move |region| read_classic(&file, &path, dtype, region));
            return Stored::new(&variable.shape, dtype.size(), None, fetch);
        };
        hdf5::numbers(hdf5, variable, dtype)
    }

    fn has_default_fills(&self) -> bool {
        true
    }

    fn is_half(&self, variable: &Variable) -> bool {
        let cells = self.hdf5.as_ref().and_then(|hdf5| hdf5.dataset(&variable.path).ok());
        cells.is_some_and(|cells| halves::is_half(cells.dtype()))
    }

    fn text(&self, variable: &Variable) -> Result<Vec<String>> {
        self.file.read_variable_as_strings(&variable.path).map_err(damaged)
    }
}

fn read_classic(file: &NcFile, path: &str, dtype: DType, region: &Region) -> Result<Bytes> {
    let slices =
        region.0.iter().map(|r| NcSliceInfoElem::Slice { start: r.start, end: r.end, step: 1 });
    let slice = NcSliceInfo { selections: slices.collect() };
    with_type!(dtype, T => {
        let cells = file.read_variable_slice::<T>(path, &slice).map_err(damaged)?;
        Ok(bytes_of(cells.into_raw_vec_and_offset().0))
    })
}
