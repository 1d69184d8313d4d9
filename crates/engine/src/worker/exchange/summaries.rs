//! Running the passes that other bricks wait for.

use futures::future::join;
use halocline_core::{BrickId, Counter, Result};
use halocline_pass::Pass;
use tokio::time::{Instant, sleep};

use crate::{
    Phase,
    local::{PRODUCER_BYTES, PollReady},
    worker::context::Context,
};

/// A sound node's queue may be this many times as long as another's.
const LONGER_QUEUE: u32 = 3;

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
    bytes: u64,
    start: impl FnOnce() -> S,
    poll_ready: PollReady<S>,
    advance: fn(&mut S) -> Result<bool>,
) -> Result<S> {
    let _turn = context.resources.summary_turn(brick).await;
    summarise_now(context, brick, bytes, start(), poll_ready, advance).await
}

/// The same for a caller that has a turn of another kind.
pub async fn summarise_now<S: Send + 'static>(
    context: &Context,
    brick: BrickId,
    bytes: u64,
    state: S,
    poll_ready: PollReady<S>,
    advance: fn(&mut S) -> Result<bool>,
) -> Result<S> {
    let _phase = context.progress.enter(brick, Phase::Summarising);
    let (started, account) = (Instant::now(), context.resources.exchange_account());
    let state = context.local.in_steps(account, bytes, state, poll_ready, advance).await?;
    account.add(Counter::SummariseMicros, started.elapsed().as_micros() as u64);
    context.progress.note_finished(
        context.plan.layout().shard_of(brick),
        brick,
        Phase::Summarising,
    );
    Ok(state)
}

/// The further time that a slow summariser gets before another is asked too.
///
/// In a large job every node has a queue, and asking again only lengthens them all. So this waits
/// for the passes that are queued here, and allows for a longer queue there. On a node that has run
/// out of work it ends at once.
pub async fn grace(context: &Context) {
    let (resources, started) = (&context.resources, Instant::now());
    join(async { drop(resources.summary_turn(BrickId(u64::MAX)).await) }, async {
        drop(resources.output_turn().await)
    })
    .await;
    sleep((LONGER_QUEUE - 1) * started.elapsed()).await;
}
