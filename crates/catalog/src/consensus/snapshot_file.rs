//! The snapshot's file: a hash of the rest, the snapshot's position, and then the encoded state.
//!
//! The state has no length before it, since MessagePack's lengths end at 4 GiB. Every call blocks.

use std::io;

use bytes::Bytes;
use halocline_core::{Digest, Result};
use halocline_platform::Disk;

use crate::{
    FORMAT,
    codec::{decode, encode, encoded_len},
    files,
    raft::Meta,
};

pub(crate) const NAME: &str = "snapshot";

/// Releases before 0.3.0 wrote one map, of `meta` and then `state`.
const OLD_META_KEY: &[u8] = b"\x82\xa4meta";
const OLD_STATE_KEY: &[u8] = b"\xa5state";

pub(super) struct Saved {
    pub meta: Meta,
    pub state: Bytes,
}

/// The position and the voters in a whole file.
pub(crate) fn snapshot_meta(file: &[u8]) -> Result<Meta> {
    let body = files::checked_body(NAME, file)?;
    decode(body.strip_prefix(OLD_META_KEY).unwrap_or(&body))
}

impl Saved {
    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        let meta = encode(&self.meta);
        let hash = Digest::of_parts(&[&meta, &self.state]);
        files::draft(disk, NAME, &[&files::header(FORMAT), &hash.0, &meta, &self.state])?;
        files::publish(disk, NAME)
    }

    pub fn load(disk: &dyn Disk) -> Result<Option<Self>> {
        let Some(body) = files::load_bytes(disk, NAME)? else { return Ok(None) };
        let old = body.strip_prefix(OLD_META_KEY);
        let record = old.unwrap_or(&body);
        let meta: Meta = decode(record)?;
        let rest = &record[encoded_len(&meta) as usize..];
        // An old length may have lost its high bits, so the state is taken to be all that follows.
        let state = match rest.strip_prefix(OLD_STATE_KEY).filter(|_| old.is_some()) {
            Some(
                [0xc4, _, state @ ..] | [0xc5, _, _, state @ ..] | [0xc6, _, _, _, _, state @ ..],
            ) => state,
            _ => rest,
        };
        Ok(Some(Self { meta, state: body.slice_ref(state) }))
    }
}

#[cfg(test)]
mod tests {
    use halocline_platform::sim::Drive;
    use openraft::vote::leader_id_adv::LeaderId;
    use serde::Serialize;

    use super::*;
    use crate::raft::Position;

    #[test]
    fn a_state_of_any_length_is_read_back_from_either_layout() {
        #[derive(Serialize)]
        struct Old {
            meta: Meta,
            state: Bytes,
        }
        let drive = Drive::new(1);
        let disk = drive.mount();
        disk.create_dir(files::FOLDER).unwrap();
        let meta = Meta {
            last_log_id: Some(Position::new(LeaderId { term: 2, node_id: 1 }, 7)),
            ..Meta::default()
        };
        for length in [10, 1000, 100_000] {
            let state = Bytes::from(vec![0xc6; length]);
            let check = || {
                let loaded = Saved::load(&*disk).unwrap().unwrap();
                assert_eq!((&loaded.meta, &loaded.state), (&meta, &state));
            };
            Saved { meta: meta.clone(), state: state.clone() }.save(&*disk).unwrap();
            check();
            let old = |state| Old { meta: meta.clone(), state };
            files::save(&*disk, NAME, 1, &old(state.clone())).unwrap();
            check();

            // Past 4 GiB, those releases gave a length that was too short, and then every byte.
            let body =
                [&encode(&old(state.slice(..length / 10)))[..], &state[length / 10..]].concat();
            files::draft(&*disk, NAME, &[&files::header(1), &Digest::of(&body).0, &body]).unwrap();
            files::publish(&*disk, NAME).unwrap();
            check();
        }
    }
}
