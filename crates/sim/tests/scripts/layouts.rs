//! Reruns on an array that has been stored again, with other chunks or another length.

use halocline_reference::Array;
use halocline_sim::{Cluster, Setup};
use serde_json::json;

use crate::{committed, derive, play};

/// Each cell holds its own number, whatever the length and the chunks.
fn numbered(steps: u64, chunk: u64) -> Array {
    let cells = (0..steps * 4).flat_map(|cell| (cell as f64).to_le_bytes()).collect();
    Array::from_bytes(&["time", "y"], "float64", &[steps, 4], &[chunk, 4], cells).unwrap()
}

#[test]
fn a_selection_is_right_whichever_layout_its_last_run_had() {
    let band = json!([{"op": "isel", "ranges": {"y": {"start": 0, "stop": 3}}}]);
    for brick_bytes in [256, 1024] {
        let mut setup = Setup { nodes: 5, ..Setup::new(0) };
        setup.settings.brick_bytes = Some(brick_bytes);
        play(&Cluster::new(setup), async |client, _| {
            client.always_reuse();
            for (steps, chunk) in [(96, 12), (96, 1), (96, 3), (96, 7), (112, 112), (128, 128)] {
                let upload = client.upload("a", numbered(steps, chunk)).await;
                let (source, _) = committed(client, upload).await;
                let (_, job) = derive(client, &source, &band).await;
                assert_eq!(job.scrutiny.disagreements(), 0);
            }
        });
    }
}
