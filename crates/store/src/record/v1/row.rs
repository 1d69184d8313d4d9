//! Format 1 of a parity row's index and key. The module `parity` describes it.

use halocline_core::{BrickId, Digest, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{ContentsRecord, Hash, u32_at};
use crate::{
    Key,
    parity::{Member, Parity, RowIndex, StoredForm},
    record::{FileKind, STAMP_BYTES},
};

const HEADER_BYTES: usize = STAMP_BYTES + 4;

#[derive(Serialize, Deserialize)]
struct MemberRecord {
    brick: u64,
    cache_key: Hash,
    lineage_key: u64,
    contents: ContentsRecord,
    forms: Vec<FormRecord>,
}

#[derive(Serialize, Deserialize)]
struct FormRecord {
    len: u32,
    hash: Hash,
}

impl MemberRecord {
    fn of(Member { key, contents, forms }: &Member) -> Self {
        let form = |it: &StoredForm| FormRecord { len: it.len as u32, hash: it.hash.0 };
        Self {
            brick: key.brick.0,
            cache_key: key.cache_key.0,
            lineage_key: key.lineage_key,
            contents: ContentsRecord::of(contents),
            forms: forms.iter().map(form).collect(),
        }
    }

    fn read(self) -> Result<Member> {
        let Self { brick, cache_key, lineage_key, contents, forms } = self;
        let contents = contents.read()?;
        let tiles = contents.tiling.positions().cells() as usize;
        let is_counted = [contents.tiles.len(), forms.len()] == [tiles; 2];
        ensure!(is_counted, Corrupt, "a row's index does not list each of a brick's tiles");
        let form = |it: FormRecord| StoredForm { len: it.len as usize, hash: Digest(it.hash) };
        let key = Key { cache_key: Digest(cache_key), lineage_key, brick: BrickId(brick) };
        Ok(Member { key, contents, forms: forms.into_iter().map(form).collect() })
    }
}

pub fn encode(index: &RowIndex) -> Vec<u8> {
    let members = index.members.iter().map(|it| it.as_ref().map(MemberRecord::of));
    let body = super::encode(&Vec::from_iter(members));
    let len = u32::try_from(body.len()).expect("an index is far smaller than 4 GiB");
    [&FileKind::Row.stamp()[..], &len.to_le_bytes(), &body].concat()
}

/// None if the index goes on past these bytes.
pub fn decode(bytes: &[u8]) -> Result<Option<RowIndex>> {
    let Some((header, rest)) = bytes.split_at_checked(HEADER_BYTES) else { return Ok(None) };
    let len = u32_at(FileKind::Row.after_stamp(header)?, 0);
    let Some(body) = rest.get(..len as usize) else { return Ok(None) };
    let members: Vec<Option<MemberRecord>> = super::decode(body)?;
    let members = members.into_iter().map(|it| it.map(MemberRecord::read).transpose());
    Ok(Some(RowIndex { members: members.collect::<Result<_>>()? }))
}

/// The key of a row whose data places have these keys.
pub fn key(parity: Parity, row: BrickId, members: &[Key]) -> Key {
    let hash = |keys: Vec<u8>| Digest::of_parts(&[&[parity as u8], &keys]);
    let cache_key = hash(members.iter().flat_map(|key| key.cache_key.0).collect());
    let lineage = hash(members.iter().flat_map(|key| key.lineage_key.to_le_bytes()).collect());
    Key { cache_key, lineage_key: lineage.number() as u64, brick: row }
}
