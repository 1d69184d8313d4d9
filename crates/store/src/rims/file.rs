//! The layout of a rim's file.
//!
//! ```text
//! stamp | the list's length, as 4 bytes | the list's hash | list of slices | their stored forms
//! ```
//!
//! The file may end after the list. To change a record, change the stamp: a rim that cannot be read
//! is cut again.

use std::{collections::BTreeMap, io, ops::Range};

use halocline_core::{Counter, Digest, JobId, Region, RimSide};
use halocline_kernels::tile;
use halocline_platform::{Account, File};
use serde::{Deserialize, Serialize};

use super::Slices;
use crate::record::{FileKind, STAMP_BYTES};

const HEADER_BYTES: u64 = STAMP_BYTES as u64 + 4 + 16;

#[derive(Serialize, Deserialize)]
struct ListRecord {
    /// The hash that names the file of tiles.
    tiles: [u8; 16],
    job: u64,
    slices: Vec<SliceRecord>,
}

#[derive(Serialize, Deserialize)]
struct SliceRecord {
    axis: u32,
    is_end: bool,
    position: Vec<u64>,
    hash: [u8; 16],
    len: u32,
}

/// What a file says of one slice.
pub struct Listed {
    pub hash: Digest,
    /// None if the file lacks its cells.
    pub bytes: Option<Range<u64>>,
}

/// What a file holds.
#[derive(Default)]
pub struct Listing {
    pub job: JobId,
    /// By side and tile number.
    pub slices: BTreeMap<(RimSide, u64), Listed>,
    /// Where the list ends.
    pub end: u64,
}

impl Listing {
    /// All that comes before the stored forms, in the rim of the file of `tiles`.
    pub fn encode(tiles: Digest, job: JobId, slices: &Slices) -> Vec<u8> {
        let records = slices.iter().map(|((side, position), slice)| SliceRecord {
            axis: side.axis as u32,
            is_end: side.is_end,
            position: position.clone(),
            hash: slice.hash.0,
            len: slice.encoded.len() as u32,
        });
        let list = ListRecord { tiles: tiles.0, job: job.0, slices: records.collect() };
        let list = postcard::to_stdvec(&list).expect("plain data always serialises");
        let (len, hash) = ((list.len() as u32).to_le_bytes(), tile::hash(&list));
        [&FileKind::Rim.stamp()[..], &len, &hash.0, &list].concat()
    }

    /// None unless the list is sound, and is of the file of `tiles`. Its brick now has these `positions`.
    pub fn read(
        file: &dyn File,
        (tiles, positions): (Digest, &Region),
        account: &Account,
    ) -> Option<Self> {
        let (size, header) = (file.size().ok()?, read_range(file, 0..HEADER_BYTES, account).ok()?);
        let (len, hash) = FileKind::Rim.after_stamp(&header).ok()?.split_first_chunk()?;
        let end = HEADER_BYTES + u64::from(u32::from_le_bytes(*len));
        let list = (end <= size).then(|| read_range(file, HEADER_BYTES..end, account))?.ok()?;
        let list = Some(list).filter(|list| tile::hash(list).0 == hash)?;
        let list =
            postcard::from_bytes(&list).ok().filter(|it: &ListRecord| it.tiles == tiles.0)?;
        let mut next = end;
        let place = |SliceRecord { axis, is_end, position, hash, len }| {
            let bytes = next..next + u64::from(len);
            next = bytes.end;
            let bytes = Some(bytes).filter(|it| len > 0 && it.end <= size);
            let is_inside = position.len() == positions.rank()
                && positions.0.iter().zip(&position).all(|(all, at)| all.contains(at));
            let side = RimSide { axis: axis as usize, is_end };
            let place = Listed { hash: Digest(hash), bytes };
            is_inside.then(|| ((side, positions.place(&position)), place))
        };
        Some(Self {
            job: JobId(list.job),
            slices: list.slices.into_iter().filter_map(place).collect(),
            end,
        })
    }

    /// How many slices have their cells, and how many there are.
    pub fn counts(&self) -> (usize, usize) {
        (self.slices.values().filter(|it| it.bytes.is_some()).count(), self.slices.len())
    }
}

pub fn read_range(file: &dyn File, range: Range<u64>, account: &Account) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    account.add(Counter::BytesRead, bytes.len() as u64);
    file.prefetch(range.clone());
    file.read_at(&mut bytes, range.start).map(|()| bytes)
}
