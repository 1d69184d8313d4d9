//! Which files a node goes on with, when its disks' copies of them differ.
//!
//! A disk may have been away, be an older image, or have been used without the others. Nothing that
//! a start counts can order such copies, so each is judged by what it holds.

use std::collections::BTreeMap;

use bytes::Bytes;
use halocline_core::{Result, ensure};
use halocline_platform::{Arbiter, BEHIND, CATALOG_FOLDER, CatalogCopy, Choice, DRAFT_PREFIX};

use crate::{
    Notice,
    consensus::{LOG, Outline, SNAPSHOT, snapshot_meta},
    files,
    lineage::{Hold, Lineage},
    link::{IDENTITY, Identity, MEMORY, Memory},
    raft::{Meta, Position, generation_of},
};

/// Judges the copies that a node's disks have of the catalog's files.
pub const ARBITER: Arbiter = Arbiter { choose, is_damaged };

fn is_damaged(name: &str, file: &Bytes) -> bool {
    [IDENTITY, MEMORY, SNAPSHOT].contains(&name) && files::checked_body(name, file).is_err()
}

/// What a copy's files say. One that is missing or damaged is None.
struct Reading<'a> {
    place: usize,
    copy: &'a CatalogCopy,
    identity: Option<Identity>,
    memory: Option<Memory>,
    log: Option<Outline>,
    snapshot: Option<Meta>,
}

impl<'a> Reading<'a> {
    fn of((place, copy): (usize, &'a CatalogCopy)) -> Self {
        let file = |name: &str| copy.files.get(name)?.as_ref();
        Self {
            place,
            copy,
            identity: file(IDENTITY).and_then(|it| files::parse(IDENTITY, it.to_vec()).ok()),
            memory: file(MEMORY).and_then(|it| files::parse(MEMORY, it.to_vec()).ok()),
            log: file(LOG).and_then(|it| Outline::of(it).ok()),
            snapshot: file(SNAPSHOT).and_then(|it| snapshot_meta(it).ok()),
        }
    }

    fn has(&self, name: &str) -> bool {
        self.copy.files.contains_key(name)
    }

    fn has_notice(&self, notice: Notice) -> bool {
        self.copy.names.iter().any(|name| name == notice.file())
    }

    /// Its identity, if that has joined a cluster.
    fn member(&self) -> Option<&Identity> {
        self.identity.as_ref().filter(|it| it.cluster.is_some())
    }

    fn hold(&self) -> Option<Hold> {
        self.member()?.standing.hold
    }

    /// How many branches its lineage has, and whether a restore is about to add one.
    fn era(&self) -> Option<(usize, bool)> {
        let branches = self.member()?.standing.lineage.beyond(&Lineage::default()).len();
        Some((branches, matches!(self.hold(), Some(Hold::Restored | Hold::Awaits(_)))))
    }

    fn seen(&self) -> Option<Position> {
        self.memory.as_ref()?.seen
    }

    fn applied(&self) -> Option<Position> {
        self.snapshot.as_ref()?.last_log_id
    }

    /// Where its log and its snapshot end.
    fn end(&self) -> Option<Position> {
        self.log.as_ref().and_then(|log| log.last).max(self.applied())
    }

    fn progress(&self) -> Option<Position> {
        self.end().max(self.seen())
    }

    /// Orders identities. Where nothing else does, a hold wins, since it can only make a node wait.
    fn standing(&self) -> impl Ord {
        let seal = match self.hold() {
            Some(Hold::Sealed { awaits, .. }) => Some(awaits.is_none()),
            _ => None,
        };
        let generation = self.identity.as_ref().map(|it| it.standing.generation);
        let tenure = self.identity.as_ref().map(|it| it.tenure);
        (self.era(), generation, seal, self.progress(), tenure, self.hold().is_some())
    }

    /// Whether no other node has its log, so that it cannot catch up.
    fn votes_alone(&self) -> bool {
        let saved = self.snapshot.as_ref().map(|it| it.last_membership.voter_ids().count());
        self.log.as_ref().and_then(|log| log.voters).or(saved) == Some(1)
    }
}

/// The first of the best.
fn best<'a, K: Ord>(
    among: impl IntoIterator<Item = &'a Reading<'a>>,
    rank: impl Fn(&'a Reading<'a>) -> K,
) -> Option<&'a Reading<'a>> {
    among.into_iter().min_by_key(|it| std::cmp::Reverse(rank(it)))
}

fn choose(copies: &[CatalogCopy]) -> Result<Choice> {
    let all = Vec::from_iter(copies.iter().enumerate().map(Reading::of));
    let Some(identity) = best(&all, Reading::standing) else { return Ok(Choice::default()) };
    all.iter().try_for_each(|other| check_one_history(identity, other))?;
    check_restored_whole(&all)?;

    let is_peer = |it: &&Reading| it.identity.is_none() || it.era() == identity.era();
    let peers = all.iter().filter(is_peer);
    let by_log = |it: &Reading| (it.end(), it.log.as_ref().map(|log| (log.last, log.term)));
    let log = best(peers.clone(), |it| (by_log(it), it.has(LOG))).unwrap_or(identity);
    let memory = best(peers.clone(), |it| (it.seen(), it.memory.is_some(), it.end()));
    let memory = memory.unwrap_or(identity);
    let purged = log.log.as_ref().and_then(|it| it.purged);
    let fits = |it: &&Reading| {
        it.snapshot.is_some() == it.has(SNAPSHOT) && (purged..=log.end()).contains(&it.applied())
    };
    let snapshot = [log].into_iter().chain(peers.clone()).find(fits).unwrap_or(log);
    // A node gives up its log only once others have committed more, and remembers that.
    let is_seated = memory.has(LOG) || memory.seen() <= log.end();
    if identity.member().is_some() && is_seated && log.votes_alone() {
        peers.clone().try_for_each(|other| check_nothing_is_lost(log, other))?;
        check_not_behind(log, peers.clone())?;
    }

    let mut files = BTreeMap::new();
    for it in all.iter().chain([log]) {
        let whole = it
            .copy
            .files
            .iter()
            .filter(|(name, file)| file.is_some() && !name.starts_with(DRAFT_PREFIX));
        files.extend(whole.map(|(name, _)| (name.clone(), it.place)));
    }
    for (name, from) in [(IDENTITY, identity), (MEMORY, memory), (LOG, log), (SNAPSHOT, snapshot)] {
        let from = if is_seated || name == IDENTITY { from } else { memory };
        files.remove(name);
        files.extend(from.has(name).then(|| (name.to_owned(), from.place)));
    }
    files.remove(BEHIND);
    let may_hold_more = |it: &&Reading| match (&it.log, &log.log) {
        (Some(own), Some(chosen)) => !is_seated || !chosen.contains(own),
        _ => it.has(LOG) && it.place != log.place,
    };
    Ok(Choice { files, set_aside: all.iter().filter(may_hold_more).map(|it| it.place).collect() })
}

/// Refuses a copy that the chosen identity cannot be shown to follow.
fn check_one_history(chosen: &Reading, other: &Reading) -> Result<()> {
    let (first, second) = (&chosen.copy.dir, &other.copy.dir);
    if other.identity.is_none() && other.has(IDENTITY) {
        let needed = other.progress().map(|it| generation_of(it.leader_id.term));
        if chosen.identity.is_none() || chosen.member().map(|it| it.standing.generation) < needed {
            let mut refusal = files::damaged(IDENTITY);
            refusal.message = format!("in {second}, {}", refusal.message);
            return Err(refusal);
        }
    }
    let Some((own, its)) = chosen.member().zip(other.member()) else { return Ok(()) };
    ensure!(
        (own.node, own.cluster) == (its.node, its.cluster),
        Invalid,
        "{first} and {second} hold the data of different nodes; leave out the one that is not \
         this node's"
    );
    ensure!(
        own.standing.lineage.descends_from(&its.standing.lineage),
        Invalid,
        "{first} and {second} have been through different recoveries or restores; move the folder \
         `catalog` out of the one that was not in use last"
    );
    Ok(())
}

/// Refuses a later catalog beside a restored one. Either its disk was added after the archive was
/// made, or the marked disk has missed its restore.
fn check_restored_whole(all: &[Reading]) -> Result<()> {
    let age = |it: &Reading| (it.era().map(|(branches, _)| branches), it.progress());
    let marked = all.iter().filter(|it| it.has_notice(Notice::Restored));
    let Some(marked) = best(marked, age) else { return Ok(()) };
    for other in all.iter().filter(|it| !it.has_notice(Notice::Copied)) {
        let (first, second) = (&marked.copy.dir, &other.copy.dir);
        ensure!(
            age(other) <= age(marked),
            Invalid,
            "{first} is marked `restored`, but {second} is not, and has a later catalog. To \
             restore this node, put that folder back and mark it too, or move it away if it was \
             added after the backup. Otherwise remove the mark"
        );
    }
    Ok(())
}

/// Refuses a lone voter's log if another copy shows commits that it lacks.
fn check_nothing_is_lost(chosen: &Reading, other: &Reading) -> Result<()> {
    let (first, second) = (&chosen.copy.dir, &other.copy.dir);
    let logs = chosen.log.as_ref().zip(other.log.as_ref()).filter(|_| other.votes_alone());
    ensure!(
        !logs.is_some_and(|(own, its)| own.contradicts(its)),
        Invalid,
        "{first} and {second} have each been used without the other, and no other node has the \
         catalog; move the folder `catalog` out of the one whose changes can be given up"
    );
    ensure!(
        other.place == chosen.place || other.seen() <= chosen.progress(),
        Corrupt,
        "the catalog's log in {second} is damaged, the one in {first} is older, and no other node \
         has one; to give up the later changes, move the folder `catalog` out of {second}"
    );
    Ok(())
}

/// Refuses a lone voter's log that has missed changes, as a full disk's does, unless an unmarked copy
/// is as new.
fn check_not_behind<'a>(
    chosen: &Reading,
    mut all: impl Iterator<Item = &'a Reading<'a>>,
) -> Result<()> {
    let dir = &chosen.copy.dir;
    ensure!(
        !chosen.has(BEHIND) || all.any(|it| !it.has(BEHIND) && it.end() >= chosen.end()),
        Corrupt,
        "the catalog in {dir} has fallen behind that on another disk, which is missing or has \
         failed, and no other node has one. Bring that disk back; or, to give up the later commits \
         and let their version numbers be used again, delete {dir}/{CATALOG_FOLDER}/{BEHIND}"
    );
    Ok(())
}
