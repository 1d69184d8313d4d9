//! Telling this machine from another.

use std::fs;

use halocline_core::Digest;

const FILE: &str = "/etc/machine-id";
/// The magic numbers of tmpfs, ramfs and overlayfs. A diskless machine or a container has its id on
/// one of these, and may get another at each start.
const FLEETING: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x794c_7630];

/// A hash of this machine's id, if it has one that outlasts a reboot.
pub fn machine_id() -> Option<Digest> {
    let is_lasting = !FLEETING.contains(&(rustix::fs::statfs(FILE).ok()?.f_type as u32));
    let id = fs::read(FILE).ok().filter(|id| is_lasting && id.trim_ascii().len() == 32)?;
    Some(Digest::of(id.trim_ascii()))
}
