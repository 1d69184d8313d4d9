use halocline_core::ErrorKind::*;

use super::{State, by, failure, kind};
use crate::{
    Act, FIRST_USER as ADMIN, JobState, Pruning, Scope, Ttl,
    state::change,
    tests::fixtures::{committed, creation, derivation, user},
};

const HOME: &[[u64; 3]] = &[[1, 2, 3]];

fn hand_over(name: &str, to: &str) -> Act {
    Act::HandOver { name: name.into(), to: to.into() }
}

#[test]
fn anyone_may_read_a_name_and_only_its_owner_or_an_administrator_may_change_it() {
    let mut state = State::with_users();
    state.create("a", HOME);
    let source = state.create("a", HOME);
    state.start(by("bob", derivation("read", &source, "b"))).unwrap();
    assert_eq!(kind(state.start(by("bob", creation("over", "a")))), Some(Denied));
    let name = || String::from("a");
    let acts = [
        Act::SetTtl { name: name(), ttl: Ttl::Ms(1) },
        Act::Restore { name: name(), number: None, ttl: None, spares_archive: false },
        Act::Prune(Pruning { scope: Scope::Name(name()), keep: 2 }),
        Act::Prune(Pruning { scope: Scope::User("ann".into()), keep: 2 }),
        Act::Remove { name: name(), purge: false },
        Act::Restore { name: name(), number: None, ttl: None, spares_archive: false },
    ];
    for allowed in ["ann", ADMIN] {
        for act in &acts {
            assert_eq!(kind(state.ask("bob", act.clone())), Some(Denied), "{act:?}");
            state.ask(allowed, act.clone()).unwrap();
        }
    }
    let job = state.start(by(ADMIN, creation("over", "a"))).unwrap();
    committed(state.commit_on(&job, HOME));
    assert_eq!(state.owner("a"), Some("ann"));

    for act in [
        hand_over("a", "bob"),
        Act::Prune(Pruning { scope: Scope::All, keep: 1 }),
        Act::SetQuota { user: "ann".into(), quota: Some(None) },
        Act::SetPolicy { default_ttl: None, max_ttl: None, default_quota: None },
    ] {
        assert_eq!(kind(state.ask("ann", act.clone())), Some(Denied), "{act:?}");
        state.ask(ADMIN, act).unwrap();
    }
}

#[test]
fn of_two_users_who_race_for_a_name_the_first_to_commit_has_it() {
    let mut state = State::with_users();
    let [ann, bob] = ["ann", "bob"].map(|who| state.start(by(who, creation("r", "a"))).unwrap());
    let won = committed(state.commit_on(&bob, HOME));
    assert_eq!(failure(state.commit_on(&ann, HOME)).kind, Denied);
    assert_eq!((state.open("a", None).unwrap(), state.owner("a")), (&won, Some("bob")));
}

#[test]
fn a_name_that_is_handed_over_takes_its_charge_along_and_refuses_the_old_owners_job() {
    let mut state = State::with_users();
    state.create("a", HOME);
    let job = state.start(creation("late", "a")).unwrap();
    assert_eq!(kind(state.ask(ADMIN, hand_over("a", "bbo"))), Some(NotFound));
    assert_eq!(kind(state.ask(ADMIN, hand_over("b", "bob"))), Some(NotFound));
    state.ask(ADMIN, hand_over("a", "bob")).unwrap();
    assert_eq!(failure(state.commit_on(&job, HOME)).kind, Denied);
    assert_eq!(["ann", "bob"].map(|who| state.account(who).bytes), [0, 400]);
}

#[test]
fn a_removed_name_is_its_owners_until_its_last_version_has_gone() {
    let mut state = State::with_users();
    state.create("a", HOME);
    state.rm("r", "a", false).unwrap();
    state.pass_hours(23);
    assert_eq!(kind(state.start(by("bob", creation("early", "a")))), Some(Denied));
    assert_eq!(kind(state.ask("bob", Act::Remove { name: "a".into(), purge: true })), Some(Denied));
    state.pass_hours(1);
    let job = state.start(by("bob", creation("late", "a"))).unwrap();
    assert_eq!(committed(state.commit_on(&job, HOME)).number, 2);
    assert_eq!(state.owner("a"), Some("bob"));
}

#[test]
fn nobody_stops_anothers_job_by_cancelling_it_or_by_purging_its_unowned_name() {
    let mut state = State::with_users();
    let [kept, running] = ["x", "y"].map(|id| state.start(creation(id, "a")).unwrap().id);
    let own = state.start(by("bob", creation("z", "a"))).unwrap().id;
    let mut cancel = |job, who| state.run(change::Cancel { job, user: user(who) });
    assert_eq!(kind(cancel(running, "bob")), Some(Denied));
    cancel(kept, ADMIN).unwrap();
    cancel(own, "bob").unwrap();
    state.ask("bob", Act::Remove { name: "a".into(), purge: true }).unwrap();
    assert_eq!(Vec::from_iter(state.reusable.keys()), [&kept]);
    assert_eq!(state.job(running).unwrap().state, JobState::Running);
}
