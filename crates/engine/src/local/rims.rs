//! Which bricks get a stored rim, and which of their replicas keeps its cells.

use halocline_core::{BrickId, Choice, JobId, Layout, Peer, Region, ReplicaSet, Rim};
use halocline_store::RimTerms;

use super::{LocalNode, Rims};
use crate::wire::RimOrder;

/// Rims add at most this share to all the copies of an array.
const MOST_SHARE: f64 = 0.12;
/// A replica that keeps only hashes adds at most this share to its copy.
const HASHES_SHARE: f64 = 0.02;

impl LocalNode {
    /// The rim of each of an array's bricks. None if it is too thick to be worth storing.
    pub(crate) fn rim_of(&self, layout: &Layout) -> Option<Rim> {
        let rim = Rim::of(layout);
        (!rim.0.is_empty() && rim.share(layout) <= self.rim_allowance(true)).then_some(rim)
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
        let copies = f64::from(self.catalog.copies());
        match self.settings.rims {
            Rims::Never => 0.0,
            Rims::WhenThin if is_keeper => MOST_SHARE * copies - HASHES_SHARE * (copies - 1.0),
            Rims::WhenThin => HASHES_SHARE,
            Rims::Always => f64::INFINITY,
        }
    }
}
