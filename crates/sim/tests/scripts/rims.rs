//! Halos that come from stored rims: what they save, and that no fault in one changes a cell.

use fastrand::Rng;
use halocline_catalog::Version;
use halocline_core::Region;
use halocline_engine::{Rims, Sharing};
use halocline_platform::sim::{DiskFaults, Machine};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, RIM_SEEDS, Setup, miscalculate, run, run_flawed, suspects};
use serde_json::{Value, json};

use crate::{SECOND, committed, derive, miscalculation::spoil_once, on_reached, play};

/// Sixteen bricks of 32 x 16 x 16 cells, once it has grown to fill them.
const SHAPE: [u64; 3] = [24, 64, 64];
/// Each replica reads its own copy for its output, and the rest is for the rims and their lists.
const WITH_RIMS: f64 = 3.5;

fn cluster(seed: u64, brick_bytes: u64, rims: Rims) -> Cluster {
    let mut setup = Setup::new(seed);
    setup.settings.brick_bytes = Some(brick_bytes);
    (setup.settings.rims, setup.settings.sharing) = (rims, Sharing::Never);
    Cluster::new(setup)
}

fn usual_cluster() -> Cluster {
    cluster(0, 64 << 10, Rims::Always)
}

/// Cells that hardly compress, with a few gaps.
pub fn noise(rng: &mut Rng, shape: &[u64], chunks: &[u64]) -> Array {
    let dims: &[_] = if shape.len() == 3 { &["time", "y", "x"] } else { &["time", "z", "y", "x"] };
    let cell = |_| if rng.u8(..16) == 0 { f64::NAN } else { rng.f64() - 0.5 }.to_le_bytes();
    let cells = (0..shape.iter().product::<u64>()).flat_map(cell).collect();
    Array::from_bytes(dims, "float64", shape, chunks, cells).unwrap()
}

fn usual_array() -> Array {
    noise(&mut Rng::with_seed(5), &SHAPE, &[8, 16, 16])
}

async fn upload(client: &Client<'_>) -> Version {
    committed(client, client.upload("a", usual_array()).await).await.0
}

fn smooth() -> Value {
    json!({"op": "smooth", "dims": ["y", "x"], "periodic": ["x"]})
}

/// Runs a job with nothing to reuse, and counts the copies of its source that were read.
async fn readings(client: &Client<'_>, source: &Version, steps: Value) -> f64 {
    let counts = derive(client, source, &steps).await.1.stats.counts;
    client.remove("b", true).await;
    client.cluster.sleep(10 * SECOND).await;
    assert_eq!(counts["bricks_reused"], 0);
    counts["bytes_read"] as f64 / source.schema.bytes() as f64
}

async fn assert_has_rims(client: &Client<'_>, source: &Version) {
    let readings = readings(client, source, json!([smooth()])).await;
    assert!(readings < WITH_RIMS, "{readings:.2} readings");
}

fn rim_files(machine: &Machine) -> Vec<(String, u64)> {
    machine.drive().files().into_iter().filter(|(path, _)| path.contains("/rim-")).collect()
}

#[test]
fn an_upload_and_an_import_have_rims_from_the_start() {
    play(&usual_cluster(), async |client, _| {
        assert_has_rims(client, &upload(client).await).await;
        let import = client.import("c", usual_array(), &[1, 64, 64]).await;
        assert_has_rims(client, &committed(client, import).await.0).await;
    });
}

#[test]
fn a_fill_under_a_smoothing_runs_over_the_rims_alone() {
    play(&usual_cluster(), async |client, _| {
        let steps =
            json!([{"op": "ffill", "dim": "time"}, smooth(), {"op": "cumsum", "dim": "time"}]);
        let readings = readings(client, &upload(client).await, steps).await;
        assert!(readings < WITH_RIMS, "{readings:.2} readings");
    });
}

#[test]
fn rims_follow_appends_and_region_writes() {
    play(&usual_cluster(), async |client, _| {
        let mut source = upload(client).await;
        for [time, y] in [[24..25, 0..64], [25..40, 0..64], [3..20, 10..40]] {
            let edit = client.edit(&source, Region::from_iter([time, y, 0..64])).await;
            source = committed(client, edit.unwrap()).await.0;
            assert_has_rims(client, &source).await;
        }
    });
}

#[test]
fn rims_that_are_lost_or_rotted_cost_one_job_a_reading_and_blame_nobody() {
    let harms: [fn(&Machine, &str, u64); 3] = [
        |machine, path, _| machine.drive().mount().remove_file(path).unwrap(),
        |machine, path, _| machine.drive().flip_bit(path, 40).unwrap(),
        |machine, path, size| machine.drive().flip_bit(path, size / 3).unwrap(),
    ];
    let cluster = usual_cluster();
    play(&cluster, async |client, _| {
        let source = upload(client).await;
        for harm in harms {
            for machine in &cluster.machines {
                rim_files(machine).iter().for_each(|(path, size)| harm(machine, path, *size));
            }
            assert!(readings(client, &source, json!([smooth()])).await > 5.0);
            assert_has_rims(client, &source).await;
        }
        assert!(suspects(client).await.is_empty());
    });
}

#[test]
fn rims_add_little_to_the_disks_and_give_way_when_one_is_nearly_full() {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(256 << 10);
    let cluster = Cluster::new(setup);
    let size = |files: Vec<(String, u64)>| files.iter().map(|it| it.1).sum::<u64>();
    play(&cluster, async |client, _| {
        let array = noise(&mut Rng::with_seed(5), &[128, 32, 32], &[8, 16, 16]);
        let (source, _) = committed(client, client.upload("c", array).await).await;
        let rims: u64 = cluster.machines.iter().map(|it| size(rim_files(it))).sum();
        let share = rims as f64 / (3 * source.stored_bytes) as f64;
        assert!((0.06..0.12).contains(&share), "{share}");

        let machine = cluster.machines.iter().max_by_key(|it| size(rim_files(it))).unwrap();
        let capacity = Some(size(machine.drive().files()) * 21 / 20);
        machine.drive().set_faults(DiskFaults { capacity, ..DiskFaults::default() });
        client.remove("a", true).await;
        cluster.sleep(10 * SECOND).await;
        assert_eq!(rim_files(machine), []);
        machine.drive().set_faults(DiskFaults::default());
        derive(client, &source, &json!([smooth()])).await;
    });
}

#[test]
fn a_rim_that_was_cut_wrongly_is_outvoted_when_it_is_first_used() {
    // Some of these are an author's, and some a witness's.
    for nth in [0, 40, 80, 120] {
        let cluster = usual_cluster();
        play(&cluster, async |client, _| {
            let culprit = spoil_once(&cluster, "rim", nth);
            derive(client, &upload(client).await, &json!([smooth()])).await;
            assert_eq!(Vec::from_iter(suspects(client).await.into_keys()), [culprit().unwrap()]);
        });
    }
}

#[test]
fn a_halo_that_changes_in_its_authors_memory_is_never_used() {
    let cluster = usual_cluster();
    play(&cluster, async |client, _| {
        let (source, culprit) = (upload(client).await, spoil_once(&cluster, "held halo", 3));
        derive(client, &source, &json!([smooth()])).await;
        assert_eq!(Vec::from_iter(suspects(client).await.into_keys()), [culprit().unwrap()]);
    });
}

#[test]
fn two_nodes_that_have_cut_their_rims_wrongly_alike_are_no_quorum() {
    let cluster = usual_cluster();
    play(&cluster, async |client, _| {
        for machine in &cluster.machines[..2] {
            machine.on_computed(|what, bytes| bytes[5] ^= u8::from(what == "rim"));
        }
        let source = upload(client).await;
        cluster.machines.iter().for_each(|machine| machine.on_computed(|_, _| {}));
        let [first, second] = [0, 1].map(|node| rim_files(&cluster.machines[node]));
        assert!(first.iter().any(|(path, _)| second.iter().any(|it| it.0 == *path)));
        derive(client, &source, &json!([smooth()])).await;
        assert_eq!(Vec::from_iter(suspects(client).await.into_keys()), [0, 1]);
    });
}

#[test]
fn a_node_is_sent_no_halo_from_a_brick_that_it_stores_unless_its_rim_has_rotted() {
    let mut setup = Setup { nodes: 5, ..Setup::new(0) };
    (setup.settings.brick_bytes, setup.settings.sharing) = (Some(8 << 20), Sharing::Never);
    (setup.settings.compress, setup.settings.memory_bytes) = (false, 256 << 20);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, _| {
        let array = noise(&mut Rng::with_seed(5), &[256, 128, 128], &[256, 64, 64]);
        let (source, _) = committed(client, client.upload("a", array).await).await;
        let cells = source.cells;
        let locating = cluster.ask(0, async move |it| it.catalog().locate(cells, None).await);
        let placement = locating.await.unwrap().placement;
        // Each of the four bricks is a shard, and has two neighbours.
        let lacking = |(taker, giver): (u32, u32)| {
            let givers = placement.replicas(giver);
            placement.replicas(taker).iter().filter(|it| !givers.contains(it)).count()
        };
        let pairs = (0..4).flat_map(|brick| [(brick, brick ^ 1), (brick, brick ^ 2)]);
        let least = (pairs.map(lacking).sum::<usize>() * 256 * 64 * 8) as f64;

        let run = async |steps: Value| {
            let counts = derive(client, &source, &steps).await.1.stats.counts;
            client.remove("b", true).await;
            cluster.sleep(10 * SECOND).await;
            let readings = counts["bytes_read"] as f64 / source.schema.bytes() as f64;
            (counts["halo_bytes_sent"] as f64 / least, readings)
        };
        let passes = |count: u32| json!({"op": "smooth", "dims": ["y", "x"], "passes": count});
        for (steps, width, most_read) in [
            (json!([passes(1)]), 1.0, WITH_RIMS),
            (json!([{"op": "ffill", "dim": "time"}, passes(1)]), 1.0, WITH_RIMS),
            (json!([passes(2)]), 2.0, 3.0 + WITH_RIMS),
        ] {
            let (sent, readings) = run(steps.clone()).await;
            assert!(
                sent < 1.1 * width && readings < most_read,
                "{steps}: {sent:.2}, {readings:.2}"
            );
        }
        for machine in &cluster.machines {
            for (path, size) in rim_files(machine) {
                (1..8).for_each(|nth| machine.drive().flip_bit(&path, size * nth / 8).unwrap());
            }
        }
        assert!(run(json!([passes(1)])).await.0 > 1.1);
        assert!(suspects(client).await.is_empty());
    });
}

#[test]
fn nodes_that_use_their_own_wrongly_cut_rims_are_outvoted() {
    for culprits in [1, 2] {
        let cluster = cluster(0, 64 << 10, Rims::Everywhere);
        play(&cluster, async |client, _| {
            for machine in &cluster.machines[..culprits] {
                machine.on_computed(|what, bytes| bytes[5] ^= u8::from(what == "rim"));
            }
            let source = upload(client).await;
            cluster.machines.iter().for_each(|machine| machine.on_computed(|_, _| {}));
            derive(client, &source, &json!([smooth()])).await;
            assert!(suspects(client).await.into_keys().eq(0..culprits));
        });
    }
}

#[test]
fn a_smoothing_outlives_two_authors_that_die_as_they_answer() {
    let cluster = usual_cluster();
    play(&cluster, async |client, _| {
        let source = upload(client).await;
        let victims = [5, 6].map(|node| cluster.machines[node].addr().to_owned());
        on_reached(&cluster, move |machine, step| {
            if step == "halo.before_send" && victims.iter().any(|it| it == machine.addr()) {
                machine.power_cut();
            }
        });
        derive(client, &source, &json!([smooth()])).await;
        assert!(cluster.machines[5..].iter().all(Machine::is_down));
        on_reached(&cluster, |_, _| {});
        (5..7).for_each(|node| cluster.boot(node));
    });
}

/// Steps with a small stencil, which may have a selection or a scan on either side of it.
fn draw_steps(rng: &mut Rng, source: &Version) -> Value {
    let (dims, mut shape, mut steps) = (&source.schema.dims, source.schema.region.shape(), vec![]);
    let mut periodic = Vec::from_iter(["y", "x"].into_iter().filter(|_| rng.bool()));
    let mut select = |rng: &mut Rng| {
        let axis = rng.usize(..shape.len());
        let start = rng.u64(..=shape[axis] / 3);
        shape[axis] = rng.u64((shape[axis] - start).div_ceil(2)..=shape[axis] - start);
        let range = json!({"start": start, "stop": start + shape[axis]});
        (json!({"op": "isel", "ranges": {&dims[axis]: range}}), &dims[axis])
    };
    for _ in 0..rng.u8(..3) {
        steps.push(match rng.u8(..6) {
            0 | 1 => {
                let (step, dim) = select(rng);
                periodic.retain(|it| it != dim);
                step
            }
            2 => json!({"op": rng.choice(["ffill", "bfill"]), "dim": "time", "limit": rng.choice([None, Some(1)])}),
            3 | 4 => json!({"op": "cumsum", "dim": dims[rng.usize(..2)], "reverse": rng.bool()}),
            _ => json!({"op": "fillna", "value": 3}),
        });
    }
    steps.push(match rng.u8(..8) {
        0 => json!({"op": "shift", "dim": rng.choice(["y", "x"]), "by": rng.choice([-1, 1])}),
        1 => json!({"op": "smooth", "dims": ["time", "x"]}),
        kind => json!({"op": "smooth", "dims": ["y", "x"], "periodic": periodic, "passes": 1 + kind / 7}),
    });
    steps.extend(rng.bool().then(|| select(rng).0));
    steps.into()
}

fn draw_edit(rng: &mut Rng, whole: &Region) -> Region {
    let end = whole.0[0].end;
    if rng.bool() {
        return whole.with(0, end..end + rng.u64(1..12));
    }
    let part = |range: &std::ops::Range<u64>| {
        let start = rng.u64(range.clone());
        start..rng.u64(start + 1..=range.end)
    };
    whole.0.iter().map(part).collect()
}

#[test]
fn drawn_stencils_on_drawn_shapes_match_the_reference_through_edits_rot_and_miscalculation() {
    let cases = (0..12).map(|seed| (seed, Rims::Always));
    for (seed, rims) in cases.chain((12..20).map(|seed| (seed, Rims::Everywhere))) {
        println!("seed {seed}");
        let mut rng = Rng::with_seed(seed);
        let cluster = cluster(seed, 2 << rng.u8(10..13), rims);
        play(&cluster, async |client, _| {
            if seed % 3 == 0 {
                miscalculate(&cluster.machines[2], vec!["rim", "halo"], 0.02, rng.fork());
            }
            let mut shape = vec![rng.u64(1..90), rng.u64(1..4), rng.u64(1..12), rng.u64(5..14)];
            shape.drain(1..1 + rng.usize(..2));
            let chunks = Vec::from_iter(shape.iter().map(|&len| rng.u64(1..=len)));
            let upload = client.upload("a", noise(&mut rng, &shape, &chunks)).await;
            let mut source = committed(client, upload).await.0;
            for _ in 0..3 {
                let steps = draw_steps(&mut rng, &source);
                derive(client, &source, &steps).await;
                let edit = client.edit(&source, draw_edit(&mut rng, &source.schema.region)).await;
                source = committed(client, edit.unwrap()).await.0;
                let machine = &cluster.machines[rng.usize(..7)];
                for (path, size) in rim_files(machine) {
                    machine.drive().flip_bit(&path, rng.u64(..size)).unwrap();
                }
                derive(client, &source, &steps).await;
            }
            assert!(suspects(client).await.keys().all(|&node| node == 2 && seed % 3 == 0));
        });
    }
}

#[test]
fn the_first_seeds_with_rims_keep_every_promise() {
    for seed in RIM_SEEDS..RIM_SEEDS + 2 {
        println!("seed {seed}");
        assert!(run(seed).commits > 0 && run_flawed(seed).commits > 0);
    }
}
