//! Beyond the fault model, the cluster says what is missing and invents nothing.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use halocline::model::{JobState, Part, UrlRequest};
use halocline_core::{ErrorKind, Region, Schema};
use reqwest::StatusCode;
use serde_json::Value;

use crate::{
    jobs::{SMALL_BRICKS, Stored, cumsum, sea, smooth},
    lab::{Lab, eventually},
};

fn keepers(lab: &Lab, part: &Part) -> Vec<usize> {
    part.keepers.iter().map(|url| lab.node_at(url)).collect()
}

/// Three nodes that keep a brick, and without which the catalog still has a majority.
async fn victims(lab: &Lab, parts: &[Part]) -> Vec<usize> {
    let voters = lab.nodes_where(|node| node.voter).await;
    let mut groups = parts[parts.len() / 2..].iter().map(|part| keepers(lab, part));
    groups.find(|group| group.iter().any(|node| !voters.contains(node))).unwrap()
}

async fn reads_fail_only_where_cells_are_lost(
    lab: &Lab,
    sea: &Stored,
    parts: &[Part],
    lost: &[Region],
) {
    let read = async |part: &Part| {
        let region = Region::from(&part.ranges);
        let failure = lab.client.read(&sea.info, &region).await.err().map(|error| error.kind);
        assert_eq!(failure, lost.contains(&region).then_some(ErrorKind::Unavailable));
    };
    join_all(parts.iter().map(read)).await;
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
async fn with_all_keepers_of_a_brick_gone_a_job_names_what_is_unfinished() {
    let mut lab = Lab::start(&format!("--nodes 9 {SMALL_BRICKS}")).await;
    let (sea, parts) = lab.try_put("sea", sea(1)).await.unwrap();
    let old = lab.compute(&sea, &smooth(1), "heat").await;
    let dead = victims(&lab, &parts).await;
    let lost = parts.iter().filter(|part| keepers(&lab, part).iter().all(|k| dead.contains(k)));
    let lost: Vec<Region> = lost.map(|part| Region::from(&part.ranges)).collect();
    let survivor = (0..lab.size()).find(|node| !dead.contains(node)).unwrap();
    let chunk = zarr_chunk(&lab, survivor, &sea, &lost[0].start()).await;
    assert_eq!(lab.get(survivor, &chunk).await.status(), StatusCode::OK);
    lab.kill(&dead).await;

    // A running total needs all that comes before it.
    let schema = Schema::from(&sea.info.schema);
    let onwards = |cells: &Region| cells.with(0, cells.0[0].start..schema.region.len(0));
    let blocked = lost.iter().flat_map(|cells| schema.chunks_of(&onwards(cells)).points());
    let blocked: BTreeSet<Vec<u64>> = blocked.collect();
    assert!((blocked.len() as u64) < schema.chunk_count(), "some chunks must be possible");

    let failed = lab.run(&sea.request(&cumsum(), "heat")).await;
    assert_eq!(failed.state, JobState::Failed);
    assert_eq!(failed.error.as_ref().unwrap().kind, ErrorKind::Unavailable);
    let unfinished = failed.unfinished.iter().flat_map(|ranges| Region::from(ranges).points());
    let mut unfinished: Vec<_> = unfinished.collect();
    unfinished.sort();
    assert!(
        unfinished.iter().eq(&blocked),
        "{:?} is wrong, having lost {lost:?}",
        failed.unfinished
    );
    assert_eq!(lab.current("heat").await, Ok(old.info.version));
    assert_eq!(lab.verify(&sea).await.bricks_lost, lost.len() as u64);
    eventually("status shows the danger", async || lab.status().await.losses_tolerable == 0).await;
    assert_eq!(lab.get(survivor, &chunk).await.status(), StatusCode::SERVICE_UNAVAILABLE);
    reads_fail_only_where_cells_are_lost(&lab, &sea, &parts, &lost).await;

    lab.up(&format!("--only {}", dead[0])).await;
    let again = lab.client.resubmit(failed.id, Duration::ZERO).await.unwrap();
    let heat = Stored::new(lab.end(again).await, sea.cells.apply(&cumsum()).unwrap());
    lab.check(&heat).await;
    lab.check_copies(&heat).await;
    assert_eq!(heat.count("chunks_computed"), blocked.len() as u64);
    assert_eq!(heat.count("chunks_reused"), schema.chunk_count() - blocked.len() as u64);
    assert!(heat.count("totals_reused") > 0);
}
