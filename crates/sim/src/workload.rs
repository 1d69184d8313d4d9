//! A few users who work at once on the same few names.

use std::time::Duration;

use fastrand::Rng;
use futures::future::{join, join_all};
use halocline_catalog::{Job, JobState, Version};

use crate::{Client, arrays, plans::Plan, rot::rot_kept_work, steward};

pub const NAMES: [&str; 3] = ["a", "b", "c"];
const USERS: usize = 3;
const ACTIONS: usize = 8;

pub async fn run(client: &Client<'_>, mut rng: Rng) {
    let users = join_all((0..USERS).map(|_| user(client, rng.fork())));
    join(users, steward::run(client, rng.fork())).await;
}

pub async fn user(client: &Client<'_>, mut rng: Rng) {
    for _ in 0..ACTIONS {
        let most_ms = [50, 2000, 8000][rng.usize(..3)];
        client.cluster.sleep(Duration::from_millis(rng.u64(..most_ms))).await;
        act(client, &mut rng).await;
    }
}

async fn act(client: &Client<'_>, rng: &mut Rng) {
    let [name, output] = [(); 2].map(|()| NAMES[rng.usize(..NAMES.len())]);
    match (rng.u8(..20), client.open(name).await) {
        (0, _) => client.remove(name, rng.bool()).await,
        (1 | 2, Some(version)) => {
            client.cluster.sleep(Duration::from_millis(rng.u64(..3000))).await;
            client.read(&version, &arrays::part(rng, &version.schema.region)).await;
        }
        (3, _) => relayouts(client, rng, name, output).await,
        (16.., Some(source)) if source.schema.dropped == 0 => {
            nights(client, rng, source, output).await;
        }
        (6.., Some(source)) => {
            let Plan { steps, others } = client.draw_plan(rng, &source).await;
            // The same steps again find whatever the first job left to reuse.
            for _ in 0..[1, 1, 2][rng.usize(..3)] {
                if let Some(job) = client.derive_from(&source, &others, &steps, output).await {
                    follow(client, rng, job).await;
                }
                if rng.u8(..4) == 0 {
                    rot_kept_work(client, rng).await;
                }
            }
        }
        _ => {
            let job = match rng.u8(..5) {
                0 | 1 => client.generate(name, rng.u64(..20)).await,
                2 | 3 => client.upload(name, arrays::noise(rng)).await,
                _ => {
                    let array = arrays::noise(rng);
                    let grain = Vec::from_iter(array.shape.iter().map(|&len| rng.u64(1..=len)));
                    client.import(name, array, &grain).await
                }
            };
            follow(client, rng, job).await;
        }
    }
}

/// Edits an array a few times, and runs the same steps on each version that results.
async fn nights(client: &Client<'_>, rng: &mut Rng, mut source: Version, output: &str) {
    let mut plan = client.draw_plan(rng, &source).await;
    for _ in 0..3 {
        let written = arrays::written(rng, &source.schema.region);
        let Some(job) = client.edit(&source, written).await else { return };
        let Some(next) = follow(client, rng, job).await else { return };
        // Once an axis has grown, an operand may no longer fit it, or a selection may cut it.
        let cells = client.ledger.borrow().expected(&next);
        if cells.apply_with(&plan.steps, &client.sources(&plan.others)).is_err() {
            plan = client.draw_plan(rng, &next).await;
        }
        source = next;
        if output != source.name && rng.u8(..3) == 0 {
            abandon(client, rng, &source, &plan, output).await;
        }
        if output != source.name
            && let Some(job) = client.derive_from(&source, &plan.others, &plan.steps, output).await
        {
            follow(client, rng, job).await;
        }
    }
}

/// Stores the same cells a few times, with other chunks and lengths and so in other bricks, and runs
/// the same steps on each version.
async fn relayouts(client: &Client<'_>, rng: &mut Rng, name: &str, output: &str) {
    let whole = arrays::noise(rng);
    let mut stored = arrays::recut(rng, &whole, 1);
    let steps = if rng.bool() { arrays::steps(rng, &stored) } else { arrays::band(&stored) };
    for _ in 0..3 {
        let upload = client.upload(name, stored.clone()).await;
        let Some(source) = follow(client, rng, upload).await else { return };
        if let Some(job) = client.derive(&source, &steps, output).await {
            follow(client, rng, job).await;
        }
        // A step that wraps round needs the whole axis, which a selection would no longer have.
        let may_grow = !steps.to_string().contains("periodic");
        let grown = arrays::recut(rng, &whole, stored.shape[0]);
        stored = if may_grow { grown } else { arrays::rechunked(rng, stored) };
    }
}

/// Cancels a job part of the way through, and rots the work that it leaves for the next try.
async fn abandon(client: &Client<'_>, rng: &mut Rng, source: &Version, plan: &Plan, output: &str) {
    if let Some(job) = client.derive_from(source, &plan.others, &plan.steps, output).await {
        client.cluster.sleep(Duration::from_millis(rng.u64(..40) << rng.u8(..4))).await;
        client.cancel(&job).await;
        rot_kept_work(client, rng).await;
    }
}

async fn follow(client: &Client<'_>, rng: &mut Rng, job: Job) -> Option<Version> {
    if rng.u8(..8) == 0 {
        client.cluster.sleep(Duration::from_millis(rng.u64(..100))).await;
        client.cancel(&job).await;
    }
    let JobState::Committed(version) = client.wait(&job).await.state else { return None };
    client.read(&version, &version.schema.region).await;
    Some(*version)
}
