//! Matrix products, a block of the summed dimensions at a time.

use serde::{Deserialize, Serialize};

use crate::Region;

/// For each block, the sum of the products of two inputs' cells. `docs/operations/products.md` has
/// the order of the additions.
///
/// The inputs have one type of float, and are [finer](crate::Finer) than the grid. Each has a single
/// cell on the axes that are the other's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Product {
    /// What each axis is for.
    pub roles: Vec<Role>,
    /// A block's length on each axis, which is 1 unless that is summed.
    pub windows: Vec<u64>,
}

/// What an axis of a [`Product`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Only the first input has it.
    Rows,
    /// Only the second has it.
    Columns,
    /// Both have it, and so does the result.
    Batch,
    /// It is summed over.
    Summed,
}

impl Product {
    /// The most terms that are added in the inputs' own type.
    pub const RUN: usize = 256;
    /// The most cells in a block.
    pub const CELLS: u64 = 2048;
    /// The most results of a brick. One pass makes them all, so that it reads its inputs once.
    pub const RESULTS: u64 = 1 << 20;

    /// The axes that have a role.
    pub fn axes(&self, role: Role) -> impl DoubleEndedIterator<Item = usize> {
        (0..self.roles.len()).filter(move |&axis| self.roles[axis] == role)
    }

    /// The cells of a box along those axes.
    pub fn cells(&self, role: Role, region: &Region) -> u64 {
        self.axes(role).map(|axis| region.len(axis)).fold(1, u64::saturating_mul)
    }
}
