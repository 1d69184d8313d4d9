//! Encoded tiles, which clients may send too, and the files that hold them.

use std::sync::LazyLock;

use fastrand::Rng;
use halocline_core::{
    BrickId, DType, Digest, JobId, Layout, Packing, Schema, ShardId, StageId, Tiling,
};
use halocline_kernels::tile;
use halocline_platform::{
    Access, Account, Disk, Share,
    sim::{Machine, Net},
};
use halocline_store::{Buffer, Draft, Entry, Key, Manifest, Store, Totals};

use crate::simulate;

const SHARD: ShardId = ShardId { stage: StageId { job: JobId(1), index: 0 }, index: 0 };
const FOLDER: &str = "shards/1.0.0";
/// A stamp, the index's length, and its hash.
const FOOTER_BYTES: usize = 8 + 4 + 16;

/// The first four bytes choose a type and a shape, and the rest are the encoding.
pub fn tile(bytes: &[u8]) -> bool {
    let Some((&head, encoded)) = bytes.split_first_chunk() else { return false };
    let (dtype, shape) = tile_kind(head);
    let mut cells = vec![0; shape.iter().product::<u64>() as usize * dtype.size()];
    let packings = tile::packings(encoded);
    if tile::decode(dtype, &shape, encoded, &mut cells).is_err() {
        return false;
    }
    // A job stores its output with its source's packings, so those must be harmless too.
    let (again, mut decoded) = (encode(dtype, &shape, &cells, &packings), vec![0; cells.len()]);
    tile::decode(dtype, &shape, &again, &mut decoded).expect("it has just been encoded");
    assert!(decoded == cells, "cells changed in their encoding");
    true
}

fn tile_kind([dtype, a, b, c]: [u8; 4]) -> (DType, [u64; 3]) {
    (
        DType::ALL[usize::from(dtype) % DType::ALL.len()],
        [a % 16, b % 8, c].map(|n| u64::from(n) + 1),
    )
}

pub fn encode(dtype: DType, shape: &[u64], cells: &[u8], packings: &[Packing]) -> Vec<u8> {
    let mut encoded = vec![0; tile::bound(cells.len())];
    let len = tile::encode_with(dtype, shape, cells, true, packings, &mut encoded);
    encoded[..len].into()
}

pub fn tile_seeds(rng: &mut Rng) -> Vec<Vec<u8>> {
    let seed = |number: u8| {
        let head = [number, rng.u8(..), rng.u8(..), rng.u8(..70)];
        let ((dtype, shape), noise, gaps) = (tile_kind(head), rng.u64(1..40), rng.u8(..4));
        let cell = |at: u64| {
            let code = at % shape[2] * 3 + rng.u64(..noise);
            let value = if rng.u8(1..8) <= gaps { f64::NAN } else { code as f64 * 0.01 + 20.0 };
            match dtype {
                DType::Float32 => (value as f32).to_le_bytes().to_vec(),
                DType::Float64 => value.to_le_bytes().to_vec(),
                _ => code.to_le_bytes()[..dtype.size()].to_vec(),
            }
        };
        let cells: Vec<_> = (0..shape.iter().product()).flat_map(cell).collect();
        let packings = [Packing::new(0.01, 20.0)];
        [&head[..], &encode(dtype, &shape, &cells, &packings[..rng.usize(..2)])].concat()
    };
    (0..110).map(seed).collect()
}

fn account() -> Account {
    Account::new(Share::outside_jobs(0))
}

fn tiling() -> Tiling {
    let schema = Schema::new(vec!["x".into()], DType::UInt8, &[140_000], vec![140_000]);
    let schema = schema.expect("it is within the limits");
    Layout::choose(&schema, 64 << 20, 1).tiling(&schema.region)
}

fn cells(position: &[u64]) -> Vec<u8> {
    (0..tiling().tile(position).cells()).map(|at| (at / 1000 * position[0]) as u8).collect()
}

pub fn read(disk: &dyn Disk, path: &str) -> Vec<u8> {
    let file = disk.open(path, Access::Read).expect("the file was listed");
    let mut bytes = vec![0; file.size().expect("it is open") as usize];
    file.read_at(&mut bytes, 0).map(|()| bytes).expect("it is that long")
}

pub fn write(disk: &dyn Disk, path: &str, bytes: &[u8]) {
    for (end, _) in path.match_indices('/') {
        disk.create_dir(&path[..end]).expect("the disk has no faults");
    }
    let file = disk.open(path, Access::Write).expect("the disk has no faults");
    file.write_at(bytes, 0).expect("the disk has no faults");
}

/// A new machine's store, with these files in it.
fn with_files<T>(files: &[(&str, &[u8])], work: impl AsyncFnOnce(Store, &Machine) -> T) -> T {
    simulate(async {
        let machine = Machine::new(&Net::new(0), "a:1");
        let platform = machine.boot();
        files.iter().for_each(|(path, bytes)| write(&*platform.disk, path, bytes));
        work(Store::open(platform, true, |_| {}).expect("the disk has no faults"), &machine).await
    })
}

/// Paths and contents.
pub type Files = Vec<(String, Vec<u8>)>;

/// A shard of one brick, which its manifest lists twice, and a file of totals.
static SOUND: LazyLock<(Entry, Files)> = LazyLock::new(|| {
    let build = async |store: Store, machine: &Machine| {
        let mut draft = Draft::new(&store, SHARD, DType::UInt8, tiling(), &account()).await?;
        for at in tiling().positions().points() {
            draft
                .pack(move |packer| {
                    packer.add(&at, &cells(&at));
                    Ok(())
                })
                .await?;
        }
        let entry = draft.finish(Key::default(), Vec::new(), ()).await?.0;
        store
            .seal(SHARD, &Manifest([0, 1].map(|n| (BrickId(n), entry)).into()), &account())
            .await?;
        let disk = machine.drive().mount();
        let totals = Totals::open(disk.clone())?;
        (1..3).try_for_each(|n| totals.put(JobId(1), Digest([n; 16]), &[n; 9], &account()))?;
        let files = machine.drive().files().into_iter();
        halocline_core::Result::<_>::Ok((
            entry,
            files.map(|(path, _)| (path.clone(), read(&*disk, &path))).collect(),
        ))
    };
    with_files(&[], build).expect("the disk has no faults")
});

/// A brick's file. It is tried as it is, and with the hash that its index would need.
pub fn brick(bytes: &[u8]) -> bool {
    let mut rehashed = bytes.to_vec();
    if let Some((rest, footer)) = rehashed.split_last_chunk_mut::<FOOTER_BYTES>() {
        let len = u32::from_le_bytes([footer[8], footer[9], footer[10], footer[11]]);
        footer[12..]
            .copy_from_slice(&Digest::of(&rest[rest.len().saturating_sub(len as usize)..]).0);
    }
    let (entry, (path, _)) = (SOUND.0, &SOUND.1[0]);
    let read_all = async |store: Store, _: &Machine| {
        let Ok(mut brick) = store.brick(SHARD, entry, &account()) else { return false };
        brick.read_ahead(tiling().positions().points());
        tiling().positions().points().all(|position| {
            let mut buffer = Buffer::default();
            let is_read = brick.read_tile(&position, &mut buffer).is_ok();
            assert!(!is_read || *buffer == cells(&position), "damage was taken for cells");
            is_read
        })
    };
    with_files(&[(path, bytes)], read_all) | with_files(&[(path, &rehashed)], read_all)
}

pub fn brick_seeds(_: &mut Rng) -> Vec<Vec<u8>> {
    vec![SOUND.1[0].1.clone()]
}

/// The bytes as a manifest under their own hash, as a file of totals, and as a brick's name.
pub fn manifest(bytes: &[u8]) -> bool {
    let hash = Digest::of(bytes);
    let name = String::from_utf8_lossy(bytes).replace('/', "");
    let [manifest, brick] = [format!("{FOLDER}/page-{hash}"), format!("{FOLDER}/0{name}")];
    with_files(&[(&manifest, bytes), ("totals/1", bytes), (&brick, &[])], async |store, machine| {
        let total = Totals::open(machine.drive().mount())
            .ok()
            .and_then(|it| it.get(JobId(1), Digest([2; 16])));
        assert!(
            total.as_ref().is_none_or(|total| *total == [2; 9]),
            "damage was taken for a total"
        );
        store.manifest(SHARD, hash).is_ok() || total.is_some()
    })
}

pub fn manifest_seeds(_: &mut Rng) -> Vec<Vec<u8>> {
    let name = SOUND.1[0].0[FOLDER.len() + 1..].into();
    SOUND.1[1..].iter().map(|(_, bytes)| bytes.clone()).chain([name]).collect()
}
