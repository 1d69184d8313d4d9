//! Metrics for Prometheus.
//!
//! Each node gives its own, and only the catalog's leader adds the cluster's. So scraping every
//! node costs the leader one request, and yields each series once.

use std::time::Duration;

use axum::{extract::State, http::header, response::IntoResponse};
use halocline_catalog::{NodeStatus, Status};
use halocline_core::Counter;
use halocline_engine::Vitals;
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{self, ConstCounter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        info::Info,
    },
    registry::Registry,
};

use crate::{Api, failure::Reply};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A scraper gives up after ten seconds, so it gets what there is before then.
pub const TOKEN_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The counts of jobs' work that are worth watching, and what each means.
const JOB_COUNTS: [(Counter, &str); 6] = [
    (Counter::BytesRead, "Bytes that jobs read from this node's disk"),
    (Counter::BytesWritten, "Bytes that jobs wrote to this node's disk"),
    (Counter::BytesSent, "Bytes that jobs moved between this node and others, at its asking"),
    (Counter::Hedges, "Requests for a carry or halo that this node put to a second replica"),
    (Counter::Substitutes, "Shards that substitutes copied, in jobs that this node ended"),
    (Counter::Disagreements, "Times that nodes computed different values, in jobs that it ended"),
];

/// This node's metrics and, from the catalog's leader, the cluster's.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, body = String, content_type = "application/openmetrics-text")))]
pub async fn metrics(State(api): State<Api>) -> Reply<impl IntoResponse> {
    let (catalog, mut registry) = (api.catalog(), Registry::with_prefix("halocline"));
    let build =
        [("node", catalog.me().id.to_string()), ("version", env!("CARGO_PKG_VERSION").into())];
    registry.register("node", "Which node and program this is", Info::new(build));
    gauge(&mut registry, "leader", "Whether it leads the catalog", catalog.leads().into());
    add_reach(&mut registry, true);
    add_node(&mut registry, &api.engine.vitals().await?);
    api.requests.register(&mut registry);
    if catalog.leads()
        && let Ok(Ok(status)) = tokio::time::timeout(STATUS_TIMEOUT, catalog.status()).await
    {
        add_cluster(registry.sub_registry_with_prefix("cluster"), &status);
    }
    Ok(reply(&registry))
}

/// All that a node tells a scraper whose token it cannot confirm. `/v1/health` tells anyone as much.
pub fn cut_off() -> impl IntoResponse {
    let mut registry = Registry::with_prefix("halocline");
    add_reach(&mut registry, false);
    reply(&registry)
}

fn reply(registry: &Registry) -> impl IntoResponse + use<> {
    let mut text = String::new();
    encode(&mut text, registry).expect("a string takes any text");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)
}

fn add_reach(registry: &mut Registry, is_reached: bool) {
    gauge(registry, "catalog_reachable", "Whether the catalog answers it", is_reached.into());
}

fn gauge(registry: &mut Registry, name: &str, help: &str, value: u64) {
    registry.register(name, help, ConstGauge::new(value as i64));
}

fn add_node(registry: &mut Registry, vitals: &Vitals) {
    gauge(registry, "disk_free_bytes", "Free space on its disk", vitals.free_bytes);
    gauge(registry, "disk_size_bytes", "The size of its disk", vitals.total_bytes);
    add_disks(registry, vitals);
    gauge(registry, "jobs_coordinated", "Jobs that it coordinates now", vitals.jobs_coordinated);
    let total = |counter| vitals.totals.get(counter);
    for (counter, help) in JOB_COUNTS {
        let name = format!("job_{}", counter.name());
        registry.register(name, help, ConstCounter::new(total(counter)));
    }
    let help = "Shards that it found damaged or missing";
    registry.register("damaged_shards", help, ConstCounter::new(total(Counter::DamagedShards)));
    let ended = Family::<_, counter::Counter>::default();
    for state in [Counter::JobsCommitted, Counter::JobsFailed, Counter::JobsCancelled] {
        ended.get_or_create(&[("state", state.name())]).inc_by(total(state));
    }
    registry.register("jobs_ended", "Jobs that ended while it coordinated them", ended);
    let seconds = ConstCounter::new(total(Counter::JobMillis) as f64 / 1e3);
    registry.register("job_seconds", "The time from submission to end of those jobs", seconds);
}

fn add_disks(registry: &mut Registry, vitals: &Vitals) {
    let [failed, free, size] = [(); 3].map(|()| Family::<_, Gauge>::default());
    for disk in &vitals.disks {
        // The library writes a label's value as it is.
        let dir = disk.dir.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        let labels = [("dir", dir)];
        failed.get_or_create(&labels).set(disk.fault.is_some().into());
        free.get_or_create(&labels).set(disk.space.free as i64);
        size.get_or_create(&labels).set(disk.space.total as i64);
    }
    registry.register("dir_failed", "Whether it goes on without one of its disks", failed);
    registry.register("dir_free_bytes", "Free space on one of its disks", free);
    registry.register("dir_size_bytes", "The size of one of its disks", size);
}

fn add_cluster(registry: &mut Registry, status: &Status) {
    let sum = |of: fn(&NodeStatus) -> u64| status.nodes.iter().map(of).sum();
    let (backlog, data_losses) = (status.backlog, status.data_losses_tolerable);
    let losses = data_losses.min(status.catalog_losses_tolerable);
    for (name, help, value) in [
        ("ready", "Whether it takes jobs", status.ready.into()),
        ("nodes", "Its nodes", status.nodes.len() as u64),
        ("nodes_alive", "Those known to be able to serve", sum(|node| node.alive.into())),
        ("nodes_dead", "Retired nodes that have not been removed", status.dead_nodes.len() as u64),
        ("nodes_suspect", "Those caught miscalculating", sum(|it| it.suspicion.is_some().into())),
        ("disks_failed", "Disks that nodes go on without", sum(|it| it.failed_disks.len() as u64)),
        ("losses_tolerable", "More nodes that it can lose and read every array", losses.into()),
        (
            "groups_unavailable",
            "Replica sets with no complete, live replica",
            backlog.groups_unavailable,
        ),
        ("repair_bytes", "Copies that are missing, unchecked or silent", backlog.repair_bytes),
        ("move_bytes", "What is still to move between nodes", backlog.move_bytes),
        ("arrays", "Names that have a current version", status.arrays),
        ("jobs_running", "Jobs that may still commit", status.jobs_running),
    ] {
        gauge(registry, name, help, value);
    }
    if let Some(age) = status.oldest_check() {
        let help = "The longest that any stored file has gone since it was written or scrubbed";
        gauge(registry, "oldest_check_seconds", help, age.as_secs());
    }
    let writes = ConstCounter::new(status.catalog_writes);
    registry.register("catalog_writes", "Entries in the catalog's log", writes);
    let alive = Family::<_, Gauge>::default();
    for node in &status.nodes {
        let labels = [("node", node.peer.id.to_string())];
        alive.get_or_create(&labels).set(node.alive.into());
    }
    registry.register("node_alive", "Whether a node is known to be able to serve", alive);
}
