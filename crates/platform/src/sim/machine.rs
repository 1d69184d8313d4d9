//! An address, a drive and a clock, on which nodes boot and die.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use halocline_core::Result;
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::watch, time::Instant};
use tokio_util::sync::CancellationToken;

use super::{
    Drive, Net,
    host::{Hardware, SimHost},
    network::{Endpoint, Port},
    workers::{Reading, SimWorkers},
};
use crate::{
    Arbiter, Disk, DiskMeter, Handler, Platform,
    disks::{self, Given},
    named::NamedDisk,
};

/// A handle on a simulated machine.
#[derive(Clone)]
pub struct Machine {
    net: Net,
    addr: Arc<str>,
    drives: Vec<Drive>,
    arbiter: Arbiter,
    hardware: Arc<Mutex<Hardware>>,
    first_boot: Arc<OnceLock<Instant>>,
    /// Cancelled when the current boot ends.
    life: Arc<Mutex<CancellationToken>>,
    work_delay: Option<Duration>,
    disk_time: Arc<Mutex<Duration>>,
    reading: Arc<Mutex<Option<Reading>>>,
    is_stalled: watch::Sender<bool>,
}

impl Machine {
    /// A machine with an empty drive, seeded by the network. Its workers run tasks inline.
    pub fn new(net: &Net, addr: &str) -> Self {
        let mut rng = net.fork();
        Self {
            net: net.clone(),
            addr: addr.into(),
            drives: vec![Drive::new(rng.u64(..))],
            arbiter: Arbiter::NONE,
            hardware: Arc::new(Mutex::new(Hardware { rng, skew_ms: 0, hook: None, flaw: None })),
            first_boot: Arc::default(),
            life: Arc::default(),
            work_delay: None,
            disk_time: Arc::default(),
            reading: Arc::default(),
            is_stalled: watch::Sender::default(),
        }
    }

    /// Holds the work that reads its first drive on a core to so many bytes a second.
    pub fn set_read_rate(&self, rate: Option<f64>) {
        let (drive, counted) = (self.drive().clone(), (self.drive().bytes_read(), None));
        *self.reading.lock() = rate.map(|rate| Reading { drive, rate, counted });
    }

    /// Makes each worker's task wait for up to this long, which reorders them.
    pub fn with_work_delay(self, most: Duration) -> Self {
        Self { work_delay: Some(most), ..self }
    }

    /// Makes its disk do large reads and writes one at a time, and take this long over each.
    pub fn with_disk_time(self, disk_time: Duration) -> Self {
        self.set_disk_time(disk_time);
        self
    }

    /// Changes that time from now on.
    pub fn set_disk_time(&self, time: Duration) {
        *self.disk_time.lock() = time;
    }

    /// Its address.
    pub fn addr(&self) -> &str {
        &self.addr
    }

    /// Gives it this many drives in all.
    pub fn with_drives(mut self, count: usize, arbiter: Arbiter) -> Self {
        self.arbiter = arbiter;
        let more = self.drives.len() as u64..count as u64;
        self.drives.extend(more.map(|it| Drive::numbered(self.hardware.lock().rng.u64(..), it)));
        self
    }

    /// Its first drive.
    pub fn drive(&self) -> &Drive {
        &self.drives[0]
    }

    /// All its drives.
    pub fn drives(&self) -> &[Drive] {
        &self.drives
    }

    /// Every file's path and size, on all its drives.
    pub fn files(&self) -> Vec<(String, u64)> {
        self.drives.iter().flat_map(Drive::files).collect()
    }

    /// Ends any node that is running, and gives the platform for a new one.
    pub fn boot(&self) -> Platform {
        self.try_boot().expect("a drive works")
    }

    /// The same, where its drives may be refused.
    pub fn try_boot(&self) -> Result<Platform> {
        self.boot_at(self.first_boot.get_or_init(Instant::now).elapsed())
    }

    /// Boots on a runtime of its own, which must be told how long the simulation has run.
    /// It fails if it has several drives, and cannot use them.
    pub fn boot_at(&self, time: Duration) -> Result<Platform> {
        self.crash();
        let life = CancellationToken::new();
        *self.life.lock() = life.clone();
        let (hardware, booted) = (self.hardware.clone(), Instant::now());
        let rng = Mutex::new(self.hardware.lock().rng.fork());
        let (net, addr) = (self.net.clone(), self.addr.clone());
        let host = Arc::new(SimHost { hardware, booted, booted_after: time, life: life.clone() });
        let disk_meter = DiskMeter::new(self.drives.len());
        Ok(Platform {
            disk: self.mount(&host, &disk_meter)?,
            host,
            discards: <_>::default(),
            disk_meter: disk_meter.clone(),
            network: Arc::new(Endpoint { net, addr, life: life.clone(), inflows: Arc::default() }),
            workers: Arc::new(SimWorkers {
                rng,
                delay: self.work_delay,
                disk_time: self.disk_time.clone(),
                reading: self.reading.clone(),
                disk_meter,
                disk_free_at: Mutex::new(vec![booted; self.drives.len()]),
                life,
                is_stalled: self.is_stalled.subscribe(),
            }),
        })
    }

    /// Mounts its drives, in another order each time.
    fn mount(&self, host: &Arc<SimHost>, meter: &DiskMeter) -> Result<Arc<dyn Disk>> {
        let mount = |number, drive: &Drive| -> Arc<dyn Disk> {
            Arc::new(NamedDisk(drive.mount_on(Some(host.clone())), meter.at(number)))
        };
        if let [only] = &self.drives[..] {
            return Ok(mount(0, only));
        }
        let give = |(number, drive)| {
            let name = format!("/disk{number}");
            Given { mount: name.clone(), name, disk: Ok(mount(number, drive)) }
        };
        let mut given = Vec::from_iter(self.drives.iter().enumerate().map(give));
        self.hardware.lock().rng.shuffle(&mut given);
        disks::join(given, &**host, |calls| calls.iter().map(|call| call()).collect(), self.arbiter)
    }

    /// Answers calls on the current runtime, until this boot ends.
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        let life = self.life.lock().clone();
        if !life.is_cancelled() {
            let port = Port::Open { handler, runtime: Handle::current(), life };
            self.net.set_port(&self.addr, Some(port));
        }
    }

    /// Kills the process. Calls are refused, and unsynced writes survive for now.
    pub fn crash(&self) {
        self.life.lock().cancel();
        self.drives.iter().for_each(Drive::unmount);
        self.net.set_port(&self.addr, None);
    }

    /// Cuts the power. Calls get no answer, and unsynced writes may be lost or torn.
    pub fn power_cut(&self) {
        self.crash();
        self.drives.iter().for_each(Drive::power_cut);
        self.net.set_port(&self.addr, Some(Port::Silent));
    }

    /// Stalls the drive, and so every worker's thread, or lets them go on. The node still answers.
    pub fn set_stalled(&self, is_stalled: bool) {
        self.is_stalled.send_replace(is_stalled);
    }

    /// Whether the last boot has ended.
    pub fn is_down(&self) -> bool {
        self.life.lock().is_cancelled()
    }

    /// Sets how far ahead the wall clock is.
    pub fn set_clock_skew(&self, skew_ms: i64) {
        self.hardware.lock().skew_ms = skew_ms;
    }

    /// Lets `flaw` change whatever a node on this machine computes.
    pub fn on_computed(&self, flaw: impl Fn(&'static str, &mut [u8]) + Send + Sync + 'static) {
        self.hardware.lock().flaw = Some(Arc::new(flaw));
    }

    /// Calls `hook` at each step that a node marks. The hook may crash the machine.
    pub fn on_reached(&self, hook: impl Fn(&'static str) + Send + Sync + 'static) {
        self.hardware.lock().hook = Some(Arc::new(hook));
    }
}
