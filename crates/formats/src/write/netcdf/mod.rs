//! Arrays written to a NetCDF file that appears whole or not at all.
//!
//! The classic format keeps cells in one block, so each part has a known place and parts can be
//! written at once, in any order.

mod header;

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};

use halocline_core::{Attrs, Coord, CoordValues, DType, Region, Result, Schema, ensure, error};
use serde_json::Value;

use self::header::{Attribute, Type, Variable};
use super::{
    Collection, Member,
    draft::{Draft, Kind, is_empty_file, starts_with},
    names::filed,
};
use crate::{
    grid,
    integrity::{records, trailer},
};

const PART_BYTES: u64 = 16 << 20;

const FILE: Kind = Kind {
    name: "NetCDF file",
    is_at: |path| starts_with(path, b"CDF") || starts_with(path, b"\x89HDF"),
    is_empty: is_empty_file,
};

/// A NetCDF file being written in a hidden folder beside its path. Dropping it removes the folder.
pub struct NetcdfExport {
    file: File,
    draft: Draft,
    /// The header and the coordinates. They go in last, so an abandoned draft is no NetCDF file.
    front: Vec<u8>,
    blocks: Vec<Block>,
    cells_written: AtomicU64,
}

/// Where an array's cells lie in the file.
struct Block {
    start: u64,
    whole: Region,
    cell_bytes: usize,
}

impl NetcdfExport {
    /// Whether a path ends as those of NetCDF files do.
    pub fn suits(path: &Path) -> bool {
        let ending = path.extension().unwrap_or_default();
        ["nc", "nc3", "nc4", "cdf", "netcdf"].iter().any(|known| ending.eq_ignore_ascii_case(known))
    }

    /// Starts a file. With `overwrite`, it will replace a NetCDF file at `path`, and nothing else.
    pub fn create(path: &Path, arrays: Collection, overwrite: bool) -> Result<Self> {
        let draft = Draft::new(path, FILE, overwrite)?;
        let front = front(&arrays)?;
        let (mut blocks, mut start) = (Vec::new(), front.len() as u64);
        for Member { schema, .. } in &arrays.members {
            let whole = Region::of_shape(&schema.region.shape());
            blocks.push(Block { start, whole, cell_bytes: schema.dtype.size() });
            start += schema.bytes().next_multiple_of(4);
        }
        let file = draft.write(|| File::create_new(draft.place()))?;
        draft.write(|| file.set_len(start))?;
        Ok(Self { file, draft, front, blocks, cells_written: AtomicU64::new(0) })
    }

    /// The regions to write of the `nth` array: whole `tile`s, joined along rows to make writes long.
    pub fn parts(&self, nth: usize, tile: &[u64]) -> Vec<Region> {
        let Block { ref whole, cell_bytes, .. } = self.blocks[nth];
        let mut sides = grid::clip(tile, &whole.shape());
        for axis in (0..sides.len()).rev() {
            let times = (PART_BYTES / grid::bytes(&sides, cell_bytes)).max(1);
            sides[axis] = whole.len(axis).min(sides[axis] * times);
        }
        grid::pieces(whole, &sides).collect()
    }

    /// Writes one of [`Self::parts`], once. Many threads may write at a time.
    pub fn write(&self, nth: usize, part: &Region, cells: &[u8]) -> Result<()> {
        let Block { start, ref whole, cell_bytes: size } = self.blocks[nth];
        let fits = whole.contains(part) && cells.len() as u64 == part.cells() * size as u64;
        ensure!(fits, Invalid, "{} bytes for {:?} are no part of the export", cells.len(), part.0);
        let cut = (0..part.rank()).rfind(|&axis| part.len(axis) < whole.len(axis));
        let run = part.cells_over(cut.unwrap_or(0)..part.rank());
        for (number, cells) in (0..).zip(cells.chunks(run as usize * size)) {
            let place = whole.place(&part.point(number * run));
            let offset = start + place * size as u64;
            self.draft.write(|| self.file.write_all_at(&big_endian(cells, size), offset))?;
        }
        self.cells_written.fetch_add(part.cells(), Ordering::Relaxed);
        Ok(())
    }

    /// Makes the file durable and moves it to its path. Every part must have been written.
    pub fn finish(self) -> Result<()> {
        let Self { file, draft, front, blocks, cells_written } = self;
        let is_whole =
            cells_written.into_inner() == blocks.iter().map(|it| it.whole.cells()).sum::<u64>();
        ensure!(is_whole, Invalid, "parts of {} are unwritten", draft.path.display());
        draft.write(|| trailer::append(&file, &front))?;
        draft.write(|| file.write_all_at(&front, 0).and_then(|()| file.sync_all()))?;
        draft.publish()
    }
}

/// All that comes before the arrays' cells.
fn front(Collection { members, attrs, beside }: &Collection) -> Result<Vec<u8>> {
    let (mut dims, mut coords, mut arrays) = (Vec::new(), Vec::<Coord>::new(), Vec::new());
    let mut recorded = Vec::new();
    for Member { name, schema, labels } in members {
        let (schema, labels, records) = filed(name, schema, labels, beside);
        recorded.push((name.clone(), records));
        for dim in schema.dims.iter().cloned().zip(schema.region.shape()) {
            dims.extend((!dims.contains(&dim)).then_some(dim));
        }
        for coord in labels.coords {
            coords.extend(coords.iter().all(|it| it.name != coord.name).then_some(coord));
        }
        arrays.push(array(name, &schema, labels.attrs, axes(&dims, &schema.dims)?));
    }
    let (mut variables, mut values) = (Vec::new(), Vec::new());
    for coord in &coords {
        let mut axes = axes(&dims, &coord.dims)?;
        let (kind, attributes, bytes) = match &coord.values {
            CoordValues::Numbers(dtype, bytes) => {
                let attributes = attributes(*dtype, &coord.attrs);
                (Type::of(*dtype), attributes, big_endian(bytes, dtype.size()))
            }
            CoordValues::Text(names) => {
                let width = names.iter().map(String::len).fold(1, usize::max);
                let mut dim = format!("string{width}");
                while arrays.iter().any(|other| other.name == dim)
                    || dims.iter().any(|(other, _)| *other == dim)
                    || coords.iter().any(|other| other.name == dim)
                {
                    dim.push('_');
                }
                axes.push(dims.len());
                dims.push((dim, width as u64));
                let padded =
                    |name: &String| [name.as_bytes(), &vec![0; width - name.len()]].concat();
                let mut attributes = Attribute::all(&coord.attrs);
                attributes.push(Attribute::text("_Encoding", "utf-8"));
                (Type::CHAR, attributes, names.iter().flat_map(padded).collect())
            }
        };
        let name = coord.name.clone();
        variables.push(Variable { name, dims: axes, kind, attributes, bytes: bytes.len() as u64 });
        values.extend(bytes);
        values.resize(values.len().next_multiple_of(4), 0);
    }
    variables.extend(arrays);
    let gap = records::encode(&records::joined(recorded));
    let header = header::encode(&dims, &Attribute::all(attrs), &variables, gap.len())?;
    Ok([header, gap, values].concat())
}

/// The places of some dimensions among `all` of a file's.
fn axes(all: &[(String, u64)], dims: &[String]) -> Result<Vec<usize>> {
    let place = |dim: &String| all.iter().position(|it| it.0 == *dim);
    dims.iter()
        .map(|dim| place(dim).ok_or_else(|| error!(Invalid, "no dimension {dim:?}")))
        .collect()
}

fn array(name: &str, schema: &Schema, mut attrs: Attrs, dims: Vec<usize>) -> Variable {
    if let Some(Value::String(names)) = attrs.get_mut("coordinates") {
        *names = header::composed(names);
    }
    let mut attributes = attributes(schema.dtype, &attrs);
    // Programs other than xarray need to be told that NaN is missing.
    let fill = "_FillValue";
    attributes.extend(match schema.dtype {
        dtype @ DType::Float32 => {
            Some(Attribute::numbers(fill, dtype, vec![f32::NAN.to_be_bytes()]))
        }
        dtype @ DType::Float64 => {
            Some(Attribute::numbers(fill, dtype, vec![f64::NAN.to_be_bytes()]))
        }
        _ => None,
    });
    let (kind, bytes) = (Type::of(schema.dtype), schema.bytes());
    Variable { name: name.into(), dims, kind, attributes, bytes }
}

/// NetCDF has no bool, so it is a byte with the mark that xarray looks for.
fn attributes(dtype: DType, attrs: &Attrs) -> Vec<Attribute> {
    let mut attrs = attrs.clone();
    if dtype == DType::Bool {
        attrs.insert("dtype".into(), "bool".into());
    }
    Attribute::all(&attrs)
}

fn big_endian(cells: &[u8], size: usize) -> Vec<u8> {
    // A constant size lets the compiler use vectors.
    fn reverse<const N: usize>(cells: &mut [u8]) {
        cells.as_chunks_mut::<N>().0.iter_mut().for_each(|cell| cell.reverse());
    }
    let mut cells = cells.to_vec();
    match size {
        2 => reverse::<2>(&mut cells),
        4 => reverse::<4>(&mut cells),
        8 => reverse::<8>(&mut cells),
        _ => {}
    }
    cells
}
