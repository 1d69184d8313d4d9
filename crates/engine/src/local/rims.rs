//! Which bricks get a stored rim, and which of their replicas keep its cells.

use halocline_core::{BrickId, Choice, JobId, Layout, NodeId, Peer, Region, ReplicaSet, Rim};
use halocline_store::RimTerms;

use super::{LocalNode, Rims};
use crate::wire::RimOrder;

/// What one replica stores of a rim besides its hashes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RimPart {
    Hashes,
    /// Its cells, which no other replica has.
    OnlyCopy,
    /// Its cells, as every replica does.
    EachCopy,
}

impl RimPart {
    /// This node's part, if an `author` alone has the cells.
    pub fn of(me: NodeId, author: Option<NodeId>) -> Self {
        match author {
            None => Self::EachCopy,
            Some(author) if author == me => Self::OnlyCopy,
            Some(_) => Self::Hashes,
        }
    }

    pub fn has_cells(self) -> bool {
        self != Self::Hashes
    }
}

impl LocalNode {
    /// The rim of each of an array's bricks. None if it is too thick to be worth storing.
    pub(crate) fn rim_of(&self, layout: &Layout) -> Option<Rim> {
        match self.settings.rims {
            Rims::Never => None,
            Rims::WhenThin => Rim::stored(layout, self.catalog.copies()),
            Rims::Always | Rims::Everywhere => {
                Some(Rim::of(layout)).filter(|rim| !rim.0.is_empty())
            }
        }
    }

    /// Whether an array has rims, of which every replica keeps the cells.
    pub(crate) fn all_keep_rims(&self, layout: &Layout) -> bool {
        let is_everywhere = self.settings.rims == Rims::Everywhere;
        self.rim_of(layout).is_some_and(|rim| is_everywhere || rim.is_thin(layout))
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
        // A version lists them in this order, so the author is the one that will be asked for halos.
        let mut members = members.to_vec();
        members.sort_by_key(|peer| peer.id);
        let in_turn = ReplicaSet::of_members(members).choose(Choice::turn(layout.turn_of(brick)));
        let author = Some(in_turn.first()?.id).filter(|_| !self.all_keep_rims(layout));
        Some(RimOrder { rim, author })
    }

    /// How to store a rim that this node has cut for a job.
    pub(crate) fn rim_terms(&self, job: JobId, part: RimPart) -> RimTerms {
        let percent = match part {
            RimPart::Hashes => Rim::HASHES_PERCENT,
            RimPart::OnlyCopy => Rim::authors_percent(self.catalog.copies()),
            RimPart::EachCopy => Rim::MOST_PERCENT,
        };
        let allowance = match self.settings.rims {
            Rims::Never => 0.0,
            Rims::WhenThin => f64::from(percent) / 100.0,
            Rims::Always | Rims::Everywhere => f64::INFINITY,
        };
        RimTerms { job, allowance }
    }
}
