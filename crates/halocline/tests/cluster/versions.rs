//! Names, versions, deletion and reuse.

use std::time::Duration;

use futures::future::join_all;
use halocline::model::UrlRequest;
use halocline_core::ErrorKind;
use reqwest::StatusCode;
use serde_json::json;

use crate::{
    jobs::{SMALL_BRICKS, Stored, cumsum, sea, smooth},
    lab::{Lab, eventually},
};

async fn start() -> Lab {
    Lab::start(&format!("--nodes 6 {SMALL_BRICKS}")).await
}

#[tokio::test]
async fn replaced_versions_stay_readable_and_numbers_are_never_reused() {
    let lab = start().await;
    let first = lab.put("sea", sea(1)).await;
    let second = lab.compute(&first, &cumsum(), "sea").await;
    assert_eq!([first.info.version, second.info.version], [1, 2]);
    assert_eq!(lab.client.versions("sea").await.unwrap().len(), 2);
    lab.compute(&first, &smooth(1), "soft").await;

    lab.client.remove("sea", false).await.unwrap();
    assert_eq!(lab.current("sea").await.unwrap_err().kind, ErrorKind::NotFound);
    lab.check(&second).await;
    assert_eq!(lab.put("sea", sea(2)).await.info.version, 3);
    lab.client.remove("sea", true).await.unwrap();
    assert_eq!(lab.put("sea", sea(3)).await.info.version, 4);
}

#[tokio::test]
async fn racing_writers_each_get_a_whole_version() {
    let lab = start().await;
    let sea = lab.put("sea", sea(1)).await;
    let write = async |passes| lab.compute(&sea, &smooth(passes), "soft").await.info.version;
    let mut numbers = join_all((1..=6).map(write)).await;
    numbers.sort_unstable();
    assert_eq!(numbers, [1, 2, 3, 4, 5, 6]);
    assert_eq!(lab.current("soft").await, Ok(6));
}

#[tokio::test]
async fn one_request_sent_to_every_node_is_one_job() {
    let lab = start().await;
    let request = lab.put("sea", sea(1)).await.request(&cumsum(), "heat");
    let send = async |node| lab.via(node).run(&request).await.unwrap().id;
    let ids = join_all((0..lab.size()).map(send)).await;
    assert_eq!(ids, [ids[0]; 6]);
    assert_eq!(lab.current("heat").await, Ok(1));
}

#[tokio::test]
async fn purging_frees_the_space_and_spares_other_arrays() {
    let lab = start().await;
    let sea = lab.put("sea", sea(1)).await;
    let heat = lab.compute(&sea, &cumsum(), "heat").await;
    let twin = lab.compute(&sea, &cumsum(), "twin").await;
    assert!(twin.count("bricks_reused") > 0);
    let url = lab.client.zarr_url(&heat.info, &UrlRequest::default()).await.unwrap();
    let (chunk, before) = (format!("{}/heat/c/0/0/0", url.path), lab.stored_bytes());
    assert_eq!(lab.get(0, &chunk).await.status(), StatusCode::OK);

    lab.client.remove("sea", true).await.unwrap();
    lab.client.remove("heat", true).await.unwrap();
    assert_eq!(lab.client.read_all(&heat.info).await.unwrap_err().kind, ErrorKind::Gone);
    assert_eq!(lab.get(0, &chunk).await.status(), StatusCode::GONE);
    eventually("two of three arrays are freed", async || lab.stored_bytes() < before / 2).await;
    lab.check(&twin).await;
    lab.check_copies(&twin).await;

    lab.client.remove("twin", true).await.unwrap();
    eventually("all is freed", async || lab.stored_bytes() == 0).await;
}

#[tokio::test]
async fn a_replaced_version_expires_and_is_freed() {
    let lab = Lab::start(&format!("--nodes 5 --retention 1s {SMALL_BRICKS}")).await;
    let old = lab.put("sea", sea(1)).await;
    let one_version = lab.stored_bytes();
    let new = lab.put("sea", sea(2)).await;
    eventually("it is freed", async || lab.stored_bytes() < one_version * 3 / 2).await;
    assert_eq!(lab.client.read_all(&old.info).await.unwrap_err().kind, ErrorKind::Gone);
    lab.check(&new).await;
}

fn work(stored: &Stored) -> [u64; 2] {
    [stored.count("chunks_computed"), stored.count("chunks_reused")]
}

#[tokio::test]
async fn work_is_reused_through_another_node_and_after_a_full_restart() {
    let mut lab = start().await;
    let sea = lab.put("sea", sea(1)).await;
    for (steps, name) in [(cumsum(), "heat"), (smooth(2), "soft")] {
        let first = lab.compute(&sea, &steps, name).await;
        let (chunks, coordinator) = (2048, lab.node_at(first.job.coordinator.as_ref().unwrap()));
        assert_eq!(work(&first), [chunks, 0]);
        let again = async |lab: &Lab, node: usize, reuse| {
            let (node, mut request) = (node % lab.size(), sea.request(&steps, name));
            request.reuse = reuse;
            let job = lab.via(node).submit(&request, Duration::ZERO).await.unwrap();
            let output = Stored::new(lab.end(job).await, first.cells.clone());
            lab.check(&output).await;
            work(&output)
        };
        assert_eq!(again(&lab, coordinator + 1, true).await, [0, chunks]);
        assert_eq!(again(&lab, coordinator + 2, false).await, [chunks, 0]);

        lab.kill(&[0, 1, 2, 3, 4, 5]).await;
        lab.up("").await;
        lab.settle().await;
        lab.check(&first).await;
        assert_eq!(again(&lab, coordinator + 3, true).await, [0, chunks]);
    }
}

#[tokio::test]
async fn identical_jobs_in_flight_share_their_work() {
    let lab = start().await;
    let sea = lab.put("sea", sea(1)).await;
    let run = async |node: usize| {
        let request = sea.request(&cumsum(), &format!("heat{node}"));
        lab.end(lab.via(node).submit(&request, Duration::ZERO).await.unwrap()).await
    };
    let jobs = futures::future::join_all((0..4).map(run)).await;
    let alone = halocline::model::Submit { reuse: false, ..sea.request(&cumsum(), "alone") };
    let expected = lab.compute(&sea, &cumsum(), "expected").await.cells;
    let alone = Stored::new(lab.run(&alone).await, expected.clone()).count("bytes_written");
    let mut together = 0;
    for job in jobs {
        let output = Stored::new(job, expected.clone());
        lab.check(&output).await;
        together += output.count("bytes_written");
    }
    assert!(together < 2 * alone, "four jobs wrote {together} bytes, and one writes {alone}");
}

#[tokio::test]
async fn reuse_never_confuses_jobs_that_differ_a_little() {
    let lab = start().await;
    let sum = |name: &str, value| json!([{"op": "cumsum", "dim": "time", name: value}]);
    let from = |start: u64| json!({"op": "isel", "ranges": {"time": {"start": start}}});
    let requests = [
        cumsum(),
        sum("missing", json!("keep")),
        sum("reverse", json!(true)),
        sum("dtype", json!("float32")),
        sum("dim", json!("lat")),
        json!([from(1), cumsum()[0]]),
        json!([cumsum()[0], from(1)]),
        json!([{"op": "ffill", "dim": "time", "limit": 1}]),
        json!([{"op": "ffill", "dim": "time", "limit": 2}]),
        smooth(1),
        smooth(2),
        json!([{"op": "smooth", "dims": ["lat", "lon"]}]),
        json!([{"op": "smooth", "dims": ["lat", "lon"], "center_weight": 2}]),
    ];
    // The first cell reaches other bricks only through a carry or a halo.
    let (mut edited, mut regridded) = (sea(1), sea(1));
    edited.bytes[..8].copy_from_slice(&1e15f64.to_le_bytes());
    regridded.chunks[0] *= 2;
    for array in [sea(1), edited, regridded] {
        let sea = lab.put("sea", array).await;
        for steps in &requests {
            lab.compute(&sea, steps, "out").await;
        }
    }
}
