//! Wide stencils and long windows, whose workers make their own margins from stored tiles.

use fastrand::Rng;
use halocline_catalog::Version;
use halocline_core::Region;
use halocline_sim::{Client, Cluster, Setup, suspects};
use serde_json::{Value, json};

use crate::{committed, derive, miscalculation::spoil_once, play, rims::noise};

fn cluster(seed: u64, brick_bytes: u64) -> Cluster {
    let mut setup = Setup::new(seed);
    setup.settings.brick_bytes = Some(brick_bytes);
    Cluster::new(setup)
}

async fn upload(client: &Client<'_>, shape: &[u64], chunks: &[u64]) -> Version {
    let array = noise(&mut Rng::with_seed(3), shape, chunks);
    committed(client, client.upload("c", array).await).await.0
}

fn smooth(passes: u64) -> Value {
    json!({"op": "smooth", "dims": ["y", "x"], "periodic": ["x"], "passes": passes})
}

fn rolling(window: u64) -> Value {
    json!({"op": "rolling", "dim": "time", "window": window, "fold": "mean", "min_periods": 1})
}

/// Steps of a diffusion that is written with rolls. They are one cascade.
fn diffusion(turns: usize) -> Value {
    let mut steps = vec![json!({"op": "fillna", "value": 0})];
    for (dim, by) in [("x", 1), ("x", -1), ("y", 1), ("y", -1)].repeat(turns) {
        let other = json!({"step": steps.len() - 1});
        steps.extend([
            json!({"op": "roll", "dim": dim, "by": by}),
            json!({"op": "add", "other": other}),
        ]);
    }
    steps.into()
}

/// Each has a source's shape, its steps, and whether those move to other bricks.
fn cases() -> [([u64; 3], Value, bool); 5] {
    [
        ([32, 40, 48], json!([smooth(12)]), true),
        ([1200, 6, 8], json!([rolling(40)]), false),
        ([1200, 6, 8], json!([rolling(900)]), true),
        ([1200, 6, 8], json!([{"op": "shift", "dim": "time", "by": -700}]), false),
        ([32, 40, 48], diffusion(12), true),
    ]
}

#[test]
fn however_far_they_reach_they_need_no_witness_and_send_little() {
    for (shape, steps, moves) in cases() {
        play(&cluster(0, 16 << 10), async |client, _| {
            let source = upload(client, &shape, &[8, shape[1], shape[2]]).await;
            let (output, job) = derive(client, &source, &steps).await;
            let counts = job.stats.counts;
            assert_eq!(output.layout != source.layout, moves, "{steps}");
            assert_eq!(counts["cross_checks"], 0, "{steps}");
            assert!(counts["bytes_sent"] < 6 * source.stored_bytes, "{steps}: {counts:?}");
        });
    }
}

#[test]
fn two_nodes_that_stall_hold_up_no_neighbour() {
    for (seed, (shape, steps, _)) in (0..).zip(cases()) {
        let cluster = cluster(seed, 16 << 10);
        play(&cluster, async |client, _| {
            let source = upload(client, &shape, &[8, shape[1], shape[2]]).await;
            let job = client.derive(&source, &steps, "b").await.unwrap();
            (5..7).for_each(|node| cluster.pause(node, true));
            // The client may itself ask a stalled node, so the time is the job's own.
            let seconds = committed(client, job).await.1.stats.seconds["total"];
            assert!(seconds < 10.0, "{steps}: {seconds} s");
            (5..7).for_each(|node| cluster.pause(node, false));
        });
    }
}

#[test]
fn a_margin_that_one_worker_makes_wrongly_is_outvoted() {
    let cluster = cluster(0, 16 << 10);
    play(&cluster, async |client, _| {
        let source = upload(client, &[1200, 6, 8], &[8, 6, 8]).await;
        let culprit = spoil_once(&cluster, "margin", 5);
        let steps = json!([{"op": "shift", "dim": "time", "by": 40}]);
        derive(client, &source, &steps).await;
        assert_eq!(Vec::from_iter(suspects(client).await.into_keys()), [culprit().unwrap()]);
    });
}

#[test]
fn a_cascade_is_made_again_wherever_a_cell_within_its_reach_has_changed() {
    play(&cluster(0, 4 << 10), async |client, _| {
        let mut source = upload(client, &[4, 96, 96], &[2, 16, 16]).await;
        client.always_reuse();
        derive(client, &source, &diffusion(3)).await;
        for [y, x] in [[0, 95], [47, 48], [63, 31]] {
            let cell = Region::from_iter([1..2, y..y + 1, x..x + 1]);
            source = committed(client, client.edit(&source, cell).await.unwrap()).await.0;
            let counts = derive(client, &source, &diffusion(3)).await.1.stats.counts;
            assert!(counts["bricks_reused"] > 0, "{counts:?}");
        }
    });
}

/// A wide stencil or two, with selections, scans and the source itself on either side.
fn draw_steps(rng: &mut Rng, source: &Version) -> Value {
    let (dims, mut shape) = (&source.schema.dims, source.schema.region.shape());
    let (mut steps, mut is_cut) = (vec![json!({"op": "fillna", "value": 3})], false);
    let (mut same_cells, first) = (0, rng.u8(..3));
    for nth in 0..first + rng.u8(1..4) {
        let axis = rng.usize(..shape.len());
        let (dim, len) = (&dims[axis], shape[axis]);
        let periodic = !is_cut && rng.u8(..3) == 0;
        steps.push(match if nth == first { rng.u8(..5) } else { rng.u8(..12) } {
            0 | 1 => json!({
                "op": "smooth", "dims": ["y", "x"], "passes": rng.u32(2..40),
                "periodic": Vec::from_iter(periodic.then_some(rng.choice(["y", "x"]))),
            }),
            2 | 3 => json!({
                "op": "rolling", "dim": dim, "window": rng.u64(1..len + 3), "center": rng.bool(),
                "fold": rng.choice(["sum", "mean", "max"]), "min_periods": 1, "periodic": periodic,
            }),
            4 => json!({"op": "shift", "dim": dim, "by": rng.i64(-(len as i64)..=len as i64)}),
            5 | 6 => {
                let start = rng.u64(..=len / 3);
                shape[axis] = rng.u64((len - start).div_ceil(2)..=len - start);
                (is_cut, same_cells) = (true, steps.len());
                json!({"op": "isel", "ranges": {dim: {"start": start, "stop": start + shape[axis]}}})
            }
            7 => json!({"op": "ffill", "dim": dim}),
            8 => json!({"op": "cumsum", "dim": dim, "reverse": rng.bool()}),
            _ => json!({"op": "subtract", "other": {"step": same_cells}}),
        });
    }
    steps.into()
}

#[test]
fn drawn_wide_stencils_match_the_reference_before_and_after_an_append() {
    let (seeds, mut moved) = (0..32, 0);
    for seed in seeds.clone() {
        let mut rng = Rng::with_seed(seed);
        play(&cluster(seed, 2 << rng.u8(10..14)), async |client, _| {
            let mut shape = vec![rng.u64(1..40), rng.u64(1..4), rng.u64(5..24), rng.u64(5..30)];
            if seed % 3 == 0 {
                shape = vec![rng.u64(100..600), 1, rng.u64(1..6), rng.u64(1..12)];
            }
            shape.drain(1..1 + rng.usize(..2));
            let chunks = Vec::from_iter(shape.iter().map(|&len| rng.u64(1..=len)));
            let source = upload(client, &shape, &chunks).await;
            let steps = draw_steps(&mut rng, &source);
            println!("seed {seed}: {shape:?} in {chunks:?}, {steps}");
            client.always_reuse();
            moved += u64::from(derive(client, &source, &steps).await.0.layout != source.layout);
            let more: Region = source.schema.region.with(0, shape[0]..shape[0] + rng.u64(1..9));
            let source = committed(client, client.edit(&source, more).await.unwrap()).await.0;
            derive(client, &source, &steps).await;
            assert!(suspects(client).await.is_empty());
        });
    }
    assert!(4 * moved > seeds.end, "only {moved} moved to other bricks");
}
