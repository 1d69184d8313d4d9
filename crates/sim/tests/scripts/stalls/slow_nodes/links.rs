//! One node whose link carries a fortieth of what a job needs.

use super::{assert_calm, non_voter, run, striping, upload};
use crate::{cumsum, play};

/// Bytes a second.
const SLOW: Option<u64> = Some(500);

#[test]
fn a_slow_sender_is_gone_round_and_a_slow_receiver_is_replaced() {
    for (rates, is_replaced) in [([SLOW, None], false), ([SLOW, SLOW], true)] {
        let cluster = striping(0);
        play(&cluster, async |client, _| {
            let (healthy, job) = run(client, &upload(client).await, &cumsum()).await;
            assert_calm(&job);
            let (source, links) = (upload(client).await, cluster.net.slow_links());
            let victim = cluster.machines[non_voter(&cluster).await].addr();
            links.choke(victim, rates);
            let job = client.derive(&source, &cumsum(), "b").await.unwrap();
            let job = client.wait(&job).await;
            links.choke(victim, [None; 2]);
            let slowed = (job.ended_ms.unwrap() - job.submitted_ms) as f64 / 1000.0;
            assert!(slowed < 1.6 * healthy, "{slowed} s against {healthy} s");
            assert_eq!(job.stats.counts["stand_ins"] > 0, is_replaced);
            crate::committed(client, job).await;
        });
    }
}
