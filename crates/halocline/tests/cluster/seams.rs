//! Every stencil on random folded, joined and periodic grids, against the reference.

use fastrand::Rng;
use halocline_reference::{Array, Coordinate, Sources, draw};
use serde_json::{Value, json};

use crate::{
    lab::Lab,
    plans::{Scene, each_seed},
};

const RULES: [&str; 5] = ["missing", "zero", "nearest", "mirror_about_cell", "mirror_about_edge"];

fn pick<T: Clone>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())].clone()
}

/// Pairs most of the faces' edges at random, which makes corners that no globe has.
fn links(rng: &mut Rng, faces: usize, may_rotate: bool) -> Value {
    let mut links = vec![json!({"y": [null, null], "x": [null, null]}); faces];
    let all =
        (0..faces).flat_map(|face| [("y", 0), ("y", 1), ("x", 0), ("x", 1)].map(|it| (face, it)));
    let mut edges = Vec::from_iter(all);
    rng.shuffle(&mut edges);
    if !may_rotate {
        edges.sort_by_key(|(_, (direction, _))| *direction);
    }
    for pair in edges.chunks_exact(2).filter(|_| rng.u8(..6) > 0) {
        for ((face, (from, end)), (other, (to, far))) in [(pair[0], pair[1]), (pair[1], pair[0])] {
            links[face][from][end] = json!([other, to, end == far]);
        }
    }
    links.into()
}

struct Grid {
    seams: Value,
    rotates: bool,
    /// The steps that cut the source down to the grid. The last gives the other component.
    opening: Vec<Value>,
    rows: u64,
}

/// A source with a border of cells to cut off, whose dimensions are in any order.
fn grid(rng: &mut Rng, side: u64) -> (Array, Grid) {
    let (kind, rows) = (rng.u8(..7), rng.u64(4..side));
    let rotates = kind >= 5;
    let columns = if rotates { rows } else { rng.u64(4..side) };
    let mut dims = vec![("time", rng.u64(1..4)), ("y", rows), ("x", columns)];
    let shape = match kind {
        0 => json!({"periodic": [{"dim": ["y"]}, {"dim": ["x", "xu"], "period": 2 * columns + 3}]}),
        1..4 => json!({"tripolar": {"y": ["y"], "x": ["x"], "pivot": pick(rng, &["T", "F"])}}),
        _ => {
            dims.insert(1, ("face", rng.u64(1..7)));
            let links = links(rng, dims[1].1 as usize, rotates);
            let [y, x] = [(); 2].map(|()| pick(rng, &["center", "center", "left", "right"]));
            let x = if rotates { y } else { x };
            json!({"faces": {"dim": "face", "y": {y: "y"}, "x": {x: "x"}, "links": links}})
        }
    };
    let (mut ranges, sizes) = (json!({}), json!({"y": rows, "x": columns}));
    for (dim, len) in &mut dims {
        let (before, after) = (rng.u64(..3) / 2, rng.u64(..3) / 2);
        ranges[*dim] = json!({"start": before, "stop": before + *len});
        *len += before + after;
    }
    if rng.bool() {
        rng.shuffle(&mut dims);
    }
    let (names, lens): (Vec<_>, Vec<_>) = dims.into_iter().unzip();
    let chunks = Vec::from_iter(lens.iter().map(|&len| rng.u64(1..=len)));
    let (dtype, count) =
        (pick(rng, &["float32", "float32", "float64", "int16"]), lens.iter().product());
    let cell = |_| {
        let cell = if rng.u8(..15) == 0 { f64::NAN } else { (rng.f64() - 0.4) * 900.0 };
        match dtype {
            "float32" => (cell as f32).to_le_bytes().to_vec(),
            "float64" => cell.to_le_bytes().to_vec(),
            _ => (cell as i16).to_le_bytes().to_vec(),
        }
    };
    let cells = (0..count).flat_map(cell).collect();
    let mut array = Array::from_bytes(&names, dtype, &lens, &chunks, cells).unwrap();
    let width = lens[names.iter().position(|&it| it == "x").unwrap()];
    let values = (0..width).map(|x| 2.0 * x as f64).collect();
    array.coords.insert("x".into(), Coordinate { values, calendar: None });
    let opening =
        vec![json!({"op": "isel", "ranges": ranges}), json!({"op": "multiply", "other": 3})];
    (
        array,
        Grid {
            seams: json!({"grid": shape, "sizes": sizes}),
            rotates,
            opening,
            rows: rows.min(columns),
        },
    )
}

fn step(rng: &mut Rng, grid: &Grid, may_be_vector: bool) -> Value {
    let (dim, most) = (pick(rng, &["y", "y", "x"]), grid.rows - 2);
    let plane = pick(rng, &[["y", "x"], ["x", "y"], ["y", "x"], ["time", "y"]]);
    let window = |rng: &mut Rng, dim| json!({"dim": dim, "window": rng.u64(1..=most.min(6)), "center": rng.bool()});
    let mut step = match rng.u8(..10) {
        0..3 => json!({"op": "smooth", "dims": plane, "passes": pick(rng, &[1, 1, 2, 3, 7, 18])}),
        3 => {
            json!({"op": "shift", "dim": dim, "by": rng.i64(-(most as i64)..=most as i64), "fill_value": pick(rng, &[None, Some(7)])})
        }
        4 => json!({"op": "diff", "dim": dim, "label": pick(rng, &["upper", "lower"])}),
        5 => json!({"op": "differentiate", "coord": dim, "edge_order": rng.u8(1..3)}),
        6 => {
            let mut step = window(rng, dim);
            (step["op"], step["min_periods"]) = ("rolling".into(), 1.into());
            step["fold"] = pick(rng, &["sum", "mean", "max"]).into();
            step
        }
        7 => {
            let windows =
                Vec::from_iter(plane[rng.usize(..2)..].iter().map(|dim| window(rng, dim)));
            json!({"op": "rolling_var", "windows": windows, "min_periods": 1})
        }
        8 => {
            let mut program =
                draw::program(rng, &plane.map(String::from), &[("float64", vec![0, 1])]);
            program["outputs"][3]["dims"] = json!([]);
            let sizes = Value::from_iter(plane.map(|dim| (dim, rng.u8(1..4))));
            let edges = Value::from_iter(plane.map(|dim| (dim, pick(rng, &RULES))));
            json!({"op": "run", "program": program, "output": 3, "sizes": sizes, "edges": edges})
        }
        _ => {
            let (shape, edges) =
                (plane.map(|_| pick(rng, &[1, 3, 3, 5])), plane.map(|_| pick(rng, &RULES)));
            let weights = Vec::from_iter((0..shape[0] * shape[1]).map(|_| rng.f64()));
            json!({"op": "stencil", "dims": plane, "shape": shape, "weights": weights, "edges": edges, "skipna": rng.bool()})
        }
    };
    let mut seams = grid.seams.clone();
    seams["point"] = pick(rng, &["T", "U", "V", "F"]).into();
    if may_be_vector
        && rng.bool()
        && (!grid.rotates || step["op"] == "shift" || step["op"] == "diff")
    {
        seams["component"] = pick(rng, &["x", "y"]).into();
        seams["other"] = if grid.rotates { json!({"step": 1}) } else { Value::Null };
    }
    step["seams"] = seams;
    step
}

async fn random_grids(flags: &str, seeds: std::ops::Range<u64>, side: u64) {
    let lab = Lab::start(flags).await;
    each_seed(seeds, async |seed| {
        let rng = &mut Rng::with_seed(seed);
        let (source, grid) = grid(rng, side);
        let is_float = source.dtype.is_float();
        let scene = Scene::new(&lab, &format!("in{seed}"), source, Sources::new()).await;
        for _ in 0..6 {
            let mut steps = grid.opening.clone();
            steps.push(json!({"op": "recall", "step": 0}));
            for _ in 0..pick(rng, &[1, 1, 2]) {
                // A program's result has another type than the other component.
                let may_be_vector = is_float && steps.iter().all(|step| step["op"] != "run");
                steps.push(step(rng, &grid, may_be_vector));
            }
            if rng.u8(..3) == 0 {
                let part = json!({"start": rng.u64(..grid.rows)});
                steps.push(json!({"op": "isel", "ranges": {pick(rng, &["y", "x"]): part}}));
            }
            // A random program may fail, and its window may be refused.
            let has_program = steps.iter().any(|step| step["op"] == "run");
            if !has_program || scene.expected(&steps.clone().into()).is_ok() {
                scene.check(&steps.into()).await?;
            }
        }
        scene.purge().await;
        Ok(())
    })
    .await;
}

/// Many small stencils and some arithmetic, each on any of the last few results or on a map of weights.
fn diffusion(rng: &mut Rng, grid: &Grid, is_float: bool) -> Vec<Value> {
    let mut steps = grid.opening.clone();
    steps.push(json!({"op": "mean", "dims": ["time"]}));
    steps.push(json!({"op": "greater", "other": 0}));
    let mut states = vec![0, 1];
    for _ in 0..pick(rng, &[7, 12, 40]) {
        steps.push(json!({"op": "recall", "step": states[states.len() - 1]}));
        let mut stencil = loop {
            let step = step(rng, grid, is_float && !grid.rotates);
            let is_short = step["passes"].as_u64().is_none_or(|it| it < 3)
                && step["by"].as_i64().is_none_or(|it| it.abs() < 4);
            if is_short
                && !["rolling", "rolling_var", "run"].contains(&step["op"].as_str().unwrap())
            {
                break step;
            }
        };
        match rng.u8(..6) {
            0 => {
                stencil = json!({"op": "roll", "dim": pick(rng, &["y", "x"]), "by": rng.i8(-3..4)})
            }
            1 => stencil = json!({"op": "shift", "dim": "y", "by": rng.i8(-2..3), "fill_value": 1}),
            _ => {}
        }
        let earlier = json!({"step": states[states.len() - 1 - rng.usize(..2)]});
        steps.extend([
            stencil,
            json!({"op": "fillna", "value": 0.25}),
            json!({"op": "multiply", "other": {"step": 3}}),
            json!({"op": pick(rng, &["add", "subtract"]), "other": earlier}),
            json!({"op": "multiply", "other": 0.5}),
        ]);
        states.push(steps.len() - 1);
    }
    steps.extend(match rng.u8(..4) {
        0 => Some(json!({"op": "isel", "ranges": {"x": {"start": rng.u64(..grid.rows)}}})),
        1 => Some(json!({"op": "cumsum", "dim": pick(rng, &["y", "x"])})),
        _ => None,
    });
    steps
}

#[tokio::test]
async fn long_chains_of_stencils() {
    let lab = Lab::start("--nodes 5 --brick-bytes 2KiB").await;
    each_seed(200..216, async |seed| {
        let rng = &mut Rng::with_seed(seed);
        let (source, grid) = grid(rng, 60);
        let is_float = source.dtype.is_float();
        let scene = Scene::new(&lab, &format!("in{seed}"), source, Sources::new()).await;
        for _ in 0..2 {
            scene.check(&diffusion(rng, &grid, is_float).into()).await?;
        }
        scene.purge().await;
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn on_tiny_bricks() {
    random_grids("--nodes 5 --brick-bytes 256", 0..16, 14).await;
}

#[tokio::test]
async fn on_bricks_of_several_faces_or_tiles() {
    random_grids("--nodes 5 --brick-bytes 24KiB", 100..106, 50).await;
}
