//! One node that computes wrongly: always, or just once.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use fastrand::Rng;
use futures::future::BoxFuture;
use halocline_catalog::{DesiredState, JobState, Sanction};
use halocline_engine::Engine;
use halocline_platform::{
    Channel, Handler,
    sim::{DiskFaults, Machine},
};
use halocline_reference::{Calendar, Coordinate};
use halocline_sim::{Cluster, Setup, miscalculate, suspects};
use serde_json::{Value, json};

use crate::{SECOND, chain, committed, cumsum, derive, endings::record, noise, play, rot::bricks};

fn sum() -> Value {
    json!([{"op": "sum", "dims": ["time"]}])
}

fn smooth() -> Value {
    json!([{"op": "smooth", "dims": ["time", "y"]}])
}

fn last_days() -> Value {
    json!([{"op": "cumsum", "dim": "time"}, {"op": "isel", "ranges": {"time": {"start": 60, "stop": 64}}}])
}

/// Changes the `nth` value of a kind that any node computes. Gives that node, once there is one.
pub fn spoil_once(cluster: &Cluster, kind: &'static str, nth: u32) -> impl Fn() -> Option<usize> {
    let (seen, culprit) = (Arc::new(AtomicU32::new(0)), Arc::new(AtomicU32::new(u32::MAX)));
    for (node, machine) in (0..).zip(&cluster.machines) {
        let (seen, culprit) = (seen.clone(), culprit.clone());
        machine.on_computed(move |what, bytes| {
            if what == kind && seen.fetch_add(1, Relaxed) == nth {
                bytes[5] ^= 1;
                culprit.store(node, Relaxed);
            }
        });
    }
    move || Some(culprit.load(Relaxed)).filter(|&node| node != u32::MAX).map(|node| node as usize)
}

/// With bricks this large, [`noise`] has only a few.
fn few_bricks(seed: u64) -> Setup {
    let mut setup = Setup::new(seed);
    setup.settings.brick_bytes = Some(512);
    setup
}

#[test]
fn a_node_that_is_always_wrong_gives_out_nothing_and_is_named() {
    let cases = [("total", sum()), ("total", last_days()), ("sum", cumsum()), ("halo", chain())];
    for (kind, steps) in cases {
        let mut named = 0;
        for node in 0..7 {
            let mut setup = Setup::new(node as u64);
            setup.settings.brick_bytes = Some(128);
            let cluster = Cluster::new(setup);
            play(&cluster, async |client, source| {
                miscalculate(&cluster.machines[node], vec![kind], 1.0, Rng::with_seed(0));
                derive(client, &source, &steps).await;
                let suspects = suspects(client).await;
                assert!(suspects.keys().all(|&suspect| suspect == node), "{suspects:?}");
                named += suspects.len();
                // Whatever it kept is of no use to a rerun.
                cluster.machines[node].on_computed(|_, _| {});
                derive(client, &source, &steps).await;
            });
        }
        assert!(named > 0, "no node that was wrong in a {kind} was ever asked for one");
    }
}

/// With no cell missing, a count's total has no values, so its first byte is a group's number.
#[test]
fn a_node_that_gets_the_number_of_a_group_wrong_neither_panics_nor_fails_the_job() {
    let mut daily = noise(3);
    let values = (0..64).map(|day| f64::from(24 * day)).collect();
    daily.coords.insert("time".into(), Coordinate { values, calendar: Some(Calendar::Standard) });
    let mut named = 0;
    for node in 0..7 {
        let cluster = Cluster::new(few_bricks(node as u64));
        play(&cluster, async |client, _| {
            let (source, _) = committed(client, client.upload("a", daily.clone()).await).await;
            miscalculate(&cluster.machines[node], vec!["total", "sum"], 1.0, Rng::with_seed(0));
            derive(client, &source, &json!([{"op": "count", "by": "time.month"}])).await;
            let suspects = suspects(client).await;
            assert!(suspects.keys().all(|&suspect| suspect == node), "{suspects:?}");
            named += suspects.len();
        });
    }
    assert!(named > 0, "no node that was wrong was ever asked for a total");
}

#[test]
fn one_flipped_bit_is_outvoted_and_settled_where_it_happened() {
    let cases = [
        ("cells", cumsum()),
        ("total", sum()),
        ("results", sum()),
        ("total", last_days()),
        ("halo", smooth()),
        ("halo", chain()),
        ("held total", sum()),
        ("held total", cumsum()),
        ("held halo", smooth()),
    ];
    for (kind, steps) in cases {
        for nth in 0..2 {
            let cluster = Cluster::new(few_bricks(nth.into()));
            play(&cluster, async |client, source| {
                let culprit = spoil_once(&cluster, kind, nth);
                let (_, job) = derive(client, &source, &steps).await;
                let culprit = culprit().expect("the bit was flipped");
                assert_eq!(suspects(client).await, BTreeMap::from([(culprit, Sanction::SetAside)]));
                assert_eq!((job.stats.counts["disagreements"], job.scrutiny.attempt), (1, 0));
            });
        }
    }
}

#[test]
fn one_flipped_bit_that_spoils_the_balance_starts_the_job_again_and_blames_no_other_node() {
    for (kind, steps) in [("total", cumsum()), ("sum", cumsum())] {
        let cluster = Cluster::new(few_bricks(0));
        play(&cluster, async |client, source| {
            let culprit = spoil_once(&cluster, kind, 0);
            let (_, job) = derive(client, &source, &steps).await;
            // A total is stored, so the second attempt finds the wrong one. A sum leaves no trace.
            let culprit = culprit().expect("the bit was flipped");
            let traced = Vec::from_iter((kind == "total").then_some(culprit));
            let named = Vec::from_iter(suspects(client).await.into_keys());
            assert_eq!((job.scrutiny.own_restarts, named), (1, traced), "{kind}");
        });
    }
}

/// With bricks this small, each node makes many values of each kind.
fn many_bricks(seed: u64) -> Setup {
    let mut setup = Setup { nodes: 5, ..Setup::new(seed) };
    setup.settings.brick_bytes = Some(128);
    setup
}

#[test]
fn one_late_error_in_a_large_stage_is_caught() {
    for (kind, steps) in [("total", sum()), ("total", last_days()), ("halo", smooth())] {
        for nth in [25, 28] {
            let cluster = Cluster::new(many_bricks(nth.into()));
            play(&cluster, async |client, source| {
                let culprit = spoil_once(&cluster, kind, nth);
                derive(client, &source, &steps).await;
                let culprit = culprit().expect("the bit was flipped");
                assert_eq!(suspects(client).await, BTreeMap::from([(culprit, Sanction::SetAside)]));
            });
        }
    }
}

#[test]
fn one_error_in_an_import_is_caught_before_or_after_its_check() {
    for (kind, nth) in [("import", 28), ("import", 31), ("held import", 5)] {
        let cluster = Cluster::new(many_bricks(0));
        play(&cluster, async |client, _| {
            let culprit = spoil_once(&cluster, kind, nth);
            committed(client, client.import("c", noise(5), &[2, 4]).await).await;
            let culprit = culprit().expect("the bit was flipped");
            assert_eq!(suspects(client).await, BTreeMap::from([(culprit, Sanction::SetAside)]));
        });
    }
}

#[test]
fn the_total_of_a_crops_last_brick_is_checked() {
    let steps = json!([
        cumsum()[0],
        {"op": "shift", "dim": "time", "by": -32},
        {"op": "isel", "ranges": {"time": {"start": 0, "stop": 32}}},
    ]);
    let mut named = 0;
    for node in 0..5 {
        let mut setup = Setup { nodes: 5, ..Setup::new(0) };
        setup.settings.brick_bytes = Some(2048);
        let cluster = Cluster::new(setup);
        play(&cluster, async |client, source| {
            miscalculate(&cluster.machines[node], vec!["total"], 1.0, Rng::with_seed(0));
            derive(client, &source, &steps).await;
            named += suspects(client).await.len();
        });
    }
    assert!(named > 0, "no node was ever asked for a total");
}

#[test]
fn a_wrong_replica_commits_nothing_beside_two_full_disks() {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(1 << 20);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        let holds = |machine: &&Machine| !bricks(machine, source.cells).is_empty();
        let replicas: Vec<_> = cluster.machines.iter().filter(holds).collect();
        miscalculate(replicas[0], vec!["cells"], 1.0, Rng::with_seed(0));
        let drives = Vec::from_iter(replicas[1..].iter().map(|machine| machine.drive()));
        for drive in &drives {
            let capacity = Some(drive.files().iter().map(|(_, size)| size).sum());
            drive.set_faults(DiskFaults { capacity, ..DiskFaults::default() });
        }
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        cluster.sleep(3 * SECOND).await;
        drives.iter().for_each(|drive| drive.set_faults(DiskFaults::default()));
        committed(client, job).await;
    });
}

#[test]
fn a_job_waits_for_the_vote_of_a_replica_whose_syncs_fail_for_a_while() {
    let mut setup = Setup { dead_after: 600 * SECOND, ..Setup::new(0) };
    setup.settings.brick_bytes = Some(1 << 20);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        cluster.sleep(10 * SECOND).await;
        let holds = |&node: &usize| !bricks(&cluster.machines[node], source.cells).is_empty();
        let replicas: Vec<_> = (0..7).filter(holds).collect();
        cluster.machines[replicas[0]].crash();
        // Only its bricks fail, so it passes the test of its disk and never counts as lost.
        let faltering = &cluster.machines[replicas[1]];
        let own = faltering.clone();
        faltering.on_reached(move |step| {
            let sync = f64::from(u8::from(step == "brick.before_sync"));
            own.drive().set_faults(DiskFaults { sync, ..DiskFaults::default() });
        });
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        cluster.sleep(25 * SECOND).await;
        faltering.on_reached(|_| {});
        faltering.drive().set_faults(DiskFaults::default());
        committed(client, job).await;
        cluster.boot(replicas[0]);
    });
}

/// Holds back a node's reports to coordinators while the flag is set.
struct Reticent(Engine, Arc<AtomicBool>);

impl Handler for Reticent {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        let (reply, is_holding) = (self.0.handle(channel, request), self.1.clone());
        Box::pin(async move {
            let reply = reply.await;
            while channel == Channel::Control && is_holding.load(Relaxed) {
                tokio::time::sleep(SECOND / 10).await;
            }
            reply
        })
    }
}

/// A cluster, and a switch that holds back every report to a coordinator.
pub fn reticent(setup: Setup) -> (Cluster, impl Fn(bool)) {
    let is_holding = Arc::new(AtomicBool::new(false));
    let flag = is_holding.clone();
    let wrap = move |engine| Arc::new(Reticent(engine, flag.clone())) as Arc<dyn Handler>;
    (Cluster::with_handler(setup, wrap), move |is_on| is_holding.store(is_on, Relaxed))
}

#[test]
fn a_wrong_total_of_a_cancelled_job_is_not_reused_unchecked() {
    let (cluster, hold_reports) = reticent(few_bricks(0));
    play(&cluster, async |client, source| {
        let culprit = spoil_once(&cluster, "total", 0);
        client.always_reuse();
        // With no report the coordinator draws no balance, so nobody notices the wrong total.
        hold_reports(true);
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        let flipped = cluster.until(|| culprit().is_some());
        cluster.within(60 * SECOND, flipped).await.expect("the bit is flipped");
        cluster.sleep(SECOND / 10).await;
        let cancelled = client.cancel(&job).await;
        assert_eq!((cancelled.state, cancelled.scrutiny.epoch), (JobState::Cancelled, 0));
        // The coordinator must see the cancellation before the reports, or it would still draw the balance.
        cluster.sleep(SECOND).await;
        hold_reports(false);
        cluster.sleep(SECOND).await;
        let (_, job) = derive(client, &source, &last_days()).await;
        assert_eq!(job.stats.counts["disagreements"], 1);
    });
}

#[test]
fn a_reader_that_decodes_wrongly_is_outvoted() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        miscalculate(&cluster.machines[3], vec!["import"], 1.0, Rng::with_seed(0));
        committed(client, client.import("c", noise(5), &[4, 8]).await).await;
        assert_eq!(suspects(client).await, BTreeMap::from([(3, Sanction::SetAside)]));
    });
}

#[test]
fn only_a_named_nodes_own_work_is_lost_to_reuse() {
    for kinds in [vec!["cells"], vec!["cells", "total", "sum"]] {
        // A cluster of five cannot spare the node, so it stays a replica.
        let cluster = Cluster::new(Setup { nodes: 5, ..Setup::new(0) });
        play(&cluster, async |client, source| {
            let reruns_whole = async |steps| {
                let counts = derive(client, &source, &steps).await.1.stats.counts;
                assert_eq!(counts["chunks_reused"], counts["chunks_total"], "{kinds:?}");
                assert_eq!(counts["disagreements"], 0, "{kinds:?}");
            };
            client.always_reuse();
            derive(client, &source, &smooth()).await;
            miscalculate(&cluster.machines[2], kinds.clone(), 1.0, Rng::with_seed(0));
            derive(client, &source, &cumsum()).await;
            assert_eq!(suspects(client).await, BTreeMap::from([(2, Sanction::SetAside)]));
            cluster.machines[2].on_computed(|_, _| {});
            reruns_whole(smooth()).await;

            cluster.sleep(SECOND).await;
            let clear = async |engine: Engine| {
                let catalog = engine.catalog();
                catalog.set_desired_state(&catalog.me().addr, DesiredState::Stay).await
            };
            cluster.ask(2, clear).await.unwrap();
            reruns_whole(cumsum()).await;
            assert!(suspects(client).await.is_empty());
        });
    }
}

#[test]
fn an_upload_that_is_finished_again_with_other_parts_blames_nobody() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        let job = client.create("c", halocline_core::Op::Upload, noise(3)).await;
        let (id, coordinator) = (job.id, cluster.machines[6].clone());
        cluster.machines[6].on_reached(move |step| {
            if step == "job.before_commit" {
                coordinator.crash();
            }
        });
        let send_zeros = async move |engine: Engine| {
            let mut hashes = Vec::new();
            for part in engine.ingest().upload_parts(id).await? {
                let zeros = vec![0; 8 * part.region.cells() as usize].into();
                hashes.push(engine.ingest().upload(id, part.brick, zeros, Vec::new()).await?);
            }
            engine.ingest().finish_upload(id, hashes).await
        };
        cluster.ask(6, send_zeros).await.unwrap_err();
        assert!(cluster.machines[6].is_down());
        cluster.machines[6].on_reached(|_| {});
        cluster.boot(6);
        committed(client, client.send(job, &noise(3)).await).await;
        assert!(suspects(client).await.is_empty());
    });
}

#[test]
fn the_bricks_of_a_spoiled_attempt_go_once_the_job_has_committed() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        let _culprit = spoil_once(&cluster, "total", 0);
        let (output, job) = derive(client, &source, &cumsum()).await;
        assert!(job.scrutiny.attempt > 0);
        cluster.sleep(10 * SECOND).await;
        let files = cluster.machines.iter().map(|it| crate::rot::bricks(it, output.cells).len());
        assert_eq!(files.sum::<usize>() as u64, 3 * job.stats.counts["bricks_total"]);
    });
}

/// The first total of a scan is far too large, and only the balance would check it.
fn scan_from_a_huge_total(dtype: &str) {
    let cluster = Cluster::new(few_bricks(0));
    play(&cluster, async |client, source| {
        let has_erred = Arc::new(AtomicBool::new(false));
        for machine in &cluster.machines {
            let has_erred = has_erred.clone();
            machine.on_computed(move |what, bytes| {
                if what == "total" && !has_erred.swap(true, Relaxed) {
                    bytes[7] ^= 1;
                }
            });
        }
        let steps = json!([cumsum()[0], {"op": "astype", "dtype": dtype}]);
        let job = client.derive(&source, &steps, "b").await.unwrap();
        cluster.sleep(30 * SECOND).await;
        let state = record(&cluster, job.id).await.state;
        assert!(has_erred.load(Relaxed));
        assert!(matches!(state, JobState::Committed(_)), "a sound job failed: {state:?}");
        committed(client, job).await;
    });
}

#[test]
fn a_huge_total_is_caught_if_the_cells_that_follow_from_it_fit_their_type() {
    scan_from_a_huge_total("int32");
}

#[test]
#[should_panic(expected = "a sound job failed")]
fn open_a_huge_total_fails_no_job_whose_cells_it_would_push_out_of_their_type() {
    scan_from_a_huge_total("uint8");
}
