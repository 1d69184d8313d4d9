use halocline_core::{Digest, ErrorKind::*, JobId, NodeId, Placement};

use super::{State, failure, kind};
use crate::{
    Input, Overwrite, Replacing, Submission,
    state::change,
    tests::fixtures::{committed, creation, derivation, upload},
};

#[test]
fn a_superseded_version_is_readable_for_a_day_and_its_number_is_never_reused() {
    let mut state = State::with_nodes(3);
    let first = state.create("a", &[[1, 2, 3]]);
    state.create("a", &[[1, 2, 3]]);
    state.pass_hours(23);
    state.rm("r", "a", false).unwrap();
    assert_eq!(kind(state.open("a", None)), Some(NotFound));
    assert_eq!(state.open("a", Some(1)).unwrap(), &first);

    state.pass_hours(1);
    assert_eq!(state.directives(NodeId(1)).unwrap().discards, 1);
    assert_eq!(
        [1, 2, 3].map(|number| kind(state.open("a", Some(number)))),
        [Some(Gone), None, Some(NotFound)]
    );
    assert_eq!(kind(state.locate(first.cells, None)), Some(Gone));

    state.rm("s", "a", true).unwrap();
    assert_eq!((kind(state.open("a", Some(2))), state.replica_set_count()), (Some(Gone), 0));
    assert_eq!(state.create("a", &[[1, 2, 3]]).number, 3);
}

#[test]
fn a_late_repeat_of_a_removal_spares_the_next_array() {
    let mut state = State::with_nodes(3);
    assert_eq!(kind(state.rm("early", "a", true)), Some(NotFound));
    state.create("a", &[[1, 2, 3]]);
    state.rm("r", "a", true).unwrap();
    let next = state.create("a", &[[1, 2, 3]]);
    assert_eq!(kind(state.rm("early", "a", true)), Some(NotFound));
    state.rm("r", "a", true).unwrap();
    assert_eq!(state.open("a", None).unwrap(), &next);
}

#[test]
fn a_running_job_keeps_its_source_through_a_purge() {
    let mut state = State::with_nodes(3);
    let source = state.create("a", &[[1, 2, 3], [1, 2, 3]]);
    let job = state.start(derivation("x", &source, "b")).unwrap();
    state.rm("r", "a", true).unwrap();
    assert_eq!(kind(state.open("a", Some(1))), Some(Gone));
    assert_eq!(kind(state.start(derivation("y", &source, "c"))), Some(Gone));
    let located = state.locate(source.cells, Some(&[1, 9])).unwrap();
    assert_eq!(located.manifests, [(1, Digest::of_value(&1u32))].into());

    state.commit_on(&job, &[[1, 2, 3]]);
    assert_eq!(kind(state.locate(source.cells, None)), Some(Gone));
}

#[test]
fn labels_last_as_long_as_some_job_or_version_has_them() {
    let mut state = State::with_nodes(3);
    let (mut submission, hash) = (creation("x", "a"), Digest::of(b"piece"));
    submission.labels.pieces = vec![hash, hash];
    assert_eq!(kind(state.start(submission.clone())), Some(Gone));
    state.run(change::PutLabels { piece: "piece".into(), user: "ann".into() }).unwrap();
    let job = state.start(submission).unwrap();
    state.pass_hours(2);
    let source = committed(state.commit_on(&job, &[[1, 2, 3]]));
    let job = state.start(derivation("y", &source, "b")).unwrap();
    state.commit_on(&job, &[[1, 2, 3]]);
    for name in ["a", "b"] {
        assert_eq!(state.label_piece(hash).unwrap(), "piece");
        state.rm("r", name, true).unwrap();
        state.pass_hours(2);
    }
    assert_eq!(kind(state.label_piece(hash)), Some(Gone));
}

/// How versions were made, and whether that makes them archives.
const MAKINGS: [(&str, bool); 5] = [
    (r#"{"kind":"upload"}"#, true),
    (r#"{"kind":"edit"}"#, true),
    (r#"{"kind":"derive","steps":[0.3],"changes_archive":true}"#, true),
    (r#"{"kind":"derive","steps":[0.3]}"#, false),
    (r#"{"kind":"generate","seed":1}"#, false),
];

#[test]
fn an_archive_is_replaced_only_with_leave_whether_it_comes_before_a_job_or_during_it() {
    let leaves = [
        (Overwrite::Never, false),
        (Overwrite::UpTo(JobId(1)), false),
        (Overwrite::UpTo(JobId(2)), true),
        (Overwrite::Always, true),
    ];
    for (description, is_archive) in MAKINGS {
        for ((overwrite, covers), make) in
            leaves.into_iter().flat_map(|it| [creation, upload].map(|make| (it, make)))
        {
            let mut state = State::with_nodes(3);
            let job = |id| Submission { overwrite: Some(overwrite), ..make(id, "a") };
            let early = state.start(job("early")).unwrap();
            let rival = Submission { description: description.into(), ..creation("rival", "a") };
            let rival = state.start(rival).unwrap();
            state.commit_on(&rival, &[[1, 2, 3]]);
            let is_spared = is_archive && !covers;
            assert_eq!(kind(state.start(job("late"))), is_spared.then_some(Conflict));
            let verdict = state.commit_on(&early, &[[1, 2, 3]]);
            if is_spared {
                assert_eq!(failure(verdict).kind, Conflict);
            } else {
                committed(verdict);
            }
        }
    }
}

#[test]
fn an_append_needs_no_leave_and_a_job_in_place_does() {
    let mut state = State::with_nodes(3);
    let (archive, overwrite) = (state.create("a", &[[1, 2, 3]]), Some(Overwrite::Never));
    let in_place = Submission { overwrite, ..derivation("in place", &archive, "a") };
    assert_eq!(kind(state.start(in_place)), Some(Conflict));
    let input = Input::Edit { base: Box::new(archive), placement: Placement::default() };
    let append = state.start(Submission { overwrite, input, ..upload("append", "a") }).unwrap();
    assert_eq!(committed(state.commit_on(&append, &[[1, 2, 3]])).number, 2);
}

#[test]
fn an_earlier_releases_job_replaces_any_later_version_but_an_archive() {
    for (description, is_archive) in MAKINGS {
        let compared = |version| Some(Replacing { version, times: Digest::default() });
        for replacing in [None, compared(None), compared(Some(1))] {
            let mut state = State::with_nodes(3);
            let job = state
                .start(Submission { overwrite: None, replacing, ..creation("job", "a") })
                .unwrap();
            let rival = Submission { description: description.into(), ..creation("rival", "a") };
            let rival = state.start(rival).unwrap();
            state.commit_on(&rival, &[[1, 2, 3]]);
            let verdict = state.commit_on(&job, &[[1, 2, 3]]);
            if is_archive && replacing == compared(None) {
                assert_eq!(failure(verdict).kind, Conflict);
            } else {
                committed(verdict);
            }
        }
    }
}
