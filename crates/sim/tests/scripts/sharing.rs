//! Voters that share the reading of their bricks.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use halocline_catalog::Version;
use halocline_engine::Sharing;
use halocline_platform::sim::{Machine, Net};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, SHARING_SEEDS, Setup, run, run_flawed, suspects};
use serde_json::json;

use crate::{
    committed, cumsum, derive, messages::Tap, miscalculation::spoil_once, on_reached, play,
};

const SHAPE: [u64; 2] = [64, 1024];
const SOURCE_BYTES: u64 = 8 * SHAPE[0] * SHAPE[1];

/// Nodes whose disks are much slower than their links.
fn slow_disks(sharing: Sharing) -> Setup {
    let mut setup = Setup { disk_time: Duration::from_millis(50), ..Setup::new(0) };
    let settings = &mut setup.settings;
    (settings.brick_bytes, settings.compress, settings.sharing) = (Some(2048), false, sharing);
    setup
}

async fn upload(client: &Client<'_>) -> Version {
    let mut rng = Rng::with_seed(3);
    let cells = (0..SOURCE_BYTES / 8).flat_map(|_| rng.f64().to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &SHAPE, &[16, 16], cells).unwrap();
    committed(client, client.upload("a", array).await).await.0
}

/// Runs a job in which nobody may be outvoted, and says how many times it read its source.
async fn readings(client: &Client<'_>, source: &Version) -> f64 {
    let (_, job) = derive(client, source, &json!([{"op": "abs"}])).await;
    assert_eq!(job.stats.counts["disagreements"], 0);
    assert!(suspects(client).await.is_empty());
    job.stats.counts["bytes_read"] as f64 / SOURCE_BYTES as f64
}

fn assert_readings(cluster: &Cluster, least: f64, most: f64) {
    play(cluster, async |client, _| {
        let readings = readings(client, &upload(client).await).await;
        assert!((least..most).contains(&readings), "{readings:.2} readings");
    });
}

#[test]
fn voters_with_busy_disks_share_their_reading() {
    assert_readings(&Cluster::new(slow_disks(Sharing::Always)), 1.0, 2.0);
}

#[test]
fn a_small_job_shares_nothing() {
    assert_readings(&Cluster::new(slow_disks(Sharing::WhenUseful)), 3.0, 3.1);
}

/// Changes the tiles of a reply.
type Flaw = fn(&mut Option<Vec<Vec<u8>>>);

/// A cluster whose readers do this to every stretch that they send, and a count of those.
fn with_bad_readers(spoil: Flaw) -> (Cluster, Arc<AtomicUsize>) {
    let (is_stretch, count) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let (is_armed, counter) = (is_stretch.clone(), count.clone());
    let tap = move |reply: Bytes| {
        if !is_armed.swap(false, Relaxed) {
            return reply;
        }
        let (ok, mut tiles): (u8, _) = postcard::from_bytes(&reply).unwrap();
        spoil(&mut tiles);
        counter.fetch_add(1, Relaxed);
        postcard::to_stdvec(&(ok, tiles)).unwrap().into()
    };
    let setup = slow_disks(Sharing::Always);
    let cluster = Cluster::with_handler(setup, move |engine| Arc::new(Tap(engine, tap.clone())));
    on_reached(&cluster, move |_, step| is_stretch.store(step == "stretch.before_send", Relaxed));
    (cluster, count)
}

#[test]
fn wrong_missing_or_evicted_tiles_cost_only_another_read() {
    let flaws: [Flaw; 4] = [
        |tiles| tiles.iter_mut().flatten().for_each(|tile| tile[100] ^= 1),
        |tiles| tiles.iter_mut().flatten().for_each(|tile| tile.truncate(100)),
        |tiles| *tiles = Some(Vec::new()),
        |tiles| *tiles = None,
    ];
    for flaw in flaws {
        let (cluster, spoilt) = with_bad_readers(flaw);
        assert_readings(&cluster, 3.0, 3.1);
        assert!(spoilt.load(Relaxed) > 100);
    }
}

#[test]
fn a_reader_or_a_referee_may_be_lost_at_any_step() {
    let losses: [fn(&Net, &Machine); 3] = [
        |_, machine| machine.power_cut(),
        |net, machine| net.wall(machine.addr()),
        |_, machine| machine.set_stalled(true),
    ];
    let steps = ["stretch.claimed", "stretch.awaited", "stretch.before_send"];
    for (lose, fatal) in losses.into_iter().flat_map(|lose| steps.map(|step| (lose, step))) {
        let cluster = Cluster::new(slow_disks(Sharing::Always));
        play(&cluster, async |client, _| {
            let (source, count) = (upload(client).await, Arc::new(AtomicUsize::new(0)));
            let (net, counter) = (cluster.net.clone(), count.clone());
            on_reached(&cluster, move |machine, step| {
                if step == fatal && counter.fetch_add(1, Relaxed) == 20 {
                    lose(&net, machine);
                }
            });
            readings(client, &source).await;
            assert!(count.load(Relaxed) > 40, "the others go on sharing");
            cluster.net.heal();
            for (node, machine) in cluster.machines.iter().enumerate() {
                machine.set_stalled(false);
                machine.is_down().then(|| cluster.boot(node));
            }
        });
    }
}

#[test]
fn a_voter_that_miscalculates_shared_tiles_is_outvoted() {
    let cluster = Cluster::new(slow_disks(Sharing::Always));
    play(&cluster, async |client, _| {
        let source = upload(client).await;
        let _culprit = spoil_once(&cluster, "cells", 0);
        let (_, job) = derive(client, &source, &cumsum()).await;
        assert_eq!(job.stats.counts["disagreements"], 1);
    });
}

#[test]
fn seeds_in_which_every_job_shares_keep_every_promise() {
    for seed in SHARING_SEEDS..SHARING_SEEDS + 4 {
        println!("seed {seed}");
        assert!(run(seed).commits > 0 && run_flawed(seed).commits > 0);
    }
}
