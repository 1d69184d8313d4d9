//! Seeded faults at the limit of the model, while every node submits jobs.
//!
//! `CATALOG_SEEDS=0..1000` runs other seeds.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fastrand::Rng;
use halocline_core::JobId;
use halocline_platform::sim::{NetFaults, Snapshot};
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, RngSeed},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    fixtures::upload,
    rig::{Rig, seconds, until},
};

const ROUNDS: usize = 5;

/// Each acknowledged job's request id.
type Acknowledged = Arc<Mutex<BTreeMap<JobId, String>>>;

struct Chaos {
    rig: Rig,
    rng: Rng,
    /// Earlier states of each machine's disk.
    images: Vec<Vec<Snapshot>>,
    acknowledged: Acknowledged,
    /// Whether each spell of work ends with the leader part of the way through a clean stop.
    has_handovers: bool,
}

impl Chaos {
    /// Lets up to this long pass while every running node submits jobs.
    async fn work(&mut self, most: Duration) {
        let mut clients = JoinSet::new();
        for at in self.rig.running() {
            let (node, mut rng) = (self.rig.node(at).clone(), self.rng.fork());
            let acknowledged = self.acknowledged.clone();
            clients.spawn(async move {
                loop {
                    let request_id = rng.u64(..).to_string();
                    if let Ok(job) = node.submit(upload(&request_id, "sst")).await {
                        let earlier = acknowledged.lock().insert(job.id, request_id);
                        assert_eq!(earlier, None, "job {} was acknowledged twice", job.id);
                    }
                    sleep(Duration::from_millis(rng.u64(..800))).await;
                }
            });
        }
        sleep(most.mul_f64(self.rng.f64())).await;
        let leader = self.rig.running().into_iter().find(|&at| self.rig.node(at).leads());
        let parted = leader.filter(|_| self.has_handovers);
        if let Some(at) = parted {
            let allowed = Duration::from_millis(1 << self.rng.u32(..10));
            timeout(allowed, self.rig.node(at).prepare_to_stop()).await.ok();
        }
        clients.abort_all();
        while let Some(Err(ending)) = clients.join_next().await {
            assert!(ending.is_cancelled(), "{ending}");
        }
        if let Some(at) = parted {
            self.rig.crash(at);
            self.rig.start_all([at]).await;
        }
    }

    fn keep_images(&mut self) {
        for (images, machine) in self.images.iter_mut().zip(&self.rig.machines) {
            images.push(machine.drive().snapshot());
        }
    }

    async fn round(&mut self) {
        let mut voters = self.rig.by_rank().await;
        voters.truncate(5);
        self.keep_images();
        // Two voters lag, so that the last commits are on a bare majority.
        self.rng.shuffle(&mut voters[1..]);
        self.rig.isolate(&voters[3..]);
        self.work(seconds(3)).await;
        self.rig.net.heal();

        self.rng.shuffle(&mut voters[..3]);
        let share_cut = self.rng.f64() * 1.5;
        let cut: Vec<_> =
            self.rig.running().into_iter().filter(|_| self.rng.f64() < share_cut).collect();
        self.rig.cut_power(cut);
        let mut silent = Vec::new();
        for &victim in &voters[..2] {
            match self.rng.u8(..5) {
                0 => silent.push(victim),
                1 => {
                    self.rig.erase(victim);
                    self.images[victim].clear();
                }
                _ => {
                    let image = self.rng.choice(&self.images[victim]).expect("one was just taken");
                    self.rig.crash(victim);
                    self.rig.machines[victim].drive().roll_back(image.clone());
                }
            }
        }
        self.rig.isolate(&silent);
        let running = self.rig.running();
        let mut stopped: Vec<_> =
            (0..self.images.len()).filter(|at| !running.contains(at)).collect();
        self.rng.shuffle(&mut stopped);
        for at in stopped {
            self.rig.start_all([at]).await;
            self.work(seconds(1)).await;
        }
        self.work(seconds(25)).await;
        self.rig.net.heal();
        self.check().await;
    }

    async fn check(&self) {
        self.rig.healthy().await;
        let jobs = until("an answer", async || self.rig.node(0).jobs(usize::MAX).await.ok()).await;
        let kept: BTreeMap<_, _> =
            jobs.into_iter().map(|job| (job.id, job.submission.request_id)).collect();
        for (job, request_id) in self.acknowledged.lock().iter() {
            assert_eq!(kept.get(job), Some(request_id), "job {job} was lost");
        }
    }
}

/// Returns a hash of every message sent.
fn run(seed: u64, has_handovers: bool) -> u64 {
    // Tokio draws the order in which a watch channel wakes its receivers.
    let wake_order = RngSeed::from_bytes(&seed.to_le_bytes());
    let runtime =
        Builder::new_current_thread().enable_time().start_paused(true).rng_seed(wake_order).build();
    runtime.unwrap().block_on(async {
        let nodes = 5 + seed as usize % 3;
        let mut rig = Rig::new(seed, nodes);
        rig.net.set_faults(NetFaults {
            delay: Duration::from_millis(10),
            loss: 0.005,
            duplicate: 0.02,
            late: 0.005,
            lateness: seconds(5),
            hang: 0.5,
        });
        rig.start_all(0..nodes).await;
        let (rng, images) = (Rng::with_seed(seed), vec![Vec::new(); nodes]);
        let mut chaos = Chaos { rig, rng, images, acknowledged: Arc::default(), has_handovers };
        chaos.work(seconds(1)).await;
        chaos.keep_images();
        for _ in 0..ROUNDS {
            chaos.round().await;
        }
        assert!(!chaos.acknowledged.lock().is_empty());
        chaos.rig.net.trace()
    })
}

fn run_all(usual_seeds: &str, has_handovers: bool) {
    let seeds = std::env::var("CATALOG_SEEDS").unwrap_or_else(|_| usual_seeds.into());
    let (first, end) = seeds.split_once("..").expect("CATALOG_SEEDS is a range, such as 0..1000");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let failed: Vec<_> = seeds
        .filter(|&seed| std::panic::catch_unwind(|| run(seed, has_handovers)).is_err())
        .collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn no_acknowledged_write_is_lost_to_two_faults_and_a_power_cut() {
    run_all("0..24", false);
}

#[test]
fn nor_if_they_strike_while_the_lead_is_being_handed_over() {
    run_all("0..8", true);
}

#[test]
fn a_seed_decides_every_message() {
    assert_eq!(run(1, false), run(1, false));
}
