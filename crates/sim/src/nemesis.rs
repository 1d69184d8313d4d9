//! Which faults strike, and when.
//!
//! The fault model: any two nodes may fail in any way, and no others until repair has finished. At
//! any time, any number may lose power, any clock may jump, and any message may be lost, late or
//! repeated.

use std::{
    cell::Cell,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use fastrand::Rng;
use futures::future::{OptionFuture, join, join_all};
use halocline_core::ErrorKind;
use halocline_platform::{
    Access,
    sim::{Drive, NetFaults, Snapshot},
};
use tracing::info;

use crate::{Client, faults::Fault, repaired};

const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;
const ROUNDS: usize = 12;

pub struct Nemesis<'a> {
    pub client: &'a Client<'a>,
    /// Whether the users have finished.
    pub done: &'a Cell<bool>,
    /// A node that miscalculates throughout. It is one of the two faults, and rules out blackouts,
    /// in which it could be the only replica left to vote.
    pub flawed: Option<usize>,
}

impl Nemesis<'_> {
    /// Inflicts rounds of faults until the work is done, and leaves none behind.
    pub async fn run(&self, mut rng: Rng) {
        let machines = &self.client.cluster.machines;
        // A run with only some kinds of fault goes deeper into each.
        let mut kinds = Fault::ALL.to_vec();
        rng.shuffle(&mut kinds);
        kinds.truncate(rng.usize(2..=kinds.len()));
        if self.client.cluster.setup.disks > 1 {
            kinds.extend([Fault::Break; 2]);
        }
        if rng.u8(..8) == 0 && self.flawed.is_none() {
            // The cluster is still being founded.
            self.blackout(Duration::from_millis(rng.u64(..1000)), rng.fork()).await;
        }
        let (mut suspects, mut images) = (Vec::new(), Vec::new());
        for round in (0..ROUNDS).take_while(|_| !self.done.get()) {
            if round == 0 || rng.bool() {
                repaired(self.client).await;
                suspects = self.choose_two(&mut rng).await;
            }
            if round == 0 || rng.u8(..3) == 0 {
                images = machines
                    .iter()
                    .map(|it| it.drives().iter().map(Drive::snapshot).collect())
                    .collect();
            }
            let plan = |&node| (node, kinds[rng.usize(..kinds.len())]);
            let faults: Vec<_> = suspects.iter().map(plan).collect();
            self.round(&faults[usize::from(rng.u8(..4) == 0)..], &images, &mut rng).await;
        }
        if self.client.cluster.setup.disks > 1 {
            self.restart_for_disks().await;
        }
    }

    /// A disk that did not work when its node started is not used until the next start.
    async fn restart_for_disks(&self) {
        let cluster = self.client.cluster;
        cluster.until(|| self.done.get()).await;
        cluster.sleep(Duration::from_secs(15)).await;
        for node in 0..cluster.machines.len() {
            let vitals = cluster.ask(node, async |engine| engine.vitals().await).await;
            if vitals.is_ok_and(|it| it.disks.iter().any(|disk| disk.fault.is_some())) {
                cluster.boot(node);
            }
        }
    }

    /// Two nodes, often with the catalog's leader among them.
    async fn choose_two(&self, rng: &mut Rng) -> Vec<usize> {
        let machines = &self.client.cluster.machines;
        let mut nodes = Vec::from_iter(0..machines.len());
        rng.shuffle(&mut nodes);
        if rng.u8(..3) == 0
            && let Ok(status) =
                self.client.ask(async |engine| engine.catalog().status().await).await
            && let Some(leader) = status.nodes.iter().find(|node| node.leader)
        {
            nodes.sort_by_key(|&node| machines[node].addr() != leader.peer.addr);
        }
        match self.flawed {
            Some(flawed) if nodes[0] != flawed => vec![flawed, nodes[0]],
            _ => nodes[..2].to_vec(),
        }
    }

    /// Inflicts these faults, amid bad weather and perhaps a blackout.
    pub async fn round(&self, faults: &[(usize, Fault)], images: &[Vec<Snapshot>], rng: &mut Rng) {
        let cluster = self.client.cluster;
        cluster.net.set_faults(weather(rng));
        cluster.machines[rng.usize(..images.len())].set_clock_skew(rng.i64(-YEAR_MS..YEAR_MS));
        let spell =
            |&(node, fault): &(usize, _)| self.spell(node, fault, &images[node], rng.fork());
        let spells = join_all(faults.iter().map(spell));
        let delay = Duration::from_millis(rng.u64(..6000));
        let blackout =
            (rng.u8(..5) == 0 && self.flawed.is_none()).then(|| self.blackout(delay, rng.fork()));
        join(spells, OptionFuture::from(blackout)).await;
        cluster.net.set_faults(NetFaults::default());
        for &(node, fault) in faults {
            self.attend(node, fault).await;
        }
    }

    /// One fault on one node, from start to end.
    async fn spell(&self, node: usize, fault: Fault, image: &[Snapshot], mut rng: Rng) {
        let (cluster, ledger) = (self.client.cluster, &self.client.ledger);
        ledger.borrow_mut().fault_begins(node);
        // Jobs are brief, so a fault at a random time would seldom meet one.
        let longest_wait = Duration::from_millis(rng.u64(..4000));
        if matches!(fault, Fault::Crash | Fault::PowerCut | Fault::Erase | Fault::RollBack)
            && rng.bool()
        {
            self.crash_at_a_step(node, longest_wait, &mut rng).await;
        } else {
            let requests = ledger.borrow().requests();
            cluster
                .within(longest_wait, cluster.until(|| ledger.borrow().requests() > requests))
                .await;
            cluster.sleep(Duration::from_millis(rng.u64(..30) << rng.u8(..4))).await;
        }

        fault.begin(self.client, node, image, &mut rng);
        match rng.u8(..16) {
            // The cluster must do its work without this node, however long it stays away.
            0 => cluster.until(|| self.done.get()).await,
            1..4 => cluster.sleep(cluster.setup.dead_after.mul_f64(0.5 + rng.f64())).await,
            _ => cluster.sleep(Duration::from_millis(rng.u64(..100) << rng.u8(..7))).await,
        }
        fault.end(cluster, node);
        ledger.borrow_mut().fault_ends(node);
    }

    async fn crash_at_a_step(&self, node: usize, longest_wait: Duration, rng: &mut Rng) {
        let (cluster, steps) = (self.client.cluster, AtomicU32::new(rng.u32(..60) >> rng.u8(..5)));
        let (machine, victim) = (&cluster.machines[node], cluster.machines[node].clone());
        machine.on_reached(move |step| {
            if steps.fetch_sub(1, Relaxed) == 0 {
                info!(step, "crash");
                victim.crash();
            }
        });
        cluster.within(longest_wait, cluster.until(|| machine.is_down())).await;
        machine.on_reached(|_| {});
    }

    /// Cuts the power of all nodes, or most, and brings them back at different times.
    async fn blackout(&self, delay: Duration, mut rng: Rng) {
        let (cluster, everywhere) = (self.client.cluster, rng.bool());
        cluster.sleep(delay).await;
        let mut nodes = Vec::from_iter(0..cluster.machines.len());
        nodes.retain(|&node| !cluster.machines[node].is_down() && (everywhere || rng.u8(..3) > 0));
        info!(?nodes, "blackout");
        nodes.iter().for_each(|&node| cluster.machines[node].power_cut());
        rng.shuffle(&mut nodes);
        for node in nodes {
            cluster.sleep(Duration::from_millis(rng.u64(..1000))).await;
            cluster.boot(node);
        }
    }

    /// Does what the message of a node that refuses to start tells its operator to do.
    async fn attend(&self, node: usize, fault: Fault) {
        let cluster = self.client.cluster;
        cluster.until(|| cluster.start(node).is_some()).await;
        if let Some(Err(refusal)) = cluster.start(node) {
            let drives = cluster.machines[node].drives();
            match (fault, refusal.kind) {
                (Fault::Rot, ErrorKind::Corrupt) if !drives.iter().any(has_sound_identity) => {
                    drives.iter().for_each(Drive::erase)
                }
                // An old disk may be from before the node was last erased, and so another node's.
                (Fault::RollBack, _) if refusal.message.contains("different nodes") => {
                    drives.iter().for_each(Drive::erase)
                }
                (Fault::Fill | Fault::Falter | Fault::Break, _) => {}
                _ => panic!("node {node} did not start: {refusal:?}"),
            }
            cluster.boot(node);
            self.client.ledger.borrow_mut().fault_ends(node);
        }
    }
}

fn has_sound_identity(drive: &Drive) -> bool {
    let file = drive.mount().open("catalog/identity", Access::Read);
    let bytes = file.and_then(|file| file.read_range(0..file.size()?));
    bytes.is_ok_and(|bytes| !(halocline_catalog::ARBITER.is_damaged)("identity", &bytes))
}

fn weather(rng: &mut Rng) -> NetFaults {
    let mut chance = |most: f64| if rng.u8(..3) == 0 { rng.f64() * most } else { 0.0 };
    NetFaults {
        delay: Duration::from_millis(2 + chance(40.0) as u64),
        loss: chance(0.05),
        duplicate: chance(0.5),
        late: chance(0.03),
        ..NetFaults::default()
    }
}
