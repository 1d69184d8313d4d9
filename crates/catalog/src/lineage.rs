//! Which history of the catalog a node belongs to.
//!
//! A recovery or a restore drops the end of one history and begins another. Resuming a sealed cluster
//! begins one too, and drops nothing. Each is a [`Branch`], and a node's [`Lineage`] lists those that
//! led to its catalog. Nodes work together only while their lineages are equal, so no history can
//! displace another by having a newer log.
//!
//! A branch is *provisional* until its catalog has had all its voters. It has taken no job by then, so
//! it can be given up, and it never outranks a branch that has had them.

use std::collections::BTreeSet;

use halocline_core::Digest;
use serde::{Deserialize, Serialize};

use crate::raft::Position;

/// One recovery, restore or resumption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Branch {
    /// A random number, which no other branch has.
    pub id: u64,
    /// A restore takes along only the nodes that were put back, since the cluster that was backed
    /// up may still be in use. A recovery takes every node that it meets.
    pub is_restore: bool,
    /// The seal that it goes on from, if it is a resumption.
    #[serde(default)]
    pub seal: Option<u64>,
}

impl Branch {
    pub fn is_recovery(&self) -> bool {
        !self.is_restore && self.seal.is_none()
    }
}

/// The branches since the cluster was founded, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage(Vec<Branch>);

impl Lineage {
    pub fn then(&self, branch: Branch) -> Self {
        Self([self.0.as_slice(), &[branch]].concat())
    }

    /// The branches that this lineage does not share with the other.
    pub fn beyond(&self, other: &Self) -> &[Branch] {
        let shared = self.0.iter().zip(&other.0).take_while(|(own, its)| own == its).count();
        &self.0[shared..]
    }

    /// Whether this is the other lineage, or goes on from it.
    pub fn descends_from(&self, other: &Self) -> bool {
        self.0.starts_with(&other.0)
    }

    /// Whether a restore lies between the two.
    pub fn is_parted_by_restore_from(&self, other: &Self) -> bool {
        self.beyond(other).iter().chain(other.beyond(self)).any(|branch| branch.is_restore)
    }

    /// Whether this history goes on from that seal.
    pub fn resumes(&self, seal: u64) -> bool {
        self.0.iter().any(|branch| branch.seal == Some(seal))
    }

    pub fn ends_with_resumption(&self) -> bool {
        self.0.last().is_some_and(|branch| branch.seal.is_some())
    }

    /// The number by which messages name this history of a cluster.
    pub fn history_id(&self, cluster: u64) -> u64 {
        self.0.iter().fold(cluster, |id, it| Digest::of_value(&(id, it.id)).number() as u64)
    }
}

/// Why a node stays out of its catalog. It keeps its files as they are, and deletes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Hold {
    /// Its folder is a copy. If the cluster has a leader without it, it is one old disk, and joins.
    /// Otherwise the folders may have been put back from a backup.
    Copied,
    /// An operator has said that its folder is part of a restore.
    Restored,
    /// A restore or a recovery has fenced it, and is about to begin the branch with this id.
    Awaits(u64),
    /// Its history has ended with the seal of this id. An operator who resumes the cluster names
    /// the branch that it `awaits`.
    Sealed { seal: u64, awaits: Option<u64> },
    /// It has given up its provisional branches for a catalog that is in use. It drops them when it
    /// next starts, so that nothing of them stays in its memory, and then joins that catalog.
    Abandoned,
    /// It has started at another address or on another machine, so it may be a clone, and waits as a
    /// copy does. This is never stored, but found again at each start, so moving back ends it.
    Moved,
}

/// Where a node stands. It is on the node's disk before the node acts on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub lineage: Lineage,
    /// See [`Link::generation`](crate::link::Link::generation).
    pub generation: u64,
    pub hold: Option<Hold>,
    /// How many of the lineage's last branches are provisional, as far as this node knows.
    #[serde(default)]
    pub provisional: usize,
    /// The ids of the branches for which this node was fenced, or any that was fenced with it.
    #[serde(default)]
    pub attempts: BTreeSet<u64>,
    /// The end of the log from which the last recovery or restore went on.
    #[serde(default)]
    pub base: Option<Position>,
}

impl Standing {
    pub fn seal(&self) -> Option<u64> {
        match self.hold {
            Some(Hold::Sealed { seal, .. }) => Some(seal),
            _ => None,
        }
    }

    /// Takes a seal that is known to be committed. A folder that has a hold may be an old copy, and
    /// must not come to look like one that was made after the seal.
    pub fn take_seal(&mut self, seal: u64) {
        self.hold.get_or_insert(Hold::Sealed { seal, awaits: None });
    }

    /// The last seal of this node's history that another node knows of.
    pub fn seal_known_to(&self, other: &Self) -> Option<u64> {
        let (own, theirs) = (&self.lineage, &other.lineage);
        let lifted = theirs.beyond(own).iter().rev().find_map(|branch| branch.seal);
        let is_same_cluster = theirs.descends_from(own) && !theirs.is_parted_by_restore_from(own);
        other.seal().or(lifted).filter(|_| is_same_cluster)
    }

    /// Begins a branch, which ends any hold.
    pub fn take_branch(&mut self, branch: Branch) {
        // A resumption keeps the voters that it finds.
        self.provisional += usize::from(branch.seal.is_none() || self.provisional > 0);
        (self.lineage, self.hold) = (self.lineage.then(branch), None);
    }

    /// The lineage without its provisional branches.
    pub fn firm(&self) -> Lineage {
        Lineage(self.lineage.0[..self.lineage.0.len().saturating_sub(self.provisional)].to_vec())
    }

    /// Whether another node's catalog has had all its voters since this node's last had them.
    fn is_outranked_by(&self, other: &Self) -> bool {
        other.firm() != self.firm() && other.firm().descends_from(&self.firm())
    }

    /// Whether a node that stands here is to give up its branches, if the other's catalog is in use.
    pub fn yields_to(&self, other: &Self) -> bool {
        self.hold.or(other.hold).is_none()
            && self.is_outranked_by(other)
            && !other.lineage.descends_from(&self.lineage)
            && !self.lineage.is_parted_by_restore_from(&other.lineage)
    }

    /// Whether a node that stands here goes over to another's lineage as soon as it hears of it.
    pub fn goes_over_to(&self, other: &Self) -> bool {
        let later = other.lineage.beyond(&self.lineage);
        // An interrupted recovery gives way to the run that has repeated it.
        let dropped = self.lineage.beyond(&other.lineage);
        let is_repeated = |it: &Branch| {
            it.is_recovery()
                && other.attempts.contains(&it.id)
                && other.generation > self.generation
        };
        let loses_nothing = dropped.len() <= self.provisional && dropped.iter().all(is_repeated);
        let is_invited = match self.hold {
            None => later.iter().all(Branch::is_recovery) && !other.is_outranked_by(self),
            Some(Hold::Awaits(id) | Hold::Sealed { awaits: Some(id), .. }) => {
                later.iter().any(|branch| branch.id == id)
            }
            Some(Hold::Abandoned) => self.provisional == 0 && self.is_outranked_by(other),
            Some(Hold::Copied | Hold::Moved | Hold::Restored | Hold::Sealed { .. }) => false,
        };
        is_invited && !later.is_empty() && loses_nothing
    }
}
