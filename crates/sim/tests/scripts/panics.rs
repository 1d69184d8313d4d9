//! A bug that every node meets at the same step of a job, or every leader in its plans.

use fastrand::Rng;
use halocline_catalog::{DesiredState, JobState};
use halocline_core::{ErrorKind, panics};
use halocline_sim::{Client, Cluster, Setup, repaired};

use crate::{SECOND, chain, committed, derive, noise, on_reached, play, voters};

#[test]
fn a_panic_fails_its_job_and_stops_no_node() {
    let steps =
        ["shard.before_receipt", "replica.before_report", "job.report_heard", "job.before_commit"];
    for (seed, target) in (0..).zip(steps) {
        let cluster = Cluster::new(Setup::new(seed));
        let client = &Client::new(&cluster, Rng::with_seed(1));
        // There is no audit, since that allows no job to fail in this way.
        cluster.run(async {
            repaired(client).await;
            let (source, _) = committed(client, client.upload("a", noise(2)).await).await;
            on_reached(&cluster, move |_, step| assert!(step != target, "a bug at {step}"));
            let job = client.derive(&source, &chain(), "b").await.unwrap();
            let ended = loop {
                cluster.sleep(SECOND).await;
                let id = job.id;
                let job = cluster.ask(0, async move |it| it.catalog().job(id).await).await.unwrap();
                if job.state != JobState::Running {
                    break job;
                }
            };
            let JobState::Failed { error, .. } = &ended.state else { panic!("{ended:?}") };
            assert_eq!((error.kind, ended.fence), (ErrorKind::Internal, 1), "{target}: {error}");
            assert!(error.message.ends_with(target), "{error}");

            on_reached(&cluster, |_, _| {});
            assert!(panics::take_count() > 0);
            derive(client, &source, &chain()).await;
        });
    }
}

#[test]
fn a_panic_in_planning_moves_costs_only_its_round() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        let seated = voters(&cluster).await;
        let plain = (0..7).find(|node| !seated.contains(node)).unwrap();
        on_reached(&cluster, |_, step| assert!(step != "catalog.planned", "a bug in planning"));
        assert!(client.set_desired_state(plain, DesiredState::Drain).await);
        cluster.sleep(5 * SECOND).await;
        on_reached(&cluster, |_, _| {});
        assert!(panics::take_count() > 1);
        assert_eq!(voters(&cluster).await, seated);
    });
}
