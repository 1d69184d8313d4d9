//! The ways in which one node can fail.

use fastrand::Rng;
use halocline_platform::sim::{DiskFaults, Machine, Snapshot};
use tracing::info;

use crate::{Client, Cluster};

/// One way for one node to fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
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
    pub const ALL: [Self; 12] = {
        use Fault::*;
        [Crash, PowerCut, Pause, Isolate, Deafen, Mute, Fray, Erase, RollBack, Fill, Falter, Rot]
    };

    pub fn begin(self, client: &Client, node: usize, image: &Snapshot, rng: &mut Rng) {
        info!(node, fault = ?self, "begin");
        let Cluster { net, machines, .. } = client.cluster;
        let (machine, drive) = (&machines[node], machines[node].drive());
        if matches!(self, Self::Erase | Self::RollBack | Self::Falter | Self::Rot) {
            client.ledger.borrow_mut().harmed.insert(node);
        }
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
                client.expect_full_disks();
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

    pub fn end(self, cluster: &Cluster, node: usize) {
        info!(node, fault = ?self, "end");
        let machine = &cluster.machines[node];
        cluster.pause(node, false);
        machine.drive().set_faults(DiskFaults::default());
        for other in &cluster.machines {
            cluster.net.unblock(machine.addr(), other.addr());
            cluster.net.unblock(other.addr(), machine.addr());
        }
        // Damage to the catalog's files shows only at a start, and counts as a fault until then.
        if machine.is_down() || self == Self::Rot {
            cluster.boot(node);
        }
    }
}

fn flip_a_bit(machine: &Machine, rng: &mut Rng) {
    let mut files = machine.drive().files();
    if rng.u8(..6) == 0 {
        files.retain(|(path, _)| path.starts_with("catalog/"));
    }
    if let Some((path, size @ 1..)) = rng.choice(files) {
        // Most of a file may be padding, so its ends are favoured.
        let depth = rng.u64(..size) >> rng.u8(..12);
        let offset = if rng.bool() { depth } else { size - 1 - depth };
        info!(path, offset, "flip");
        machine.drive().flip_bit(&path, offset).expect("the file was just listed");
    }
}
