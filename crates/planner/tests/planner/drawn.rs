//! Random plans, sound and spoiled, give the reference's schema and formulas that replicas can run.

use fastrand::Rng;
use halocline_core::{
    Action, Cut, ErrorKind, Formula, Function, Gather, Labels, Operator, Region, Schema, Step,
    Stored, Table,
};
use halocline_planner::{Calculation, Source, describe, needs_labels, plan};
use halocline_reference::{Array, DType, Error, Sources, draw};
use serde_json::{Value, json};

use crate::{coord, planned, steps, stored};

fn schema(array: &Array) -> Schema {
    Schema {
        dims: array.dims.clone(),
        dtype: array.dtype.name().parse().unwrap(),
        region: Region::of_shape(&array.shape).plus(&array.grid_origin),
        chunks: array.chunks.clone(),
        dropped: 0,
    }
}

/// A small array and its companions, as the reference and as the planner see them.
fn scene(rng: &mut Rng) -> (Array, Sources, Vec<Source>) {
    let dtype = rng.choice(["float32", "float32", "float64", "int8", "uint64", "bool"]).unwrap();
    let (shape, chunks) = ([9, 4, 5].map(|n| rng.u64(2..=n)), [3, 2, 2].map(|n| rng.u64(1..=n)));
    let cell = |_| match (dtype, if rng.u8(..5) == 0 { f64::NAN } else { rng.f64() * 9.0 }) {
        ("float32", x) => (x as f32).to_le_bytes().to_vec(),
        ("float64", x) => x.to_le_bytes().to_vec(),
        ("bool", x) => vec![u8::from(x > 4.0)],
        (_, x) => (x as u64).to_le_bytes()[..DType::named(dtype).unwrap().size()].to_vec(),
    };
    let bytes = (0..shape.iter().product::<u64>()).flat_map(cell).collect();
    let array = Array::from_bytes(&["time", "lat", "lon"], dtype, &shape, &chunks, bytes).unwrap();
    let array = draw::labelled(rng, array);
    let others = draw::companions(rng, &array, "other");
    let source = |(name, array): (&String, &Array)| {
        let coords = array.coords.iter();
        let coords = coords.map(|(dim, own)| coord(dim, own.values.clone(), own.attrs().into()));
        stored(name, schema(array), Labels { coords: coords.collect(), ..Labels::default() }, 64)
    };
    let sources = [(&"sst".into(), &array)].into_iter().chain(&others).map(source).collect();
    (array, others, sources)
}

/// Checks all that the engine takes for granted.
fn check(Calculation { formulas, output, labels, .. }: &Calculation, sources: &[Source]) {
    for (stage, Formula { grid, layout, operators }) in formulas.iter().enumerate() {
        let holds = |stored: &Stored| match *stored {
            Stored::Source(i) => ((i, &None), sources[i].schema.dtype, &sources[i].schema.region),
            Stored::Stage(i) => {
                let earlier = &formulas[..stage][i];
                ((earlier.grid, &earlier.layout), earlier.root().dtype, &earlier.root().wanted)
            }
        };
        assert!(operators.iter().filter(|operator| operator.exchanges()).count() <= 8);
        let mut is_exchanged = vec![false; operators.len()];
        for (place, operator) in operators.iter().enumerate().rev() {
            let is_used = operators[place..].iter().any(|user| user.inputs.contains(&place));
            assert!(is_used || place + 1 == operators.len());
            assert!(operator.wanted.cells() > 0 && operator.domain.contains(&operator.reads()));
            match layout {
                Some(_) if formulas[stage].blocks_above(place).is_some() => {}
                Some(layout) => assert!(layout.numbers(&operator.wanted)),
                None => assert!(sources[*grid].schema.region.contains(&operator.wanted)),
            }
            for &input in &operator.inputs {
                let own = &operators[..place][input];
                let is_uneven = operator.run().is_some() || operator.action.finer().is_some();
                let reads = if is_uneven { operator.reads_of(own) } else { operator.reads() };
                assert!(own.wanted.contains(&reads));
                is_exchanged[input] |= operator.exchanges() || is_exchanged[place];
            }
            match &operator.action {
                Action::Read(stored) => {
                    let (own, dtype, cells) = holds(stored);
                    assert!(
                        (own, dtype) == ((*grid, layout), operator.dtype)
                            && cells.contains(&operator.wanted)
                    );
                }
                Action::Gather(gather @ Gather { table, .. }) => {
                    let cells = match table {
                        Table::Stored(stored) => holds(stored).2,
                        Table::Constant(cells, _) => cells,
                    };
                    assert!(cells.contains(&gather.project(&operator.wanted)));
                }
                Action::Map(map) => {
                    let open = map.constants.iter().filter(|cell| cell.is_none()).count();
                    assert!(
                        open > 0 && open == operator.inputs.len() && map.output() == operator.dtype
                    );
                }
                Action::Reduce(_) => assert!(!is_exchanged[place]),
                Action::Scan(_)
                | Action::Stencil(_)
                | Action::Chain(_)
                | Action::Run(_)
                | Action::Recur(_) => {}
                Action::Cascade(_) => {
                    let is_gather = |it: &Operator| matches!(it.action, Action::Gather(_));
                    assert!(operators[..place].iter().all(is_gather) && layout.is_some());
                    assert_eq!(place + 1, operators.len());
                }
                Action::Blocks(_) | Action::Product(_) => {
                    for finer in formulas[stage].in_pass(&operator.inputs) {
                        let Operator { action, wanted, .. } = &operators[finer];
                        assert!(matches!(action, Action::Gather(_) | Action::Map(_)));
                        assert_eq!(*wanted, operator.reads_of(&operators[finer]));
                    }
                }
                Action::Lines(lines) => {
                    let cells = operator.reads().hull(&operator.wanted);
                    let cuts = layout.as_ref().unwrap().cuts.iter().zip(cells.shape());
                    let spans =
                        |cut: &Cut| if operator.run().is_some() { cut.brick } else { cut.tile };
                    assert!(
                        cuts.skip(lines.first_axis(&cells)).all(|(cut, len)| spans(cut) == len)
                    );
                    assert_eq!(place + 1, operators.len());
                }
            }
        }
    }
    let last = formulas.last().unwrap();
    assert_eq!((&last.root().wanted, last.root().dtype), (&output.region, output.dtype));
    labels.iter().for_each(|labels| drop(labels.encode(output).unwrap()));
}

/// The same, for a plan whose steps have no cause to store a function of cells.
fn check_plain(calculation: &Calculation, sources: &[Source]) {
    check(calculation, sources);
    let (_, earlier) = calculation.formulas.split_last().unwrap();
    for (stage, Formula { operators, .. }) in earlier.iter().enumerate() {
        let function = |place: usize| match &operators[place].action {
            Action::Map(map) => Some(map.function),
            _ => None,
        };
        // These end `diff`, and `interpolate_na` with or without a conversion.
        let root = &operators[operators.len() - 1];
        let is_ending = match function(operators.len() - 1) {
            Some(Function::Subtract | Function::NotEqual | Function::Interpolate { .. }) => true,
            Some(Function::Cast(_)) => {
                matches!(function(root.inputs[0]), Some(Function::Interpolate { .. }))
            }
            _ => false,
        };
        // What a thick stencil takes may be copied first, so that it can fetch whole tiles.
        let has_moved = calculation.formulas[stage..].iter().any(|it| it.layout.is_some());
        let is_copy = has_moved && matches!(root.action, Action::Gather(_));
        assert!(
            root.exchanges() || is_ending || is_copy,
            "an elementwise step is stored: {root:?}"
        );
    }
}

#[test]
fn the_planner_accepts_and_refuses_what_the_reference_does() {
    agrees_with_the_reference(draw::plan, check_plain);
}

#[test]
fn so_it_does_in_an_analysis() {
    agrees_with_the_reference(draw::analysis, check);
}

#[test]
fn so_it_does_in_statistics() {
    agrees_with_the_reference(draw::statistics, check);
}

#[test]
fn so_it_does_with_programs() {
    agrees_with_the_reference(draw::with_programs, check);
}

fn agrees_with_the_reference(draw: draw::Drawer, check: fn(&Calculation, &[Source])) {
    for seed in 0..400 {
        let rng = &mut Rng::with_seed(seed);
        let (array, others, mut sources) = scene(rng);
        let drawn = draw(rng, &array, &others, 1 + seed as usize % 12);
        let context = format!("seed {seed}: {}", drawn.steps);
        let calculation = planned(&sources, &drawn.steps).expect(&context);
        let expected = array.apply_with(&drawn.steps, &others).unwrap();
        assert_eq!(calculation.output.shown(), schema(&expected), "{context}");
        check(&calculation, &sources);
        for (steps, cause) in drawn.wrong.iter().filter(|it| matches!(it.1, Error::Invalid(_))) {
            let Ok(steps) = serde_json::from_value::<Vec<Step>>(steps.clone()) else { continue };
            // A cell that a cast cannot hold is found only when the job runs.
            let may_run = matches!(steps.last(), Some(Step::Astype { .. }));
            assert!(may_run || plan(&sources, &steps, 3).is_err(), "{cause}: {}", json!(steps));
        }
        if !needs_labels(&steps(&drawn.steps)) {
            sources.iter_mut().for_each(|source| source.labels = None);
            assert_eq!(planned(&sources, &drawn.steps).unwrap().formulas, calculation.formulas);
            assert_eq!(calculation.labels, None, "{context}");
        }
    }
}

/// Puts an awkward value of the same kind in place of some of a plan's numbers, texts and lists.
fn spoil(rng: &mut Rng, json: &mut Value) {
    let numbers = json!([0, 1, -1, 2, 255, 16384, 1u64 << 32, i64::MIN, i64::MAX, u64::MAX, 1e308]);
    let texts = json!(["", "time", "lon", "month", "time.season", "lat.day", "nan", "1e99D", "é"]);
    let is_chosen = rng.u8(..25) == 0;
    match json {
        Value::Number(_) if is_chosen => *json = numbers[rng.usize(..11)].clone(),
        Value::String(_) if is_chosen => *json = texts[rng.usize(..9)].clone(),
        Value::Array(items) if is_chosen && rng.bool() => items.extend(items.first().cloned()),
        Value::Array(items) if is_chosen => drop(items.pop()),
        Value::Array(items) => items.iter_mut().for_each(|item| spoil(rng, item)),
        Value::Object(fields) => {
            fields.iter_mut().filter(|(name, _)| *name != "op").for_each(|it| spoil(rng, it.1));
        }
        _ => {}
    }
}

#[test]
fn a_spoiled_plan_is_refused_or_is_sound() {
    survives_spoiling(draw::plan, check_plain);
}

#[test]
fn so_are_spoiled_statistics() {
    survives_spoiling(draw::statistics, check);
}

#[test]
fn so_is_a_spoiled_analysis() {
    survives_spoiling(draw::analysis, check);
}

fn survives_spoiling(draw: draw::Drawer, check: fn(&Calculation, &[Source])) {
    let (mut refused, mut sound) = (0, 0);
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let (array, others, sources) = scene(rng);
        let drawn = draw(rng, &array, &others, 4).steps;
        for _ in 0..100 {
            let mut json = drawn.clone();
            spoil(rng, &mut json);
            let Ok(steps) = serde_json::from_value::<Vec<Step>>(json) else { continue };
            assert!(describe("sst", 1, &steps).len() <= 1000);
            match plan(&sources, &steps, 3) {
                Ok(calculation) => {
                    check(&calculation, &sources);
                    assert_eq!(
                        calculation.explain(&sources, &steps).len(),
                        calculation.formulas.len()
                    );
                    sound += 1;
                }
                Err(cause) => {
                    assert!(matches!(cause.kind, ErrorKind::Invalid | ErrorKind::NotFound));
                    refused += 1;
                }
            }
        }
    }
    assert!(refused > 2000 && sound > 2000, "{refused} were refused, and {sound} sound");
}
