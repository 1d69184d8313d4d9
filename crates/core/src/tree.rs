//! The tree of totals above the bricks.
//!
//! It is aligned at chunk 0, so its bracketing depends on nothing but chunk indices. Its leaves are
//! bricks, or whole chunks where chunks are cut into pieces. "Earlier" is in the scan's direction.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Action, BrickId, Layout, Operator, Reduce, Region, limits};

/// An aligned run of `2^level` leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Subtree {
    /// 0 for a leaf.
    pub level: u32,
    /// Its place among the runs of its size.
    pub index: u64,
}

impl Subtree {
    /// The subtree at `level` that holds this one.
    pub fn ancestor(self, level: u32) -> Self {
        Self { level, index: self.index >> (level - self.level) }
    }

    fn leaves(self) -> Range<u64> {
        self.index << self.level..(self.index + 1) << self.level
    }
}

/// For each group of a reduction, the leaves that have members of it, in ascending order.
#[derive(Debug)]
pub struct GroupLeaves {
    leaves: Vec<SmallVec<[u64; 2]>>,
    are_in_order: bool,
}

impl GroupLeaves {
    /// None unless the operator reduces by groups.
    pub fn of(layout: &Layout, operator: &Operator) -> Option<Self> {
        let Action::Reduce(Reduce { axis, groups: Some(groups), .. }) = &operator.action else {
            return None;
        };
        let cut = &layout.cuts[*axis];
        let mut all = vec![SmallVec::new(); *groups.iter().max()? as usize + 1];
        for (cell, &group) in operator.domain.0[*axis].clone().zip(groups.iter()) {
            let leaf = cut.bricks(&(cell..cell + 1)).start / cut.pieces();
            if all[group as usize].last() != Some(&leaf) {
                all[group as usize].push(leaf);
            }
        }
        Some(Self { leaves: all, are_in_order: groups.is_sorted() })
    }

    /// Whether each group is one run of cells, after the group before it.
    pub fn are_in_order(&self) -> bool {
        self.are_in_order
    }
}

/// The bricks that one scan passes through, in a line along its axis.
#[derive(Clone, Debug)]
pub struct Column<'a> {
    layout: &'a Layout,
    axis: usize,
    reverse: bool,
    position: Vec<u64>,
    /// Positions on the axis of the bricks that the scan reads.
    bricks: Range<u64>,
    /// Bricks to a leaf.
    pieces: u64,
    /// The leaves of each group that is wanted, if the tree leaves out all others.
    wanted: Option<&'a [SmallVec<[u64; 2]>]>,
}

impl<'a> Column<'a> {
    /// The column through a brick, within `reads`, if the operator is a scan or a reduction.
    pub fn of(
        layout: &'a Layout,
        operator: &Operator,
        reads: &Region,
        through: BrickId,
    ) -> Option<Self> {
        let (axis, reverse) = match &operator.action {
            Action::Reduce(reduce) => (reduce.axis, false),
            action => action.course().map(|it| (it.axis, it.reverse))?,
        };
        let (cut, position) = (&layout.cuts[axis], layout.position(through));
        let bricks = cut.bricks(&reads.0[axis]);
        let is_one_leaf = matches!(operator.action, Action::Recur(_));
        let pieces = if is_one_leaf { limits::AXIS_CELLS } else { cut.pieces() };
        Some(Self { layout, axis, reverse, position, bricks, pieces, wanted: None })
    }

    /// Leaves the subtrees that have no member of these groups out of [`children`](Self::children).
    /// They add nothing to a total, and visiting them would cost each group the whole column.
    pub fn for_groups(self, leaves: &'a GroupLeaves, groups: Range<u32>) -> Self {
        Self { wanted: Some(&leaves.leaves[groups.start as usize..groups.end as usize]), ..self }
    }

    fn is_wanted(&self, subtree: Subtree) -> bool {
        let Range { start, end } = subtree.leaves();
        let meets = |leaves: &[u64]| {
            leaves.get(leaves.partition_point(|&it| it < start)).is_some_and(|&it| it < end)
        };
        !self.span(subtree).is_empty()
            && self.wanted.is_none_or(|groups| groups.iter().any(|leaves| meets(leaves)))
    }

    /// The smallest subtree that holds it all.
    pub fn root(&self) -> Subtree {
        let [first, last] = [self.bricks.start, self.bricks.end - 1].map(|it| it / self.pieces);
        Subtree { level: 0, index: first }.ancestor(u64::BITS - (first ^ last).leading_zeros())
    }

    fn brick(&self, place: u64) -> BrickId {
        let mut position = self.position.clone();
        position[self.axis] = place;
        self.layout.brick_at(&position)
    }

    fn place(&self) -> u64 {
        self.position[self.axis]
    }

    /// The positions of the subtree's bricks that the scan reads.
    fn span(&self, subtree: Subtree) -> Range<u64> {
        let leaves = subtree.leaves();
        (leaves.start * self.pieces).max(self.bricks.start)
            ..(leaves.end * self.pieces).min(self.bricks.end)
    }

    /// How many bricks the scan reads before a span of them, and after it.
    fn around(&self, span: &Range<u64>) -> (u64, u64) {
        let (left, right) = (span.start - self.bricks.start, self.bricks.end - span.end);
        if self.reverse { (right, left) } else { (left, right) }
    }

    /// A name for the column, the same from each of its bricks.
    pub fn id(&self) -> BrickId {
        self.brick(self.bricks.start)
    }

    /// The leaf that holds the brick which this column was made through.
    pub fn leaf(&self) -> Subtree {
        Subtree { level: 0, index: self.place() / self.pieces }
    }

    /// The piece before that brick in the same chunk, whose running local scan it continues.
    pub fn seed(&self) -> Option<BrickId> {
        let before = self.place().checked_add_signed(if self.reverse { 1 } else { -1 })?;
        self.span(self.leaf()).contains(&before).then(|| self.brick(before))
    }

    /// How many pieces of the same chunk the scan reads before that brick.
    pub fn pieces_before(&self) -> u64 {
        let span = self.span(self.leaf());
        if self.reverse { span.end - 1 - self.place() } else { self.place() - span.start }
    }

    /// The piece of that brick's chunk which has so many before it.
    pub fn piece(&self, before: u64) -> BrickId {
        let span = self.span(self.leaf());
        self.brick(if self.reverse { span.end - 1 - before } else { span.start + before })
    }

    /// The brick whose total is a leaf's: its last piece.
    pub fn last_brick(&self, leaf: Subtree) -> BrickId {
        let span = self.span(leaf);
        self.brick(if self.reverse { span.start } else { span.end - 1 })
    }

    /// The number of bricks whose carry or seed is made from that brick's total.
    pub fn dependants(&self) -> u64 {
        let is_last = self.last_brick(self.leaf()) == self.brick(self.place());
        if is_last { self.around(&self.span(self.leaf())).1 } else { 1 }
    }

    /// The subtree's bricks, in ascending order.
    pub fn bricks(&self, subtree: Subtree) -> impl Iterator<Item = BrickId> {
        self.span(subtree).map(|place| self.brick(place))
    }

    /// One of the subtree's bricks, picked by any number.
    pub fn pick(&self, subtree: Subtree, number: u64) -> BrickId {
        let span = self.span(subtree);
        self.brick(span.start + number % (span.end - span.start))
    }

    /// The earlier and the later child, each if the scan reads any of it.
    pub fn children(&self, parent: Subtree) -> [Option<Subtree>; 2] {
        let order = if self.reverse { [1, 0] } else { [0, 1] };
        order.map(|side| {
            let child = Subtree { level: parent.level - 1, index: 2 * parent.index + side };
            self.is_wanted(child).then_some(child)
        })
    }

    /// Whether the scan reads anything before the subtree.
    pub fn has_carry(&self, subtree: Subtree) -> bool {
        self.around(&self.span(subtree)).0 > 0
    }

    /// A subtree's carry is the first one's carry, combined with the second one's total.
    pub fn carry_terms(&self, subtree: Subtree) -> [Option<Subtree>; 2] {
        let parent = subtree.ancestor(subtree.level + 1);
        let [earlier, _] = self.children(parent);
        [self.has_carry(parent).then_some(parent), earlier.filter(|&earlier| earlier != subtree)]
    }
}
