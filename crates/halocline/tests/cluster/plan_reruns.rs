//! Plans that are run again, after their sources have changed or not.

use std::{ops::Range, time::Duration};

use fastrand::Rng;
use halocline::{client::Placing, model::Where};
use halocline_core::{DType, Region, Schema, copy_cells};
use halocline_reference::{Array, Calendar, Coordinate, Sources, draw};
use serde_json::{Value, json};

use crate::{
    cases::Cases,
    jobs::{Stored, labels, schema, smooth},
    lab::Lab,
    plans::{Scene, each_seed, random_source},
};

impl Lab {
    /// Makes an array equal `after` by writing one stretch of it, at its end or else inside it.
    async fn write(&self, name: &str, after: &Array, axis: usize, part: Range<u64>) -> Stored {
        let (dim, len) =
            (&after.dims[axis], self.client.array(name, None).await.unwrap().schema.shape[axis]);
        let new = after.isel(dim, part.clone()).unwrap().at_origin(&after.grid_origin);
        let region = Where::Indices([(dim.clone(), [part.start, part.end])].into());
        let is_append = part.start == len;
        let placing = Placing {
            append_dim: is_append.then(|| dim.clone()),
            region: (!is_append).then_some(region),
        };
        let (shape, cells) = (Schema::from(&schema(&new)), new.bytes.clone().into());
        let job = self.client.put_at(name, &placing, &shape, labels(&new), cells).await.unwrap();
        Stored::new(job, after.clone())
    }

    /// Replaces a short stretch of an array with cells from elsewhere in it.
    async fn patch(&self, rng: &mut Rng, name: &str, before: &Array) -> Stored {
        let (mut after, axis) = (before.clone(), rng.usize(..before.dims.len()));
        let (whole, size) = (Region::of_shape(&before.shape), before.dtype.size());
        let start = rng.u64(..before.shape[axis]);
        let part = start..(start + rng.u64(1..3)).min(before.shape[axis]);
        let written = whole.with(axis, part.clone());
        let cells = (0..written.cells()).map(|_| rng.usize(..before.count()) * size);
        let cells = Vec::from_iter(cells.flat_map(|at| &before.bytes[at..at + size]).copied());
        copy_cells((&written, &cells), (&whole, &mut after.bytes), size);
        self.write(name, &after, axis, part).await
    }
}

/// Runs a few plans again after each of: two appends, a patch, and a patch of every other source.
async fn random_reruns(lab: &Lab, draw: draw::Drawer, seeds: Range<u64>, cells: u64) {
    each_seed(seeds, async |seed| {
        let (rng, name) = (&mut Rng::with_seed(seed), format!("in{seed}"));
        let all = random_source(seed, rng, cells);
        let longest = (0..all.dims.len()).max_by_key(|&axis| all.shape[axis]).unwrap();
        let (dim, len) = (&all.dims[longest], all.shape[longest]);
        let ends = [len - 1 - rng.u64(1..=len / 4 + 1), len - 1, len].map(|end| end.max(1));
        let until = |end| all.isel(dim, 0..end).unwrap();
        let others = draw::companions(rng, &all, &name);
        let mut scene = Scene::new(lab, &name, until(ends[0]), others).await;
        let plans = [2, 3, 5].map(|it| draw(rng, &scene.source.cells, &scene.others, it));
        for turn in 0..5 {
            match turn {
                1 | 2 if ends[turn - 1] < ends[turn] => {
                    let part = ends[turn - 1]..ends[turn];
                    scene.source = lab.write(&name, &until(part.end), longest, part).await;
                }
                3 => scene.source = lab.patch(rng, &name, &scene.source.cells).await,
                4 => {
                    for (name, array) in &mut scene.others {
                        *array = lab.patch(rng, name, array).await.cells;
                    }
                }
                _ => {}
            }
            // An operand that was cut to fit no longer does once the source has grown.
            let fresh = (turn == 2).then(|| draw(rng, &all, &scene.others, 3));
            for plan in plans.iter().chain(&fresh).filter(|it| scene.expected(&it.steps).is_ok()) {
                scene.check(&plan.steps).await.map_err(|fault| format!("turn {turn}: {fault}"))?;
            }
        }
        scene.purge().await;
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn random_plans_follow_appends_and_region_writes() {
    random_reruns(&Lab::start("--nodes 5 --brick-bytes 900").await, draw::plan, 400..408, 2000)
        .await;
}

#[tokio::test]
async fn random_analyses_follow_appends_and_region_writes() {
    random_reruns(&Lab::start("--nodes 5 --brick-bytes 900").await, draw::analysis, 400..408, 2000)
        .await;
}

#[tokio::test]
async fn random_programs_follow_appends_and_region_writes() {
    let lab = Lab::start("--nodes 5 --brick-bytes 900").await;
    random_reruns(&lab, draw::with_programs, 400..404, 1000).await;
}

#[tokio::test]
async fn random_statistics_follow_appends_and_region_writes() {
    random_reruns(
        &Lab::start("--nodes 5 --brick-bytes 900").await,
        draw::statistics,
        400..408,
        2000,
    )
    .await;
}

#[tokio::test]
async fn random_plans_follow_writes_to_larger_bricks() {
    random_reruns(
        &Lab::start("--nodes 5 --brick-bytes 160KiB").await,
        draw::plan,
        500..502,
        100_000,
    )
    .await;
}

/// Daily cells with gaps, and the map `mmm` and the table `p90` that go with them, on other grids.
pub fn daily(shape: [u64; 3], chunks: [u64; 3]) -> (Array, Sources) {
    let mut sea = Cases::new(1).sea(DType::Float32, shape, chunks);
    let values = (0..shape[0]).map(|day| 24.0 * day as f64).collect();
    sea.coords.insert("time".into(), Coordinate { values, calendar: Some(Calendar::Standard) });
    let [_, lat, lon] = shape;
    let bytes = |seed, days| Cases::new(seed).sea(DType::Float32, [days, lat, lon], chunks).bytes;
    let mmm = Array::from_bytes(&["lon", "lat"], "float32", &[lon, lat], &[3, 1], bytes(2, 1));
    let dims = ["dayofyear", "lat", "lon"];
    let mut p90 = Array::from_bytes(&dims, "float32", &[366, lat, lon], &[7, 1, 5], bytes(3, 366));
    let days = Coordinate { values: (1..=366).map(f64::from).collect(), calendar: None };
    p90.as_mut().unwrap().coords.insert("dayofyear".into(), days);
    (sea, [("mmm".into(), mmm.unwrap()), ("p90".into(), p90.unwrap())].into())
}

/// Calculations on [`daily`] in which no day depends on days long after it.
pub fn forward_plans() -> [Value; 5] {
    let (start, sum) =
        (json!({"op": "isel", "ranges": {}}), json!({"op": "cumsum", "dim": "time"}));
    let fill = json!({"op": "ffill", "dim": "time", "limit": 7});
    let heating_weeks = json!([
        start, {"op": "open", "source": "mmm"}, {"op": "recall", "step": 0},
        {"op": "subtract", "other": {"step": 1}}, {"op": "greater_equal", "other": 1},
        {"op": "recall", "step": 3}, {"op": "where", "cond": {"step": 4}, "other": 0},
        {"op": "rolling", "dim": "time", "window": 84, "fold": "sum"}, {"op": "divide", "other": 7},
    ]);
    let heat_waves = json!([
        start, {"op": "open", "source": "p90"}, {"op": "recall", "step": 0},
        {"op": "greater", "other": {"step": 1}, "by": "time.dayofyear"}, {"op": "invert"},
        {"op": "recall", "step": 3}, {"op": "cumsum", "dim": "time", "reset": {"step": 4}},
    ]);
    let fronts = json!([
        fill, smooth(3)[0], {"op": "differentiate", "coord": "lat"}, {"op": "recall", "step": 1},
        {"op": "differentiate", "coord": "lon"}, {"op": "hypot", "other": {"step": 2}},
    ]);
    let to_date = json!([{"op": "cumsum", "dim": "time", "by": "time.year"}]);
    [json!([fill, smooth(1)[0], sum]), heating_weeks, heat_waves, fronts, to_date]
}

/// The running total of anomalies from the source's own climatology.
pub fn heat() -> Value {
    json!([
        {"op": "isel", "ranges": {}}, {"op": "mean", "by": "time.dayofyear"},
        {"op": "recall", "step": 0}, {"op": "subtract", "other": {"step": 1}, "by": "time.dayofyear"},
        {"op": "cumsum", "dim": "time"},
    ])
}

#[tokio::test]
async fn after_an_append_a_forward_plan_computes_only_the_tail() {
    let (lab, days) = (Lab::start("--nodes 5 --brick-bytes 128KiB").await, 6000);
    let (all, others) = daily([days + 1, 4, 16], [1, 4, 16]);
    let mut scene = Scene::new(&lab, "sea", all.isel("time", 0..days).unwrap(), others).await;
    let mut cold = Vec::new();
    for steps in forward_plans() {
        cold.push((scene.check(&steps).await.unwrap(), steps));
    }
    scene.source = lab.write("sea", &all, 0, days..days + 1).await;
    let row = scene.source.info.brick_shape[0];
    assert!(row * 8 < days);
    for (cold, steps) in cold {
        let rerun = scene.check(&steps).await.unwrap();
        let (chunks, read) = (rerun.count("chunks_computed"), rerun.read_to_compute());
        assert!(chunks <= row && read * 3 < cold.read_to_compute(), "{chunks}, {read} for {steps}");
    }
}

#[tokio::test]
async fn a_replica_of_whole_columns_sends_nothing_along_time() {
    let lab = Lab::start("--nodes 5 --threads 1 --brick-bytes 16KiB").await;
    let (sea, others) = daily([1900, 32, 40], [8, 2, 4]);
    let scene = Scene::new(&lab, "sea", sea, others).await;
    assert!(scene.source.info.brick_shape[0] * 6 < 1900, "{:?}", scene.source.info.brick_shape);
    let (fill, sum) =
        (json!({"op": "ffill", "dim": "time"}), json!({"op": "cumsum", "dim": "time"}));
    let along_time = [
        json!([fill, sum]),
        json!([{"op": "cumsum", "dim": "time", "reverse": true}]),
        json!([{"op": "isel", "ranges": {"time": {"start": 700, "stop": 1800}}}, sum]),
        json!([{"op": "interpolate_na", "dim": "time", "max_gap": "5D"}]),
    ];
    for steps in along_time {
        let output = scene.check(&steps).await.unwrap();
        let sent = ["carry_bytes_sent", "halo_bytes_sent"].map(|it| output.count(it));
        assert!(sent == [0, 0] || output.count("hedges") > 0, "{sent:?} for {steps}");
    }
    // Some of these carries come from the tree.
    let later = json!({"op": "isel", "ranges": {"time": {"start": 700}}});
    let both_ways = json!([{"op": "interpolate_na", "dim": "time"}, sum]);
    for steps in [json!([sum, later]), json!([fill, smooth(1)[0], sum]), both_ways] {
        scene.check(&steps).await.unwrap();
    }
}

#[tokio::test]
async fn derivatives_of_a_smoothing_share_its_halo() {
    let lab = Lab::start("--nodes 5 --brick-bytes 1MiB").await;
    let (sea, others) = daily([8, 300, 500], [8, 32, 64]);
    let scene = Scene::new(&lab, "sea", sea, others).await;
    let plans = [
        json!([smooth(4)[0]]),
        json!([
            smooth(3)[0], {"op": "differentiate", "coord": "lat"}, {"op": "recall", "step": 0},
            {"op": "differentiate", "coord": "lon"}, {"op": "hypot", "other": {"step": 1}},
        ]),
    ];
    let mut read = Vec::new();
    for steps in plans {
        read.push(scene.check(&steps).await.unwrap().count("bytes_read"));
    }
    // A boundary for each derivative would add half as much again.
    assert!(read[1] * 10 < read[0] * 12, "{read:?}");
}

#[tokio::test]
async fn a_resubmit_reuses_all_and_reads_the_versions_that_the_first_job_did() {
    let lab = Lab::start("--nodes 5 --brick-bytes 16KiB").await;
    let (sea, others) = daily([800, 6, 8], [4, 2, 2]);
    let scene = Scene::new(&lab, "sea", sea, others).await;
    let mut firsts = Vec::new();
    for steps in forward_plans().into_iter().chain([heat(), json!([{"op": "mean"}])]) {
        firsts.push(scene.check(&steps).await.unwrap());
    }
    for (name, array) in &scene.others {
        lab.patch(&mut Rng::with_seed(1), name, array).await;
    }
    for first in firsts {
        let job = lab.client.resubmit(first.job.id, Duration::ZERO).await.unwrap();
        let again = Stored::new(lab.end(job).await, first.cells);
        lab.check(&again).await;
        assert_eq!(again.count("chunks_computed"), 0, "{:?}", again.info.made_by);
    }
}

/// Changes one number or flag somewhere in a plan, if it comes upon one.
fn nudge(rng: &mut Rng, part: &mut Value) {
    let mut inner = match part {
        Value::Array(items) => Vec::from_iter(items),
        Value::Object(fields) => Vec::from_iter(fields.values_mut()),
        Value::Bool(flag) => return *flag = !*flag,
        _ => {
            let whole = part.as_i64().map(|it| json!(it + if rng.bool() { 1 } else { -1 }));
            return *part =
                whole.or(part.as_f64().map(|it| json!(it + 0.5))).unwrap_or(part.take());
        }
    };
    if !inner.is_empty() {
        let place = rng.usize(..inner.len());
        nudge(rng, inner.swap_remove(place));
    }
}

#[tokio::test]
async fn reuse_never_confuses_plans_or_labels_that_differ_a_little() {
    let lab = Lab::start("--nodes 5 --brick-bytes 900").await;
    each_seed(600..608, async |seed| {
        let (rng, name) = (&mut Rng::with_seed(seed), format!("in{seed}"));
        let source = random_source(seed, rng, 1000);
        let others = draw::companions(rng, &source, &name);
        let mut scene = Scene::new(&lab, &name, source, others).await;
        let steps = draw::plan(rng, &scene.source.cells, &scene.others, 3).steps;
        let mut outputs = vec![scene.check(&steps).await?.cells];
        for _ in 0..100 {
            let mut other = steps.clone();
            nudge(rng, &mut other);
            if outputs.len() < 6 && scene.expected(&other).is_ok_and(|it| !outputs.contains(&it)) {
                outputs.push(scene.check(&other).await?.cells);
            }
        }
        // The same cells with other labels have the same bricks.
        scene.source = lab.put(&name, draw::labelled(rng, scene.source.cells.clone())).await;
        if scene.expected(&steps).is_ok() {
            scene.check(&steps).await?;
        }
        scene.purge().await;
        Ok(())
    })
    .await;
}
