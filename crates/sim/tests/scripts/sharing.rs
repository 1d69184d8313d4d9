//! Workers that share the reading of their bricks.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicIsize, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use futures::future::BoxFuture;
use halocline_catalog::Version;
use halocline_engine::{Engine, Sharing};
use halocline_platform::{
    Channel, Handler,
    sim::{Machine, Net},
};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, SHARING_SEEDS, Setup, run, run_flawed, suspects};
use parking_lot::Mutex;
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
    upload_as(client, SHAPE, [16, 16]).await
}

async fn upload_as(client: &Client<'_>, shape: [u64; 2], chunks: [u64; 2]) -> Version {
    let mut rng = Rng::with_seed(3);
    let cells = (0..shape[0] * shape[1]).flat_map(|_| rng.f64().to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &shape, &chunks, cells).unwrap();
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
fn workers_with_busy_disks_share_their_reading() {
    assert_readings(&Cluster::new(slow_disks(Sharing::Always)), 1.0, 2.0);
}

#[test]
fn a_small_job_shares_nothing() {
    assert_readings(&Cluster::new(slow_disks(Sharing::WhenUseful)), 3.0, 3.1);
}

#[test]
fn disks_make_up_for_slow_links_which_still_carry_their_part() {
    let cluster = Cluster::new(slow_disks(Sharing::Always));
    play(&cluster, async |client, _| {
        let source = upload(client).await;
        cluster.net.slow_links().limit(20_000);
        let readings = readings(client, &source).await;
        assert!((1.8..2.8).contains(&readings), "{readings:.2} readings");
    });
}

#[test]
fn reading_flows_away_from_a_slow_disk() {
    let cluster = Cluster::new(slow_disks(Sharing::Always));
    play(&cluster, async |client, _| {
        let (source, senders) = (upload(client).await, Arc::new(Mutex::new(Vec::new())));
        let (slow, noted) = (&cluster.machines[3], senders.clone());
        on_reached(&cluster, move |machine, step| {
            noted.lock().extend((step == "stretch.before_send").then(|| machine.addr().to_owned()));
        });
        slow.set_disk_time(Duration::from_millis(500));
        readings(client, &source).await;
        let senders = senders.lock();
        let (sent, all) = (senders.iter().filter(|&it| it == slow.addr()).count(), senders.len());
        assert!(all > 100 && 2 * sent < all / cluster.machines.len(), "it sent {sent} of {all}");
    });
}

/// The cluster sends so many stretches whole, then half of one, and then never another.
#[derive(Default)]
struct Cut {
    left: AtomicIsize,
    is_stretch: AtomicBool,
}

struct Cutting(Engine, Arc<Cut>);

impl Handler for Cutting {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        let (reply, cut) = (self.0.handle(channel, request), self.1.clone());
        Box::pin(async move {
            let reply = reply.await;
            match cut.is_stretch.swap(false, Relaxed).then(|| cut.left.fetch_sub(1, Relaxed)) {
                Some(0) => reply.slice(..reply.len() / 2),
                Some(..0) => std::future::pending().await,
                _ => reply,
            }
        })
    }
}

#[test]
fn the_stretches_of_a_brick_may_be_cut_off_at_every_point() {
    let (mut setup, cut) = (slow_disks(Sharing::Always), Arc::new(Cut::default()));
    setup.settings.brick_bytes = Some(4 << 20);
    let (cutter, marker) = (cut.clone(), cut.clone());
    let cluster = Cluster::with_handler(setup, move |it| Arc::new(Cutting(it, cutter.clone())));
    on_reached(&cluster, move |_, step| {
        marker.is_stretch.store(step == "stretch.before_send", Relaxed)
    });
    play(&cluster, async |client, _| {
        let source = upload_as(client, [64, 8192], [64, 8192]).await;
        // A worker whose disk is free reads for itself, so a job may send too few to meet its cut.
        let (mut whole, mut misses) = (0, 0);
        while whole < 3 || misses == 0 {
            cut.left.store(whole, Relaxed);
            let steps = json!([{"op": "add", "other": 100 * whole + misses}]);
            assert_eq!(derive(client, &source, &steps).await.1.stats.counts["disagreements"], 0);
            let was_cut = cut.left.load(Relaxed) < 0;
            (whole, misses) = if was_cut { (whole + 1, 0) } else { (whole, misses + 1) };
            assert!(misses < 20, "only {whole} stretches were sent");
        }
    });
}

/// Changes the tiles of a reply. With `None` it is a refusal, as for a stretch that has left the cache.
type Flaw = fn(&mut Option<Vec<Vec<u8>>>);

/// A cluster whose readers do this to every stretch that they send, and a count of those.
fn with_bad_readers(spoil: Flaw) -> (Cluster, Arc<AtomicUsize>) {
    let (is_stretch, count) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let (is_armed, counter) = (is_stretch.clone(), count.clone());
    let tap = move |reply: Bytes| {
        if !is_armed.swap(false, Relaxed) {
            return reply;
        }
        // The tiles are empty in the reply itself. Their lengths follow it, and then their bytes.
        type Head = (u8, Vec<Vec<u8>>, Vec<usize>);
        let ((ok, _, lengths), mut cells) = postcard::take_from_bytes::<Head>(&reply).unwrap();
        let tiles = lengths.into_iter().map(|len| cells.split_off(..len).unwrap().to_vec());
        let mut tiles = Some(Vec::from_iter(tiles));
        spoil(&mut tiles);
        counter.fetch_add(1, Relaxed);
        let Some(tiles) = tiles else {
            let refusal = halocline_core::error!(Unavailable, "a stretch has left the cache");
            return postcard::to_stdvec(&Err::<(), _>(refusal)).unwrap().into();
        };
        let empty = vec![Vec::new(); tiles.len()];
        let head: Head = (ok, empty, tiles.iter().map(Vec::len).collect());
        [postcard::to_stdvec(&head).unwrap(), tiles.concat()].concat().into()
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
fn a_supplier_may_be_lost_at_any_step() {
    let losses: [fn(&Net, &Machine); 3] = [
        |_, machine| machine.power_cut(),
        |net, machine| net.wall(machine.addr()),
        |_, machine| machine.set_stalled(true),
    ];
    let steps = ["stretch.asked", "stretch.before_send"];
    for (lose, fatal) in losses.into_iter().flat_map(|lose| steps.map(|step| (lose, step))) {
        let cluster = Cluster::new(slow_disks(Sharing::Always));
        play(&cluster, async |client, _| {
            let (source, count) = (upload(client).await, Arc::new(AtomicUsize::new(0)));
            let sent_since = Arc::new(AtomicUsize::new(0));
            let (net, counter, sent) = (cluster.net.clone(), count.clone(), sent_since.clone());
            on_reached(&cluster, move |machine, step| {
                if step == fatal && counter.fetch_add(1, Relaxed) == 20 {
                    lose(&net, machine);
                } else if step == "stretch.before_send" && counter.load(Relaxed) > 20 {
                    sent.fetch_add(1, Relaxed);
                }
            });
            assert!(readings(client, &source).await < 2.0);
            assert!(sent_since.load(Relaxed) > 20, "the others go on sharing");
            cluster.net.heal();
            for (node, machine) in cluster.machines.iter().enumerate() {
                machine.set_stalled(false);
                machine.is_down().then(|| cluster.boot(node));
            }
        });
    }
}

#[test]
fn a_worker_that_miscalculates_shared_tiles_is_outvoted() {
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
