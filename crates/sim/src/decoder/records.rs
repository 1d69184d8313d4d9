//! Reading a brick's file and a row's index, byte by byte.

use std::collections::BTreeMap;

/// The files in one shard's folder on one disk, by name.
pub type Folder = BTreeMap<String, Vec<u8>>;

/// A footer has a stamp, the index's length and the index's hash.
const FOOTER_BYTES: usize = 8 + 4 + 16;
const TRIMMED: u8 = 254;

/// What a disk has of one brick.
#[derive(Clone, PartialEq)]
pub struct Brick {
    /// Its file's name, without the hash of its contents.
    pub key: String,
    pub contents: Vec<u8>,
    /// As they are stored, by number.
    pub tiles: Vec<Vec<u8>>,
}

/// What a row's index says of one brick.
#[derive(PartialEq)]
pub struct Listed {
    pub key: String,
    pub contents: Vec<u8>,
    /// The length and the hash of each stored tile.
    pub tiles: Vec<(usize, u128)>,
}

/// One row of one parity.
#[derive(PartialEq)]
pub struct Row {
    pub index: Vec<Option<Listed>>,
    pub sums: Vec<Vec<u8>>,
}

struct Cursor<'a>(&'a [u8]);

impl Cursor<'_> {
    fn number(&mut self) -> Option<usize> {
        let len = self.0.iter().position(|&byte| byte < 128)? + 1;
        let digits = self.0.split_off(..len)?.iter().rev();
        Some(digits.fold(0, |number, digit| number << 7 | usize::from(digit & 127)))
    }

    fn hash(&mut self) -> Option<u128> {
        Some(u128::from_be_bytes(self.0.split_off(..16)?.try_into().ok()?))
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.number()?).map(|_| item(self)).collect()
    }

    /// The length that follows a stamp of format 1.
    fn stamped_length(&mut self, kind: &[u8]) -> Option<usize> {
        self.0 = self.0.strip_prefix(kind)?.strip_prefix(&[1, 0, 0, 0])?;
        Some(u32::from_le_bytes(self.0.split_off(..4)?.try_into().ok()?) as usize)
    }

    /// The record of a brick's contents: its type, its region, its grid and three lists of hashes.
    fn contents(&mut self) -> Option<Vec<u8>> {
        let all = self.0;
        self.number()?;
        (0..2).try_for_each(|_| self.list(|it| it.number().zip(it.number())).map(drop))?;
        (0..3).try_for_each(|_| self.list(Self::hash).map(drop))?;
        Some(all[..all.len() - self.0.len()].into())
    }

    fn listed(&mut self) -> Option<Listed> {
        Some(Listed {
            key: format!("{}.{:032x}-{:x}", self.number()?, self.hash()?, self.number()?),
            contents: self.contents()?,
            tiles: self.list(|it| it.number().zip(it.hash()))?,
        })
    }
}

impl Brick {
    /// Reads the brick that has this name, with any layers in the same folder.
    pub fn read(folder: &Folder, name: &str) -> Option<Self> {
        let (file, footer) = folder.get(name)?.split_last_chunk::<FOOTER_BYTES>()?;
        let index_bytes = Cursor(footer).stamped_length(b"HLbr")?;
        let mut index = Cursor(&file[file.len().checked_sub(index_bytes)?..]);
        let contents = index.contents()?;
        let extents = index.list(|it| Some((it.number()?, it.number()?..it.number()?)))?;
        let mut files = index.list(|it| folder.get(&format!("layer-{:032x}", it.hash()?)))?;
        files.insert(0, &folder[name]);
        let tiles = extents.into_iter().map(|(file, at)| Some(files.get(file)?.get(at)?.into()));
        Some(Self {
            key: name.rsplit_once('-')?.0.into(),
            contents,
            tiles: tiles.collect::<Option<_>>()?,
        })
    }
}

impl Row {
    pub fn read(brick: &Brick) -> Option<Self> {
        let slots = brick.tiles.iter().map(|slot| slot.strip_prefix(&[TRIMMED]).map(Vec::from));
        let mut slots = slots.collect::<Option<Vec<_>>>()?.into_iter();
        let mut head = Vec::new();
        while Cursor(&head).stamped_length(b"HLrw").is_none_or(|len| head.len() < 12 + len) {
            head.extend(slots.next()?);
        }
        let place =
            |it: &mut Cursor| if it.number()? == 0 { Some(None) } else { it.listed().map(Some) };
        Some(Self { index: Cursor(&head[12..]).list(place)?, sums: slots.collect() })
    }
}

/// The number and the file name of each brick in the manifest with this hash. A shard of one brick
/// has no manifest, so its folder must show which is meant.
pub fn manifest(folder: &Folder, hash: &str) -> Option<Vec<(usize, String)>> {
    let Some(file) = folder.get(&format!("page-{hash}")) else {
        return folder.keys().find_map(|name| {
            let (number, bytes) = manifest_of_only(name)?;
            blake3::hash(&bytes).to_hex().starts_with(hash).then(|| vec![(number, name.clone())])
        });
    };
    Cursor(file.strip_prefix(b"HLpg\x01\0\0\0")?).list(|it| {
        let (number, cache_key, lineage_key) = (it.number()?, it.hash()?, it.number()?);
        let (named, hash) = (it.number()?, it.hash()?);
        Some((number, format!("{named}.{cache_key:032x}-{lineage_key:x}-{hash:032x}")))
    })
}

fn manifest_of_only(name: &str) -> Option<(usize, Vec<u8>)> {
    let [number, cache_key, lineage_key, hash] = Vec::from_iter(name.split(['.', '-']))[..] else {
        return None;
    };
    let (number, hex) = (number.parse::<usize>().ok()?, |it| u128::from_str_radix(it, 16).ok());
    let entry = (
        number,
        hex(cache_key)?.to_be_bytes(),
        hex(lineage_key)?,
        number,
        hex(hash)?.to_be_bytes(),
    );
    Some((number, postcard::to_stdvec(&(b"HLpg\x01\0\0\0", vec![entry])).ok()?))
}
