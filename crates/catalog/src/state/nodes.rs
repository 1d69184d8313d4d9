//! Registering and retiring nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::{NodeId, Peer, Result, ensure};
use halocline_platform::is_unmounted;
use serde::{Deserialize, Serialize};

use super::{State, change::Register, holdings::Discards};
use crate::{
    DesiredState, FULL_SHARE, Input, NodeInfo, ReplicaSetId, ReplicaState,
    tenure::{Tenure, superseded},
};

/// A node with this percentage of the median capacity keeps a full share, so that disks which differ
/// a little change no replica set.
const NEARLY_FULL_SHARE: u16 = 90;

/// How many retired nodes that keep no data are remembered. The leader greets their addresses, in
/// case they come back.
const RETIRED_KEPT: usize = 1000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeRecord {
    pub addr: String,
    #[serde(rename = "badge")]
    pub info: NodeInfo,
    /// The roster's stamp when it last registered or was retired.
    pub incarnation: u64,
    pub retired: bool,
    attempt: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenure: Tenure,
    #[serde(rename = "course")]
    pub desired_state: DesiredState,
    /// The roster's stamp when its desired state was last set.
    #[serde(rename = "steered_at")]
    pub(super) desired_state_stamp: u64,
    /// The newest job whose replicas were chosen before this node could take data.
    pub(super) last_job_before: u64,
    /// The replica sets in which it is a replica in any state. `bytes` is their total size.
    #[serde(rename = "groups")]
    pub(super) sets: BTreeSet<ReplicaSetId>,
    pub(super) bytes: u64,
    /// See [`Directives::sets_clock`](crate::Directives::sets_clock).
    #[serde(rename = "groups_clock")]
    pub(super) sets_clock: u64,
    pub(super) discards: Discards,
    /// While it is retired, the sets of which it was a member, each with the other members then.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) lost_places: BTreeMap<ReplicaSetId, BTreeSet<NodeId>>,
}

/// What has happened to the list of nodes since an earlier stamp.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RosterUpdate {
    pub stamp: u64,
    pub registered: Vec<Peer>,
    /// The racks of those of them that have one.
    pub racks: BTreeMap<NodeId, String>,
    pub retired: Vec<NodeId>,
    /// All that are draining now.
    pub draining: BTreeSet<NodeId>,
    /// All that are reserved for a stop now.
    pub reserved: BTreeSet<NodeId>,
    /// All that are under suspicion now.
    pub suspects: BTreeMap<NodeId, crate::Sanction>,
    /// Whether `registered` is the whole list, as when some retirements have been forgotten.
    pub whole: bool,
}

impl State {
    pub(super) fn register(&mut self, peer: Peer, attempt: u64, copies: u32) -> Result<u64> {
        if self.copies == 0 {
            self.copies = copies;
        }
        ensure!(copies == self.copies, Invalid, "this cluster needs --copies {}", self.copies);
        if let Some(node) = self.nodes.get(&peer.id).filter(|node| node.attempt == attempt) {
            return Ok(node.incarnation);
        }
        // Until its replica sets have been repaired, a removed node may be needed as a source.
        let is_gone = |node: &NodeRecord| {
            node.desired_state == DesiredState::Remove && node.retired && !self.is_needed(peer.id)
        };
        ensure!(
            !self.nodes.get(&peer.id).is_some_and(is_gone),
            Gone,
            "this node has been removed from the cluster; to add it again, empty its folder"
        );
        let is_new = self.incarnation(peer.id).is_none();
        let predecessor =
            self.active_nodes().find(|(id, node)| *id != peer.id && node.addr == peer.addr);
        let vacated = match predecessor.map(|(id, node)| (id, node.incarnation)) {
            Some((id, incarnation)) => {
                let places = self.places_of(id);
                self.retire(id, incarnation);
                places
            }
            None => Vec::new(),
        };

        if self.rules >= 4 && self.nodes.get(&peer.id).is_some_and(|node| node.addr != peer.addr) {
            self.readdress_jobs(&peer);
        }
        self.roster_stamp += 1;
        let node = self.nodes.entry(peer.id).or_default();
        (node.addr, node.attempt) = (peer.addr, attempt);
        (node.incarnation, node.retired) = (self.roster_stamp, false);
        for set in node.sets.clone() {
            match self.sets[&set].replicas[&peer.id] {
                ReplicaState::Former => {}
                ReplicaState::Arriving => {
                    self.set_replica_state(set, peer.id, ReplicaState::Arriving)
                }
                ReplicaState::Settled | ReplicaState::Filling => {
                    self.set_replica_state(set, peer.id, ReplicaState::Filling);
                }
            }
        }
        vacated.into_iter().for_each(|set| self.refill(set, peer.id));
        if is_new {
            self.give_places_back(peer.id);
            self.enlist(peer.id);
        }
        Ok(self.roster_stamp)
    }

    /// Whether a known node's folder may have come to another machine since it last registered.
    pub(super) fn has_moved(&self, asked: &Register) -> bool {
        let node = self.nodes.get(&asked.peer.id).filter(|it| it.attempt != asked.attempt);
        self.rules >= 5 && node.is_some_and(|it| asked.is_copy || it.addr != asked.peer.addr)
    }

    /// Refuses a folder whose place a copy has taken, and a copy that has not heard of the last to do so.
    pub(super) fn check_tenure(&self, asked: &Register) -> Result<()> {
        let node = self.nodes.get(&asked.peer.id).filter(|it| it.attempt != asked.attempt);
        let Some(NodeRecord { tenure, .. }) = node else { return Ok(()) };
        ensure!(!asked.is_copy || asked.tenure > *tenure, Unavailable, "this copy must ask again");
        if asked.tenure < *tenure { Err(superseded()) } else { Ok(()) }
    }

    /// Refuses a new node whose folder lies beneath a disk that the last one at its address had.
    pub fn check_mounts(&self, id: NodeId, info: &NodeInfo, last: NodeId) -> Result<()> {
        let NodeRecord { addr, info: before, desired_state, .. } = &self.nodes[&last];
        if self.nodes.contains_key(&id) || *desired_state == DesiredState::Remove {
            return Ok(());
        }
        for (dir, was) in &before.mounts {
            ensure!(
                !info.mounts.get(dir).is_some_and(|now| is_unmounted(was, now)),
                Conflict,
                "nothing is mounted at {was}, where the node at {addr} had its folder {dir}; mount \
                 its disk, or a new one. If a new node is to use the file system beneath, give it \
                 another folder, or first run `halocline node remove {addr}`"
            );
        }
        Ok(())
    }

    /// Gives the running jobs a node's new address. A raised fence makes each coordinator locate
    /// its nodes afresh, and costs the job no attempt.
    fn readdress_jobs(&mut self, moved: &Peer) {
        for id in Vec::from_iter(self.running.keys().copied()) {
            let job = self.job_mut(id);
            if let Input::Fresh(placement) | Input::Edit { placement, .. } =
                &mut job.submission.input
            {
                placement.readdress(moved);
            }
            match (&job.coordinator, job.fence) {
                (None, _) => {}
                (_, fence) if job.submission.is_upload() => self.reopen(id, fence),
                _ => job.fence += 1,
            }
        }
    }

    pub(super) fn retire(&mut self, id: NodeId, incarnation: u64) {
        if self.incarnation(id) != Some(incarnation) {
            return;
        }
        self.remember_places(id);
        for set in self.nodes[&id].sets.clone() {
            self.leave(set, id);
        }
        self.draining.remove(&id);
        self.growing.remove(&id);
        self.reservations.remove(&id);
        self.roster_stamp += 1;
        let node = self.nodes.get_mut(&id).expect("it has an incarnation");
        (node.incarnation, node.retired) = (self.roster_stamp, true);

        let idle = || self.nodes().filter(|(_, node)| node.retired && node.sets.is_empty());
        if idle().count() > RETIRED_KEPT
            && let Some((oldest, node)) = idle().min_by_key(|(_, node)| node.incarnation)
        {
            self.roster_horizon = self.roster_horizon.max(node.incarnation);
            self.nodes.remove(&oldest);
        }
    }

    /// How much of the data each node is to keep: its capacity in percent of the median node's, up
    /// to a [`FULL_SHARE`].
    pub fn data_shares(&self) -> impl Fn(NodeId) -> u16 {
        let capacity = |id| self.nodes[&id].info.capacity;
        let mut capacities = Vec::from_iter(self.staying().filter_map(capacity));
        capacities.sort_unstable();
        let median = capacities.get(capacities.len() / 2).copied();
        move |id| {
            let Some((own, median)) = capacity(id).zip(median) else { return FULL_SHARE };
            let share = f64::from(FULL_SHARE) * own.get() as f64 / median.get() as f64;
            if share < f64::from(NEARLY_FULL_SHARE) { share.ceil() as u16 } else { FULL_SHARE }
        }
    }

    /// Every node on record, retired or not.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        self.nodes.iter().map(|(&id, node)| (id, node))
    }

    pub fn active_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        self.nodes().filter(|(_, node)| !node.retired)
    }

    /// A node's incarnation, unless it is retired or unknown.
    pub fn incarnation(&self, id: NodeId) -> Option<u64> {
        self.nodes.get(&id).filter(|node| !node.retired).map(|node| node.incarnation)
    }

    /// How long versions are kept: the longest that any member asks for, so that no one node's
    /// setting ends them early, nor its outage. A member that has not registered since an upgrade has not said, and
    /// nothing ends while it is still `awaited`.
    pub fn retention(&self, awaited: bool) -> Duration {
        let members = self.active_nodes().map(|(id, _)| id).chain(self.dead_nodes());
        let asked = members.map(|id| self.nodes[&id].info.retention);
        let asked = asked.filter_map(|it| it.or(awaited.then_some(Duration::MAX)));
        asked.max().unwrap_or(Duration::MAX)
    }

    pub fn node_info(&self, id: NodeId) -> &NodeInfo {
        &self.nodes[&id].info
    }

    /// The address of a node that is on record.
    pub fn peer(&self, id: NodeId) -> Peer {
        Peer { id, addr: self.nodes[&id].addr.clone() }
    }

    pub fn roster_since(&self, since: u64) -> RosterUpdate {
        let whole = since == 0 || since < self.roster_horizon;
        let (stamp, draining) = (self.roster_stamp, self.draining.clone());
        let (reserved, suspects) = (self.reserved(), self.scrutiny().suspects);
        let mut update =
            RosterUpdate { stamp, draining, reserved, suspects, whole, ..<_>::default() };
        if since == self.roster_stamp {
            return update;
        }
        for (id, node) in self.nodes().filter(|(_, node)| whole || node.incarnation > since) {
            if !node.retired {
                update.registered.push(self.peer(id));
                update.racks.extend(node.info.rack.clone().map(|rack| (id, rack)));
            } else if !whole {
                update.retired.push(id);
            }
        }
        update
    }
}
