//! Bytes that release 0.1.0 wrote. Clusters hold such bytes, so these constants must never change.

use halocline_core::{BrickId, DType, Digest, ErrorKind, JobId, Tiling};
use halocline_platform::{
    Access, Account, Share,
    sim::{Machine, Net},
};

use super::v1::{self, Footer};
use crate::{
    Contents, Entry, Key, Manifest, Totals,
    index::{Extent, Index},
};

const INDEX: &str = "09 02ac02b002f0a204f6a204 02800240efa20404 \
    02 01010101010101010101010101010101 02020202020202020202020202020202 \
    01 03030303030303030303030303030303 \
    01 04040404040404040404040404040404 \
    02 0000c801 0180208827 \
    01 05050505050505050505050505050505";
const FOOTER: &str = "484c6272 01000000 72000000 ac17c4a43e5ada5fb15697fda131f260";
const BRICK_HASH: &str = "0ba717a005b32af1ca612f78eb883cf3";
/// The start of the same brick's hash with each cell type, in the order of [`DType::ALL`].
const HASH_BY_DTYPE: &str =
    "58e253 889395 9b97e3 6dbbb6 fee5f7 50d8d8 cfb3c5 96a090 12406b 0ba717 58197f";
const FILE_NAME: &str =
    "300.06060606060606060606060606060606-c9474256872aff66-07070707070707070707070707070707";
const MANIFEST: &str = "484c7067 01000000 02 \
    01 00000000000000000000000000000000 d2f9b3f3dbcccaaa68 02 08080808080808080808080808080808 \
    ac02 06060606060606060606060606060606 e6feabb9e8cad0a3c901 ac02 07070707070707070707070707070707";
const MANIFEST_HASH: &str = "81174a370e1073e4b2d7d1a13bbc8902";
const TOTALS: &str = "484c7474 01000000 \
    01010101010101010101010101010101 05000000 ed36cebfc1ad538bc90d1521158ed1a8 6669727374 \
    02020202020202020202020202020202 06000000 75fd38899e42af33c34d1ed55ed9d58d 7365636f6e64";

fn bytes(spaced_hex: &str) -> Vec<u8> {
    hex::decode(spaced_hex.replace(' ', "")).unwrap()
}

fn digest(byte: u8) -> Digest {
    Digest([byte; 16])
}

/// A brick of two tiles, the second of which is in a layer.
fn index() -> Index {
    let region = [300..304, 70_000..70_006].into_iter().collect();
    let contents = Contents {
        dtype: DType::Float32,
        tiling: Tiling::from_grid(region, vec![(256, 64), (69_999, 4)]).unwrap(),
        tiles: vec![digest(1), digest(2)],
        total_hashes: vec![digest(3)],
        slabs: vec![digest(4)],
    };
    let extents = vec![Extent { file: 0, bytes: 0..200 }, Extent { file: 1, bytes: 4096..5000 }];
    Index { contents, extents, layers: vec![digest(5)] }
}

fn entry() -> Entry {
    let key = Key { cache_key: digest(6), ..Key::in_lineage(1 << 40, BrickId(300)) };
    Entry { key, hash: digest(7) }
}

#[test]
fn a_bricks_index_and_footer_are_as_released() {
    assert_eq!(index().encode(200), [bytes(INDEX), bytes(FOOTER)].concat());
    assert_eq!(v1::decode_index(&bytes(INDEX)).unwrap(), index());
    let footer = Footer::decode(bytes(FOOTER).first_chunk().unwrap()).unwrap();
    assert_eq!(footer.index_bytes as usize, bytes(INDEX).len());
    assert_eq!(footer.index_hash, Digest::of(&bytes(INDEX)));
}

#[test]
fn a_bricks_hash_and_name_are_as_released() {
    assert_eq!(index().contents.hash().to_string(), BRICK_HASH);
    let start = |dtype| Contents { dtype, ..index().contents }.hash().to_string()[..6].to_owned();
    assert_eq!(DType::ALL.map(start).join(" "), HASH_BY_DTYPE);
    assert_eq!(v1::file_name(entry()), FILE_NAME);
    assert_eq!(v1::parse_file_name(FILE_NAME), Some(entry()));
}

#[test]
fn a_manifest_is_as_released() {
    let uploaded = Entry { key: Key::in_lineage(9, BrickId(2)), hash: digest(8) };
    let manifest = Manifest([(BrickId(300), entry()), (BrickId(1), uploaded)].into());
    assert_eq!(manifest.encode(), bytes(MANIFEST));
    assert_eq!(manifest.hash().to_string(), MANIFEST_HASH);
    assert_eq!(Manifest::decode(&bytes(MANIFEST), manifest.hash()).unwrap(), manifest);
}

#[tokio::test]
async fn a_file_of_totals_is_as_released() {
    let disk = Machine::new(&Net::new(0), "a:1").boot().disk;
    let totals = Totals::open(disk.clone()).unwrap();
    let account = Account::new(Share::outside_jobs(0));
    totals.put(JobId(9), digest(1), b"first", &account).unwrap();
    totals.put(JobId(9), digest(2), b"second", &account).unwrap();

    let file = disk.open("totals/9", Access::Read).unwrap();
    let mut written = vec![0; file.size().unwrap() as usize];
    file.read_at(&mut written, 0).unwrap();
    assert_eq!(written, bytes(TOTALS));
    assert_eq!(Totals::open(disk).unwrap().get(JobId(9), digest(2)).unwrap(), b"second");
}

#[test]
fn a_total_is_as_released() {
    let (lanes, stored) = (vec!["ab".into(), "".into(), "c".into()], bytes("03 026162 00 0163"));
    assert_eq!(v1::encode_total(&lanes), stored);
    assert_eq!(v1::decode_total(&stored), Some(lanes));
}

#[test]
fn an_index_that_breaks_its_invariants_is_refused_when_read() {
    let faults: [fn(&mut Index); 5] = [
        |index| _ = index.extents.pop(),
        |index| index.contents.tiles.push(digest(9)),
        |index| index.extents[0].bytes = 0..201,
        |index| index.extents[0].bytes = 7..7,
        |index| index.layers.clear(),
    ];
    for fault in faults {
        let mut index = index();
        fault(&mut index);
        let read = v1::decode_index(&v1::encode_index(&index)).unwrap();
        assert_eq!(read.check(200).unwrap_err().kind, ErrorKind::Corrupt);
    }
    let tiles_of_no_cells = bytes(&INDEX.replace("02800240", "02800200"));
    assert_eq!(v1::decode_index(&tiles_of_no_cells).unwrap_err().kind, ErrorKind::Corrupt);
}

#[test]
#[should_panic(expected = "tile 1 of a brick has no bytes")]
fn a_brick_that_lacks_a_tile_is_never_written() {
    let mut index = index();
    index.extents[1] = Extent::default();
    index.encode(200);
}
