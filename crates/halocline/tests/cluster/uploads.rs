//! Faults that land in the middle of an upload.

use std::{cell::Cell, fs};

use halocline_core::ErrorKind;
use rustix::process::Signal;

use crate::{
    jobs::{SMALL_BRICKS, Stored, sea},
    lab::{Lab, eventually},
};

async fn start() -> Lab {
    Lab::start(&format!("--nodes 7 {SMALL_BRICKS}")).await
}

/// Uploads an array, and strikes two of its replicas once this many of its 32 parts are in.
async fn upload_through(lab: &Lab, after_parts: u32, fault: impl Fn(usize)) -> Stored {
    let upload = lab.start_upload("sea", &sea(1)).await.unwrap();
    let victims: Vec<_> =
        upload.parts[31].keepers[..2].iter().map(|url| lab.node_at(url)).collect();
    let sent = Cell::new(0);
    let count = |_: &_| {
        sent.set(sent.get() + 1);
        if sent.get() == after_parts {
            victims.iter().for_each(|&node| fault(node));
        }
    };
    let stored = lab.send(upload, sea(1), count).await.unwrap();
    assert_eq!(sent.get(), 32);
    lab.check(&stored).await;
    stored
}

#[tokio::test]
async fn an_upload_outlives_two_replicas_at_its_start_or_its_end() {
    for (after_parts, signal) in [(1, Signal::KILL), (32, Signal::KILL), (1, Signal::STOP)] {
        let lab = start().await;
        let stored = upload_through(&lab, after_parts, |node| lab.signal(node, signal)).await;
        assert!(stored.count("stand_ins") > 0);
        lab.check_copies(&stored).await;
    }
}

#[tokio::test]
async fn parts_that_two_replicas_lose_before_the_commit_are_copied_again() {
    let lab = start().await;
    let lose_parts = |node| {
        let files = lab.files(node);
        assert!(!files.is_empty());
        files.iter().for_each(|file| fs::remove_file(file).unwrap());
    };
    lab.check_copies(&upload_through(&lab, 32, lose_parts).await).await;
}

#[tokio::test]
async fn half_an_upload_cannot_commit_and_leaves_nothing() {
    let lab = start().await;
    let mut upload = lab.start_upload("sea", &sea(1)).await.unwrap();
    let id = upload.job.id;
    upload.parts.truncate(16);
    assert_eq!(lab.send(upload, sea(1), |_| {}).await.err().unwrap().kind, ErrorKind::Invalid);
    assert!(lab.stored_bytes() > 0);
    lab.client.cancel(id).await.unwrap();
    assert_eq!(lab.current("sea").await.unwrap_err().kind, ErrorKind::NotFound);
    eventually("its parts are freed", async || lab.stored_bytes() == 0).await;
}
