//! Disks that fill up. These tests need the right to mount, so they are built only with the feature
//! `mount-tests`, and `scripts/test` runs them in a mount namespace of their own. The test of the
//! same name in `crates/sim/tests/scripts/disks.rs` always runs, and asserts the same promises.

#![cfg(feature = "mount-tests")]

use std::{fs, path::PathBuf, process::Command, time::Duration};

use halocline::model::Submit;
use halocline_core::{DType, ErrorKind};
use halocline_reference::Array;

use crate::{
    cases::Cases,
    jobs::{Stored, cumsum, smooth},
    lab::{Folder, Lab, eventually},
};

struct SmallDisk(PathBuf);

impl SmallDisk {
    fn mount(path: PathBuf) -> Self {
        Self::mount_with(path, "size=48m")
    }

    fn mount_with(path: PathBuf, options: &str) -> Self {
        fs::create_dir_all(&path).unwrap();
        let mut mount = Command::new("mount");
        let output = mount.args(["-t", "tmpfs", "-o", options, "tmpfs"]).arg(&path).output();
        let output = output.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Self(path)
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        Command::new("umount").arg("-l").arg(&self.0).status().ok();
    }
}

/// The disks come second, so that they are unmounted before their folder is removed.
async fn start() -> (Lab, Vec<SmallDisk>) {
    let folder = Folder::new().await;
    let disks = (0..5).map(|node| SmallDisk::mount(folder.path().join(format!("node{node}"))));
    let disks = disks.collect();
    (folder.start("--nodes 5 --brick-bytes 256KiB --no-compress").await, disks)
}

fn sea(seed: u64) -> Array {
    Cases::new(seed).sea(DType::Float64, [256, 64, 64], [8, 8, 8])
}

#[tokio::test]
async fn a_job_that_was_admitted_and_fills_the_disks_fails_and_can_be_resumed() {
    let (lab, disks) = start().await;
    let sea = lab.put("sea", sea(0)).await;
    // The other two have room for the job's estimate, and cannot hold three copies.
    let ballast = Vec::from_iter(disks[..3].iter().map(|disk| disk.0.join("ballast")));
    for (disk, path) in disks.iter().zip(&ballast) {
        let space = rustix::fs::statvfs(&disk.0).unwrap();
        fs::write(path, vec![1; (space.f_bavail * space.f_frsize) as usize - (2 << 20)]).unwrap();
    }
    let failed = lab.run(&sea.request(&cumsum(), "heat")).await;
    assert_eq!(failed.error.map(|error| error.kind), Some(ErrorKind::Full));
    assert!(!failed.unfinished.is_empty());
    assert_eq!(lab.current("heat").await.unwrap_err().kind, ErrorKind::NotFound);
    lab.check(&sea).await;
    lab.check_copies(&sea).await;

    ballast.iter().for_each(|path| fs::remove_file(path).unwrap());
    let again = lab.client.resubmit(failed.id, Duration::ZERO).await.unwrap();
    let heat = Stored::new(lab.end(again).await, sea.cells.apply(&cumsum()).unwrap());
    lab.check(&heat).await;
    lab.check_copies(&heat).await;
}

#[tokio::test]
async fn a_full_cluster_refuses_writes_and_can_still_be_emptied() {
    let (lab, _disks) = start().await;
    let mut arrays = Vec::new();
    let refusal = loop {
        let count = arrays.len();
        assert!(count <= 10, "the disks cannot hold three copies of so much");
        match lab.try_put(&format!("sea{count}"), sea(count as u64)).await {
            Ok((stored, _)) => arrays.push(stored),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(refusal.kind, ErrorKind::Full, "{refusal}");

    // The refused upload's space may be free again, but two outputs do not fit in it.
    // A job is refused if the leader has heard how full the disks are, and fails if it has not.
    let outcome = async |request: &Submit| match lab.client.submit(request, Duration::ZERO).await {
        Ok(job) => lab.end(job).await.error.map(|error| error.kind),
        Err(refusal) => Some(refusal.kind),
    };
    let mut request = arrays[0].request(&cumsum(), "heat");
    let mut error = outcome(&request).await;
    if error.is_none() {
        request = arrays[0].request(&smooth(1), "soft");
        error = outcome(&request).await;
    }
    assert_eq!(error, Some(ErrorKind::Full));
    for name in [request.output.unwrap(), format!("sea{}", arrays.len())] {
        assert_eq!(lab.current(&name).await.unwrap_err().kind, ErrorKind::NotFound);
    }
    for array in &arrays {
        lab.check(array).await;
        lab.check_copies(array).await;
    }

    let full = lab.stored_bytes();
    for array in &arrays[1..] {
        lab.client.remove(&array.info.name, true).await.unwrap();
    }
    eventually("there is room again", async || lab.stored_bytes() < full / 2).await;
    let room = async || lab.client.usage().await.unwrap().room_bytes;
    eventually("the leader knows", async || room().await > 2 * arrays[0].info.bytes).await;
    lab.check_copies(&lab.compute(&arrays[0], &smooth(2), "soft").await).await;
}

#[tokio::test]
async fn a_disk_with_no_inodes_left_counts_as_full_and_is_named() {
    let folder = Folder::new().await;
    let disk = SmallDisk::mount_with(folder.path().join("node0"), "size=48m,nr_inodes=100");
    let lab = folder.start("--nodes 1 --copies 1").await;
    let spare = rustix::fs::statvfs(&disk.0).unwrap().f_favail - 8;
    (0..spare).for_each(|name| fs::write(disk.0.join(format!(".{name}")), "").unwrap());
    let is_named = async || lab.command("status").await.unwrap().contains("too few inodes");
    eventually("the status names the cause", is_named).await;
    assert_eq!(lab.client.usage().await.unwrap().room_bytes, 0);
    drop(disk);
}

#[tokio::test]
async fn a_local_cluster_starts_again_on_a_full_disk() {
    for flags in ["--nodes 5", "--nodes 1 --copies 1"] {
        let folder = Folder::new().await;
        let disk = SmallDisk::mount(folder.path().into());
        let mut lab = folder.start(flags).await;
        lab.put("sea", Cases::new(0).sea(DType::Float64, [8, 8, 8], [8, 8, 8])).await;
        lab.kill(&Vec::from_iter(0..lab.size())).await;
        fs::write(disk.0.join("ballast"), vec![1; 48 << 20]).unwrap_err();
        lab.up("").await;
        lab.client.remove("sea", true).await.unwrap();
        let path = disk.0.clone();
        drop((lab, disk));
        fs::remove_dir(path).unwrap();
    }
}
