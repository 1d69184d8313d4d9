//! Running the passes that other bricks wait for.

use halocline_core::{BrickId, Counter, Result};
use halocline_pass::Pass;
use tokio::time::Instant;

use crate::{
    Phase,
    crosscheck::Role,
    local::{PRODUCER_BYTES, PollReady},
    worker::context::Context,
};

/// The memory to reserve for a pass, including the stored bytes that are read ahead of it.
pub fn pass_bytes(pass: &Pass) -> u64 {
    let memory = pass.memory();
    PRODUCER_BYTES.max(memory.tiles + PRODUCER_BYTES / 2) + memory.tables + memory.arriving
}

/// Waits for a turn at summarising, and then takes some work to its end, a few tiles at a time.
///
/// `start` is called once the turn has come, so that work in the queue holds little memory.
/// `advance` does about one tile's work in at most `bytes`, and says whether any is left.
pub async fn summarise<S: Send + 'static>(
    context: &Context,
    brick: BrickId,
    role: Role,
    bytes: u64,
    start: impl FnOnce() -> S,
    poll_ready: PollReady<S>,
    advance: fn(&mut S) -> Result<bool>,
) -> Result<S> {
    let _turn = context.resources.summary_turn(role).await;
    let _phase = context.progress.enter(brick, Phase::Summarising);
    let (started, account) = (Instant::now(), context.resources.exchange_account());
    let state = context.local.in_steps(account, bytes, start(), poll_ready, advance).await?;
    account.add(Counter::SummariseMicros, started.elapsed().as_micros() as u64);
    context.progress.note_finished(brick, Phase::Summarising);
    Ok(state)
}
