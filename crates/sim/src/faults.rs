//! The ways in which one node can fail.

use fastrand::Rng;
use halocline_platform::sim::{DiskFaults, Drive, Snapshot};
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
    /// Some of its several disks fail every call.
    Break,
}

impl Fault {
    pub const ALL: [Self; 12] = {
        use Fault::*;
        [Crash, PowerCut, Pause, Isolate, Deafen, Mute, Fray, Erase, RollBack, Fill, Falter, Rot]
    };

    pub fn begin(self, client: &Client, node: usize, images: &[Snapshot], rng: &mut Rng) {
        info!(node, fault = ?self, "begin");
        let Cluster { net, machines, .. } = client.cluster;
        let machine = &machines[node];
        let mut struck = Vec::from_iter(machine.drives().iter().zip(images));
        if struck.len() > 1 {
            rng.shuffle(&mut struck);
            struck.truncate(rng.usize(..=struck.len()).max(1));
        }
        let drives = struck.iter().map(|&(drive, _)| drive);
        // With two disks, a node must keep its copies through failed writes and syncs.
        let is_excused = self == Self::Falter && machine.drives().len() != 2;
        if is_excused || matches!(self, Self::Erase | Self::RollBack | Self::Rot | Self::Break) {
            client.ledger.borrow_mut().harmed.insert(node);
        }
        match self {
            Self::Crash => machine.crash(),
            Self::Pause => client.cluster.pause(node, true),
            Self::PowerCut => machine.power_cut(),
            Self::Erase => {
                machine.power_cut();
                drives.for_each(Drive::erase);
            }
            Self::RollBack => {
                machine.power_cut();
                struck.iter().for_each(|&(drive, image)| drive.roll_back(image.clone()));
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
                for drive in drives {
                    let used: u64 = drive.files().iter().map(|(_, size)| size).sum();
                    let capacity = Some(used + rng.u64(..4) * 4096);
                    drive.set_faults(DiskFaults { capacity, ..DiskFaults::default() });
                }
            }
            Self::Falter => drives.for_each(|drive| {
                let (write, sync) = (rng.f64() / 2.0, rng.f64());
                drive.set_faults(DiskFaults { capacity: None, write, sync });
            }),
            Self::Rot => {
                drives.for_each(|drive| (0..rng.u8(1..10)).for_each(|_| flip_a_bit(drive, rng)));
            }
            Self::Break => drives.for_each(|drive| drive.set_broken(true)),
        }
    }

    pub fn end(self, cluster: &Cluster, node: usize) {
        info!(node, fault = ?self, "end");
        let machine = &cluster.machines[node];
        cluster.pause(node, false);
        for drive in machine.drives() {
            drive.set_faults(DiskFaults::default());
            drive.set_broken(false);
        }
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

fn flip_a_bit(drive: &Drive, rng: &mut Rng) {
    let mut files = drive.files();
    if rng.u8(..6) == 0 {
        files.retain(|(path, _)| path.starts_with("catalog/"));
    }
    if let Some((path, size @ 1..)) = rng.choice(files) {
        // Most of a file may be padding, so its ends are favoured.
        let depth = rng.u64(..size) >> rng.u8(..12);
        let offset = if rng.bool() { depth } else { size - 1 - depth };
        info!(path, offset, "flip");
        drive.flip_bit(&path, offset).expect("the file was just listed");
    }
}
