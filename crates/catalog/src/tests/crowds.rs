//! What hundreds of nodes cost the leader, and how it bears a crowd on slow links.

use bytes::Bytes;
use futures::future::join_all;
use halocline_platform::sim::Calls;
use tokio::time::{Instant, sleep};

use super::{
    fixtures::creation,
    rig::{Rig, seconds, until},
};
use crate::RELAYS;

const NODES: usize = 400;

async fn crowd(seed: u64) -> Rig {
    crowd_of(NODES, RELAYS, seed).await
}

pub(super) async fn crowd_of(nodes: usize, relays: usize, seed: u64) -> Rig {
    let mut rig = Rig::new(seed, nodes);
    rig.config.relays = relays;
    gather(&mut rig).await;
    rig
}

/// Starts every node at once, and waits until each knows all the others.
async fn gather(rig: &mut Rig) {
    let nodes = rig.machines.len();
    rig.start_all(0..nodes).await;
    rig.healthy().await;
    let knows_all = |at| rig.node(at).members().iter().filter(|it| it.alive).count() == nodes;
    until("every list is whole", async || (0..nodes).all(knows_all).then_some(())).await;
}

async fn calls_during(rig: &Rig, work: impl Future) -> u64 {
    let before = rig.net.messages();
    work.await;
    (rig.net.messages() - before) / 2
}

#[tokio::test(start_paused = true)]
async fn hundreds_join_at_once_and_then_heartbeat_about_a_hundred_times_a_second() {
    let rig = crowd_of(NODES, 0, 8).await;
    let joining = rig.net.messages() / 2 / NODES as u64;
    assert!(joining <= 20, "joining took {joining} calls a node");
    let idle = calls_during(&rig, sleep(seconds(20))).await / 20;
    assert!(idle <= 140, "an idle cluster made {idle} calls a second");
}

#[tokio::test(start_paused = true)]
async fn relays_add_a_hop_to_each_heartbeat_and_nothing_to_the_leaders_calls() {
    let mut rig = Rig::new(8, NODES);
    let (net, leader) = (rig.net.clone(), rig.machines[0].addr().to_owned());
    let led_joining = net.calls_of(&leader, gather(&mut rig)).await;
    let joining = net.messages() / 2;
    let led_idle = net.calls_of(&leader, sleep(seconds(20))).await;
    let idle = net.messages() / 2 - joining;

    let ranks = rig.by_rank().await;
    assert_eq!(ranks[0], 0, "the founder leads");
    let is_voter = |addr: &str| ranks[..5].iter().any(|&at| rig.machines[at].addr() == addr);
    let relays = Vec::from_iter(led_idle.keys().map(|it| &it.0).filter(|from| !is_voter(from)));
    assert_eq!(relays.len(), RELAYS);
    let hops = |calls: &Calls| -> u64 {
        let is_hop = |(from, to): &(String, String)| relays.contains(&from) || relays.contains(&to);
        calls.iter().filter(|(ends, _)| is_hop(ends)).map(|(_, count)| count).sum()
    };
    // Apart from the hops between the relays and the leader, the limits are those without relays.
    let [all, rest] = [joining, joining - hops(&led_joining)].map(|calls| calls / NODES as u64);
    assert!(all <= 30 && rest <= 20, "joining took {all} calls a node, {rest} without the hops");
    let [all, rest] = [idle, idle - hops(&led_idle)].map(|calls| calls / 20);
    assert!(all <= 260 && rest <= 140, "{all} idle calls a second, {rest} without the hops");
    let led = led_idle.values().sum::<u64>() / 20;
    assert!(led <= 140, "its leader had {led} calls a second");
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_hears_from_all_in_a_few_calls_each_and_doubts_only_the_old() {
    let mut rig = crowd(9).await;
    let ranks = rig.by_rank().await;
    rig.crash(ranks[0]);
    let watch = async {
        for _ in 0..60 {
            sleep(seconds(1) / 4).await;
            let members = rig.node(ranks[1]).members();
            assert!(members.iter().filter(|member| !member.alive).count() <= 1);
        }
    };
    let calls = calls_during(&rig, watch).await / NODES as u64;
    assert!(calls <= 15, "15 s with a change of leader took {calls} calls a node");
    let status = rig.node(ranks[1]).status().await.unwrap();
    assert_eq!(status.nodes.iter().filter(|node| node.alive).count(), NODES - 1);
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_is_missed_sooner_than_a_replica() {
    let mut rig = crowd(10).await;
    let ranks = rig.by_rank().await;
    let mut jobs = Vec::new();
    // They are at every point of their slow heartbeats.
    for (index, &at) in ranks[10..30].iter().enumerate() {
        jobs.push(rig.node(at).submit(creation(&index.to_string(), "sst")).await.unwrap());
        rig.crash(at);
    }
    let start = Instant::now();
    for job in jobs {
        let is_moved = async || rig.node(ranks[0]).job(job.id).await.unwrap().fence > job.fence;
        until("a takeover", async || is_moved().await.then_some(())).await;
    }
    // A replica's heartbeat and grace come to six seconds of simulated time.
    assert!(start.elapsed() < seconds(4), "the jobs moved after {:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_outlasts_the_rush_to_it_but_not_its_death() {
    let mut rig = crowd(11).await;
    let ranks = rig.by_rank().await;
    let leading = |rig: &Rig| -> Vec<usize> {
        rig.running().into_iter().filter(|&at| rig.node(at).leads()).collect()
    };
    rig.crash(ranks[0]);
    until("an election", async || rig.node(ranks[1]).is_ready().await.ok()).await;
    let [successor] = leading(&rig)[..] else { panic!("no one leader") };
    rig.isolate(&[successor]);
    sleep(seconds(4)).await;
    assert_eq!(leading(&rig), [successor]);

    rig.crash(successor);
    let start = Instant::now();
    until("another election", async || leading(&rig).pop()).await;
    // Two heartbeats of 400 nodes are eight seconds of simulated time, and half of that has passed.
    assert!(start.elapsed() < seconds(7), "it took {:?}", start.elapsed());
}

const MEGABIT: u64 = 125_000;

/// Runs some work, and checks all the while that this node, and no other, leads.
pub(super) async fn under_one_leader<T>(
    rig: &Rig,
    leader: usize,
    work: impl Future<Output = T>,
) -> T {
    let watch = async {
        loop {
            let leaders: Vec<_> =
                rig.running().into_iter().filter(|&at| rig.node(at).leads()).collect();
            assert_eq!(leaders, [leader], "the leader was deposed");
            sleep(seconds(1) / 10).await;
        }
    };
    tokio::select! {
        biased;
        done = work => done,
        never = watch => never,
    }
}

#[tokio::test(start_paused = true)]
async fn readers_who_fill_the_leaders_link_only_wait() {
    const READERS: usize = 1500;
    const REPLY_BYTES: usize = 5000;
    let rig = Rig::founded(12, 30).await;
    let (ranks, links) = (rig.by_rank().await, rig.net.slow_links());
    let piece = Bytes::from(vec![7; REPLY_BYTES]);
    let hashes = rig.node(0).put_labels("admin", vec![piece.clone()], &[]).await.unwrap();
    links.limit(MEGABIT);
    sleep(seconds(10)).await;
    let (idle_rate, start) = (links.carried() / 10, Instant::now());
    let reads = (0..READERS).map(|reader| rig.node(ranks[5 + reader % 25]).pieces(&hashes));
    let write = async {
        sleep(seconds(20)).await;
        rig.add_user("ann", false).await
    };
    let both = async { tokio::join!(biased; join_all(reads), write) };
    let (answers, written) = under_one_leader(&rig, ranks[0], both).await;
    written.unwrap();
    answers.into_iter().for_each(|answer| assert!(answer.unwrap() == piece));
    let status = rig.node(ranks[0]).status().await.unwrap();
    assert!(status.nodes.iter().all(|node| node.alive));
    let added = links.carried() - idle_rate * (10 + start.elapsed().as_secs());
    assert!(added < (2 * READERS * REPLY_BYTES) as u64, "the readers cost {added} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_long_write_and_a_long_reply_cross_each_slow_link_once() {
    const BYTES: usize = 1 << 20;
    let rig = Rig::founded(13, 6).await;
    let (ranks, links) = (rig.by_rank().await, rig.net.slow_links());
    let (node, piece) = (rig.node(ranks[5]), Bytes::from(vec![7; BYTES]));
    links.limit(3 * MEGABIT);
    let both =
        async { node.pieces(&node.put_labels("admin", vec![piece.clone()], &[]).await?).await };
    assert!(under_one_leader(&rig, ranks[0], both).await.unwrap() == piece);
    // It goes to the leader, on to four voters, and back.
    assert!(links.carried() < 7 * BYTES as u64, "{}", links.carried());
}

#[tokio::test(start_paused = true)]
async fn a_leader_outlasts_a_spell_of_late_replies_but_gives_way_if_it_stays_slow() {
    let rig = Rig::founded(14, 6).await;
    let (ranks, links) = (rig.by_rank().await, rig.net.slow_links());
    let (leader, reader) = (rig.machines[ranks[0]].addr(), rig.node(ranks[5]));
    links.limit(100 * MEGABIT);
    let spell = async {
        // A queue takes a moment to fill.
        for tenths in 1..=12 {
            links.lag(leader, tenths * seconds(1) / 10);
            sleep(seconds(1) / 10).await;
        }
        sleep(seconds(5)).await;
        links.lag(leader, seconds(0));
        sleep(seconds(5)).await;
    };
    under_one_leader(&rig, ranks[0], spell).await;

    links.lag(leader, seconds(1));
    let is_replaced = || ranks[1..5].iter().any(|&at| rig.node(at).leads());
    until("a successor", async || is_replaced().then_some(())).await;
    reader.is_ready().await.unwrap();
}
