use std::{collections::BTreeSet, sync::Arc};

use halocline_core::{ErrorKind, NodeId};

use super::{Applied, State};
use crate::{
    DesiredState, Dispute, Job, JobState, Sanction, Verdict,
    state::change,
    tests::fixtures::{committed, creation},
};

impl State {
    fn report(&mut self, job: &Job, outvoted: &[u64], is_settled: bool) -> Arc<Job> {
        let dispute = Dispute {
            job: job.id,
            attempt: job.scrutiny.attempt,
            outvoted: outvoted.iter().map(|&id| NodeId(id)).collect(),
            is_settled,
            what: "two nodes differ".into(),
        };
        match self.run(change::Dispute { dispute, silent: BTreeSet::new() }).unwrap() {
            Applied::Job(job) => job,
            other => panic!("{other:?}"),
        }
    }

    fn sanction(&self, id: u64) -> Option<Sanction> {
        self.suspicion(NodeId(id)).map(|suspicion| suspicion.sanction)
    }

    fn undo_drain(&mut self, id: u64, stamp: u64) -> halocline_core::Result<Applied> {
        let (node, silent) = (NodeId(id), BTreeSet::new());
        self.run(change::SetDesiredState { node, desired_state: DesiredState::Stay, stamp, silent })
    }
}

#[test]
fn a_settled_dispute_lets_its_job_commit_and_starts_the_others_again() {
    let mut state = State::with_nodes(7);
    let [own, other] = ["a", "b"].map(|name| state.start(creation(name, name)).unwrap());
    assert_eq!(state.report(&own, &[7], true).fence, own.fence);
    assert_eq!(state.commit_on(&other, &[[1, 2, 3]]), Verdict::Fenced);
    committed(state.commit_on(&own, &[[1, 2, 3]]));
    assert_eq!(state.job(own.id).unwrap().stats.counts["disagreements"], 1);

    let again = state.job(other.id).unwrap().clone();
    assert_eq!((again.scrutiny.epoch, again.scrutiny.disagreements()), (0, 0));
    assert_eq!(again.scrutiny.suspects[&NodeId(7)], Sanction::SetAside);
    committed(state.commit_on(&again, &[[1, 2, 3]]));
}

#[test]
fn an_unsettled_dispute_counts_once_and_the_third_fails_the_job() {
    let mut state = State::with_nodes(7);
    let first = state.start(creation("a", "a")).unwrap();
    let second = state.report(&first, &[], false);
    assert_eq!(state.report(&first, &[], false), second);
    assert_eq!(state.commit_on(&first, &[[1, 2, 3]]), Verdict::Fenced);
    let third = state.report(&second, &[], false);
    assert_eq!([&second, &third].map(|job| job.scrutiny.epoch), [0, 1]);
    let ended = state.report(&third, &[], false);
    assert!(
        matches!(&ended.state, JobState::Failed { error, .. } if error.kind == ErrorKind::Corrupt)
    );
    assert_eq!(ended.stats.counts["disagreements"], 3);
    assert_eq!(state.report(&third, &[], false), ended);
}

#[test]
fn only_two_nodes_are_set_aside_until_an_operator_clears_one() {
    let mut state = State::with_nodes(9);
    let job = state.start(creation("a", "a")).unwrap();
    let earlier_stamp = state.roster_stamp();
    state.report(&job, &[6, 7, 8], true);
    let (aside, watched) = (Some(Sanction::SetAside), Some(Sanction::Watched));
    assert_eq!([6, 7, 8, 9].map(|id| state.sanction(id)), [aside, aside, watched, None]);
    assert_eq!(state.draining(), &BTreeSet::from([NodeId(6), NodeId(7)]));

    state.undo_drain(8, earlier_stamp).unwrap_err();
    state.undo_drain(6, state.roster_stamp()).unwrap();
    assert_eq!(state.scrutiny().cleared, [(NodeId(6), job.id)].into());
    state.report(&job, &[6, 9], true);
    assert_eq!([6, 7, 8, 9].map(|id| state.sanction(id)), [None, aside, watched, aside]);
}

#[test]
fn a_node_that_has_moved_offers_no_earlier_work_as_its_vote() {
    let mut state = State::with_nodes(5);
    let job = state.start(creation("a", "a")).unwrap();
    state.start_node(4, 4);
    assert_eq!(state.scrutiny().cleared, [].into());

    state.start_node(5, 50);
    let doubted = [(NodeId(5), job.id)].into();
    assert_eq!(state.scrutiny().cleared, doubted);
    let told = &state.job(job.id).unwrap().scrutiny;
    assert_eq!((&told.cleared, told.attempt), (&doubted, job.scrutiny.attempt));
}

#[test]
fn a_node_that_cannot_be_spared_is_set_aside_and_keeps_its_data() {
    let mut state = State::with_nodes(5);
    let job = state.start(creation("a", "a")).unwrap();
    state.report(&job, &[5], true);
    assert_eq!(state.sanction(5), Some(Sanction::SetAside));
    assert!(state.draining().is_empty());
}

#[test]
fn a_node_outvoted_outside_any_job_is_named_once_and_running_jobs_start_again() {
    let mut state = State::with_nodes(7);
    let job = state.start(creation("a", "a")).unwrap();
    let stamp = state.roster_stamp();
    for _ in 0..2 {
        let (outvoted, silent) = ([NodeId(7)].into(), BTreeSet::new());
        state.run(change::NameSuspects { outvoted, silent }).unwrap();
    }
    assert_eq!(state.suspicion(NodeId(7)).unwrap().job, None);
    assert_eq!(state.roster_since(stamp).suspects, [(NodeId(7), Sanction::SetAside)].into());
    assert_eq!(state.commit_on(&job, &[[1, 2, 3]]), Verdict::Fenced);
    let again = state.job(job.id).unwrap();
    assert_eq!((again.scrutiny.epoch, again.scrutiny.attempt), (0, 1));
}
