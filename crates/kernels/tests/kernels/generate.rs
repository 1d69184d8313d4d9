//! Generated cells: pure, frozen, and with the promised statistics.

use fastrand::Rng;
use halocline_core::{DType, Field, Region};
use halocline_kernels::{Generator, Width, tile};

use crate::cells::{Cells, random_part, random_region};

pub fn generate(generator: &Generator, region: &Region) -> Cells {
    let mut cells = Cells::blank(DType::Float32, region);
    generator.fill(region, cells.bytes_mut());
    cells
}

#[test]
fn a_cell_does_not_depend_on_the_tiling_or_the_width() {
    for seed in 0..400 {
        let rng = &mut Rng::with_seed(seed);
        let rank = rng.usize(1..=8);
        let shape = random_region(rng, rank, 20_000).shape();
        let field = if seed < 200 { Field::Simple } else { Field::Ocean };
        let generator = Generator::new(seed, &shape, rng.usize(..rank)).with_field(field);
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

fn ocean(shape: &[u64]) -> Cells {
    generate(&Generator::new(1, shape, 0).with_field(Field::Ocean), &Region::of_shape(shape))
}

#[test]
fn the_oceans_cells_are_frozen() {
    assert_eq!(
        tile::hash(ocean(&[9, 2, 30, 70]).bytes()).to_string(),
        "9fc7f95fbef9c6a1a8f6cb324690b88c"
    );
}

#[test]
fn the_ocean_is_in_celsius_with_a_sea_floor_and_ice_that_moves() {
    let (steps, levels, face) = (366, 5, 30 * 40);
    let cells = ocean(&[steps as u64, levels as u64, 30, 40]);
    let days_of_water = |level: usize, place: usize| {
        let series = (0..steps).map(|t| cells.float((t * levels + level) * face + place));
        series.filter(|x| !x.is_nan()).count()
    };
    let sea = |level| (0..face).filter(|&place| days_of_water(level, place) > 0).count();
    assert!((1..levels).all(|level| sea(level) < sea(level - 1)), "the sea narrows with depth");
    assert!(sea(0) < face * 9 / 10 && sea(levels - 1) > face / 2);

    let freezes = (0..face).filter(|&place| (1..steps).contains(&days_of_water(0, place))).count();
    assert!((face / 10..face / 3).contains(&freezes), "{freezes} places freeze and thaw");

    let values = (0..steps * levels * face).map(|place| cells.float(place));
    let (least, most) = (values.clone().fold(99.0, f64::min), values.fold(-99.0, f64::max));
    assert!((-5.0..-1.0).contains(&least) && (28.0..35.0).contains(&most), "{least} to {most}");
}
