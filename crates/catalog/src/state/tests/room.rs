//! Accounts, quotas and the disks. A job of the fixtures writes 400 bytes a stage, uncompressed.

use halocline_core::{
    BrickId, DType, ErrorKind::*, Layout, Op, Program, Region, Result, Schema, unnamed,
};

use super::{Applied, State, by, failure, kind};
use crate::{
    Account, Act, Disks, FIRST_USER as ADMIN, Input, Job, Outcome, Pruning, Scope, Submission, Ttl,
    Verdict, Version,
    state::change,
    tests::fixtures::{commit, committed, creation, derivation, upload, user},
};

const HOME: &[[u64; 3]] = &[[1, 2, 3]];

fn disks(room: u64) -> Disks {
    Disks { total_bytes: 1 << 20, free_bytes: 3 * room }
}

/// Writes a tenth of a version.
fn edit(request_id: &str, base: &Version) -> Submission {
    let op = Op::Generate { seed: 1, time_axis: 0, field: Default::default() };
    let program = Program::edit(op, Region::of_shape(&[10]), base.schema.clone());
    let input = Input::Edit { base: Box::new(base.clone()), placement: Default::default() };
    Submission { program, input, ..creation(request_id, &base.name) }
}

impl State {
    fn limit(&mut self, who: &str, bytes: u64) {
        self.ask(ADMIN, Act::SetQuota { user: who.into(), quota: Some(Some(bytes)) }).unwrap();
    }

    fn commit_sized(&mut self, job: &Job, stored: u64, shared: u64) -> Verdict {
        let mut outcome = commit([self.receipts(&HOME[0])]);
        if let Outcome::Commit { shards, .. } = &mut outcome {
            shards
                .values_mut()
                .for_each(|it| (it.stored_bytes, it.shared_bytes) = (stored, shared));
        }
        self.conclude(job, outcome).unwrap()
    }

    fn start_with_room(&mut self, job: Submission, room: u64) -> Result<Applied> {
        let crate::Receipt { node, incarnation } = self.receipts(&[1])[0];
        let (submission, disks) = (Box::new(job), Some(disks(room)));
        self.run(change::Submit { submission, node, incarnation, disks })
    }
}

#[test]
fn what_versions_of_a_name_share_is_charged_once_even_after_a_restore() {
    let mut state = State::with_users();
    let mut version = state.create("a", HOME);
    for id in ["x", "y"] {
        let job = state.start(edit(id, &version)).unwrap();
        version = committed(state.commit_sized(&job, 400, 360));
    }
    let expected = Account { arrays: 1, bytes: 480, retained_bytes: 80 };
    assert_eq!(state.account("ann"), expected);
    for number in [1, 3, 1] {
        state.bring_back("a", Some(number)).unwrap();
        assert_eq!(state.account("ann"), expected);
    }
    state.pass_hours(24);
    assert_eq!(state.account("ann"), Account { arrays: 1, bytes: 400, retained_bytes: 0 });

    // Either name may outlive the other, so each pays in full.
    let job = state.start(creation("z", "b")).unwrap();
    state.commit_sized(&job, 400, 400);
    assert_eq!(state.account("ann").bytes, 800);
}

#[test]
fn a_quota_counts_retained_versions_running_jobs_and_every_stage() {
    let mut state = State::with_users();
    state.create("a", HOME);
    let source = state.create("a", HOME);
    state.limit("ann", 2000);
    let first = state.start(derivation("x", &source, "b")).unwrap();
    let refusal = state.start(derivation("y", &source, "c")).unwrap_err();
    assert_eq!(refusal.kind, Full);
    for fact in ["needs about 800 B", "has 400 B left", "800 B promised", "would free 400 B"] {
        assert!(refusal.message.contains(fact), "{refusal}");
    }
    assert_eq!(state.start(derivation("x", &source, "b")).unwrap().id, first.id);
    for who in ["bob", ADMIN] {
        state.start(by(who, derivation("y", &source, who))).unwrap();
    }
    state.ask("ann", Act::Prune(Pruning { scope: Scope::Name("a".into()), keep: 1 })).unwrap();
    state.start(derivation("z", &source, "c")).unwrap();
}

#[test]
fn a_users_own_quota_overrides_the_default() {
    let mut state = State::with_users();
    let default_quota = Some(Some(100));
    state.ask(ADMIN, Act::SetPolicy { default_ttl: None, max_ttl: None, default_quota }).unwrap();
    for (quota, refusal) in [(Some(None), None), (None, Some(Full)), (Some(Some(400)), None)] {
        state.ask(ADMIN, Act::SetQuota { user: "ann".into(), quota }).unwrap();
        assert_eq!(kind(state.start(creation(&format!("{quota:?}"), "a"))), refusal);
    }
    assert_eq!(
        kind(state.ask(ADMIN, Act::SetQuota { user: "an".into(), quota: None })),
        Some(NotFound)
    );
}

#[test]
fn an_output_that_is_larger_than_expected_may_overrun_a_quota_by_a_tenth() {
    let mut state = State::with_users();
    state.limit("ann", 10_000);
    let jobs = ["a", "b", "c"].map(|name| state.start(creation(name, name)).unwrap());
    committed(state.commit_sized(&jobs[0], 6000, 0));
    assert_eq!(failure(state.commit_sized(&jobs[1], 5001, 0)).kind, Full);
    let source = committed(state.commit_sized(&jobs[2], 4100, 0));
    assert_eq!(kind(state.start(edit("d", &source))), Some(Full));
    state.start(derivation("look", &source, &unnamed("ann", "look"))).unwrap();
}

#[test]
fn an_append_and_the_job_that_follows_it_need_room_only_for_what_is_new() {
    let mut state = State::with_users();
    let base = state.create("a", HOME);
    let job = state.start(derivation("first night", &base, "b")).unwrap();
    state.commit_on(&job, HOME);
    state.limit("ann", 900);
    let job = state.start(edit("append", &base)).unwrap();
    assert_eq!(state.reserved_by("ann"), 80);
    let source = committed(state.commit_sized(&job, 400, 360));
    assert_eq!(kind(state.start(derivation("other", &source, "c"))), Some(Full));
    let job = state.start(derivation("second night", &source, "b")).unwrap();
    committed(state.commit_sized(&job, 400, 360));
}

#[test]
fn other_steps_on_an_appended_array_need_room_for_all_their_stages() {
    let mut state = State::with_users();
    let base = state.create("a", HOME);
    state.create("b", HOME);
    let job = state.start(edit("append", &base)).unwrap();
    let source = committed(state.commit_sized(&job, 400, 360));
    state.start(derivation("other steps", &source, "b")).unwrap();
    assert_eq!(state.reserved_by("ann"), 800);
}

#[test]
fn the_disks_room_is_promised_once_and_what_a_job_has_written_is_not_counted_twice() {
    let mut state = State::with_users();
    let source = state.create("a", HOME);
    state.start_with_room(derivation("x", &source, "b"), 1100).unwrap();
    assert_eq!([1100, 700, 300, 100].map(|free| state.room(disks(free))), [300, 300, 300, 100]);
    let refusal =
        state.start_with_room(by(ADMIN, derivation("y", &source, "c")), 1100).unwrap_err();
    assert!(refusal.kind == Full && refusal.message.contains("room for 300 B"), "{refusal}");
    state.start_with_room(creation("z", "c"), 300).unwrap();
    assert_eq!(state.usage(disks(300)).room_bytes, 100);
}

#[test]
fn a_second_try_needs_room_only_for_what_the_first_did_not_write() {
    let mut state = State::with_users();
    let source = state.create("a", HOME);
    let Applied::Job(job) = state.start_with_room(derivation("x", &source, "b"), 1000).unwrap()
    else {
        panic!("a submit gives a job")
    };
    state.run(change::Cancel { job: job.id, user: user("ann") }).unwrap();
    assert_eq!(kind(state.start_with_room(derivation("y", &source, "c"), 300)), Some(Full));
    state.start_with_room(derivation("z", &source, "b"), 300).unwrap();
    assert_eq!(state.room(disks(300)), 200);
}

#[test]
fn the_running_totals_equal_a_recount_whatever_is_done() {
    let (mut state, mut rng) = (State::with_users(), fastrand::Rng::with_seed(1));
    for step in 0..400 {
        let (name, who) = (["a", "b"][rng.usize(..2)], ["ann", "bob", ADMIN][rng.usize(..3)]);
        let (name, ttl) = (String::from(name), rng.bool().then(|| Ttl::Ms(rng.u64(..1 << 26))));
        let act = match rng.u8(..16) {
            0 => Act::Remove { name, purge: rng.bool() },
            1 => Act::HandOver { name, to: "bob".into() },
            2 => Act::Prune(Pruning { scope: Scope::Name(name), keep: rng.u64(..4) }),
            3..7 => {
                let number = state.next_number(&name).saturating_sub(rng.u64(..5));
                Act::Restore { name, number: Some(number), ttl, spares_archive: false }
            }
            7 | 8 => Act::SetTtl { name, ttl: ttl.unwrap_or(Ttl::Never) },
            _ => {
                let job = Submission { ttl, ..by(who, creation(&step.to_string(), &name)) };
                if let Ok(job) = state.start(job) {
                    state.commit_sized(&job, rng.u64(1..500), rng.u64(..500));
                }
                state.pass_hours(rng.u64(..6));
                continue;
            }
        };
        state.ask(who, act).ok();
        check_totals(&state);
    }
}

fn check_totals(state: &State) {
    let names = Vec::from_iter(state.usage_by_name(None, "", state.clock_ms));
    for usage in &names {
        let entries = || state.names[&usage.name].readable.values();
        assert_eq!(usage.account.bytes, entries().map(|entry| entry.charge).sum::<u64>());
        let current = state.open(&usage.name, None).map_or(0, |version| version.stored_bytes);
        assert_eq!(usage.account.bytes - usage.account.retained_bytes, current);
        assert!(entries().all(|entry| state.locate(entry.cells, None).is_ok()));
    }
    for who in ["ann", "bob", ADMIN] {
        let own = names.iter().filter(|it| it.owner == who).map(|it| it.account.bytes);
        assert_eq!(state.account(who).bytes, own.sum::<u64>());
    }
    let versions: u64 = names.iter().map(|it| it.versions).sum();
    assert_eq!(state.charged_bytes, names.iter().map(|it| it.account.bytes).sum::<u64>());
    assert_eq!(state.superseded.len() + state.array_count(), versions as usize);
    assert_eq!(
        state.versions.values().map(|it| it.numbers.len()).sum::<usize>(),
        versions as usize
    );
    assert_eq!(state.expiring.len(), names.iter().flat_map(|it| it.expires_in_ms).count());
    assert!(state.versions.values().all(|stored| !stored.numbers.is_empty()));
}

#[test]
fn open_uploads_share_a_quota_by_their_true_sizes_and_a_repeated_part_counts_once() {
    let mut state = State::with_users();
    state.limit("ann", 500);
    let [one, other] = ["x", "y"].map(|name| state.start(upload(name, name)).unwrap().id);
    // Each was promised 200 bytes, and the quota has 50 of slack.
    let parts = [
        (one, 0, 150, None, 400),
        (one, 1, 150, None, 500),
        (one, 1, 150, None, 500),
        (one, 2, 51, Some(Full), 500),
        (one, 2, 50, None, 550),
        (other, 0, 200, None, 550),
        (other, 0, 201, Some(Full), 550),
    ];
    for (job, part, bytes, refusal, reserved) in parts {
        let outcome = state.run(change::CountPart { job, part: BrickId(part), bytes, linked: 0 });
        assert_eq!((kind(outcome), state.reserved_by("ann")), (refusal, reserved));
    }
    state.run(change::Cancel { job: one, user: user("ann") }).unwrap();
    for job in [one, other] {
        state.run(change::CountPart { job, part: BrickId(0), bytes: 201, linked: 0 }).unwrap();
    }
    assert_eq!(state.reserved_by("ann"), 201);
}

#[test]
fn an_archive_is_charged_all_of_thin_rims_and_a_third_of_any_others_that_are_stored() {
    for (side, rims) in [(50, 1200), (20, 1000), (4, 0)] {
        let dims = ["time", "y"].map(String::from).into();
        let schema = Schema::new(dims, DType::Float32, &[16, 100], vec![16, side]).unwrap();
        let (mut state, layout) = (State::with_users(), Layout::choose(&schema, 64 * side, 1));
        assert_eq!(layout.cuts[1].brick, side);
        let mut write = |job: Submission, shared| {
            let job = state.start(Submission { layout: layout.clone(), ..job }).unwrap();
            (committed(state.commit_sized(&job, 30_000, shared)), state.account("ann").bytes)
        };
        let (first, bytes) = write(creation("a", "a"), 0);
        assert_eq!(bytes, 30_000 + rims);
        assert_eq!(write(derivation("b", &first, "b"), 0).1, 60_000 + rims);
        assert_eq!(write(edit("c", &first), 27_000).1, 63_000 + rims * 11 / 10);
        state.bring_back("a", Some(1)).unwrap();
        assert_eq!(state.account("ann").bytes, 63_000 + rims * 11 / 10);
    }
}

#[test]
fn a_second_undo_takes_its_charge_from_the_first() {
    let mut state = State::with_users();
    let first = state.create("a", HOME);
    let append = state.start(edit("append", &first)).unwrap();
    state.commit_sized(&append, 400, 360);
    state.create("a", HOME);
    for number in [2, 1, 2, 1] {
        state.bring_back("a", Some(number)).unwrap();
        assert_eq!((state.names["a"].readable[&3].charge, state.account("ann").bytes), (400, 840));
    }
    state.ask("ann", Act::Prune(Pruning { scope: Scope::Name("a".into()), keep: 2 })).unwrap();
    assert_eq!(state.account("ann").bytes, 440);
}
