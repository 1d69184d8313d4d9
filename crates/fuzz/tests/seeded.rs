//! Each target, on a fixed series of spoiled inputs and on those that once broke it.

use std::{fs, panic::catch_unwind, path::Path};

use fastrand::Rng;
use halocline_fuzz::{TARGETS, mutate};

fn spoil(name: &str, count: u64) {
    let target = TARGETS.iter().find(|target| target.name == name).unwrap();
    let found = Path::new(env!("CARGO_MANIFEST_DIR")).join("found").join(name);
    for file in fs::read_dir(found).into_iter().flatten() {
        (target.run)(&fs::read(file.unwrap().path()).unwrap());
    }
    let (seeds, mut accepted) = ((target.seeds)(&mut Rng::with_seed(0)), 0);
    for number in 0..count {
        let rng = &mut Rng::with_seed(number);
        let mut input = rng.choice(&seeds).unwrap().clone();
        if target.is_json {
            for _ in 0..rng.u8(1..4) {
                let donor = rng.choice(&seeds).unwrap();
                input = mutate::json(rng, &input, donor);
            }
        } else {
            mutate::bytes(rng, &mut input);
        }
        let outcome = catch_unwind(|| (target.run)(&input));
        accepted += u64::from(
            outcome.unwrap_or_else(|_| panic!("input {number}: {}", input.escape_ascii())),
        );
    }
    // Inputs that all failed the first check, or all passed, would prove little.
    assert!(
        (count / 100..count * 99 / 100).contains(&accepted),
        "{accepted} of {count} were accepted"
    );
}

macro_rules! targets {
    ($($name:ident $count:literal),*) => {$(
        #[test]
        fn $name() {
            spoil(stringify!($name), $count);
        }
    )*};
}

targets!(frames 5000, messages 20_000, pieces 20_000, tiles 20_000, bricks 2000, pages 2000, records 10_000, catalog 200, plans 4000, selections 4000, programs 1500);
