//! A drive in memory that fails as real ones do.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
};

use fastrand::Rng;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::tree::{Contents, Directory, Edit, Inode, Snapshot, split};
use crate::{Access, DIRECT_ALIGN, Disk, File, Host, Space, Stat};

/// The size that a drive reports while it has no limit.
const ROOMY_BYTES: u64 = 1 << 40;

/// How a drive misbehaves. The default is not at all.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFaults {
    /// The bytes that files may hold in all.
    pub capacity: Option<u64>,
    /// The chance that a write fails part of the way through.
    pub write: f64,
    /// The chance that a sync fails. A file's unsynced writes then never become durable.
    pub sync: f64,
}

struct State {
    bytes_read: u64,
    tree: Snapshot,
    faults: DiskFaults,
    rng: Rng,
    /// Raised at each unmount. A mount that was made under a lower number is dead.
    generation: u64,
    /// How many more calls succeed before the mounts die.
    calls_left: Option<u64>,
    is_broken: bool,
    device: u64,
}

impl State {
    fn fails(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.rng.f64() < chance
    }

    fn file(&mut self, inode: Inode) -> &mut Contents {
        self.tree.files.get_mut(&inode).expect("an open file is kept")
    }

    fn stat(&mut self, inode: Inode) -> Stat {
        let file = self.file(inode);
        Stat { id: inode as u64, size: file.live.len() as u64, modified_ms: file.modified_ms }
    }

    fn make_room(&mut self, inode: Inode, size: u64) -> io::Result<()> {
        let growth = size.saturating_sub(self.file(inode).live.len() as u64);
        match self.faults.capacity {
            Some(capacity) if growth > 0 && self.tree.used() + growth > capacity => {
                Err(ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        }
    }
}

/// A handle on a simulated drive, with which a test injects faults and looks at files.
#[derive(Clone)]
pub struct Drive(Arc<Mutex<State>>);

impl Drive {
    pub(super) fn bytes_read(&self) -> u64 {
        self.0.lock().bytes_read
    }

    /// An empty drive.
    pub fn new(seed: u64) -> Self {
        Self::numbered(seed, 0)
    }

    /// One of a machine's drives.
    pub(super) fn numbered(seed: u64, device: u64) -> Self {
        let (tree, faults, rng) = (Snapshot::empty(), DiskFaults::default(), Rng::with_seed(seed));
        Self(Arc::new(Mutex::new(State {
            bytes_read: 0,
            tree,
            faults,
            rng,
            generation: 0,
            calls_left: None,
            is_broken: false,
            device,
        })))
    }

    /// The drive as a node sees it, until the next unmount, power cut, rollback or erasure.
    pub fn mount(&self) -> Arc<dyn Disk> {
        self.mount_on(None)
    }

    /// As [`Drive::mount`]. Writes are dated by the host's clock, or else at 0.
    pub(super) fn mount_on(&self, host: Option<Arc<dyn Host>>) -> Arc<dyn Disk> {
        Arc::new(Mount { drive: self.clone(), generation: self.0.lock().generation, host })
    }

    /// Makes all mounts and open files fail from now on. Unsynced changes stay unsynced.
    pub fn unmount(&self) {
        let mut state = self.0.lock();
        state.generation += 1;
        state.calls_left = None;
    }

    /// Unmounts after this many more calls, so that a test can stop an operation at each step.
    pub fn unmount_after(&self, calls: u64) {
        self.0.lock().calls_left = Some(calls);
    }

    /// Unmounts, and keeps, loses or tears each unsynced change.
    pub fn power_cut(&self) {
        self.unmount();
        let state = &mut *self.0.lock();
        state.tree.cut_power(&mut state.rng);
    }

    /// An image of the drive, as a power cut now might leave it.
    pub fn snapshot(&self) -> Snapshot {
        let state = &mut *self.0.lock();
        let mut image = state.tree.clone();
        image.cut_power(&mut state.rng);
        image
    }

    /// Unmounts, and goes back to an image.
    pub fn roll_back(&self, image: Snapshot) {
        self.unmount();
        self.0.lock().tree = image;
    }

    /// Unmounts, and loses everything.
    pub fn erase(&self) {
        self.roll_back(Snapshot::empty());
    }

    /// Makes every call fail, or lets them work again.
    pub fn set_broken(&self, is_broken: bool) {
        self.0.lock().is_broken = is_broken;
    }

    /// Changes how the drive misbehaves.
    pub fn set_faults(&self, faults: DiskFaults) {
        self.0.lock().faults = faults;
    }

    /// Every file's path and size.
    pub fn files(&self) -> Vec<(String, u64)> {
        let tree = &self.0.lock().tree;
        let size = |inode| tree.files[&inode].live.len() as u64;
        tree.walk().into_iter().map(|(path, inode)| (path, size(inode))).collect()
    }

    /// Silently flips one bit of the byte at `offset`, if the file is that long.
    pub fn flip_bit(&self, path: &str, offset: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        let (inode, bit) = (state.tree.find_file(path)?, state.rng.u8(..8));
        state.file(inode).flip(offset as usize, bit);
        Ok(())
    }
}

#[derive(Clone)]
struct Mount {
    drive: Drive,
    generation: u64,
    host: Option<Arc<dyn Host>>,
}

impl Mount {
    fn now_ms(&self) -> u64 {
        self.host.as_ref().map_or(0, |host| host.now_ms())
    }

    fn state(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.drive.0.lock();
        if state.generation != self.generation || state.calls_left == Some(0) {
            return Err(io::Error::other("the simulated drive is no longer mounted"));
        }
        if state.is_broken {
            return Err(io::Error::other("the simulated drive is broken"));
        }
        state.calls_left = state.calls_left.map(|calls| calls - 1);
        Ok(state)
    }

    fn tree(&self) -> io::Result<MappedMutexGuard<'_, Snapshot>> {
        Ok(MutexGuard::map(self.state()?, |state| &mut state.tree))
    }
}

impl Disk for Mount {
    fn open(&self, path: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let mut tree = self.tree()?;
        let inode = match tree.find_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound && access.writes() => {
                tree.create(path)?
            }
            found => found?,
        };
        let _handle = tree.files.entry(inode).or_default().handles.clone();
        Ok(Arc::new(OpenFile { mount: self.clone(), inode, access, _handle }))
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        let mut tree = self.tree()?;
        if tree.find(path).is_err() {
            let inode = tree.create(path)?;
            tree.dirs.insert(inode, Directory::default());
        }
        Ok(())
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        Ok(self.tree()?.dir(path)?.live.keys().cloned().collect())
    }

    fn stat(&self, path: &str) -> io::Result<Stat> {
        let mut state = self.state()?;
        let inode = state.tree.find_file(path)?;
        Ok(state.stat(inode))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut tree = self.tree()?;
        let inode = tree.find_file(from)?;
        let ((old_dir, old), (new_dir, new)) = (split(from), split(to));
        if tree.find(to).is_ok() && tree.find_file(to)? == inode {
            // POSIX leaves both names when they stand for one file.
            return Ok(());
        }
        if old_dir == new_dir {
            tree.dir(old_dir)?.change(&[(old, None), (new, Some(inode))]);
            return Ok(());
        }
        tree.name(to, Some(inode))?;
        tree.name(from, None)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut tree = self.tree()?;
        let inode = tree.find_file(from)?;
        if tree.find(to).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        tree.name(to, Some(inode))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let mut tree = self.tree()?;
        tree.find_file(path)?;
        tree.name(path, None)
    }

    fn remove_dir(&self, path: &str) -> io::Result<()> {
        remove_all(&mut *self.tree()?, path)
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        let state = &mut *self.state()?;
        if state.fails(state.faults.sync) {
            return Err(io::Error::other("a simulated sync failed"));
        }
        state.tree.dir(path).map(Directory::sync)
    }

    fn device(&self) -> io::Result<u64> {
        Ok(self.drive.0.lock().device)
    }

    fn space(&self) -> io::Result<Space> {
        let state = self.state()?;
        let total = state.faults.capacity.unwrap_or(ROOMY_BYTES);
        Ok(Space { total, free: total.saturating_sub(state.tree.used()), lacks_inodes: false })
    }
}

/// Removes names one by one, so that a power cut can bring back any of them.
fn remove_all(tree: &mut Snapshot, path: &str) -> io::Result<()> {
    for (name, inode) in tree.dir(path)?.live.clone() {
        let child = format!("{path}/{name}");
        if tree.dirs.contains_key(&inode) {
            remove_all(tree, &child)?;
        } else {
            tree.name(&child, None)?;
        }
    }
    tree.name(path, None)
}

struct OpenFile {
    mount: Mount,
    inode: Inode,
    access: Access,
    _handle: Arc<()>,
}

impl OpenFile {
    fn check_aligned(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let numbers = [bytes.as_ptr().addr(), bytes.len(), offset as usize];
        let is_direct = matches!(self.access, Access::Direct | Access::DirectRead);
        if is_direct && numbers.iter().any(|n| n % DIRECT_ALIGN != 0) {
            return Err(io::Error::new(ErrorKind::InvalidInput, "direct I/O must be aligned"));
        }
        Ok(())
    }

    /// The drive, once it is known that this file may grow to `size`.
    fn for_writing(&self, size: u64) -> io::Result<MutexGuard<'_, State>> {
        if !self.access.writes() {
            return Err(io::Error::other("the file is open only for reading"));
        }
        let mut state = self.mount.state()?;
        state.make_room(self.inode, size)?;
        Ok(state)
    }
}

impl File for OpenFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut state = self.mount.state()?;
        if !buffer.is_empty() {
            self.check_aligned(buffer, offset)?;
            state.bytes_read += buffer.len() as u64;
            let range = offset as usize..offset as usize + buffer.len();
            let bytes = state.file(self.inode).live.get(range);
            buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        }
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        self.check_aligned(bytes, offset)?;
        let state = &mut *self.for_writing(offset + bytes.len() as u64)?;
        let fails = state.fails(state.faults.write);
        let written = if fails { state.rng.usize(..bytes.len()) } else { bytes.len() };
        let edit = Edit::Write(offset as usize, bytes[..written].to_vec());
        state.file(self.inode).edit(edit, self.mount.now_ms());
        if fails { Err(io::Error::other("a simulated write failed")) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.mount.state()?;
        if state.fails(state.faults.sync) {
            state.file(self.inode).fail_sync();
            return Err(io::Error::other("a simulated sync failed"));
        }
        state.file(self.inode).sync();
        Ok(())
    }

    fn sync_all(&self) -> io::Result<()> {
        self.sync()?;
        self.mount.state()?.file(self.inode).sync_time();
        Ok(())
    }

    fn stat(&self) -> io::Result<Stat> {
        Ok(self.mount.state()?.stat(self.inode))
    }

    fn set_modified(&self, time_ms: u64) -> io::Result<()> {
        self.mount.state()?.file(self.inode).modified_ms = time_ms;
        Ok(())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.for_writing(size)?
            .file(self.inode)
            .edit(Edit::Resize(size as usize), self.mount.now_ms());
        Ok(())
    }
}
