//! The bounds on the catalog's records, and on each user's share of them.

use halocline_core::{ErrorKind::*, JobId, Op, Region, error, limits};

use super::*;
use crate::{
    Input, JobFilter, Listing, Source, Ttl,
    codec::encoded_len,
    state::Census,
    tests::fixtures::{derivation, upload},
};

#[test]
fn a_large_record_is_abridged_and_keeps_its_outcome_and_its_work() {
    let mut state = State::with_nodes(3);
    let source = state.create("a", &[[1, 2, 3]]);
    let large = |id: u8| Submission {
        description: " ".repeat(8 << 20),
        ..derivation(&id.to_string(), &source, "b")
    };
    let mut run = |id| {
        let job = state.submit(large(id), FIRST_NODE, None, 0).unwrap();
        state.cancel(job.id, &user("ann"), 0).unwrap().id
    };
    let ids = Vec::from_iter((0..20).map(&mut run));
    assert_eq!(run(0), ids[0]);
    assert!(ids.iter().all(|&id| state.job(id).unwrap().state == JobState::Cancelled));
    assert!(ids.iter().all(|id| state.reusable.contains_key(id)));
    assert_eq!(state.job(ids[19]).unwrap().submission.description.len(), 8 << 20);
    assert!(encoded_len(&state) < 65 << 20);
}

#[test]
fn what_an_earlier_release_kept_whole_is_shortened_and_can_be_sent() {
    let mut state = State::with_nodes(3);
    state.rules = 0;
    let import = Submission { description: "/".repeat(50 << 20), ..creation("import", "a") };
    let id = state.submit(import, FIRST_NODE, None, 0).unwrap().id;
    state.finish(id, 1, commit([state.receipts(&[1, 2, 3])]), Stats::default(), 0).unwrap();
    let mut refusal = error!(Invalid, "");
    refusal.message = "x".repeat(20 << 20);
    state.refuse("ann", "refused", refusal).unwrap_err();

    state.pass_hours(1);
    assert!(encoded_len(state.job(id).unwrap()) < 1 << 20);
    assert!(state.refuse("ann", "refused", error!(Invalid, "")).unwrap_err().message.len() < 5000);
    assert!(encoded_len(&Listing::first_of(state.list(""))) < 17 << 20);
    assert_eq!(state.open("a", None).unwrap().description.len(), 50 << 20);
}

#[test]
fn pages_are_bounded_whatever_their_records_hold() {
    let mut state = State::with_nodes(3);
    let mut version = state.create("a", &[[1, 2, 3]]);
    version.labels.pieces = vec![Digest::default(); 5000];
    let page = Listing::first_of(std::iter::repeat_n(&version, 1000));
    assert!(page.has_more && encoded_len(&page) < 8 << 20);

    for id in 0..100 {
        let job = Submission { description: " ".repeat(1 << 20), ..creation(&id.to_string(), "b") };
        state.submit(job, FIRST_NODE, None, 0).unwrap();
    }
    let page = JobFilter { limit: 1000, ..JobFilter::default() }.apply(state.jobs());
    assert!(page.has_more && encoded_len(&page) < 4 << 20);
}

#[test]
fn a_user_gets_half_of_the_running_jobs_that_the_others_leave() {
    let mut state = State::with_nodes(3);
    let mut fill = |who: &str| {
        let mut started = 0;
        while state.check_running_share(who).is_ok() {
            state.submit(by(who, upload(&started.to_string(), who)), FIRST_NODE, None, 0).unwrap();
            started += 1;
        }
        started
    };
    assert_eq!(
        ["ann", "bob", "ann"].map(&mut fill),
        [limits::RUNNING_JOBS / 2, limits::RUNNING_JOBS / 4, 0]
    );
}

#[test]
fn a_user_gets_half_of_the_bytes_that_the_others_leave_and_little_more_than_their_quota() {
    let (mut state, mut census) = (State::with_users(), Census::default());
    let mut fill = |who: &str, limit| {
        let mut pieces = 0_u32;
        census.count(&state);
        while census.admit(&state, &user(who), 1 << 16, limit).is_ok() {
            let piece = [who.as_bytes(), &pieces.to_le_bytes(), &[0; 1 << 16]].concat();
            state.labels.put(piece.into(), who.into(), 0);
            pieces += 1;
        }
        pieces
    };
    let limit = (64 << 16) + 8192;
    assert_eq!(
        ["ann", "bob", "ann", "admin", "cat"].map(|who| fill(who, limit)),
        [32, 16, 0, 16, 0]
    );

    state.pass_hours(1);
    state.set_quota("ann".into(), Some(Some(1 << 20))).unwrap();
    census.count(&state);
    assert_eq!(kind(census.admit(&state, &user("ann"), 258 << 20, u64::MAX)), Some(Full));
    assert_eq!(kind(census.admit(&state, &user("ann"), 257 << 20, u64::MAX)), None);
}

#[test]
fn kept_work_gives_way_to_the_quota_the_oldest_first() {
    let mut state = State::with_users();
    let source = state.create("a", &[[1, 2, 3]]);
    state.set_quota("ann".into(), Some(Some(2400))).unwrap();
    let mut run = |id: u8| {
        let job = state.start(derivation(&id.to_string(), &source, "b")).unwrap();
        state.run(change::Cancel { job: job.id, user: user("ann") }).unwrap();
        job.id
    };
    let jobs = Vec::from_iter((0..6).map(&mut run));
    assert!(state.reusable.keys().eq(&jobs[4..]), "{:?}", state.reusable);
}

/// Runs a job that fails for lack of room, after it has written so much.
fn run_out_of_room(state: &mut State, submission: Submission, bytes: u64) -> JobId {
    let job = state.start(submission).unwrap();
    let outcome = Outcome::Fail { error: error!(Full, "no room"), unfinished: Vec::new() };
    let counts = [("bytes_written".into(), 3 * bytes), ("brick_bytes_written".into(), bytes)];
    let stats = Stats { counts: counts.into(), ..Stats::default() };
    state.run(change::Finish { job: job.id, fence: job.fence, outcome, stats }).unwrap();
    job.id
}

fn with_steps(steps: &str, submission: Submission) -> Submission {
    Submission { precedent_key: Some(Digest::of_value(&steps)), ..submission }
}

#[test]
fn a_job_that_lacked_room_keeps_its_work_and_is_not_tried_again_without_room() {
    let mut state = State::with_users();
    let source = state.create("a", &[[1, 2, 3]]);
    state.set_quota("ann".into(), Some(Some(2400))).unwrap();
    let sum = |id| with_steps("sum", derivation(id, &source, "b"));
    let job = run_out_of_room(&mut state, sum("first"), 3000);
    assert!(state.reusable.contains_key(&job));
    assert_eq!(kind(state.start(sum("second"))), Some(Full));

    let other = state.start(with_steps("mean", derivation("other", &source, "c"))).unwrap();
    state.run(change::Cancel { job: other.id, user: user("ann") }).unwrap();
    assert!(state.reusable.contains_key(&job));

    // Only one job of each user is spared, so that such work cannot pile up.
    let later =
        run_out_of_room(&mut state, with_steps("max", derivation("later", &source, "d")), 3000);
    assert!(state.reusable.contains_key(&later) && !state.reusable.contains_key(&job));
}

#[test]
fn tries_that_wrote_the_same_bricks_again_do_not_add_up() {
    let mut state = State::with_users();
    let source = state.create("a", &[[1, 2, 3]]);
    state.set_quota("ann".into(), Some(Some(10_000))).unwrap();
    let sum = |id| with_steps("sum", derivation(id, &source, "b"));
    run_out_of_room(&mut state, sum("first"), 6000);
    run_out_of_room(&mut state, sum("second"), 6000);
    state.start(sum("third")).unwrap();
}

#[test]
fn cells_from_outside_are_not_judged_by_others_of_their_name_and_shape() {
    let mut state = State::with_users();
    state.set_quota("ann".into(), Some(Some(2400))).unwrap();
    run_out_of_room(&mut state, creation("noise", "a"), 3000);
    state.start(creation("zeros", "a")).unwrap();
}

#[test]
fn an_import_that_lacked_room_is_tried_again_only_with_other_files() {
    let mut state = State::with_users();
    state.set_quota("ann".into(), Some(Some(2400))).unwrap();
    for files in ["raw", "rounded"] {
        state.labels.put(files.as_bytes().to_vec().into(), "ann".into(), state.clock_ms);
    }
    let import = |id, files: &str| {
        let mut job = creation(id, "a");
        job.program.stages[0].op = Op::Import { plan: vec![Digest::of(files.as_bytes())] };
        job
    };
    run_out_of_room(&mut state, import("first", "raw"), 3000);
    assert_eq!(kind(state.start(import("second", "raw"))), Some(Full));
    state.start(import("third", "rounded")).unwrap();
}

#[test]
fn what_a_cancelled_job_has_linked_counts_against_the_work_that_it_keeps() {
    let mut state = State::with_users();
    let source = state.create("a", &[[1, 2, 3]]);
    state.set_quota("ann".into(), Some(Some(2400))).unwrap();
    for (request, linked, is_kept) in [("few", 100, true), ("many", 3000, false)] {
        let job = state.start(derivation(request, &source, "b")).unwrap().id;
        let part = halocline_core::BrickId(0);
        state.run(change::CountPart { job, part, bytes: 0, linked }).unwrap();
        state.run(change::Cancel { job, user: user("ann") }).unwrap();
        assert_eq!(state.reusable.contains_key(&job), is_kept);
    }
}

#[test]
fn a_source_that_is_unused_or_small_does_not_free_an_output_from_the_policy() {
    let mut state = State::with_users();
    let [own, other] = ["own", "other"].map(|name| state.create(name, &[[1, 2, 3]]));
    let max_ttl = Some(Ttl::Ms(HOUR_MS));
    state.ask("admin", Act::SetPolicy { default_ttl: None, max_ttl, default_quota: None }).unwrap();
    let for_ever = |id: &str, sources: [Source; 2]| Submission {
        input: Input::Versions(sources.into()),
        ttl: Some(Ttl::Never),
        ..derivation(id, &own, "own")
    };
    let [own_source, other] = [own.clone(), other].map(Source::from);
    let small = Source { region: Region::of_shape(&[1]), ..own_source.clone() };
    assert_eq!(
        kind(state.start(for_ever("unused", [other.clone(), own_source.clone()]))),
        Some(Denied)
    );
    assert_eq!(kind(state.start(for_ever("small", [small, other.clone()]))), Some(Denied));
    assert_eq!(kind(state.start(for_ever("in place", [own_source, other]))), None);
}
