//! One shard whose replicas are nodes 0, 1 and 2, in a cluster of five.

use halocline_catalog::Member;
use halocline_core::{Counter, Digest, error};

use super::*;
use crate::{
    timeouts::{SLOW_TASK, STAGE_HUNG, STAGE_STUCK, TASK_RETRY},
    wire::{Loan, Sealed},
};

fn peer(id: u64) -> Peer {
    Peer { id: NodeId(id), addr: format!("n{id}:1") }
}

/// The catalog's view, in which these nodes are missed.
fn members(missed: &[u64]) -> Arc<Vec<Member>> {
    let member = |id| Member {
        peer: peer(id),
        alive: !missed.contains(&id),
        draining: false,
        reserved: false,
        rack: None,
        sanction: None,
    };
    Arc::new((0..5).map(member).collect())
}

fn tally(start: Instant) -> Tally<'static> {
    let (workers, task) = (Vec::from_iter((0..3).map(peer)), ShardTask::Compute);
    let plan = ShardPlan {
        stripe: None,
        sources: workers.clone(),
        workers,
        task,
        loan: Loan::new(),
        density: 1.0,
        heirs: Vec::new(),
        kept_on: Vec::new(),
    };
    let patience =
        Patience { for_retries: STAGE_STUCK, for_silence: STAGE_STUCK, has_had_setback: false };
    let roll = Box::leak(Box::new(Roll::new(1)));
    Tally::new(roll, 3, members(&[]), Suspects::new(), [(0, plan)].into(), patience, start)
}

fn sealed(cells: &str) -> Sealed {
    Sealed { manifest: Digest::of(cells.as_bytes()), ..Sealed::default() }
}

fn failed() -> TaskState {
    TaskState::Failed { error: error!(Unavailable, "down"), unfinished: Vec::new() }
}

impl Tally<'_> {
    fn hear(&mut self, id: u64, state: TaskState) {
        self.hear_in(Report::default(), id, state);
    }

    fn hear_in(&mut self, report: Report, id: u64, state: TaskState) {
        let (number, _) = self.tasks(NodeId(id))[&0];
        let report = Report { tasks: [(0, (number, state))].into(), ..report };
        assert!(self.report(NodeId(id), &report, self.started).is_ok());
    }

    fn seal(&mut self, id: u64, cells: &str) {
        let (sealed, (_, order)) = (sealed(cells), &self.tasks(NodeId(id))[&0]);
        let vote = order.gives_vote().then(|| (0, sealed.outline()));
        let report = Report { votes: vote.into_iter().collect(), ..Report::default() };
        self.hear_in(report, id, TaskState::Sealed(sealed));
    }

    /// How the attempt ends, if it is over by then.
    fn end(&mut self, after: Duration) -> Option<Prospect> {
        match self.tick(members(&[]), self.started + after).err()? {
            Halt::Stuck(stuck) => Some(stuck.prospect),
            Halt::Tied(what) => panic!("{what}"),
        }
    }

    /// The nodes that are given a new task.
    fn staffed(&mut self, missed: &[u64], after: Duration) -> Vec<u64> {
        let changed = self.tick(members(missed), self.started + after).ok().unwrap();
        changed.iter().map(|peer| peer.id.0).collect()
    }

    fn is_agreed(&self) -> bool {
        matches!(self.shards[&0].decision, Decision::Agreed(_))
    }

    fn storers_at_end(&self) -> Option<Vec<u64>> {
        let shards = self.finished().ok().unwrap()?;
        Some(shards[&0].storers.iter().map(|storer| storer.peer.id.0).collect())
    }
}

#[test]
fn a_stage_ends_with_the_third_receipt() {
    let mut tally = tally(Instant::now());
    for id in [2, 0, 1] {
        assert_eq!(tally.storers_at_end(), None);
        tally.seal(id, "right");
    }
    assert_eq!(tally.storers_at_end(), Some(vec![0, 1, 2]));
}

#[test]
fn a_task_is_sent_only_while_its_node_may_not_have_it() {
    let mut tally = tally(Instant::now());
    let unsent = |tally: &Tally| tally.new_tasks(NodeId(0)).len();
    assert_eq!(unsent(&tally), 1);
    tally.hear(0, TaskState::Working);
    assert_eq!(unsent(&tally), 0);
    tally.forget(NodeId(0));
    assert_eq!(unsent(&tally), 1);
    tally.hear(0, TaskState::Working);
    assert!(tally.report(NodeId(0), &Report::default(), tally.started).is_ok());
    assert_eq!(unsent(&tally), 1);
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
        assert!(tally.storers_at_end().unwrap().iter().all(|&id| id >= losers));
        assert_eq!(tally.outvoted(), (0..losers).map(NodeId).collect());
    }
}

#[test]
fn no_loss_excuses_a_vote() {
    for is_missed in [false, true] {
        let (mut tally, missed) =
            (tally(Instant::now()), if is_missed { &[1, 2][..] } else { &[] });
        tally.seal(0, "right");
        assert!(tally.staffed(&[], 2 * SLOW_TASK).is_empty());
        for node in [1, 2].map(NodeId) {
            tally.lose(node);
            if !is_missed {
                tally.roll.note_unreachable(node, tally.now);
            }
        }
        assert_eq!(tally.staffed(missed, 2 * SLOW_TASK), [3, 4]);
        for id in [3, 4] {
            assert!(!tally.is_agreed());
            tally.seal(id, "right");
        }
        assert_eq!(tally.storers_at_end(), Some(vec![0, 3, 4]));
    }
}

#[test]
fn two_replicas_that_differ_are_a_tie_once_no_other_node_can_vote() {
    let mut tally = tally(Instant::now());
    tally.seal(0, "one");
    tally.seal(1, "another");
    tally.lose(NodeId(2));
    assert_eq!(tally.storers_at_end(), None);
    tally.staffed(&[2, 3, 4], Duration::ZERO);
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
        assert!(tally.storers_at_end().is_some());
    }
}

#[test]
fn a_copy_that_an_earlier_coordinator_asked_for_is_no_vote() {
    let mut tally = tally(Instant::now());
    (0..2).for_each(|id| tally.seal(id, "right"));
    tally.hear(2, TaskState::Sealed(sealed("right")));
    assert_eq!(tally.staffed(&[], Duration::ZERO), [2]);
    assert!(!tally.is_agreed());
    tally.seal(2, "right");
    assert_eq!(tally.storers_at_end(), Some(vec![0, 1, 2]));
}

#[test]
fn a_vote_stands_without_its_receipt() {
    let mut tally = tally(Instant::now());
    (0..2).for_each(|id| tally.seal(id, "right"));
    let votes = [(0, sealed("right").outline())].into();
    tally.hear_in(Report { votes, ..Report::default() }, 2, failed());
    assert!(tally.is_agreed() && tally.storers_at_end().is_none());
    assert_eq!(tally.staffed(&[], Duration::ZERO), [2]);
    assert!(tally.tasks(NodeId(2))[&0].1.is_copy());
}

#[test]
fn a_stage_outlasts_a_long_retry_and_fails_with_it() {
    let mut tally = tally(Instant::now());
    (0..3).for_each(|id| tally.hear(id, failed()));
    assert_eq!(tally.staffed(&[], TASK_RETRY), [0, 1, 2]);
    for id in 0..3 {
        assert!(tally.staffed(&[], 100 * STAGE_STUCK).is_empty());
        tally.hear(id, failed());
    }
    assert_eq!(tally.end(101 * STAGE_STUCK), Some(Prospect::Failed));
}

#[test]
fn retries_go_on_for_new_bricks_and_not_for_bytes_written() {
    for finishes_bricks in [false, true] {
        let mut tally = tally(Instant::now());
        let ends = |round: u32| {
            for id in 0..3 {
                let (number, _) = tally.tasks(NodeId(id))[&0];
                let report = Report {
                    tasks: [(0, (number, failed()))].into(),
                    counts: [(Counter::BytesWritten, round.into())].into_iter().collect(),
                    headway: if finishes_bricks { round.into() } else { 0 },
                    ..Report::default()
                };
                let now = tally.started + round * TASK_RETRY;
                assert!(tally.report(NodeId(id), &report, now).is_ok());
            }
            tally.end(round * TASK_RETRY).is_some()
        };
        assert_ne!((0..20).any(ends), finishes_bricks);
    }
}

#[test]
fn first_tries_are_not_awaited_for_ever_and_only_briefly_beside_a_silent_node() {
    let mut tally = tally(Instant::now());
    assert_eq!(tally.end(STAGE_HUNG), None);
    assert_eq!(tally.end(2 * STAGE_HUNG), Some(Prospect::Hung));

    let mut tally = self::tally(Instant::now());
    tally.lose(NodeId(2));
    assert_eq!(tally.end(STAGE_STUCK), None);
    assert_eq!(tally.end(2 * STAGE_STUCK), Some(Prospect::Busy));
}

#[test]
fn work_is_deadly_once_three_nodes_have_each_restarted_twice_with_no_new_brick() {
    let mut tally = tally(Instant::now());
    for (id, last) in [(0, 9), (1, 9), (2, 2)] {
        for incarnation in 0..=last {
            assert_eq!(tally.end(Duration::ZERO), None);
            let report = Report { incarnation, headway: (id == 0).into(), ..Report::default() };
            assert!(tally.report(NodeId(id), &report, tally.started).is_ok());
        }
    }
    assert_eq!(tally.end(Duration::ZERO), Some(Prospect::Deadly));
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
    assert_eq!(tally.storers_at_end(), None);
}

#[test]
fn a_replica_that_returns_too_late_to_make_progress_earns_another_attempt() {
    for (headway, prospect) in [(0, Prospect::Mending), (1, Prospect::Failed)] {
        let (mut tally, replica) = (tally(Instant::now()), NodeId(1));
        (0..3).for_each(|id| tally.hear(id, failed()));
        tally.staffed(&[], Duration::ZERO);
        (0..3).for_each(|id| tally.hear(id, failed()));
        tally.lose(replica);
        let tasks = [(0, (tally.tasks(replica)[&0].0, failed()))].into();
        let report = Report { tasks, headway, ..Report::default() };
        assert!(tally.report(replica, &report, tally.started + STAGE_STUCK).is_ok());
        assert_eq!(tally.end(3 * STAGE_STUCK), Some(prospect));
    }
}

#[test]
fn an_upload_is_not_tried_again_for_a_part_that_no_other_node_can_copy() {
    let (mut tally, manifest) = (tally(Instant::now()), halocline_store::Manifest::default());
    let sealed = Sealed { manifest: manifest.hash(), ..Sealed::default() };
    tally.shard(0).plan.task = ShardTask::Gather(manifest);
    tally.hear(0, TaskState::Sealed(sealed));
    let mut asked = vec![1, 2];
    while !asked.is_empty() {
        asked.into_iter().for_each(|id| tally.hear(id, failed()));
        asked = tally.staffed(&[], Duration::ZERO);
    }
    assert_eq!(tally.end(2 * STAGE_STUCK), Some(Prospect::Failed));
}

#[test]
fn heirs_never_put_all_the_copies_in_one_rack() {
    for is_down in [false, true] {
        let missed: &[u64] = if is_down { &[2] } else { &[] };
        let mut racked = members(missed).to_vec();
        racked.iter_mut().zip("aabab".chars()).for_each(|(it, rack)| it.rack = Some(rack.into()));
        let (mut tally, racked) = (tally(Instant::now()), Arc::new(racked));
        tally.shard(0).plan.heirs = vec![peer(1), peer(3)];
        missed.iter().for_each(|&id| tally.lose(NodeId(id)));
        (0..3).filter(|id| !missed.contains(id)).for_each(|id| tally.seal(id, "right"));
        for _ in 0..3 {
            let asked = tally.tick(racked.clone(), tally.started).ok().unwrap();
            asked.iter().for_each(|peer| tally.seal(peer.id.0, "right"));
        }
        assert_eq!(tally.storers_at_end(), Some(vec![1, 3, if is_down { 4 } else { 2 }]));
    }
}

#[test]
fn a_fourth_copy_of_a_shard_does_not_fill_the_budget() {
    let mut tally = tally(Instant::now());
    for (id, bricks, total) in [(0, 5, 5), (1, 5, 10), (2, 2, 12), (3, 5, 15), (4, 5, 15)] {
        tally.meet(&peer(id), false);
        let report =
            Report { headway: bricks, shard_headway: [(0, bricks)].into(), ..Report::default() };
        assert!(tally.report(NodeId(id), &report, tally.started).is_ok());
        assert_eq!(tally.headway(), total);
    }
}

#[test]
fn a_loser_is_stopped_only_after_the_third_receipt_and_may_be_asked_again() {
    let (mut tally, late) = (tally(Instant::now()), 2 * SLOW_TASK);
    let order = |tally: &Tally| tally.tasks(NodeId(2))[&0].1.clone();
    (0..2).for_each(|id| tally.seal(id, "right"));
    assert_eq!(tally.staffed(&[4], late), [3]);
    assert!(tally.staffed(&[4], late).is_empty() && order(&tally) == ShardTask::Compute);
    tally.seal(3, "right");
    assert!(tally.staffed(&[4], late) == [2] && order(&tally) == ShardTask::Stop);
    tally.hear(2, TaskState::Stopped);
    assert!(tally.storers_at_end() == Some(vec![0, 1, 3]));

    tally.lose(NodeId(3));
    assert!(tally.staffed(&[3, 4], late) == [2] && order(&tally).is_copy());
    // The order came before the last task had stopped.
    tally.hear(2, TaskState::Stopped);
    assert_eq!(tally.staffed(&[3, 4], late + TASK_RETRY), [2]);
    tally.seal(2, "right");
    assert_eq!(tally.storers_at_end(), Some(vec![0, 1, 2]));
}

#[test]
fn a_substitute_that_loses_is_stopped_and_a_replica_that_is_catching_up_is_not() {
    for (winner, stopped) in [(2, vec![3]), (3, vec![])] {
        let mut tally = tally(Instant::now());
        (0..2).for_each(|id| tally.seal(id, "right"));
        tally.lose(NodeId(2));
        assert_eq!(tally.staffed(&[4], Duration::ZERO), [3]);
        tally.hear(2, TaskState::Working);
        tally.seal(winner, "right");
        assert_eq!(tally.staffed(&[4], Duration::ZERO), stopped);
    }
}

/// Members in these racks.
fn racked(racks: &str) -> Arc<Vec<Member>> {
    let member = |(id, rack): (u64, char)| Member {
        peer: peer(id),
        rack: Some(rack.into()),
        ..members(&[])[0].clone()
    };
    Arc::new((0..).zip(racks.chars()).map(member).collect())
}

impl Tally<'_> {
    /// Has every node do as it is asked, but for those that are `full`. It gives the storers.
    fn settle(&mut self, members: &Arc<Vec<Member>>, after: Duration, full: &[u64]) -> Vec<u64> {
        for _ in 0..20 {
            for peer in self.tick(members.clone(), self.started + after).ok().unwrap() {
                let (id, error) = (peer.id.0, error!(Full, "full"));
                if full.contains(&id) {
                    self.hear(id, TaskState::Failed { error, unfinished: Vec::new() });
                } else if self.tasks(peer.id)[&0].1 != ShardTask::Stop {
                    self.seal(id, "right");
                }
            }
        }
        self.storers_at_end().unwrap()
    }
}

#[test]
fn a_slow_replicas_substitute_is_in_its_rack() {
    for (racks, substitute) in [("abcaabbc", 7), ("abccaabb", 3), ("abcabcab", 5)] {
        let mut tally = tally(Instant::now());
        (0..2).for_each(|id| tally.seal(id, "right"));
        assert_eq!(tally.settle(&racked(racks), 2 * SLOW_TASK, &[]), [0, 1, substitute]);
    }
}

#[test]
fn receipts_that_crowd_a_rack_are_enough_only_if_no_other_rack_can_take_a_copy() {
    for (full, storers) in [(&[3][..], [0, 2, 4]), (&[3, 4], [0, 1, 2])] {
        let mut tally = tally(Instant::now());
        (0..3).for_each(|id| tally.seal(id, "right"));
        assert_eq!(tally.settle(&racked("aabcc"), Duration::ZERO, full), storers);
    }
}

#[test]
fn a_large_rack_that_is_full_does_not_use_up_the_substitutes() {
    let (mut tally, full) = (tally(Instant::now()), Vec::from_iter((2..60).step_by(3)));
    (0..2).for_each(|id| tally.seal(id, "right"));
    tally.hear(2, TaskState::Failed { error: error!(Full, "full"), unfinished: Vec::new() });
    assert_eq!(tally.settle(&racked(&"abc".repeat(20)), Duration::ZERO, &full).len(), 3);
}

#[test]
fn a_finished_shard_gets_another_copy_if_a_storer_is_missed_or_reserved() {
    let mut reserved = members(&[4]).to_vec();
    reserved[1].reserved = true;
    for members in [members(&[1, 4]), Arc::new(reserved)] {
        let mut tally = tally(Instant::now());
        (0..3).for_each(|id| tally.seal(id, "right"));
        assert_eq!(tally.settle(&members, Duration::ZERO, &[]), [0, 2, 3]);
    }
}

#[test]
fn a_job_is_invalid_only_once_three_nodes_have_found_it_so() {
    let invalid =
        || TaskState::Failed { error: error!(Invalid, "too large"), unfinished: Vec::new() };
    let mut tally = tally(Instant::now());
    (0..2).for_each(|id| tally.hear(id, invalid()));
    let (number, _) = tally.tasks(NodeId(2))[&0];
    let report = Report { tasks: [(0, (number, invalid()))].into(), ..Report::default() };
    assert!(tally.report(NodeId(2), &report, tally.started).is_err());

    let mut tally = self::tally(Instant::now());
    (0..2).for_each(|id| tally.hear(id, invalid()));
    assert_eq!(tally.staffed(&[], Duration::ZERO), [3, 4]);
    (2..5).for_each(|id| tally.seal(id, "right"));
    assert_eq!(tally.storers_at_end(), Some(vec![2, 3, 4]));
}

#[test]
fn a_node_with_too_little_memory_has_not_miscalculated() {
    let refusal = Memory::new(64 << 20).refusal(1 << 40);
    let mut tally = tally(Instant::now());
    for (id, error) in [(0, refusal), (1, error!(Invalid, "too large"))] {
        tally.hear(id, TaskState::Failed { error, unfinished: Vec::new() });
    }
    assert_eq!(tally.own_refusers, [NodeId(1)].into());
}

#[test]
fn a_worker_that_the_leader_misses_is_replaced_although_it_answers() {
    let mut tally = tally(Instant::now());
    assert_eq!(tally.staffed(&[2, 4], Duration::ZERO), [3]);
}
