use std::sync::Arc;

use bytes::Bytes;
use halocline_core::ErrorKind;
use halocline_platform::{
    Access,
    sim::{Drive, Machine as Computer, Net},
};
use openraft::{
    StorageError,
    testing::log::{StoreBuilder, Suite},
};

use super::{log::Log, log_file::LogFile, machine::Machine};
use crate::{
    FORMAT,
    files::FOLDER,
    format::Newest,
    raft::{Runtime, Types},
};

struct Fresh;

impl StoreBuilder<Types, Log, Machine, Computer> for Fresh {
    async fn build(&self) -> Result<(Computer, Log, Machine), StorageError<Types>> {
        let computer = Computer::new(&Net::new(1), "n:1");
        let platform = computer.boot();
        platform.disk.create_dir(FOLDER).unwrap();
        let (log, _) = Log::open(&platform, Arc::new(Newest)).await.unwrap();
        Ok((computer, log, Machine::open(&platform, Arc::new(Newest), true).await.unwrap()))
    }
}

#[tokio::test(start_paused = true)]
async fn storage_passes_the_suite_of_openraft() {
    Runtime::scope(1, Suite::test_all(Fresh)).await.unwrap();
}

fn drive(seed: u64) -> Drive {
    let drive = Drive::new(seed);
    let disk = drive.mount();
    disk.create_dir(FOLDER).and_then(|()| disk.sync_dir("")).unwrap();
    drive
}

#[test]
fn a_power_cut_at_any_step_keeps_what_was_synced_and_invents_nothing() {
    let records: Vec<Bytes> = (1..=8).map(|byte| vec![byte; 3000].into()).collect();
    for seed in 0..200 {
        let (drive, mut synced) = (drive(seed), 0);
        drive.unmount_after(seed % 50);
        if let Ok((mut file, _)) = LogFile::open(drive.mount(), FORMAT) {
            while synced < 8 && file.append(&records[synced..synced + 2]).is_ok() {
                synced += 2;
                if synced == 4 && file.compact(&records[..synced]).is_err() {
                    break;
                }
            }
        }
        drive.power_cut();
        let (_, found) = LogFile::open(drive.mount(), FORMAT).unwrap();
        assert!(found.len() >= synced && records.starts_with(&found), "seed {seed}");
    }
}

#[test]
fn an_unknown_format_is_refused_by_name() {
    let drive = drive(1);
    let disk = drive.mount();
    LogFile::open(disk.clone(), FORMAT).unwrap();
    disk.open("catalog/log", Access::Write).unwrap().write_at(&[9], 12).unwrap();
    let error = LogFile::open(disk, FORMAT).err().unwrap();
    assert_eq!(error.kind, ErrorKind::Corrupt);
    assert!(error.message.starts_with("catalog/log has format 9"), "{error}");
}
