//! What a coordinator needs to know to place new cells.

use halocline_core::{Digest, Layout, Op, Peer, Placement, Program, StageId};

use crate::Racks;

/// The number by which a hash knows [`Op::Generate`].
const GENERATE_VARIANT: u32 = 2;

/// The share of the data that a node keeps whose disks are about as large as the median node's, or
/// larger. A node with more than that would make every job wait for it.
pub const FULL_SHARE: u16 = 100;

/// Where new cells may go.
#[derive(Clone, Debug)]
pub struct Sites {
    /// The nodes that take data, sorted by id.
    pub nodes: Vec<Peer>,
    /// How much each is to keep, up to a [`FULL_SHARE`].
    pub shares: Vec<u16>,
    /// Their racks, by their places in `nodes`.
    pub racks: Racks<usize>,
    /// Where the last job with the same [`placement_key`] put them, while its work or its version
    /// is kept.
    pub last_try: Option<(Layout, Placement)>,
}

/// The key under which a job's placement is remembered. It is the same for two tries at making the
/// same new cells. `base` is the version that an edit changes.
pub fn placement_key(program: &Program, base: Option<StageId>) -> Digest {
    let stage = program.stages.first();
    let output = stage.map(|stage| &stage.output);
    match stage.map(|stage| &stage.op) {
        // An import's plan changes with any one file, so it is left out.
        None | Some(Op::Import { .. }) => {
            Digest::of_value(&(None::<Op>, output, &program.output, base))
        }
        // These keys are stored, so they must stay as they were before `Generate` had a `field`.
        Some(Op::Generate { seed, time_axis, field }) if field.is_default() => {
            let op = Some((GENERATE_VARIANT, seed, time_axis));
            Digest::of_value(&(op, output, &program.output, base))
        }
        op => Digest::of_value(&(op, output, &program.output, base)),
    }
}
