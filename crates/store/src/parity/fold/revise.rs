//! Making a row from an earlier one, most of whose members' tiles it has too.
//!
//! Adding a tile to a sum a second time takes it out. So a sum that has changed is the earlier sum, the
//! tiles that are replaced, and those that replace them. The signatures follow in the same way.

use std::collections::BTreeSet;

use halocline_core::{Result, ensure, error};
use halocline_kernels::tile;

use super::{Attestation, Folder};
use crate::{
    Contents,
    parity::{RowIndex, Signatures, StoredForm, code::add},
    record::v1::row,
};

/// What a new row takes from an earlier one.
pub struct Revision {
    index: RowIndex,
    /// The earlier row's slots before its sums.
    first: usize,
    /// By data place, the numbers of the tiles that the new row does not have.
    replaced: Vec<Vec<usize>>,
    /// The numbers of the sums that change, or are new.
    changed: BTreeSet<usize>,
}

impl Revision {
    /// The earlier row's index.
    pub fn index(&self) -> &RowIndex {
        &self.index
    }

    /// The numbers of the earlier tiles at a data place that must be [taken out](Folder::take_out).
    pub fn replaced(&self, place: usize) -> &[usize] {
        &self.replaced[place]
    }

    /// The positions of the earlier row's slots that must be [resumed](Folder::resume).
    pub fn changed_slots(&self) -> Vec<Vec<u64>> {
        self.slots(true)
    }

    /// Those of the slots that the new row's draft must [inherit](crate::Draft::inherit).
    pub fn shared_slots(&self) -> Vec<Vec<u64>> {
        self.slots(false)
    }

    fn slots(&self, are_changed: bool) -> Vec<Vec<u64>> {
        let sums = (0..self.index.sums()).filter(|it| self.changed.contains(it) == are_changed);
        sums.map(|number| vec![(self.first + number) as u64, 0]).collect()
    }
}

impl Folder {
    /// Has a new folder start from an earlier row of the same parity. The tiles with the numbers that
    /// are `kept` at each data place are the same in both, and are not to be folded.
    ///
    /// None if the signatures are not that row's, if its slots have another width, or if it has a tile
    /// that nothing replaces.
    pub fn revising(
        mut self,
        (earlier, index): (&Contents, RowIndex),
        signatures: Signatures,
        kept: &[BTreeSet<usize>],
    ) -> Option<(Self, Revision)> {
        let attestation = Attestation::of(&row::encode(&index), &signatures);
        let is_alike = Attestation::from_hashes(&earlier.total_hashes) == Some(attestation)
            && earlier.tiling == self.tiling(earlier.tiles.len())
            && index.members.len() == self.members.len();
        is_alike.then_some(())?;
        let (mut replaced, mut changed) = (Vec::new(), BTreeSet::new());
        for ((now, before), kept) in self.members.iter_mut().zip(&index.members).zip(kept) {
            let count = now.as_ref().map_or(0, |it| it.forms.len());
            let earlier_count = before.as_ref().map_or(0, |it| it.forms.len());
            (earlier_count <= count).then_some(())?;
            for &number in kept {
                let (now, before) = (now.as_mut()?, before.as_ref()?);
                now.forms[number] = *before.forms.get(number)?;
                now.kept.insert(number, before.contents.tiles[number]);
            }
            let others = |count| (0..count).filter(|number| !kept.contains(number));
            changed.extend(others(count));
            replaced.push(others(earlier_count).collect());
        }
        self.first = earlier.tiles.len() - index.sums();
        self.shared = self.sums() - changed.len();
        self.written = signatures.of(self.parity).clone();
        self.signatures = signatures;
        let first = self.first;
        Some((self, Revision { index, first, replaced, changed }))
    }

    /// Starts a sum from the earlier row's slot at this position, which the caller has checked.
    /// It must come before any tile is folded.
    pub fn resume(&mut self, position: &[u64], encoded: &[u8]) -> Result<()> {
        let sum = tile::trimmed(encoded).ok_or_else(|| error!(Corrupt, "a slot is not a sum"))?;
        let number = position[0] as usize - self.first;
        self.written.add(number, sum);
        add(self.open.entry(number).or_default(), 1, sum);
        Ok(())
    }

    /// Takes a replaced tile out of its sum, unless those are not its very bytes. It must come before
    /// any tile is folded.
    pub fn take_out(
        &mut self,
        revision: &Revision,
        (place, number): (usize, usize),
        encoded: &[u8],
    ) -> Result<()> {
        let is_sound = revision.index.form(place, number) == Some(StoredForm::of(encoded));
        ensure!(is_sound, Corrupt, "a tile is not the one that its parity covers");
        self.member(place).signature.add(number, encoded);
        add(self.open.entry(number).or_default(), self.parity.weight(place), encoded);
        Ok(())
    }
}
