//! Prints each stencil's speed on one core, in GB/s of float32 output, at each vector width.
//!
//! `cargo run --release -p halocline-kernels --example stencils [FILTER]`
//!
//! As in a job, each tile is made from the tiles around it, in lines along the last axis reached.

use std::time::Instant;

use bytemuck::{cast_slice, cast_slice_mut};
use halocline_core::{
    Compensation, DType, Edge, Field, Fold, Reach, Region, Stencil, StencilKind, Variance,
};
use halocline_kernels::{Generator, Scratch, Width, stencil};

fn main() {
    print!("{:56}", "GB/s");
    Width::each(|width| print!("{:>10}", format!("{width:?}")));
    println!();
    for shape in [[16, 32, 128], [64, 4, 256], [64, 8, 128]] {
        for (name, op) in cases(&shape) {
            report(&format!("{name}, tiles of {shape:?}"), &op, &shape, Field::Simple);
        }
    }
    // No lattice holds a whole ocean in Celsius. A deep array's planes are small.
    for shape in [[16, 32, 128], [64, 34, 29], [128, 24, 20], [256, 16, 12]] {
        for passes in [1, 3] {
            let name = format!("smooth Celsius, passes = {passes}, tiles of {shape:?}");
            report(&name, &smooth(passes), &shape, Field::Ocean);
        }
    }
    for passes in [10, 50] {
        let name = format!("smooth Celsius, passes = {passes}, sheets of 192 x 320");
        report(&name, &smooth(passes), &[1, 192, 320], Field::Ocean);
    }
    let few = rolling(0, 84, Fold::Sum, 84);
    report("rolling sum of 84, one series", &few, &[4096, 1, 1], Field::Simple);
}

fn around(axis: usize, margin: u64) -> Reach {
    Reach { axis, before: margin, after: margin, periodic: false }
}

fn plane(kind: StencilKind, margin: u64) -> Stencil {
    Stencil { kind, reaches: vec![around(1, margin), around(2, margin)] }
}

fn smooth(passes: u64) -> Stencil {
    plane(StencilKind::Smooth { center_weight: 1.0 }, passes)
}

fn rolling(axis: usize, width: u64, fold: Fold, min_periods: u64) -> Stencil {
    let reaches = vec![Reach { before: width - 1, ..around(axis, 0) }];
    Stencil { kind: StencilKind::Rolling { fold, min_periods }, reaches }
}

fn cases(shape: &[u64; 3]) -> Vec<(String, Stencil)> {
    let mut cases = Vec::new();
    for width in [7, 84, 365] {
        cases.push((format!("rolling sum of {width}"), rolling(0, width, Fold::Sum, width)));
    }
    for fold in [Fold::Sum, Fold::Mean, Fold::Max] {
        cases.push((format!("rolling {fold:?} of 1 to 84"), rolling(0, 84, fold, 1)));
    }
    cases.push(("rolling sum of 7, last axis".into(), rolling(2, 7, Fold::Sum, 7)));
    for (axis, (steps, bend)) in
        (0..3).flat_map(|axis| [(axis, ("even", 0.0)), (axis, ("uneven", 1e-3))])
    {
        let len = tiles_along(axis) * shape[axis];
        let coordinate = (0..len).map(|at| 3.0 * at as f64 + bend * (at * at) as f64).collect();
        let kind = StencilKind::Gradient { coordinate, edge_order: 1 };
        cases.push((
            format!("gradient, axis {axis}, {steps}"),
            Stencil { kind, reaches: vec![around(axis, 1)] },
        ));
    }
    let (weights, edges) = ([0.1; 9].into(), vec![Edge::Nearest; 2]);
    cases.push((
        "3 x 3 weights".into(),
        plane(StencilKind::Weights { weights, edges, skipna: false }, 1),
    ));
    let (weights, edges, rule) = ([0.1; 9].into(), vec![Edge::Nearest; 2], Compensation::Rescale);
    cases.push((
        "3 x 3 weights, rescaled".into(),
        plane(StencilKind::CompensatedWeights { weights, edges, rule }, 1),
    ));
    let std = StencilKind::Variance(Variance { min_periods: 1, ddof: 0.0, root: true });
    cases.push(("rolling std of 3 x 3".into(), plane(std.clone(), 1)));
    cases.push(("rolling std of 84".into(), Stencil { kind: std, ..rolling(0, 84, Fold::Sum, 1) }));
    for margin in [3, 42] {
        let (weights, edges) = (vec![1.0; 2 * margin + 1].into(), vec![Edge::Missing]);
        let (name, reaches) =
            (format!("{} weights, axis 0", 2 * margin + 1), vec![around(0, margin as u64)]);
        cases.push((
            name,
            Stencil { kind: StencilKind::Weights { weights, edges, skipna: false }, reaches },
        ));
    }
    for passes in [1, 3] {
        cases.push((format!("smooth, passes = {passes}"), smooth(passes)));
    }
    let reaches = vec![Reach { before: 1, ..around(0, 0) }];
    cases.push(("shift".into(), Stencil { kind: StencilKind::Shift { fill: [0; 8] }, reaches }));
    cases
}

fn tiles_along(axis: usize) -> u64 {
    if axis == 0 { 32 } else { 4 }
}

/// Prints the best of several passes over some tiles.
fn report(name: &str, op: &Stencil, shape: &[u64; 3], field: Field) {
    if std::env::args().nth(1).is_some_and(|filter| !name.contains(&filter)) {
        return;
    }
    let is_reached = |axis| op.reaches.iter().any(|reach| reach.axis == axis);
    let count = |axis| if is_reached(axis) { tiles_along(axis) } else { 1 };
    let domain: Region = (0..3).map(|axis| 0..count(axis) * shape[axis]).collect();
    let (map, corner) = match field {
        Field::Simple => ([1024, 2048], [0, 400, 128]),
        Field::Ocean => ([domain.len(1), domain.len(2)], [0; 3]),
    };
    let generator = Generator::new(1, &[1 << 17, map[0], map[1]], 0).with_field(field);
    let tile = |at: Vec<u64>| {
        let region: Region =
            at.iter().zip(shape).map(|(at, len)| at * len..(at + 1) * len).collect();
        let mut cells = lines(&region);
        generator.fill(&region.plus(&corner), cast_slice_mut(&mut cells));
        (region, cells)
    };
    let tiles: Vec<_> = Region::of_shape(&[0, 1, 2].map(count)).points().map(tile).collect();
    let call = |(region, _): &(Region, _)| {
        let window = op.window(&domain, region);
        let near = tiles.iter().filter(|(tile, _)| tile.intersect(&window.outer).is_some());
        (near.map(|(tile, cells)| (tile.clone(), cast_slice(cells))).collect::<Vec<_>>(), window)
    };
    let calls: Vec<_> = tiles.iter().map(call).collect();
    let mut output = lines(&tiles[0].0);
    print!("{name:56}");
    Width::each(|_| {
        let scratch = &mut Scratch::default();
        let time = |_| {
            let start = Instant::now();
            for (boxes, window) in &calls {
                stencil(op, DType::Float32, window, boxes, cast_slice_mut(&mut output), scratch);
            }
            start.elapsed()
        };
        let best = (0..30).map(time).min().unwrap();
        print!("{:10.1}", 4.0 * domain.cells() as f64 / best.as_secs_f64() / 1e9);
    });
    println!();
}

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
struct Line([f32; 16]);

fn lines(region: &Region) -> Vec<Line> {
    vec![Line([0.0; 16]); region.cells() as usize / 16]
}
