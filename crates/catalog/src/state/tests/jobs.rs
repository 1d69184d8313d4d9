use std::collections::BTreeSet;

use halocline_core::{
    Action, ErrorKind::*, JobId, NodeId, Operator, Placement, Region, Scan, ScanKind,
};

use super::{FIRST_NODE, State, kind};
use crate::{
    Attempts, Input, JobState, Milestone, Submission, Verdict,
    state::{HISTORY, change},
    tests::fixtures::{commit, committed, creation, derivation, ended, upload, user},
};

fn is_conflict(verdict: Verdict) -> bool {
    matches!(ended(verdict).state, JobState::Failed { error, .. } if error.kind == Conflict)
}

#[test]
fn a_repeated_submit_or_commit_changes_nothing() {
    let mut state = State::with_nodes(3);
    let job = state.start(creation("r", "a")).unwrap();
    assert_eq!(state.start(creation("r", "a")).unwrap(), job);
    let first = state.commit_on(&job, &[[1, 2, 3]]);
    assert_eq!(state.commit_on(&job, &[[1, 2, 3]]), first);
    assert_eq!(state.versions("a", 0).count(), 1);

    let others = crate::Submission { user: "bob".into(), ..creation("r", "b") };
    assert_ne!(state.start(others).unwrap().id, job.id);
}

#[test]
fn under_the_first_rules_large_records_push_each_other_out() {
    let mut state = State::with_nodes(3);
    let source = state.create("a", &[[1, 2, 3]]);
    state.rules = 0;
    let large = |id: u8| Submission {
        description: " ".repeat(8 << 20),
        ..derivation(&id.to_string(), &source, "b")
    };
    let mut submit = |id| {
        let job = state.submit(large(id), FIRST_NODE, None, 0)?;
        state.cancel(job.id, &user("ann"), 0)
    };
    let jobs = Vec::from_iter((0..9).map(|id| submit(id).unwrap()));
    assert_eq!([1, 2].map(|id| kind(submit(id))), [Some(Gone), None]);
    assert_eq!((state.jobs().count(), kind(state.job(source.cells.job))), (8, None));
    let mut formulas = jobs[8].submission.program.stages.iter().flat_map(|stage| stage.formula());
    assert!(formulas.all(|formula| formula.operators.is_empty()));
}

#[test]
fn a_request_keeps_whichever_outcome_came_first() {
    let mut state = State::with_nodes(3);
    let (early, late) = (creation("early", "a"), creation("late", "a"));
    let refuse = |request: &crate::Submission| change::Refuse {
        user: request.user.clone(),
        request_id: request.request_id.clone(),
        error: halocline_core::error!(NotFound, "no source"),
    };
    let job = state.start(early.clone()).unwrap();
    assert_eq!(state.run(refuse(&early)), Ok(super::Applied::Job(job)));
    assert_eq!(kind(state.run(refuse(&late))), Some(NotFound));
    assert_eq!(kind(state.start(late)), Some(NotFound));
}

#[test]
fn a_commit_needs_current_receipts_from_three_nodes() {
    let mut state = State::with_nodes(4);
    let job = state.start(creation("r", "a")).unwrap();
    for nodes in [&[1, 2][..], &[1, 2, 2], &[1, 2, 3, 4]] {
        assert_eq!(kind(state.conclude(&job, commit([state.receipts(nodes)]))), Some(Invalid));
    }
    let old = commit([state.receipts(&[2, 3, 4])]);
    state.start_node(2, 2);
    state.retire(NodeId(4), 4);
    assert_eq!(state.conclude(&job, old).unwrap(), Verdict::Stale(vec![NodeId(2), NodeId(4)]));
    assert_eq!(committed(state.commit_on(&job, &[[1, 2, 3]])).number, 1);
}

#[test]
fn a_handover_fences_the_last_coordinator_and_cannot_be_replayed() {
    let mut state = State::with_nodes(3);
    let job = state.start(creation("r", "a")).unwrap();
    state.start_node(1, 1);
    assert_eq!(state.coordinated().map(|(_, driver)| driver).collect::<Vec<_>>(), [None]);
    for node in [2, 3] {
        state.run(change::Assign { job: job.id, fence: job.fence, node: NodeId(node) }).unwrap();
    }
    assert_eq!(state.directives(NodeId(2)).unwrap().jobs, [(job.id, job.fence + 1)].into());
    assert_eq!(state.commit_on(&job, &[[1, 2, 3]]), Verdict::Fenced);
}

#[test]
fn a_job_fails_with_the_sixth_coordinator_that_it_loses_since_its_last_progress() {
    let mut state = State::with_nodes(3);
    let job = state.start(creation("r", "a")).unwrap().id;
    let progress = Attempts { furthest: Milestone { bricks: 1, ..Milestone::default() }, spent: 0 };
    for fence in 1..=11 {
        assert_eq!(state.job(job).unwrap().state, JobState::Running);
        // The first five records are fenced, and only the sixth is news.
        let attempts = change::RecordAttempts { job, fence: fence.max(6), attempts: progress };
        state.run(attempts).unwrap();
        for _ in 0..2 {
            state.run(change::Rescue(change::Assign { job, fence, node: NodeId(2) })).unwrap();
        }
    }
    assert!(matches!(state.job(job).unwrap().state, JobState::Failed { .. }));
    assert!(state.directives(NodeId(2)).unwrap().jobs.is_empty());
}

#[test]
fn the_last_commit_wins_unless_the_job_read_the_name_it_writes() {
    let mut state = State::with_nodes(3);
    let source = state.create("a", &[[1, 2, 3]]);
    let blind = state.start(creation("blind", "a")).unwrap();
    let [first, second] = ["x", "y"].map(|id| state.start(derivation(id, &source, "a")).unwrap());
    assert_eq!(committed(state.commit_on(&first, &[[1, 2, 3]])).cells.index, 1);
    assert!(is_conflict(state.commit_on(&second, &[[1, 2, 3]])));
    assert_eq!(committed(state.commit_on(&blind, &[[1, 2, 3]])).number, 3);
}

#[test]
fn a_job_cannot_commit_once_cancelled_or_once_its_name_is_removed() {
    let mut state = State::with_nodes(3);
    state.create("a", &[[1, 2, 3]]);
    let [cancelled, removed] = ["x", "y"].map(|id| state.start(creation(id, "a")).unwrap());
    state.run(change::Cancel { job: cancelled.id, user: user("ann") }).unwrap();
    state.rm("r", "a", false).unwrap();
    assert_eq!(ended(state.commit_on(&cancelled, &[[1, 2, 3]])).state, JobState::Cancelled);
    assert!(is_conflict(state.commit_on(&removed, &[[1, 2, 3]])));
}

#[test]
fn work_that_tomorrow_needs_is_kept_for_two_days() {
    let mut state = State::with_nodes(3);
    let base = state.create("a", &[[1, 2, 3]]);
    let mut latest = derivation("latest", &base, "b");
    let action = Action::Scan(Scan { kind: ScanKind::Max, axis: 0, reverse: false });
    let last_day = Region::from_iter(std::iter::once(99..100));
    let mut formula = latest.program.stages[0].formula().unwrap().clone();
    formula.operators.push(Operator {
        action,
        inputs: vec![0],
        wanted: last_day,
        ..formula.root().clone()
    });
    latest.program.stages = vec![formula.into()];
    let latest = state.start(latest).unwrap();
    state.commit_on(&latest, &[[1, 2, 3]]);

    let input = Input::Edit { base: Box::new(base), placement: Placement::default() };
    let append = state.start(Submission { input, ..creation("append", "a") }).unwrap();
    state.commit_on(&append, &[[1, 2, 3]]);
    let grown = state.open("a", None).unwrap().clone();
    let chain = state.start(derivation("chain", &grown, "c")).unwrap();
    state.commit_on(&chain, &[[1, 2, 3]]);

    state.pass_hours(47);
    assert!(state.reusable.keys().eq([&latest.id, &chain.id]));
    state.pass_hours(1);
    assert!(state.reusable.is_empty());
}

#[test]
fn work_stays_reusable_for_its_period_or_until_a_purge() {
    let mut state = State::with_nodes(3);
    let source = state.create("a", &[[1, 2, 3]]);
    let [done, kept, purged] =
        ["b", "c", "d"].map(|name| state.start(derivation(name, &source, name)).unwrap());
    state.commit_on(&done, &[[1, 2, 3]]);
    state.run(change::Cancel { job: kept.id, user: user("ann") }).unwrap();
    state.run(change::Cancel { job: purged.id, user: user("ann") }).unwrap();
    let all = crate::Inquiry { jobs: [done.id, kept.id, purged.id].into(), since: None };
    let reusable = |state: &State| state.holdings(NodeId(1), &all, &BTreeSet::new()).reusable;
    assert_eq!(reusable(&state), [(done.id, 1), (kept.id, 2), (purged.id, 2)].into());
    state.rm("r", "d", true).unwrap();
    state.pass_hours(1);
    assert_eq!(reusable(&state), [(kept.id, 2)].into());
    state.pass_hours(23);
    assert!(reusable(&state).is_empty());
}

#[test]
fn an_upload_has_no_coordinator_and_fails_after_a_day() {
    let mut state = State::with_nodes(3);
    let job = state.start(upload("r", "a")).unwrap();
    state.pass_hours(23);
    assert_eq!((state.running_count(), state.coordinated().count()), (1, 0));
    state.pass_hours(1);
    assert!(matches!(state.job(job.id).unwrap().state, JobState::Failed { .. }));
}

#[test]
fn only_the_newest_ended_jobs_are_remembered() {
    let mut state = State::with_nodes(3);
    for count in 0..=HISTORY {
        let job = state.submit(creation(&count.to_string(), "a"), FIRST_NODE, None, 0).unwrap();
        state.cancel(job.id, &user("ann"), 0).unwrap();
    }
    assert_eq!([state.jobs.len(), state.submissions.len(), state.reusable.len()], [HISTORY; 3]);
    assert_eq!(kind(state.job(JobId(1))), Some(Gone));
    assert_eq!(kind(state.job(JobId(u64::MAX))), Some(NotFound));
}

#[test]
fn a_failed_try_is_remembered_with_its_work_unless_it_lacked_room_that_has_come() {
    let mut state = State::with_nodes(3);
    let placement: Placement = [(0, [state.peer(NodeId(1))])].into_iter().collect();
    let fail = |state: &mut State, request: &str, error| {
        let input = Input::Fresh(placement.clone());
        let job = state.start(Submission { input, ..creation(request, "a") }).unwrap();
        state.fail(job.id, error, 0);
    };
    let placement_key = crate::placement_key(&creation("", "a").program, None);
    let last =
        |state: &State| state.last_try(placement_key).map(|(_, placement)| placement.clone());
    let add = |state: &mut State, id| {
        let peer = halocline_core::Peer { id: NodeId(id), addr: format!("new{id}:1") };
        state.register(peer, 1, 3).unwrap();
    };
    fail(&mut state, "r", halocline_core::error!(Full, "no room"));
    assert_eq!(last(&state).as_ref(), Some(&placement));
    add(&mut state, 4);
    assert_eq!(last(&state), None);

    fail(&mut state, "s", halocline_core::error!(Unavailable, "no replica"));
    add(&mut state, 5);
    assert_eq!((last(&state).as_ref(), state.tries.len()), (Some(&placement), 1));
    state.pass_hours(24);
    assert_eq!((last(&state), state.tries.len()), (None, 0));
}

#[test]
fn a_quick_job_is_told_of_only_beside_an_older_one_and_not_for_long() {
    let mut state = State::with_nodes(3);
    state.create("a", &[[1, 2, 3]]);
    let long = state.start(creation("long", "b")).unwrap();
    assert!(!state.has_quick_jobs(10));
    state.create("c", &[[1, 2, 3]]);
    assert!(state.has_quick_jobs(10) && !state.has_quick_jobs(60_000));
    state.commit_on(&long, &[[1, 2, 3]]);
    assert!(!state.has_quick_jobs(10));
}

#[test]
fn a_node_that_has_been_drained_meanwhile_gets_no_part_of_a_version() {
    let mut state = State::with_nodes(6);
    let job = state.start(creation("a", "sst")).unwrap();
    let stamp = state.roster_stamp;
    state.set_desired_state(NodeId(6), crate::DesiredState::Drain, stamp, &[].into()).unwrap();
    assert_eq!(state.phase(NodeId(6), false), crate::Phase::Drained);
    assert_eq!(state.commit_on(&job, &[[1, 2, 6]]), Verdict::Stale(vec![NodeId(6)]));
    committed(state.commit_on(&job, &[[1, 2, 3]]));
}
