//! Comparing the files of logs that are not open.

use std::collections::BTreeMap;

use bytes::Bytes;
use halocline_core::{Digest, Result};
use openraft::EntryPayload;

use super::{log::Contents, log_file};
use crate::{codec::decode, files, raft::Position};

/// What a log's file holds, with a hash in place of each entry.
pub(crate) struct Outline {
    /// The term of its vote.
    pub term: Option<u64>,
    pub purged: Option<Position>,
    pub last: Option<Position>,
    /// How many voters its last change of them leaves.
    pub voters: Option<usize>,
    entries: BTreeMap<u64, Digest>,
}

impl Outline {
    pub fn of(file: &Bytes) -> Result<Self> {
        let mut contents = Contents::default();
        for record in log_file::unframe(&files::strip_header(log_file::NAME, file.to_vec())?) {
            contents.apply(decode(&record)?, record.len());
        }
        let (term, purged) = (contents.vote.map(|it| it.leader_id.term), contents.purged);
        let mut outline = Self { term, purged, last: purged, voters: None, entries: [].into() };
        for (index, (entry, _)) in contents.entries {
            outline.last = Some(entry.log_id);
            outline.entries.insert(index, Digest::of(&crate::codec::encode(&entry)));
            if let EntryPayload::Membership(membership) = entry.payload {
                outline.voters = Some(membership.voter_ids().count());
            }
        }
        Ok(outline)
    }

    /// Whether it has the other's last entry, and contradicts none.
    pub fn contains(&self, other: &Self) -> bool {
        let last = other.entries.last_key_value();
        !self.contradicts(other) && last.is_none_or(|(index, _)| self.entries.contains_key(index))
    }

    /// Whether the two have different entries in one place.
    pub fn contradicts(&self, other: &Self) -> bool {
        other.entries.iter().any(|(index, its)| self.entries.get(index).is_some_and(|it| it != its))
    }
}
