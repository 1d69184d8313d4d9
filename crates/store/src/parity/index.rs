//! A row's index, and rebuilding a tile from the other places.

use std::collections::BTreeSet;

use halocline_core::{Digest, Result, error};
use halocline_kernels::tile;
use serde::{Deserialize, Serialize};

use super::code::{add, recipe};
use crate::{Contents, Entry, Key, record::v1::row};

/// What identifies the stored bytes of a tile. The same cells may have other stored forms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoredForm {
    /// How many they are.
    pub len: usize,
    /// Their hash.
    pub hash: Digest,
}

impl StoredForm {
    /// That of an encoded tile.
    pub fn of(encoded: &[u8]) -> Self {
        Self { len: encoded.len(), hash: tile::hash(encoded) }
    }
}

/// A hash of the stored forms of some tiles, which does not depend on their order. A parity covers a
/// holder's shard only if both have the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Imprint(u128);

impl Imprint {
    /// That of one tile of the brick with this key.
    pub fn of_tile(key: Key, number: usize, form: StoredForm) -> Self {
        Self(Digest::of_value(&(key.brick, number, form.hash)).number())
    }

    /// That of all its tiles, which have these forms.
    pub fn of_tiles(key: Key, forms: &[StoredForm]) -> Self {
        let tiles = (0..).zip(forms).map(|(number, &form)| Self::of_tile(key, number, form));
        Self(tiles.fold(0, |sum, tile| sum.wrapping_add(tile.0)))
    }

    /// Takes in more tiles.
    pub fn add(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

/// One of a row's bricks.
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    /// Its key.
    pub key: Key,
    /// What it holds.
    pub contents: Contents,
    /// By tile number.
    pub forms: Vec<StoredForm>,
}

impl Member {
    /// What its shard's manifest has for it.
    pub fn entry(&self) -> Entry {
        Entry { key: self.key, hash: self.contents.hash() }
    }

    /// That of all its tiles.
    pub fn imprint(&self) -> Imprint {
        Imprint::of_tiles(self.key, &self.forms)
    }
}

/// All that a row records of its bricks.
#[derive(Clone, Debug, PartialEq)]
pub struct RowIndex {
    /// By data place.
    pub members: Vec<Option<Member>>,
}

impl RowIndex {
    /// Reads the index from the cells of a row's first slots. None if it goes on past them.
    pub fn read(cells: &[u8]) -> Result<Option<Self>> {
        row::decode(cells)
    }

    /// How many sums the row has. They are its last slots.
    pub fn sums(&self) -> usize {
        self.members.iter().flatten().map(|member| member.forms.len()).max().unwrap_or(0)
    }

    /// The stored form of a tile at a data place, if it has such a tile.
    pub fn form(&self, place: usize, number: usize) -> Option<StoredForm> {
        self.members.get(place)?.as_ref()?.forms.get(number).copied()
    }

    /// Rebuilds the stored tile with this number at the data place `wanted`, and checks it.
    ///
    /// `found` has, by place, what could be had of that number: a member's stored tile, or a parity's
    /// sum with or without its padding. Besides the wanted one, any one may be missing or wrong. The
    /// places that are or may be wrong are added to `doubted`.
    pub fn rebuild(
        &self,
        wanted: usize,
        number: usize,
        found: &[Option<&[u8]>],
        doubted: &mut BTreeSet<usize>,
    ) -> Result<Vec<u8>> {
        let members = self.members.len();
        assert_eq!(found.len(), members + 2, "each place is listed");
        let form = self.form(wanted, number);
        let form =
            form.ok_or_else(|| error!(Internal, "a row has no tile {number} at {wanted}"))?;
        let sound = |(place, &found): (usize, _)| match self.form(place, number) {
            Some(form) => Option::filter(found, |bytes: &&[u8]| StoredForm::of(bytes) == form),
            None if place < members => Some(&[][..]),
            None => found,
        };
        let sound: Vec<_> = found.iter().enumerate().map(sound).collect();
        doubted.extend((0..members).filter(|&it| found[it].is_some() && sound[it].is_none()));
        let rebuild_without = |without| {
            let mut tile = vec![0; form.len];
            for (place, weight) in recipe(members, wanted, without) {
                let bytes = sound[place]?;
                add(&mut tile, weight, &bytes[..bytes.len().min(form.len)]);
            }
            // Only the result can show that a parity is wrong.
            let is_right = StoredForm::of(&tile) == form;
            doubted.extend((members..found.len()).filter(|&it| !is_right && found[it].is_some()));
            is_right.then_some(tile)
        };
        let missing = (0..members).find(|&place| place != wanted && sound[place].is_none());
        let tile = missing.into_iter().chain([members + 1, members]).find_map(rebuild_without);
        tile.ok_or_else(|| error!(Unavailable, "too few places of a stripe have a sound tile"))
    }
}
