//! Folders that are moved to other machines, and old machines that start again.

use tokio::time::{sleep, timeout};

use crate::{
    Notice,
    tests::rig::{Rig, seconds},
};

impl Rig {
    /// Stops a node, and copies its folder to a machine that is not running.
    fn move_folder(&mut self, from: usize, to: usize) {
        self.cut_power([from]);
        self.machines[to].drive().roll_back(self.machines[from].drive().snapshot());
        self.leave(to, Notice::Moved);
    }

    /// Moves the five nodes that start at one machine to the five that start at another.
    async fn move_cluster(&mut self, from: usize, to: usize) {
        sleep(seconds(3)).await;
        (0..5).for_each(|at| self.move_folder(from + at, to + at));
        self.start_site(to, 5).await;
        self.healthy().await;
    }

    async fn start_site(&mut self, first: usize, nodes: usize) {
        self.config.seeds = self.machines[first..][..2].iter().map(|it| it.addr().into()).collect();
        self.start_all(first..first + nodes).await;
    }

    /// Waits for a node to give way to its twin, and ends it as its process would end.
    async fn assert_gives_way(&mut self, at: usize) {
        let refusal = timeout(seconds(5), self.node(at).refused()).await.expect("it ran on");
        assert!(refusal.message.contains("is running at"), "{refusal}");
        self.crash(at);
    }
}

#[tokio::test(start_paused = true)]
async fn old_machines_give_way_to_the_nodes_that_moved_from_them() {
    for booted in [3, 5] {
        let (mut rig, _) = Rig::with_spares(30, 5).await;
        // The second move is back to the first machines.
        for (old, new) in [(0, 5), (5, 0)] {
            rig.move_cluster(old, new).await;
            let sst = rig.create("sst", &[new, new + 1, new + 2]).await;
            rig.start_site(old, booted).await;
            for at in old..old + booted {
                rig.assert_gives_way(at).await;
            }
            for at in new..new + 5 {
                assert!(timeout(seconds(1), rig.node(at).refused()).await.is_err());
                assert_eq!(rig.open(at, "sst").await.as_ref(), Ok(&sst));
            }
        }
        rig.cut_power(0..10);
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_that_is_given_up_never_stops_the_cluster_in_use() {
    let (mut rig, _) = Rig::with_spares(31, 5).await;
    rig.move_cluster(0, 5).await;
    rig.start_site(0, 1).await;
    rig.assert_gives_way(0).await;
    rig.cut_power(5..10);
    rig.start_site(0, 5).await;
    rig.healthy().await;
    let sst = rig.create("sst", &[0, 1, 2]).await;

    rig.start_site(5, 5).await;
    sleep(seconds(20)).await;
    for at in 0..5 {
        assert!(timeout(seconds(1), rig.node(at).refused()).await.is_err());
        assert_eq!(rig.open(at, "sst").await.as_ref(), Ok(&sst));
    }
}

#[tokio::test(start_paused = true)]
async fn the_leader_refuses_a_second_node_with_one_id() {
    for rank in [0, 1] {
        let (mut rig, sst) = Rig::with_spares(32, 1).await;
        let old = rig.by_rank().await[rank];
        sleep(seconds(3)).await;
        rig.cut_power([old]);
        rig.machines[5].drive().roll_back(rig.machines[old].drive().snapshot());
        rig.leave(5, Notice::Copied);
        rig.start_all([5]).await;
        rig.healthy().await;
        let before = rig.receipts(&[5]);
        rig.start_all([old]).await;
        rig.assert_gives_way(old).await;
        rig.healthy().await;
        assert_eq!((rig.receipts(&[5]), rig.open(5, "sst").await), (before, Ok(sst)));
        rig.cut_power(0..6);
    }
}

#[tokio::test(start_paused = true)]
async fn moved_voters_find_each_other_through_seeds_that_are_not_voters() {
    for notice in [Notice::Moved, Notice::Restored] {
        let mut rig = Rig::new(33, 28);
        rig.start_all(0..14).await;
        let ranks = rig.by_rank().await;
        sleep(seconds(3)).await;
        for at in 0..14 {
            rig.move_folder(at, 14 + at);
            rig.leave(14 + at, notice);
        }
        rig.config.seeds = vec![rig.machines[14 + ranks[13]].addr().into()];
        rig.start_all(14..28).await;
        if matches!(notice, Notice::Restored) {
            sleep(seconds(1)).await;
            rig.node(14 + ranks[12]).end_restore().await.unwrap();
        }
        assert_eq!(rig.healthy().await.nodes.len(), 14);
        rig.cut_power(0..28);
    }
}

/// A known issue: nothing can tell such a machine that its folder has been copied.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old catalog is served")]
async fn open_old_machines_that_cannot_be_called_serve_nothing() {
    let (mut rig, _) = Rig::with_spares(34, 5).await;
    rig.move_cluster(0, 5).await;
    rig.isolate(&[0, 1, 2]);
    rig.start_site(0, 3).await;
    sleep(seconds(20)).await;
    assert!(!rig.is_serving(0).await, "the old catalog is served");
}

/// A known issue: such a node looks the same as an old machine that has started by mistake.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it gave way")]
async fn open_a_node_restarts_beside_the_machines_of_a_move_that_was_given_up() {
    let (mut rig, _) = Rig::with_spares(31, 5).await;
    rig.move_cluster(0, 5).await;
    sleep(seconds(3)).await;
    rig.cut_power(5..10);
    rig.start_site(0, 5).await;
    rig.healthy().await;
    rig.start_site(5, 5).await;
    sleep(seconds(20)).await;
    rig.crash(0);
    rig.start_site(0, 1).await;
    assert!(timeout(seconds(5), rig.node(0).refused()).await.is_err(), "it gave way");
}
