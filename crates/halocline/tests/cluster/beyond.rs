//! Beyond the fault model, the cluster says what is missing and invents nothing.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use futures::future::join_all;
use halocline::model::{Part, UrlRequest};
use halocline_core::{ErrorKind, Region, Schema};
use reqwest::StatusCode;
use serde_json::{Value, json};

use crate::{
    jobs::{SMALL_BRICKS, Stored, cumsum, sea},
    lab::{Lab, eventually},
};

fn replicas(lab: &Lab, part: &Part) -> Vec<usize> {
    part.keepers.iter().map(|url| lab.node_at(url)).collect()
}

/// A cluster of nine, about to lose every replica of some bricks but keep a majority of voters.
struct Doomed {
    lab: Lab,
    sea: Stored,
    bricks: Vec<Region>,
    victims: Vec<usize>,
    lost: Vec<Region>,
}

impl Doomed {
    async fn start() -> Self {
        let lab = Lab::start(&format!("--nodes 9 {SMALL_BRICKS}")).await;
        let (sea, parts) = lab.try_put("sea", sea(1)).await.unwrap();
        let voters = lab.nodes_where(|node| node.voter).await;
        let mut sets = parts.iter().map(|part| replicas(&lab, part));
        let victims = sets.find(|set| set.iter().any(|node| !voters.contains(node))).unwrap();
        let is_lost = |part: &&Part| replicas(&lab, part).iter().all(|node| victims.contains(node));
        let lost = parts.iter().filter(is_lost).map(|part| Region::from(&part.ranges)).collect();
        let bricks = parts.iter().map(|part| Region::from(&part.ranges)).collect();
        Self { lab, sea, bricks, victims, lost }
    }

    async fn only_lost_cells_are_unreadable(&self) {
        let Self { lab, sea, lost, .. } = self;
        let read = async |brick: &Region| {
            let failure = lab.client.read(&sea.info, brick).await.err().map(|error| error.kind);
            assert_eq!(failure, lost.contains(brick).then_some(ErrorKind::Unavailable));
        };
        join_all(self.bricks.iter().map(read)).await;
        assert_eq!(lab.verify(sea).await.bricks_lost, lost.len() as u64);
        eventually("status shows it", async || lab.status().await.losses_tolerable == 0).await;
        let is_said = async || lab.command("status").await.unwrap().contains("may be unreadable");
        eventually("it says that cells are out of reach", is_said).await;
    }

    /// `reach` gives the cells whose results depend on a lost brick.
    async fn job_fails_and_resumes(
        mut self,
        steps: Value,
        reach: impl Fn(&Region) -> Vec<Region>,
    ) -> Stored {
        let (lab, sea) = (&mut self.lab, &self.sea);
        let schema = Schema::from(&sea.info.schema);
        let reached: Vec<_> = self.lost.iter().flat_map(reach).collect();
        let is_blocked =
            |brick: &&Region| reached.iter().any(|cells| cells.intersect(brick).is_some());
        let blocked = self.bricks.iter().filter(is_blocked);
        let blocked: BTreeSet<_> =
            blocked.flat_map(|brick| schema.chunks_of(brick).points()).collect();
        let possible = schema.chunk_count() - blocked.len() as u64;
        assert!(possible > 0);
        let old = lab.compute(sea, &json!([]), "out").await;
        lab.kill(&self.victims).await;

        let failed = lab.run(&sea.request(&steps, "out")).await;
        assert_eq!(failed.error.map(|error| error.kind), Some(ErrorKind::Unavailable));
        let boxes = failed.unfinished.iter().map(Region::from);
        let mut unfinished: Vec<_> = boxes.flat_map(|chunks| chunks.points()).collect();
        unfinished.sort();
        assert!(unfinished.iter().eq(&blocked), "{:?} for {:?}", failed.unfinished, self.lost);
        assert_eq!(lab.current("out").await, Ok(old.info.version));

        lab.up(&format!("--only {}", self.victims[0])).await;
        let again = lab.client.resubmit(failed.id, Duration::ZERO).await.unwrap();
        let output = Stored::new(lab.end(again).await, sea.cells.apply(&steps).unwrap());
        lab.check(&output).await;
        lab.check_copies(&output).await;
        assert_eq!(output.count("chunks_computed"), blocked.len() as u64);
        assert_eq!(output.count("chunks_reused"), possible);
        output
    }
}

/// The path of the Zarr chunk that holds a cell. A Zarr URL chooses its own chunks.
async fn zarr_chunk(lab: &Lab, node: usize, sea: &Stored, cell: &[u64]) -> String {
    let url = lab.client.zarr_url(&sea.info, &UrlRequest::default()).await.unwrap();
    let metadata = lab.get(node, &format!("{}/sea/zarr.json", url.path)).await;
    let metadata: Value = serde_json::from_slice(&metadata.bytes().await.unwrap()).unwrap();
    let shape = &metadata["chunk_grid"]["configuration"]["chunk_shape"];
    let [time, lat, lon] = [0, 1, 2].map(|axis| cell[axis] / shape[axis].as_u64().unwrap());
    format!("{}/sea/c/{time}/{lat}/{lon}", url.path)
}

#[tokio::test]
async fn a_scan_names_its_unfinished_chunks_and_later_computes_only_those() {
    let onwards = |lost: &Region| vec![lost.with(0, lost.0[0].start..u64::MAX)];
    let output = Doomed::start().await.job_fails_and_resumes(cumsum(), onwards).await;
    assert!(output.count("totals_reused") > 0);
}

#[tokio::test]
async fn a_stencil_names_its_unfinished_chunks_and_later_computes_only_those() {
    let steps = json!([{"op": "smooth", "dims": ["lat", "lon"]}]);
    let widen = |cells: &Range<u64>| cells.start.saturating_sub(1)..cells.end + 1;
    // One pass reaches the four sides, and not the corners.
    let around = |lost: &Region| [1, 2].map(|axis| lost.with(axis, widen(&lost.0[axis]))).to_vec();
    Doomed::start().await.job_fails_and_resumes(steps, around).await;
}

#[tokio::test]
async fn a_fused_job_names_its_unfinished_chunks_and_later_computes_only_those() {
    let rolling = json!({"op": "rolling", "dim": "lon", "window": 2, "fold": "sum"});
    let steps = json!([rolling, {"op": "abs"}, cumsum()[0]]);
    let onwards = |lost: &Region| {
        let east = lost.0[2].start..lost.0[2].end + 1;
        vec![lost.with(0, lost.0[0].start..u64::MAX).with(2, east)]
    };
    Doomed::start().await.job_fails_and_resumes(steps, onwards).await;
}

#[tokio::test]
async fn a_job_that_stops_before_its_last_stage_still_finishes_the_chunks_that_it_can() {
    let steps = json!([
        {"op": "isel", "ranges": {}}, {"op": "mean", "dims": ["time"]},
        {"op": "recall", "step": 0}, {"op": "subtract", "other": {"step": 1}},
    ]);
    let column = |lost: &Region| vec![lost.with(0, 0..u64::MAX)];
    Doomed::start().await.job_fails_and_resumes(steps, column).await;
}

#[tokio::test]
async fn a_job_names_the_chunks_that_need_lost_cells_of_its_second_source() {
    let Doomed { mut lab, sea: table, victims, lost, .. } = Doomed::start().await;
    lab.kill(&victims).await;
    eventually("they are missed", async || lab.nodes_where(|_| true).await.len() == 6).await;
    let (other, parts) = lab.try_put("other", sea(2)).await.unwrap();
    let steps = json!([
        {"op": "isel", "ranges": {}}, {"op": "open", "source": "sea"},
        {"op": "recall", "step": 0}, {"op": "add", "other": {"step": 1}},
    ]);
    let failed = lab.run(&other.request(&steps, "out")).await;
    assert_eq!(failed.error.map(|error| error.kind), Some(ErrorKind::Unavailable));
    assert!(lost.iter().all(|lost| parts.iter().any(|it| Region::from(&it.ranges) == *lost)));
    let schema = Schema::from(&other.info.schema);
    let blocked: BTreeSet<_> = lost.iter().flat_map(|it| schema.chunks_of(it).points()).collect();
    let unfinished = failed.unfinished.iter().flat_map(|chunks| Region::from(chunks).points());
    assert!(BTreeSet::from_iter(unfinished) == blocked, "{:?} for {lost:?}", failed.unfinished);

    lab.up(&format!("--only {}", victims[0])).await;
    let again = lab.client.resubmit(failed.id, Duration::ZERO).await.unwrap();
    let expected = other.cells.apply_with(&steps, &[("sea".into(), table.cells)].into());
    let output = Stored::new(lab.end(again).await, expected.unwrap());
    lab.check(&output).await;
    assert_eq!(output.count("chunks_computed"), blocked.len() as u64);
}

#[tokio::test]
async fn a_reduction_names_its_unfinished_chunks() {
    let Doomed { lab, sea, victims, lost, .. } = Doomed::start().await;
    lab.kill(&victims).await;
    let failed = lab.run(&sea.request(&json!([{"op": "mean", "dims": ["time"]}]), "out")).await;
    assert_eq!(failed.error.map(|error| error.kind), Some(ErrorKind::Unavailable));
    let schema = Schema::from(&sea.info.schema);
    let chunks = lost.iter().flat_map(|brick| schema.chunks_of(brick).points());
    let blocked: BTreeSet<_> = chunks.map(|chunk| chunk[1..].to_vec()).collect();
    let unfinished = failed.unfinished.iter().flat_map(|chunks| Region::from(chunks).points());
    assert!(BTreeSet::from_iter(unfinished) == blocked, "{:?} for {lost:?}", failed.unfinished);
}

#[tokio::test]
async fn lost_cells_are_errors_even_once_empty_disks_have_replaced_their_replicas() {
    let mut doomed = Doomed::start().await;
    let lab = &doomed.lab;
    let survivor = (0..lab.size()).find(|node| !doomed.victims.contains(node)).unwrap();
    let chunk = zarr_chunk(lab, survivor, &doomed.sea, &doomed.lost[0].start()).await;
    assert_eq!(lab.get(survivor, &chunk).await.status(), StatusCode::OK);
    lab.erase(&doomed.victims).await;
    for _ in ["while they are down", "once they are back"] {
        doomed.only_lost_cells_are_unreadable().await;
        assert_eq!(
            doomed.lab.get(survivor, &chunk).await.status(),
            StatusCode::SERVICE_UNAVAILABLE
        );
        doomed.lab.up("").await;
    }

    let lab = &doomed.lab;
    let fresh = lab.put("fresh", sea(2)).await;
    lab.check_copies(&lab.compute(&fresh, &cumsum(), "heat").await).await;
    lab.client.remove("sea", true).await.unwrap();
    lab.settle().await;
}

#[tokio::test]
async fn without_a_majority_of_voters_the_cluster_stops_and_then_goes_on() {
    let mut lab = Lab::start(&format!("--nodes 7 {SMALL_BRICKS}")).await;
    let sea = lab.put("sea", sea(1)).await;
    let leader = lab.leader().await;
    lab.kill(&lab.nodes_where(|node| node.voter && !node.leader).await[..3]).await;
    let (client, request) =
        (lab.via(leader).with_retry_timeout(Duration::ZERO), sea.request(&cumsum(), "heat"));
    let (opened, submitted) = tokio::join!(client.array("sea", None), client.run(&request));
    assert_eq!(opened.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(submitted.unwrap_err().kind, ErrorKind::Unavailable);

    lab.up("").await;
    let heat = Stored::new(lab.run(&request).await, sea.cells.apply(&cumsum()).unwrap());
    lab.check(&heat).await;
    assert_eq!(heat.info.version, 1);
}
