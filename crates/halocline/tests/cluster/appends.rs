//! Appends, region writes, and the reruns that follow them.

use std::{cell::Cell, collections::BTreeMap, env, ops::Range, os::unix::fs::MetadataExt};

use futures::future::join_all;
use halocline::{
    client::{Placing, committed},
    model::{Job, Ranges, Submit, Where},
};
use halocline_core::{DType, ErrorKind, Labels, Region, Schema, copy_cells};
use halocline_reference::Array;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    cases::Cases,
    jobs::{SMALL_BRICKS, Stored, cumsum, sea, smooth},
    lab::{Lab, eventually},
};

/// Bricks as long as a real archive's, 1,024 days, two to a row.
const LONG_BRICKS: &str = "--nodes 5 --brick-bytes 700KiB";

fn archive(days: u64, seed: u64) -> Array {
    Cases::new(seed).sea(DType::Float32, [days, 2, 160], [1, 2, 160])
}

fn backward() -> Value {
    json!([{"op": "cumsum", "dim": "time", "reverse": true}])
}

fn appending() -> Placing {
    Placing { append_dim: Some("time".into()), region: None }
}

fn days(array: &Array, Range { start, end }: Range<u64>) -> Array {
    let steps = json!([{"op": "isel", "ranges": {"time": {"start": start, "stop": end}}}]);
    array.apply(&steps).unwrap().at_origin(&[0; 3])
}

/// An array with other cells from a day on, which may be its end.
fn overlaid(array: &Array, day: u64, new: &Array) -> Array {
    let mut after = array.clone();
    let written = Region::of_shape(&new.shape).plus(&[day, 0, 0]);
    after.shape[0] = after.shape[0].max(written.0[0].end);
    let (whole, size) = (Region::of_shape(&after.shape), array.dtype.size());
    after.bytes.resize(whole.cells() as usize * size, 0);
    copy_cells((&written, &new.bytes), (&whole, &mut after.bytes), size);
    after
}

fn schema(array: &Array) -> Schema {
    let dtype = array.dtype.name().parse().unwrap();
    Schema::new(array.dims.clone(), dtype, &array.shape, array.chunks.clone()).unwrap()
}

/// The share of its chunks that a job computed.
fn computed(stored: &Stored) -> f64 {
    stored.count("chunks_computed") as f64 / stored.count("chunks_total") as f64
}

impl Stored {
    /// The bytes that its job read, besides those that it only checked before sharing them.
    pub fn read_to_compute(&self) -> u64 {
        self.count("bytes_read") - self.job.stats.counts.get("bytes_checked").unwrap_or(&0)
    }
}

impl Lab {
    async fn edit(&self, name: &str, placing: &Placing, new: &Array) -> Job {
        let cells = new.bytes.clone().into();
        self.client.put_at(name, placing, &schema(new), Labels::default(), cells).await.unwrap()
    }

    pub async fn append(&self, to: &Stored, new: &Array) -> Stored {
        let job = self.edit(&to.info.name, &appending(), new).await;
        Stored::new(job, overlaid(&to.cells, to.cells.shape[0], new))
    }

    async fn replace(&self, of: &Stored, day: u64, new: &Array) -> Stored {
        let written = Region::of_shape(&new.shape).plus(&[day, 0, 0]);
        let region =
            Where::Indices(new.dims.iter().cloned().zip(Ranges::from(&written).0).collect());
        let placing = Placing { append_dim: None, region: Some(region) };
        Stored::new(self.edit(&of.info.name, &placing, new).await, overlaid(&of.cells, day, new))
    }
}

/// `HALOCLINE_TEST_NIGHTS=365` runs a whole year. Any number passes the night when a brick fills.
#[tokio::test]
async fn after_each_append_a_rerun_computes_under_two_percent() {
    let nights: u64 = env::var("HALOCLINE_TEST_NIGHTS").map_or(4, |count| count.parse().unwrap());
    // A year of backward scans would take 10 GB if their versions were kept.
    let lab = Lab::start(&format!("{LONG_BRICKS} --retention 1s")).await;
    let start = 11 * 1024 - 264.min(nights * 3 / 4);
    let all = archive(start + nights, 1);
    let mut sea = lab.put("sea", days(&all, 0..start)).await;
    assert_eq!(sea.info.brick_shape, [1024, 2, 80]);
    let (forward, mut cold) = ([("heat", cumsum()), ("soft", smooth(2))], Vec::new());
    for (name, steps) in &forward {
        cold.push(lab.commit(&sea, steps, name).await);
    }
    let mut worst = [[0f64; 3]; 2];
    for day in start..start + nights {
        sea = lab.append(&sea, &days(&all, day..day + 1)).await;
        assert_eq!(sea.count("chunks_computed"), 1);
        for (((name, steps), cold), worst) in forward.iter().zip(&cold).zip(&mut worst) {
            let rerun = lab.compute(&sea, steps, name).await;
            let share = |name| rerun.count(name) as f64 / cold.count(name) as f64;
            let read = rerun.read_to_compute() as f64 / cold.read_to_compute() as f64;
            let shares = [computed(&rerun), read, share("bytes_written")];
            assert!(shares[0] <= 0.02, "day {day}: {shares:?}");
            // If the machine stalls a node, the others rightly read and write in its place.
            if rerun.count("hedges") + rerun.count("stand_ins") + cold.count("stand_ins") > 0 {
                continue;
            }
            // Merging runs copies tiles, so some nights read and write up to a row of bricks.
            assert!(shares[1].max(shares[2]) < 0.12, "day {day}: {shares:?}");
            let checked = rerun.count("bytes_read") - rerun.read_to_compute();
            assert!(checked <= 3 * rerun.info.stored_bytes, "each copy is checked once at most");
            worst.iter_mut().zip(shares).for_each(|(worst, share)| *worst = worst.max(share));
        }
        lab.compute(&sea, &backward(), "back").await;
    }
    println!("the worst shares computed, read and written, of cumsum and smooth: {worst:.4?}");
    assert!(worst.as_flattened().iter().any(|&it| it > 0.0), "no rerun was left undisturbed");
    lab.check(&sea).await;
    lab.check_copies(&sea).await;

    let twin = lab.put("twin", all).await;
    for (name, steps) in &forward {
        let cold = Submit { reuse: false, ..twin.request(steps, "cold") };
        let (cold, warm) = (lab.run(&cold).await, lab.commit(&sea, steps, name).await);
        let cold = lab.client.read_all(committed(&cold).unwrap()).await.unwrap();
        assert!(cold == lab.client.read_all(&warm.info).await.unwrap());
    }
}

#[tokio::test]
async fn after_a_replaced_day_only_what_depends_on_it_is_computed() {
    let (lab, len, day) = (Lab::start(LONG_BRICKS).await, 3000, 1500);
    let sea = lab.put("sea", archive(len, 1)).await;
    let tile = sea.info.tile_shape[0];
    let across = json!([{"op": "cumsum", "dim": "lon"}]);
    let upward = json!([{"op": "cummax", "dim": "lat"}]);
    let in_time = json!([{"op": "smooth", "dims": ["time", "lon"], "passes": 3}]);
    let chain = json!([smooth(1)[0], cumsum()[0]]);
    let dependants = [
        (cumsum(), len - day),
        (backward(), day),
        (smooth(2), 1),
        (across, 1),
        (upward, 1),
        // The slabs on both sides of the day's have windows that touch it.
        (in_time, 3 * tile),
        (chain, len - day),
    ];
    for (steps, _) in &dependants {
        lab.commit(&sea, steps, "out").await;
    }
    let mended = lab.replace(&sea, day, &archive(1, 2)).await;
    assert!(mended.count("bytes_written") < 3 * sea.info.stored_bytes / 20);
    for (steps, days) in &dependants {
        let computed = lab.compute(&mended, steps, "out").await.count("chunks_computed");
        assert!((*days..days + tile).contains(&computed), "{computed} for {steps}");
    }
    // The eastern bricks' own cells stay as they are, and only their carries and halos change.
    let west = Cases::new(3).sea(DType::Float32, [1, 2, 80], [1, 2, 80]);
    let half = lab.replace(&mended, day + 1, &west).await;
    for (steps, _) in &dependants {
        lab.compute(&half, steps, "out").await;
    }
    lab.check(&sea).await;
}

#[tokio::test]
async fn an_array_that_starts_as_one_day_ends_with_bricks_like_one_import_s() {
    let lab = Lab::start("--nodes 5 --brick-bytes 64KiB").await;
    let all = Cases::new(1).sea(DType::Float32, [700, 20, 40], [3, 20, 40]);
    let (mut sea, mut rewrites) = (lab.put("sea", days(&all, 0..1)).await, 0);
    for end in (2..20).chain((20..=700).step_by(40)) {
        sea = lab.append(&sea, &days(&all, sea.cells.shape[0]..end)).await;
        rewrites += u32::from(end > 3 && sea.count("chunks_reused") == 0);
    }
    lab.check_copies(&sea).await;
    lab.compute(&sea, &cumsum(), "heat").await;
    let once = lab.put("once", all).await;
    let (grown, ideal) = (&sea.info.brick_shape, &once.info.brick_shape);
    let is_alike = grown.iter().zip(ideal).all(|(a, b)| a.max(b) <= &(2 * a.min(b)));
    assert!(is_alike && rewrites <= 2, "{grown:?} for {ideal:?}, after {rewrites} rewrites");
    assert!((0..lab.size()).all(|node| !lab.files(node).is_empty()));
}

#[tokio::test]
async fn versions_go_on_sharing_their_tiles_through_a_drain_and_a_repair() {
    let (mut lab, all) = (Lab::start("--nodes 6 --brick-bytes 700KiB").await, archive(3010, 1));
    let mut versions = vec![lab.put("sea", days(&all, 0..3000)).await];
    for day in 3000..3010 {
        versions.push(lab.append(versions.last().unwrap(), &days(&all, day..day + 1)).await);
    }
    let used = |lab: &Lab| {
        let files = (0..6).flat_map(|node| lab.files(node)).flat_map(|path| path.metadata());
        let sizes: BTreeMap<_, _> = files.map(|file| (file.ino(), file.len())).collect();
        sizes.into_values().sum::<u64>()
    };
    let is_settled = async |lab: &Lab| lab.status().await.settled;
    eventually("substitutes have gone", async || is_settled(&lab).await).await;
    let before = used(&lab);
    lab.client.drain(&lab.cluster.nodes[0].url).await.unwrap();
    eventually("it is drained", async || is_settled(&lab).await && lab.files(0).is_empty()).await;
    lab.erase(&[1]).await;
    lab.up("").await;
    lab.settle().await;
    eventually("all has moved", async || is_settled(&lab).await).await;
    eventually("no more is stored", async || used(&lab) <= before + before / 20).await;
    for version in &versions {
        lab.check(version).await;
        lab.check_copies(version).await;
    }
}

#[tokio::test]
async fn appends_that_race_all_land() {
    let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    let mut sea = lab.put("sea", sea(1)).await;
    let (parts, placing) =
        ([1, 2, 3, 4, 5, 6].map(|len| days(&self::sea(len), 0..len)), appending());
    let jobs = join_all(parts.iter().map(|part| lab.edit("sea", &placing, part))).await;
    let mut landed: Vec<_> = jobs.into_iter().zip(&parts).collect();
    landed.sort_by_key(|(job, _)| committed(job).unwrap().version);
    for (job, part) in landed {
        sea = Stored::new(job, overlaid(&sea.cells, sea.cells.shape[0], part));
        lab.check(&sea).await;
    }
    assert_eq!(lab.current("sea").await, Ok(7));
}

#[tokio::test]
async fn an_append_outlives_two_replicas_and_copies_only_their_share() {
    for signal in [Signal::KILL, Signal::STOP] {
        let lab = Lab::start(&format!("--nodes 7 {SMALL_BRICKS}")).await;
        let before = lab.put("sea", days(&sea(1), 0..125)).await;
        let (new, placing) = (days(&sea(2), 0..9), appending());
        let shape = schema(&new);
        let upload = lab.client.start_upload("sea", &placing, &shape, Labels::default());
        let upload = upload.await.unwrap();
        let victims = upload.parts[0].keepers[..2].iter().map(|url| lab.node_at(url));
        let victims = Cell::new(victims.collect::<Vec<_>>());
        let strike = |_: &_| victims.take().into_iter().for_each(|node| lab.signal(node, signal));
        let job = lab.send_cells(upload, &new, strike).await.unwrap();

        let after = Stored::new(job, overlaid(&before.cells, 125, &new));
        assert!(after.count("stand_ins") > 0);
        assert!(after.count("copy_bytes_sent") < 3 * after.info.stored_bytes / 2);
        lab.check_copies(&after).await;
        lab.check(&after).await;
        lab.check(&before).await;
        // The substitutes now have what the next night needs.
        let next = lab.append(&after, &days(&sea(3), 0..1)).await;
        assert!(next.count("copy_bytes_sent") < after.count("copy_bytes_sent") / 2);
        lab.check(&next).await;
    }
}

#[tokio::test]
async fn a_cancelled_or_outrun_append_changes_nothing() {
    let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    let (first, new, placing) = (lab.put("sea", sea(1)).await, days(&sea(2), 0..3), appending());
    let shape = schema(&new);
    let start = || lab.client.start_upload("sea", &placing, &shape, Labels::default());
    let (cancelled, outrun) = (start().await.unwrap(), start().await.unwrap());
    lab.client.cancel(cancelled.job.id).await.unwrap();
    assert!(lab.send_cells(cancelled, &new, |_| {}).await.is_err());
    let second = lab.append(&first, &days(&sea(3), 0..1)).await;
    let job = lab.send_cells(outrun, &new, |_| {}).await.unwrap();
    assert_eq!(committed(&job).unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(lab.current("sea").await, Ok(2));
    lab.check(&second).await;
}
