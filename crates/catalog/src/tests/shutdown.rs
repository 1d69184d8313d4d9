//! Nodes that are told to stop, and voters that share racks.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{
    fixtures::creation,
    rig::{Rig, seconds, until},
};

#[tokio::test(start_paused = true)]
async fn a_parting_leader_is_replaced_sooner_than_any_timeout() {
    for seed in 0..20 {
        let mut rig = Rig::founded(seed, 6).await;
        // The second has only just been elected.
        for round in ["first", "second"] {
            let leader = rig.running().into_iter().find(|&at| rig.node(at).leads()).unwrap();
            let job = rig.node(leader).submit(creation(round, round)).await.unwrap();
            let start = Instant::now();
            rig.node(leader).prepare_to_stop().await;
            rig.crash(leader);
            let successor = rig.node(rig.running()[0]).job(job.id).await.unwrap().coordinator;
            assert_ne!(successor, job.coordinator);
            assert!(start.elapsed() < Duration::from_millis(1000), "{seed}: {:?}", start.elapsed());
            until("one node leads", async || {
                (rig.running().iter().filter(|&&at| rig.node(at).leads()).count() == 1)
                    .then_some(())
            })
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn voters_spread_over_racks_and_then_stay() {
    for seed in 0..5 {
        let mut rig = Rig::new(seed, 10);
        let start = async |rig: &mut Rig, nodes: std::ops::Range<usize>, rack: &str| {
            rig.config.rack = Some(rack.into());
            rig.start_all(nodes).await;
        };
        let settle = async |rig: &Rig, most: u32| {
            let is_so = async || (rig.healthy().await.spread?.most_voters == most).then_some(());
            until("the voters are apart", is_so).await;
            sleep(seconds(5)).await;
            let writes = rig.healthy().await.catalog_writes;
            sleep(seconds(30)).await;
            assert_eq!(rig.healthy().await.catalog_writes, writes);
        };
        start(&mut rig, 0..6, "a").await;
        settle(&rig, 5).await;
        start(&mut rig, 6..8, "b").await;
        settle(&rig, 3).await;
        start(&mut rig, 8..10, "c").await;
        settle(&rig, 2).await;
        (6..8).for_each(|at| rig.crash(at));
        sleep(seconds(20)).await;
        settle(&rig, 3).await;
        start(&mut rig, 6..8, "b").await;
        settle(&rig, 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn voters_spread_over_hosts_unasked_and_the_catalog_then_outlasts_one() {
    let mut rig = Rig::new(1, 9);
    let addr = |at: usize| format!("{}:{at}", &"aaaaabbcc"[at..=at]);
    let machine = |at| halocline_platform::sim::Machine::new(&rig.net, &addr(at));
    rig.machines = (0..9).map(machine).collect();
    rig.config.seeds = vec![addr(0)];
    rig.start_all(0..5).await;
    let alone = rig.healthy().await;
    assert_eq!((alone.hosts.unwrap().racks, alone.survives_host_loss), (1, false));

    rig.start_all(5..9).await;
    let is_safe = async || Some(rig.healthy().await).filter(|status| status.survives_host_loss);
    assert_eq!(until("the voters are apart", is_safe).await.hosts.unwrap().most_voters, 2);
    let sites = rig.node(8).sites(None).await.unwrap();
    let mut chosen = Vec::from_iter(0..9);
    sites.racks.thin(&mut chosen);
    assert_eq!(chosen.len(), 3, "a new shard may have one copy on each host");
    rig.cut_power(0..5);
    until("the catalog answers", async || rig.node(8).status().await.ok()).await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_names_the_stopped_node_that_it_waits_for() {
    let mut rig = Rig::founded(1, 8).await;
    let ranks = rig.by_rank().await;
    rig.create("sst", &ranks[5..]).await;
    let [drained, stopped] = [6, 7].map(|rank| rig.node(ranks[rank]).me().clone());
    let catalog = rig.node(ranks[0]).clone();
    catalog.reserve(&[stopped.id.to_string()], seconds(3600), async || Ok(())).await.unwrap();
    rig.crash(ranks[7]);
    catalog.set_desired_state(&drained.addr, crate::DesiredState::Drain).await.unwrap();
    let waits =
        async || {
            let nodes = catalog.status().await.unwrap().nodes.into_iter();
            Vec::from_iter(nodes.flat_map(|it| {
                it.waits_for_nodes.into_iter().map(move |other| (it.peer.id, other))
            }))
        };
    sleep(seconds(5)).await;
    assert_eq!(waits().await, [(drained.id, stopped)]);
    rig.start_all([ranks[7]]).await;
    rig.healthy().await;
    assert_eq!(waits().await, []);
}
