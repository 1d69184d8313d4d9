//! The file on each of a node's disks that says which disks belong together.
//!
//! It has the same line twice, a hash and then JSON, so that a flipped bit does not cost a whole disk.

use std::{io, path::Path};

use halocline_core::{Digest, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{CATALOG_FOLDER, Given, if_found, is_full, put_file, read_file};
use crate::{Disk, Host};

const FILE: &str = "disks";
const DRAFT: &str = ".disks";
/// If both lines are damaged, every choice between them is tried at so many bytes.
const MOST_DIFFERENCES: usize = 12;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Label {
    /// A random number that all of one node's disks share.
    owner: u64,
    /// A random number for this disk.
    disk: u64,
    /// How often the node has started.
    starts: u64,
    /// The folders that it was last given.
    members: Vec<Member>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Member {
    name: String,
    mount: String,
    /// None if it could not be used.
    disk: Option<u64>,
}

pub(super) fn read(disk: &dyn Disk) -> io::Result<Option<Label>> {
    let Some(bytes) = if_found(read_file(disk, FILE))? else { return Ok(None) };
    let label = decode(&bytes);
    label.map(Some).ok_or_else(|| io::Error::other(format!("its file {FILE:?} is damaged")))
}

fn encode(label: &Label) -> io::Result<String> {
    let json = serde_json::to_string(label)?;
    Ok(format!("{} {json}\n", Digest::of(json.as_bytes())).repeat(2))
}

fn decode(bytes: &[u8]) -> Option<Label> {
    let parse = |line: &[u8]| {
        let (hash, json) = str::from_utf8(line).ok()?.trim_end().split_once(' ')?;
        serde_json::from_str(json).ok().filter(|_| hash == Digest::of(json.as_bytes()).to_string())
    };
    let (first, second) = bytes.split_at(bytes.len() / 2);
    let differences = (0..first.len()).filter(|&at| first[at] != second[at]);
    let differences = Vec::from_iter(differences.take(MOST_DIFFERENCES));
    let mix = |choice: usize| {
        let mut line = first.to_vec();
        let taken = differences.iter().enumerate().filter(|(bit, _)| choice >> bit & 1 == 1);
        taken.for_each(|(_, &at)| line[at] = second[at]);
        parse(&line)
    };
    (0..1 << differences.len()).find_map(mix).or_else(|| parse(second))
}

/// Fails if a disk has been emptied.
pub(super) fn look_for(disk: &dyn Disk) -> io::Result<()> {
    let found = if_found(disk.stat(FILE))?;
    found.map(drop).ok_or_else(|| io::Error::other("the node's files have gone from it"))
}

fn write(disk: &dyn Disk, label: &Label) -> io::Result<()> {
    let put = || put_file(disk, DRAFT, FILE, encode(label)?.as_bytes());
    match put() {
        // A full disk is the usual reason to add another, and the catalog can do without its probe.
        Err(cause) if is_full(&cause) && look_for(disk).is_err() => {
            if_found(disk.remove_file(&format!("{CATALOG_FOLDER}/probe")))?;
            put()?
        }
        written => written?,
    }
    disk.sync_dir("")
}

/// Whether a folder that `was` on the file system at one place is `now` on one beneath that.
pub fn is_unmounted(was: &str, now: &str) -> bool {
    was != now && Path::new(was).starts_with(now)
}

/// What a folder holds.
#[derive(PartialEq)]
enum Found {
    Nothing,
    /// The files of a node that has had no other disk.
    WholeNode,
    Labelled(Label),
}

impl Found {
    fn on(disk: &dyn Disk) -> io::Result<Self> {
        if let Some(label) = read(disk)? {
            return Ok(Self::Labelled(label));
        }
        let is_new = if_found(disk.list(CATALOG_FOLDER))?.is_none_or(|names| names.is_empty());
        Ok(if is_new { Self::Nothing } else { Self::WholeNode })
    }

    fn label(&self) -> Option<&Label> {
        if let Self::Labelled(label) = self { Some(label) } else { None }
    }
}

/// What the folders hold, in their order.
pub(crate) struct Survey(Vec<Found>);

impl Survey {
    /// Refuses folders that are not one node's, and notes those that cannot be read. It writes nothing.
    pub fn of(given: &mut [Given]) -> Result<Self> {
        let look = |it: &mut Given| {
            let found = it.disk.as_ref().map_or(Ok(Found::Nothing), |disk| Found::on(&**disk));
            found.inspect_err(|cause| it.disk = Err(cause.to_string())).unwrap_or(Found::Nothing)
        };
        let mut survey = Self(given.iter_mut().map(look).collect());
        for (place, it) in given.iter_mut().enumerate() {
            if let Some(mount) = survey.lost_mount(it, &survey.0[place]) {
                (it.disk, it.mount) = (Err(format!("nothing is mounted at {mount}")), mount.into());
                survey.0[place] = Found::Nothing;
            }
        }
        survey.check_one_owner(given)?;
        survey.check_most_are_given(given)?;
        Ok(survey)
    }

    /// Whether no folder is known to be a node's.
    pub fn is_blank(&self) -> bool {
        self.0.iter().all(|found| *found == Found::Nothing)
    }

    fn labels(&self) -> impl Iterator<Item = &Label> {
        self.0.iter().filter_map(Found::label)
    }

    fn newest(&self) -> Option<&Label> {
        self.labels().max_by_key(|label| label.starts)
    }

    /// Where a folder's disk was mounted, if the folder is now on the file system beneath that.
    /// Whatever is there is not this node's, unless it has the node's label.
    fn lost_mount(&self, given: &Given, found: &Found) -> Option<&str> {
        let others =
            self.labels().filter(|it| found.label().is_none_or(|own| own.owner != it.owner));
        // Disks that were used apart may have counted the same number of starts.
        let is_newest = |it: &&Label| {
            self.labels().all(|other| other.owner != it.owner || other.starts <= it.starts)
        };
        let members = others.filter(is_newest).flat_map(|label| &label.members);
        let mut mounts = members.filter(|it| it.name == given.name).map(|it| &*it.mount);
        mounts.find(|was| is_unmounted(was, &given.mount))
    }

    fn check_one_owner(&self, given: &[Given]) -> Result<()> {
        let used = given.iter().zip(&self.0).filter(|(_, found)| **found != Found::Nothing);
        let mut owners = used.map(|(it, found)| (&it.name, found.label().map(|it| it.owner)));
        let Some((first, owner)) = owners.next() else { return Ok(()) };
        for (name, other) in owners {
            ensure!(
                owner.is_some() && other == owner,
                Invalid,
                "{first} and {name} hold the data of different nodes; leave out the one that is \
                 not this node's, or empty it once `halocline status` is healthy without it"
            );
        }
        Ok(())
    }

    /// Every disk has the node's identity, so one that was taken out must not start as that node.
    fn check_most_are_given(&self, given: &[Given]) -> Result<()> {
        let members = self.newest().into_iter().flat_map(|label| &label.members);
        let members = Vec::from_iter(members.filter(|it| it.disk.is_some()));
        let is_given = |member: &Member| {
            given.iter().any(|it| it.name == member.name)
                || self.labels().any(|label| Some(label.disk) == member.disk)
        };
        let left_out =
            Vec::from_iter(members.iter().filter(|it| !is_given(it)).map(|it| &*it.name));
        ensure!(
            left_out.is_empty() || 2 * left_out.len() <= members.len(),
            Invalid,
            "most of this node's disks are left out: {}; give them with --dir too, even if they \
             have failed or are empty. To use a disk in another node, empty it first",
            left_out.join(", ")
        );
        Ok(())
    }

    /// Labels the folders as one node's. A new one that takes no label is not used.
    pub(super) fn renew(&self, given: &mut [Given], host: &dyn Host) -> Result<()> {
        let (owner, starts) =
            self.newest().map_or_else(|| (host.random(), 1), |it| (it.owner, it.starts + 1));
        let member = |(it, found): (&Given, &Found)| Member {
            name: it.name.clone(),
            mount: it.mount.clone(),
            disk: it
                .disk
                .is_ok()
                .then(|| found.label().map_or_else(|| host.random(), |it| it.disk)),
        };
        let members = Vec::from_iter(given.iter().zip(&self.0).map(member));
        let mut order = Vec::from_iter(given.iter_mut().zip(&self.0).zip(&members));
        // If a crash left only the others labelled, this one would seem to be another node's.
        order.sort_by_key(|((_, found), _)| **found != Found::WholeNode);
        for ((it, found), member) in order {
            let (Ok(folder), Some(disk)) = (&it.disk, member.disk) else { continue };
            let label = Label { owner, disk, starts, members: members.clone() };
            if let Err(cause) = write(&**folder, &label) {
                let name = &it.name;
                ensure!(*found != Found::WholeNode, Invalid, "cannot add disks to {name}: {cause}");
                if *found == Found::Nothing {
                    it.disk = Err(cause.to_string());
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_damaged_lines_mend_each_other_unless_they_lack_the_same_byte() {
        let label = Label { owner: 1, disk: 2, starts: 3, members: Vec::new() };
        let mut bytes = encode(&label).unwrap().into_bytes();
        let half = bytes.len() / 2;
        [1, 50, half + 32, half + 60].into_iter().for_each(|at| bytes[at] ^= 4);
        assert!(decode(&bytes) == Some(label));
        bytes[half + 1] ^= 1;
        assert!(decode(&bytes).is_none());
    }
}
