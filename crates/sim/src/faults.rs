//! What goes wrong, and when.
//!
//! The fault model: any two nodes may fail in any way, and no others until repair has finished. At
//! any time, any number may lose power, any clock may jump, and any message may be lost, late or
//! repeated.

use std::{cell::Cell, time::Duration};

use fastrand::Rng;
use futures::future::join_all;
use halocline_core::ErrorKind;
use halocline_platform::sim::{DiskFaults, Machine, NetFaults, Snapshot};
use tracing::info;

use crate::{Client, Cluster, repaired};

const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;
const ROUNDS: usize = 8;

/// One way for one node to fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// Its process is killed.
    Crash,
    /// Its machine stops, and loses unsynced writes.
    PowerCut,
    /// Its process stands still.
    Pause,
    /// It is cut off.
    Isolate,
    /// It hears nobody.
    Deafen,
    /// Nobody hears it.
    Mute,
    /// It loses a random half of its links, each way.
    Fray,
    /// Its disk is replaced by an empty one.
    Erase,
    /// Its disk is replaced by an old image.
    RollBack,
    /// Its disk has little or no room.
    Fill,
    /// Some of its writes and syncs fail.
    Falter,
    /// Bits flip in its files.
    Rot,
}

impl Fault {
    const ALL: [Self; 12] = {
        use Fault::*;
        [Crash, PowerCut, Pause, Isolate, Deafen, Mute, Fray, Erase, RollBack, Fill, Falter, Rot]
    };

    fn begin(self, client: &Client, node: usize, image: &Snapshot, rng: &mut Rng) {
        info!(node, fault = ?self, "begin");
        let Cluster { net, machines, .. } = client.cluster;
        let (machine, drive) = (&machines[node], machines[node].drive());
        match self {
            Self::Crash => machine.crash(),
            Self::Pause => client.cluster.pause(node, true),
            Self::PowerCut => machine.power_cut(),
            Self::Erase => {
                machine.power_cut();
                drive.erase();
            }
            Self::RollBack => {
                machine.power_cut();
                drive.roll_back(image.clone());
            }
            Self::Isolate | Self::Deafen | Self::Mute | Self::Fray => {
                for other in machines {
                    let links = [(other, machine, Self::Mute), (machine, other, Self::Deafen)];
                    for (from, to, spared_by) in links {
                        if self != spared_by && (self != Self::Fray || rng.bool()) {
                            net.block(from.addr(), to.addr());
                        }
                    }
                }
            }
            Self::Fill => {
                client.ledger.borrow_mut().disk_was_full = true;
                let used: u64 = drive.files().iter().map(|(_, size)| size).sum();
                let capacity = Some(used + rng.u64(..4) * 4096);
                drive.set_faults(DiskFaults { capacity, ..DiskFaults::default() });
            }
            Self::Falter => drive.set_faults(DiskFaults {
                capacity: None,
                write: rng.f64() / 2.0,
                sync: rng.f64(),
            }),
            Self::Rot => (0..rng.u8(1..10)).for_each(|_| flip_a_bit(machine, rng)),
        }
    }

    async fn end(self, cluster: &Cluster, node: usize) {
        info!(node, fault = ?self, "end");
        let machine = &cluster.machines[node];
        cluster.pause(node, false);
        machine.drive().set_faults(DiskFaults::default());
        for other in &cluster.machines {
            cluster.net.unblock(machine.addr(), other.addr());
            cluster.net.unblock(other.addr(), machine.addr());
        }
        // Damage to the catalog's files shows only at a start, and counts as a fault until then.
        if machine.is_down() || cluster.refusal(node).is_some() || self == Self::Rot {
            cluster.boot(node);
            cluster.sleep(Duration::from_secs(1)).await;
        }
        if let Some(refusal) = cluster.refusal(node) {
            assert!(
                self == Self::Rot && refusal.kind == ErrorKind::Corrupt,
                "node {node}: {refusal:?}"
            );
            machine.drive().erase();
            cluster.boot(node);
        }
    }
}

fn flip_a_bit(machine: &Machine, rng: &mut Rng) {
    if let Some((path, size @ 1..)) = rng.choice(machine.drive().files()) {
        info!(path, "flip");
        machine.drive().flip_bit(&path, rng.u64(..size)).expect("the file was just listed");
    }
}

/// Inflicts rounds of faults until the work is done, and then ends them all.
pub async fn inflict(client: &Client<'_>, mut rng: Rng, done: &Cell<bool>) {
    let cluster = client.cluster;
    // A run with only some kinds of fault goes deeper into each.
    let mut kinds = Fault::ALL;
    rng.shuffle(&mut kinds);
    let kinds = &kinds[..rng.usize(2..=kinds.len())];
    let take_images =
        || cluster.machines.iter().map(|machine| machine.drive().snapshot()).collect();
    let (mut nodes, mut images) = (Vec::from_iter(0..cluster.machines.len()), Vec::new());
    for round in 0..ROUNDS {
        if round == 0 || rng.bool() {
            repaired(client).await;
            rng.shuffle(&mut nodes);
        }
        if round == 0 || rng.u8(..3) == 0 {
            images = take_images();
        }
        cluster.net.set_faults(weather(&mut rng));
        cluster.machines[rng.usize(..nodes.len())].set_clock_skew(rng.i64(-YEAR_MS..YEAR_MS));
        let victims = nodes[..rng.usize(1..=2)].iter();
        let spells = victims.map(|&node| {
            let fault = kinds[rng.usize(..kinds.len())];
            spell(client, (node, fault), &images[node], rng.fork(), done)
        });
        join_all(spells).await;
        if rng.u8(..5) == 0 {
            blackout(client, &mut rng).await;
        }
        cluster.net.set_faults(NetFaults::default());
        if done.get() {
            break;
        }
    }
}

fn weather(rng: &mut Rng) -> NetFaults {
    let mut chance = |most: f64| if rng.u8(..3) == 0 { rng.f64() * most } else { 0.0 };
    let delay = Duration::from_millis(2 + chance(40.0) as u64);
    NetFaults {
        delay,
        loss: chance(0.05),
        duplicate: chance(0.5),
        late: chance(0.03),
        ..NetFaults::default()
    }
}

/// One fault on one node, from start to end.
async fn spell(
    client: &Client<'_>,
    (node, fault): (usize, Fault),
    image: &Snapshot,
    mut rng: Rng,
    done: &Cell<bool>,
) {
    let cluster = client.cluster;
    // Jobs are brief, so a fault at a random time would seldom meet one.
    let submitted = client.ledger.borrow().requests();
    let next_job = cluster.until(|| client.ledger.borrow().requests() > submitted);
    cluster.within(Duration::from_millis(rng.u64(..4000)), next_job).await;
    cluster.sleep(Duration::from_millis(rng.u64(..30) << rng.u8(..4))).await;

    client.ledger.borrow_mut().fault_begins();
    fault.begin(client, node, image, &mut rng);
    match rng.u8(..16) {
        // The cluster must do its work without this node, however long it stays away.
        0 => cluster.until(|| done.get()).await,
        1..4 => cluster.sleep(cluster.setup.dead_after.mul_f64(0.5 + rng.f64())).await,
        _ => cluster.sleep(Duration::from_millis(rng.u64(..100) << rng.u8(..7))).await,
    }
    fault.end(cluster, node).await;
    client.ledger.borrow_mut().fault_ends();
}

/// Cuts the power of all nodes, or most, and brings them back at different times.
async fn blackout(client: &Client<'_>, rng: &mut Rng) {
    let (cluster, everywhere) = (client.cluster, rng.bool());
    info!(everywhere, "blackout");
    let mut nodes =
        Vec::from_iter((0..cluster.machines.len()).filter(|_| everywhere || rng.u8(..3) > 0));
    nodes.iter().for_each(|&node| cluster.machines[node].power_cut());
    rng.shuffle(&mut nodes);
    for node in nodes {
        cluster.sleep(Duration::from_millis(rng.u64(..1000))).await;
        cluster.boot(node);
    }
}
