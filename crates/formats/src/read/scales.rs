//! The dimensions of NetCDF-4, which HDF5 keeps as datasets called scales.

use std::collections::{HashMap, HashSet};

use halocline_core::{Result, error};
use hdf5_reader::{Dataset, reference::resolve_object_reference};
use netcdf_reader::NcDimension;

use super::dataset::{child, is_within};

/// How the label starts of a scale that holds no coordinate.
const BARE_DIMENSION: &str = "This is a netCDF dimension but not a netCDF variable";
/// What comes before the name of a variable if a scale has that name, as with `y(x, y)`.
const BESIDE_SCALE: &str = "_nc4_non_coord_";
const UNLIMITED: u64 = u64::MAX;

/// A dataset, and the path of its group.
pub struct Member {
    pub group: String,
    pub cells: Dataset,
}

/// A file's dimensions.
pub struct Scales<'a> {
    /// By the addresses of their scales.
    dims: HashMap<u64, NcDimension>,
    /// Each scale, and the number that NetCDF gave it.
    all: Vec<(&'a Member, Option<i32>)>,
    /// The path of each scale, by its address.
    paths: HashMap<u64, String>,
}

pub fn last_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

/// The name of the variable that a dataset holds, if it holds one.
pub fn variable_name(Member { cells, .. }: &Member) -> Option<&str> {
    let name = last_name(cells.name());
    let is_bare = is_scale(cells) && text(cells, "NAME").starts_with(BARE_DIMENSION);
    (!is_bare).then(|| name.strip_prefix(BESIDE_SCALE).unwrap_or(name))
}

fn is_scale(cells: &Dataset) -> bool {
    text(cells, "CLASS") == "DIMENSION_SCALE"
}

fn text(cells: &Dataset, name: &str) -> String {
    cells.attribute(name).and_then(|it| it.read_string()).unwrap_or_default()
}

impl<'a> Scales<'a> {
    pub fn new(members: &'a [Member]) -> Self {
        let mut scales = Self { dims: HashMap::new(), all: Vec::new(), paths: HashMap::new() };
        for member @ Member { cells, .. } in members.iter().filter(|it| is_scale(&it.cells)) {
            scales.dims.entry(cells.address()).or_insert_with(|| NcDimension {
                name: last_name(cells.name()).into(),
                size: cells.shape().first().copied().unwrap_or(0),
                is_unlimited: cells.max_dims().and_then(<[u64]>::first) == Some(&UNLIMITED),
            });
            let id = cells.attribute("_Netcdf4Dimid").and_then(|it| it.read_scalar());
            scales.all.push((member, id.ok()));
            let path = || child(&member.group, last_name(cells.name()));
            scales.paths.entry(cells.address()).or_insert_with(path);
        }
        // An unlimited dimension is as long as the longest variable along it.
        for member in members {
            let Some(addresses) = scales.addresses(member) else { continue };
            for (address, &size) in addresses.iter().zip(member.cells.shape()) {
                if let Some(dim) = scales.dims.get_mut(address).filter(|dim| dim.is_unlimited) {
                    dim.size = dim.size.max(size);
                }
            }
        }
        scales.join_further_scales(members);
        scales
    }

    /// An axis may have several scales. The first names its dimension, and the others lie along
    /// that, unless they name one themselves.
    fn join_further_scales(&mut self, members: &[Member]) {
        let axes: Vec<_> = members.iter().filter_map(|it| attached(&it.cells)).flatten().collect();
        let mut settled: HashSet<_> = axes.iter().filter_map(|scales| scales.first()).collect();
        for (first, others) in axes.iter().filter_map(|scales| scales.split_first()) {
            for other in others {
                if let (Some(dim), Some(own)) = (self.dims.get(first), self.dims.get(other))
                    && dim.size == own.size
                    && settled.insert(other)
                {
                    self.dims.insert(*other, dim.clone());
                }
            }
        }
    }

    /// The paths of the scales on a dataset's axes.
    pub fn attached(&self, member: &Member) -> Vec<String> {
        let addresses = attached(&member.cells).into_iter().flatten().flatten();
        addresses.filter_map(|address| self.paths.get(&address).cloned()).collect()
    }

    /// The dimensions of a dataset. Where no scale could be meant, they are named by their sizes.
    pub fn dimensions(&self, member: &Member) -> Result<Vec<NcDimension>> {
        let find = |all: Vec<u64>| all.iter().map(|it| self.dims.get(it).cloned()).collect();
        let is_plain = || {
            member.cells.attribute("DIMENSION_LIST").is_err()
                && self.all.iter().all(|(scale, _)| !is_within(&member.group, &scale.group))
        };
        let named = self.addresses(member).and_then(find);
        named.or_else(|| is_plain().then(|| by_size(member.cells.shape()))).ok_or_else(|| {
            let path = child(&member.group, last_name(member.cells.name()));
            error!(Invalid, "dataset {path:?} lacks NetCDF's dimensions, or they are damaged")
        })
    }

    /// The address of the scale on each of a dataset's axes.
    fn addresses(&self, Member { group, cells }: &Member) -> Option<Vec<u64>> {
        let addresses: Vec<u64> = match cells.ndim() {
            0 => Vec::new(),
            1 if is_scale(cells) => vec![cells.address()],
            // A scale cannot refer to others, so NetCDF lists their numbers.
            _ if is_scale(cells) => {
                let ids = cells.attribute("_Netcdf4Coordinates").ok()?.read_1d::<i32>().ok()?;
                let address = |id: &i32| {
                    let mut nearest_first = self.all.iter().rev();
                    let found = nearest_first
                        .find(|(scale, own)| *own == Some(*id) && is_within(group, &scale.group));
                    Some(found?.0.cells.address())
                };
                ids.iter().map(address).collect::<Option<_>>()?
            }
            _ => attached(cells)?.iter().map(|all| all.first().copied()).collect::<Option<_>>()?,
        };
        (addresses.len() == cells.ndim()).then_some(addresses)
    }
}

/// The addresses of the scales that a dataset lists for each of its axes.
fn attached(cells: &Dataset) -> Option<Vec<Vec<u64>>> {
    // A reference is a count, an address and an index.
    let entry_bytes = cells.vlen_reference_size();
    let size = entry_bytes - 2 * size_of::<u32>();
    let addresses = |entry| {
        let bytes = cells.resolve_vlen_reference_bytes(entry, size).ok()?;
        bytes.chunks_exact(size).map(|it| resolve_object_reference(it, size as u8).ok()).collect()
    };
    let list = cells.attribute("DIMENSION_LIST").ok()?.raw_data;
    list.chunks_exact(entry_bytes).take(cells.ndim()).map(addresses).collect()
}

/// Dimensions such as `dim_3` and `dim_3_2`, for a square of 3 by 3.
fn by_size(shape: &[u64]) -> Vec<NcDimension> {
    let dim = |(axis, &size): (usize, &u64)| {
        let name = match shape[..axis].iter().filter(|&&earlier| earlier == size).count() {
            0 => format!("dim_{size}"),
            earlier => format!("dim_{size}_{}", earlier + 1),
        };
        NcDimension { name, size, is_unlimited: false }
    };
    shape.iter().enumerate().map(dim).collect()
}
