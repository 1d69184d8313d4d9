//! NetCDF-4 files, whose variables are found in the HDF5 beneath them as the NetCDF C library does.
//!
//! `netcdf-reader` does that too. But it follows a cycle of links until the stack overflows, names a
//! dimension after its scale's label, and refuses a whole file for one odd dataset.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{Attrs, DType, Result, ensure, error};
use hdf5_reader::{
    Datatype, Hdf5File,
    btree_v2::{BTreeV2Header, BTreeV2Record, collect_btree_v2_records_storage},
    checksum::jenkins_lookup3,
    error::Error,
    group::Group,
    messages::{HdfMessage, datatype::StringSize},
    superblock::Superblock,
};
use netcdf_reader::{
    NcDimension,
    NcMetadataMode::Lossy,
    NcOpenOptions, NcType,
    nc4::{
        attributes::{
            extract_group_attributes, extract_variable_attributes, is_internal_attribute,
        },
        types::hdf5_to_nc_type,
    },
};

use super::{
    damaged,
    dataset::{Content, Dataset, File, Variable, child},
    edges::Cells,
    finished::{Gaps, Search},
    halves, hdf5, hdf5_gaps, heaps, netcdf,
    scales::{self, Member, Scales},
    stored::Stored,
    unwritten,
};
use crate::files::Blob;

/// Links can give a small file any number of paths.
const MOST_PATHS: usize = 200_000;
const MOST_DEPTH: usize = 64;

struct Netcdf4 {
    file: Arc<dyn Blob>,
    hdf5: Hdf5File,
    /// By the paths of their variables.
    cells: BTreeMap<String, hdf5_reader::Dataset>,
}

/// Opens a file, unless it is cut short or is still being written.
pub fn open(file: Arc<dyn Blob>) -> Result<Dataset> {
    let hdf5 = heaps::open(file.clone(), hdf5::options().into());
    let hdf5 = hdf5.map_err(|cause| match cause {
        Error::InvalidMagic => {
            error!(Invalid, "it is not a NetCDF file, a Zarr store or a zip of one{}", hint(&*file))
        }
        cause => damaged(cause),
    })?;
    ensure!(
        !is_open_for_writing(hdf5.superblock()),
        Invalid,
        "a program still has it open for writing, or died before closing it; import again once it \
         is at rest, or, to take what a dead writer left, import a copy made by nccopy"
    );
    netcdf::check_length(file.size(), hdf5.superblock().eof_address)?;

    let (groups, members) = walk(&hdf5)?;
    let scales = Scales::new(&members);
    let (mut variables, mut unreadable, mut cells) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    for member in &members {
        let Some(name) = scales::variable_name(member) else { continue };
        let path = child(&member.group, name);
        match scales.dimensions(member).and_then(|dims| variable(&path, &dims, &member.cells)) {
            Ok(variable) => {
                variables.push(Variable { scales: scales.attached(member), ..variable })
            }
            Err(cause) => drop(unreadable.insert(path.clone(), cause)),
        }
        cells.insert(path, member.cells.clone());
    }
    keep_plain_scales(&mut variables);
    netcdf::join_characters(&mut variables, |it| is_characters(&cells[&it.path]));
    let attrs = |(path, group)| Ok((path, group_attrs(&hdf5, &group)?));
    Ok(Dataset {
        variables,
        groups: groups.into_iter().map(attrs).collect::<Result<_>>()?,
        damaged: unreadable,
        file: Box::new(Netcdf4 { file, hdf5, cells }),
    })
}

/// What a file of another format is, if it is one that is often given by mistake.
fn hint(file: &dyn Blob) -> &'static str {
    match file.read(0, 4).unwrap_or_default()[..] {
        [0x1f, 0x8b, ..] => "; it is compressed with gzip, so run gunzip on it first",
        [b'B', b'Z', b'h', _] => "; it is compressed with bzip2, so run bunzip2 on it first",
        [b'G', b'R', b'I', b'B'] => "; it is GRIB, so convert it to NetCDF first",
        [0x0e, 0x03, 0x13, 0x01] => "; it is HDF4, so convert it to NetCDF first",
        _ => "",
    }
}

/// HDF5 lets anything be a scale, but only a row of numbers or texts can label an axis.
fn keep_plain_scales(variables: &mut [Variable]) {
    let is_plain = |it: &&Variable| it.dims.len() == 1 && !matches!(it.content, Content::Other(_));
    let plain = BTreeSet::from_iter(variables.iter().filter(is_plain).map(|it| it.path.clone()));
    variables.iter_mut().for_each(|it| it.scales.retain(|path| plain.contains(path)));
}

/// HDF5 sets a flag as it opens a file to write, and clears it last of all.
fn is_open_for_writing(superblock: &Superblock) -> bool {
    const WRITING: u32 = 0b001;
    /// Releases before 1.8 set this one too, and never cleared either.
    const FROM_OLD_RELEASE: u32 = 0b010;
    superblock.consistency_flags & (WRITING | FROM_OLD_RELEASE) == WRITING
}

type Groups = Vec<(String, Group)>;

/// Every group and dataset, by each path that does not pass through a group twice.
fn walk(hdf5: &Hdf5File) -> Result<(Groups, Vec<Member>)> {
    let (mut groups, mut members) = (Vec::new(), Vec::new());
    let mut unseen = vec![(String::new(), hdf5.root_group().map_err(damaged)?, Vec::new())];
    while let Some((path, group, mut outer)) = unseen.pop() {
        outer.push(group.address());
        let (inner, datasets) = group.members().map_err(damaged)?;
        for inner in inner.into_iter().rev().filter(|it| !outer.contains(&it.address())) {
            unseen.push((child(&path, scales::last_name(inner.name())), inner, outer.clone()));
        }
        members.extend(datasets.into_iter().map(|cells| Member { group: path.clone(), cells }));
        groups.push((path, group));
        ensure!(
            outer.len() <= MOST_DEPTH && groups.len() + unseen.len() + members.len() <= MOST_PATHS,
            Invalid,
            "its groups nest over {MOST_DEPTH} deep, or its links give over {MOST_PATHS} paths"
        );
    }
    Ok((groups, members))
}

/// A group's attributes. Only `coordinates` is needed, so a group that lacks that one does without
/// the rest if they cannot be read.
fn group_attrs(hdf5: &Hdf5File, group: &Group) -> Result<Attrs> {
    match extract_group_attributes(group, Lossy) {
        Ok(all) => {
            let mut attrs = netcdf::attrs(&all);
            for attribute in group.attributes().map_err(damaged)? {
                if let Some(text) = hdf5::lossy_text(&attribute)
                    && !is_internal_attribute(&attribute.name)
                {
                    attrs.entry(attribute.name).or_insert(text.into());
                }
            }
            Ok(attrs)
        }
        Err(_) if lacks_attribute(hdf5, group, "coordinates") == Some(true) => Ok(Attrs::new()),
        Err(cause) => Err(damaged(cause)),
    }
}

/// Whether the index of a group's attributes lacks a name, if it has a sound index.
fn lacks_attribute(hdf5: &Hdf5File, group: &Group, name: &str) -> Option<bool> {
    let header = hdf5.get_or_parse_header(group.address()).ok()?;
    let address = header.messages.iter().find_map(|message| match message {
        HdfMessage::AttributeInfo(info) => Some(info.btree_name_index_address),
        _ => None,
    })?;
    let (file, offset, length) = (hdf5.storage(), group.offset_size(), group.length_size());
    let index = BTreeV2Header::parse_at_storage(file, address, offset, length).ok()?;
    let records = collect_btree_v2_records_storage(file, &index, offset, length, None, &[], None);
    let due = jenkins_lookup3(name.as_bytes());
    let is_other =
        |it: &_| matches!(it, BTreeV2Record::AttributeNameHash { hash, .. } if *hash != due);
    Some(records.ok()?.iter().all(is_other))
}

fn variable(path: &str, dims: &[NcDimension], cells: &hdf5_reader::Dataset) -> Result<Variable> {
    // The library drops the attributes that it cannot decode, such as a Latin-1 degree sign.
    let attrs = extract_variable_attributes(cells, Lossy).map_err(damaged)?;
    let dtype = hdf5_to_nc_type(cells.dtype());
    let mut variable =
        netcdf::variable(path.into(), dims, dtype.as_ref().unwrap_or(&NcType::Float), &attrs);
    if halves::is_half(cells.dtype()) {
        if !halves::is_standard(cells) {
            variable.content = Content::Other("bfloat16".into());
        }
    } else if dtype.is_err() {
        variable.content = Content::Other(format!("{:?}", cells.dtype()));
    }
    hdf5::restore_attributes(cells, &mut variable)?;
    Ok(variable)
}

impl Netcdf4 {
    /// A variable's dataset, padded to this shape.
    fn padded(&self, variable: &Variable, shape: &[u64]) -> Result<Cells> {
        let cells = &self.cells[&variable.path];
        Cells::new(&self.hdf5, cells, shape, |filters| {
            let options = NcOpenOptions { filter_registry: Some(filters), ..hdf5::options() };
            let again = heaps::open(self.file.clone(), options.into()).map_err(damaged)?;
            again
                .dataset(&child(variable.group(), scales::last_name(cells.name())))
                .map_err(damaged)
        })
    }
}

impl File for Netcdf4 {
    fn numbers(&self, variable: &Variable, dtype: DType) -> Result<Stored> {
        let cells = (&self.cells[&variable.path], self.padded(variable, &variable.shape)?);
        hdf5::numbers(&self.hdf5, cells, variable, dtype)
    }

    fn has_default_fills(&self) -> bool {
        true
    }

    fn is_half(&self, variable: &Variable) -> bool {
        halves::is_half(self.cells[&variable.path].dtype())
    }

    fn gaps(&self, variable: &Variable, dtype: DType, search: Search) -> Result<Gaps> {
        if !variable.has_steps() {
            return Ok(Gaps::default());
        }
        let (cells, shape) = (&self.cells[&variable.path], &variable.shape);
        let mut gaps = hdf5_gaps::find(&self.hdf5, cells, shape, search.reads)?;
        // Room that the last step shares with earlier ones may have been stored for their sake. But
        // a dataset that can grow is as long as it is only because its last step was written.
        let grows = cells.max_dims().is_some_and(|most| most[0] == u64::MAX);
        let is_shared =
            cells.chunks().is_none_or(|it| !(shape[0] - 1).is_multiple_of(it[0].into()));
        if !gaps.lacks_end && is_shared && !grows && unwritten::is_fill_unnamed(variable, dtype) {
            let stored = self.numbers(variable, dtype)?;
            gaps.lacks_end = unwritten::ends_in_fill(&stored, variable, dtype)?;
        }
        Ok(gaps)
    }

    fn text(&self, variable: &Variable) -> Result<Vec<String>> {
        let cells = &self.cells[&variable.path];
        super::chunk_index::check(&self.hdf5, cells)?;
        // Characters may have one more dimension than their texts do.
        let shape = [&variable.shape, &cells.shape()[variable.shape.len()..]].concat();
        let size = cells.raw_element_size().map_err(damaged)?;
        netcdf::check_text_size(&shape, size)?;
        let padded = self.padded(variable, &shape)?;
        if !is_characters(cells) && !padded.has_unfiltered_edges() {
            return padded.filtered.read_strings().map_err(damaged);
        }
        let bytes = hdf5::raw_bytes(&padded, size)?;
        if matches!(cells.dtype(), Datatype::String { size: StringSize::Fixed(_), .. }) {
            return netcdf::texts(variable, &bytes);
        }
        let text = |reference| {
            let bytes = cells.resolve_vlen_reference_bytes(reference, 1).map_err(damaged)?;
            String::from_utf8(bytes).map_err(damaged)
        };
        bytes.chunks_exact(size).map(text).collect()
    }
}

fn is_characters(cells: &hdf5_reader::Dataset) -> bool {
    hdf5_to_nc_type(cells.dtype()).is_ok_and(|dtype| dtype == NcType::Char)
}
