//! Zarr v2 and v3 stores.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Attrs, DType, Error, Region, Result, ensure, error, limits};
use serde_json::{Value, json};
use zarrs::array::{Array, ArrayBytes, ArrayMetadata, ArrayShardedExt, ArraySubset, CodecOptions};

use super::{
    codecs,
    consolidated::Consolidated,
    damaged,
    dataset::{Dataset, File, Variable, child, is_within},
    exported::Exported,
    filters,
    finished::{Gaps, Search},
    halves::widen,
    nczarr::{self, RoundedMarkers},
    numpy_times::NumpyTime,
    roles,
    store::{Keys, Store},
    stored::{Fetch, Stored, bytes_of},
    text, zarr_gaps,
    zarr_metadata::{Node, node, read},
};
use crate::{
    grid,
    integrity::{self, Manifest},
};

/// Stops the search of a folder that is not a store.
const FOLDERS: usize = 20_000;
/// The most chunks in a shard, whose index is read whole.
const SHARD_CHUNKS: u64 = 1 << 24;

struct Zarr {
    store: Arc<Store>,
    metadata: BTreeMap<String, Value>,
    manifests: BTreeMap<String, Arc<Manifest>>,
}

/// Where in a store to look.
#[derive(Clone, Copy)]
pub enum Scope<'a> {
    /// At the array with this path, whose attributes are known to be rounded or not.
    Only { path: &'a str, is_rounded: bool },
    /// Below this folder, and in the groups above it, which may hold its coordinates.
    Around(&'a str),
}

/// Finds a store's arrays, at any depth and whether or not their groups have metadata.
pub fn open(store: Store, scope: Scope) -> Result<Dataset> {
    codecs::register_with_zarrs();
    integrity::codecs::register_with_zarrs();
    let (Scope::Only { path: wanted, .. } | Scope::Around(wanted)) = scope;
    let start = if let Scope::Only { path, .. } = scope { path } else { "" };
    let (mut consolidated, mut exported) = (Consolidated::default(), Exported::default());
    let (mut variables, mut groups, mut metadata) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    let (mut unseen, mut damaged) = (vec![start.to_owned()], BTreeMap::new());
    let (mut folders, mut dead_links, mut signed) = (Vec::new(), Vec::new(), Vec::new());
    while let Some(path) = unseen.pop() {
        ensure!(
            groups.len() < FOLDERS,
            Invalid,
            "it has over {FOLDERS} folders; give the store's own"
        );
        match node(&store, &path, &mut consolidated, &mut exported) {
            Err(cause) => drop(damaged.insert(path, cause)),
            Ok(Node::Array(mut variable, document)) => {
                let is_signed = signed.iter().any(|group: &String| is_within(&path, group));
                let is_known = matches!(scope, Scope::Only { is_rounded: true, .. });
                nczarr::mend(&mut variable, is_signed || is_known);
                variables.push(*variable);
                metadata.insert(path, document);
            }
            Ok(Node::Group(attrs)) if is_within(&path, wanted) || is_within(wanted, &path) => {
                let [mut names, links] =
                    store.folders(&path).map_err(|cause| error!(Invalid, "{path}/: {cause}"))?;
                dead_links.extend(links.iter().map(|name| child(&path, name)));
                names.extend(consolidated.folders(&path));
                let paths = names.iter().rev().map(|name| (name, child(&path, name)));
                let shown =
                    paths.filter(|(name, it)| !name.starts_with('.') || is_within(wanted, it));
                unseen.extend(shown.map(|(_, path)| path));
                folders.push(path.clone());
                signed.extend(nczarr::is_signed(&attrs).then(|| path.clone()));
                groups.insert(path, attrs);
            }
            Ok(Node::Group(_)) => folders.push(path),
        }
    }
    ensure!(
        !variables.is_empty() || !damaged.is_empty(),
        Invalid,
        "it is not a Zarr store: no array has a zarr.json or .zarray; {}",
        match store {
            Store::Folder(..) =>
                "to import NetCDF files in it, give a pattern such as 'FOLDER/*.nc'",
            Store::Zip { .. } => "it is a zip, so to import NetCDF files in it, unzip it first",
        }
    );
    if let Scope::Around(_) = scope {
        exported.check(&variables, &mut damaged);
    }
    let store = Arc::new(store);
    let file = Zarr { store: store.clone(), metadata, manifests: exported.manifests };
    let mut dataset = Dataset { variables, groups, damaged, file: Box::new(file) };
    let lost = lost_coordinates(&store, &dataset, &folders, &dead_links)?;
    dataset.damaged.extend(lost);
    Ok(dataset)
}

/// The folders and links that are named as a coordinate is, and hold neither an array nor a group.
fn lost_coordinates(
    store: &Store,
    dataset: &Dataset,
    folders: &[String],
    dead_links: &[String],
) -> Result<Vec<(String, Error)>> {
    let mut due = roles::coordinate_paths(dataset, |_| true);
    for variable in &dataset.variables {
        due.extend(variable.dims.iter().map(|dim| child(variable.group(), dim)));
    }
    // Without its attributes, an array of version 2 would be no coordinate. Listing its folder fails
    // if they are there after all.
    for bare in dataset.variables.iter().filter(|it| it.attrs.is_empty() && due.contains(&it.path))
    {
        store.folders(&bare.path).map_err(|cause| error!(Invalid, "{}/: {cause}", bare.path))?;
    }
    let mut lost = Vec::new();
    for path in folders.iter().chain(dead_links).filter(|&path| due.contains(path)) {
        let has = |name| Ok::<_, Error>(read(store, &child(path, name))?.is_some());
        let has_arrays = dataset.variables.iter().any(|it| is_within(&it.path, path));
        if dead_links.contains(path) || !(has_arrays || has("zarr.json")? || has(".zgroup")?) {
            let cause = error!(
                Corrupt,
                "the coordinate {path:?} has no zarr.json or .zarray, or is a link that leads \
                 nowhere; import a whole copy, or delete it to do without"
            );
            lost.push((path.clone(), cause));
        }
    }
    Ok(lost)
}

impl Zarr {
    /// Opens cells of `size` bytes.
    fn stored(&self, variable: &Variable, metadata: Value, size: usize) -> Result<Stored> {
        let (is_half, markers) = (is_half(&metadata), RoundedMarkers::of(variable));
        let time = NumpyTime::of(&metadata);
        let array = self.array(variable, metadata)?;
        let chunks = chunks(&array)?;
        let outer = outer_chunks(&array)?;
        let fetch: Fetch = Box::new(move |region| {
            let array = array.with_storage(Arc::new(array.storage().afresh()));
            let cells = retrieve(&array, region)?.into_fixed().map_err(damaged)?;
            if is_half {
                return Ok(bytes_of(widen(&cells)));
            }
            let mut cells = cells.into_owned();
            markers.restore(&mut cells, size);
            time.map_or(Ok(()), |time| time.convert(&mut cells))?;
            Ok(cells.into())
        });
        let stored = Stored::new(&variable.shape, size, Some(chunks), fetch)?;
        let is_export = self.manifests.contains_key(&variable.path);
        Ok(if is_export { stored.in_whole_shards(outer) } else { stored })
    }

    fn array(&self, variable: &Variable, mut metadata: Value) -> Result<Array<Keys>> {
        NumpyTime::as_counts(&mut metadata);
        filters::prepare(&mut metadata)?;
        let metadata = match metadata["zarr_format"].as_u64() {
            Some(2) => serde_json::from_value(metadata).map(ArrayMetadata::V2),
            _ => serde_json::from_value(metadata).map(ArrayMetadata::V3),
        };
        let manifest = self.manifests.get(&variable.path).cloned();
        let keys = Keys::new(self.store.clone(), variable.path.clone(), manifest);
        Array::new_with_metadata(Arc::new(keys), "/", metadata.map_err(damaged)?).map_err(damaged)
    }
}

impl File for Zarr {
    fn numbers(&self, variable: &Variable, dtype: DType) -> Result<Stored> {
        self.stored(variable, self.metadata[&variable.path].clone(), dtype.size())
    }

    fn has_default_fills(&self) -> bool {
        false
    }

    fn is_half(&self, variable: &Variable) -> bool {
        is_half(&self.metadata[&variable.path])
    }

    fn records(&self, variable: &Variable) -> Option<Attrs> {
        Some(self.manifests.get(&variable.path)?.records.clone())
    }

    fn lacks_hashes(&self, variable: &Variable) -> bool {
        self.manifests.get(&variable.path).is_some_and(|manifest| manifest.lacks_hashes())
    }

    fn gaps(&self, variable: &Variable, _: DType, search: Search) -> Result<Gaps> {
        if !variable.has_steps() {
            return Ok(Gaps::default());
        }
        let metadata = &self.metadata[&variable.path];
        let array = self.array(variable, metadata.clone())?;
        let keys = self.store.keys(&variable.path, search.files);
        let sides = outer_chunks(&array)?.into_iter().zip(chunks(&array)?);
        let shard: Vec<_> = sides.map(|(outer, inner)| outer / inner).collect();
        zarr_gaps::find((&array, metadata), &shard, &keys, search.reads)
    }

    fn text(&self, variable: &Variable) -> Result<Vec<String>> {
        let mut metadata = self.metadata[&variable.path].clone();

        let whole = Region::of_shape(&variable.shape);
        let Some((width, letter)) = fixed_text(&metadata) else {
            let array = self.array(variable, metadata)?;
            let cells = grid::bytes(&chunks(&array)?, 1);
            ensure!(cells <= SHARD_CHUNKS, Invalid, "its chunks of {cells} texts are too large");
            return array.retrieve_array_subset(&subset(&whole)).map_err(damaged);
        };
        ensure!(
            width > 0 && grid::bytes(&variable.shape, width) <= limits::LABEL_BYTES as u64,
            Invalid,
            "its texts of {width} bytes are empty or too long"
        );
        // `zarrs` knows few of NumPy's fixed-width texts, so they are read as plain bytes.
        if metadata["zarr_format"] == 2 {
            metadata["dtype"] = format!("|V{width}").into();
        } else {
            metadata["data_type"] = format!("r{}", 8 * width).into();
        }
        metadata["fill_value"] = json!(vec![0; width]);
        let bytes = self.stored(variable, metadata, width)?.read(&whole)?;
        match letter {
            Letter::Bytes => text::decode(&variable.attrs, bytes.chunks_exact(width)),
            Letter::Utf32(code) => {
                Ok(bytes.chunks_exact(width).map(|it| utf32(it, code)).collect())
            }
        }
    }
}

fn is_half(metadata: &Value) -> bool {
    metadata["data_type"] == "float16" || matches!(metadata["dtype"].as_str(), Some("<f2" | ">f2"))
}

/// How fixed-width text is stored.
#[derive(Clone, Copy)]
enum Letter {
    Bytes,
    Utf32(fn([u8; 4]) -> u32),
}

fn utf32(padded: &[u8], code: fn([u8; 4]) -> u32) -> String {
    let letters = padded.as_chunks().0.iter().map(|&bytes| char::from_u32(code(bytes)));
    let text: String = letters.map(|it| it.unwrap_or(char::REPLACEMENT_CHARACTER)).collect();
    text.trim_end_matches('\0').to_owned()
}

/// The bytes in each text of an array, if they are fixed.
fn fixed_text(metadata: &Value) -> Option<(usize, Letter)> {
    let (little, big) = (Letter::Utf32(u32::from_le_bytes), Letter::Utf32(u32::from_be_bytes));
    if let Some(code) = metadata["dtype"].as_str() {
        let (kind, count) = code.split_at_checked(2)?;
        let count = count.parse::<u32>().ok()? as usize;
        return Some(match kind {
            "<U" => (4 * count, little),
            ">U" => (4 * count, big),
            _ => (count, Letter::Bytes),
        });
    }
    let width = metadata["data_type"]["configuration"]["length_bytes"].as_u64()? as usize;
    let is_big = metadata["codecs"][0]["configuration"]["endian"] == "big";
    Some(match metadata["data_type"]["name"].as_str()? {
        "fixed_length_utf32" => (width, if is_big { big } else { little }),
        _ => (width, Letter::Bytes),
    })
}

fn sides(shape: Vec<std::num::NonZeroU64>) -> Vec<u64> {
    shape.into_iter().map(u64::from).collect()
}

/// The cells under one key.
fn outer_chunks(array: &Array<Keys>) -> Result<Vec<u64>> {
    array.chunk_shape(&vec![0; array.dimensionality()]).map(sides).map_err(damaged)
}

/// The least that can be decompressed alone.
fn chunks(array: &Array<Keys>) -> Result<Vec<u64>> {
    let outer = outer_chunks(array)?;
    let Some(inner) = array.effective_subchunk_shape().map(sides) else { return Ok(outer) };
    let count = grid::touched(&Region::of_shape(&outer), &inner).cells();
    ensure!(count <= SHARD_CHUNKS, Invalid, "its shards of {count} chunks are past the limit");
    Ok(inner)
}

fn retrieve(array: &Array<Keys>, region: &Region) -> Result<ArrayBytes<'static>> {
    // Callers spread their reads over the cores.
    let options = CodecOptions::default().with_concurrent_target(1);
    let cells = array.retrieve_array_subset_opt(&subset(region), &options);
    cells.map_err(|cause| damaged(format_args!("in the chunks of cells {:?}: {cause}", region.0)))
}

fn subset(region: &Region) -> ArraySubset {
    ArraySubset::new_with_ranges(&region.0)
}
