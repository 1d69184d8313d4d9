//! Giving a node that comes back after its retirement the places that it had.
//!
//! This happens in the write that registers it. Any later, it would have deleted the copies that
//! repair had replaced, and would then have to fetch as much again for its share.

use std::collections::BTreeSet;

use halocline_core::NodeId;

use super::{State, Step, sets::ReplicaSetRecord};
use crate::{DesiredState, Racks, ReplicaSetId};

/// The first [rules](super::RULES) under which places are remembered.
const SINCE_RULES: u32 = 3;
/// The first under which a way back must be [safe](State::is_safe_move).
const SAFE_SINCE_RULES: u32 = 4;

impl State {
    /// Notes the other members of each set that a node is about to lose its place in.
    pub(super) fn remember_places(&mut self, node: NodeId) {
        if self.rules >= SINCE_RULES && self.desired_state(node) == DesiredState::Stay {
            let fellows = |id| (id, self.sets[&id].members().filter(|&it| it != node).collect());
            self.node_mut(node).lost_places =
                self.places_of(node).into_iter().map(fellows).collect();
        }
    }

    pub(super) fn give_places_back(&mut self, node: NodeId) {
        let places = std::mem::take(&mut self.node_mut(node).lost_places);
        if places.is_empty() || self.desired_state(node) != DesiredState::Stay {
            return;
        }
        let racks = self.racks();
        for (set, fellows) in places {
            if let Some(step) = self.way_back(set, node, &fellows, &racks) {
                self.take_step(step);
            }
        }
    }

    /// A successor that is still filling gives way at once. A settled one stays a member until the
    /// node has checked its shards, and has fetched those that came meanwhile.
    fn way_back(
        &self,
        set: ReplicaSetId,
        to: NodeId,
        fellows: &BTreeSet<NodeId>,
        racks: &Racks,
    ) -> Option<Step> {
        let record = self.sets.get(&set).filter(|it| it.target.is_none())?;
        let makes_room = |&from: &NodeId| {
            if self.rules < SAFE_SINCE_RULES {
                let racks = if record.is_single() { &racks.clone().for_stripes() } else { racks };
                let members = self.kept_apart(record).flat_map(ReplicaSetRecord::destination);
                return !racks.crowds(to, members.filter(|&it| it != from));
            }
            !racks.crowds_set(record.is_single(), to, self.rivals(record).filter(|&it| it != from))
                && self.is_safe_move(set, (from, to), self.rivals(record), racks)
        };
        // An empty place goes to a former member by the usual repair.
        let successors = record.members().filter(|_| record.vacancies(self.copies) == 0);
        let from = successors.filter(|it| !fellows.contains(it)).filter(makes_room);
        let from = from.max_by_key(|&from| record.can_reinstate(from, to))?;
        Some(match record.can_reinstate(from, to) {
            true => Step::Reinstate { set, epoch: record.epoch, from, to },
            false => Step::Move { set, epoch: record.epoch, from, to },
        })
    }
}
