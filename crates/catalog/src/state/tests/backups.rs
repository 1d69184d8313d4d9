use halocline_core::{Digest, ErrorKind::*, Result};

use super::{State, failure, kind};
use crate::{
    Revival, Submission, Tenure, Version,
    state::pins::BackupChange,
    tests::fixtures::{committed, creation},
    timeouts::PIN_MS,
};

const ID: Digest = Digest([1; 16]);

/// A job that restores a version of "a", of which the seventh was the current one.
fn revival(request_id: &str, number: u64) -> Submission {
    let tenure = Tenure {
        owner: "zoe".into(),
        is_current: number == 7,
        is_computed: false,
        expires_in_ms: None,
    };
    let revival = Revival {
        backup: ID,
        number,
        user: "yan".into(),
        created_ms: 9,
        is_edited: true,
        restored_from: None,
        tenure,
    };
    Submission { is_admin: true, revival: Some(revival.into()), ..creation(request_id, "a") }
}

impl State {
    fn restore_from_backup(&mut self, request_id: &str, number: u64) -> Result<Version> {
        let job = self.start(revival(request_id, number))?;
        Ok(committed(self.commit_on(&job, &[[1, 2, 3]])))
    }
}

#[test]
fn a_pin_keeps_its_state_through_a_purge_until_it_is_abandoned() {
    let mut state = State::with_nodes(3);
    let first = state.create("a", &[[1, 2, 3]]);
    state.run(BackupChange::Pin(ID)).unwrap();
    state.rm("r", "a", true).unwrap();
    state.create("b", &[[1, 2, 3]]);
    for change in [BackupChange::Pin(ID), BackupChange::Renew(ID), BackupChange::Renew(ID)] {
        state.clock_ms += PIN_MS - 1;
        state.pass_hours(0);
        state.run(change).unwrap();
    }
    let pinned = state.pinned(ID, 0).unwrap().versions;
    assert_eq!(Vec::from_iter(pinned.iter().map(|it| &it.version)), [&first]);
    state.locate(first.cells, None).unwrap();

    state.pass_hours(1);
    assert_eq!(kind(state.locate(first.cells, None)), Some(Gone));
    assert_eq!(kind(state.run(BackupChange::Renew(ID))), Some(Gone));
}

#[test]
fn versions_come_back_under_their_numbers_and_an_old_one_is_never_current() {
    let mut state = State::with_nodes(3);
    assert_eq!(state.restore_from_backup("x", 5).unwrap().number, 5);
    assert_eq!(kind(state.open("a", None)), Some(NotFound));
    let last = state.restore_from_backup("y", 7).unwrap();
    assert_eq!((last.number, &*last.user, last.created_ms), (7, "yan", 9));
    assert_eq!((state.open("a", None).unwrap(), state.owner("a")), (&last, Some("zoe")));
    assert_eq!(kind(state.restore_from_backup("z", 7)), Some(Conflict));
}

#[test]
fn a_restore_replaces_nothing_and_uses_no_number_twice() {
    let mut state = State::with_nodes(3);
    let job = state.start(revival("x", 1)).unwrap();
    let own = state.create("a", &[[1, 2, 3]]);
    assert_eq!(failure(state.commit_on(&job, &[[1, 2, 3]])).kind, Conflict);
    assert_eq!(kind(state.restore_from_backup("y", 7)), Some(Conflict));
    assert_eq!(state.open("a", None).unwrap(), &own);

    state.rm("r", "a", true).unwrap();
    let back = state.restore_from_backup("z", 1).unwrap();
    assert_eq!((back.number, back.restored_from), (2, Some(1)));
}
