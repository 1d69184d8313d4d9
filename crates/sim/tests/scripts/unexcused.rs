//! Cases that looser tests let pass: the ledger's excuses cover them, or a busy machine could cause
//! them. Here nothing is left to chance, so the promise is held exactly.

use fastrand::Rng;
use halocline_platform::sim::Machine;
use halocline_sim::{Cluster, Setup, miscalculate};

use crate::{committed, cumsum, derive, play, rot::bricks};

/// The ledger excuses a job with no majority if any second node has failed.
#[test]
fn a_wrong_replica_is_outvoted_while_a_node_that_is_no_replica_is_down() {
    for nth in 0..4 {
        let mut setup = Setup::new(nth as u64);
        setup.settings.brick_bytes = Some(1 << 20);
        let cluster = Cluster::new(setup);
        play(&cluster, async |client, source| {
            let holds = |machine: &&Machine| !bricks(machine, source.cells).is_empty();
            let (replicas, others): (Vec<_>, Vec<_>) = cluster.machines.iter().partition(holds);
            assert_eq!(replicas.len(), 3, "the array has one shard");
            let kinds = vec!["cells", "total", "sum"];
            miscalculate(replicas[nth % 3], kinds, 1.0, Rng::with_seed(0));
            others[nth].crash();
            let (_, job) = derive(client, &source, &cumsum()).await;
            assert_eq!(job.stats.counts["disagreements"], 1);
            cluster.boot(cluster.node_at(others[nth].addr()));
        });
    }
}

/// Among real processes, a replica that is merely slow may be given a substitute.
#[test]
fn an_append_to_a_healthy_cluster_needs_no_substitute() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, mut version| {
        for _ in 0..12 {
            let (region, end) = (&version.schema.region, version.schema.region.0[0].end);
            let append = client.edit(&version, region.with(0, end..end + 1)).await.unwrap();
            let (longer, job) = committed(client, append).await;
            assert_eq!(job.stats.counts["stand_ins"], 0);
            version = longer;
        }
    });
}
