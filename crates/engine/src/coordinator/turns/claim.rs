//! What a job asks of the cluster's nodes.

use halocline_catalog::Job;
use halocline_core::{Digest, Placement, Stage};
use postcard::ser_flavors::Size;

use crate::{
    local::{LocalNode, user_number},
    wire::{Claim, stage_bytes},
};

/// All of a node's room for the jobs of one line.
pub const ROOM: u32 = 1 << 16;
/// One user leaves some of each node's room to the others.
pub const USERS_ROOM: u32 = ROOM / 4 * 3;
/// The line of the jobs whose programs are large enough for their memory to limit them.
pub const HEAVY_LINE: u8 = u8::MAX;
/// Jobs whose functions have loops may take any time, so they have lines of their own from here on.
const LOOPING_LINES: u8 = 32;
/// The first line is for jobs with less than this on each node, and each next one for eight times more.
const FIRST_LINE_BYTES: u64 = 16 << 20;
/// A job on more nodes than this counts as being on all, which keeps its claim short.
const MOST_NAMED_NODES: usize = 128;
/// About how many times over a node holds a running job's program, in its plans and its messages.
const PROGRAM_COPIES: u64 = 32;

/// The line of a job with this much work, unless it is heavy.
pub fn size(work: u64) -> u8 {
    (work / FIRST_LINE_BYTES).checked_ilog(8).map_or(0, |it| it as u8 + 1)
}

/// A job's claim. `placement` has the nodes that it will run on, if those are known.
pub fn of(local: &LocalNode, job: &Job, placement: Option<&Placement>) -> Claim {
    let stages = &job.submission.program.stages;
    let nodes = placement.or(job.submission.input.placement()).map(Placement::nodes);
    let count = nodes.map_or_else(|| local.catalog.members().len(), <[_]>::len).max(1);
    let bytes = stages.iter().map(stage_bytes).fold(0, u64::saturating_add);
    let work = bytes.saturating_mul(local.catalog.copies().into()) / count as u64;

    // A small job mostly waits for messages, so it takes this many to keep a node busy.
    let even_part = ROOM / (12 + 4 * local.workers().cores() as u32);
    let program = postcard::serialize_with_flavor::<_, _, usize>(stages, Size::default());
    let memory = PROGRAM_COPIES * program.expect("plain data always serialises") as u64;
    let of_memory = memory * u64::from(ROOM) / (local.settings.memory_bytes / 4).max(64 << 20);
    let mut operators = stages.iter().filter_map(Stage::formula).flat_map(|it| &it.operators);
    let loops = operators.any(|it| it.run().is_some_and(|run| run.loops));
    let (line, part) = match of_memory.min(USERS_ROOM.into()) as u32 {
        part if part > even_part => (HEAVY_LINE, part),
        _ => (size(work) + u8::from(loops) * LOOPING_LINES, even_part),
    };
    let cells = Vec::from_iter(job.submission.input.sources().iter().map(|source| source.cells));
    let may_wait = job.submission.reuse && size(work) > 0 && !cells.is_empty();
    let recipe = may_wait.then(|| Digest::of_value(&(stages, cells)));
    let named = nodes.filter(|nodes| nodes.len() <= MOST_NAMED_NODES);
    Claim {
        job: job.id,
        user: user_number(&job.submission.user),
        line,
        work,
        part,
        nodes: named.map(|nodes| nodes.iter().map(|peer| peer.id).collect()),
        is_running: false,
        recipe,
    }
}
