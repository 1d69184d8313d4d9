//! One suite that the real and simulated disks must both pass, and the simulated one's faults.

use std::{collections::BTreeSet, io::ErrorKind, path::Path};

use halocline_core::Result;
use halocline_platform::{
    Access, Arbiter, DIRECT_ALIGN, Disk, Platform, real,
    sim::{DiskFaults, Drive, Machine, Net},
};

fn real_platform(dir: &Path) -> Result<Platform> {
    real::platform(
        &[dir.into()],
        1,
        Machine::new(&Net::new(0), "a:1").boot().network,
        Arbiter::NONE,
        |_| Ok(Ok(())),
    )
}

fn put(disk: &dyn Disk, path: &str, bytes: &[u8]) {
    disk.open(path, Access::Write).unwrap().write_at(bytes, 0).unwrap();
}

fn put_durably(disk: &dyn Disk, path: &str, bytes: &[u8]) {
    put(disk, path, bytes);
    disk.open(path, Access::Write).unwrap().sync().unwrap();
    disk.sync_dir("").unwrap();
}

fn get(disk: &dyn Disk, path: &str) -> Option<Vec<u8>> {
    let file = disk.open(path, Access::Read).ok()?;
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(&mut bytes, 0).unwrap();
    Some(bytes)
}

macro_rules! on_both_disks {
    ($($check:ident),*) => {$(
        mod $check {
            #[test]
            fn real() {
                let dir = tempfile::tempdir().unwrap();
                super::$check(&*super::real_platform(&dir.path().join("a/b")).unwrap().disk);
            }

            #[test]
            fn simulated() {
                super::$check(&*super::Drive::new(0).mount());
            }
        }
    )*};
}

on_both_disks!(contents, names, directories, direct_writes, streams);

fn contents(disk: &dyn Disk) {
    let file = disk.open("f", Access::Write).unwrap();
    file.write_at(b"cd", 2).unwrap();
    file.prefetch(0..4);
    assert_eq!(get(disk, "f").unwrap(), b"\0\0cd");
    assert_eq!(file.read_at(&mut [0; 3], 2).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    file.resize(3).unwrap();
    file.resize(5).unwrap();
    put(disk, "f", b"a");
    file.sync().unwrap();
    assert_eq!(get(disk, "f").unwrap(), b"a\0c\0\0");
    assert!(disk.open("f", Access::Read).unwrap().write_at(b"x", 0).is_err());
    assert!(disk.space().is_ok_and(|space| space.free > 0 && space.free <= space.total));
}

fn names(disk: &dyn Disk) {
    put(disk, "a", b"one");
    put(disk, "b", b"two");
    disk.link("a", "c").unwrap();
    assert_eq!(disk.link("a", "b").unwrap_err().kind(), ErrorKind::AlreadyExists);
    disk.rename("a", "c").unwrap();
    assert_eq!(disk.list("").unwrap(), ["a", "b", "c"]);
    put(disk, "c", b"O");
    let replaced = disk.open("b", Access::Read).unwrap();
    disk.rename("a", "b").unwrap();
    disk.remove_file("c").unwrap();
    assert_eq!(disk.list("").unwrap(), ["b"]);
    assert_eq!(get(disk, "b").unwrap(), b"One");
    let mut old = [0; 3];
    replaced.read_at(&mut old, 0).unwrap();
    assert_eq!(&old, b"two");
}

fn directories(disk: &dyn Disk) {
    for path in ["d", "d", "d/e"] {
        disk.create_dir(path).unwrap();
    }
    put(disk, "f", b"x");
    disk.rename("f", "d/e/f").unwrap();
    disk.sync_dir("d/e").unwrap();
    assert_eq!(disk.list("d/e").unwrap(), ["f"]);
    disk.remove_dir("d").unwrap();
    assert!(disk.list("").unwrap().is_empty());
    let missing = [
        disk.open("f", Access::Read).map(drop),
        disk.open("d/f", Access::Write).map(drop),
        disk.create_dir("d/e"),
        disk.list("d").map(drop),
        disk.rename("f", "g"),
        disk.link("f", "g"),
        disk.remove_file("f"),
        disk.remove_dir("d"),
        disk.sync_dir("d"),
    ];
    assert_eq!(missing.map(|outcome| outcome.unwrap_err().kind()), [ErrorKind::NotFound; 9]);
}

fn direct_writes(disk: &dyn Disk) {
    let buffer = vec![7; 2 * DIRECT_ALIGN];
    let block = &buffer[buffer.as_ptr().align_offset(DIRECT_ALIGN)..][..DIRECT_ALIGN];
    let file = disk.open("f", Access::Direct).unwrap();
    file.write_at(block, 0).unwrap();
    file.resize(10).unwrap();
    assert_eq!(get(disk, "f").unwrap(), [7; 10]);
}

fn streams(disk: &dyn Disk) {
    let bytes: Vec<u8> = (0..50_001u32).map(|i| (i % 251) as u8).collect();
    put(disk, "f", &bytes);
    let file = disk.open("f", Access::Uncached).unwrap();
    // Parts of blocks, a repeat, and the ragged end.
    for range in [9000..20_000, 7..4100, 5000..9000, 7..4100, 45_001..50_001, 4000..30_000] {
        let mut read = vec![0; range.len()];
        file.read_at(&mut read, range.start as u64).unwrap();
        assert_eq!(read, bytes[range]);
    }
    assert_eq!(file.read_at(&mut [0; 2000], 49_000).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert!(file.write_at(b"x", 0).is_err());
}

#[test]
fn a_folder_serves_one_node_at_a_time() {
    let dir = tempfile::tempdir().unwrap();
    let first = real_platform(dir.path()).unwrap();
    let refusal = real_platform(dir.path()).err().unwrap();
    assert!(refusal.message.contains(dir.path().to_str().unwrap()), "{refusal}");
    drop(first);
    real_platform(dir.path()).unwrap();
}

/// Every state in which a power cut after `work` leaves the file "f".
fn after_power_cuts(work: impl Fn(&Drive, &dyn Disk)) -> BTreeSet<Option<Vec<u8>>> {
    let cut = |seed| {
        let drive = Drive::new(seed);
        let disk = drive.mount();
        work(&drive, &*disk);
        drive.power_cut();
        assert!(disk.list("").is_err());
        get(&*drive.mount(), "f")
    };
    (0..200).map(cut).collect()
}

#[test]
fn a_power_cut_loses_or_tears_only_what_is_unsynced() {
    let torn = after_power_cuts(|_, disk| {
        put_durably(disk, "f", &[1; 1024]);
        put(disk, "f", &[2; 1024]);
    });
    let sectors = [[1, 1], [1, 2], [2, 1], [2, 2]];
    assert_eq!(torn, sectors.map(|[a, b]| Some([[a; 512], [b; 512]].concat())).into());

    let unnamed = after_power_cuts(|_, disk| {
        put(disk, "f", b"x");
        disk.open("f", Access::Write).unwrap().sync().unwrap();
    });
    assert_eq!(unnamed, [None, Some(b"x".to_vec())].into());

    let renamed = after_power_cuts(|_, disk| {
        put_durably(disk, "f", b"old");
        put_durably(disk, "g", b"new");
        disk.rename("g", "f").unwrap();
    });
    assert_eq!(renamed, [Some(b"old".to_vec()), Some(b"new".to_vec())].into());
}

#[test]
fn a_later_sync_does_not_save_what_a_failed_one_lost() {
    let states = after_power_cuts(|drive, disk| {
        put_durably(disk, "f", b"old");
        put(disk, "f", b"new");
        let file = disk.open("f", Access::Write).unwrap();
        drive.set_faults(DiskFaults { sync: 1.0, ..DiskFaults::default() });
        assert!(file.sync().is_err());
        drive.set_faults(DiskFaults::default());
        file.sync().unwrap();
        assert_eq!(get(disk, "f").unwrap(), b"new");
    });
    assert_eq!(states, [Some(b"old".to_vec())].into());
}

#[test]
fn a_drive_fills_rots_rolls_back_and_insists_on_alignment() {
    let drive = Drive::new(0);
    let disk = drive.mount();
    put_durably(&*disk, "f", &[0; 8]);
    disk.link("f", "g").unwrap();
    let image = drive.snapshot();
    drive.set_faults(DiskFaults { capacity: Some(10), ..DiskFaults::default() });
    assert_eq!(disk.space().unwrap().free, 2);
    let write = |access| disk.open("h", access).unwrap().write_at(&[0; 3], 0).unwrap_err().kind();
    assert_eq!(write(Access::Write), ErrorKind::StorageFull);
    assert_eq!(write(Access::Direct), ErrorKind::InvalidInput);
    drive.flip_bit("f", 5).unwrap();
    assert_eq!(get(&*disk, "g").unwrap()[5].count_ones(), 1);
    drive.roll_back(image);
    assert_eq!(get(&*drive.mount(), "f").unwrap(), [0; 8]);
    drive.erase();
    assert!(drive.files().is_empty());
}

#[tokio::test]
async fn an_error_names_its_path_and_keeps_its_kind() {
    let dir = tempfile::tempdir().unwrap();
    let simulated = Machine::new(&Net::new(0), "a:1").boot();
    for disk in [real_platform(dir.path()).unwrap().disk, simulated.disk] {
        let missing = disk.list("shards/7.0.1").unwrap_err();
        assert_eq!(missing.kind(), ErrorKind::NotFound);
        assert!(missing.to_string().starts_with("cannot list shards/7.0.1: "), "{missing}");

        put(&*disk, "brick", b"abc");
        let short = disk.open("brick", Access::Read).unwrap().read_at(&mut [0; 4], 0).unwrap_err();
        let message = halocline_core::Error::from(short).message;
        assert!(
            message.starts_with("a stored file is cut short: cannot read brick: "),
            "{message}"
        );
    }
}

#[tokio::test]
async fn a_full_disk_is_joined_by_another() {
    let machine = Machine::new(&Net::new(0), "a:1").with_drives(2, Arbiter::NONE);
    let old = machine.drive().mount();
    old.create_dir("catalog").unwrap();
    put(&*old, "catalog/probe", &[0; DIRECT_ALIGN]);
    let capacity = Some(DIRECT_ALIGN as u64);
    machine.drive().set_faults(DiskFaults { capacity, ..DiskFaults::default() });
    let faults = machine.boot().disk.states().into_iter().map(|it| it.fault);
    assert_eq!(Vec::from_iter(faults), [None, None]);
}

#[tokio::test]
async fn a_file_goes_although_its_disk_failed_for_a_moment_as_it_was_removed() {
    for (drives, broken) in [(1, 0), (2, 0), (2, 1)] {
        let machine = Machine::new(&Net::new(0), "a:1").with_drives(drives, Arbiter::NONE);
        let Platform { disk, discards, .. } = machine.boot();
        let paths = Vec::from_iter((0..8).map(|lot| format!("spool/{lot}")));
        disk.create_dir("spool").unwrap();
        paths.iter().for_each(|path| put(&*disk, path, b"cells"));
        machine.drives()[broken].set_broken(true);
        paths.into_iter().for_each(|path| discards.remove(&*disk, path));
        machine.drives()[broken].set_broken(false);
        assert!(!disk.list("spool").unwrap().is_empty());
        discards.retry(&*disk);
        assert!(disk.list("spool").unwrap().is_empty(), "it has stayed");
    }
}
