//! A store on two disks, which fill, go away and return.

use super::*;

fn two_disks() -> (Machine, Store) {
    let machine = Machine::new(&Net::new(0), "a:1").with_drives(2, Arbiter::NONE);
    let store = Store::open(machine.boot(), false, |_| {}).unwrap();
    (machine, store)
}

fn stored(drive: &Drive) -> Vec<(String, u64)> {
    drive.files().into_iter().filter(|(path, _)| path.starts_with("shards/")).collect()
}

/// The drive that has shards, and the other.
fn used_and_unused(machine: &Machine) -> (&Drive, &Drive) {
    let [first, second] = machine.drives() else { unreachable!() };
    if stored(first).is_empty() { (second, first) } else { (first, second) }
}

fn used_bytes(drive: &Drive) -> u64 {
    let Space { total, free, .. } = drive.mount().space().unwrap();
    total - free
}

fn leave_free(drive: &Drive, bytes: u64) {
    let capacity = Some(used_bytes(drive) + bytes);
    drive.set_faults(DiskFaults { capacity, ..DiskFaults::default() });
}

fn set_away(store: &Store, drive: &Drive, is_away: bool) {
    drive.set_broken(is_away);
    (0..20).for_each(|turn| store.check_disk(turn % 2));
}

#[tokio::test]
async fn a_disk_that_returns_gives_each_brick_that_has_rotted_on_the_other() {
    let ((machine, store), tilings) = (two_disks(), [tiling(10), tiling(20)]);
    let write_both = async || {
        [write(&store, shard(1), &tilings[0]).await, write(&store, shard(1), &tilings[1]).await]
    };
    let entries = write_both().await;
    let (old, new) = used_and_unused(&machine);
    set_away(&store, old, true);
    write_both().await;
    for (brick, drive) in [old, new].into_iter().enumerate() {
        drive.flip_bit(&stored(drive)[brick].0, 100).unwrap();
    }
    set_away(&store, old, false);
    for _ in 0..2 {
        store.merge_strays(&account()).await.expect_err("it finds one brick's damage");
    }
    store.merge_strays(&account()).await.unwrap();
    assert_eq!(stored(old).len() + stored(new).len(), 2);

    machine.power_cut();
    let store = Store::open(machine.boot(), false, |_| {}).unwrap();
    for (entry, tiling) in entries.into_iter().zip(&tilings) {
        assert!(read(&store, shard(1), entry, tiling).unwrap());
    }
}

#[tokio::test]
async fn a_whole_shard_that_returns_takes_the_place_of_part_of_one_on_a_full_disk() {
    let (machine, store) = two_disks();
    write(&store, shard(1), &tiling(10)).await;
    let entry = write(&store, shard(1), &tiling(20)).await;
    let (old, new) = used_and_unused(&machine);
    set_away(&store, old, true);
    write(&store, shard(1), &tiling(10)).await;
    leave_free(new, 0);
    set_away(&store, old, false);
    store.merge_strays(&account()).await.unwrap();
    assert!(store.has(shard(1), entry) && read(&store, shard(1), entry, &tiling(20)).unwrap());
    assert_eq!(stored(new), []);
}

#[tokio::test]
async fn layers_that_return_are_not_copied_if_no_brick_needs_them() {
    let ((machine, store), tiling) = (two_disks(), tiling(2000));
    let entry = write(&store, shard(1), &tiling).await;
    store.keep_beside(shard(2), shard(1));
    inherit(&store, shard(1), shard(2), entry, &tiling).await;
    let (old, new) = used_and_unused(&machine);
    set_away(&store, old, true);
    write(&store, shard(2), &tiling).await;
    let repaired = stored(new);
    set_away(&store, old, false);
    store.merge_strays(&account()).await.unwrap();
    assert_eq!((stored(new), stored(old).len()), (repaired, 1));
}

#[tokio::test]
async fn a_version_shares_its_files_while_every_disk_is_short_of_space() {
    let (machine, store) = two_disks();
    let entry = write(&store, shard(1), &tiling(2000)).await;
    let (old, other) = used_and_unused(&machine);
    other.mount().open("filler", Access::Write).unwrap().resize(2_000_000).unwrap();
    leave_free(old, 80_000);
    leave_free(other, 100_000);
    store.link(&store.brick(shard(1), entry, &account()).unwrap(), shard(2), entry).unwrap();
    assert_eq!((stored(old).len(), stored(other).len()), (2, 0));
}

#[tokio::test]
async fn room_for_one_file_is_not_added_up_over_the_disks() {
    let (machine, _) = two_disks();
    let disk = machine.boot().disk;
    machine.drives().iter().for_each(|drive| leave_free(drive, 1000));
    for path in ["catalog", "spool", "shards/1.0.0"] {
        assert_eq!(disk.space_at(path).unwrap().free, 1000, "{path}");
    }
}
