//! Messages that are repeated, wrong or late.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use futures::{FutureExt, future::BoxFuture};
use halocline_catalog::Overwrite;
use halocline_core::{ErrorKind, Op, Protect};
use halocline_engine::{Edit, Engine, Request, Work};
use halocline_platform::{Channel, Handler, sim::NetFaults};
use halocline_sim::{Client, Cluster, Setup, repaired};
use parking_lot::Mutex;

use crate::{
    SECOND, committed, cumsum, derive, everything, miscalculation::spoil_once, noise, on_reached,
    play,
};

/// Answers as the engine would, and lets a test see or change each reply.
pub struct Tap<F>(pub Engine, pub F);

impl<F: Fn(Bytes) -> Bytes + Clone + Send + Sync + 'static> Handler for Tap<F> {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        self.0.handle(channel, request).map(self.1.clone()).boxed()
    }
}

#[test]
fn every_message_may_arrive_twice() {
    let replies = |duplicate| {
        let count = Arc::new(Mutex::new(0.0));
        let counter = count.clone();
        let tap = move |reply| {
            *counter.lock() += 1.0;
            reply
        };
        let cluster =
            Cluster::with_handler(Setup::new(0), move |engine| Arc::new(Tap(engine, tap.clone())));
        cluster.net.set_faults(NetFaults { duplicate, ..NetFaults::default() });
        play(&cluster, async |client, source| everything(client, &source).await);
        *count.lock() / cluster.net.messages() as f64
    };
    // A call is two messages and one answer. Repeated, it is two messages and two answers.
    assert!(replies(0.0) < 0.6 && replies(1.0) > 0.8);
}

#[test]
fn a_carry_that_changes_on_its_way_is_never_used() {
    // A node marks the step just before it replies with a carry, and the tap then spoils that one.
    let spoil = Arc::new(AtomicBool::new(false));
    let armed = spoil.clone();
    let tap = move |reply: Bytes| {
        if !armed.swap(false, Relaxed) {
            return reply;
        }
        let ((ok, mut lanes), rest) =
            postcard::take_from_bytes::<(u8, Vec<Vec<u8>>)>(&reply).unwrap();
        lanes[0][6] ^= 1;
        [&postcard::to_stdvec(&(ok, lanes)).unwrap(), rest].concat().into()
    };
    let cluster =
        Cluster::with_handler(Setup::new(0), move |engine| Arc::new(Tap(engine, tap.clone())));
    // With so few bricks, each carry goes straight to one replica.
    play(&cluster, async |client, source| {
        let fired = Arc::new(AtomicBool::new(false));
        let flag = fired.clone();
        on_reached(&cluster, move |_, step| {
            if step == "carry.before_send" && !flag.swap(true, Relaxed) {
                spoil.store(true, Relaxed);
            }
        });
        let (_, job) = derive(client, &source, &cumsum()).await;
        assert!(fired.load(Relaxed));
        assert_eq!(job.stats.counts["disagreements"], 0);
    });
}

#[test]
fn a_wrong_brick_is_never_committed() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        let _culprit = spoil_once(&cluster, "cells", 0);
        let steps = cumsum();
        let (_, job) = derive(client, &source, &steps).await;
        assert_eq!(job.stats.counts["disagreements"], 1);
        // The wrong brick is still on a disk, where the next job must not find it.
        let (_, again) = derive(client, &source, &steps).await;
        assert_eq!(again.stats.counts["disagreements"], 0);
    });
}

/// Holds back the catalog's account of what a node should keep, and counts those in flight.
struct StaleHoldings(Engine, Arc<Mutex<u32>>);

impl Handler for StaleHoldings {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        let is_held = request.windows(8).any(|word| word == b"Holdings");
        let in_flight = self.1.clone();
        let reply = self.0.handle(channel, request);
        Box::pin(async move {
            let reply = reply.await;
            if is_held {
                *in_flight.lock() += 1;
                tokio::time::sleep(SECOND + Duration::from_millis(400)).await;
                *in_flight.lock() -= 1;
            }
            reply
        })
    }
}

#[test]
fn deletion_spares_a_job_that_is_newer_than_its_snapshot() {
    let in_flight = Arc::new(Mutex::new(0));
    let counter = in_flight.clone();
    let cluster = Cluster::with_handler(Setup::new(0), move |engine| {
        Arc::new(StaleHoldings(engine, counter.clone()))
    });
    play(&cluster, async |client, source| {
        derive(client, &source, &cumsum()).await;
        cluster.sleep(5 * SECOND).await;
        client.remove("b", true).await;
        let asked = cluster.within(5 * SECOND, cluster.until(|| *in_flight.lock() >= 3)).await;
        asked.expect("a purge makes nodes ask what to keep");
        let (_, job) = derive(client, &source, &cumsum()).await;
        assert!(*in_flight.lock() >= 3, "the job must commit before the snapshots arrive");

        // Repair would put a copy back, so every tick is watched.
        let folder = format!("shards/{}.", job.id);
        let copies = || {
            let files = cluster.machines.iter().flat_map(|machine| machine.drive().files());
            files.filter(|(path, _)| path.starts_with(&folder)).count()
        };
        let committed = copies();
        assert!(committed > 0);
        let loss = cluster.within(5 * SECOND, cluster.until(|| copies() < committed)).await;
        assert!(loss.is_none(), "a committed copy was deleted");
    });
}

#[test]
fn a_repeated_edit_finds_its_job_although_its_base_has_been_purged() {
    let cluster = Cluster::new(Setup::new(0));
    let client = Client::new(&cluster, Rng::with_seed(1));
    cluster.run(async {
        repaired(&client).await;
        let (base, _) = committed(&client, client.upload("a", noise(2)).await).await;
        let (written, schema) = (base.schema.region.with(0, 0..1), base.schema.clone());
        let edit = Edit { op: Op::Upload, base, written, schema, labels: None };
        let submit = async |request_id: &str| {
            let request = Request {
                body: None,
                trust_checks_within: None,
                protect: Protect::Auto,
                request_id: request_id.into(),
                user: "analyst".into(),
                is_admin: false,
                ttl: None,
                overwrite: Overwrite::Always,
                batch: None,
                chosen: Vec::new(),
                output: "a".into(),
                description: String::new(),
                reuse: false,
                work: Work::Edit(Box::new(edit.clone())),
            };
            cluster.ask(0, async |engine| Ok(engine.coordinator().submit(request).await?.id)).await
        };
        let first = submit("first").await.unwrap();
        client.remove("a", true).await;
        assert_eq!(submit("first").await, Ok(first));
        assert_eq!(submit("second").await.unwrap_err().kind, ErrorKind::Gone);
    });
}
