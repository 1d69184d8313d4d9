//! Many readers of the same cells, and many workers that need the same long plan.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use halocline_core::{NodeId, Region};
use halocline_engine::Engine;
use halocline_platform::{Channel, Handler};
use halocline_reference::Array;
use halocline_sim::{Cluster, RELAY_SEEDS, Setup};
use parking_lot::Mutex;
use serde_json::json;

use crate::{SECOND, committed, derive, play};

const READERS: usize = 5000;

#[derive(Default)]
struct Counts {
    catalog_calls: usize,
    /// For each replica, the replies of tiles that it has made and not yet sent, and their peak.
    unsent: BTreeMap<NodeId, (usize, usize)>,
    sent: BTreeMap<NodeId, usize>,
}

/// A node whose network is slower than its cores.
struct SlowSender(Engine, Arc<Mutex<Counts>>);

impl Handler for SlowSender {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        let (me, counts) = (self.0.catalog().me().id, self.1.clone());
        counts.lock().catalog_calls += usize::from(channel == Channel::Catalog);
        let reply = self.0.handle(channel, request);
        Box::pin(async move {
            let reply = reply.await;
            if channel == Channel::Bulk {
                let add = |&mut (now, peak): &mut (usize, usize)| (now + 1, peak.max(now + 1));
                let unsent = add(counts.lock().unsent.entry(me).or_default());
                counts.lock().unsent.insert(me, unsent);
                tokio::time::sleep(SECOND / 500).await;
                let mut counts = counts.lock();
                counts.unsent.entry(me).or_default().0 -= 1;
                *counts.sent.entry(me).or_default() += 1;
            }
            reply
        })
    }
}

#[test]
fn readers_of_one_cell_are_spread_and_queued_and_share_their_calls_to_the_catalog() {
    read_one_cell(false, |Counts { sent, .. }| {
        assert_eq!(sent.len(), 3);
        assert!(sent.values().all(|&sent| sent > READERS / 4), "{sent:?}");
    });
}

#[test]
fn readers_of_one_cell_share_its_fetching() {
    read_one_cell(true, |Counts { sent, .. }| {
        assert!(sent.values().sum::<usize>() < READERS / 100, "{sent:?}");
    });
}

/// Has a crowd read through a node that lacks the cell. Unless the reading `is_shared`, they load
/// the replicas as if each wanted other cells.
fn read_one_cell(is_shared: bool, check: fn(&Counts)) {
    let counts = Arc::new(Mutex::new(Counts::default()));
    let counter = counts.clone();
    let cluster = Cluster::with_handler(Setup::new(0), move |engine| {
        Arc::new(SlowSender(engine, counter.clone()))
    });
    play(&cluster, async |_, source| {
        let has_shards = |node: &usize| {
            let prefix = format!("shards/{}.0.0/", source.cells.job);
            cluster.machines[*node].drive().files().iter().any(|it| it.0.starts_with(&prefix))
        };
        let outsider = (0..cluster.machines.len()).find(|node| !has_shards(node)).unwrap();
        *counts.lock() = Counts::default();
        let crowd = cluster.ask(outsider, async move |engine| {
            let read = async || {
                let version = engine.catalog().open("a", None).await?;
                let (reader, cell) = (engine.reader(), Region::of_shape(&[1, 1]));
                match is_shared {
                    true => reader.read_shared("ann", &version, &cell).await.map(Vec::from),
                    false => reader.read("ann", &version, &cell).await,
                }
            };
            join_all((0..READERS).map(|_| read())).await.into_iter().collect()
        });
        let cells: Vec<Vec<u8>> = crowd.await.unwrap();
        assert!(cells.iter().all(|cell| *cell == cells[0]));
        let counts = counts.lock();
        let Counts { catalog_calls, unsent, .. } = &*counts;
        assert!(unsent.values().all(|&(_, peak)| peak <= 8), "{unsent:?}");
        assert!(*catalog_calls < READERS / 5, "{catalog_calls} calls to the catalog");
        check(&counts);
    });
}

#[test]
fn a_long_plan_reaches_its_workers_over_slow_links() {
    const WEIGHTS: usize = 1 << 15;
    let mut setup = Setup { nodes: 16, ..Setup::new(0) };
    setup.settings.brick_bytes = Some(8 << 10);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, _| {
        let (shape, cells) = ([1, WEIGHTS as u64], vec![1; 8 * WEIGHTS]);
        let array = Array::from_bytes(&["time", "y"], "float64", &shape, &[1, 1024], cells);
        let (source, _) = committed(client, client.upload("c", array.unwrap()).await).await;
        let weights = Vec::from_iter((0..WEIGHTS).map(|it| it as f64 + 0.1));
        let weights = json!({
            "op": "values", "dims": ["y"], "shape": [WEIGHTS], "dtype": "float64", "data": weights,
        });
        // The coordinator needs eight seconds to send the plan to all the others.
        cluster.net.slow_links().limit(500_000);
        let steps = json!([
            {"op": "cummax", "dim": "time"},
            weights,
            {"op": "recall", "step": 0},
            {"op": "multiply", "other": {"step": 1}},
        ]);
        let job = cluster.within(120 * SECOND, derive(client, &source, &steps)).await;
        let (_, job) = job.expect("the job never ended");
        assert_eq!(job.fence, 1, "its coordinator was replaced");
    });
}

#[test]
fn readers_of_cells_on_slow_links_leave_the_leader_in_place() {
    let cluster = Cluster::new(Setup::new(0));
    cluster.net.slow_links().honour_priority();
    read_cells_over_slow_links(&cluster);
}

#[test]
#[should_panic(expected = "the leader was deposed")]
fn open_readers_of_cells_on_slow_links_that_ignore_priority_leave_the_leader_in_place() {
    read_cells_over_slow_links(&Cluster::new(Setup::new(0)));
}

fn read_cells_over_slow_links(cluster: &Cluster) {
    play(cluster, async |client, _| {
        for name in ["b", "c", "d"] {
            committed(client, client.upload(name, crate::noise(3)).await).await;
        }
        let leader = crate::voters(cluster).await[0];
        cluster.net.slow_links().limit(125_000);
        cluster.sleep(30 * SECOND).await;
        assert_eq!(crate::voters(cluster).await[0], leader, "slow links alone change nothing");
        let crowd = |node| {
            cluster.ask(node, async |engine| {
                let read = async |name| {
                    let version = engine.catalog().open(name, None).await?;
                    let read = |_| engine.reader().read("ann", &version, &version.schema.region);
                    halocline_core::Result::<_>::Ok(join_all((0..300).map(read)).await)
                };
                join_all(["a", "b", "c", "d"].map(read)).await;
                Ok(())
            })
        };
        let watch = async {
            for _ in 0..300 {
                let leads = cluster.ask(leader, async |engine| Ok(engine.catalog().leads()));
                assert!(leads.await.unwrap(), "the leader was deposed");
                cluster.sleep(SECOND / 10).await;
            }
        };
        futures::future::join(join_all((0..cluster.machines.len()).map(crowd)), watch).await;
        cluster.net.slow_links().limit(u64::MAX);
        // The audit removes the other three.
        client.remove("d", true).await;
    });
}

#[test]
fn paused_relays_make_no_other_node_look_dead_and_give_no_old_version_when_they_wake() {
    const NODES: usize = 40;
    let cluster = Cluster::new(Setup { nodes: NODES, ..Setup::new(0) });
    play(&cluster, async |client, _| {
        let voters = crate::voters(&cluster).await;
        let members = || cluster.ask(voters[0], async |it| it.catalog().fresh_members().await);
        let open = |node| cluster.ask(node, async |it| it.catalog().open("a", None).await);
        let by_id = members().await.unwrap();
        let by_id = by_id.iter().map(|member| cluster.node_at(&member.peer.addr));
        let relays = Vec::from_iter(by_id.filter(|node| !voters.contains(node)).take(8));
        for pair in relays.chunks(2) {
            let pause = async {
                cluster.sleep(SECOND / 250).await;
                pair.iter().for_each(|&relay| cluster.pause(relay, true));
            };
            let others = join_all((0..NODES).filter(|node| !pair.contains(node)).map(open));
            let (opened, ()) = futures::join!(cluster.within(SECOND, others), pause);
            assert!(opened.expect("a read took a second").iter().all(Result::is_ok));
            for _ in 0..30 {
                for member in members().await.unwrap().iter() {
                    assert!(member.alive || pair.contains(&cluster.node_at(&member.peer.addr)));
                }
                cluster.sleep(SECOND / 10).await;
            }
            let (newest, _) = committed(client, client.upload("a", crate::noise(3)).await).await;
            pair.iter().for_each(|&relay| cluster.pause(relay, false));
            for version in join_all((0..NODES).map(open)).await {
                assert_eq!(version.unwrap(), newest);
            }
            halocline_sim::repaired(client).await;
            cluster.sleep(2 * SECOND).await;
        }
    });
}

#[test]
fn the_first_seeds_with_relays_keep_every_promise() {
    for seed in RELAY_SEEDS.take(4) {
        println!("seed {seed}");
        assert!(halocline_sim::run(seed).commits > 0);
    }
}
