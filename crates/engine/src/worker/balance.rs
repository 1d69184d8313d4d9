//! The *balance*: a check that every carry was made from the right totals.
//!
//! One replica computes a brick's total, and all replicas of later bricks use it. If it were wrong
//! they would all agree on a wrong result. But each replica finds that total again as it makes the
//! brick's output, so the two can be compared. The balance does that with one number a shard.
//!
//! A total's *proof* is a hash of it. A carry travels with the sum of the proofs of all the totals
//! that went into it. Each brick then reports, modulo 2^128,
//!
//! ```text
//! term = (proofs that came with its carry) - (bricks that use its total) * (proof of its own total)
//! ```
//!
//! and the coordinator requires that the terms of a stage add up to zero. Take a column of three
//! bricks, where the tree used totals with proofs `a` and `b`, and the replicas found `A` and `B`:
//!
//! | Brick | Came with its carry | Bricks that use its total | Term |
//! |---|---|---|---|
//! | 0 | | 2 | `-2A` |
//! | 1 | `a` | 1 | `a - B` |
//! | 2 | `a + b` | 0 | `a + b` |
//!
//! The sum is `2(a - A) + (b - B)`. It is zero if the totals are the same, and almost never
//! otherwise. A total that a carry leaves out, or has twice, also spoils it.

use halocline_core::{BrickId, Digest};

use super::inputs::BrickInputs;

/// What the total with this hash adds to each carry that it goes into.
pub fn proof(operator: usize, brick: BrickId, total: Digest) -> u128 {
    Digest::of_value(&(operator, brick, total)).number()
}

/// The half of a brick's term that is known before the brick is made.
pub struct PendingTerm {
    brick: BrickId,
    scans: Vec<ScanTerm>,
}

struct ScanTerm {
    operator: usize,
    /// The sum of the proofs that came with its carry and its seed.
    received: u128,
    dependants: u64,
}

impl PendingTerm {
    pub fn of(inputs: &BrickInputs) -> Self {
        let scans = inputs.scans().map(|(operator, carry)| {
            let proofs = carry.carry.iter().chain(&carry.seed).map(|partial| partial.proof);
            let received = proofs.fold(0, u128::wrapping_add);
            ScanTerm { operator, received, dependants: carry.dependants }
        });
        Self { brick: inputs.brick(), scans: scans.collect() }
    }

    /// The brick's term, given the hash of the total that it found for each scan.
    pub fn complete(&self, total_hashes: &[Digest]) -> u128 {
        assert_eq!(total_hashes.len(), self.scans.len(), "a brick has a total for each scan");
        let terms = self.scans.iter().zip(total_hashes).map(|(scan, &total)| {
            let own = proof(scan.operator, self.brick, total);
            scan.received.wrapping_sub(own.wrapping_mul(scan.dependants.into()))
        });
        terms.fold(0, u128::wrapping_add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The balance of the column above. Brick 2's carry has the totals of `in_last_carry`.
    fn balance(used: [&str; 2], found: [&str; 3], in_last_carry: &[usize]) -> u128 {
        let hash = |total: &str| Digest::of(total.as_bytes());
        let sent = |&brick: &usize| proof(1, BrickId(brick as u64), hash(used[brick]));
        let terms = [&[][..], &[0], in_last_carry].into_iter().enumerate().map(|(brick, carry)| {
            let received = carry.iter().map(sent).fold(0, u128::wrapping_add);
            let scans = vec![ScanTerm { operator: 1, received, dependants: 2 - brick as u64 }];
            PendingTerm { brick: BrickId(brick as u64), scans }.complete(&[hash(found[brick])])
        });
        terms.fold(0, u128::wrapping_add)
    }

    #[test]
    fn a_column_balances_only_if_each_carry_has_each_true_total_once() {
        let found = ["a", "b", "c"];
        assert_eq!(balance(["a", "b"], found, &[0, 1]), 0);
        assert_ne!(balance(["a", "wrong"], found, &[0, 1]), 0);
        assert_ne!(balance(["b", "a"], found, &[0, 1]), 0);
        assert_ne!(balance(["a", "b"], found, &[1]), 0);
        assert_ne!(balance(["a", "b"], found, &[0, 1, 1]), 0);
    }
}
