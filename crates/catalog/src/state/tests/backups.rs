use halocline_core::{Digest, ErrorKind::*, Result};

use super::{State, failure, kind};
use crate::{
    Disks, JobState, RestorePart, RestoreRoom, Revival, SpaceRules, Submission, Tenure, Ticket,
    Version,
    state::pins::BackupChange,
    tests::fixtures::{committed, creation},
    timeouts::PIN_MS,
};

const ID: Digest = Digest([1; 16]);
const TICKET: Ticket = Ticket { restore: Digest([2; 16]), fence: 1 };
const FLOOR: u64 = 1000;

/// A job that restores a version of "a", of which the seventh was the current one.
fn revival(request_id: &str, number: u64) -> Submission {
    let tenure = Tenure {
        owner: "zoe".into(),
        is_current: number == 7,
        is_computed: false,
        expires_in_ms: None,
        is_ttl_asked: false,
    };
    let revival = Revival {
        backup: ID,
        number,
        user: "yan".into(),
        created_ms: 9,
        is_edited: true,
        restored_from: None,
        tenure,
        part: Some(RestorePart {
            ticket: TICKET,
            floor: FLOOR,
            is_whole: true,
            bytes: 10,
            is_last: number == 7,
        }),
    };
    Submission { is_admin: true, revival: Some(revival.into()), ..creation(request_id, "a") }
}

impl State {
    fn restoring() -> Self {
        let mut state = Self::with_nodes(3);
        state.run(BackupChange::TakeRestore(TICKET, "1-a".into())).unwrap();
        state
    }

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
    let mut state = State::restoring();
    assert_eq!(state.restore_from_backup("x", 5).unwrap().number, 5);
    assert_eq!(kind(state.open("a", None)), Some(NotFound));
    let last = state.restore_from_backup("y", 7).unwrap();
    assert_eq!((last.number, &*last.user, last.created_ms), (7, "yan", 9));
    assert_eq!((state.open("a", None).unwrap(), state.owner("a")), (&last, Some("zoe")));
    assert_eq!(kind(state.restore_from_backup("z", 7)), Some(Conflict));
}

#[test]
fn a_restore_replaces_nothing_and_uses_no_number_twice() {
    let mut state = State::restoring();
    let job = state.start(revival("x", 1)).unwrap();
    let own = state.create("a", &[[1, 2, 3]]);
    assert_eq!(failure(state.commit_on(&job, &[[1, 2, 3]])).kind, Conflict);
    assert_eq!(kind(state.restore_from_backup("y", 7)), Some(Conflict));
    assert_eq!(state.open("a", None).unwrap(), &own);

    state.rm("r", "a", true).unwrap();
    let back = state.restore_from_backup("z", 1).unwrap();
    assert_eq!((back.number, back.restored_from), (FLOOR + 1, Some(1)));
    assert_eq!(state.create("new", &[[1, 2, 3]]).number, FLOOR + 1);
}

#[test]
fn a_recovery_skips_the_numbers_that_follow_a_restores_floor() {
    let mut state = State::restoring();
    state.restores.floor = 1 << 41;
    let lost = state.next_number("new");
    state.recover(1, &[1, 2, 3].map(halocline_core::NodeId).into(), ID, 1 << 41);
    assert!(state.next_number("new") > lost + 1000);
}

#[test]
fn a_job_that_release_0_4_0_logged_needs_no_restore_and_skips_no_numbers() {
    let (mut state, mut submission) = (State::with_nodes(3), revival("x", 1));
    submission.revival.as_mut().unwrap().part = None;
    state.create("a", &[[1, 2, 3]]);
    state.rm("r", "a", true).unwrap();
    let job = state.start(submission).unwrap();
    assert_eq!(committed(state.commit_on(&job, &[[1, 2, 3]])).number, 2);
    assert_eq!(state.next_number("a"), 3);
}

#[test]
fn a_takeover_fences_off_the_last_node_but_keeps_its_job() {
    let (mut state, next) = (State::restoring(), Ticket { fence: 2, ..TICKET });
    let job = state.start(revival("x", 5)).unwrap();
    assert_eq!(kind(state.run(BackupChange::TakeRestore(next, "2-b".into()))), Some(Unavailable));
    state.run(BackupChange::TakeRestore(next, "1-a".into())).unwrap();
    committed(state.commit_on(&job, &[[1, 2, 3]]));

    assert_eq!(kind(state.start(revival("y", 7))), Some(Unavailable));
    let rules = SpaceRules { quotas: [("zoe".into(), Some(5))].into(), ..<_>::default() };
    let end = |ticket| BackupChange::EndRestore(ticket, Ok(rules.clone()));
    assert_eq!(kind(state.run(end(TICKET))), Some(Unavailable));
    state.run(end(next)).unwrap();
    assert_eq!(state.quotas.remove("zoe"), Some(Some(5)));
    state.run(end(next)).unwrap();
    assert!(state.quotas.is_empty());
}

#[test]
fn an_abandoned_restore_ends_with_its_jobs_and_cannot_be_taken_up() {
    let mut state = State::restoring();
    let job = state.start(revival("x", 5)).unwrap();
    state.pass_hours(1);
    assert!(matches!(state.job(job.id).unwrap().state, JobState::Failed { .. }));
    let takeover = BackupChange::TakeRestore(Ticket { fence: 2, ..TICKET }, "1-a".into());
    assert_eq!(kind(state.run(takeover)), Some(Unavailable));
}

#[test]
fn a_version_needs_room_only_for_the_tiles_that_it_adds() {
    let mut state = State::restoring();
    let disks = |room: u64| Disks { total_bytes: 1 << 30, free_bytes: 3 * room };
    assert_eq!(kind(state.reserve(&revival("x", 5), Some(disks(9)))), Some(Full));
    assert_eq!(state.reserve(&revival("x", 5), Some(disks(10))).unwrap().bytes, 10);
    // A node that takes the restore over has the room that its running job was promised.
    state.start(revival("x", 5)).unwrap();
    assert_eq!((state.room(disks(15)), state.room_to_restore(ID, disks(15))), (5, 15));
    assert_eq!([15, 16].map(|bytes| kind(RestoreRoom(Some(15)).admit(bytes))), [None, Some(Full)]);
}
