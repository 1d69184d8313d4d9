//! The tile codec: lossless, frozen, and safe on any bytes.

use fastrand::Rng;
use halocline_core::{DType, ErrorKind, Packing, Region, Result};
use halocline_kernels::{Generator, Scratch, Width, stencil, tile};

use crate::{
    cells::{Cells, pick, random_dtype, random_region},
    generate::generate,
};

const PACKED: u8 = 2;
const TURNED: u8 = 3;
const SCALED: u8 = 255;

fn encode(cells: &Cells, compress: bool) -> Vec<u8> {
    encode_with(cells, compress, &[])
}

fn encode_with(cells: &Cells, compress: bool, packings: &[Packing]) -> Vec<u8> {
    // Both sides start at an odd address.
    let (unaligned, shape) = ([&[0], cells.bytes()].concat(), cells.region.shape());
    let mut into = vec![0xee; 1 + tile::bound(cells.bytes().len())];
    let len =
        tile::encode_with(cells.dtype, &shape, &unaligned[1..], compress, packings, &mut into[1..]);
    into[1..][..len].to_vec()
}

fn decode(like: &Cells, encoded: &[u8]) -> Result<Vec<u8>> {
    let mut cells = vec![0xee; 1 + like.bytes().len()];
    tile::decode(like.dtype, &like.region.shape(), encoded, &mut cells[1..])?;
    Ok(cells.split_off(1))
}

/// Cells that vary in a random band of bits, with blanks, repeats and outliers.
fn random_tile(rng: &mut Rng) -> Cells {
    let (rank, dtype) = (rng.usize(1..=4), random_dtype(rng));
    let region = random_region(rng, rank, 12_000);
    let mut cells = Cells::random(rng, dtype, &region);
    let bits = 8 * dtype.size() as u32;
    let band = u64::MAX.unbounded_shr(64 - rng.u32(..=bits)) << pick(rng, &[0, 0, 1, 7, bits - 1]);
    let (base, blank) = (rng.u64(..), pick(rng, &[0, u64::MAX, 0x7fc0_0000, 0x7ff8 << 48]));
    let [blanks, repeats, outliers] = [0.3, 0.8, 0.001].map(|odds| pick(rng, &[0.0, odds, odds]));
    let row = region.cells_over(pick(rng, &[1, rank.min(2), rank])..rank) as usize;
    for place in 0..cells.len() {
        if rng.f64() < blanks {
            cells.set_bits(place, blank);
        } else if rng.f64() < repeats && place >= row {
            cells.set_bits(place, cells.bits(place - row));
        } else if rng.f64() >= outliers {
            cells.set_bits(place, base.wrapping_add(rng.u64(..) & band));
        }
    }
    cells
}

/// What a series of packed files decodes to, with each file's packing.
fn unpacked_tile(rng: &mut Rng) -> (Cells, Vec<Packing>) {
    let region = Region::of_shape(&[rng.u64(8..20), rng.u64(8..20), rng.u64(16..70)]);
    let mut cells = Cells::blank(pick(rng, &[DType::Float32, DType::Float64]), &region);
    let is_single = cells.dtype == DType::Float32;
    let round = |x: f64| if is_single { f64::from(x as f32) } else { x };
    let file_cells = region.cells_over(1..3) as usize * pick(rng, &[1, 3, 20]);
    let (scale, offset) = (pick(rng, &[0.01, -0.003, 1.0]), pick(rng, &[-0.0, 21.0, 298.15]));
    let vary = |_| {
        Packing::new(round(scale * (1.0 + rng.f64() / 1000.0)), round(offset * (1.0 + rng.f64())))
    };
    let packings: Vec<_> = (0..cells.len().div_ceil(file_cells)).map(vary).collect();
    let (least, gaps) = (pick(rng, &[-32_768, -100, 65_335]), pick(rng, &[0.0, 0.05, 0.6]));
    for place in 0..cells.len() {
        let Packing { scale, offset, .. } = packings[place / file_cells];
        let value = round(f64::from(least + rng.i32(0..=200)) * scale) + offset;
        cells.set_float(place, if rng.f64() < gaps { f64::NAN } else { value });
    }
    (cells, packings)
}

#[test]
fn unpacked_floats_are_stored_as_their_integers() {
    let (mut stored, mut count) = (0, 0);
    for seed in 0..500 {
        let rng = &mut Rng::with_seed(seed);
        let (cells, own) = unpacked_tile(rng);
        // A brick has other files too.
        let hints = [unpacked_tile(rng).1, own, unpacked_tile(rng).1].concat();
        let encoded = encode_with(&cells, true, &hints);
        assert_eq!(encoded[0], SCALED, "seed {seed}");
        Width::each(|width| {
            assert!(encode_with(&cells, true, &hints) == encoded, "seed {seed}, {width:?}");
            assert!(decode(&cells, &encoded).unwrap() == cells.bytes(), "seed {seed}, {width:?}");
        });
        assert_eq!(encode_with(&cells, true, &tile::packings(&encoded))[0], SCALED, "seed {seed}");
        (stored, count) = (stored + encoded.len(), count + cells.len());
    }
    assert!(2 * stored < 3 * count, "{stored} bytes for {count} cells");
}

#[test]
fn the_means_of_integers_are_stored_as_their_sums() {
    let (rng, region) = (&mut Rng::with_seed(1), Region::of_shape(&[16, 32, 128]));
    let mut input = Cells::blank(DType::UInt16, &region);
    (0..input.len()).for_each(|place| input.set_bits(place, 65_535 - rng.u64(..50)));
    let op = crate::stencil::smooth([1, 2], [false; 2], 1, 1.0);
    let (mut means, boxes) =
        (Cells::blank(DType::Float64, &region), [(region.clone(), input.bytes())]);
    let window = op.window(&region, &region);
    stencil(&op, input.dtype, &window, &boxes, means.bytes_mut(), &mut Scratch::default());
    let encoded = encode_with(&means, true, &op.packings(input.dtype));
    assert!(encoded.len() < 2 * means.len(), "{} bytes", encoded.len());
    assert!(decode(&means, &encoded).unwrap() == means.bytes());
}

#[test]
fn wrong_hints_and_stray_cells_lose_no_bits() {
    for seed in 0..1000 {
        let rng = &mut Rng::with_seed(seed);
        let (mut cells, mut hints) = unpacked_tile(rng);
        let odd = [0.0, -0.0, 1e-320, 1.0, 1e300, f64::INFINITY, f64::NAN];
        let stray =
            Packing { scale: pick(rng, &odd), divisor: pick(rng, &odd), offset: pick(rng, &odd) };
        hints.insert(rng.usize(..=hints.len()), stray);
        let place = rng.usize(..cells.len());
        match rng.u8(..4) {
            0 => cells.set_bits(place, cells.bits(place) ^ 1 << rng.u32(..32)),
            1 => cells.set_float(place, pick(rng, &odd)),
            2 => cells = random_tile(rng),
            _ => rng.shuffle(&mut hints),
        }
        let encoded = encode_with(&cells, true, &hints);
        assert!(decode(&cells, &encoded).unwrap() == cells.bytes(), "seed {seed}");
    }
}

#[test]
fn every_width_writes_the_same_bytes_and_reads_them_back() {
    let mut tags = [0; 4];
    for seed in 0..3000 {
        let cells = random_tile(&mut Rng::with_seed(seed));
        let (encoded, raw) = (encode(&cells, true), encode(&cells, false));
        assert!(raw[1..] == *cells.bytes() && decode(&cells, &raw).unwrap() == cells.bytes());
        tags[usize::from(encoded[0].min(TURNED))] += 1;
        Width::each(|width| {
            assert!(encode(&cells, true) == encoded, "seed {seed}, {width:?}");
            assert!(decode(&cells, &encoded).unwrap() == cells.bytes(), "seed {seed}, {width:?}");
        });
    }
    assert!(tags.iter().all(|&count| count > 10), "{tags:?}");
}

#[test]
fn damaged_bytes_are_refused_or_decode_alike_at_every_width() {
    for seed in 0..700 {
        let rng = &mut Rng::with_seed(seed);
        let (cells, hints) =
            if seed < 600 { (random_tile(rng), vec![]) } else { unpacked_tile(rng) };
        let encoded = encode_with(&cells, true, &hints);
        for wrong_length in [&encoded[..rng.usize(..encoded.len())], &[&encoded[..], &[0]].concat()]
        {
            assert_eq!(decode(&cells, wrong_length).unwrap_err().kind, ErrorKind::Corrupt);
        }
        for _ in 0..30 {
            let mut damaged = encoded.clone();
            for _ in 0..pick(rng, &[1, 1, 3, 50]) {
                // Headers are at the front, and masks at the back.
                let depth = pick(rng, &[24, damaged.len()]).min(damaged.len());
                let at = rng.usize(..depth);
                let (at, any) = (pick(rng, &[at, damaged.len() - 1 - at]), rng.u8(..));
                damaged[at] = pick(rng, &[0, PACKED, TURNED + 1, 32, 64, 255, any]);
            }
            let decoded = decode(&cells, &damaged);
            Width::each(|width| assert!(decode(&cells, &damaged) == decoded, "{seed}, {width:?}"));
        }
    }
}

#[test]
fn land_takes_a_few_bytes() {
    let mut cells = Cells::blank(DType::Float32, &Region::of_shape(&[16, 32, 128]));
    (0..cells.len()).for_each(|place| cells.set_float(place, f64::NAN));
    assert_eq!(encode(&cells, true), [1, 0, 0, 0xc0, 0x7f]);
}

#[test]
fn generated_cells_shrink_to_two_fifths() {
    let shape = [16, 64, 160];
    let cells = generate(&Generator::new(3, &shape, 0), &Region::of_shape(&shape));
    assert!(encode(&cells, true).len() * 100 < cells.bytes().len() * 41);
}

/// Stored arrays must stay readable, so a new format needs a new tag.
#[test]
fn encodings_are_frozen() {
    let frozen: [(DType, &[u8]); 4] = [
        (DType::UInt8, include_bytes!("frozen/uint8.tile")),
        (DType::Int16, include_bytes!("frozen/int16.tile")),
        (DType::Float32, include_bytes!("frozen/float32.tile")),
        (DType::Float64, include_bytes!("frozen/float64.tile")),
    ];
    for (dtype, encoded) in frozen {
        // Axes this short are never turned.
        let mut cells = Cells::blank(dtype, &Region::of_shape(&[15, 4, 5, 6]));
        for place in 0..cells.len() {
            let value = if place % 7 == 0 { 7 } else { 100 + place * place % 11 };
            match (dtype.is_float(), place % 120 > 100 || place % 23 == 0) {
                (true, true) => cells.set_float(place, f64::NAN),
                (true, false) => cells.set_float(place, 270.0 + value as f64 / 8.0),
                (false, is_blank) => {
                    cells.set_bits(place, if is_blank { 0 } else { value as u64 / 8 })
                }
            }
        }
        assert_eq!(encoded[0], PACKED);
        assert_eq!(encode(&cells, true), encoded, "{dtype}");
        assert_eq!(decode(&cells, encoded).unwrap(), cells.bytes(), "{dtype}");
    }
}

/// The encodings of tiles whose groups go from each of the codec's short cuts to each other.
fn patchy_encodings() -> Vec<u8> {
    let (mut all, mut rng) = (Vec::new(), Rng::with_seed(5));
    for _ in 0..200 {
        let (dtype, size) = [(DType::Float32, 4), (DType::Float64, 8)][rng.usize(..2)];
        let (rows, len) = (rng.usize(2..20), [64, 352, 704, 1100][rng.usize(..4)]);
        let mut cells = vec![0; rows * len * size];
        // Each patch is open sea, still, land or broken, and sometimes turns into another.
        let mut kinds = Vec::from_iter((0..len / 100 + 1).map(|_| rng.u8(..4)));
        for row in 0..rows {
            for kind in &mut kinds {
                *kind = if rng.u8(..3) == 0 { rng.u8(..4) } else { *kind };
            }
            for column in 0..len {
                let at = (row * len + column) * size;
                let bits = match kinds[column / 100] {
                    1 if row > 0 => {
                        cells.copy_within(at - len * size..at - (len - 1) * size, at);
                        continue;
                    }
                    2 => u64::MAX,
                    3 if rng.u8(..50) == 0 => u64::MAX,
                    _ => rng.u64(..1 << 20),
                };
                cells[at..][..size].copy_from_slice(&bits.to_le_bytes()[..size]);
            }
        }
        let (shape, mut into) = ([rows as u64, len as u64], vec![0; tile::bound(cells.len())]);
        let len = tile::encode(dtype, &shape, &cells, true, &mut into);
        let mut decoded = vec![0; cells.len()];
        tile::decode(dtype, &shape, &into[..len], &mut decoded).unwrap();
        assert!(decoded == cells);
        all.extend(&into[..len]);
    }
    all
}

#[test]
fn short_cuts_write_what_release_0_5_wrote() {
    Width::each(|width| {
        assert_eq!(
            tile::hash(&patchy_encodings()).to_string(),
            "d7e163e68a6bbc0352af1a26ccb0b8a4",
            "{width:?}"
        );
    });
}

#[test]
fn a_constant_tile_has_the_hash_of_its_cells() {
    for (dtype, cell) in [(DType::Int16, &[1, 2][..]), (DType::Float64, b"12345678")] {
        for count in [1, 128, 129, 512, 513, 3000, 1 << 16] {
            let (cells, mut into) = (cell.repeat(count), vec![0; tile::bound(count * cell.len())]);
            let len = tile::encode(dtype, &[count as u64], &cells, true, &mut into);
            Width::each(|_| assert_eq!(tile::hash_as(&into[..len], &cells), tile::hash(&cells)));
        }
    }
}

#[test]
fn cells_that_are_alike_along_another_axis_are_packed_along_it() {
    let frozen: [(usize, &[u8]); 2] =
        [(1, include_bytes!("frozen/middle.tile")), (2, include_bytes!("frozen/last.tile"))];
    for (axis, encoded) in frozen {
        let mut cells = Cells::blank(DType::Int32, &Region::of_shape(&[9, 20, 24]));
        for (place, mut point) in cells.region.points().enumerate() {
            let step = std::mem::take(&mut point[axis]);
            let line = cells.region.place(&point);
            cells.set_bits(place, line.pow(3) % 65_521 * 1000 + 50 * step + place as u64 % 3);
        }
        assert_eq!(encoded[0], TURNED + axis as u8);
        assert_eq!(encode(&cells, true), encoded, "axis {axis}");
        assert_eq!(decode(&cells, encoded).unwrap(), cells.bytes(), "axis {axis}");
    }
}

#[test]
fn the_hash_is_xxh3_128() {
    assert_eq!(tile::hash(b"").to_string(), "99aa06d3014798d86001c324468d497f");
    let mut bytes = vec![0; 70_000];
    Rng::with_seed(1).fill(&mut bytes);
    for len in (0..3200).chain([65_535, 65_536, 65_537]) {
        let bytes = &bytes[len % 7..][..len];
        let expected = twox_hash::XxHash3_128::oneshot(bytes).to_be_bytes();
        Width::each(|width| assert_eq!(tile::hash(bytes).0, expected, "{len} bytes, {width:?}"));
    }
}
