//! Nodes that fail in the middle of a move.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use futures::{FutureExt, future::select};
use halocline_catalog::DesiredState;
use halocline_sim::{Cluster, Setup, repaired, settled, watch_copies};

use crate::{SECOND, chain, derive, on_reached, play, voters};

const NOBODY: usize = usize::MAX;

#[test]
fn a_drain_outlives_a_power_cut_of_its_source_its_target_or_the_leader_at_any_step() {
    let steps = ["brick.half_written", "repair.before_filled", "sweep.before_delete"];
    let cases =
        steps.into_iter().flat_map(|step| ["source", "reacher", "leader"].map(|who| (step, who)));
    for (seed, (target, who)) in cases.enumerate() {
        println!("the {who} at {target}");
        let cluster = Cluster::new(Setup::new(seed as u64));
        play(&cluster, async |client, source| {
            let [leader, drained, ..] = voters(&cluster).await[..] else { panic!("no voters") };
            let (felled, machines) = (Arc::new(AtomicUsize::new(NOBODY)), cluster.machines.clone());
            let trigger = felled.clone();
            on_reached(&cluster, move |machine, step| {
                let reacher = machines.iter().position(|it| it.addr() == machine.addr()).unwrap();
                let victim = match who {
                    "source" => drained,
                    "leader" => leader,
                    _ => reacher,
                };
                if step == target
                    && trigger.compare_exchange(NOBODY, victim, Relaxed, Relaxed).is_ok()
                {
                    machines[victim].power_cut();
                }
            });
            let script = async {
                assert!(client.set_desired_state(drained, DesiredState::Drain).await);
                let fired = cluster.until(|| felled.load(Relaxed) != NOBODY);
                cluster.within(30 * SECOND, fired).await.expect("the step is reached");
                derive(client, &source, &chain()).await;
                cluster.boot(felled.load(Relaxed));
                repaired(client).await;
                settled(client).await;
            };
            select(script.boxed_local(), watch_copies(client).boxed_local()).await;
            assert!(!voters(&cluster).await.contains(&drained));
        });
    }
}
