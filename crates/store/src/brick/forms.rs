//! Knowing a brick's very bytes. The same cells have other stored forms, and about one flipped bit
//! in 400 makes one of those. A copy is none the worse for that, but parity covers only one form.

use halocline_core::{Digest, Result};

use super::Brick;
use crate::{Buffer, parity::StoredForm};

impl Brick {
    /// Reads the hash of each tile's bytes, by number. Those that were never recorded are zero.
    pub(crate) fn stored_hashes(&mut self) -> Result<&[Digest]> {
        if self.stored_hashes.is_empty() {
            let hashes = self.parts[0].read_stored_hashes(&self.index);
            self.stored_hashes = hashes.inspect_err(|_| self.report_damage(0))?;
        }
        Ok(&self.stored_hashes)
    }

    /// The form in which the tile at this position was written. It reads the tile only if that was
    /// not recorded.
    pub fn form(&mut self, position: &[u64], cells: &mut Buffer) -> Result<StoredForm> {
        match self.recorded_hash(position)? {
            Some(hash) => Ok(StoredForm { len: self.stored_len(position), hash }),
            None => Ok(StoredForm::of(self.read_tile(position, cells)?.1)),
        }
    }

    /// Records that it is damaged, since its stripe's parity covers other bytes.
    pub fn report_misfit(&self) {
        self.report_damage(0);
    }

    pub(super) fn recorded_hash(&mut self, position: &[u64]) -> Result<Option<Digest>> {
        let number = self.contents().number(position);
        Ok(Some(self.stored_hashes()?[number]).filter(|&hash| hash != Digest::default()))
    }
}
