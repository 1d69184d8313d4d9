//! What a job does to the dimensions of an array that it replaces.

use std::collections::BTreeMap;

use halocline_core::{Region, Schema};

/// The fate of each dimension that the output still has, by its name in the source.
pub type Fates = BTreeMap<String, Fate>;

/// One dimension of a source, as the output has it.
#[derive(Clone, Debug)]
pub struct Fate {
    /// Its name in the output.
    pub dim: String,
    /// Its length in the source.
    pub old_len: u64,
    /// Its length in the output.
    pub len: u64,
    /// Where its steps now stand.
    pub order: Order,
    /// Whether a shift may have pushed the source's latest steps off it.
    pub has_lost_end: bool,
}

/// Where the steps of a dimension stand, beside those of the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Each is where it was.
    Same,
    /// The last is first.
    Reversed,
    /// They have been moved in some other way, cut or added to.
    Other,
}

impl Fate {
    /// Those of an array that is only a `part` of the region that its labels describe.
    pub fn of_part(part: &Schema, whole: &Region) -> Fates {
        let fate = |dim: &String| {
            let axis = part.axis(dim).ok()?;
            let (old_len, len) = (whole.len(axis), part.region.len(axis));
            let order = if len == old_len { Order::Same } else { Order::Other };
            Some((dim.clone(), Self { dim: dim.clone(), old_len, len, order, has_lost_end: false }))
        };
        part.dims.iter().filter_map(fate).collect()
    }

    /// Whether it has as many steps as before, and the latest among them. Otherwise some may have been
    /// cut, to be appended again.
    pub fn is_uncut(&self) -> bool {
        self.len == self.old_len && !self.has_lost_end
    }
}
