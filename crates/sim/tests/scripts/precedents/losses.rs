//! Whichever two nodes a resubmit does without, it reuses every chunk, and computes only their votes.

use halocline_catalog::Version;
use halocline_core::Protect;
use halocline_sim::{Client, repaired, settled};

use super::{cancelled_at_its_end, counted, votes_of};
use crate::{
    SECOND, cumsum, derive, on_reached, play,
    stripes::{boot_all, locate, striping},
};

/// When the nodes die.
#[derive(Clone, Copy, Debug)]
enum Moment {
    /// So many seconds before a job.
    Before(u32),
    /// As it is submitted to another node.
    Unnoticed,
    /// As it is submitted to the first of them.
    Coordinating,
}

fn pairs() -> impl Iterator<Item = [usize; 2]> {
    (0..7).flat_map(|first| (0..first).map(move |second| [first, second]))
}

/// Runs a job while some nodes die, and then starts them again.
async fn without<T>(
    client: &Client<'_>,
    nodes: &[usize],
    moment: Moment,
    job: impl Future<Output = T>,
) -> T {
    let (cluster, survivor) = (client.cluster, (0..).find(|node| !nodes.contains(node)));
    let victims = Vec::from_iter(nodes.iter().map(|&node| cluster.machines[node].clone()));
    let crash = move || victims.iter().for_each(|machine| machine.crash());
    client.entry.set(if let Moment::Coordinating = moment { Some(nodes[0]) } else { survivor });
    if let Moment::Before(seconds) = moment {
        crash();
        cluster.sleep(seconds * SECOND).await;
    } else {
        on_reached(cluster, move |_, step| _ = (step == "job.submitted").then(&crash));
    }
    let turn_away = async {
        cluster.until(|| cluster.machines[nodes[0]].is_down()).await;
        client.entry.set(survivor);
    };
    let (ended, ()) = tokio::join!(job, turn_away);
    on_reached(cluster, |_, _| {});
    boot_all(cluster);
    ended
}

/// Runs a job again, which must reuse every chunk. It gives the tiles that were computed.
async fn resubmit(client: &Client<'_>, source: &Version, pair: [usize; 2], moment: Moment) -> u64 {
    let (output, job, tiles) =
        without(client, &pair, moment, counted(client, source, &cumsum())).await;
    assert_eq!(job.stats.counts["chunks_reused"], output.schema.chunk_count(), "{pair:?}");
    assert_eq!(job.fence > 1, matches!(moment, Moment::Coordinating));
    tiles
}

fn every_pair_dies(moment: Moment) {
    for pair in pairs() {
        let cluster = striping();
        play(&cluster, async |client, source| {
            client.always_reuse();
            let (first, _) = derive(client, &source, &cumsum()).await;
            assert!(first.striped_bytes > first.stored_bytes * 3 / 4);
            let owed = votes_of(&cluster, &first, pair[0]).await
                + votes_of(&cluster, &first, pair[1]).await;
            let tiles = resubmit(client, &source, pair, moment).await;
            assert!(tiles <= owed, "{tiles} tiles for the {owed} of {pair:?}");
        });
    }
}

#[test]
fn two_nodes_are_known_to_be_down() {
    every_pair_dies(Moment::Before(5));
}

/// Too few nodes are left for the stripes to stand again.
#[test]
fn two_nodes_have_been_retired() {
    let cluster = striping();
    play(&cluster, async |client, source| {
        client.always_reuse();
        cancelled_at_its_end(client, &source).await;
        resubmit(client, &source, [5, 6], Moment::Before(40)).await;
    });
}

#[test]
fn two_nodes_die_as_it_starts() {
    every_pair_dies(Moment::Unnoticed);
}

#[test]
fn its_coordinator_dies_with_another_node() {
    every_pair_dies(Moment::Coordinating);
}

#[test]
fn a_dead_holder_gives_way_to_a_node_that_has_an_earlier_copy() {
    for pair in pairs().step_by(3) {
        let cluster = striping();
        play(&cluster, async |client, source| {
            client.always_reuse();
            client.protect.set(Protect::Parity);
            // Five nodes are too few for a stripe.
            let (first, _) =
                without(client, &[3, 4], Moment::Before(5), derive(client, &source, &cumsum()))
                    .await;
            assert!(locate(&cluster, &first).await.stripes.is_empty());
            settled(client).await;
            repaired(client).await;
            resubmit(client, &source, pair, Moment::Unnoticed).await;
        });
    }
}

#[test]
fn work_that_only_a_node_without_the_source_holds_is_found() {
    let mut setup =
        halocline_sim::Setup { nodes: 9, dead_after: 600 * SECOND, ..halocline_sim::Setup::new(0) };
    setup.settings.striping = halocline_engine::Striping::Always;
    let cluster = halocline_sim::Cluster::new(setup);
    play(&cluster, async |client, source| {
        client.always_reuse();
        let (first, _) = derive(client, &source, &cumsum()).await;
        // A drain takes the holders' shards to nodes that lack their source.
        assert!(client.set_desired_state(0, halocline_catalog::DesiredState::Drain).await);
        settled(client).await;
        let (from, held) = (locate(&cluster, &source).await, locate(&cluster, &first).await);
        let is_apart =
            |shard| !from.placement.replicas(shard).contains(&held.placement.replicas(shard)[0]);
        assert!(from.placement.shards().any(is_apart));
        client.protect.set(Protect::Copies);
        let (_, job) = derive(client, &source, &cumsum()).await;
        assert_eq!(job.stats.counts["chunks_computed"], 0);
    });
}
