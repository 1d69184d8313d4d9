//! Format 1. Nothing in this file may change what it encodes.
//!
//! Records that derive `Serialize` are in [postcard](https://postcard.jamesmunns.com/wire-format):
//! their fields in order, integers as LEB128 varints, and a list as its length and then its items.
//! The others have a fixed size, with little-endian integers.

pub mod row;

use std::ops::Range;

use bytes::Bytes;
use halocline_core::{BrickId, DType, Digest, Result, Tiling, ensure, error};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{FileKind, STAMP_BYTES};
use crate::{
    Contents, Entry, Key, Manifest,
    index::{Extent, Index},
};

type Hash = [u8; 16];

/// A cell type is stored as its place in this list.
const DTYPES: [DType; 11] = {
    use DType::*;
    [Bool, Int8, Int16, Int32, Int64, UInt8, UInt16, UInt32, UInt64, Float32, Float64]
};

/// What a brick holds. The hash of this record is the brick's hash.
#[derive(Serialize, Deserialize)]
struct ContentsRecord {
    dtype: u32,
    /// The brick's cells on each axis.
    region: Vec<RangeRecord>,
    grid: Vec<AxisRecord>,
    tiles: Vec<Hash>,
    total_hashes: Vec<Hash>,
    slabs: Vec<Hash>,
}

#[derive(Serialize, Deserialize)]
struct RangeRecord {
    start: u64,
    end: u64,
}

/// How one axis is cut into tiles.
#[derive(Serialize, Deserialize)]
struct AxisRecord {
    origin: u64,
    tile_cells: u64,
}

/// A brick's index. The hash of this record names the file when it is another brick's layer.
#[derive(Serialize, Deserialize)]
struct IndexRecord {
    contents: ContentsRecord,
    extents: Vec<ExtentRecord>,
    layers: Vec<Hash>,
}

#[derive(Serialize, Deserialize)]
struct ExtentRecord {
    file: u64,
    bytes: RangeRecord,
}

/// One brick of a manifest. A manifest's file is its stamp, then a list of these in order of `brick`.
#[derive(Serialize, Deserialize)]
struct EntryRecord {
    brick: u64,
    cache_key: Hash,
    lineage_key: u64,
    /// The brick's number in the array for which its file was named.
    named_brick: u64,
    hash: Hash,
}

fn encode(record: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(record).expect("plain data always serialises")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let (record, rest) = postcard::take_from_bytes(bytes)?;
    ensure!(rest.is_empty(), Corrupt, "a stored record has bytes past its end");
    Ok(record)
}

fn hashes(digests: &[Digest]) -> Vec<Hash> {
    digests.iter().map(|digest| digest.0).collect()
}

fn digests(hashes: Vec<Hash>) -> Vec<Digest> {
    hashes.into_iter().map(Digest).collect()
}

impl RangeRecord {
    fn of(range: &Range<u64>) -> Self {
        Self { start: range.start, end: range.end }
    }

    fn read(self) -> Range<u64> {
        self.start..self.end
    }
}

impl ContentsRecord {
    fn of(contents: &Contents) -> Self {
        let dtype = DTYPES.iter().position(|&dtype| dtype == contents.dtype);
        let axis = |&(origin, tile_cells)| AxisRecord { origin, tile_cells };
        Self {
            dtype: dtype.expect("format 1 has every cell type") as u32,
            region: contents.tiling.region.0.iter().map(RangeRecord::of).collect(),
            grid: contents.tiling.grid().iter().map(axis).collect(),
            tiles: hashes(&contents.tiles),
            total_hashes: hashes(&contents.total_hashes),
            slabs: hashes(&contents.slabs),
        }
    }

    fn read(self) -> Result<Contents> {
        let dtype = DTYPES.get(self.dtype as usize).copied();
        let region = self.region.into_iter().map(RangeRecord::read).collect();
        let grid = self.grid.iter().map(|axis| (axis.origin, axis.tile_cells)).collect();
        Ok(Contents {
            dtype: dtype.ok_or_else(|| error!(Corrupt, "a brick has an unknown cell type"))?,
            tiling: Tiling::from_grid(region, grid)
                .ok_or_else(|| error!(Corrupt, "a brick's tiles do not fit its cells"))?,
            tiles: digests(self.tiles),
            total_hashes: digests(self.total_hashes),
            slabs: digests(self.slabs),
        })
    }
}

pub fn brick_hash(contents: &Contents) -> Digest {
    Digest::of(&encode(&ContentsRecord::of(contents)))
}

pub fn encode_index(index: &Index) -> Vec<u8> {
    let extent =
        |it: &Extent| ExtentRecord { file: it.file as u64, bytes: RangeRecord::of(&it.bytes) };
    encode(&IndexRecord {
        contents: ContentsRecord::of(&index.contents),
        extents: index.extents.iter().map(extent).collect(),
        layers: hashes(&index.layers),
    })
}

pub fn decode_index(bytes: &[u8]) -> Result<Index> {
    let record: IndexRecord = decode(bytes)?;
    let extent = |it: ExtentRecord| Extent { file: it.file as usize, bytes: it.bytes.read() };
    Ok(Index {
        contents: record.contents.read()?,
        extents: record.extents.into_iter().map(extent).collect(),
        layers: digests(record.layers),
    })
}

/// What precedes a brick's index: a stamp, and the hash of each tile's bytes by number.
pub fn encode_stored_hashes(digests: &[Digest]) -> Vec<u8> {
    [&FileKind::StoredHashes.stamp(), hashes(digests).as_flattened()].concat()
}

pub fn stored_hashes_bytes(tiles: usize) -> usize {
    STAMP_BYTES + tiles * size_of::<Hash>()
}

/// Reads what [`encode_stored_hashes`] wrote for so many tiles. Mere padding gives zeros.
pub fn decode_stored_hashes(bytes: &[u8], tiles: usize) -> Result<Vec<Digest>> {
    if bytes.iter().all(|&byte| byte == 0) {
        return Ok(vec![Digest::default(); tiles]);
    }
    let (hashes, _) = FileKind::StoredHashes.after_stamp(bytes)?.as_chunks();
    ensure!(hashes.len() == tiles, Corrupt, "a brick lacks the hashes of some of its tiles");
    Ok(digests(hashes.into()))
}

/// The last bytes of a brick's file: its stamp, and then these fields.
pub struct Footer {
    pub index_bytes: u32,
    pub index_hash: Digest,
}

impl Footer {
    pub const BYTES: usize = STAMP_BYTES + 4 + 16;

    pub fn encode(&self) -> Vec<u8> {
        [&FileKind::Brick.stamp()[..], &self.index_bytes.to_le_bytes(), &self.index_hash.0].concat()
    }

    pub fn decode(bytes: &[u8; Self::BYTES]) -> Result<Self> {
        let fields = FileKind::Brick.after_stamp(bytes)?;
        Ok(Self { index_bytes: u32_at(fields, 0), index_hash: digest_at(fields, 4) })
    }
}

pub fn encode_manifest(manifest: &Manifest) -> Vec<u8> {
    let entry = |(brick, entry): (&BrickId, &Entry)| EntryRecord {
        brick: brick.0,
        cache_key: entry.key.cache_key.0,
        lineage_key: entry.key.lineage_key,
        named_brick: entry.key.brick.0,
        hash: entry.hash.0,
    };
    let entries: Vec<_> = manifest.0.iter().map(entry).collect();
    [&FileKind::Manifest.stamp()[..], &encode(&entries)].concat()
}

pub fn decode_manifest(bytes: &[u8]) -> Result<Manifest> {
    let entries: Vec<EntryRecord> = decode(FileKind::Manifest.after_stamp(bytes)?)?;
    let is_ordered = entries.is_sorted_by(|a, b| a.brick < b.brick);
    ensure!(is_ordered, Corrupt, "a manifest lists its bricks out of order");
    let entry = |it: EntryRecord| {
        let key = Key {
            cache_key: Digest(it.cache_key),
            lineage_key: it.lineage_key,
            brick: BrickId(it.named_brick),
        };
        (BrickId(it.brick), Entry { key, hash: Digest(it.hash) })
    };
    Ok(Manifest(entries.into_iter().map(entry).collect()))
}

/// The [`Key::lineage_key`] of a brick in an array of this lineage.
pub fn lineage_key(lineage: u64, brick: BrickId) -> u64 {
    Digest::of(&encode(&[lineage, brick.0])).number() as u64
}

/// The name of a brick's file: `BRICK.CACHE_KEY-LINEAGE_KEY-HASH`, with all but the first in hex.
pub fn file_name(entry: Entry) -> String {
    let key = entry.key;
    format!("{}.{}-{:x}-{}", key.brick, key.cache_key, key.lineage_key, entry.hash)
}

pub fn parse_file_name(name: &str) -> Option<Entry> {
    let (brick, name) = name.split_once('.')?;
    let [cache_key, lineage_key, hash] = name.split('-').collect::<Vec<_>>()[..] else {
        return None;
    };
    let key = Key {
        cache_key: cache_key.parse().ok()?,
        lineage_key: u64::from_str_radix(lineage_key, 16).ok()?,
        brick: BrickId(brick.parse().ok()?),
    };
    Some(Entry { key, hash: hash.parse().ok()? })
}

/// The stored form of a brick's total: a list of the bytes of each of its columns of tiles.
pub fn encode_total(lanes: &[Bytes]) -> Vec<u8> {
    encode(&lanes)
}

/// Reads what [`encode_total`] wrote. A total can be computed again, so a fault is only a miss.
pub fn decode_total(bytes: &[u8]) -> Option<Vec<Bytes>> {
    decode(bytes).ok()
}

/// What precedes each total's bytes in a file of totals.
#[derive(Clone, Copy, PartialEq)]
pub struct TotalHeader {
    pub key: Digest,
    pub len: u32,
    /// The hash of the key and of the bytes' hash.
    pub check: Digest,
}

impl TotalHeader {
    pub const BYTES: usize = 16 + 4 + 16;

    pub fn of(key: Digest, total: &[u8]) -> Self {
        let len = total.len().try_into().expect("a total is far smaller than 4 GiB");
        let check = Digest::of(&[key.0, halocline_kernels::tile::hash(total).0].concat());
        Self { key, len, check }
    }

    pub fn encode(&self) -> Vec<u8> {
        [&self.key.0[..], &self.len.to_le_bytes(), &self.check.0].concat()
    }

    pub fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        Self { key: digest_at(bytes, 0), len: u32_at(bytes, 16), check: digest_at(bytes, 20) }
    }
}

fn u32_at(bytes: &[u8], start: usize) -> u32 {
    u32::from_le_bytes(*bytes[start..].first_chunk().expect("the record has a fixed size"))
}

fn digest_at(bytes: &[u8], start: usize) -> Digest {
    Digest(*bytes[start..].first_chunk().expect("the record has a fixed size"))
}
