//! What the store promises, on a disk that can lose power and flip bits.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use halocline_core::{
    BrickId, Counter, DType, Digest, ErrorKind, JobId, Layout, Result, Schema, ShardId, StageId,
    Tiling,
};
use halocline_platform::{
    Access, Account, Arbiter, Disk, File, Share, Space, Stat,
    sim::{DiskFaults, Drive, Machine, Net},
};
use halocline_store::{Brick, Buffer, Draft, Entry, Inheritance, Key, Manifest, Store, Totals};

#[path = "store/several_disks.rs"]
mod several_disks;

const KEY: Digest = Digest([7; 16]);

fn account() -> Account {
    Account::new(Share::outside_jobs(0))
}

fn shard(job: u64) -> ShardId {
    StageId { job: JobId(job), index: 0 }.shard(3)
}

fn tiling(rows: u64) -> Tiling {
    let schema =
        Schema::new(vec!["y".into(), "x".into()], DType::UInt8, &[rows, 1001], vec![rows, 1001])
            .unwrap();
    Layout::choose(&schema, 64 << 20, 1).tiling(&schema.region)
}

fn cells(tiling: &Tiling, position: &[u64]) -> Vec<u8> {
    let salt = tiling.positions().place(position);
    (0..tiling.tile(position).cells())
        .map(|i| ((i + salt).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
        .collect()
}

async fn write(store: &Store, shard: ShardId, tiling: &Tiling) -> Entry {
    let mut draft =
        Draft::new(store, shard, DType::UInt8, tiling.clone(), &account()).await.unwrap();
    for position in tiling.positions().points() {
        let cells = cells(tiling, &position);
        let add = draft.pack(move |packer| {
            packer.add(&position, &cells);
            Ok(())
        });
        add.await.unwrap();
    }
    draft
        .finish(Key { cache_key: KEY, lineage_key: 1, brick: BrickId(5) }, Vec::new(), ())
        .await
        .unwrap()
        .0
}

/// Whether every tile reads back as it was written.
fn read(store: &Store, shard: ShardId, entry: Entry, tiling: &Tiling) -> Result<bool> {
    let (mut brick, mut buffer) = (store.brick(shard, entry, &account())?, Buffer::default());
    for position in tiling.positions().points() {
        brick.read_tile(&position, &mut buffer)?;
        if *buffer != cells(tiling, &position) {
            return Ok(false);
        }
    }
    Ok(true)
}

#[tokio::test]
async fn a_sealed_shard_survives_a_power_cut_and_a_draft_does_not() {
    for seed in 0..8 {
        let (machine, tiling) = (Machine::new(&Net::new(seed), "a:1"), tiling(5000));
        let store = Store::open(machine.boot(), true, |_| {}).unwrap();
        let entry = write(&store, shard(1), &tiling).await;
        let manifest = Manifest([(BrickId(0), entry)].into());
        store.seal(shard(1), &manifest, &account()).await.unwrap();
        let draft =
            Draft::new(&store, shard(1), DType::UInt8, tiling.clone(), &account()).await.unwrap();
        machine.power_cut();
        drop(draft);

        let store = Store::open(machine.boot(), true, |_| {}).unwrap();
        assert_eq!(store.manifest(shard(1), manifest.hash()).unwrap(), manifest);
        assert_eq!(store.find(KEY), Some((entry, shard(1))));
        assert!(read(&store, shard(1), entry, &tiling).unwrap());
        assert_eq!(machine.drive().files().len(), 2);
    }
}

#[tokio::test]
async fn a_manifest_of_one_brick_needs_no_file() {
    for seed in 0..8 {
        let machine = Machine::new(&Net::new(seed), "a:1");
        let store = Store::open(machine.boot(), true, |_| {}).unwrap();
        let manifest = Manifest([(BrickId(5), write(&store, shard(1), &tiling(10)).await)].into());
        write(&store, shard(1), &tiling(20)).await;
        store.seal(shard(1), &manifest, &account()).await.unwrap();
        machine.power_cut();

        let store = Store::open(machine.boot(), true, |_| {}).unwrap();
        assert_eq!(machine.drive().files().len(), 2, "the brick and a stray one");
        assert_eq!(store.manifest(shard(1), manifest.hash()).unwrap(), manifest);
        assert!(store.manifest(shard(1), KEY).is_err());
    }
}

#[tokio::test]
async fn a_reused_brick_outlives_the_shard_that_made_it() {
    let (machine, tiling) = (Machine::new(&Net::new(0), "a:1"), tiling(100));
    let store = Store::open(machine.boot(), true, |_| {}).unwrap();
    let entry = write(&store, shard(1), &tiling).await;
    store.link(&store.brick(shard(1), entry, &account()).unwrap(), shard(2), entry).unwrap();
    store.remove(shard(1), account().share, || false).await.unwrap();
    assert_eq!(store.find(KEY), Some((entry, shard(2))));
    assert!(read(&store, shard(2), entry, &tiling).unwrap());
    store.remove(shard(2), account().share, || false).await.unwrap();
    assert_eq!((store.find(KEY), machine.drive().files()), (None, vec![]));
}

#[tokio::test]
async fn a_brick_that_shares_tiles_is_whole_without_the_shards_before_it() {
    let (machine, tiling) = (Machine::new(&Net::new(0), "a:1"), tiling(2000));
    let store = Store::open(machine.boot(), true, |_| {}).unwrap();
    let entry = write(&store, shard(0), &tiling).await;
    let (whole, changes) = (machine.drive().files()[0].1, tiling.positions().cells());
    let writer = account();
    for (job, changed) in (1..).zip(tiling.positions().points()) {
        assert_eq!(store.latest_in(1), Some((entry, shard(job - 1))));
        let brick = store.brick(shard(job - 1), entry, &account()).unwrap();
        let tiles = tiling.positions().points().filter(|other| *other != changed).collect();
        let mut draft =
            Draft::new(&store, shard(job), DType::UInt8, tiling.clone(), &writer).await.unwrap();
        draft.inherit(Inheritance { brick, tiles }).await.unwrap();
        let cells = cells(&tiling, &changed);
        let add = draft.pack(move |packer| {
            packer.add(&changed, &cells);
            Ok(())
        });
        add.await.unwrap();
        assert_eq!(draft.finish(entry.key, Vec::new(), ()).await.unwrap().0, entry);
        store.remove(shard(job - 1), account().share, || false).await.unwrap();
        assert!(read(&store, shard(job), entry, &tiling).unwrap());
        assert!(machine.drive().files().len() as u32 <= changes.ilog2() + 1);
    }
    assert!(writer.count(Counter::BytesWritten) < whole * u64::from(changes.ilog2()));

    store.link(&store.brick(shard(changes), entry, &writer).unwrap(), shard(99), entry).unwrap();
    store.seal(shard(99), &Manifest([(BrickId(0), entry)].into()), &writer).await.unwrap();
    store.remove(shard(changes), account().share, || false).await.unwrap();
    machine.power_cut();
    let store = Store::open(machine.boot(), true, |_| {}).unwrap();
    assert!(read(&store, shard(99), entry, &tiling).unwrap());
}

#[tokio::test]
async fn no_flipped_bit_gives_wrong_cells() {
    let (machine, tiling) = (Machine::new(&Net::new(0), "a:1"), tiling(4));
    let alarms = Arc::new(AtomicU32::new(0));
    let heard = alarms.clone();
    let store =
        Store::open(machine.boot(), false, move |_| _ = heard.fetch_add(1, Ordering::Relaxed))
            .unwrap();
    let entry = write(&store, shard(1), &tiling).await;
    let (path, size) = machine.drive().files().remove(0);
    let mut refused = 0;
    for offset in 0..size {
        machine.drive().flip_bit(&path, offset).unwrap();
        match read(&store, shard(1), entry, &tiling) {
            Ok(is_right) => assert!(is_right, "byte {offset}"),
            Err(_) => refused += 1,
        }
        machine.drive().flip_bit(&path, offset).unwrap();
    }
    assert!(refused > 4 * 1001, "only the padding may go unnoticed");
    assert_eq!(alarms.load(Ordering::Relaxed), refused);
    assert_eq!(store.find(KEY), None, "a damaged brick is not offered for reuse");
}

/// Makes a brick in a new shard that has all but the last tile of an earlier one.
async fn inherit(store: &Store, from: ShardId, to: ShardId, entry: Entry, tiling: &Tiling) {
    let mut tiles: Vec<_> = tiling.positions().points().collect();
    let (last, brick) = (tiles.pop().unwrap(), store.brick(from, entry, &account()).unwrap());
    let mut draft = Draft::new(store, to, DType::UInt8, tiling.clone(), &account()).await.unwrap();
    draft.inherit(Inheritance { brick, tiles }).await.unwrap();
    let cells = cells(tiling, &last);
    let add = draft.pack(move |packer| {
        packer.add(&last, &cells);
        Ok(())
    });
    add.await.unwrap();
    draft.finish(entry.key, Vec::new(), ()).await.unwrap();
}

#[tokio::test]
async fn the_scrub_s_checks_find_all_rot_in_a_record_of_shared_tiles() {
    let mut missed_by_own_tiles = 0;
    for from_end in (1..2048).step_by(64) {
        let (machine, tiling) = (Machine::new(&Net::new(0), "a:1"), tiling(2000));
        let store = Store::open(machine.boot(), false, |_| {}).unwrap();
        let entry = write(&store, shard(1), &tiling).await;
        inherit(&store, shard(1), shard(2), entry, &tiling).await;
        let (path, size) = machine.drive().files().into_iter().min_by_key(|file| file.1).unwrap();
        machine.drive().flip_bit(&path, size - from_end).unwrap();
        let open = || store.brick(shard(2), entry, &account());
        let is_sound = async |tiles: fn(&Brick) -> Vec<Vec<u64>>| {
            let Ok(brick) = open() else { return false };
            let tiles = tiles(&brick);
            store.check_tiles(brick, tiles).await.is_ok()
        };
        let own = is_sound(Brick::own_tiles).await;
        let shared = open().and_then(|mut brick| brick.check_shared_forms()).is_ok();
        let all = is_sound(Brick::tiles).await;
        assert_eq!(own && shared, all, "{from_end} bytes from the end");
        missed_by_own_tiles += u32::from(own && !all);
    }
    assert!(missed_by_own_tiles > 0);
}

#[tokio::test]
async fn damage_holds_under_every_name_of_a_file_and_after_a_power_cut() {
    let (machine, tiling) = (Machine::new(&Net::new(0), "a:1"), tiling(2000));
    let store = Store::open(machine.boot(), false, |_| {}).unwrap();
    let entry = write(&store, shard(1), &tiling).await;
    let (path, size) = machine.drive().files().remove(0);
    store.link(&store.brick(shard(1), entry, &account()).unwrap(), shard(2), entry).unwrap();
    inherit(&store, shard(1), shard(3), entry, &tiling).await;
    for job in 1..=3 {
        store.sync_names(shard(job), &account()).await.unwrap();
    }
    assert_eq!((machine.drive().files().len(), store.survey().unwrap().len()), (4, 2));

    // The last tile, which the third shard does not use.
    machine.drive().flip_bit(&path, size - 10_000).unwrap();
    assert!(read(&store, shard(1), entry, &tiling).is_err());
    let other_name = store.brick(shard(2), entry, &account()).unwrap();
    assert!(store.link(&other_name, shard(4), entry).is_err());
    store.spread_damage().unwrap();
    assert_eq!(store.find(KEY), None);

    store.remove(shard(1), account().share, || false).await.unwrap();
    machine.power_cut();
    let store = Store::open(machine.boot(), false, |_| {}).unwrap();
    assert_eq!(store.find(KEY), None);
    inherit(&store, shard(3), shard(5), entry, &tiling).await;
    assert_eq!(store.find(KEY), Some((entry, shard(5))), "its good tiles are copied, not shared");
    assert!(read(&store, shard(5), entry, &tiling).unwrap());
}

#[tokio::test]
async fn a_link_replaces_a_damaged_layer_of_the_same_name() {
    let (machine, tiling) = (Machine::new(&Net::new(0), "a:1"), tiling(2000));
    let store = Store::open(machine.boot(), false, |_| {}).unwrap();
    let entry = write(&store, shard(1), &tiling).await;
    let (path, _) = machine.drive().files().remove(0);
    write(&store, shard(2), &tiling).await;
    inherit(&store, shard(1), shard(3), entry, &tiling).await;
    inherit(&store, shard(2), shard(4), entry, &tiling).await;
    machine.drive().flip_bit(&path, 100).unwrap();
    assert!(read(&store, shard(3), entry, &tiling).is_err());
    store.link(&store.brick(shard(4), entry, &account()).unwrap(), shard(3), entry).unwrap();
    assert!(read(&store, shard(3), entry, &tiling).unwrap());
}

#[tokio::test]
async fn totals_are_found_after_a_restart_and_a_damaged_one_is_a_miss() {
    let machine = Machine::new(&Net::new(0), "a:1");
    let totals = Totals::open(machine.boot().disk).unwrap();
    for n in 1..=3 {
        totals.put(JobId(9), Digest([n; 16]), &[n; 100], &account()).unwrap();
    }
    machine.crash();
    let (path, size) = machine.drive().files().remove(0);
    machine.drive().flip_bit(&path, size - 1).unwrap();

    let totals = Totals::open(machine.boot().disk).unwrap();
    let found = [1, 2, 3].map(|n| totals.get(JobId(9), Digest([n; 16])));
    assert_eq!(found, [Some(vec![1; 100]), Some(vec![2; 100]), None]);
    totals.retain(&<_>::default(), |_| false);
    assert_eq!((totals.get(JobId(9), Digest([1; 16])), machine.drive().files()), (None, vec![]));
}

/// A disk on which every file has as many names as it may.
struct Unlinkable(Arc<dyn Disk>);

macro_rules! pass_on {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $type),*) -> io::Result<$result> {
            self.0.$name($($argument),*)
        })*
    };
}

impl Disk for Unlinkable {
    fn link(&self, _: &str, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::TooManyLinks.into())
    }

    pass_on! {
        open(path: &str, access: Access) -> Arc<dyn File>;
        create_dir(path: &str) -> ();
        list(path: &str) -> Vec<String>;
        stat(path: &str) -> Stat;
        rename(from: &str, to: &str) -> ();
        remove_file(path: &str) -> ();
        remove_dir(path: &str) -> ();
        sync_dir(path: &str) -> ();
        space() -> Space;
        device() -> u64;
    }
}

#[tokio::test]
async fn a_brick_at_the_limit_on_links_is_copied() {
    let mut platform = Machine::new(&Net::new(0), "n:1").boot();
    platform.disk = Arc::new(Unlinkable(platform.disk));
    let (store, tiling) = (Store::open(platform, true, |_| {}).unwrap(), tiling(3000));
    let entry = write(&store, shard(1), &tiling).await;
    let first = store.brick(shard(1), entry, &account()).unwrap();
    let (mut second, mut read) = (store.link(&first, shard(2), entry).unwrap(), Buffer::default());
    for position in tiling.positions().points() {
        second.read_tile(&position, &mut read).unwrap();
        assert!(read[..] == cells(&tiling, &position));
    }
}

#[tokio::test]
async fn a_brick_takes_over_no_tile_of_other_cells() {
    let store = Store::open(Machine::new(&Net::new(0), "n:1").boot(), true, |_| {}).unwrap();
    let entry = write(&store, shard(1), &tiling(40)).await;
    for other in [tiling(30), tiling(3000)] {
        let brick = store.brick(shard(1), entry, &account()).unwrap();
        let tiles = other.positions().points().collect();
        let mut draft =
            Draft::new(&store, shard(2), DType::UInt8, other, &account()).await.unwrap();
        let refusal = draft.inherit(Inheritance { brick, tiles }).await.unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::Internal);
    }
}
