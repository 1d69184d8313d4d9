//! Making one row of one parity, from its members' tiles as they come.
//!
//! The members may go at any pace and in any order. A sum is written, and its memory is free, as soon
//! as the last member has added to it.

mod revise;

use std::collections::{BTreeMap, VecDeque};

use halocline_core::{BrickId, DType, Digest, Region, Result, Tiling, ensure};
use halocline_kernels::tile;
use serde::{Deserialize, Serialize};

pub use self::revise::Revision;
use super::{
    Imprint, Member, RowIndex, StoredForm,
    code::{Parity, add},
    signature::{Signature, Signatures},
};
use crate::{Contents, Entry, Key, Packer, record::v1::row};

/// The sums that make a turn on a core worth its cost.
const SUMS_A_TURN: usize = 8;

/// A keeper's word on the rows that it has made. The two keepers of a stripe must give the same.
///
/// Each has checked its own sums against its signatures of the members, so this shows that they are
/// the sums of the same bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation(u128);

impl Attestation {
    /// What a row records of it, as its only total's hash.
    pub fn to_hashes(self) -> Vec<Digest> {
        vec![Digest(self.0.to_le_bytes())]
    }

    /// The one that a row records.
    pub fn from_hashes(hashes: &[Digest]) -> Option<Self> {
        hashes.first().map(|hash| Self(u128::from_le_bytes(hash.0)))
    }

    /// That of a row with this encoded index.
    fn of(index: &[u8], signatures: &Signatures) -> Self {
        let [p, q] = Parity::BOTH.map(|parity| signatures.of(parity).hash());
        Self(Digest::of_parts(&[index, &p.0, &q.0]).number())
    }

    /// Takes in more rows.
    pub fn add(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

impl Parity {
    /// The key of its row with this number, whose data places have these keys.
    pub fn key(self, row: BrickId, members: &[Key]) -> Key {
        row::key(self, row, members)
    }
}

/// A row that is being made. After any failure it must be dropped, since a tile cannot be taken out.
pub struct Folder {
    parity: Parity,
    width: usize,
    /// By data place.
    members: Vec<Option<Folding>>,
    /// The sums that some member has yet to add to, by number.
    open: BTreeMap<usize, Vec<u8>>,
    /// The slots that are to be written, by number.
    ready: VecDeque<(usize, Vec<u8>)>,
    /// Of the sums, as they were handed to the disk.
    written: Signature,
    /// Those of the row that it revises, if any, and in the end its own.
    signatures: Signatures,
    /// The slots that come before the sums until the index is known, and the sums that it shares.
    /// Both are zero unless it revises a row.
    first: usize,
    shared: usize,
    /// None until all sums have been written and checked.
    attestation: Option<Attestation>,
}

struct Folding {
    key: Option<Key>,
    forms: Vec<StoredForm>,
    /// The hashes of the cells of the tiles that it keeps from the revised row, by number.
    kept: BTreeMap<usize, Digest>,
    signature: Signature,
    contents: Option<Contents>,
}

impl Folder {
    /// Starts a row whose bricks have these tilings, by data place.
    pub fn new(parity: Parity, dtype: DType, tilings: &[Option<Tiling>]) -> Self {
        let largest = tilings.iter().flatten().map(Tiling::largest_tile).max();
        let begin = |tiling: &Tiling| Folding {
            key: None,
            forms: vec![StoredForm::default(); tiling.positions().cells() as usize],
            kept: BTreeMap::new(),
            signature: Signature::default(),
            contents: None,
        };
        Self {
            parity,
            width: tile::bound(largest.expect("a row has a brick") as usize * dtype.size()),
            members: tilings.iter().map(|tiling| tiling.as_ref().map(begin)).collect(),
            open: BTreeMap::new(),
            ready: VecDeque::new(),
            written: Signature::default(),
            signatures: Signatures::default(),
            first: 0,
            shared: 0,
            attestation: None,
        }
    }

    fn sums(&self) -> usize {
        self.members.iter().flatten().map(|member| member.forms.len()).max().unwrap_or(0)
    }

    fn tiling(&self, slots: usize) -> Tiling {
        let (slots, width) = (slots as u64, self.width as u64);
        Tiling::from_grid(Region::of_shape(&[slots, width]), vec![(0, 1), (0, width)])
            .expect("each slot is a tile")
    }

    /// The type and the tiling with which to start the row's draft.
    pub fn form(&self) -> (DType, Tiling) {
        (DType::UInt8, self.tiling(self.first + self.sums()))
    }

    /// The memory that it takes if one member ends before another begins, and nothing compresses.
    pub fn memory_bytes(&self) -> u64 {
        ((self.sums() - self.shared) * self.width) as u64
    }

    fn member(&mut self, place: usize) -> &mut Folding {
        self.members[place].as_mut().expect("the place has a brick in this row")
    }

    /// Notes the key of a member's brick.
    pub fn begin(&mut self, place: usize, key: Key) {
        self.member(place).key = Some(key);
    }

    /// The key of the row with this number, once all its members have begun.
    pub fn key(&self, row: BrickId) -> Option<Key> {
        let keys =
            self.members.iter().map(|it| it.as_ref().map_or(Some(Key::default()), |it| it.key));
        Some(self.parity.key(row, &keys.collect::<Option<Vec<_>>>()?))
    }

    /// Adds a member's stored tile.
    pub fn fold(&mut self, place: usize, number: usize, encoded: &[u8]) {
        let (form, member) = (StoredForm::of(encoded), self.member(place));
        assert!(form.len > 0 && member.forms[number].len == 0, "tile {number} was folded twice");
        member.forms[number] = form;
        member.signature.add(number, encoded);
        let mut sum = self.open.remove(&number).unwrap_or_default();
        add(&mut sum, self.parity.weight(place), encoded);
        let lengths =
            self.members.iter().flatten().filter_map(|it| Some(it.forms.get(number)?.len));
        if lengths.clone().all(|len| len > 0) {
            // A longer tile may have been taken out.
            sum.truncate(lengths.max().unwrap_or(0));
            self.ready.push_back((number, sum));
        } else {
            self.open.insert(number, sum);
        }
    }

    /// Notes that a member has folded all the tiles that it does not keep, and gives its entry and imprint.
    pub fn end(&mut self, place: usize, mut contents: Contents) -> (Entry, Imprint) {
        let member = self.member(place);
        assert!(member.forms.iter().all(|form| form.len > 0), "a member has left out a tile");
        member.kept.iter().for_each(|(&number, &hash)| contents.tiles[number] = hash);
        let key = member.key.expect("a member begins before it ends");
        let hash = member.contents.insert(contents).hash();
        (Entry { key, hash }, Imprint::of_tiles(key, &member.forms))
    }

    /// Whether [`advance`](Self::advance) has enough to do.
    pub fn is_ready(&self) -> bool {
        self.ready.len() >= SUMS_A_TURN
            || self.members.iter().flatten().all(|it| it.contents.is_some())
    }

    /// Adds at most one slot to the row's draft, and says whether any is left. Each sum is shown to
    /// `computed` first. It fails if the sums do not match the members' signatures.
    pub fn advance(&mut self, packer: &mut Packer, computed: impl Fn(&mut [u8])) -> Result<bool> {
        let Some((number, mut slot)) = self.ready.pop_front() else {
            if self.is_ready() {
                self.close(packer)?;
            }
            return Ok(true);
        };
        if self.attestation.is_some() {
            packer.add_trimmed(number, &slot);
            return Ok(!self.ready.is_empty());
        }
        computed(&mut slot);
        self.written.add(number, packer.add_trimmed(self.first + number, &slot));
        Ok(true)
    }

    /// Checks the sums, and makes room for the index in front of them.
    fn close(&mut self, packer: &mut Packer) -> Result<()> {
        for (place, member) in self.members.iter().enumerate() {
            member.iter().for_each(|it| self.signatures.add(place, &it.signature));
        }
        ensure!(
            self.written.hash() == self.signatures.of(self.parity).hash(),
            Unavailable,
            "a node has miscalculated a parity"
        );
        let finished = |Folding { key, forms, contents, .. }| Member {
            key: key.expect("a member begins before it ends"),
            contents: contents.expect("all have ended"),
            forms,
        };
        let members = self.members.iter_mut().map(|it| it.take().map(finished));
        let index = RowIndex { members: members.collect() };
        let bytes = row::encode(&index);
        self.ready.extend(bytes.chunks(self.width).map(Vec::from).enumerate());
        packer.replace_first(self.first, self.tiling(self.ready.len() + index.sums()));
        self.attestation = Some(Attestation::of(&bytes, &self.signatures));
        Ok(())
    }

    /// None until every sum has been written and checked.
    pub fn attestation(&self) -> Option<Attestation> {
        self.attestation
    }

    /// What a later [`Revision`] of the row needs. It is complete once the row has its attestation.
    pub fn signatures(&self) -> &Signatures {
        &self.signatures
    }
}
