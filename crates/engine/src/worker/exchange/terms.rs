//! Which totals make up each term of a column's tree, and in which order they are joined.
//!
//! Floating-point sums depend on that order. The [tree](super::tree) follows [`operands`], and
//! [local carries](super::local_carries) follow [`Subtotals`], so the two must agree.

use std::{collections::BTreeMap, iter::successors};

use halocline_core::{Column, Subtree};

use crate::wire::Term;

/// Levels of the tree in one block.
const BLOCK_LEVELS: u32 = 3;
/// The leaves below a total that are asked for at once: this many for each shard, or the least.
const LEAVES_A_SHARD: u64 = 16;
const LEAST_LEAVES: u64 = 256;

/// The top of the block in which a term is evaluated. A brick's total is in no block.
pub fn block(term: Term) -> Option<Subtree> {
    let subtree = match term {
        Term::Brick(_) => return None,
        Term::Total(subtree) | Term::Results(subtree) => subtree,
        Term::Carry(subtree) => subtree.ancestor(subtree.level + 1),
    };
    Some(subtree.ancestor(subtree.level.next_multiple_of(BLOCK_LEVELS)))
}

/// Whether a term lies above the lowest blocks, and so may have any number of bricks below it.
pub fn spans_blocks(term: Term) -> bool {
    block(term).is_some_and(|top| top.level > BLOCK_LEVELS)
}

/// Whether a total has more leaves than it takes to keep these shards busy. Each leaf that has been
/// asked for holds memory, so the halves of such a total are made one after the other.
pub fn is_wide(term: Term, shards: u32) -> bool {
    let most = (LEAVES_A_SHARD * u64::from(shards)).max(LEAST_LEAVES);
    matches!(term, Term::Total(subtree) if subtree.level > most.ilog2())
}

/// The term for a subtree's total.
pub fn total(column: &Column, subtree: Subtree) -> Term {
    match subtree.level {
        0 => Term::Brick(column.last_brick(subtree)),
        _ => Term::Total(subtree),
    }
}

/// The terms that a term joins, with the earlier first.
pub fn operands(column: &Column, term: Term) -> [Option<Term>; 2] {
    let total = |subtree| total(column, subtree);
    match term {
        Term::Brick(_) | Term::Results(_) => [None, None],
        Term::Total(subtree) => column.children(subtree).map(|child| child.map(total)),
        Term::Carry(subtree) => {
            let [parent, sibling] = column.carry_terms(subtree);
            [parent.map(Term::Carry), sibling.map(total)]
        }
    }
}

/// A term with only one operand equals that operand. This skips all such terms.
pub fn simplified(column: &Column, mut term: Term) -> Term {
    while let [Some(only), None] | [None, Some(only)] = operands(column, term) {
        term = only;
    }
    term
}

/// The fewest subtrees that together are all of a column before one.
pub fn subtrees_before(column: &Column, subtree: Subtree) -> Vec<Subtree> {
    let ancestors = successors(Some(subtree), |&it| column.carry_terms(it)[0]);
    ancestors.filter_map(|it| column.carry_terms(it)[1]).collect()
}

/// The totals of subtrees that together are all of a column so far.
#[derive(Default)]
pub struct Subtotals<T>(BTreeMap<Subtree, T>);

impl<T> FromIterator<(Subtree, T)> for Subtotals<T> {
    fn from_iter<I: IntoIterator<Item = (Subtree, T)>>(totals: I) -> Self {
        Self(totals.into_iter().collect())
    }
}

impl<T: Clone> Subtotals<T> {
    pub fn add_leaf(&mut self, index: u64, total: T) {
        self.0.insert(Subtree { level: 0, index }, total);
    }

    /// The carry of a subtree. None if it has no carry, or if one of the totals before it is missing.
    /// Totals that it joins are replaced by their sum, so at most one is kept for each level.
    pub fn carry(
        &mut self,
        column: &Column,
        subtree: Subtree,
        join: &impl Fn(T, T) -> T,
    ) -> Option<T> {
        let [parent, sibling] = column.carry_terms(subtree);
        let earlier = match parent {
            Some(parent) => Some(self.carry(column, parent, join)?),
            None => None,
        };
        let Some(sibling) = sibling else { return earlier };
        let later = self.take(column, sibling, join)?;
        self.0.insert(sibling, later.clone());
        earlier.into_iter().chain([later]).reduce(join)
    }

    /// Removes a subtree's total, or its parts, and gives the total.
    fn take(&mut self, column: &Column, subtree: Subtree, join: &impl Fn(T, T) -> T) -> Option<T> {
        if subtree.level == 0 || self.0.contains_key(&subtree) {
            return self.0.remove(&subtree);
        }
        let children = column.children(subtree).into_iter().flatten();
        let totals: Option<Vec<_>> = children.map(|child| self.take(column, child, join)).collect();
        totals?.into_iter().reduce(join)
    }
}

#[cfg(test)]
mod tests {
    use halocline_core::{Action, BrickId};

    use super::*;
    use crate::worker::{fixture, plan::FormulaPlan};

    /// A scan along a time axis of this many bricks.
    fn scan(bricks: u64, reverse: bool) -> std::sync::Arc<FormulaPlan> {
        let schema = fixture::schema(&[8 * bricks], &[8]);
        fixture::plan(&schema, 8 * 4, vec![Action::Scan(fixture::cumsum(0, reverse))])
    }

    fn join(earlier: String, later: String) -> String {
        format!("({earlier}+{later})")
    }

    /// Spells out the sum that the tree makes for a term.
    fn spell(column: &Column, term: Term) -> String {
        match simplified(column, term) {
            Term::Brick(brick) => brick.0.to_string(),
            term => {
                let [earlier, later] = operands(column, term).map(|it| spell(column, it.unwrap()));
                join(earlier, later)
            }
        }
    }

    #[test]
    fn a_carry_joins_aligned_subtrees_from_the_largest_to_the_smallest() {
        let carry = |plan: &FormulaPlan, brick| {
            let column = plan.column(1, BrickId(brick)).unwrap();
            spell(&column, Term::Carry(column.leaf()))
        };
        assert_eq!(carry(&scan(8, false), 1), "0");
        assert_eq!(carry(&scan(8, false), 7), "((((0+1)+(2+3))+(4+5))+6)");
        assert_eq!(carry(&scan(7, true), 0), "(((6+(5+4))+(3+2))+1)");
    }

    #[test]
    fn local_carries_join_the_same_totals_in_the_same_order_as_the_tree() {
        for (bricks, reverse) in (2..=21).flat_map(|bricks| [(bricks, false), (bricks, true)]) {
            let (plan, mut subtotals) = (scan(bricks, reverse), Subtotals::default());
            for step in 0..bricks {
                let brick = if reverse { bricks - 1 - step } else { step };
                let column = plan.column(1, BrickId(brick)).unwrap();
                let by_tree = (step > 0).then(|| spell(&column, Term::Carry(column.leaf())));
                // One that begins partway must go on in the same way.
                if step == bricks / 2 && bricks % 3 > 0 {
                    let fetch = |subtree| (subtree, spell(&column, total(&column, subtree)));
                    subtotals =
                        subtrees_before(&column, column.leaf()).into_iter().map(fetch).collect();
                }
                assert_eq!(subtotals.carry(&column, column.leaf(), &join), by_tree);
                assert!(subtotals.0.len() <= 5, "one total is kept for each level");
                subtotals.add_leaf(brick, brick.to_string());
            }
        }
    }

    #[test]
    fn there_is_no_local_carry_if_a_total_is_missing() {
        let (plan, mut subtotals) = (scan(4, false), Subtotals::default());
        for brick in [1, 2] {
            subtotals.add_leaf(brick, brick.to_string());
        }
        let column = plan.column(1, BrickId(3)).unwrap();
        assert_eq!(subtotals.carry(&column, column.leaf(), &join), None);
    }
}
