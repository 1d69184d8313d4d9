//! Voters elect early when most of them miss the leader, and only then.

use std::time::Duration;

use futures::future::join;
use halocline_core::{Digest, ErrorKind};
use halocline_platform::sim::NetFaults;
use tokio::time::{Instant, sleep};

use super::{
    crowds::under_one_leader,
    fixtures::user,
    rig::{Rig, seconds, until},
};
use crate::timeouts::{ELECTION_MAX, ELECTION_MIN, RAFT_HEARTBEAT};

/// A cluster whose leader is no longer spared. With an odd seed, a call that is lost hangs.
async fn settled(seed: u64) -> (Rig, Vec<usize>) {
    let rig = Rig::founded(seed, 5).await;
    sleep(seconds(5) + Duration::from_millis(37 * seed)).await;
    let ranks = rig.by_rank().await;
    rig.net.set_faults(NetFaults { hang: (seed % 2) as f64, ..NetFaults::default() });
    (rig, ranks)
}

async fn until_one_leads(rig: &Rig, nodes: &[usize]) {
    until("an election", async || nodes.iter().any(|&at| rig.node(at).leads()).then_some(())).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_leader_is_replaced_before_raft_would_begin_to() {
    for seed in 0..12 {
        let (mut rig, ranks) = settled(seed).await;
        match seed % 3 {
            0 => rig.crash(ranks[0]),
            1 => rig.isolate(&ranks[..1]),
            _ => rig.cut_power([ranks[0], ranks[1]]),
        }
        let (lost, mut others) = (Instant::now(), rig.running());
        others.retain(|&at| at != ranks[0]);
        until_one_leads(&rig, &others).await;
        let took = lost.elapsed();
        assert!(took < ELECTION_MAX + ELECTION_MIN - RAFT_HEARTBEAT, "seed {seed}: {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn voters_that_have_just_started_bear_with_a_leader_that_stands_still() {
    for seed in 0..6 {
        let (mut rig, _) = settled(seed).await;
        (0..5).for_each(|at| rig.crash(at));
        rig.start_all(0..5).await;
        until_one_leads(&rig, &rig.running()).await;
        sleep(RAFT_HEARTBEAT).await;
        let leader = (0..5).find(|&at| rig.node(at).leads()).unwrap();
        rig.net.set_faults(NetFaults { hang: 1.0, ..NetFaults::default() });
        let stall = async {
            rig.isolate(&[leader]);
            sleep(Duration::from_millis(600)).await;
            rig.net.heal();
            sleep(seconds(3)).await;
        };
        under_one_leader(&rig, leader, stall).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_or_two_voters_that_are_cut_off_depose_nobody_then_or_on_their_return() {
    type Cut = fn(&Rig, usize, usize);
    let cuts: [Cut; 4] = [
        |rig, _, voter| rig.isolate(&[voter]),
        |rig, leader, voter| rig.net.block(rig.machines[leader].addr(), rig.machines[voter].addr()),
        |rig, leader, voter| rig.net.block(rig.machines[voter].addr(), rig.machines[leader].addr()),
        |rig, _, voter| rig.net.wall(rig.machines[voter].addr()),
    ];
    for seed in 0..8 {
        let (rig, ranks) = settled(seed).await;
        // Every follower has its turn, so none may go on missing a leader that it hears again.
        let turns = async {
            for voters in ranks[1..].chunks(1).chain(ranks[1..].chunks(2)) {
                for time in [Duration::from_millis(700), seconds(3)] {
                    voters.iter().for_each(|&at| cuts[seed as usize / 2](&rig, ranks[0], at));
                    sleep(time).await;
                    rig.net.heal();
                    sleep(seconds(2)).await;
                }
            }
        };
        under_one_leader(&rig, ranks[0], turns).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_replaced_within_its_lease_gives_no_old_version_or_revoked_token() {
    for seed in 0..6 {
        let (rig, ranks) = settled(seed).await;
        let (old, admin) = (rig.node(ranks[0]), rig.config.admin_token_hash);
        let token = Digest::of(b"ann's token");
        old.add_token(token, user("ann"), admin).await.unwrap();
        rig.create("sst", &ranks[..3]).await;
        old.authenticate(token).await.unwrap();
        old.reopen("sst", 1).await.unwrap();

        rig.isolate(&ranks[..2]);
        let (cut, new) = (Instant::now(), rig.node(ranks[2]));
        until_one_leads(&rig, &ranks[2..]).await;
        new.remove("r", &user("ann"), "sst", true).await.unwrap();
        new.revoke_tokens([token].into(), admin).await.unwrap();
        assert!(cut.elapsed() < ELECTION_MAX, "seed {seed}: {:?} is too late", cut.elapsed());

        let reopen = async { old.authenticate(admin).await.and(old.reopen("sst", 1).await) };
        let reads = join(old.authenticate(token), join(old.open("sst", Some(1)), reopen));
        let heal = async {
            sleep(seconds(1)).await;
            rig.net.heal();
        };
        let ((user, (opened, reopened)), ()) = join(reads, heal).await;
        assert_eq!(user.unwrap_err().kind, ErrorKind::Unauthenticated);
        assert_eq!([opened, reopened].map(|it| it.unwrap_err().kind), [ErrorKind::Gone; 2]);
    }
}
