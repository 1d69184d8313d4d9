//! Generated cells: pure, frozen, and with the promised statistics.

use fastrand::Rng;
use halocline_core::{DType, Region};
use halocline_kernels::{Generator, Width, tile};

use crate::cells::{Cells, random_part, random_region};

pub fn generate(generator: &Generator, region: &Region) -> Cells {
    let mut cells = Cells::blank(DType::Float32, region);
    generator.fill(region, cells.bytes_mut());
    cells
}

#[test]
fn a_cell_does_not_depend_on_the_tiling_or_the_width() {
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let rank = rng.usize(1..=8);
        let shape = random_region(rng, rank, 20_000).shape();
        let generator = Generator::new(seed, &shape, rng.usize(..rank));
        let whole = generate(&generator, &Region::of_shape(&shape));
        Width::each(|width| {
            let part = random_part(rng, &whole.region);
            assert!(generate(&generator, &part) == whole.crop(&part), "seed {seed}, {width:?}");
        });
    }
}

#[test]
fn cells_are_frozen() {
    let shape = [9, 2, 30, 70];
    let digest = |seed| {
        let cells = generate(&Generator::new(seed, &shape, 0), &Region::of_shape(&shape));
        tile::hash(cells.bytes()).to_string()
    };
    assert_eq!(digest(1), "78bc0ecd9b62747cdc9f95ed65a295a2");
    assert_ne!(digest(1), digest(2));
}

#[test]
fn land_gaps_and_noise_are_as_promised() {
    let (shape, face) = ([16, 100, 200], 20_000_usize);
    let cells = generate(&Generator::new(7, &shape, 0), &Region::of_shape(&shape));
    let series = |column| (0..16).map(|t| cells.float(t * face + column)).collect::<Vec<_>>();
    let sea: Vec<_> = (0..face).map(series).filter(|s| s.iter().any(|x| !x.is_nan())).collect();
    let gaps = sea.iter().flatten().filter(|x| x.is_nan()).count();
    let changes = sea.iter().flat_map(|s| s.chunks(2).map(|pair| pair[1] - pair[0]));
    let changes: Vec<f64> = changes.filter(|x| !x.is_nan()).collect();
    let moment = |n| changes.iter().map(|x| x.powi(n)).sum::<f64>() / changes.len() as f64;

    assert!((sea.len() as f64 / face as f64 - 0.7).abs() < 0.01);
    assert!((gaps as f64 / (16 * sea.len()) as f64 - 0.05).abs() < 0.002);
    assert!(((moment(2) / 2.0).sqrt() - 0.3).abs() < 0.005);
    assert!((moment(4) / moment(2).powi(2) - 3.0).abs() < 0.1);
    assert!(sea.iter().flatten().all(|x| x.is_nan() || (265.0..305.0).contains(x)));
}
