//! One shard whose replicas are nodes 0, 1 and 2, in a cluster of five.

use halocline_catalog::Member;
use halocline_core::{Digest, error};

use super::*;
use crate::timeouts::{SLOW_TASK, STAGE_STUCK, TASK_RETRY};

fn peer(id: u64) -> Peer {
    Peer { id: NodeId(id), addr: format!("n{id}:1") }
}

/// The catalog's view, in which these nodes are missed.
fn members(missed: &[u64]) -> Vec<Member> {
    let member = |id| Member {
        peer: peer(id),
        alive: !missed.contains(&id),
        draining: false,
        rack: None,
        sanction: None,
    };
    (0..5).map(member).collect()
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
    };
    Tally::new(3, Suspects::new(), (1, 0), vec![plan], start)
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
        let changed = self.reinforce(&members(missed), self.started + after).ok().unwrap();
        changed.iter().map(|peer| peer.id.0).collect()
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
fn an_outvoted_replica_is_replaced_by_a_substitute() {
    let mut tally = tally(Instant::now());
    tally.seal(0, "wrong");
    tally.seal(1, "right");
    assert!(tally.staffed(&[], Duration::ZERO).is_empty());
    tally.seal(2, "right");
    let [substitute @ 3..=4] = tally.staffed(&[], Duration::ZERO)[..] else { panic!() };
    tally.seal(substitute, "right");
    assert_eq!(tally.holders_at_end(), Some(vec![1, 2, substitute]));
    assert_eq!(tally.outvoted(), [NodeId(0)].into());
}

#[test]
fn one_replicas_word_is_copied_only_once_the_catalog_misses_the_other_two() {
    let mut tally = tally(Instant::now());
    tally.seal(0, "unconfirmed");
    assert!(tally.staffed(&[], 2 * SLOW_TASK).is_empty());
    tally.lose(NodeId(1));
    tally.lose(NodeId(2));
    assert!(tally.staffed(&[1], 2 * SLOW_TASK).is_empty());
    assert_eq!(tally.staffed(&[1, 2], 2 * SLOW_TASK), [3, 4]);
}

#[test]
fn two_replicas_that_differ_are_a_tie_once_the_third_has_lost_its_source() {
    let mut tally = tally(Instant::now());
    tally.seal(0, "one");
    tally.seal(1, "another");
    assert_eq!(tally.holders_at_end(), None);
    tally.lose_source(2);
    assert!(matches!(tally.finished(), Err(Halt::Tied(_))));
}

#[test]
fn a_failed_task_excuses_no_vote_unless_its_source_is_lost() {
    for error in [error!(Full, "full"), error!(Unavailable, "a sync"), error!(Corrupt, "a halo")] {
        let mut tally = tally(Instant::now());
        tally.seal(0, "unconfirmed");
        for id in [1, 2] {
            tally.hear(id, TaskState::Failed { error: error.clone(), unfinished: Vec::new() });
        }
        assert!(tally.staffed(&[], Duration::ZERO).is_empty(), "{error}");
        tally.lose_source(1);
        assert!(tally.staffed(&[], Duration::ZERO).is_empty(), "{error}");
        tally.lose_source(2);
        assert_eq!(tally.staffed(&[], Duration::ZERO).len(), 2);
    }
}

#[test]
fn a_replica_that_answers_and_fails_is_excused_if_others_cannot_reach_it() {
    let mut tally = tally(Instant::now());
    tally.seal(0, "unconfirmed");
    for id in [1, 2] {
        let error = error!(Unavailable, "no other node answers");
        tally.hear(id, TaskState::Failed { error, unfinished: Vec::new() });
    }
    assert!(tally.staffed(&[1], Duration::ZERO).is_empty());
    assert!(tally.has_failed_to_vote(NodeId(2)));
    tally.shard(0).cut_off = [NodeId(2)].into();
    assert_eq!(tally.staffed(&[1], Duration::ZERO).len(), 2);
}

#[test]
fn no_coordinator_takes_its_own_word_that_two_replicas_are_down() {
    let mut tally = tally(Instant::now());
    tally.seal(0, "unconfirmed");
    tally.attempt_number.0 = 9;
    [1, 2].into_iter().for_each(|id| tally.lose(NodeId(id)));
    assert!(tally.staffed(&[], 2 * SLOW_TASK).is_empty());
    tally.shard(0).cut_off = [NodeId(1), NodeId(2)].into();
    assert_eq!(tally.staffed(&[], 2 * SLOW_TASK), [3, 4]);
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
    let end = tally.reinforce(&members(&[]), tally.started + 101 * STAGE_STUCK);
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
