//! Random programs, against the reference.

use fastrand::Rng;
use halocline_kernels::Width;
use halocline_reference::{DType, draw, program::Failed};

use crate::{Given, interpreter, run};

/// `HALOCLINE_PROGRAMS` lengthens it.
#[test]
fn every_width_and_number_of_lanes_gives_the_references_bits_or_its_first_failure() {
    let count = std::env::var("HALOCLINE_PROGRAMS").map_or(200, |it| it.parse().unwrap());
    let failed = (0..count).filter(|&seed| fails(seed)).count() as u64;
    assert!((count / 40..count / 4).contains(&failed), "{failed} of {count} programs fail");
}

fn fails(seed: u64) -> bool {
    let rng = &mut Rng::with_seed(seed);
    let sizes = Vec::from_iter((0..rng.usize(..3)).map(|nth| rng.u64(1..[40, 4][nth])));
    let dims = Vec::from_iter((0..sizes.len()).map(|nth| format!("d{nth}")));
    let kinds = ["bool", "int64", "int64", "float32", "float64"];
    let declared = kinds.map(|kind| (kind, Vec::from_iter((0..dims.len()).filter(|_| rng.bool()))));
    let (program, lines) = (draw::program(rng, &dims, &declared), [3, 40, 70, 290][rng.usize(..4)]);

    let (mut inputs, mut line_bytes) = (Vec::<Given>::new(), Vec::new());
    for (kind, dims) in &declared {
        let length = dims.iter().map(|&dim| sizes[dim] as usize).product::<usize>();
        let taken = match rng.u8(..6) {
            0 => Some(vec![2; lines]),
            1 => Some(Vec::from_iter((0..lines).map(|line| line / 5))),
            2 => Some(Vec::from_iter(0..lines)),
            _ => None,
        };
        inputs.push((draw::program_cells(rng, kind, lines * length), taken));
        line_bytes.push(length * DType::named(kind).unwrap().size());
    }
    let of_line = |line: usize| {
        let own = inputs.iter().zip(&line_bytes).map(|((cells, taken), bytes)| {
            &cells[taken.as_ref().map_or(line, |it| it[line]) * bytes..][..*bytes]
        });
        let outputs = halocline_reference::program::run(&program, &sizes, &Vec::from_iter(own));
        outputs.map_err(|Failed(place)| (line, place))
    };
    let due = (0..lines).map(of_line).collect::<Result<Vec<_>, _>>().map(|lines| {
        Vec::from_iter(
            (0..4).map(|nth| Vec::from_iter(lines.iter().flat_map(|it| it[nth].clone()))),
        )
    });

    let mut messages = Vec::new();
    Width::each(|width| {
        for lanes in [1, rng.usize(2..32), rng.usize(32..256), 256] {
            let (verified, all) = interpreter(&program, &sizes);
            let found = run(&mut (verified, all.with_most_lanes(lanes)), lines, &inputs);
            let found = found.map(|(outputs, _)| outputs).map_err(|failure| {
                messages.push(failure.message.clone());
                (failure.line, failure.message.split_once(": ").map(|it| it.0.to_owned()))
            });
            assert!(
                found == due,
                "seed {seed}, {width:?}, {lanes} lanes: {:?}",
                (found.err(), due.clone().err())
            );
        }
    });
    assert!(messages.is_sorted_by(|a, b| a == b), "seed {seed}: {messages:?}");
    due.is_err()
}
