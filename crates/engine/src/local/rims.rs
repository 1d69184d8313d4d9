//! Which bricks get a stored rim, and which of their replicas keeps its cells.

use halocline_core::{BrickId, Choice, JobId, Layout, Peer, Region, ReplicaSet, Rim};
use halocline_store::RimTerms;

use super::{LocalNode, Rims};
use crate::wire::RimOrder;

impl LocalNode {
    /// The rim of each of an array's bricks. None if it is too thick to be worth storing.
    pub(crate) fn rim_of(&self, layout: &Layout) -> Option<Rim> {
        match self.settings.rims {
            Rims::Never => None,
            Rims::WhenThin => Rim::stored(layout, self.catalog.copies()),
            Rims::Always => Some(Rim::of(layout)).filter(|rim| !rim.0.is_empty()),
        }
    }

    /// What the `members` of a new brick's replica set are to do about its rim. Cells that begin
    /// inside their brick get none, since they will only be laid over other cells.
    pub(crate) fn rim_order(
        &self,
        layout: &Layout,
        (brick, cells): (BrickId, &Region),
        members: &[Peer],
    ) -> Option<RimOrder> {
        let starts =
            layout.cuts.iter().zip(layout.position(brick)).map(|(it, at)| it.cells(at).start);
        let rim = self.rim_of(layout).filter(|_| starts.eq(cells.start()))?;
        // A version lists them in this order, so the keeper is the one that will be asked for halos.
        let mut members = members.to_vec();
        members.sort_by_key(|peer| peer.id);
        let in_turn = ReplicaSet::of_members(members).choose(Choice::turn(layout.turn_of(brick)));
        Some(RimOrder { rim, keeper: in_turn.first()?.id })
    }

    /// How to store a rim that this node has cut for a job.
    pub(crate) fn rim_terms(&self, job: JobId, is_keeper: bool) -> RimTerms {
        RimTerms { job, allowance: self.rim_allowance(is_keeper) }
    }

    fn rim_allowance(&self, is_keeper: bool) -> f64 {
        let percent = if is_keeper {
            Rim::keepers_percent(self.catalog.copies())
        } else {
            Rim::HASHES_PERCENT
        };
        match self.settings.rims {
            Rims::Never => 0.0,
            Rims::WhenThin => f64::from(percent) / 100.0,
            Rims::Always => f64::INFINITY,
        }
    }
}
