//! Stored labels, as counted, content-addressed pieces.

use std::collections::BTreeMap;

use bytes::Bytes;
use halocline_core::{Digest, Result, ensure, error};
use serde::{Deserialize, Serialize};

use super::State;
use crate::{LabelsRef, timeouts};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Pieces {
    pieces: BTreeMap<Digest, Piece>,
    /// The pieces that nothing refers to, and since when.
    pub unused: BTreeMap<Digest, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Piece {
    bytes: Bytes,
    references: u64,
    /// Who first stored it.
    #[serde(default)]
    user: String,
}

impl Pieces {
    pub fn put(&mut self, bytes: Bytes, user: String, clock_ms: u64) {
        let hash = Digest::of(&bytes);
        if self.pieces.entry(hash).or_insert(Piece { bytes, references: 0, user }).references == 0 {
            self.unused.insert(hash, clock_ms);
        }
    }

    /// Whether a piece is here, and will be for long enough that it need not be logged again.
    pub fn will_keep(&self, bytes: &[u8], clock_ms: u64) -> bool {
        let hash = Digest::of(bytes);
        let is_fresh = |&since_ms: &u64| clock_ms < since_ms + timeouts::FRESH_LABELS_MS;
        self.pieces.contains_key(&hash) && self.unused.get(&hash).is_none_or(is_fresh)
    }

    /// Each piece's user and size.
    pub fn sizes(&self) -> impl Iterator<Item = (&str, u64)> {
        self.pieces.values().map(|piece| (&*piece.user, piece.bytes.len() as u64))
    }

    pub fn check(&self, labels: &LabelsRef) -> Result<()> {
        ensure!(
            labels.pieces.iter().all(|hash| self.pieces.contains_key(hash)),
            Gone,
            "the job's coordinates and attributes are not in the catalog; submit it afresh"
        );
        Ok(())
    }

    pub fn hold(&mut self, labels: &LabelsRef) {
        for hash in &labels.pieces {
            self.pieces.get_mut(hash).expect("checked at submission").references += 1;
            self.unused.remove(hash);
        }
    }

    pub fn release(&mut self, labels: &LabelsRef, clock_ms: u64) {
        for hash in &labels.pieces {
            let piece = self.pieces.get_mut(hash).expect("a held piece exists");
            piece.references -= 1;
            if piece.references == 0 {
                self.unused.insert(*hash, clock_ms);
            }
        }
    }

    pub fn discard(&mut self, hash: Digest) {
        self.unused.remove(&hash);
        let piece = self.pieces.remove(&hash);
        assert!(piece.is_none_or(|piece| piece.references == 0), "labels in use are being dropped");
    }

    /// Panics unless each piece's count is the number of references to it from these owners.
    pub fn assert_references(&self, owners: impl Iterator<Item = LabelsRef>) {
        let mut counts = BTreeMap::<Digest, u64>::new();
        for hash in owners.flat_map(|labels| labels.pieces) {
            *counts.entry(hash).or_default() += 1;
        }
        for (hash, piece) in &self.pieces {
            assert_eq!(piece.references, counts.remove(hash).unwrap_or(0), "piece {hash}");
            assert_eq!(self.unused.contains_key(hash), piece.references == 0, "piece {hash}");
        }
        assert!(counts.is_empty(), "labels in use are missing");
    }
}

impl State {
    pub fn label_piece(&self, hash: Digest) -> Result<&Bytes> {
        let piece = self.labels.pieces.get(&hash).map(|piece| &piece.bytes);
        piece.ok_or_else(|| error!(Gone, "this version's coordinates have expired with it"))
    }
}
