//! Every cluster gives the reference's bits, and so the same bits as every other.

use std::{fs, ops::Range, panic::AssertUnwindSafe};

use futures::{
    FutureExt, StreamExt,
    future::{self, join_all},
    stream,
};
use halocline::model::JobState;
use halocline_core::{DType, ErrorKind, Region, limits};
use halocline_reference::{Array, Error};
use serde_json::json;

use crate::{
    cases::Cases,
    jobs::{SMALL_BRICKS, cumsum, sea, smooth},
    lab::{Folder, Lab},
};

pub fn seeds(default: Range<u64>) -> Range<u64> {
    std::env::var("HALOCLINE_TEST_SEEDS").map_or(default, |range| {
        let (start, end) = range.split_once("..").expect("a range of seeds, such as 0..5000");
        start.parse().unwrap()..end.parse().unwrap()
    })
}

/// Runs a few cases at a time, so that jobs also share the nodes.
async fn random_cases(lab: &Lab, default_seeds: Range<u64>, cells: u64) {
    let attempt = |seed| async move {
        AssertUnwindSafe(random_case(lab, seed, cells)).catch_unwind().await.err().map(|_| seed)
    };
    let attempts = stream::iter(seeds(default_seeds)).map(attempt).buffer_unordered(4);
    let failed: Vec<u64> = attempts.filter_map(future::ready).take(5).collect().await;
    assert!(failed.is_empty(), "seeds {failed:?} failed");
}

/// Two random jobs on an upload, another on the output of each, and then a delicate sum.
async fn random_case(lab: &Lab, seed: u64, cells: u64) {
    let (mut cases, turn) = (Cases::new(seed), seed as usize / 2);
    let dtypes = if seed.is_multiple_of(2) { &DType::ALL[..] } else { &DType::ALL[9..] };
    let (input, output) = (format!("in{seed}"), format!("out{seed}"));
    let upload = lab.put(&input, cases.array(dtypes[turn % dtypes.len()], cells)).await;
    lab.check(&upload).await;
    for _ in 0..2 {
        let mut source = upload.clone();
        for _ in 0..2 {
            let steps = cases.steps(&source.cells);
            if let Err(cause) = source.cells.apply(&steps) {
                assert!(matches!(cause, Error::Overflow { .. }), "{cause}");
                let job = lab.run(&source.request(&steps, &output)).await;
                assert_eq!(job.error.map(|error| error.kind), Some(ErrorKind::Invalid), "{steps}");
            } else {
                source = lab.compute(&source, &steps, &output).await;
            }
        }
    }
    let (array, steps) = cases.delicate_sum(cells);
    lab.compute(&lab.put(&input, array).await, &steps, &output).await;
}

#[tokio::test]
async fn five_nodes_with_tiny_bricks() {
    random_cases(&Lab::start("--nodes 5 --brick-bytes 256").await, 0..44, 2000).await;
}

#[tokio::test]
async fn thirteen_nodes_with_other_bricks_and_no_compression() {
    let lab = Lab::start("--nodes 13 --brick-bytes 1500 --no-compress").await;
    random_cases(&lab, 0..44, 2000).await;
}

#[tokio::test]
async fn two_of_eight_nodes_dead() {
    let lab = Lab::start("--nodes 8 --brick-bytes 700").await;
    lab.kill(&[1, 6]).await;
    random_cases(&lab, 0..22, 2000).await;
}

#[tokio::test]
async fn bricks_of_a_cell_or_two() {
    random_cases(&Lab::start("--nodes 6 --brick-bytes 8").await, 100..122, 120).await;
}

#[tokio::test]
async fn default_bricks_on_larger_arrays() {
    random_cases(&Lab::start("--nodes 5").await, 200..222, 600_000).await;
}

#[tokio::test]
async fn each_vector_width() {
    let cpu = fs::read_to_string("/proc/cpuinfo").unwrap();
    let widths = [("baseline", ""), ("avx2", "avx2"), ("avx512", "avx512vl")];
    for (width, _) in widths.into_iter().filter(|(_, feature)| cpu.contains(feature)) {
        let folder = Folder::new().await.env("HALOCLINE_SIMD", width);
        let lab = folder.start("--nodes 2 --copies 1 --brick-bytes 48KiB").await;
        let log = fs::read_to_string(lab.cluster.nodes[0].dir.with_extension("log")).unwrap();
        assert!(log.to_lowercase().contains(&format!("simd={width}")), "{log}");
        random_cases(&lab, 300..344, 40_000).await;
    }
}

#[tokio::test]
async fn carries_and_halos_cross_between_nodes_and_bricks_do_not() {
    let lab = Lab::start(&format!("--nodes 13 {SMALL_BRICKS}")).await;
    let sea = lab.put("sea", sea(1)).await;
    let heat = lab.compute(&sea, &cumsum(), "heat").await;
    assert!(heat.count("carry_bytes_sent") > 0 && heat.count("halo_bytes_sent") == 0);
    let soft = lab.compute(&sea, &smooth(1), "soft").await;
    assert!(soft.count("halo_bytes_sent") > 0 && soft.count("carry_bytes_sent") == 0);
    for output in [heat, soft] {
        assert_eq!((output.count("bricks_total"), output.count("disagreements")), (32, 0));
        // On a busy machine a replica may seem stalled, and then its bricks do travel.
        assert!(output.count("copy_bytes_sent") == 0 || output.count("stand_ins") > 0);
    }
}

#[tokio::test]
async fn margins_wrap_round_short_axes_many_times() {
    let lab = Lab::start("--nodes 5 --brick-bytes 24").await;
    for (lat, lon) in [(1, 1), (1, 2), (2, 1), (2, 2), (2, 9), (7, 3)] {
        let array = Cases::new(lat * lon).sea(DType::Float32, [2, lat, lon], [1, 1, 2]);
        let sea = lab.put("sea", array).await;
        for passes in [1, 4, 33] {
            let both = ["lon", "lat"];
            let steps = json!([{"op": "smooth", "dims": both, "periodic": both, "passes": passes}]);
            lab.compute(&sea, &steps, "soft").await;
            lab.compute(&sea, &smooth(passes), "soft").await;
        }
    }
}

#[tokio::test]
async fn arguments_at_their_limits() {
    let lab = Lab::start("--nodes 5 --brick-bytes 200").await;
    let cells = Cases::new(1).sea(DType::Float64, [9, 12, 8], [1; 3]).bytes;
    let dims = ["a", "time", "b", "c", "d", "e", "lat", "lon"];
    let (shape, vast) = ([3, 3, 1, 2, 2, 1, 6, 4], limits::AXIS_CELLS);
    let chunks = [1, vast, vast, 1, vast - 1, 1, 4, vast];
    let array = Array::from_bytes(&dims, "float64", &shape, &chunks, cells).unwrap();
    let sea = lab.put("sea", array).await;
    let weighted =
        |weight: f64| json!([{"op": "smooth", "dims": ["a", "d"], "center_weight": weight}]);
    let last = json!({"op": "isel", "ranges": {"time": {"start": -1, "stop": i64::MAX}}});
    let requests = [
        weighted(f64::MAX),
        weighted(5e-324),
        smooth(limits::PASSES),
        json!([{"op": "bfill", "dim": "lat", "limit": u64::MAX}]),
        json!([{"op": "cumsum", "dim": "lon", "reverse": true}, last, cumsum()[0]]),
        json!(vec![&cumsum()[0]; 256]),
    ];
    join_all(requests.iter().map(|steps| lab.compute(&sea, steps, "out"))).await;
}

#[tokio::test]
async fn an_integer_sum_fails_exactly_when_a_prefix_does_not_fit() {
    let lab = Lab::start("--nodes 5 --brick-bytes 16").await;
    let line = |cells: &[i64]| {
        let bytes = cells.iter().flat_map(|cell| cell.to_le_bytes()).collect();
        Array::from_bytes(&["time"], "int64", &[cells.len() as u64], &[1], bytes).unwrap()
    };
    let wide_subtrees = lab.put("a", line(&[i64::MIN, 0, i64::MAX, i64::MAX, -5, 6])).await;
    let sums = lab.compute(&wide_subtrees, &cumsum(), "sums").await;

    let mut cells = [0; 60];
    (cells[2], cells[47], cells[48]) = (i64::MAX, 1, -1);
    let one_too_many = lab.put("b", line(&cells)).await;
    let cropped = json!([cumsum()[0], {"op": "isel", "ranges": {"time": {"stop": 9}}}]);
    for steps in [cumsum(), cropped] {
        let job = lab.run(&one_too_many.request(&steps, "sums")).await;
        assert_eq!(job.state, JobState::Failed);
        let message = job.error.unwrap().message;
        assert!(message.contains("47"), "{message}");
        assert_eq!(lab.current("sums").await, Ok(sums.info.version));
    }
}

#[tokio::test]
async fn any_box_of_a_selection_reads_through_any_node() {
    let lab = Lab::start(&format!("--nodes 7 {SMALL_BRICKS}")).await;
    let steps = json!([{"op": "isel", "ranges": {"time": {"start": 37}, "lon": {"start": 3}}}]);
    let part = lab.compute(&lab.put("sea", sea(1)).await, &steps, "part").await;
    let mut rng = fastrand::Rng::with_seed(1);
    for node in (0..lab.size()).cycle().take(42) {
        let (mut expected, mut ranges) = (part.cells.clone(), Vec::new());
        for (dim, &len) in part.cells.dims.iter().zip(&part.cells.shape) {
            let start = rng.u64(..len);
            let range = start..rng.u64(start + 1..=len);
            expected = expected.isel(dim, range.clone()).unwrap();
            ranges.push(range);
        }
        let cells = lab.via(node).read(&part.info, &Region::from_iter(ranges)).await.unwrap();
        assert_eq!(expected.difference(&cells), None);
    }
}
