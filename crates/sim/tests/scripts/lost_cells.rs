//! Jobs that need cells which no live node has.

use std::time::Duration;

use fastrand::Rng;
use halocline_catalog::{Job, JobState, Version};
use halocline_core::Region;
use halocline_engine::Striping;
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, repaired};
use serde_json::{Value, json};

use crate::{SECOND, chain, committed, cumsum, stripes::locate, voters};

const BRICKS: u64 = 128;
/// The times in a chunk.
const CHUNK: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    Killed,
    Silent,
    /// Silent for so long that other nodes have their places.
    Retired,
    /// Silent from the moment of the job's submission.
    Sudden,
}

/// An array, of which some cells are about to be lost.
struct Scene<'a> {
    client: &'a Client<'a>,
    source: Version,
    victims: Vec<usize>,
    /// With the leader first.
    voters: Vec<usize>,
}

fn stage(nodes: usize, is_striped: bool, loss: Loss, script: impl AsyncFnOnce(&Scene)) {
    let dead_after = if loss == Loss::Retired { 8 * SECOND } else { 3600 * SECOND };
    let mut setup = Setup { nodes, dead_after, ..Setup::new(0) };
    if is_striped {
        setup.settings.striping = Striping::Always;
    }
    let cluster = Cluster::new(setup);
    let client = &Client::new(&cluster, Rng::with_seed(1));
    cluster.run(async {
        repaired(client).await;
        let cells = (0..2 * CHUNK * BRICKS).flat_map(|cell| (cell as f64).to_le_bytes()).collect();
        let array =
            Array::from_bytes(&["time", "y"], "float64", &[CHUNK * BRICKS, 2], &[CHUNK, 2], cells);
        let (mut source, _) = committed(client, client.upload("a", array.unwrap()).await).await;
        if is_striped {
            let job = client.derive(&source, &json!([{"op": "abs"}]), "striped").await;
            (source, _) = committed(client, job.unwrap()).await;
        }
        let (located, voters) = (locate(&cluster, &source).await, voters(&cluster).await);
        let nodes_of = |shard| {
            let replicas = located.placement.replicas(shard);
            Vec::from_iter(replicas.iter().map(|it| cluster.node_at(&it.addr)))
        };
        let spares_catalog = |set: &Vec<usize>| {
            !set.contains(&voters[0]) && set.iter().any(|it| !voters.contains(it))
        };
        let mut victims = match located.stripes.first() {
            _ if nodes > 7 => Vec::from_iter(0..nodes),
            Some(stripe) => stripe.shards().flat_map(nodes_of).collect(),
            None => located.placement.shards().map(nodes_of).filter(spares_catalog).last().unwrap(),
        };
        victims.sort_by_key(|node| (voters.contains(node), *node == voters[0]));
        victims.truncate(3.max(nodes - voters.len()));
        for &node in &victims {
            match loss {
                Loss::Killed => cluster.machines[node].crash(),
                _ => cluster.pause(node, true),
            }
        }
        client.entry.set(voters[1..].iter().copied().find(|node| !victims.contains(node)));
        if loss != Loss::Sudden {
            cluster.sleep(30 * SECOND).await;
        }
        script(&Scene { client, source, victims, voters }).await;
    });
}

impl Scene<'_> {
    /// Runs a job to its end, and says how long that took, and how many messages.
    async fn run(&self, steps: &Value) -> (Job, Duration, u64) {
        let (cluster, entry) = (self.client.cluster, self.client.entry.get().unwrap());
        let (start, messages) = (cluster.now(), cluster.net.messages());
        let id = self.client.derive(&self.source, steps, "b").await.unwrap().id;
        loop {
            cluster.sleep(SECOND / 2).await;
            let job = cluster.ask(entry, async move |it| it.catalog().job(id).await).await.unwrap();
            let (took, sent) = (cluster.now() - start, cluster.net.messages() - messages);
            if job.state != JobState::Running || took > 30 * SECOND {
                return (job, took, sent);
            }
        }
    }

    /// The chunks that a job lists as unfinished. It must fail soon, and with little talk.
    async fn fails(&self, steps: &Value) -> Vec<u64> {
        let (job, took, messages) = self.run(steps).await;
        let JobState::Failed { error, unfinished } = job.state else { panic!("{:?}", job.state) };
        assert!(error.message.contains("no replica of some bricks is answering"), "{error}");
        assert!(took < 14 * SECOND && messages < 600 * BRICKS, "{steps}: {took:?}, {messages}");
        let mut chunks = Vec::from_iter(unfinished.iter().flat_map(|it| it.0[0].clone()));
        chunks.sort_unstable();
        chunks
    }

    /// The source's chunks that only the victims have, if it has copies. Each is a brick.
    async fn lost_chunks(&self) -> Vec<u64> {
        let (cluster, Version { layout, cells, .. }) = (self.client.cluster, self.source.clone());
        let locating =
            async move |it: halocline_engine::Engine| it.catalog().locate(cells, None).await;
        let located = cluster.ask(self.voters[0], locating).await.unwrap();
        let is_lost = |chunk: &u64| {
            let cells = Region::from_iter([CHUNK * chunk..CHUNK * (chunk + 1), 0..2]);
            let shard = layout.shard_of(layout.bricks(&cells).next().unwrap());
            let replicas = located.placement.replicas(shard);
            replicas.iter().all(|it| self.victims.contains(&cluster.node_at(&it.addr)))
        };
        (0..BRICKS).filter(is_lost).collect()
    }
}

fn smooth() -> Value {
    json!([{"op": "smooth", "dims": ["time", "y"]}])
}

/// Its second stage moves every cell by one chunk.
fn two_stages() -> Value {
    json!([smooth()[0], {"op": "roll", "dim": "time", "by": CHUNK}])
}

fn neighbours(chunks: &[u64]) -> Vec<u64> {
    (0..BRICKS).filter(|chunk| chunks.iter().any(|it| it.abs_diff(*chunk) <= 1)).collect()
}

fn every_job_soon_fails(is_striped: bool) {
    let mean = json!([{"op": "mean", "dims": ["time"]}]);
    for loss in [Loss::Killed, Loss::Silent, Loss::Retired, Loss::Sudden] {
        stage(7, is_striped, loss, async |scene| {
            for steps in [&chain(), &cumsum(), &smooth(), &mean, &two_stages()] {
                scene.fails(steps).await;
            }
        });
    }
}

#[test]
fn every_job_soon_fails_without_three_replicas() {
    every_job_soon_fails(false);
}

#[test]
fn every_job_soon_fails_without_three_places_of_a_stripe() {
    every_job_soon_fails(true);
}

#[test]
fn a_smoothing_with_parity_soon_fails_without_seven_nodes_of_twelve() {
    for loss in [Loss::Killed, Loss::Silent] {
        stage(12, true, loss, async |scene| drop(scene.fails(&smooth()).await));
    }
}

#[test]
fn a_job_fails_as_soon_if_the_catalogs_leader_takes_it() {
    stage(7, false, Loss::Silent, async |scene| {
        scene.client.entry.set(Some(scene.voters[0]));
        scene.fails(&cumsum()).await;
    });
}

#[test]
fn a_job_lists_only_the_chunks_that_depend_on_the_loss() {
    stage(7, false, Loss::Silent, async |scene| {
        let lost = scene.lost_chunks().await;
        let (first, last) = (lost[0], *lost.last().unwrap());
        assert!(first > 0 && last + 1 < BRICKS, "{lost:?}");
        assert_eq!(scene.fails(&json!([{"op": "abs"}])).await, lost);
        assert_eq!(scene.fails(&smooth()).await, neighbours(&lost));
        assert_eq!(scene.fails(&cumsum()).await, Vec::from_iter(first..BRICKS));
        assert_eq!(scene.fails(&chain()).await, Vec::from_iter(first - 1..BRICKS));
        let backwards = json!([{"op": "bfill", "dim": "time"}]);
        assert_eq!(scene.fails(&backwards).await, Vec::from_iter(0..=last));
    });
}

#[test]
fn a_job_that_moves_only_surviving_cells_commits() {
    stage(7, false, Loss::Silent, async |scene| {
        let lost = scene.lost_chunks().await;
        let times =
            Vec::from_iter((0..CHUNK * BRICKS).rev().filter(|it| !lost.contains(&(it / CHUNK))));
        let steps = json!([{"op": "take", "indices": {"time": times}}]);
        committed(scene.client, scene.run(&steps).await.0).await;
    });
}

#[test]
fn a_later_stage_lists_only_the_chunks_that_need_an_unfinished_shard() {
    stage(7, false, Loss::Silent, async |scene| {
        let layout = &scene.source.layout;
        let shard_of = |chunk: u64| {
            let cells = Region::from_iter([CHUNK * chunk..CHUNK * (chunk + 1), 0..2]);
            layout.shard_of(layout.bricks(&cells).next().unwrap())
        };
        let unfinished =
            Vec::from_iter(neighbours(&scene.lost_chunks().await).into_iter().map(shard_of));
        let needs_one = |chunk: &u64| unfinished.contains(&shard_of((chunk + BRICKS - 1) % BRICKS));
        assert_eq!(scene.fails(&two_stages()).await, Vec::from_iter((0..BRICKS).filter(needs_one)));
    });
}

#[test]
#[should_panic(expected = "the list is too long")]
fn open_a_later_stage_lists_only_the_chunks_that_depend_on_the_loss() {
    stage(7, false, Loss::Silent, async |scene| {
        let dependent = neighbours(&scene.lost_chunks().await).len();
        assert!(scene.fails(&two_stages()).await.len() <= dependent, "the list is too long");
    });
}
