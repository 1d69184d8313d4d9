//! Nodes that restart in mid-job, and go on from the bricks that they had finished.

use std::{sync::Arc, time::Duration};

use fastrand::Rng;
use halocline_catalog::{Job, Version};
use halocline_engine::Striping;
use halocline_platform::{Access, sim::Machine};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::{SECOND, committed, cumsum, endings::coordinator, on_reached, play, rot, voters};

const DISK_TIME: Duration = Duration::from_millis(100);
const BRICKS_A_SECOND: usize = 10;
/// A job has made about two thirds of its bricks by then.
const MIDWAY: Duration = Duration::from_secs(10);

fn cluster() -> Cluster {
    let mut setup = Setup { dead_after: 600 * SECOND, ..Setup::new(0) };
    (setup.settings.brick_bytes, setup.settings.compress) = (Some(2048), false);
    (setup.settings.lines, setup.settings.striping) = (setup.nodes, Striping::Never);
    Cluster::new(setup)
}

/// Each node has twelve columns of twelve bricks.
async fn upload(client: &Client<'_>) -> Version {
    let (mut rng, shape) = (Rng::with_seed(1), [12 * 32, 28 * 8]);
    let cells = (0..shape[0] * shape[1]).flat_map(|_| rng.f64().to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &shape, &[32, 8], cells).unwrap();
    committed(client, client.upload("a", array).await).await.0
}

/// What came of a job, two of whose nodes were harmed midway.
#[derive(Debug)]
struct Outcome {
    /// The most bricks that one of them computed, beyond those that it has in the end.
    repeated: usize,
    /// The fewest that one of them had finished before.
    finished: usize,
    job: Job,
}

/// `harm` is given two nodes that have no other office, and leaves them down.
fn restart(
    steps: &Value,
    may_reuse: bool,
    harm: impl AsyncFnOnce(&Cluster, &Job, [usize; 2]),
) -> Outcome {
    let (cluster, mut outcome) = (cluster(), None);
    play(&cluster, async |client, _| {
        let source = upload(client).await;
        let (leader, syncs) = (voters(&cluster).await[0], Arc::new(Mutex::new(Vec::new())));
        let noted = syncs.clone();
        on_reached(&cluster, move |machine, step| {
            noted.lock().extend((step == "brick.after_sync").then(|| machine.addr().to_owned()));
        });
        cluster.machines.iter().for_each(|it| it.set_disk_time(DISK_TIME));
        if may_reuse {
            client.always_reuse()
        } else {
            client.never_reuse()
        }
        let job = client.derive(&source, steps, "b").await.unwrap();
        let spared = [leader, coordinator(&cluster, &job)];
        let others = Vec::from_iter((0..7).filter(|node| !spared.contains(node)));
        let victims = [others[0], others[3]];
        let made = |node: usize| {
            syncs.lock().iter().filter(|it| *it == cluster.machines[node].addr()).count()
        };
        cluster.sleep(MIDWAY).await;
        let finished = victims.map(made).into_iter().min().unwrap();
        harm(&cluster, &job, victims).await;
        victims.into_iter().for_each(|node| cluster.boot(node));
        let job = client.wait(&job).await;
        let stage = halocline_core::StageId { job: job.id, index: 0 };
        let stored = |node: usize| rot::bricks(&cluster.machines[node], stage).len();
        let repeated = victims.map(|node| made(node).saturating_sub(stored(node)));
        cluster.machines.iter().for_each(|it| it.set_disk_time(Duration::ZERO));
        for machine in victims.map(|node| &cluster.machines[node]) {
            let files = machine.files();
            let is_sealed = |path: &String| {
                let manifest = format!("{}/page-", path.rsplit_once('/').unwrap().0);
                files.iter().any(|(file, _)| file.starts_with(&manifest))
            };
            let mut sealed = rot::bricks(machine, stage).into_iter().filter(is_sealed);
            assert!(!sealed.any(|path| is_flipped(&cluster, machine, &path)));
        }
        let (_, job) = committed(client, job).await;
        outcome = Some(Outcome { repeated: repeated[0].max(repeated[1]), finished, job });
    });
    outcome.unwrap()
}

/// Whether a brick's file starts differently on another node.
fn is_flipped(cluster: &Cluster, machine: &Machine, path: &str) -> bool {
    let start = |machine: &Machine| {
        let (file, mut bytes) = (machine.drive().mount().open(path, Access::Read).ok()?, [0; 16]);
        file.read_at(&mut bytes, 0).ok().map(|()| bytes)
    };
    cluster.machines.iter().filter_map(start).any(|other| Some(other) != start(machine))
}

fn fell(how: fn(&Machine)) -> impl AsyncFnOnce(&Cluster, &Job, [usize; 2]) {
    async move |cluster, _, nodes| nodes.into_iter().for_each(|it| how(&cluster.machines[it]))
}

/// Its file system has a journal, so that the syncs of later files have made earlier names durable.
fn cut_power(machine: &Machine) {
    let disk = machine.drive().mount();
    let folders = disk.list("shards").unwrap().into_iter().map(|name| format!("shards/{name}"));
    folders.chain(["shards".into()]).for_each(|folder| disk.sync_dir(&folder).unwrap());
    machine.power_cut();
}

#[test]
fn a_restart_loses_under_a_second_of_work() {
    let smooth = json!([{"op": "smooth", "dims": ["time", "y"]}]);
    for (steps, how) in [(cumsum(), cut_power as fn(&_)), (smooth, Machine::crash)] {
        let Outcome { repeated, finished, job } = restart(&steps, false, fell(how));
        assert!(
            finished > 3 * BRICKS_A_SECOND && repeated < BRICKS_A_SECOND,
            "{repeated} of {finished}"
        );
        assert_eq!(job.stats.counts["bricks_reused"], 0, "the job has made them all");
    }
}

#[test]
fn a_listed_brick_that_is_lost_or_damaged_is_made_again() {
    let harm = async |cluster: &Cluster, job: &Job, nodes: [usize; 2]| {
        let stage = halocline_core::StageId { job: job.id, index: 0 };
        for machine in nodes.map(|node| &cluster.machines[node]) {
            machine.crash();
            let (disk, bricks) = (machine.drive().mount(), rot::bricks(machine, stage));
            disk.remove_file(&bricks[0]).unwrap();
            disk.open(&bricks[1], Access::Write).unwrap().resize(100).unwrap();
            machine.drive().flip_bit(&bricks[2], 9).unwrap();
        }
    };
    let Outcome { repeated, .. } = restart(&cumsum(), false, harm);
    assert!((3..3 + BRICKS_A_SECOND).contains(&repeated), "{repeated}");
}

/// Otherwise one machine could vote twice, once under each id.
#[test]
fn nodes_that_exchange_their_disks_take_nothing_up() {
    let exchange = async |cluster: &Cluster, _: &Job, nodes: [usize; 2]| {
        let [a, b] = nodes.map(|node| &cluster.machines[node]);
        [a, b].into_iter().for_each(Machine::crash);
        let images = [a.drive().snapshot(), b.drive().snapshot()];
        [b, a].into_iter().zip(images).for_each(|(it, image)| it.drive().roll_back(image));
    };
    let Outcome { repeated, finished, job } = restart(&cumsum(), true, exchange);
    assert!(repeated + BRICKS_A_SECOND > finished, "{repeated} of {finished}: {job:?}");
}
