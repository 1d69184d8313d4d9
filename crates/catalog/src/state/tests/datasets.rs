//! Drafts, and the datasets that they become.

use halocline_core::{
    DType, Schema,
    dataset::{VARIABLES, array_name},
};

use super::*;
use crate::{DatasetVersions, Input, Publication, Ttl};

const BOTH: [&str; 2] = ["u", "v"];

impl State {
    fn draft(&mut self, batch: u8, submission: Submission) -> String {
        let request_id = format!("job {}", self.last_job);
        let batch = Some(Digest::of_value(&batch));
        let job = self.start(Submission { request_id, batch, ..submission }).unwrap();
        committed(self.commit_on(&job, &[[1, 2, 3]])).name
    }

    fn draft_whole(&mut self, batch: u8) -> Publication {
        let mut record = creation("", "sea");
        record.program.output =
            Schema::new(vec![VARIABLES.into()], DType::UInt8, &[2], vec![2]).unwrap();
        let jobs = [record, creation("", "sea.u"), creation("", "sea.v")];
        publication(batch, jobs.map(|it| self.draft(batch, it)).into())
    }

    fn draft_append(&mut self, batch: u8, variables: &[&str]) -> Publication {
        let mut drafts = Vec::new();
        for name in variables.iter().map(|it| array_name("sea", it)) {
            let base = Box::new(self.open(&name, None).unwrap().clone());
            let input = Input::Edit { base, placement: Default::default() };
            drafts.push(self.draft(batch, Submission { input, ..creation("", &name) }));
        }
        Publication {
            onto: Some(self.open("sea", None).unwrap().number),
            ..publication(batch, drafts)
        }
    }

    fn issue(&mut self, publication: Publication) -> Result<Acted> {
        self.ask("ann", Act::Publish(publication))
    }

    fn sea(&self, number: Option<u64>) -> Result<(u64, Vec<u64>)> {
        let cells = self.open("sea", number)?.cells;
        let found = self.dataset("sea", number, cells, &BOTH.map(String::from))?;
        Ok((found.record, found.variables))
    }

    fn with_sea() -> Self {
        let mut state = Self::with_users();
        let first = state.draft_whole(0);
        assert_eq!(kind(state.open("sea.u", None)), Some(ErrorKind::NotFound));
        state.issue(first).unwrap();
        state
    }
}

fn publication(batch: u8, drafts: Vec<String>) -> Publication {
    let (batch, variables) = (Digest::of_value(&batch), BOTH.map(String::from).into());
    Publication { name: "sea".into(), batch, variables, drafts, onto: None, ttl: None }
}

#[test]
fn of_two_rival_writes_one_is_published_whole() {
    let mut state = State::with_sea();
    let (whole, append) = (state.draft_whole(1), state.draft_append(2, &BOTH));
    assert_eq!(state.sea(None), Ok((1, vec![1, 1])));
    let made = Ok(Acted::Published(DatasetVersions { record: 2, variables: vec![2, 2] }));
    assert_eq!(state.issue(append.clone()), made);
    assert_eq!(kind(state.issue(whole.clone())), Some(ErrorKind::Conflict));
    assert_eq!(state.issue(append.clone()), made);
    assert_eq!(state.ask("ann", Act::Abandon { batch: append.batch }), made);
    assert_eq!(state.ask("ann", Act::Abandon { batch: whole.batch }), Ok(Acted::Done));
    assert_eq!(kind(state.issue(whole)), Some(ErrorKind::Gone));
    assert_eq!((state.sea(None), state.array_count()), (Ok((2, vec![2, 2])), 3));
}

#[test]
fn a_change_to_the_last_variable_refuses_all() {
    let mut state = State::with_sea();
    let whole = state.draft_whole(1);
    state.ask("admin", Act::HandOver { name: "sea.v".into(), to: "bob".into() }).unwrap();
    assert_eq!(kind(state.issue(whole.clone())), Some(ErrorKind::Denied));
    state.ask("bob", Act::Remove { name: "sea.v".into(), purge: true }).unwrap();
    assert_eq!(kind(state.issue(whole)), Some(ErrorKind::Conflict));
    assert_eq!(["sea", "sea.u"].map(|it| state.open(it, None).unwrap().number), [1, 1]);
}

#[test]
fn drafts_last_until_their_writer_has_been_gone_for_a_day() {
    let mut state = State::with_users();
    let first = state.draft(1, creation("", "sea.u"));
    let batch = Some(Digest::of_value(&1_u8));
    let slow = state.start(Submission { batch, ..creation("slow", "sea.v") }).unwrap();
    state.pass_hours(50);
    state.commit_on(&slow, &[[1, 2, 3]]);
    state.pass_hours(23);
    assert!(state.open(&first, None).is_ok());
    state.pass_hours(2);
    assert_eq!((state.versions.len(), state.names.len(), state.charged_bytes), (0, 0, 0));
}

#[test]
fn a_number_and_a_restore_give_what_one_write_published() {
    let mut state = State::with_sea();
    state.create("sea.v", &[[1, 2, 3]]);
    let second = state.draft_whole(1);
    state.issue(second).unwrap();
    assert_eq!([Some(1), None].map(|it| state.sea(it)), [Ok((1, vec![1, 1])), Ok((2, vec![2, 3]))]);
    state.bring_back("sea", None).unwrap();
    assert_eq!(state.sea(Some(3)), Ok((3, vec![3, 4])));
    assert_eq!(state.open("sea.v", None).unwrap().restored_from, Some(1));

    state.rm("purge", "sea.v", true).unwrap();
    assert_eq!(kind(state.sea(Some(2))), Some(ErrorKind::Gone));
    assert_eq!(kind(state.bring_back("sea", Some(2))), Some(ErrorKind::Gone));
    assert_eq!(["sea", "sea.u"].map(|it| state.open(it, None).unwrap().number), [3, 3]);
}

#[test]
fn undoing_the_removal_of_a_record_leaves_its_variables() {
    let mut state = State::with_sea();
    state.create("sea.v", &[[1, 2, 3]]);
    state.rm("rm", "sea", false).unwrap();
    state.bring_back("sea", None).unwrap();
    assert_eq!(state.sea(None), Ok((2, vec![1, 2])));
}

#[test]
fn the_ttl_of_an_append_is_the_whole_datasets_and_is_inherited() {
    let mut state = State::with_sea();
    let append = state.draft_append(1, &["u"]);
    state.issue(Publication { ttl: Some(Ttl::Ms(HOUR_MS)), ..append }).unwrap();
    let append = state.draft_append(2, &BOTH);
    state.issue(append).unwrap();
    assert_eq!(["sea", "sea.v"].map(|it| state.names[it].expires_ms), [Some(HOUR_MS); 2]);
}
