use halocline_core::{Digest, ErrorKind::*, NodeId};

use super::{State, failure, kind};
use crate::{
    Replacing, Submission,
    state::change,
    tests::fixtures::{committed, creation, derivation},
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

#[test]
fn a_job_that_was_compared_replaces_any_later_version_but_an_archive() {
    for (description, is_archive) in [
        (r#"{"kind":"upload"}"#, true),
        (r#"{"kind":"derive","steps":[0.3],"changes_archive":true}"#, true),
        (r#"{"kind":"derive","steps":[0.3]}"#, false),
        (r#"{"kind":"generate","seed":1}"#, false),
    ] {
        let compared = |version| Some(Replacing { version, times: Digest::default() });
        for replacing in [None, compared(None), compared(Some(1))] {
            let mut state = State::with_nodes(3);
            let job = state.start(Submission { replacing, ..creation("job", "a") }).unwrap();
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
