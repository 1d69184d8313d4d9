//! The Zarr v3 group that both a view and an export present: everything but the array's own cells.

use bytes::Bytes;
use halocline_core::{
    Attrs, CoordValues, DType, Labels, Region, Result, Schema, check_name, ensure,
};
use serde_json::{Map, Value, json};

use super::{collection::Beside, names::filed};
use crate::{
    grid,
    integrity::{Checksum, FileSums, Manifest},
};

const COORD_CHUNK_BYTES: u64 = 4 << 20;

/// The codec of uncompressed cells.
pub fn plain_codec() -> Value {
    json!({"name": "bytes", "configuration": {"endian": "little"}})
}

/// The codec that puts a checksum after a chunk.
pub fn checksum_codec() -> Value {
    json!({"name": "crc32c"})
}

/// One of the group's arrays.
pub struct Node {
    pub name: String,
    /// Its cells, from 0.
    pub region: Region,
    /// The cells under one key.
    pub chunks: Vec<u64>,
    pub metadata: Value,
    records: Attrs,
}

impl Node {
    /// The key of the chunk at `index`.
    pub fn key(&self, index: &[u64]) -> String {
        index.iter().fold(format!("{}/c", self.name), |key, i| format!("{key}/{i}"))
    }

    /// The cells that a key holds, if it is one of this array's chunks.
    pub fn chunk(&self, key: &str) -> Option<Region> {
        let index = key.split('/').skip(2).map(|i| i.parse().ok()).collect::<Option<Vec<u64>>>()?;
        let all = self.indices();
        let inside =
            index.len() == all.rank() && all.0.iter().zip(&index).all(|(r, i)| r.contains(i));
        (inside && self.key(&index) == key).then(|| grid::cells(&index, &self.chunks, &self.region))
    }

    /// The indices of its keys.
    pub fn indices(&self) -> Region {
        grid::touched(&self.region, &self.chunks)
    }

    pub fn manifest_key(&self) -> String {
        format!("{}/{}", self.name, Manifest::KEY)
    }

    fn metadata_key(&self) -> String {
        format!("{}/zarr.json", self.name)
    }

    /// The key and the bytes of its manifest, given the sums of each of its keys in C order, and
    /// the name of each of its coordinates with the checksum of that one's manifest.
    fn manifest(&self, sums: &[FileSums], coordinates: Vec<(String, Checksum)>) -> (String, Bytes) {
        let (coordinates, coordinate_manifests) = coordinates.into_iter().unzip();
        let (files, hashes) = sums.iter().map(|sums| (sums.end, sums.hash)).unzip();
        let manifest = Manifest {
            metadata: Checksum::of(self.metadata.to_string().as_bytes()),
            coordinates,
            coordinate_manifests,
            grid: self.indices().shape(),
            files,
            hashes,
            records: self.records.clone(),
            dataset: None,
        };
        (self.manifest_key(), manifest.encode())
    }

    /// The bytes of one chunk of a coordinate.
    fn encode(&self, values: &CoordValues, chunk: &Region) -> Vec<u8> {
        match values {
            CoordValues::Numbers(dtype, bytes) => {
                grid::padded((&self.region, bytes), chunk, &self.chunks, dtype.size())
            }
            CoordValues::Text(names) => vlen_utf8(names),
        }
    }
}

/// An array and its coordinates, as keys and values.
pub struct Group {
    pub array: Node,
    coords: Vec<(Node, CoordValues)>,
}

impl Group {
    /// Describes an array whose keys each hold `chunks` cells, encoded by `codecs`.
    pub fn new(
        name: &str,
        schema: &Schema,
        (labels, beside): (&Labels, &Beside),
        chunks: Vec<u64>,
        codecs: Value,
    ) -> Result<Self> {
        check_name(name)?;
        let (schema, labels, records) = filed(name, schema, labels, beside);
        let mut coords = Vec::new();
        for coord in labels.coords {
            let region = Region::of_shape(&coord.project(&schema, &schema.region)?.shape());
            let (dtype, count, codec) = match &coord.values {
                CoordValues::Numbers(dtype, bytes) => {
                    (Some(*dtype), bytes.len() / dtype.size(), plain_codec())
                }
                CoordValues::Text(names) => {
                    (None, names.len(), json!({"name": "vlen-utf8", "configuration": {}}))
                }
            };
            let (name, cells) = (coord.name, region.cells());
            ensure!(count as u64 == cells, Invalid, "coordinate {name:?} must have {cells} values");
            let chunks = dtype.map_or(region.shape(), |dtype| {
                grid::divide(&region.shape(), dtype.size(), COORD_CHUNK_BYTES)
            });
            let codecs = json!([codec]);
            let metadata = metadata(coord.dims, dtype, &region, &chunks, codecs, coord.attrs);
            coords.push((
                Node { name, region, chunks, metadata, records: Attrs::new() },
                coord.values,
            ));
        }

        let region = Region::of_shape(&schema.region.shape());
        let (dims, attrs) = (schema.dims, labels.attrs);
        let metadata = metadata(dims, Some(schema.dtype), &region, &chunks, codecs, attrs);
        Ok(Self {
            array: Node { name: name.to_owned(), region, chunks, metadata, records },
            coords,
        })
    }

    /// Every file of an export but those of the array's cells, whose checksums are `files`. The
    /// coordinates get checksums too. The root's metadata is left to [`root`].
    pub fn export(&mut self, files: &[FileSums]) -> Vec<(String, Bytes)> {
        let (mut all, mut coordinates) = (Vec::new(), Vec::new());
        for (node, values) in &mut self.coords {
            node.metadata["codecs"] = json!([node.metadata["codecs"][0], checksum_codec()]);
            let mut checksums = Vec::new();
            for index in node.indices().points() {
                let mut bytes =
                    node.encode(values, &grid::cells(&index, &node.chunks, &node.region));
                bytes.extend(Checksum::of(&bytes).to_bytes());
                checksums.extend(FileSums::of(&bytes));
                all.push((node.key(&index), bytes.into()));
            }
            let (key, manifest) = node.manifest(&checksums, Vec::new());
            coordinates.push((node.name.clone(), Checksum::of(&manifest)));
            all.push((key, manifest));
        }
        all.push(self.array.manifest(files, coordinates));
        all.extend(
            self.nodes().map(|node| (node.metadata_key(), node.metadata.to_string().into())),
        );
        all
    }

    /// A metadata document, or a chunk of a coordinate.
    pub fn get(&self, key: &str) -> Option<Bytes> {
        if key == "zarr.json" {
            return Some(root([self], &Attrs::new()).1);
        }
        if let Some(node) = self.nodes().find(|node| node.metadata_key() == key) {
            return Some(node.metadata.to_string().into());
        }
        let mut coords = self.coords.iter();
        coords.find_map(|(node, values)| Some(node.encode(values, &node.chunk(key)?).into()))
    }

    fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.coords.iter().map(|(node, _)| node).chain([&self.array])
    }
}

/// The key and the bytes of a store's own metadata. HTTP cannot list a folder, so it carries every
/// array's too.
pub fn root<'a>(groups: impl IntoIterator<Item = &'a Group>, attrs: &Attrs) -> (String, Bytes) {
    let nodes = groups.into_iter().flat_map(Group::nodes);
    let nodes: Map<_, _> = nodes.map(|node| (node.name.clone(), node.metadata.clone())).collect();
    let root = json!({
        "zarr_format": 3,
        "node_type": "group",
        "attributes": attrs,
        "consolidated_metadata": {"kind": "inline", "must_understand": false, "metadata": nodes},
    });
    ("zarr.json".to_owned(), root.to_string().into())
}

/// An array's `zarr.json`. With no `dtype`, it holds text.
fn metadata(
    dims: Vec<String>,
    dtype: Option<DType>,
    region: &Region,
    chunks: &[u64],
    codecs: Value,
    attrs: Attrs,
) -> Value {
    // In v3 xarray masks by the `_FillValue` attribute alone, so an integer's zeros stay zeros.
    let fill = match dtype {
        None => json!(""),
        Some(DType::Bool) => json!(false),
        Some(DType::Float32 | DType::Float64) => json!("NaN"),
        Some(_) => json!(0),
    };
    // An import knows an export by the order of the first keys.
    json!({
        "zarr_format": 3,
        "node_type": "array",
        "shape": region.shape(),
        "data_type": dtype.map_or("string".to_owned(), |dtype| dtype.to_string()),
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": chunks}},
        "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
        "fill_value": fill,
        "codecs": codecs,
        "attributes": attrs,
        "dimension_names": dims,
    })
}

/// A count, then each text after its length.
fn vlen_utf8(names: &[String]) -> Vec<u8> {
    let mut bytes = (names.len() as u32).to_le_bytes().to_vec();
    for name in names {
        bytes.extend((name.len() as u32).to_le_bytes());
        bytes.extend(name.as_bytes());
    }
    bytes
}
