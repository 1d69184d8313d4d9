//! Matrix products against one sum at a time.

use fastrand::Rng;
use halocline_core::{DType, Product, Region, Role};
use halocline_kernels::{ProductKernel, Width};

use crate::cells::{Cells, pick, random_region};

/// The cells of an input that go into one result.
fn terms(input: &Cells, product: &Product, result: &[u64]) -> Vec<f64> {
    let along = |(axis, own): (usize, &std::ops::Range<u64>)| {
        let is_whole = product.roles[axis] == Role::Summed || own.end - own.start == 1;
        if is_whole { own.clone() } else { result[axis]..result[axis] + 1 }
    };
    let line: Region = input.region.0.iter().enumerate().map(along).collect();
    line.points().map(|it| input.float(input.region.place(&it) as usize)).collect()
}

#[test]
fn a_product_has_the_bits_of_its_definition_at_every_width() {
    for seed in 0..150 {
        let rng = &mut Rng::with_seed(seed);
        let mut roles = vec![Role::Rows, Role::Columns, Role::Summed];
        roles.extend(
            (0..rng.u8(..3))
                .map(|_| pick(rng, &[Role::Rows, Role::Columns, Role::Summed, Role::Batch])),
        );
        rng.shuffle(&mut roles);
        let mut all = random_region(rng, roles.len(), 40_000);
        if seed % 5 == 0 {
            let side = |role: &Role| {
                if *role == Role::Summed { 0..rng.u64(257..600) } else { 3..rng.u64(5..80) }
            };
            roles = vec![Role::Rows, Role::Summed, Role::Columns];
            all = roles.iter().map(side).collect();
        }
        let product = Product { roles, windows: all.shape() };
        let without = |role| product.axes(role).fold(all.clone(), |it, axis| it.with(axis, 0..1));
        let input = pick(rng, &[DType::Float32, DType::Float64]);
        let [a, b] = [Role::Columns, Role::Rows].map(|it| Cells::random(rng, input, &without(it)));
        let mut due = Cells::blank(pick(rng, &[input, DType::Float64]), &without(Role::Summed));
        for (place, point) in due.region.points().enumerate() {
            let pairs = terms(&a, &product, &point).into_iter().zip(terms(&b, &product, &point));
            let add = |sum: f64, &(a, b): &(f64, f64)| match input {
                DType::Float32 => (a as f32).mul_add(b as f32, sum as f32).into(),
                _ => a.mul_add(b, sum),
            };
            let total = Vec::from_iter(pairs)
                .chunks(256)
                .fold(0.0, |it, run| it + run.iter().fold(0.0, add));
            due.set_float(place, total);
        }
        let mut kernel = ProductKernel::new(&product, input);
        Width::each(|width| {
            let mut found = Cells::blank(due.dtype, &due.region);
            let inputs = [&a, &b].map(|it| (&it.region, it.bytes()));
            kernel.run(inputs, due.dtype, (&due.region, found.bytes_mut()));
            assert!(found == due, "seed {seed} differs at {width:?}");
        });
    }
}
