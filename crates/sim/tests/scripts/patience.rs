//! Work that takes far longer than any timeout, on nodes that are all sound.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use halocline_engine::Engine;
use halocline_platform::{Channel, Handler};
use halocline_sim::{Cluster, Setup};
use serde_json::json;

use crate::{SECOND, committed, play};

/// Holds back a node's totals, carries and halos while the flag is set.
struct Laborious(Engine, Arc<AtomicBool>);

impl Handler for Laborious {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        let (reply, is_busy) = (self.0.handle(channel, request), self.1.clone());
        Box::pin(async move {
            while channel == Channel::Bulk && is_busy.load(Relaxed) {
                tokio::time::sleep(10 * SECOND).await;
            }
            reply.await
        })
    }
}

#[test]
fn a_job_commits_although_its_totals_take_a_quarter_of_an_hour() {
    let is_busy = Arc::new(AtomicBool::new(false));
    let flag = is_busy.clone();
    let wrap = move |engine| Arc::new(Laborious(engine, flag.clone())) as Arc<dyn Handler>;
    let mut setup = Setup { nodes: 5, ..Setup::new(0) };
    setup.settings.brick_bytes = Some(1024);
    let cluster = Cluster::with_handler(setup, wrap);
    play(&cluster, async |client, source| {
        is_busy.store(true, Relaxed);
        let sum = json!([{"op": "sum", "dims": ["time"]}]);
        let job = client.derive(&source, &sum, "b").await.unwrap();
        cluster.sleep(900 * SECOND).await;
        is_busy.store(false, Relaxed);
        let (_, ended) = committed(client, job.clone()).await;
        assert_eq!(ended.fence, job.fence, "one coordinator saw it through");
        assert!(ended.ended_ms.unwrap() - ended.submitted_ms > 890_000);
    });
}
