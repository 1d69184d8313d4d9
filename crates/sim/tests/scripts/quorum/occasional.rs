//! A node that errs only now and then, beside other trouble. One that always errs is soon caught,
//! which hides what it could have got committed.

use fastrand::Rng;
use futures::future::join;
use halocline_engine::Striping;
use halocline_sim::{Client, Cluster, Setup, miscalculate, repaired, suspects};
use serde_json::json;

use crate::{SECOND, chain, cumsum, derive, play};

/// Runs each kind of job while `trouble` befalls two nodes in turn, with copies and with parity.
fn check(trouble: impl AsyncFn(&Client, usize)) {
    let (plans, mut named) = ([cumsum(), chain(), json!([{"op": "sum", "dims": ["time"]}])], 0);
    for seed in 0..18 {
        let (mut rng, mut setup) = (Rng::with_seed(seed), Setup::new(seed));
        (setup.disk_time, setup.dead_after) = (SECOND / 20, 4 * SECOND);
        match seed / 3 % 3 {
            0 => setup.settings.striping = Striping::Always,
            1 => (setup.nodes, setup.settings.brick_bytes) = (5, Some(1 << 20)),
            _ => setup.nodes = 5,
        }
        let mut nodes = Vec::from_iter(0..setup.nodes);
        rng.shuffle(&mut nodes);
        let cluster = Cluster::new(setup);
        play(&cluster, async |client, source| {
            let kinds = vec!["cells", "total", "sum", "results", "halo"];
            let chance =
                if source.layout.shards(&source.schema.region).len() > 1 { 0.03 } else { 0.3 };
            miscalculate(&cluster.machines[nodes[0]], kinds, chance, rng.fork());
            for &victim in &nodes[1..3] {
                let troubling = async {
                    cluster.sleep(SECOND.mul_f64(rng.f64() / 10.0)).await;
                    trouble(client, victim).await;
                };
                join(derive(client, &source, &plans[seed as usize % 3]), troubling).await;
                cluster.machines[victim].set_disk_time(SECOND / 20);
                repaired(client).await;
            }
            let suspects = suspects(client).await;
            assert!(suspects.keys().all(|&node| node == nodes[0]), "seed {seed}: {suspects:?}");
            named += suspects.len();
        });
    }
    assert!(named > 0, "no node ever erred");
}

#[test]
fn nodes_restart_in_turn() {
    check(async |Client { cluster, .. }, node| {
        cluster.machines[node].crash();
        cluster.sleep(3 * SECOND).await;
        cluster.boot(node);
    });
}

#[test]
fn a_dead_node_is_repaired_slowly() {
    check(async |Client { cluster, .. }, node| {
        cluster.machines[node].crash();
        cluster.machines.iter().for_each(|machine| machine.set_disk_time(SECOND / 2));
        cluster.sleep(20 * SECOND).await;
        cluster.machines.iter().for_each(|machine| machine.set_disk_time(SECOND / 20));
        cluster.boot(node);
    });
}

#[test]
fn a_node_is_slow() {
    check(async |Client { cluster, .. }, node| cluster.machines[node].set_disk_time(2 * SECOND));
}
