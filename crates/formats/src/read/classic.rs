//! NetCDF-3 files.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use halocline_core::{Attrs, DType, Region, Result, ensure, error, limits};
use hdf5_reader::{Storage, StorageBuffer};
use netcdf_reader::{
    Error, NcFile, NcGroup, NcSliceInfo, NcSliceInfoElem, NcVariable,
    classic::{data::compute_record_stride, header::parse_header},
};
use regex::bytes::Regex;
use serde_json::Value;

use super::{
    damaged,
    dataset::{Content, Dataset, File, Variable},
    finished::{Gaps, Search},
    netcdf::{self, Contents},
    stored::{Fetch, Stored, bytes_of},
    text, unwritten,
};
use crate::{
    files::{Blob, fault},
    grid,
    integrity::{records, trailer},
    numbers::with_type,
};

/// What the library reads in the hope that it holds the header.
const FIRST_READ_BYTES: u64 = 64 << 10;
/// An export's header is a little longer than its labels.
const HEADER_BYTES: u64 = 4 * limits::LABEL_BYTES as u64;

struct Classic {
    file: Arc<NcFile>,
    bytes: Arc<dyn Blob>,
    /// The name that the library knows each variable by.
    padded: BTreeMap<String, String>,
    /// Those of an export.
    records: Option<Attrs>,
    /// The whole records that follow those which its header counts.
    uncounted: u64,
}

/// A file that gives at least `header_bytes` to any read of its start. The library asks for more of
/// a long header by itself, unless its first read ends within an attribute.
struct WholeHeader {
    contents: Contents,
    header_bytes: u64,
}

impl Storage for WholeHeader {
    fn len(&self) -> u64 {
        self.contents.len()
    }

    fn read_range(&self, offset: u64, len: usize) -> hdf5_reader::error::Result<StorageBuffer> {
        let is_header = offset == 0 && len as u64 >= FIRST_READ_BYTES;
        let least = if is_header { self.header_bytes.min(self.len()) as usize } else { 0 };
        self.contents.read_range(offset, len.max(least))
    }
}

/// Opens a file, and refuses one whose variables are not all where they can be.
pub fn open(file: Arc<dyn Blob>) -> Result<Dataset> {
    let size = file.size();
    let file = trailer::checked(file).map_err(damaged)?;
    let parsed = parse(&file)?;
    let root = parsed.root_group().map_err(damaged)?;
    let end = end_of_cells(root)?;
    netcdf::check_length(file.size(), end)?;
    let front = front(&*file, &parsed, root)?;
    let uncounted = uncounted_records(&*file, root)?;
    if (root.attributes.is_empty() || records::decode(&front).is_some())
        && root.dimensions.iter().all(|dim| !dim.is_unlimited)
        && let Some(last) = root.variables.last()
    {
        let bytes = grid::bytes(&last.shape(), last.dtype.size().map_err(damaged)?);
        let end = (last.data_offset + bytes).next_multiple_of(4);
        trailer::check_not_lost(file.size(), end, last.data_offset).map_err(damaged)?;
    }
    let variable = |it: &NcVariable| {
        netcdf::variable(netcdf::name(&it.name), &it.dimensions, &it.dtype, &it.attributes)
    };
    let mut variables: Vec<_> = root.variables.iter().map(variable).collect();
    restore_units(&front, root, &mut variables);
    netcdf::join_characters(&mut variables, |it| it.content == Content::Text);
    let padded =
        root.variables.iter().map(|it| (netcdf::name(&it.name), it.name.clone())).collect();
    let groups = [(String::new(), netcdf::attrs(&root.attributes))].into();
    // An export of 0.2.0 has only its trailer, and one that is cut within that has only its records.
    let records = records::decode(&front).or_else(|| (file.size() < size).then(Attrs::new));
    let file =
        Box::new(Classic { file: Arc::new(parsed), bytes: file, padded, records, uncounted });
    Ok(Dataset { variables, groups, damaged: BTreeMap::new(), file })
}

/// Reads units again from the header, since the library marks each byte that is not UTF-8.
fn restore_units(header: &[u8], root: &NcGroup, variables: &mut [Variable]) {
    // The name's length, the padded name, the type of characters, their count, and they themselves.
    static UNITS: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?-u)\x05units\x00{6}\x02\x00{3,7}[^\x00]([^\x00]*)").expect("it is valid")
    });
    let mut stored = Vec::from_iter(UNITS.captures_iter(header));
    let mut global = netcdf::attrs(&root.attributes);
    for attrs in [&mut global].into_iter().chain(variables.iter_mut().map(|it| &mut it.attrs)) {
        if let Some(Value::String(units)) = attrs.get_mut("units")
            && units.contains(char::REPLACEMENT_CHARACTER)
            && let Some(at) = stored.iter().position(|it| String::from_utf8_lossy(&it[1]) == *units)
        {
            *units = text::units(&stored.remove(at)[1]).into();
        }
    }
}

fn parse(file: &Arc<dyn Blob>) -> Result<NcFile> {
    let mut header_bytes = FIRST_READ_BYTES;
    loop {
        let storage = WholeHeader { contents: Contents(file.clone()), header_bytes };
        match NcFile::from_storage(Arc::new(storage)) {
            Err(Error::InvalidData(why))
                if why.starts_with("classic attribute claims")
                    && header_bytes < file.size().min(HEADER_BYTES) =>
            {
                header_bytes *= 4;
            }
            parsed => return parsed.map_err(damaged),
        }
    }
}

/// Where a file's last cell ends.
fn end_of_cells(root: &NcGroup) -> Result<u64> {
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

/// The records that a file has room for after those that are counted. A writer counts its records in
/// the header only as it syncs or closes the file. A stream has no count, and must end with a record.
fn uncounted_records(file: &dyn Blob, root: &NcGroup) -> Result<u64> {
    let records = root.variables.iter().filter(|it| it.is_record_var);
    let Some(first) = records.min_by_key(|it| it.data_offset) else { return Ok(0) };
    let (stride, count) =
        (compute_record_stride(&root.variables).map_err(damaged)?, first.shape()[0]);
    let end = first.data_offset.saturating_add(stride.saturating_mul(count));
    let mut fixed = root.variables.iter().filter(|it| !it.is_record_var);
    if let Some(stray) =
        fixed.find(|it| count > 1 && (first.data_offset..end).contains(&it.data_offset))
    {
        return Err(error!(
            Corrupt,
            "it is damaged: {:?} lies over its records, where SciPy puts a scalar; write it again \
             with the NetCDF library, or without an unlimited dimension",
            stray.name
        ));
    }
    // After a single record such a scalar does no harm, and is no further record.
    let end = end.max(end_of_cells(root)?);
    // A file is padded to a multiple of four bytes.
    if file.size().div_ceil(4) <= end.div_ceil(4) {
        return Ok(0);
    }
    let is_stream = file.read(4, 4).map_err(|cause| fault(&cause))? == [u8::MAX; 4][..];
    ensure!(!is_stream, Corrupt, "it is cut short: it ends within record {count}");
    Ok((file.size() - end).checked_div(stride).unwrap_or(0))
}

/// All that comes before the first variable. It refuses variables that lie over the header or each
/// other, as when an offset has been zeroed.
fn front(file: &dyn Blob, parsed: &NcFile, root: &NcGroup) -> Result<Bytes> {
    let mut spans = Vec::new();
    for variable in root.variables.iter().filter(|it| !it.shape().contains(&0)) {
        let first = &variable.shape()[usize::from(variable.is_record_var)..];
        let bytes = grid::bytes(first, variable.dtype.size().map_err(damaged)?);
        spans.push((variable.data_offset, variable.data_offset.saturating_add(bytes)));
    }
    spans.sort();
    let Some(&(start, _)) = spans.first() else { return Ok(Bytes::new()) };
    let header = file.read(0, start.min(HEADER_BYTES) as usize).map_err(|cause| fault(&cause))?;
    let is_apart = header.len() > 4
        && parse_header(&header, parsed.format()).is_ok()
        && spans.windows(2).all(|pair| pair[0].1 <= pair[1].0);
    ensure!(is_apart, Corrupt, "it is damaged: its variables lie over its header or each other");
    Ok(header)
}

impl File for Classic {
    fn numbers(&self, variable: &Variable, dtype: DType) -> Result<Stored> {
        let (file, path) = (self.file.clone(), self.padded[&variable.path].clone());
        let fetch: Fetch = Box::new(move |region| read(&file, &path, dtype, region));
        Stored::new(&variable.shape, dtype.size(), None, fetch)
    }

    fn has_default_fills(&self) -> bool {
        true
    }

    fn is_half(&self, _: &Variable) -> bool {
        false
    }

    fn records(&self, variable: &Variable) -> Option<Attrs> {
        Some(records::of_member(self.records.as_ref()?, variable.name()))
    }

    fn gaps(&self, variable: &Variable, dtype: DType, _: Search) -> Result<Gaps> {
        let stored = self.file.variable(&self.padded[&variable.path]).map_err(damaged)?;
        let trace = (stored.is_record_var && self.uncounted > 0).then(|| {
            let counted = variable.shape[0];
            format!("it holds {} records and its header counts {counted}", counted + self.uncounted)
        });
        // A new record is filled as a whole, and is what NetCDF-4 would leave as absent chunks.
        // One cell of it may truly be missing, unless that is its label.
        let is_never_missing = variable.shape.len() > 1 || variable.dims == [variable.name()];
        let is_fill_a_gap = unwritten::is_fill_unnamed(variable, dtype)
            || stored.is_record_var
                && is_never_missing
                && variable.attrs.contains_key("_FillValue");
        let lacks_end = variable.has_steps()
            && is_fill_a_gap
            && unwritten::ends_in_fill(&self.numbers(variable, dtype)?, variable, dtype)?;
        Ok(Gaps { absent_chunks: 0, lacks_end, trace })
    }

    fn text(&self, variable: &Variable) -> Result<Vec<String>> {
        let stored = self.file.variable(&self.padded[&variable.path]).map_err(damaged)?;
        let shape = stored.shape();
        netcdf::check_text_size(&shape, 1)?;
        // The library always takes the last dimension to run along each text.
        let (records, record) = shape.split_at(usize::from(stored.is_record_var));
        let stride =
            compute_record_stride(self.file.variables().map_err(damaged)?).map_err(damaged)?;
        let read = |index| {
            self.bytes.read(stored.data_offset + index * stride, grid::bytes(record, 1) as usize)
        };
        let records: Result<Vec<_>, _> = (0..grid::bytes(records, 1)).map(read).collect();
        netcdf::texts(variable, &records.map_err(damaged)?.concat())
    }
}

fn read(file: &NcFile, path: &str, dtype: DType, region: &Region) -> Result<Bytes> {
    let slices =
        region.0.iter().map(|r| NcSliceInfoElem::Slice { start: r.start, end: r.end, step: 1 });
    let slice = NcSliceInfo { selections: slices.collect() };
    with_type!(dtype, T => {
        let cells = file.read_variable_slice::<T>(path, &slice).map_err(damaged)?;
        Ok(bytes_of(cells.into_raw_vec_and_offset().0))
    })
}
