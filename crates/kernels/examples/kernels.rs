//! Prints each kernel's speed on one core, in GB/s of input, at each vector width.
//!
//! `cargo run --release -p halocline-kernels --example kernels [FILTER]`
//!
//! Tiles stay in the second-level cache, as they do in a job.

use std::{hint::black_box, time::Instant};

use bytemuck::{cast_slice, cast_slice_mut};
use halocline_core::{
    DType, Field, Fold, Function, Index, Map, Missing, Packing, Reach, Reduce, Region, Scan,
    ScanKind, Stencil, StencilKind,
};
use halocline_kernels::{
    Aligned, Generator, Reducer, Scanner, Scratch, Width, gather, map, stencil, tile,
};

type Cells = Aligned<64>;

const TILE: [u64; 4] = [16, 1, 32, 128];
const BYTES: usize = 4 << 16;
const SUM: ScanKind =
    ScanKind::Sum { missing: Missing::Skip, output: DType::Float32, resets: false };
const FILL: ScanKind = ScanKind::Fill { limit: None };

fn main() {
    print!("{:44}", "GB/s");
    Width::each(|width| print!("{:>10}", format!("{width:?}")));
    println!();

    let generator = Generator::new(1, &[1024, 4, 256, 1024], 0);
    let region = Region::of_shape(&TILE).plus(&[0, 0, 96, 128]);
    let (mut input, mut output) = (Cells::new(3 * BYTES), Cells::new(BYTES));
    let (input, output) = (&mut input[..], &mut output[..]);
    generator.fill(&region, &mut input[..BYTES]);
    input.copy_within(..BYTES, BYTES);
    input.copy_within(..BYTES, 2 * BYTES);
    report("generate", BYTES, || generator.fill(&region, &mut output[..BYTES]));
    report("hash", BYTES, || _ = black_box(tile::hash(&input[..BYTES])));
    scans(&input[..BYTES], &mut output[..BYTES]);
    resets(&input[..BYTES]);
    reductions(&generator);
    maps(input, output);
    gathers(input, output);
    codec();
    passes();
}

/// All that a worker does to the tiles of the main job, in lanes from pole to pole.
fn passes() {
    const STEPS: u64 = 256;
    for field in [Field::Ocean, Field::Simple] {
        let generator = Generator::new(1, &[20_000, 1, 2560, 6000], 0).with_field(field);
        let (mut input, mut output) = (Aligned::<4096>::new(BYTES), Aligned::<4096>::new(BYTES));
        let mut room = vec![0; tile::bound(BYTES)];
        let mut lane = |nth: u64| {
            let shape = [STEPS, 1, 32, if nth.is_multiple_of(2) { 128 } else { 22 }];
            let cells = Region::of_shape(&shape).plus(&[0, 0, nth * 79, nth * 1237 % 5800]);
            let encode = |start| {
                let tile = cells.with(0, start..start + TILE[0]);
                let input = input.reset(4 * tile.cells() as usize);
                generator.fill(&tile, input);
                let len = tile::encode(DType::Float32, &tile.shape(), input, true, &mut room);
                (tile, room[..len].to_vec())
            };
            let tiles = Vec::from_iter((0..STEPS).step_by(TILE[0] as usize).map(encode));
            (cells, tiles)
        };
        let lanes = Vec::from_iter((0..32).map(&mut lane));
        let bytes = lanes.iter().map(|(cells, _)| 4 * cells.cells() as usize).sum();
        for (name, kind) in [("cumsum", SUM), ("ffill", FILL), ("cummax", ScanKind::Max)] {
            let scanner = Scanner::new(Scan { kind, axis: 0, reverse: false }, DType::Float32, 1);
            let mut lane = scanner.lane(&lanes[0].0, None, None);
            report(&format!("pass of {name}, {field}"), bytes, || {
                for (cells, tiles) in &lanes {
                    lane.restart(cells, None, None);
                    for (tile, encoded) in tiles {
                        let (shape, len) = (tile.shape(), 4 * tile.cells() as usize);
                        let (input, output) = (input.reset(len), output.reset(len));
                        tile::decode(DType::Float32, &shape, encoded, input).unwrap();
                        black_box(tile::hash_as(encoded, input));
                        lane.feed(tile, input, None, Some(output)).unwrap();
                        let len = tile::encode(DType::Float32, &shape, output, true, &mut room);
                        black_box((tile::hash_as(&room[..len], output), tile::hash(&room[..len])));
                    }
                }
            });
        }
    }
}

/// Prints the best of several timings of `work`, which reads `bytes`.
fn report(name: &str, bytes: usize, mut work: impl FnMut()) {
    if std::env::args().nth(1).is_some_and(|filter| !name.contains(&filter)) {
        return;
    }
    print!("{name:44}");
    Width::each(|_| {
        let time = |_| {
            let start = Instant::now();
            work();
            start.elapsed()
        };
        let best = (0..((100 << 20) / bytes).max(15)).map(time).min().unwrap();
        print!("{:10.1}", bytes as f64 / best.as_secs_f64() / 1e9);
    });
    println!();
}

fn scans(input: &[u8], output: &mut [u8]) {
    let limited = ScanKind::Fill { limit: Some(3) };
    let cases: [(&str, ScanKind, &[u64], usize, u64); 13] = [
        ("cumsum, chunks of 32", SUM, &TILE, 0, 32),
        ("cumsum, chunks of 4", SUM, &TILE, 0, 4),
        ("cumsum, chunks of 1", SUM, &TILE, 0, 1),
        ("cumsum, face of 1000", SUM, &[65, 1000], 0, 4),
        ("cumsum, middle axis", SUM, &TILE, 2, 128),
        ("cumsum, last axis", SUM, &TILE, 3, 256),
        ("cumsum, one dimension", SUM, &[1 << 16], 0, 1000),
        ("cummax", ScanKind::Max, &TILE, 0, 4),
        ("cummax, one dimension", ScanKind::Max, &[1 << 16], 0, 1000),
        ("ffill, one dimension", FILL, &[1 << 16], 0, 1000),
        ("ffill", FILL, &TILE, 0, 4),
        ("ffill, last axis", FILL, &TILE, 3, 256),
        ("ffill with a limit", limited, &TILE, 0, 4),
    ];
    for (name, kind, shape, axis, chunk) in cases {
        let scanner = Scanner::new(Scan { kind, axis, reverse: false }, DType::Float32, chunk);
        let (first, len) = (Region::of_shape(shape), shape[axis]);
        let tiles: Vec<_> = (0..16).map(|i| first.with(axis, i * len..(i + 1) * len)).collect();
        let bytes = 4 * first.cells() as usize;
        for (suffix, writes) in [("", true), (" (totals)", false)] {
            report(&format!("{name}{suffix}"), tiles.len() * bytes, || {
                let mut lane = scanner.lane(&first.with(axis, 0..16 * len), None, None);
                for tile in &tiles {
                    lane.feed(tile, &input[..bytes], None, writes.then(|| &mut output[..bytes]))
                        .unwrap();
                }
                black_box(lane.finish());
            });
        }
    }
}

/// The figure is for the output, as a sum of bools writes eight times what it reads.
fn resets(input: &[u8]) {
    let is_hot = |cell: &f32| u8::from(cell.to_bits() & 0x3000 != 0);
    let hot: Vec<u8> = cast_slice(input).iter().map(is_hot).collect();
    let (cold, mut output) =
        (hot.iter().map(|hot| hot ^ 1).collect::<Vec<_>>(), Cells::new(2 * BYTES));
    let types = [(DType::Bool, DType::Int64, &hot[..]), (DType::Float32, DType::Float32, input)];
    for (dtype, sums, input) in types {
        for (axis, chunk, resets) in [(0, 32, false), (0, 32, true), (0, 1, true), (3, 256, true)] {
            let kind = ScanKind::Sum { missing: Missing::Skip, output: sums, resets };
            let scanner = Scanner::new(Scan { kind, axis, reverse: false }, dtype, chunk);
            let (first, len) = (Region::of_shape(&TILE), TILE[axis]);
            let output = &mut output[..hot.len() * sums.size()];
            for (suffix, writes) in [("", true), (" (totals)", false)] {
                let name = if resets { "resets" } else { "no resets" };
                let name = format!("{name}, {dtype}, axis {axis} in {chunk}s{suffix}");
                report(&name, 16 * output.len(), || {
                    let mut lane = scanner.lane(&first.with(axis, 0..16 * len), None, None);
                    for tile in (0..16).map(|i| first.with(axis, i * len..(i + 1) * len)) {
                        let output = writes.then_some(&mut *output);
                        lane.feed(&tile, input, resets.then_some(&cold), output).unwrap();
                    }
                    black_box(lane.finish());
                });
            }
        }
    }
}

/// Lanes of 1,024 steps. Joining and concluding are also in GB/s of one lane's input.
fn reductions(generator: &Generator) {
    let cases: [(Fold, u32, &[u64], usize, u64); _] = [
        (Fold::Sum, 1, &TILE, 0, 32),
        (Fold::Sum, 1, &TILE, 0, 1),
        (Fold::Mean, 1, &TILE, 0, 32),
        (Fold::Mean, 1, &TILE, 0, 1),
        (Fold::Max, 1, &TILE, 0, 1),
        (Fold::Count, 1, &TILE, 0, 1),
        (Fold::Mean, 1, &TILE, 2, 128),
        (Fold::Mean, 1, &TILE, 3, 256),
        (Fold::Mean, 1, &[1 << 16], 0, 1000),
        (Fold::Mean, 12, &TILE, 0, 32),
        (Fold::Mean, 12, &TILE, 0, 1),
        (Fold::Mean, 366, &TILE, 0, 32),
        (Fold::Mean, 366, &TILE, 0, 1),
        (Fold::Sum, 366, &TILE, 0, 1),
        (Fold::Max, 366, &TILE, 0, 1),
        (Fold::Mean, 366, &TILE, 3, 256),
    ];
    let mut input = Cells::new(BYTES);
    let input = &mut input[..BYTES];
    generator.fill(&Region::of_shape(&TILE).plus(&[0, 0, 96, 128]), input);
    for (fold, count, shape, axis, chunk) in cases {
        let (first, len) = (Region::of_shape(shape), shape[axis]);
        let (cells, days) = (first.with(axis, 0..len.max(1024)), 366 / count);
        let groups = (count > 1).then(|| (0..1024).map(|x| x / days % count).collect());
        let output = if fold == Fold::Count { DType::Int64 } else { DType::Float32 };
        let reduce = Reduce { fold: fold.into(), output, axis, min_count: 1, groups };
        let reducer = Reducer::new(&reduce, DType::Float32, chunk, 0);
        let total = || {
            let mut tally = reducer.lane(&cells, 0..count, None);
            for start in cells.0[axis].clone().step_by(len as usize) {
                tally.feed(&first.with(axis, start..start + len), input);
            }
            tally.finish()
        };
        let name =
            format!("reduce {fold:?}, {count} groups, axis {axis}/{} in {chunk}s", shape.len());
        let bytes = 4 * cells.cells() as usize;
        report(&name, bytes, || _ = black_box(total()));
        if (count, axis, chunk) == (366, 0, 1) {
            let (total, results) = (total(), first.with(axis, 0..366));
            let mut output = Cells::new(4 * results.cells() as usize);
            let output = &mut output[..4 * results.cells() as usize];
            report(&format!("{name}, join"), bytes, || {
                _ = black_box(reducer.combine(&total, &total))
            });
            report(&format!("{name}, end"), bytes, || {
                reducer.conclude(&total, &results, output).unwrap()
            });
        }
    }
}

/// The figure is for one argument.
fn maps(input: &[u8], output: &mut [u8]) {
    use {DType::*, Function::*};
    let (cells, flags) = (&input[..BYTES], (0..BYTES / 4).map(|_| fastrand::u8(..2)));
    let (flags, zeros): (Vec<u8>, _) = (flags.collect(), Cells::new(BYTES));
    let (a, b, seven) = (Some(cells), Some(&input[BYTES..][..BYTES]), None);
    let cases: [(Function, DType, &[Option<_>]); _] = [
        (Add, Float32, &[a, b]),
        (Add, Float32, &[a, seven]),
        (Divide, Float32, &[a, seven]),
        (Less, Float32, &[a, b]),
        (Less, Float32, &[a, seven]),
        (Where, Float32, &[Some(&flags), a, seven]),
        (Maximum, Float32, &[a, seven]),
        (Hypot, Float32, &[a, b]),
        (Hypot, Float64, &[a, b]),
        (Power, Float32, &[a, seven]),
        (Cast(Float32), Float64, &[a]),
        (Cast(Float32), Int32, &[a]),
        (Cast(Int16), Float32, &[Some(&zeros[..])]),
        (Invert, Bool, &[a]),
    ];
    for (function, input, arguments) in cases {
        let seven = u64::from(7f32.to_bits()).to_le_bytes();
        let constants = arguments.iter().map(|cells| cells.is_none().then_some(seven)).collect();
        let op = Map { function, input, constants };
        let inputs: Vec<_> = arguments.iter().flatten().copied().collect();
        let output = &mut output[..BYTES / input.size() * op.output().size()];
        let suffix = if inputs.len() < arguments.len() { ", a constant" } else { "" };
        let name = format!("map {function:?}, {input}{suffix}").to_lowercase();
        report(&name, BYTES, || map(&op, &inputs, output).unwrap());
    }
}

/// The figure is for the output.
fn gathers(input: &[u8], output: &mut [u8]) {
    let along = |axis| Index::Along { axis, offset: 0 };
    let by = |axis, place: fn(u64) -> u64| Index::Lookup {
        axis,
        start: 0,
        places: (0..TILE[axis]).map(place).collect(),
    };
    let cases: [(&str, &[Index], &[u64]); _] = [
        ("a scalar", &[], &[]),
        ("the first axis", &[along(0)], &[16]),
        ("a middle axis", &[along(2)], &[32]),
        ("the last axis", &[along(3)], &[128]),
        ("a map", &[along(2), along(3)], &[40, 200]),
        ("by day", &[by(0, |x| (x + 9) % 20), along(2), along(3)], &[20, 32, 256]),
        ("by month", &[by(0, |x| x / 10), along(2), along(3)], &[2, 32, 256]),
        ("transposed", &[along(3), along(2), along(0)], &[128, 32, 16]),
        ("by day, last axis", &[by(3, |x| (x + 9) % 100), along(0), along(2)], &[100, 16, 32]),
        ("in no order", &[along(0), along(2), by(3, |x| x * 37 % 128)], &[16, 32, 128]),
    ];
    let to = Region::of_shape(&TILE);
    for (name, indices, shape) in cases {
        let from = Region::of_shape(shape);
        let table = &input[..4 * from.cells() as usize];
        let work = || gather(indices, 4, (&from, table), (&to, output));
        report(&format!("gather {name}"), BYTES, work);
    }
}

/// Round-trips a column of the array, and what each operation makes of it.
fn codec() {
    let region = Region::of_shape(&[1024, 1, 32, 1024]).plus(&[0, 0, 96, 0]);
    let mut source = vec![0f32; region.cells() as usize];
    Generator::new(1, &[1024, 4, 256, 1024], 0).fill(&region, cast_slice_mut(&mut source));
    let along = |axis, kind| {
        let scanner = Scanner::new(Scan { kind, axis, reverse: false }, DType::Float32, 32);
        let (mut lane, mut output) = (scanner.lane(&region, None, None), source.clone());
        lane.feed(&region, cast_slice(&source), None, Some(cast_slice_mut(&mut output))).unwrap();
        output
    };
    let scan = |kind| along(0, kind);
    let reaches = [2, 3].map(|axis| Reach { axis, before: 1, after: 1, periodic: false }).into();
    let op = Stencil { kind: StencilKind::Smooth { center_weight: 1.0 }, reaches };
    let (mut smoothed, window) = (source.clone(), op.window(&region, &region));
    let (boxes, output) = ([(region.clone(), cast_slice(&source))], cast_slice_mut(&mut smoothed));
    stencil(&op, DType::Float32, &window, &boxes, output, &mut Scratch::default());

    // Noise in the low bits, which the float32 cells lack.
    let mut rng = fastrand::Rng::with_seed(1);
    let wide: Vec<f64> = source.iter().map(|&cell| f64::from(cell) + rng.f64() * 1e-4).collect();
    let short: Vec<i16> = source.iter().map(|cell| (cell * 100.0) as i16).collect();
    round_trip("source", DType::Float32, &region, cast_slice(&source));
    round_trip("cumsum", DType::Float32, &region, cast_slice(&scan(SUM)));
    round_trip("cumsum, middle axis", DType::Float32, &region, cast_slice(&along(2, SUM)));
    round_trip("cumsum, last axis", DType::Float32, &region, cast_slice(&along(3, SUM)));
    round_trip("ffill", DType::Float32, &region, cast_slice(&scan(FILL)));
    round_trip("cummax", DType::Float32, &region, cast_slice(&scan(ScanKind::Max)));
    round_trip("smooth", DType::Float32, &region, cast_slice(&smoothed));
    round_trip("float64", DType::Float64, &region, cast_slice(&wide));
    round_trip("int16", DType::Int16, &region, cast_slice(&short));
    let integers = source.iter().map(|cell| ((cell - 273.15) * 100.0).round());
    let single: Vec<f32> = integers.clone().map(|k| k * 0.01 + 273.15).collect();
    let double: Vec<f64> = integers.map(|k| f64::from(k) * 0.01 + 273.15).collect();
    round_trip("unpacked to float32", DType::Float32, &region, cast_slice(&single));
    round_trip("unpacked to float64", DType::Float64, &region, cast_slice(&double));
}

/// Times tiles with different coasts.
fn round_trip(name: &str, dtype: DType, region: &Region, cells: &[u8]) {
    /// Together the tiles are larger than the cache, so each is encoded several times in a row.
    const REPEATS: usize = 16;
    let packing = [Packing::new(0.01, 273.15)];
    let hints = &packing[..usize::from(name.starts_with("unpacked"))];
    let crop = |nth: u64| {
        let tile = Region::of_shape(&TILE).plus(&[nth * 128 + 48, 0, 96, nth * 128]);
        let mut part = Cells::new(tile.cells() as usize * dtype.size());
        halocline_core::copy_cells((region, cells), (&tile, &mut part), dtype.size());
        part
    };
    let tiles: Vec<Cells> = (0..8).map(crop).collect();
    let bytes = tiles[0].len();
    let (mut room, mut decoded) = (vec![0; tile::bound(bytes)], Cells::new(bytes));
    let encode = |cells: &Cells| {
        let len = tile::encode_with(dtype, &TILE, cells, true, hints, &mut room);
        room[..len].to_vec()
    };
    let encoded: Vec<Vec<u8>> = tiles.iter().map(encode).collect();
    let all = tiles.len() * bytes;
    let ratio = encoded.iter().map(Vec::len).sum::<usize>() as f64 / all as f64;
    report(&format!("encode {name}, to {ratio:.3}"), REPEATS * all, || {
        for nth in 0..REPEATS * tiles.len() {
            black_box(tile::encode_with(
                dtype,
                &TILE,
                &tiles[nth / REPEATS],
                true,
                hints,
                &mut room,
            ));
        }
    });
    report(&format!("decode {name}"), all, || {
        for encoded in &encoded {
            tile::decode(dtype, &TILE, encoded, &mut decoded).unwrap();
        }
    });
}
