//! Times to live, restoring and pruning.

use halocline_core::{ErrorKind::*, NodeId, unnamed};

use super::{Applied, HOUR_MS, State, by, failure, kind};
use crate::{
    Act, Acted, FIRST_USER as ADMIN, Input, Overwrite, Pruning, Scope, Submission, Ttl, Version,
    state::change,
    tests::fixtures::{committed, creation, derivation, user},
};

const HOME: &[[u64; 3]] = &[[1, 2, 3]];

fn hours(count: u64) -> Option<Ttl> {
    Some(Ttl::Ms(count * HOUR_MS))
}

impl State {
    fn make(&mut self, ttl: Option<Ttl>, job: Submission) -> Version {
        let request_id = format!("job {}", self.last_job);
        let job = self.start(Submission { ttl, request_id, ..job }).unwrap();
        committed(self.commit_on(&job, HOME))
    }

    fn hours_left(&self, name: &str) -> Option<u64> {
        self.usage_of(name, self.clock_ms).unwrap().expires_in_ms.map(|ms| ms / HOUR_MS)
    }

    fn numbers(&self, name: &str) -> Vec<u64> {
        self.versions(name, 0).map(|version| version.number).collect()
    }
}

#[test]
fn by_default_a_current_version_stays_for_good() {
    let mut state = State::with_users();
    let source = state.create("a", HOME);
    state.make(None, derivation("", &source, "b"));
    state.pass_hours(1_000_000);
    state.ask(ADMIN, Act::Prune(Pruning { scope: Scope::All, keep: 0 })).unwrap();
    assert_eq!(state.list("").count(), 2);
}

#[test]
fn a_ttl_runs_from_the_commit_and_ends_in_a_removal_that_can_be_undone() {
    let mut state = State::with_users();
    let job = state.start(Submission { ttl: hours(2), ..creation("r", "a") }).unwrap();
    state.pass_hours(5);
    let first = committed(state.commit_on(&job, HOME));
    state.pass_hours(1);
    assert_eq!(state.hours_left("a"), Some(1));
    state.pass_hours(1);
    assert_eq!(
        (kind(state.open("a", None)), state.open("a", Some(1))),
        (Some(NotFound), Ok(&first))
    );
    assert_eq!(state.bring_back("a", None).unwrap().number, 2);
    assert_eq!(state.hours_left("a"), None);
}

#[test]
fn a_ttl_ends_with_an_overwrite_and_lasts_through_an_update_in_place() {
    let mut state = State::with_users();
    let first = state.make(hours(3), creation("", "a"));
    state.pass_hours(1);
    state.make(None, derivation("", &first, "a"));
    assert_eq!(state.hours_left("a"), Some(2));
    state.ask("ann", Act::SetTtl { name: "a".into(), ttl: Ttl::Ms(9 * HOUR_MS) }).unwrap();
    assert_eq!(state.hours_left("a"), Some(9));
    let last = state.create("a", HOME);
    state.pass_hours(100);
    assert_eq!(state.open("a", None), Ok(&last));
}

#[test]
fn a_name_does_not_expire_under_a_job_that_is_writing_it() {
    let mut state = State::with_users();
    let first = state.make(hours(1), creation("", "a"));
    let job = state.start(Submission { ttl: hours(5), ..derivation("r", &first, "a") }).unwrap();
    state.pass_hours(2);
    assert_eq!(committed(state.commit_on(&job, HOME)).number, 2);
    assert_eq!(state.hours_left("a"), Some(5));
}

#[test]
fn the_policy_binds_later_computed_arrays_and_nothing_else() {
    let mut state = State::with_users();
    let source = state.create("source", HOME);
    state.make(None, derivation("", &source, "earlier"));
    let policy =
        |default_ttl, max_ttl| Act::SetPolicy { default_ttl, max_ttl, default_quota: None };
    assert_eq!(kind(state.ask(ADMIN, policy(hours(9), hours(8)))), Some(Invalid));
    state.ask(ADMIN, policy(hours(2), hours(8))).unwrap();

    state.create("new", HOME);
    state.make(None, derivation("", &source, "source"));
    state.make(None, derivation("", &source, "usual"));
    state.make(hours(8), derivation("", &source, "long"));
    state.make(Some(Ttl::Never), by(ADMIN, derivation("", &source, "product")));
    let names = ["earlier", "new", "source", "product", "usual", "long"];
    assert_eq!(
        names.map(|name| state.hours_left(name)),
        [None, None, None, None, Some(2), Some(8)]
    );

    for ttl in [Ttl::Ms(9 * HOUR_MS), Ttl::Never] {
        let job = Submission { ttl: Some(ttl), ..derivation("r", &source, "b") };
        assert_eq!(kind(state.start(job)), Some(Denied));
        assert_eq!(kind(state.ask("ann", Act::SetTtl { name: "long".into(), ttl })), Some(Denied));
    }
    state.pass_hours(2);
    state.bring_back("usual", None).unwrap();
    assert_eq!(state.hours_left("usual"), Some(2));
}

#[test]
fn unnamed_results_leave_nothing_behind_and_their_numbers_are_not_reused() {
    let mut state = State::with_users();
    let (source, name) = (state.create("a", HOME), unnamed("ann", "r"));
    let result = state.make(Some(Ttl::Never), derivation("", &source, &name));
    let stopped = state.start(derivation("s", &source, &unnamed("ann", "s"))).unwrap();
    state.run(change::Cancel { job: stopped.id, user: user("ann") }).unwrap();
    assert_eq!((state.names.len(), state.reusable.len()), (2, 2));
    state.pass_hours(1);
    assert_eq!((state.names.len(), state.reusable.len(), state.versions.len()), (1, 0, 1));
    assert_eq!(kind(state.open(&name, Some(result.number))), Some(Gone));
    assert!(state.make(None, derivation("", &source, &name)).number > result.number);
}

#[test]
fn a_restored_version_has_a_new_number_and_outlives_the_old_one() {
    let mut state = State::with_users();
    let first = state.create("a", HOME);
    let second = state.create("a", HOME);
    assert_eq!(kind(state.bring_back("a", Some(2))), Some(Conflict));
    assert_eq!(kind(state.bring_back("a", Some(3))), Some(NotFound));
    let restored = state.bring_back("a", None).unwrap();
    assert_eq!(restored, Version { number: 3, restored_from: Some(1), ..first.clone() });
    assert_eq!(
        [1, 2, 3].map(|number| state.open("a", Some(number)).unwrap()),
        [&first, &second, &restored]
    );

    state.pass_hours(24);
    assert_eq!((state.numbers("a"), state.directives(NodeId(1)).unwrap().discards), (vec![3], 1));
    assert!(state.locate(first.cells, None).is_ok());
    assert_eq!([Some(1), None].map(|number| kind(state.bring_back("a", number))), [Some(Gone); 2]);
    state.rm("r", "a", true).unwrap();
    assert_eq!(state.replica_set_count(), 0);
}

#[test]
fn a_restore_moves_the_name_under_a_job_that_read_it_and_a_repeat_does_not() {
    let mut state = State::with_users();
    let first = state.create("a", HOME);
    let job = state.start(derivation("r", &first, "a")).unwrap();
    state.create("a", HOME);
    let act = Act::Restore { name: "a".into(), number: Some(1), ttl: None, spares_archive: false };
    let change = change::Act { request_id: "once".into(), user: user("ann"), act };
    let answer: Applied = state.run(change.clone()).unwrap();
    assert_eq!(failure(state.commit_on(&job, HOME)).kind, Conflict);
    let last = state.create("a", HOME);
    assert_eq!((state.run(change), state.open("a", None)), (Ok(answer), Ok(&last)));
}

#[test]
fn pruning_drops_what_a_rehearsal_says_and_no_more() {
    let mut state = State::with_users();
    for name in ["a", "a", "a", "a", "b", "b", "c"] {
        state.create(name, HOME);
    }
    state.rm("r", "b", false).unwrap();
    let bobs = [(); 2].map(|()| state.make(None, by("bob", creation("", "d"))));
    let reader =
        state.start(derivation("r", &state.open("a", Some(1)).unwrap().clone(), "e")).unwrap();
    let mut prune = |keep| {
        let pruning = Pruning { scope: Scope::User("ann".into()), keep };
        let expected = state.rehearse(&user("ann"), &pruning).unwrap();
        assert_eq!(state.ask("ann", Act::Prune(pruning)), Ok(Acted::Pruned(expected.clone())));
        (expected.bytes, ["a", "b", "c"].map(|name| state.numbers(name)))
    };
    assert_eq!(prune(2), (800, [vec![3, 4], vec![1, 2], vec![1]]));
    assert_eq!(prune(1), (800, [vec![4], vec![2], vec![1]]));
    assert_eq!(prune(0), (400, [vec![4], vec![], vec![1]]));
    assert!(state.versions("d", 0).eq(&bobs));
    assert!(state.locate(reader.submission.input.sources()[0].cells, None).is_ok());
}

fn append(base: &Version) -> Submission {
    let input = Input::Edit { base: Box::new(base.clone()), placement: <_>::default() };
    Submission { input, ..creation("append", &base.name) }
}

#[test]
fn an_append_ends_the_policys_deadline_but_not_its_users_and_cannot_evade_the_longest_ttl() {
    let mut state = State::with_users();
    let policy = |max_ttl| Act::SetPolicy { default_ttl: hours(2), max_ttl, default_quota: None };
    state.ask(ADMIN, policy(None)).unwrap();
    let source = state.create("source", HOME);
    for (name, ttl, left) in [("usual", None, None), ("asked", hours(5), Some(5))] {
        let output = state.make(ttl, derivation("", &source, name));
        let archive = state.make(None, append(&output));
        state.make(None, append(&archive));
        assert_eq!(state.hours_left(name), left);
        state.bring_back(name, None).unwrap();
        assert_eq!(state.hours_left(name), None);
    }
    state.ask(ADMIN, policy(hours(8))).unwrap();
    let output = state.make(None, derivation("", &source, "bound"));
    assert_eq!(kind(state.start(append(&output))), Some(Denied));
    state.make(None, append(&source));
}

#[test]
fn a_resubmit_spares_an_archive_that_was_committed_after_its_first_try() {
    let mut state = State::with_users();
    let archive = state.create("a", HOME);
    let slow = state.start(append(&archive)).unwrap();
    let first = state.start(creation("first", "a")).unwrap();
    let again =
        |id| Submission { overwrite: Some(Overwrite::repeating(&first)), ..creation(id, "a") };
    state.start(again("before")).unwrap();
    committed(state.commit_on(&slow, HOME));
    assert_eq!(kind(state.start(again("after"))), Some(Conflict));
}

#[test]
fn a_resubmit_spares_a_later_archive_that_was_replaced_and_restored() {
    let mut state = State::with_users();
    let archive = state.create("a", HOME);
    let slow = state.start(append(&archive)).unwrap();
    let first = state.start(creation("first", "a")).unwrap();
    committed(state.commit_on(&slow, HOME));
    state.create("a", HOME);
    state.bring_back("a", None).unwrap();
    let overwrite = Some(Overwrite::UpTo(first.id));
    assert_eq!(
        kind(state.start(Submission { overwrite, ..creation("again", "a") })),
        Some(Conflict)
    );
}
