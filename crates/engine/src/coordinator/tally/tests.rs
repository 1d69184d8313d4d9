//! One shard whose replicas are nodes 0, 1 and 2, in a cluster of five.

use halocline_catalog::Member;
use halocline_core::{Digest, error};

use super::*;
use crate::timeouts::{SLOW_TASK, STAGE_STUCK, TASK_RETRY};

fn peer(id: u64) -> Peer {
    Peer { id: NodeId(id), addr: format!("n{id}:1") }
}

/// The catalog's view, in which these nodes are missed.
fn members(missed: &[u64]) -> Arc<Vec<Member>> {
    let member = |id| Member {
        peer: peer(id),
        alive: !missed.contains(&id),
        draining: false,
        rack: None,
        sanction: None,
    };
    Arc::new((0..5).map(member).collect())
}

fn tally(start: Instant) -> Tally {
    let makers: Vec<_> = (0..3).map(peer).collect();
    let replicas = ReplicaSet::of_members(makers.clone());
    let plan = ShardPlan {
        index: 0,
        replicas,
        makers,
        cut_off: BTreeSet::new(),
        task: ShardTask::Compute,
        loan: Loan::new(),
    };
    Tally::new(3, members(&[]), Suspects::new(), (1, 0), vec![plan], STAGE_STUCK, start)
}

impl Tally {
    fn hear(&mut self, id: u64, state: TaskState) {
        self.hear_in(Report::default(), id, state);
    }

    fn lose_source(&mut self, id: u64) {
        let failed = TaskState::Failed { error: error!(Corrupt, "rot"), unfinished: Vec::new() };
        self.hear_in(Report { lost_sources: [0].into(), ..Report::default() }, id, failed);
    }

    fn hear_in(&mut self, report: Report, id: u64, state: TaskState) {
        let (attempt_number, _) = self.tasks(NodeId(id))[&0];
        let report = Report { tasks: [(0, (attempt_number, state))].into(), ..report };
        assert!(self.report(NodeId(id), &report, self.started).is_ok());
    }

    fn seal(&mut self, id: u64, cells: &str) {
        let sealed = Sealed { manifest: Digest::of(cells.as_bytes()), ..Sealed::default() };
        self.hear(id, TaskState::Sealed(sealed));
    }

    /// The nodes that are given a new task.
    fn staffed(&mut self, missed: &[u64], after: Duration) -> Vec<u64> {
        let changed = self.reinforce(members(missed), self.started + after).ok().unwrap();
        changed.iter().map(|peer| peer.id.0).collect()
    }

    fn is_agreed(&self) -> bool {
        matches!(self.shards[&0].decision, Decision::Agreed(_))
    }

    fn holders_at_end(&self) -> Option<Vec<u64>> {
        let shards = self.finished().ok().unwrap()?;
        Some(shards[&0].holders.iter().map(|holder| holder.peer.id.0).collect())
    }
}

#[test]
fn a_stage_ends_with_the_third_receipt() {
    let mut tally = tally(Instant::now());
    for id in [2, 0, 1] {
        assert_eq!(tally.holders_at_end(), None);
        tally.seal(id, "right");
    }
    assert_eq!(tally.holders_at_end(), Some(vec![0, 1, 2]));
}

#[test]
fn further_nodes_settle_a_dispute_and_replace_its_losers() {
    for (second, losers) in [("right", 1), ("wrong", 2)] {
        let mut tally = tally(Instant::now());
        (0..).zip(["wrong", second, "right"]).for_each(|(id, cells)| tally.seal(id, cells));
        for _ in 0..losers {
            assert!(!tally.is_agreed());
            let [further @ 3..=4] = tally.staffed(&[], Duration::ZERO)[..] else { panic!() };
            tally.seal(further, "right");
        }
        assert!(tally.holders_at_end().unwrap().iter().all(|&id| id >= losers));
        assert_eq!(tally.outvoted(), (0..losers).map(NodeId).collect());
    }
}

#[test]
fn one_replicas_word_is_taken_only_once_the_catalog_misses_the_other_two() {
    let mut tally = tally(Instant::now());
    tally.seal(0, "unconfirmed");
    assert!(tally.staffed(&[], 2 * SLOW_TASK).is_empty());
    tally.lose(NodeId(1));
    tally.lose(NodeId(2));
    tally.staffed(&[1], 2 * SLOW_TASK);
    assert!(!tally.is_agreed());
    tally.staffed(&[1, 2], 2 * SLOW_TASK);
    assert!(tally.is_agreed());
}

#[test]
fn two_replicas_that_differ_are_a_tie_once_no_other_node_can_vote() {
    let mut tally = tally(Instant::now());
    tally.seal(0, "one");
    tally.seal(1, "another");
    tally.lose_source(2);
    assert_eq!(tally.holders_at_end(), None);
    tally.staffed(&[3, 4], Duration::ZERO);
    assert!(matches!(tally.finished(), Err(Halt::Tied(_))));
}

#[test]
fn a_failed_task_excuses_no_vote_even_if_the_catalog_misses_its_node() {
    for error in [error!(Full, "full"), error!(Unavailable, "a sync"), error!(Corrupt, "a halo")] {
        let mut tally = tally(Instant::now());
        tally.seal(0, "unconfirmed");
        for id in [1, 2] {
            tally.hear(id, TaskState::Failed { error: error.clone(), unfinished: Vec::new() });
        }
        let asked = tally.staffed(&[1, 2], Duration::ZERO);
        assert_eq!(asked.len(), 2, "{error}");
        for id in asked {
            assert!(!tally.is_agreed(), "{error}");
            tally.seal(id, "unconfirmed");
        }
        assert!(tally.holders_at_end().is_some());
    }
}

#[test]
fn a_lost_source_excuses_a_vote_once_no_other_node_can_give_it() {
    let mut tally = tally(Instant::now());
    tally.staffed(&[3, 4], Duration::ZERO);
    tally.seal(0, "unconfirmed");
    tally.hear(2, TaskState::Failed { error: error!(Full, "full"), unfinished: Vec::new() });
    for id in [1, 2] {
        assert!(!tally.is_agreed());
        tally.lose_source(id);
    }
    assert!(tally.is_agreed());
}

#[test]
fn a_replica_that_answers_and_fails_is_excused_if_others_cannot_reach_it() {
    let mut tally = tally(Instant::now());
    tally.seal(0, "unconfirmed");
    for id in [1, 2] {
        let error = error!(Unavailable, "no other node answers");
        tally.hear(id, TaskState::Failed { error, unfinished: Vec::new() });
    }
    for id in [1, 2].map(NodeId) {
        assert!(!tally.is_agreed() && tally.has_failed_to_vote(id));
        tally.shard(0).cut_off.insert(id);
        tally.staffed(&[], Duration::ZERO);
    }
    assert!(tally.is_agreed());
}

#[test]
fn no_coordinator_takes_its_own_word_that_two_replicas_are_down() {
    let mut tally = tally(Instant::now());
    tally.seal(0, "unconfirmed");
    tally.attempt_number.0 = 9;
    [1, 2].into_iter().for_each(|id| tally.lose(NodeId(id)));
    tally.staffed(&[], 2 * SLOW_TASK);
    assert!(!tally.is_agreed());
    tally.shard(0).cut_off = [NodeId(1), NodeId(2)].into();
    tally.staffed(&[], 2 * SLOW_TASK);
    assert!(tally.is_agreed());
}

#[test]
fn a_stage_outlasts_a_long_retry_and_fails_with_it() {
    let mut tally = tally(Instant::now());
    let failed =
        || TaskState::Failed { error: error!(Unavailable, "down"), unfinished: Vec::new() };
    (0..3).for_each(|id| tally.hear(id, failed()));
    let [retried] = tally.staffed(&[], TASK_RETRY)[..] else { panic!() };
    assert!(tally.staffed(&[], 100 * STAGE_STUCK).is_empty());
    tally.hear(retried, failed());
    let end = tally.reinforce(members(&[]), tally.started + 101 * STAGE_STUCK);
    assert!(matches!(end, Err(Halt::Stuck { .. })));
}

#[test]
fn a_substitute_is_replaced_only_once_it_stops_writing() {
    let mut tally = tally(Instant::now());
    (0..2).for_each(|id| tally.seal(id, "right"));
    tally.lose(NodeId(2));
    let [substitute] = tally.staffed(&[2], Duration::ZERO)[..] else { panic!() };
    for bricks in 1..10u32 {
        let counts = [(Counter::BytesWritten, bricks.into())].into_iter().collect();
        let (report, after) = (Report { counts, ..Report::default() }, bricks * 3 * SLOW_TASK);
        assert!(tally.report(NodeId(substitute), &report, tally.started + after).is_ok());
        assert!(tally.staffed(&[2], after + SLOW_TASK).is_empty());
    }
    assert_eq!(tally.staffed(&[2], 40 * SLOW_TASK).len(), 1);
}

#[test]
fn a_node_that_has_forgotten_the_run_has_no_receipt() {
    let mut tally = tally(Instant::now());
    (0..3).for_each(|id| tally.seal(id, "right"));
    tally.forget(NodeId(1));
    assert_eq!(tally.holders_at_end(), None);
}

#[test]
fn a_replica_that_returns_too_late_to_make_progress_has_been_absent() {
    let (start, replica) = (Instant::now(), NodeId(1));
    let mut tally = tally(start);
    tally.lose(replica);
    assert!(tally.report(replica, &Report::default(), start + STAGE_STUCK).is_ok());
    assert!(!tally.is_down(replica) && tally.has_been_absent(replica));

    let progress = Report { bricks_done: 1, ..Report::default() };
    assert!(tally.report(replica, &progress, start + 2 * STAGE_STUCK).is_ok());
    assert!(!tally.has_been_absent(replica));
}

#[test]
fn heirs_never_put_all_the_copies_in_one_rack() {
    for is_down in [false, true] {
        let missed: &[u64] = if is_down { &[2] } else { &[] };
        let mut racked = members(missed).to_vec();
        racked.iter_mut().zip("aabab".chars()).for_each(|(it, rack)| it.rack = Some(rack.into()));
        let (mut tally, racked) = (tally(Instant::now()), Arc::new(racked));
        tally.name_heirs(&[(0, [peer(1), peer(3)])].into_iter().collect());
        missed.iter().for_each(|&id| tally.lose(NodeId(id)));
        (0..3).filter(|id| !missed.contains(id)).for_each(|id| tally.seal(id, "right"));
        for _ in 0..3 {
            let asked = tally.reinforce(racked.clone(), tally.started).ok().unwrap();
            asked.iter().for_each(|peer| tally.seal(peer.id.0, "right"));
        }
        assert_eq!(tally.holders_at_end(), Some(vec![1, 3, if is_down { 4 } else { 2 }]));
    }
}
