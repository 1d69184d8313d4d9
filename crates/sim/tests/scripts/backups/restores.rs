//! A restore keeps to one backup, ends once, and reports only what is there.

use halocline_catalog::{Act, Pruning, Scope, User};
use halocline_core::ErrorKind;
use halocline_sim::{Client, Cluster, Command, Kept, Setup};

use super::{append, heir_of, on, with_arrays};
use crate::{SECOND, committed, noise};

/// Runs a script on a new cluster, with what the one backup in its storage holds.
fn with_a_backup(script: impl AsyncFnOnce(&Client, Vec<Kept>)) {
    let old = Cluster::new(Setup::new(5));
    let kept = with_arrays(&old, async |client, _| {
        Command::save("1").run(&old).await.unwrap();
        client.kept().await
    });
    on(&heir_of(&old), async |client| script(client, kept).await);
}

async fn prune(cluster: &Cluster) {
    let (id, admin) = (format!("{:?}", cluster.now()), User { name: "admin".into(), admin: true });
    let act = Act::Prune(Pruning { scope: Scope::All, keep: 0 });
    cluster.ask(6, async move |it| it.catalog().act(&id, &admin, act).await).await.unwrap();
}

async fn until_a_job_runs(cluster: &Cluster) {
    while cluster.ask(6, async |it| it.catalog().jobs(1).await).await.unwrap().is_empty() {}
}

#[test]
fn a_restore_refuses_a_name_that_has_lost_what_an_earlier_one_brought_back() {
    with_a_backup(async |client, _| {
        let cluster = client.cluster;
        Command::restore("1", &[]).run(cluster).await.unwrap();
        committed(client, client.upload("b", noise(9)).await).await;
        let again = Command::restore("2", &[]).run(cluster).await.unwrap();
        assert_eq!(again.versions_skipped, 4);
        assert_eq!(again.names_changed, ["b"]);
        prune(cluster).await;
        client.remove("c", false).await;
        for name in ["b", "c"] {
            let refusal = Command::restore(name, &[name]).run(cluster).await.unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::Conflict);
        }
        let rest = Command::restore("a", &["a"]).run(cluster).await.unwrap();
        assert_eq!((rest.versions, rest.versions_skipped), (1, 1));
    });
}

#[test]
fn a_node_that_wakes_does_not_go_on_with_a_restore_that_has_ended() {
    with_a_backup(async |client, kept| {
        let (cluster, command) = (client.cluster, Command::restore("1", &[]));
        let stale = command.start(cluster, 0).await.unwrap();
        until_a_job_runs(cluster).await;
        cluster.pause(0, true);
        client.entry.set(Some(6));
        command.run(cluster).await.unwrap();
        assert_eq!(client.kept().await, kept);
        for name in ["a", "b", "c"] {
            client.remove(name, true).await;
        }
        cluster.pause(0, false);
        stale.await.unwrap().ok();
        // So may a request that was on its way.
        command.run(cluster).await.unwrap();
        assert_eq!(client.kept().await, []);
    });
}

#[test]
fn a_restore_keeps_to_its_backup_when_its_node_is_lost() {
    let old = Cluster::new(Setup::new(6));
    let (kept, first) = with_arrays(&old, async |client, newest| {
        Command::save("1").run(&old).await.unwrap();
        let first = (client.kept().await, old.storage.copy());
        append(client, &newest).await;
        Command::save("2").run(&old).await.unwrap();
        first
    });
    let new = heir_of(&old);
    *new.storage.files.lock() = first.lock().clone();
    on(&new, async |client| {
        let command = Command::restore("1", &[]);
        command.start(&new, 0).await.unwrap();
        until_a_job_runs(&new).await;
        new.machines[0].crash();
        *new.storage.files.lock() = old.storage.files.lock().clone();
        assert!(command.run(&new).await.unwrap().backup.starts_with("1-"));
        assert_eq!(client.kept().await, kept);
    });
}

#[test]
fn no_number_that_the_old_cluster_may_have_given_out_is_given_again() {
    with_a_backup(async |client, kept| {
        committed(client, client.upload("a", noise(9)).await).await;
        client.remove("a", true).await;
        Command::restore("1", &["b"]).run(client.cluster).await.unwrap();
        let done = Command::restore("2", &[]).run(client.cluster).await.unwrap();
        assert_eq!(done.names_renumbered, ["a"]);
        let back = client.kept().await;
        assert_eq!(back[2..], kept[2..]);
        let (next, _) = committed(client, client.upload("b", noise(9)).await).await;
        let numbers = [back[0].number, back[1].number, next.number];
        assert!(numbers.iter().all(|&number| number > 1_000_000_000), "{numbers:?}");
    });
}

#[test]
fn a_restore_goes_on_beside_a_prune() {
    let old = Cluster::new(Setup::new(7));
    let mut kept = with_arrays(&old, async |client, mut newest| {
        for _ in 0..12 {
            newest = append(client, &newest).await;
        }
        Command::save("1").run(&old).await.unwrap();
        client.kept().await
    });
    on(&heir_of(&old), async |client| {
        let cluster = client.cluster;
        let restore = Command::restore("1", &[]).start(cluster, 0).await.unwrap();
        while !restore.is_finished() {
            prune(cluster).await;
            cluster.sleep(SECOND / 100).await;
        }
        restore.await.unwrap().unwrap();
        prune(cluster).await;
        assert_eq!(client.kept().await, kept.split_off(13));
    });
}

#[test]
fn each_job_of_a_restore_asks_only_for_the_room_that_its_version_adds() {
    with_a_backup(async |client, _| {
        Command::restore("1", &["a"]).run(client.cluster).await.unwrap();
        let jobs = client.cluster.ask(0, async |it| it.catalog().jobs(9).await).await.unwrap();
        let [append, first] =
            [0, 1].map(|at| jobs[at].submission.revival.as_ref().unwrap().part.unwrap().bytes);
        let size = noise(2).bytes.len() as u64;
        assert!(first > size * 3 / 4 && (1..size / 20).contains(&append), "{first} {append}");
    });
}
