//! Rows are made, stored and read back, and every pair of places is lost.

use std::collections::BTreeSet;

use halocline_core::{BrickId, DType, Digest, JobId, Region, Result, ShardId, StageId, Tiling};
use halocline_platform::{
    Account, Share,
    sim::{Machine, Net},
};

use super::{Attestation, Folder, Parity, RowIndex, Signatures, signature::Signature};
use crate::{Buffer, Contents, Draft, Entry, Inheritance, Key, Packer, Size, Store};

/// A member's brick, and its stored tiles by number.
struct Given {
    key: Key,
    contents: Contents,
    tiles: Vec<Vec<u8>>,
}

/// Tiles are 16 by 24, less at the edges, and their stored forms have any length.
fn brick(number: u64, shape: [u64; 2]) -> Given {
    brick_of(number, shape, |tile, _| tile)
}

/// Each tile's bytes follow from the `seed` of its number and its cells.
fn brick_of(number: u64, shape: [u64; 2], seed: fn(usize, u64) -> usize) -> Given {
    let tiling = Tiling::from_grid(Region::of_shape(&shape), vec![(0, 16), (0, 24)]).unwrap();
    let mut packer = Packer::detached(DType::UInt8, tiling.clone(), true);
    let encode = |(tile, position): (usize, Vec<u64>)| {
        let seed = seed(tile, tiling.tile(&position).cells());
        let draw = |at: u64| Digest::of_value(&(number, seed, at)).number() as u64;
        let len = draw(0) % (1 + tiling.tile(&position).cells());
        packer.add_trimmed(tile, &Vec::from_iter((0..len).map(|at| draw(at) as u8)));
        packer.take_latest().unwrap().1.to_vec()
    };
    let tiles = tiling.positions().points().enumerate().map(encode).collect();
    let key = Key { cache_key: Digest::of_value(&number), lineage_key: 7, brick: BrickId(number) };
    Given { key, contents: packer.contents().clone(), tiles }
}

fn bricks() -> Vec<Option<Given>> {
    let shapes = [[64, 48], [50, 30], [0, 0], [3, 5], [64, 48], [70, 50], [16, 24], [64, 47]];
    (0..).zip(shapes).map(|(at, shape)| (shape[0] > 0).then(|| brick(at, shape))).collect()
}

struct Row {
    entry: Entry,
    attestation: Attestation,
    signatures: Signatures,
    slots: Vec<Vec<u8>>,
    size: Size,
}

impl Row {
    fn index_slots(&self) -> usize {
        self.slots.len() - RowIndex::read(&self.slots.concat()).unwrap().unwrap().sums()
    }
}

fn new_store() -> Store {
    Store::open(Machine::new(&Net::new(1), "a:1").boot(), true, |_| {}).unwrap()
}

fn shard() -> ShardId {
    StageId { job: JobId(1), index: 0 }.shard(0)
}

fn folder(parity: Parity, bricks: &[Option<Given>]) -> Folder {
    let tilings = bricks.iter().map(|it| Some(it.as_ref()?.contents.tiling.clone()));
    Folder::new(parity, DType::UInt8, &Vec::from_iter(tilings))
}

/// Folds the tiles that are wanted, by place and number, in an order that the `seed` picks.
fn fold(
    folder: &mut Folder,
    bricks: &[Option<Given>],
    seed: u64,
    is_wanted: impl Fn(usize, usize) -> bool,
) {
    let given = || bricks.iter().enumerate().filter_map(|(place, it)| Some((place, it.as_ref()?)));
    let tiles = given().flat_map(|(at, it)| it.tiles.iter().enumerate().map(move |it| (at, it)));
    let mut tiles = Vec::from_iter(tiles.filter(|&(place, (number, _))| is_wanted(place, number)));
    tiles.sort_by_key(|(place, (number, _))| Digest::of_value(&(seed, place, number)));
    given().for_each(|(place, it)| folder.begin(place, it.key));
    tiles.into_iter().for_each(|(place, (number, tile))| folder.fold(place, number, tile));
    given().for_each(|(place, it)| _ = folder.end(place, it.contents.clone()));
}

/// Writes a folded row, and reads it back from the disk.
async fn write(
    store: &Store,
    mut folder: Folder,
    shared: Option<Inheritance>,
    computed: fn(&mut [u8]),
) -> Result<Row> {
    let (account, (dtype, tiling)) = (Account::new(Share::outside_jobs(0)), folder.form());
    let mut draft = Draft::new(store, shard(), dtype, tiling, &account).await?;
    if let Some(shared) = shared {
        draft.inherit(shared).await?;
    }
    let (key, mut more) = (folder.key(BrickId(2)).unwrap(), true);
    while more {
        (more, folder) = draft.pack(move |it| Ok((folder.advance(it, computed)?, folder))).await?;
    }
    let (attestation, signatures) = (folder.attestation().unwrap(), folder.signatures().clone());
    let (entry, size) = draft.finish(key, Vec::new(), ()).await?;
    let (mut brick, mut cells) = (store.brick(shard(), entry, &account)?, Buffer::default());
    let positions = brick.contents().tiling.positions().points();
    let slots = positions.map(|it| brick.read_tile(&it, &mut cells).map(|_| cells.to_vec()));
    Ok(Row { entry, attestation, signatures, slots: slots.collect::<Result<_>>()?, size })
}

async fn make(parity: Parity, seed: u64, computed: fn(&mut [u8])) -> Result<Row> {
    make_in(&new_store(), parity, &bricks(), seed, computed).await
}

async fn make_in(
    store: &Store,
    parity: Parity,
    bricks: &[Option<Given>],
    seed: u64,
    computed: fn(&mut [u8]),
) -> Result<Row> {
    let mut folder = folder(parity, bricks);
    fold(&mut folder, bricks, seed, |_, _| true);
    write(store, folder, None, computed).await
}

/// Makes the row of some bricks from that of `before`. None if the signatures are refused.
async fn revise(
    (store, parity): (&Store, Parity),
    (before, earlier): (&[Option<Given>], &Row),
    bricks: &[Option<Given>],
    computed: fn(&mut [u8]),
) -> Option<Result<Row>> {
    let tiles = |it: &Option<Given>| it.as_ref().map_or(Vec::new(), |it| it.tiles.clone());
    let same = |(before, now)| {
        let pairs = tiles(before).into_iter().zip(tiles(now)).enumerate();
        BTreeSet::from_iter(pairs.filter(|(_, (before, now))| before == now).map(|it| it.0))
    };
    let kept = Vec::from_iter(before.iter().zip(bricks).map(same));
    let account = Account::new(Share::outside_jobs(0));
    let mut brick = store.brick(shard(), earlier.entry, &account).unwrap();
    let index = RowIndex::read(&earlier.slots.concat()).unwrap().unwrap();
    let contents =
        Contents { total_hashes: earlier.attestation.to_hashes(), ..brick.contents().clone() };
    let (mut folder, revision) =
        folder(parity, bricks).revising((&contents, index), earlier.signatures.clone(), &kept)?;
    for position in revision.changed_slots() {
        let (_, encoded) = brick.read_tile(&position, &mut Buffer::default()).unwrap();
        folder.resume(&position, encoded).unwrap();
    }
    for (place, tiles) in before.iter().map(tiles).enumerate() {
        for &number in revision.replaced(place) {
            assert!(folder.take_out(&revision, (place, number), &[9; 9]).is_err());
            folder.take_out(&revision, (place, number), &tiles[number]).unwrap();
        }
    }
    fold(&mut folder, bricks, 3, |place, number| !kept[place].contains(&number));
    Some(
        write(store, folder, Some(Inheritance { brick, tiles: revision.shared_slots() }), computed)
            .await,
    )
}

/// Bricks that grow by different steps, so that their changed tiles have unlike numbers.
fn grown(night: u64) -> Vec<Option<Given>> {
    let shapes = [[400 + 7 * night, 48], [600, 30], [0, 0], [3 + night, 5], [300 + 40 * night, 70]];
    let brick = |at, shape| brick_of(at, shape, |tile, cells| tile << 16 | cells as usize);
    (0..).zip(shapes).map(|(at, shape)| (shape[0] > 0).then(|| brick(at, shape))).collect()
}

#[tokio::test]
async fn a_revised_row_is_the_one_that_a_whole_fold_makes() {
    for parity in Parity::BOTH {
        let store = new_store();
        let mut row = make_in(&store, parity, &grown(0), 1, |_| {}).await.unwrap();
        let (first_slots, mut shared) = (row.index_slots(), 0);
        for night in 1..12 {
            let (before, now) = (grown(night - 1), grown(night));
            row = revise((&store, parity), (&before, &row), &now, |_| {}).await.unwrap().unwrap();
            let whole = make_in(&new_store(), parity, &now, 2, |_| {}).await.unwrap();
            assert_eq!((row.entry, row.attestation), (whole.entry, whole.attestation));
            shared += usize::from(row.size.shared > 0);
        }
        assert!(shared >= 9, "{shared} of the rows shared any sums");
        assert!(row.index_slots() > first_slots, "the index has come to need more slots");
    }
}

#[tokio::test]
async fn a_revision_refuses_wrong_signatures_and_wrong_sums() {
    let (store, before, now) = (new_store(), grown(0), grown(1));
    let row = make_in(&store, Parity::P, &before, 1, |_| {}).await.unwrap();
    let spoilt = revise((&store, Parity::P), (&before, &row), &now, |sum| sum[0] ^= 1).await;
    assert!(spoilt.unwrap().err().unwrap().message.contains("miscalculated"));
    let row = Row { signatures: Signatures::default(), ..row };
    assert!(revise((&store, Parity::P), (&before, &row), &now, |_| {}).await.is_none());
}

#[tokio::test]
async fn every_tile_is_rebuilt_with_any_other_place_lost_or_wrong() {
    let p = make(Parity::P, 1, |_| {}).await.unwrap();
    let q = make(Parity::Q, 2, |_| {}).await.unwrap();
    assert_eq!(p.attestation, q.attestation);
    assert_eq!(RowIndex::read(&p.slots[0]), Ok(None));
    let (index, bricks) = (RowIndex::read(&q.slots.concat()).unwrap().unwrap(), bricks());
    for (wanted, given) in bricks.iter().enumerate().filter_map(|it| Some((it.0, it.1.as_ref()?))) {
        let entry = index.members[wanted].as_ref().unwrap().entry();
        assert_eq!(entry, Entry { key: given.key, hash: given.contents.hash() });
        for (number, tile) in given.tiles.iter().enumerate() {
            let tiles = bricks.iter().map(|it| Some(&it.as_ref()?.tiles.get(number)?[..]));
            let sums =
                [&p, &q].map(|it| Some(&it.slots[it.slots.len() - index.sums() + number][..]));
            let mut found = Vec::from_iter(tiles.chain(sums));
            found[wanted] = None;
            for (other, instead) in (0..10).flat_map(|it| [(it, None), (it, Some(&[9u8; 99][..]))])
            {
                let mut found = found.clone();
                found[other] = instead;
                let doubted = &mut [].into();
                assert_eq!(index.rebuild(wanted, number, &found, doubted).as_ref(), Ok(tile));
                let is_used = other == 8 || index.form(other, number).is_some();
                assert!(instead.is_some() || doubted.is_empty());
                assert!(instead.is_none() || !is_used || doubted.contains(&other));
            }
            found[8..].fill(Some(&[9; 99]));
            assert!(index.rebuild(wanted, number, &found, &mut [].into()).is_err());
        }
    }
}

/// Repair makes a lost row again, and the catalog knows it only by the hash of its name.
#[tokio::test]
async fn a_row_has_one_name_in_any_order_and_in_every_release() {
    for (parity, name) in Parity::BOTH.into_iter().zip([
        "2.6e6cca93f6d3ed9471ae50b85db50eae-143fb2a1663793ab-347c805b1d50870c2584dd30b37b6a99",
        "2.b7473e768d9cacc9579587773eccb4e2-be39686ff92936a5-22c16df98eeb1185005090ca90227948",
    ]) {
        for seed in 0..3 {
            let entry = make(parity, seed, |_| {}).await.unwrap().entry;
            assert_eq!(crate::record::v1::file_name(entry), name);
        }
    }
}

#[tokio::test]
async fn a_wrong_sum_is_never_stored() {
    for parity in Parity::BOTH {
        let error = make(parity, 1, |sum| sum[0] ^= 1).await.err().unwrap();
        assert!(error.message.contains("miscalculated"), "{error}");
    }
}

#[test]
fn a_signature_sees_any_one_byte_and_a_stuck_bit() {
    let hash = |bytes: &[u8]| {
        let mut signature = Signature::default();
        signature.add(3, bytes);
        signature.hash()
    };
    let with = |len, is_set: &dyn Fn(usize) -> bool| {
        hash(&Vec::from_iter((0..len).map(|at| u8::from(is_set(at)))))
    };
    for wrong in (0..9000).step_by(37) {
        assert_ne!(with(9000, &|at| at == wrong), hash(&[]));
    }
    for stride in [1, 64, 4096] {
        assert_ne!(with(1 << 18, &|at| at % stride == 0), hash(&[]));
    }
}
