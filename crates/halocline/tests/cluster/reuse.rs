//! Requests that are made a second time.

use std::time::Duration;

use halocline::{client::request_id, model::Generate};

use crate::lab::Lab;

#[tokio::test]
async fn a_generate_that_is_submitted_again_computes_nothing() {
    let (lab, mut computed) = (Lab::start("--nodes 5").await, Vec::new());
    for _ in 0..2 {
        let request: Generate = serde_json::from_value(serde_json::json!({
            "request_id": request_id(), "output": "sea", "seed": 1,
            "dims": ["time", "lat", "lon"], "shape": [8, 16, 16], "chunks": [1, 16, 16],
        }))
        .unwrap();
        let job = lab.end(lab.client.generate(&request, Duration::ZERO).await.unwrap()).await;
        computed.push(job.stats.counts["chunks_computed"]);
    }
    assert_eq!(computed, [8, 0]);
}
