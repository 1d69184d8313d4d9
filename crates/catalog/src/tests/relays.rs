//! A large cluster's calls pass through relays, which may fail as any node may.

use std::{cell::Cell, collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::future::{join, join_all};
use halocline_core::{Digest, ErrorKind};
use halocline_platform::sim::NetFaults;
use tokio::time::{Instant, sleep};

use super::{
    crowds::{crowd_of, under_one_leader},
    fixtures::{creation, user},
    rig::{Rig, seconds},
};
use crate::RELAYS;

fn admin() -> Digest {
    Digest::of(b"admin token")
}

/// The nodes other than voters that call the leader.
async fn relays(rig: &Rig, ranks: &[usize]) -> Vec<usize> {
    sleep(seconds(5)).await;
    let calls = rig.net.calls_of(rig.machines[ranks[0]].addr(), sleep(seconds(5))).await;
    let callers: BTreeSet<_> = calls.into_keys().map(|(from, _)| from).collect();
    ranks[5..].iter().copied().filter(|&at| callers.contains(rig.machines[at].addr())).collect()
}

#[tokio::test(start_paused = true)]
async fn a_thousand_nodes_start_reading_in_one_second_over_few_of_the_leaders_connections() {
    const NODES: usize = 1000;
    const PIECE_BYTES: usize = 100_000;
    let rig = &crowd_of(NODES, RELAYS, 1).await;
    let leader = rig.by_rank().await[0];
    let version = &rig.create("sst", &[0, 1, 2]).await;
    let piece = &Bytes::from(vec![7; PIECE_BYTES]);
    let hashes = &rig.node(0).put_labels("admin", vec![piece.clone()], &[]).await.unwrap();
    let links = rig.net.slow_links();
    links.limit(125_000_000);
    let read = |at: usize| async move {
        let node = rig.node(at);
        sleep(Duration::from_millis(at as u64)).await;
        assert!(node.pieces(hashes).await.unwrap() == *piece);
        for _ in 0..10 {
            node.authenticate(admin()).await.unwrap();
            assert_eq!(node.open("sst", None).await.unwrap(), *version);
            assert_eq!(node.locate_recent(version.cells, &[0]).await.unwrap().manifests.len(), 1);
        }
    };
    // In the wait, every node sends a heartbeat.
    let crowd = join(join_all((0..NODES).map(read)), sleep(seconds(11)));
    let calls = rig.net.calls_of(rig.machines[leader].addr(), crowd);
    let calls = under_one_leader(rig, leader, calls).await;
    let (connections, calls) = (calls.len(), calls.values().sum::<u64>());
    let pieces = links.carried_from(rig.machines[leader].addr()) / PIECE_BYTES as u64;
    println!("{connections} connections, {calls} calls, and the bytes of {pieces} pieces");
    assert!(connections <= 50 && calls <= 8000 && pieces <= 80);
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_hears_from_all_over_few_connections() {
    let mut rig = crowd_of(200, RELAYS, 2).await;
    let ranks = rig.by_rank().await;
    sleep(seconds(5)).await;
    rig.crash(ranks[0]);
    let watch = |&at: &usize| rig.net.calls_of(rig.machines[at].addr(), sleep(seconds(30)));
    for calls in join_all(ranks[1..5].iter().map(watch)).await {
        assert!(calls.len() <= 100, "a voter had {} connections", calls.len());
    }
    let status = rig.node(ranks[100]).status().await.unwrap();
    assert_eq!(status.nodes.iter().filter(|node| node.alive).count(), 199);
}

#[tokio::test(start_paused = true)]
async fn two_failed_relays_make_no_other_node_look_dead_and_delay_no_read_by_a_second() {
    type Fault = fn(&mut Rig, usize, &[&str]);
    let faults: [(&str, Fault); 5] = [
        ("dead", |rig, relay, _| rig.crash(relay)),
        ("silent", |rig, relay, _| rig.cut_power([relay])),
        ("closed to callers", |rig, relay, _| rig.net.wall(rig.machines[relay].addr())),
        ("unheard by the voters", |rig, relay, voters| {
            voters.iter().for_each(|voter| rig.net.block(rig.machines[relay].addr(), voter));
        }),
        ("deaf to the voters", |rig, relay, voters| {
            voters.iter().for_each(|voter| rig.net.block(voter, rig.machines[relay].addr()));
        }),
    ];
    for (seed, (what, fault)) in (0..).zip(faults) {
        // With so few relays, some nodes lose both their first choice and their second.
        let mut rig = Rig::new(seed, 40);
        rig.config.relays = 4;
        rig.start_all(0..40).await;
        let ranks = rig.by_rank().await;
        let failing = &relays(&rig, &ranks).await[..2];
        let sound = Vec::from_iter((0..40).filter(|at| !failing.contains(at)));
        let submit = async |&at: &usize| rig.node(at).submit(creation(&at.to_string(), "a")).await;
        let jobs = join_all(sound.iter().map(submit)).await;
        let voters = Vec::from_iter(ranks[..5].iter().map(|&at| rig.node(at).me().addr.clone()));
        let voters = Vec::from_iter(voters.iter().map(String::as_str));
        rig.net.set_faults(NetFaults { hang: 1.0, ..NetFaults::default() });
        failing.iter().for_each(|&relay| fault(&mut rig, relay, &voters));

        let (end, rig) = (Instant::now() + seconds(8), &rig);
        let watch = async |&at: &usize| {
            while Instant::now() < end {
                let asked = Instant::now();
                let members = rig.node(at).fresh_members().await.unwrap();
                assert!(asked.elapsed() < seconds(1), "{what}: a read took {:?}", asked.elapsed());
                for silent in members.iter().filter(|member| !member.alive) {
                    let is_it = |&at: &usize| rig.machines[at].addr() == silent.peer.addr;
                    assert!(failing.iter().any(is_it), "{what}: {silent:?}");
                }
                sleep(seconds(1) / 10).await;
            }
        };
        // The other nodes have only their heartbeats to find the fault by.
        join_all(sound.iter().step_by(4).chain(&ranks[..1]).map(watch)).await;
        for job in jobs.into_iter().map(Result::unwrap) {
            assert_eq!(rig.node(ranks[0]).job(job.id).await.unwrap().fence, job.fence, "{what}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_relay_gives_an_old_version_or_a_revoked_token_however_late_its_messages() {
    let mut rig = Rig::new(3, 16);
    rig.config.relays = 2;
    rig.start_all(0..16).await;
    let (ranks, rig) = (rig.by_rank().await, &rig);
    assert_eq!(relays(rig, &ranks).await.len(), 2);
    let (writer, token) = (rig.node(ranks[0]), |number: u64| Digest::of_value(&number));
    rig.create("sst", &ranks[..3]).await;
    let lateness = Duration::from_millis(150);
    rig.net.set_faults(NetFaults { late: 0.2, duplicate: 0.05, lateness, ..NetFaults::default() });
    // The last number whose version has been committed, and whose token has been revoked.
    let done = &Cell::new(1);
    let write = async {
        for number in 2..=30 {
            writer.add_token(token(number), user("ann"), admin()).await.unwrap();
            assert_eq!(rig.create("sst", &ranks[..3]).await.number, number);
            writer.revoke_tokens([token(number)].into(), admin()).await.unwrap();
            done.set(number);
        }
    };
    let read = async |&at: &usize| {
        while done.get() < 30 {
            let (least, node) = (done.get(), rig.node(at));
            let (version, user) =
                join(node.open("sst", None), node.authenticate(token(least))).await;
            assert!(version.unwrap().number >= least);
            assert_eq!(user.unwrap_err().kind, ErrorKind::Unauthenticated);
        }
    };
    join(write, join_all(ranks[5..].iter().map(read))).await;
}
