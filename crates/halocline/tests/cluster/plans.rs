//! Random plans over every operation and several sources give the reference's bits.

use std::{iter, mem, ops::Range, time::Duration};

use fastrand::Rng;
use futures::{StreamExt, future, stream};
use halocline::{client::committed, model::Job};
use halocline_core::{CoordValues, DType, ErrorKind};
use halocline_reference::{Array, Error, Sources, draw};
use serde_json::{Value, json};

use crate::{
    bits::seeds,
    cases::Cases,
    jobs::{Stored, schema},
    lab::Lab,
    plan_reruns::{daily, forward_plans, heat},
};

/// A stored source, and the stored arrays that plans on it may open.
pub struct Scene<'a> {
    pub lab: &'a Lab,
    pub source: Stored,
    pub others: Sources,
}

impl<'a> Scene<'a> {
    pub async fn new(lab: &'a Lab, name: &str, source: Array, others: Sources) -> Self {
        future::join_all(others.iter().map(|(name, array)| lab.put(name, array.clone()))).await;
        Self { lab, source: lab.put(name, source).await, others }
    }

    pub fn expected(&self, steps: &Value) -> Result<Array, Error> {
        self.source.cells.apply_with(steps, &self.others)
    }

    /// Frees its arrays, so that a long run does not fill the disk.
    pub async fn purge(&self) {
        for name in self.others.keys().chain([&self.source.info.name]) {
            self.lab.client.remove(name, true).await.unwrap();
        }
        // There is none if the last output became the source.
        drop(self.lab.client.remove(&self.output(), true).await);
    }

    fn output(&self) -> String {
        format!("{}-out", self.source.info.name)
    }

    async fn run(&self, steps: &Value) -> halocline_core::Result<Job> {
        let request = self.source.request(steps, &self.output());
        let job = self.lab.end(self.lab.client.submit(&request, Duration::ZERO).await?).await;
        committed(&job)?;
        Ok(job)
    }

    /// Runs a plan, and says how its output differs from the reference's.
    async fn compare(&self, steps: &Value, expected: &Array) -> Result<Job, String> {
        let job = self.run(steps).await.map_err(|cause| format!("{cause:?}"))?;
        let (info, client) = (job.result.as_ref().unwrap(), &self.lab.client);
        if info.schema != schema(expected) {
            return Err(format!("{:?}, not {:?}", info.schema, schema(expected)));
        }
        let coords = client.labels(info).await.unwrap().coords;
        for dim in &expected.dims {
            let found = coords.iter().find(|it| it.name == *dim).map(|it| numbers(&it.values));
            if found.as_ref() != expected.coords.get(dim).map(|it| &it.values) {
                return Err(format!("{dim} has the labels {found:?}"));
            }
        }
        let cells = client.read_all(info).await.map_err(|cause| format!("{cause:?}"))?;
        match expected.difference(&cells) {
            None if job.stats.counts["disagreements"] == 0 => Ok(job),
            difference => Err(difference.unwrap_or("the replicas disagreed".into())),
        }
    }

    /// Runs a plan that must commit the reference's output. A failure is told with as few of the
    /// steps as still fail.
    pub async fn check(&self, steps: &Value) -> Result<Stored, String> {
        let expected = self.expected(steps).unwrap();
        let mut fault = match self.compare(steps, &expected).await {
            Ok(job) => return Ok(Stored::new(job, expected)),
            Err(fault) => fault,
        };
        let mut steps = steps.clone();
        for place in (0..steps.as_array().unwrap().len()).rev() {
            let mut fewer = steps.clone();
            fewer[place] = json!({"op": "isel", "ranges": {}});
            if let Ok(expected) = self.expected(&fewer)
                && let Err(other) = self.compare(&fewer, &expected).await
            {
                (steps, fault) = (fewer, other);
            }
        }
        let Stored { info, .. } = &self.source;
        Err(format!("{fault}\n  {:?}, bricks {:?}\n  {steps}", info.schema, info.brick_shape))
    }

    /// Runs a plan that the reference has no answer for.
    async fn check_wrong(&self, steps: &Value, cause: &Error) -> Result<(), String> {
        match self.run(steps).await {
            Err(refusal) if refusal.kind == ErrorKind::Invalid => Ok(()),
            other => Err(format!(
                "{:?}, although {cause}\n  {:?}\n  {steps}",
                other.map(|job| job.state),
                self.source.info.schema
            )),
        }
    }
}

fn numbers(values: &CoordValues) -> Vec<f64> {
    let CoordValues::Numbers(dtype, bytes) = values else { panic!("labels are numbers here") };
    let len = [(bytes.len() / dtype.size()) as u64];
    Array::from_bytes(&["x"], &dtype.to_string(), &len, &len, bytes.to_vec()).unwrap().floats()
}

/// A labelled array of any type, though mostly of floats.
pub fn random_source(seed: u64, rng: &mut Rng, cells: u64) -> Array {
    let dtype = DType::ALL[if rng.u8(..3) == 0 { rng.usize(..11) } else { rng.usize(9..11) }];
    let mut cases = Cases::new(seed);
    // The labels of a much longer axis would be past the limit for a plan.
    let mut arrays = iter::repeat_with(|| cases.array(dtype, cells));
    draw::labelled(rng, arrays.find(|it| it.shape.iter().all(|&len| len < 5000)).unwrap())
}

/// Runs a few seeds at a time, so that jobs also share the nodes.
pub async fn each_seed(default: Range<u64>, case: impl AsyncFn(u64) -> Result<(), String>) {
    let attempt = async |seed| {
        let fault = case(seed).await.err()?;
        eprintln!("seed {seed}: {fault}\n");
        Some(seed)
    };
    let attempts = stream::iter(seeds(default)).map(attempt).buffer_unordered(4);
    let failed: Vec<u64> = attempts.filter_map(future::ready).take(20).collect().await;
    assert!(failed.is_empty(), "seeds {failed:?} failed");
}

async fn random_plans(lab: &Lab, seeds: Range<u64>, cells: u64) {
    drawn_plans(lab, draw::plan, seeds, cells).await;
}

async fn drawn_plans(lab: &Lab, draw: draw::Drawer, seeds: Range<u64>, cells: u64) {
    each_seed(seeds, async |seed| {
        let (rng, name) = (&mut Rng::with_seed(seed), format!("in{seed}"));
        let source = random_source(seed, rng, cells);
        let others = draw::companions(rng, &source, &name);
        let mut scene = Scene::new(lab, &name, source, others).await;
        for operations in [if seed.is_multiple_of(4) { 20 } else { 7 }, 2, 1, 4, 3] {
            let plan = draw(rng, &scene.source.cells, &scene.others, operations);
            let output = scene.check(&plan.steps).await?;
            for (steps, cause) in &plan.wrong {
                scene.check_wrong(steps, cause).await?;
            }
            // An output may have an origin or dropped dimensions, and shares its source's replicas.
            if output.cells.count() > 20 && rng.bool() {
                let Stored { info, cells, .. } = mem::replace(&mut scene.source, output);
                scene.others.insert(info.name, cells);
            }
        }
        scene.purge().await;
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn on_five_nodes_with_tiny_bricks() {
    random_plans(&Lab::start("--nodes 5 --brick-bytes 256").await, 0..16, 2000).await;
}

#[tokio::test]
async fn analyses_on_five_nodes_with_tiny_bricks() {
    drawn_plans(&Lab::start("--nodes 5 --brick-bytes 256").await, draw::analysis, 0..12, 2000)
        .await;
}

#[tokio::test]
async fn statistics_on_five_nodes_with_tiny_bricks() {
    drawn_plans(&Lab::start("--nodes 5 --brick-bytes 256").await, draw::statistics, 0..12, 2000)
        .await;
}

#[tokio::test]
async fn programs_on_five_nodes_with_tiny_bricks() {
    let lab = Lab::start("--nodes 5 --brick-bytes 256").await;
    drawn_plans(&lab, draw::with_programs, 0..4, 1000).await;
}

#[tokio::test]
async fn statistics_on_bricks_of_several_tiles() {
    drawn_plans(
        &Lab::start("--nodes 5 --brick-bytes 160KiB").await,
        draw::statistics,
        50..52,
        40_000,
    )
    .await;
}

/// Windows cross chunks, bricks and tiles, and other steps come before and after them.
#[tokio::test]
async fn blocks_of_any_shape() {
    for (bricks, seeds) in [("600", 0..12), ("8KiB", 12..24)] {
        let lab = Lab::start(&format!("--nodes 5 --brick-bytes {bricks}")).await;
        each_seed(seeds, async |seed| {
            let rng = &mut Rng::with_seed(seed);
            let source = Cases::new(seed).array(DType::ALL[rng.usize(9..11)], 6000);
            let scene = Scene::new(&lab, &format!("in{seed}"), source, Sources::default()).await;
            let Array { dims, shape, chunks, .. } = &scene.source.cells;
            for fold in ["sum", "mean", "min", "max", "count"] {
                let (axis, dim) = rng.choice(dims.iter().enumerate()).unwrap();
                let windows = chunks.iter().map(|&chunk| rng.u64(1..=chunk.min(6)));
                let windows = Value::from_iter(dims.iter().cloned().zip(windows));
                let min_count = (fold == "sum").then(|| rng.u8(..4));
                let mut steps = [(); 3].map(|()| match rng.u8(..6) {
                    0 => json!({"op": "negative"}),
                    1 => json!({"op": "cumsum", "dim": dim}),
                    2 => json!({"op": "rolling", "dim": dim, "window": 2, "fold": "max"}),
                    _ => json!({"op": "isel", "ranges": {}}),
                });
                steps[1] = json!({"op": "coarsen", "windows": windows, "fold": fold, "pad": true, "min_count": min_count});
                match rng.u8(..4) {
                    0 => steps[0] = json!({"op": "isel", "ranges": {dim: {"start": rng.u64(..shape[axis]), "stop": null}}}),
                    1 => steps[2] = json!({"op": "sum", "dims": [dim]}),
                    _ => {}
                }
                scene.check(&json!(steps)).await?;
            }
            scene.purge().await;
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn reductions_of_transposed_arrays() {
    let lab = Lab::start("--nodes 5 --brick-bytes 900").await;
    each_seed(0..16, async |seed| {
        let rng = &mut Rng::with_seed(seed);
        let source = random_source(seed, rng, 2000);
        let scene = Scene::new(&lab, &format!("in{seed}"), source, Sources::default()).await;
        let mut dims = scene.source.cells.dims.clone();
        for fold in ["sum", "mean", "min", "max", "count"] {
            rng.shuffle(&mut dims);
            let reduced = Vec::from_iter(dims.iter().filter(|_| rng.bool()));
            let by = (rng.u8(..3) == 0).then_some("time.month");
            let steps = json!([
                {"op": "transpose", "dims": dims},
                {"op": "isel", "ranges": {&dims[0]: {"start": -rng.i8(1..30), "stop": null}}},
                {"op": "abs"},
                {"op": fold, "dims": reduced, "by": by},
            ]);
            if scene.expected(&steps).is_ok() {
                scene.check(&steps).await?;
            }
        }
        scene.purge().await;
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn reductions_of_one_plane_of_a_transposed_array() {
    let lab = Lab::start("--nodes 5 --brick-bytes 900").await;
    each_seed(0..16, async |seed| {
        let source = random_source(seed, &mut Rng::with_seed(seed), 2000);
        let scene = Scene::new(&lab, &format!("in{seed}"), source, Sources::default()).await;
        let dims = Vec::from_iter(scene.source.cells.dims.iter().rev());
        for reduced in dims[1..].chunks(1).chain([&dims[1..]]).filter(|it| !it.is_empty()) {
            let steps = json!([
                {"op": "transpose", "dims": dims},
                {"op": "isel", "ranges": {dims[0]: -1}},
                {"op": "max", "dims": reduced},
            ]);
            scene.check(&steps).await?;
        }
        scene.purge().await;
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn analyses_on_seven_nodes_of_which_two_are_dead() {
    let lab = Lab::start("--nodes 7 --brick-bytes 1500").await;
    lab.kill(&[1, 6]).await;
    drawn_plans(&lab, draw::analysis, 100..106, 3000).await;
}

#[tokio::test]
async fn analyses_of_lines_so_long_that_their_tiles_are_narrowed_first() {
    let lab = Lab::start("--nodes 5 --brick-bytes 4KiB").await;
    let (sea, _) = daily([4, 200, 200], [4, 16, 16]);
    let scene = Scene::new(&lab, "sea", sea, Sources::new()).await;
    let steps = json!([
        {"op": "isel", "ranges": {"lat": {"start": 3}}},
        {"op": "quantile", "q": [0.1, 0.5], "dims": ["lat", "lon"]},
    ]);
    let job = scene.compare(&steps, &scene.expected(&steps).unwrap()).await.unwrap();
    assert_eq!(job.progress.stages, 3);
}

#[tokio::test]
async fn on_eleven_nodes_of_which_two_are_dead() {
    let lab = Lab::start("--nodes 11 --brick-bytes 1500 --no-compress").await;
    lab.kill(&[1, 6]).await;
    random_plans(&lab, 100..108, 3000).await;
}

#[tokio::test]
async fn on_bricks_of_a_cell_or_two() {
    random_plans(&Lab::start("--nodes 6 --brick-bytes 8").await, 200..208, 100).await;
}

#[tokio::test]
async fn on_larger_bricks() {
    random_plans(&Lab::start("--nodes 5 --brick-bytes 160KiB").await, 300..304, 100_000).await;
}

/// Five years of days in 16 columns of 30 bricks, which is enough columns for five nodes.
pub async fn years_in_columns() -> (Lab, Array) {
    (Lab::start("--nodes 5 --brick-bytes 16KiB").await, daily([1900, 32, 30], [8, 4, 4]).0)
}

#[tokio::test]
async fn a_climatology_stays_with_its_years() {
    let (lab, sea) = years_in_columns().await;
    let scene = Scene::new(&lab, "sea", sea, [].into()).await;
    assert_eq!(scene.check(&heat()).await.unwrap().count("copy_bytes_sent"), 0);
}

#[tokio::test]
async fn a_node_fetches_a_table_once_for_all_its_years() {
    let lab = Lab::start("--nodes 5 --brick-bytes 72KiB").await;
    let (sea, others) = daily([4000, 6, 6], [8, 6, 6]);
    let table = others["p90"].bytes.len() as u64;
    let [_, _, heat_waves, ..] = forward_plans();
    let output = Scene::new(&lab, "sea", sea, others).await.check(&heat_waves).await.unwrap();
    // Two nodes lack the table.
    let fetched = output.count("copy_bytes_sent");
    assert!((1..table * 5 / 2).contains(&fetched), "{fetched} bytes, of a table of {table}");
}

#[tokio::test]
async fn a_mean_over_two_dimensions_reads_its_source_once() {
    let lab = Lab::start("--nodes 5").await;
    let scene = Scene::new(&lab, "sea", daily([20, 6, 900], [8, 4, 64]).0, [].into()).await;
    let read = async |op: &str, dims: &[&str]| {
        scene.check(&json!([{"op": op, "dims": dims}])).await.unwrap().count("bytes_read")
    };
    let (once, both) = (read("max", &["lon"]).await, read("mean", &["lat", "lon"]).await);
    assert!(both < once * 3 / 2, "{both} bytes, against {once}");
}
