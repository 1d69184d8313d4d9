//! Rims on a simulated disk.

use halocline_core::{DType, Layout, Region, Rim, RimSide, Schema, StageId, Tiling};
use halocline_kernels::tile;
use halocline_platform::{
    Share,
    sim::{Machine, Net},
};

use super::*;
use crate::{Draft, Entry, Inheritance, Key};

struct Bench {
    machine: Machine,
    store: Store,
    tiling: Tiling,
    rim: Rim,
    account: Account,
}

fn shard(job: u64) -> ShardId {
    StageId { job: JobId(job), index: 0 }.shard(0)
}

/// Cells that do not compress, and that differ with the job that wrote them.
fn cells(region: &Region, job: u64) -> Vec<u8> {
    region.points().map(|point| Digest::of_value(&(point, job)).0[0]).collect()
}

impl Bench {
    fn new() -> Self {
        let machine = Machine::new(&Net::new(1), "a:1");
        let dims = ["time", "x"].map(String::from).into();
        let schema = Schema::new(dims, DType::UInt8, &[2048, 5], vec![2048, 5]).unwrap();
        Self {
            store: Store::open(machine.boot(), true, |_| panic!("a rim raises no alarm")).unwrap(),
            tiling: Layout::choose(&schema, 1 << 20, 1).tiling(&schema.region),
            rim: Rim([false, true].map(|is_end| RimSide { axis: 1, is_end }).into()),
            account: Account::new(Share::outside_jobs(0)),
            machine,
        }
    }

    /// Writes all of a brick, or else only its last tile over an `earlier` one.
    async fn write(&self, job: u64, earlier: Option<Brick>, allowance: f64) -> (Entry, Brick) {
        let (Self { store, account, rim, .. }, tiling) = (self, self.tiling.clone());
        let draft = Draft::new(store, shard(job), DType::UInt8, tiling.clone(), account);
        let (mut draft, mut tiles) =
            (draft.await.unwrap(), Vec::from_iter(tiling.positions().points()));
        let cutter = RimCutter::new(store, rim.clone(), (DType::UInt8, tiling.clone()), true);
        draft.cut_rim(cutter, RimTerms { job: JobId(job), allowance });
        if let Some(brick) = earlier {
            let tiles = tiles.drain(..tiles.len() - 1).collect();
            draft.inherit(Inheritance { brick, tiles }).await.unwrap();
        }
        let packing = draft.pack(move |packer| {
            tiles.iter().for_each(|it| packer.add(it, &cells(&tiling.tile(it), job)));
            Ok(())
        });
        packing.await.unwrap();
        let entry = draft.finish(Key::default(), Vec::new(), ()).await.unwrap().0;
        (entry, store.brick(shard(job), entry, account).unwrap())
    }

    fn names(&self) -> Vec<SliceName> {
        let tiles = |&side| self.tiling.positions().points().map(move |tile| (side, tile));
        self.rim.0.iter().flat_map(tiles).collect()
    }

    /// How many slices have their cells, and how many their hashes.
    fn counts(&self, rim: &StoredRim) -> [usize; 2] {
        let names = self.names();
        let with_cells = names.iter().filter_map(|name| rim.stored_len(name)).count();
        [with_cells, names.iter().filter_map(|name| rim.hash(name)).count()]
    }
}

#[tokio::test]
async fn a_rim_follows_its_tiles_into_layers_and_links() {
    let bench = Bench::new();
    let Bench { store, tiling, account, .. } = &bench;
    let (_, first) = bench.write(1, None, f64::INFINITY).await;
    let (entry, second) = bench.write(2, Some(first), f64::INFINITY).await;
    let linked = store.link(&second, shard(3), entry).unwrap();
    for job in [1, 2] {
        store.remove(shard(job), account.share, || false).await.unwrap();
    }
    assert_eq!(store.survey().unwrap().len(), 2, "the scrub reads only the brick and its layer");

    let (rim, names) = (store.rim(shard(3), &linked, |_| true), bench.names());
    let slices = rim.stretch(store, &names, account.clone()).unwrap().read().unwrap();
    for (name @ (side, tile), encoded) in names.iter().zip(slices) {
        let region = side.of(&tiling.tile(tile));
        let expected = cells(&region, if region.0[0].end == 2048 { 2 } else { 1 });
        let mut found = vec![0; expected.len()];
        tile::decode(DType::UInt8, &region.shape(), &encoded, &mut found).unwrap();
        assert_eq!((rim.hash(name), found), (Some(tile::hash(&expected)), expected));
    }
    assert_eq!(bench.counts(&store.rim(shard(3), &linked, |job| job > JobId(1))), [2, 2]);
    rim.trim(store);
    assert_eq!(bench.counts(&store.rim(shard(3), &linked, |_| true)), [0, 64]);
}

#[tokio::test]
async fn a_rim_that_is_too_large_keeps_only_its_hashes_or_nothing() {
    let bench = Bench::new();
    for (job, allowance, counts) in [(1, 0.7, [64, 64]), (2, 0.4, [0, 64]), (3, 0.3, [0, 0])] {
        let (_, brick) = bench.write(job, None, allowance).await;
        assert_eq!(bench.counts(&bench.store.rim(shard(job), &brick, |_| true)), counts);
    }
}

#[tokio::test]
async fn rot_anywhere_in_a_list_loses_all_its_hashes() {
    let bench = Bench::new();
    let (_, brick) = bench.write(1, None, 0.4).await;
    let drive = bench.machine.drive();
    let (path, size) = drive.files().into_iter().find(|it| it.0.contains(RIM_PREFIX)).unwrap();
    let file = drive.mount().open(&path, Access::Write).unwrap();
    let sound = file::read_range(&*file, 0..size, &bench.account).unwrap();
    for offset in (0..size).filter(|offset| *offset < 64 || offset % 17 == 0) {
        file.write_at(&[sound[offset as usize] ^ 1], offset).unwrap();
        assert_eq!(bench.counts(&bench.store.rim(shard(1), &brick, |_| true)), [0, 0]);
        file.write_at(&sound, 0).unwrap();
    }
    assert_eq!(bench.counts(&bench.store.rim(shard(1), &brick, |_| true)), [0, 64]);
}
