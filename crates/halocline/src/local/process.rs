//! A node's process.
//!
//! A pid proves nothing, since the kernel reuses them. So each node is given its pid file, locked,
//! as its standard input. The lock lasts exactly as long as the process, and while it is held the
//! pid in the file is that process's.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Seek, SeekFrom},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal};
use tokio::process::Command;

/// The files of one node of a local cluster.
pub(super) struct Process {
    /// The node's data. Its log and pid file are beside it.
    pub dir: PathBuf,
}

impl Process {
    pub fn new(cluster: &Path, index: usize) -> Self {
        Self { dir: cluster.join(format!("node{index}")) }
    }

    /// Every node that has ever been started in a cluster's folder.
    pub fn all(cluster: &Path) -> io::Result<Vec<Self>> {
        let mut all = Vec::new();
        for entry in fs::read_dir(cluster)? {
            let name = entry?.file_name();
            let index = name.to_str().and_then(|n| n.strip_prefix("node")?.strip_suffix(".pid"));
            all.extend(index.and_then(|index| Some(Self::new(cluster, index.parse().ok()?))));
        }
        Ok(all)
    }

    pub fn is_removed(&self) -> bool {
        self.dir.join(crate::node::REMOVED).exists()
    }

    pub fn log(&self) -> PathBuf {
        self.dir.with_extension("log")
    }

    /// Starts the command in a session of its own, so that it outlives the terminal.
    pub fn start(&self, mut command: Command) -> Result<u32> {
        // The file is blanked, and not emptied, since a full disk might not give its block back.
        let path = self.dir.with_extension("pid");
        let pid_file = File::options().write(true).create(true).truncate(false).open(path)?;
        let record = |pid: &str| pid_file.write_all_at(format!("{pid:10}\n").as_bytes(), 0);
        record("")?;
        pid_file.lock()?;
        let log = File::options().create(true).append(true).mode(0o600).open(self.log())?;
        command.stdin(pid_file.try_clone()?).stdout(log.try_clone()?).stderr(log);
        // SAFETY: `setsid` is one system call, which is safe between fork and exec.
        unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
        let child = command
            .spawn()
            .with_context(|| format!("cannot run {}", command.as_std().get_program().display()))?;
        let pid = child.id().context("a new process has no pid")?;
        record(&pid.to_string())?;
        Ok(pid)
    }

    /// Its pid, if it is running or paused.
    pub fn pid(&self) -> Option<u32> {
        let file = File::open(self.dir.with_extension("pid")).ok()?;
        is_locked(&file).then(|| io::read_to_string(file).ok()?.trim().parse().ok())?
    }

    /// Whether a node runs on its data, even one that was started by hand and so has no pid file.
    pub fn is_folder_in_use(&self) -> bool {
        File::open(&self.dir).is_ok_and(|folder| is_locked(&folder))
    }

    /// Sends a signal, unless it has exited.
    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        let pid = self.pid().and_then(|pid| Pid::from_raw(pid.try_into().ok()?));
        match pid.map(|pid| rustix::process::kill_process(pid, signal)) {
            None | Some(Ok(()) | Err(rustix::io::Errno::SRCH)) => Ok(()),
            Some(Err(cause)) => Err(cause.into()),
        }
    }

    /// The end of its log: a node that gives up says why there.
    pub fn last_words(&self) -> String {
        let tail = || -> io::Result<Vec<u8>> {
            let (mut log, mut tail) = (File::open(self.log())?, Vec::new());
            log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(64 << 10)))?;
            log.read_to_end(&mut tail).map(|_| tail)
        };
        let tail = tail().unwrap_or_default();
        let tail = String::from_utf8_lossy(&tail);
        // After a panic's cause comes a backtrace, or advice on getting one.
        let is_trace = |line: &str| {
            [" ", "note: ", "stack backtrace:"].iter().any(|start| line.starts_with(start))
        };
        let mut lines = tail.lines().rev().filter(|line| !line.is_empty() && !is_trace(line));
        lines.next().unwrap_or("its log is empty").trim_start_matches("error: ").to_owned()
    }
}

fn is_locked(file: &File) -> bool {
    matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock))
}
