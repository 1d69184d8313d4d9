//! Very many chunks cost no more than a few, and very large ones need no more memory.

use std::{collections::BTreeMap, fs, time::Duration};

use futures::future::join_all;
use halocline::{
    client::{Client, committed, request_id},
    model::{ArrayInfo, Generate, Submit},
};
use halocline_core::{DType, Region};
use halocline_reference::Array;
use serde_json::{Value, json};

use crate::{
    cases::Cases,
    jobs::{cumsum, smooth},
    lab::Lab,
};

const DIMS: [&str; 3] = ["time", "lat", "lon"];

#[tokio::test]
async fn two_hundred_thousand_chunks_of_one_cell() {
    let lab = Lab::start("--nodes 8").await;
    let (shape, bytes) = ([20_000, 2, 5], 1f32.to_le_bytes().repeat(200_000));
    let ones = Array::from_bytes(&DIMS, "float32", &shape, &[1; 3], bytes).unwrap();
    let ones = lab.put("ones", ones).await;
    let counts = lab.compute(&ones, &cumsum(), "counts").await;
    assert!(counts.cells.floats().into_iter().eq((0..200_000).map(|i| f64::from(i / 10 + 1))));
    assert_eq!(counts.count("chunks_computed"), 200_000);
    assert_eq!(lab.compute(&ones, &smooth(1), "mean").await.cells, ones.cells);

    let noise = lab.put("noise", Cases::new(1).sea(DType::Float64, shape, [1; 3])).await;
    lab.compute(&noise, &cumsum(), "sums").await;
    let few =
        json!([{"op": "isel", "ranges": {"time": {"start": 12_345, "stop": 12_350}}}, cumsum()[0]]);
    let few = lab.compute(&noise, &few, "few").await;
    assert_eq!(few.count("chunks_total"), 50);
    assert!(few.count("bricks_total") <= 2);
}

#[tokio::test]
async fn files_syncs_and_messages_do_not_grow_with_chunks() {
    let lab = Lab::start("--nodes 5 --brick-bytes 128KiB").await;
    let sea = |chunks| Cases::new(1).sea(DType::Float32, [256, 64, 64], chunks);
    let (coarse, fine) = (lab.put("a", sea([64, 16, 16])).await, lab.put("b", sea([1; 3])).await);
    for steps in [cumsum(), smooth(1)] {
        let few = lab.compute(&coarse, &steps, "few").await;
        let many = lab.compute(&fine, &steps, "many").await;
        assert_eq!([few.count("chunks_total"), many.count("chunks_total")], [64, 1 << 20]);
        for cost in ["files_created", "fsyncs", "messages"] {
            // The margin is for hedges and substitutes. There are 16,384 times as many chunks.
            let (few, many) = (few.count(cost), many.count(cost));
            assert!(few > 0 && many <= 8 * few, "{cost} grew from {few} to {many}");
        }
    }
}

/// A job's counts, and the writes that the catalog took meanwhile. Repair may add to either, so
/// each is the least of three runs.
async fn least_costs(lab: &Lab, source: &ArrayInfo, steps: &Value) -> BTreeMap<String, u64> {
    let mut least = BTreeMap::new();
    for _ in 0..3 {
        let request =
            Client::request(source, serde_json::from_value(steps.clone()).unwrap(), "out");
        let before = lab.status().await.catalog_writes;
        let job = lab.run(&Submit { reuse: false, ..request }).await;
        committed(&job).unwrap();
        let writes = ("catalog_writes".into(), lab.status().await.catalog_writes - before);
        for (name, count) in job.stats.counts.into_iter().chain([writes]) {
            least.entry(name).and_modify(|least| *least = count.min(*least)).or_insert(count);
        }
    }
    least
}

/// The most sockets that any node has open.
fn most_sockets(lab: &Lab) -> usize {
    let sockets = |node| {
        let open = fs::read_dir(format!("/proc/{}/fd", lab.process(node, "Pid"))).unwrap();
        let targets = open.flatten().flat_map(|entry| fs::read_link(entry.path()));
        targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count()
    };
    (0..lab.size()).map(sockets).max().unwrap()
}

#[tokio::test]
async fn catalog_writes_readers_and_connections_do_not_grow_with_chunks() {
    let lab = Lab::start("--nodes 5 --brick-bytes 32KiB").await;
    for chunks in [[64, 16, 16], [1; 3]] {
        let sea = generate(&lab, [256, 64, 64], chunks).await;
        // A boundary is read by three replicas on each of four sides. A hedge goes to another copy.
        for (steps, readers) in [(cumsum(), 2..=12), (smooth(1), 6..=12)] {
            let costs = least_costs(&lab, &sea, &steps).await;
            assert_eq!(costs["catalog_writes"], 2);
            assert!(readers.contains(&costs["most_readers"]), "{costs:?}");
        }
        // Three channels each way to every node, and a few for listening and for clients.
        assert!(most_sockets(&lab) <= 6 * lab.size() + 10, "{}", most_sockets(&lab));
    }
}

#[tokio::test]
async fn rounds_grow_with_the_logarithm_of_the_chunks_along_time() {
    let lab = Lab::start("--nodes 5 --brick-bytes 1KiB").await;
    for (chunks, bricks, levels) in [(2_000, 8, 1), (20_000, 79, 3), (200_000, 782, 4)] {
        let sea = generate(&lab, [chunks, 1, 1], [1; 3]).await;
        let costs = least_costs(&lab, &sea, &cumsum()).await;
        assert_eq!((costs["chunks_total"], costs["bricks_total"]), (chunks, bricks));
        // Once up and once down the tree, whose blocks each have eight branches.
        assert!((levels..=2 * levels).contains(&costs["most_rounds"]), "{costs:?}");
    }
}

#[tokio::test]
async fn a_small_job_costs_the_same_among_two_million_chunks() {
    // The allocator keeps memory for each thread, so the peak would otherwise depend on the machine.
    let lab = Lab::start("--nodes 1 --copies 1 --brick-bytes 64KiB --threads 4").await;
    let steps = json!([{"op": "isel", "ranges": {"time": {"start": 5, "stop": 55}}}, cumsum()[0]]);
    let small = generate(&lab, [2_000, 2, 5], [1; 3]).await;
    let small = least_costs(&lab, &small, &steps).await;
    let large = generate(&lab, [200_000, 2, 5], [1; 3]).await;
    assert_eq!(least_costs(&lab, &large, &cumsum()).await["chunks_total"], 2_000_000);
    let large = least_costs(&lab, &large, &steps).await;
    for cost in ["chunks_total", "bricks_total", "files_created", "fsyncs", "catalog_writes"] {
        assert_eq!(small[cost], large[cost], "{cost}");
    }
    assert!(large["bytes_read"] <= 2 * small["bytes_read"], "{small:?} grew to {large:?}");
    check_peak_memory(&lab, 192);
}

#[tokio::test]
async fn jobs_that_together_exceed_the_memory_all_finish() {
    let lab = Lab::start("--nodes 5 --memory 32MiB --threads 2").await;
    let sea = Cases::new(1).sea(DType::Float32, [64, 256, 256], [1, 256, 256]);
    let sea = lab.put("sea", sea).await;
    let along = |dim| json!([{"op": "cumsum", "dim": dim, "dtype": "float64"}]);
    let requests = [along("time"), along("lat"), along("lon"), smooth(1), smooth(3), cumsum()];
    join_all(requests.iter().map(|steps| lab.compute(&sea, steps, "out"))).await;
    assert_eq!(lab.current("out").await, Ok(6));
}

/// Eight rows round the middle of every time step.
async fn middle_rows(lab: &Lab, array: &ArrayInfo) -> Array {
    let (shape, chunks) = (&array.schema.shape, &array.schema.chunks);
    let region = Region::of_shape(shape).with(1, shape[1] / 2 - 4..shape[1] / 2 + 4);
    let bytes = lab.client.read(array, &region).await.unwrap();
    Array::from_bytes(&DIMS, "float32", &region.shape(), chunks, bytes).unwrap()
}

async fn generate(lab: &Lab, shape: [u64; 3], chunks: [u64; 3]) -> ArrayInfo {
    let request = Generate {
        ttl: None,
        overwrite: false,
        request_id: request_id(),
        output: "sea".into(),
        dims: DIMS.map(String::from).to_vec(),
        shape: shape.to_vec(),
        chunks: Some(chunks.to_vec()),
        dtype: None,
        field: Default::default(),
        seed: 1,
    };
    let job = lab.end(lab.client.generate(&request, Duration::ZERO).await.unwrap()).await;
    committed(&job).unwrap().clone()
}

/// Six chunks of 200 MB, which together are larger than the bound on memory.
async fn generate_large(lab: &Lab, chunks: [u64; 3]) -> ArrayInfo {
    let sea = generate(lab, [6 * chunks[0], chunks[1], chunks[2]], chunks).await;
    assert_eq!(sea.bytes, 6 * 200_000_000);
    sea
}

/// Runs a job that reaches at most three rows, checks its middle rows, and frees its output.
async fn run_large(lab: &Lab, sea: &ArrayInfo, steps: Value) {
    let input = middle_rows(lab, sea).await;
    assert!(input.floats().iter().any(|cell| cell.is_finite()), "the rows are all land");
    let (name, parsed) = (request_id(), serde_json::from_value(steps.clone()).unwrap());
    let job = lab.run(&Client::request(sea, parsed, &name)).await;
    let inner = |rows: Array| rows.isel("lat", 3..5).unwrap();
    let output = inner(middle_rows(lab, committed(&job).unwrap()).await);
    assert_eq!(inner(input.apply(&steps).unwrap()).difference(&output.bytes), None);
    lab.client.remove(&name, true).await.unwrap();
}

fn check_peak_memory(lab: &Lab, mib: u64) {
    let peak = lab.process(0, "VmHWM");
    assert!(peak.trim_end_matches(" kB").parse::<u64>().unwrap() < mib << 10, "the peak is {peak}");
}

async fn chunks_of_200_mb_fit_in_a_gibibyte(chunks: [u64; 3]) {
    let lab = Lab::start("--nodes 1 --copies 1").await;
    let sea = generate_large(&lab, chunks).await;
    run_large(&lab, &sea, cumsum()).await;
    run_large(&lab, &sea, smooth(1)).await;
    check_peak_memory(&lab, 1024);
}

#[tokio::test]
async fn deep_chunks_of_200_mb_fit_in_a_gibibyte() {
    chunks_of_200_mb_fit_in_a_gibibyte([50, 1000, 1000]).await;
}

/// Here a chunk's carry is twice the size of the chunk.
#[tokio::test]
async fn one_step_chunks_of_200_mb_fit_in_a_gibibyte() {
    chunks_of_200_mb_fit_in_a_gibibyte([1, 5000, 10_000]).await;
}

#[tokio::test]
async fn many_threads_and_jobs_share_one_gibibyte() {
    let lab = Lab::start("--nodes 1 --copies 1 --threads 32 --memory 512MiB").await;
    let sea = generate_large(&lab, [1, 5000, 10_000]).await;
    let jobs = join_all((1..=3).map(|passes| run_large(&lab, &sea, smooth(passes))));
    let row_block = |lat| Region::from_iter([0..6, lat..lat + 250, 0..10_000]);
    let blocks: Vec<_> = (0..5000).step_by(250).map(row_block).collect();
    let reads = join_all((0..3).map(|_| lab.client.download(&sea, blocks.clone(), |_, _| Ok(()))));
    tokio::join!(jobs, reads).1.into_iter().for_each(Result::unwrap);
    check_peak_memory(&lab, 1024);
}

#[tokio::test]
async fn a_long_scan_reads_each_total_once_although_few_fit_in_memory() {
    let lab = Lab::start("--nodes 5 --memory 16MiB --brick-bytes 64KiB").await;
    let source = generate(&lab, [384_000, 16, 16], [4, 16, 16]).await;
    let steps = serde_json::from_value(cumsum()).unwrap();
    let job = lab.run(&Submit { reuse: false, ..Client::request(&source, steps, "sums") }).await;
    committed(&job).unwrap();
    let [totals, bricks] = ["totals_computed", "bricks_total"].map(|name| job.stats.counts[name]);
    assert_eq!(bricks, 6000);
    // The margin is for hedges.
    assert!(totals < bricks * 5 / 4, "{totals} totals were computed for {bricks} bricks");
}
