//! Faults that chance would seldom time right. Each test checks that its fault fired.

mod appends;
mod backups;
mod containment;
mod crashes;
mod crowds;
mod disks;
mod endings;
mod half_dead;
mod imports;
mod late_votes;
mod layouts;
mod links;
mod loads;
mod lost_cells;
mod margins;
mod messages;
mod miscalculation;
mod moves;
mod panics;
mod patience;
mod precedents;
mod programs;
mod queues;
mod quorum;
mod readings;
mod repairs;
mod restarts;
mod retries;
mod rims;
mod rot;
mod scheduling;
mod seals;
mod several_disks;
mod sharing;
mod space;
mod stages;
mod stalls;
mod stripes;
mod trust;
mod unexcused;

use std::time::Duration;

use fastrand::Rng;
use halocline_catalog::{Job, JobState, Version};
use halocline_platform::sim::Machine;
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, audit, repaired};
use serde_json::{Value, json};
use tracing_subscriber::EnvFilter;

const SECOND: Duration = Duration::from_secs(1);

fn cumsum() -> Value {
    json!([{"op": "cumsum", "dim": "time"}])
}

fn chain() -> Value {
    json!([{"op": "cumsum", "dim": "time"}, {"op": "smooth", "dims": ["time", "y"]}])
}

fn noise(seed: u64) -> Array {
    let mut rng = Rng::with_seed(seed);
    let cells = (0..64 * 8).flat_map(|_| rng.f64().to_le_bytes()).collect();
    Array::from_bytes(&["time", "y"], "float64", &[64, 8], &[4, 8], cells).unwrap()
}

/// Waits for a job, which must commit the right cells.
async fn committed(client: &Client<'_>, job: Job) -> (Version, Job) {
    let job = client.wait(&job).await;
    let JobState::Committed(version) = job.state.clone() else { panic!("{job:?}") };
    client.read(&version, &version.schema.region).await;
    (*version, job)
}

async fn derive(client: &Client<'_>, source: &Version, steps: &Value) -> (Version, Job) {
    committed(client, client.derive(source, steps, "b").await.unwrap()).await
}

/// Runs a script on a healthy cluster that holds one array, and then audits the cluster.
/// `SIM_LOG=halocline_engine=debug` shows what the nodes log.
fn play(cluster: &Cluster, script: impl AsyncFnOnce(&Client, Version)) {
    let client = Client::new(cluster, Rng::with_seed(1));
    if let Ok(filter) = EnvFilter::try_from_env("SIM_LOG") {
        let logger = tracing_subscriber::fmt().without_time().with_ansi(false).with_target(false);
        drop(logger.with_env_filter(filter).try_init());
    }
    cluster.run(async {
        repaired(&client).await;
        let (source, _) = committed(&client, client.upload("a", noise(2)).await).await;
        script(&client, source).await;
        audit(&client).await;
    });
}

fn on_reached(
    cluster: &Cluster,
    hook: impl Fn(&Machine, &'static str) + Clone + Send + Sync + 'static,
) {
    for machine in &cluster.machines {
        let (hook, own) = (hook.clone(), machine.clone());
        machine.on_reached(move |step| hook(&own, step));
    }
}

/// A job, a repair and a deletion, which between them reach every marked step.
async fn everything(client: &Client<'_>, source: &Version) {
    derive(client, source, &chain()).await;
    client.cluster.boot(6);
    client.cluster.sleep(5 * SECOND).await;
    let (output, _) = derive(client, source, &chain()).await;
    assert_eq!(output.number, 2, "each job commits once");
    client.remove("b", true).await;
    client.cluster.sleep(5 * SECOND).await;
}

/// The catalog's voters, with its leader first.
async fn voters(cluster: &Cluster) -> Vec<usize> {
    let mut nodes =
        cluster.ask(0, async |engine| engine.catalog().status().await).await.unwrap().nodes;
    nodes.retain(|node| node.voter);
    nodes.sort_by_key(|node| !node.leader);
    nodes.iter().map(|node| cluster.node_at(&node.peer.addr)).collect()
}

fn cut_off(cluster: &Cluster, nodes: &[usize]) {
    let (inside, outside): (Vec<_>, Vec<_>) = (0..7).partition(|node| nodes.contains(node));
    let addrs = |side: Vec<usize>| {
        Vec::from_iter(side.into_iter().map(|node| cluster.machines[node].addr()))
    };
    cluster.net.heal();
    cluster.net.partition(&addrs(inside), &addrs(outside));
}
