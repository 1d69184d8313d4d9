//! Drafts, and the datasets that they become.

use halocline_core::{
    Coord, CoordValues, DType, Labels, Schema,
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

    fn new_record(&mut self) -> Submission {
        let (mut record, dims) =
            (creation(&format!("record {}", self.last_job), "sea"), vec![VARIABLES.into()]);
        record.program.output = Schema::new(dims.clone(), DType::UInt8, &[2], vec![2]).unwrap();
        let values = CoordValues::Text(BOTH.map(String::from).into());
        let list = Coord { name: VARIABLES.into(), dims, values, attrs: Default::default() };
        let piece =
            postcard::to_stdvec(&Labels { coords: vec![list], ..Labels::default() }).unwrap();
        record.labels.pieces = vec![Digest::of(&piece)];
        self.labels.put(piece.into(), "ann".into(), self.clock_ms);
        record
    }

    /// Writes the dataset name by name, as release 0.4.0 did.
    fn write_singly(&mut self) {
        self.create("sea.u", &[[1, 2, 3]]);
        self.create("sea.v", &[[1, 2, 3]]);
        let record = self.new_record();
        let job = self.start(record).unwrap();
        self.commit_on(&job, &[[1, 2, 3]]);
    }

    fn origins(&self) -> [Option<u64>; 3] {
        ["sea", "sea.u", "sea.v"].map(|it| self.open(it, None).unwrap().restored_from)
    }

    fn draft_whole(&mut self, batch: u8) -> Publication {
        let jobs = [self.new_record(), creation("", "sea.u"), creation("", "sea.v")];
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
        Ok((found.record, found.variables.into_iter().flatten().collect()))
    }

    fn give_an_hour(&mut self) {
        for name in ["sea", "sea.u", "sea.v"] {
            self.ask("ann", Act::SetTtl { name: name.into(), ttl: Ttl::Ms(HOUR_MS) }).unwrap();
        }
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
    let silent = <_>::default();
    Publication { name: "sea".into(), batch, variables, drafts, onto: None, ttl: None, silent }
}

#[test]
fn of_two_rival_writes_one_is_published_whole() {
    let mut state = State::with_sea();
    let (whole, append) = (state.draft_whole(1), state.draft_append(2, &BOTH));
    assert_eq!(state.sea(None), Ok((1, vec![1, 1])));
    let made = Ok(Acted::Published(DatasetVersions { record: 2, variables: vec![Some(2); 2] }));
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
    state.ask("admin", Act::HandOver { name: "sea.v".into(), to: "ann".into() }).unwrap();
    for (purge, refusal) in [(false, ErrorKind::Conflict), (true, ErrorKind::Gone)] {
        state.ask("ann", Act::Remove { name: "sea.v".into(), purge }).unwrap();
        assert_eq!(kind(state.issue(whole.clone())), Some(refusal));
    }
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
    state.bring_back("sea", Some(1)).unwrap();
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

#[test]
fn an_undo_keeps_what_was_written_to_single_variables() {
    let mut state = State::with_sea();
    state.create("sea.v", &[[1, 2, 3]]);
    let mistake = state.draft_whole(1);
    state.issue(mistake).unwrap();
    state.bring_back("sea", None).unwrap();
    assert_eq!(state.origins(), [1, 1, 2].map(Some));

    // A restore by number is a write too, and can be undone.
    state.create("sea.u", &[[1, 2, 3]]);
    state.bring_back("sea", Some(1)).unwrap();
    assert_eq!(state.origins(), [1, 1, 1].map(Some));
    state.bring_back("sea", None).unwrap();
    assert_eq!(state.origins(), [3, 4, 4].map(Some));
}

#[test]
fn a_dataset_that_was_written_name_by_name_is_restored_whole() {
    for number in [None, Some(1)] {
        let mut state = State::with_users();
        state.write_singly();
        state.create("sea.v", &[[1, 2, 3]]);
        let mistake = state.draft_whole(1);
        state.issue(mistake).unwrap();
        state.bring_back("sea", number).unwrap();
        assert_eq!(state.origins(), [1, 1, 2].map(Some));
    }
}

#[test]
fn a_dataset_that_was_replaced_name_by_name_is_restored_after_its_variables() {
    let mut state = State::with_users();
    state.write_singly();
    state.write_singly();
    for array in ["sea.u", "sea.v"] {
        assert!(state.bring_back("sea", None).unwrap_err().message.contains(array));
        state.bring_back(array, None).unwrap();
    }
    state.bring_back("sea", None).unwrap();
    assert_eq!(state.origins(), [Some(1); 3]);
}

#[test]
fn the_current_number_brings_back_a_variable_that_was_written_since() {
    let mut state = State::with_sea();
    assert_eq!(kind(state.bring_back("sea", Some(1))), Some(ErrorKind::Conflict));
    state.create("sea.v", &[[1, 2, 3]]);
    state.bring_back("sea", Some(1)).unwrap();
    assert_eq!(state.origins(), [Some(1), None, Some(1)]);
    state.bring_back("sea", None).unwrap();
    assert_eq!(state.origins(), [Some(1), None, Some(2)]);
}

#[test]
fn an_append_and_its_undo_pass_over_a_removed_variable() {
    let mut state = State::with_sea();
    state.rm("rm", "sea.v", false).unwrap();
    let append = state.draft_append(1, &["u"]);
    state.issue(Publication { ttl: Some(Ttl::Never), ..append }).unwrap();
    state.bring_back("sea", None).unwrap();
    assert_eq!(state.sea(None), Ok((3, vec![3])));
}

#[test]
fn the_drafts_of_an_abandoned_batch_are_kept_as_work_and_not_charged() {
    let mut state = State::with_users();
    let job = creation("", "sea.u");
    state.draft(1, job.clone());
    let key = crate::placement_key(&job.program, None);
    let (id, placement) = (halocline_core::JobId(state.last_job), state.last_try(key).unwrap().1);
    state.ask("ann", Act::Abandon { batch: Digest::of_value(&1_u8) }).unwrap();
    state.pass_hours(23);
    assert_eq!((state.reusable[&id].stages, state.charged_bytes), (1, 0));
    assert_eq!(state.last_try(key).unwrap().1, placement);
    state.pass_hours(2);
    assert!(state.reusable.is_empty());
}

#[test]
fn a_dataset_with_an_archive_keeps_only_the_ttls_that_were_asked_for() {
    for ttl in [None, Some(Ttl::Ms(HOUR_MS))] {
        let mut state = State::with_users();
        let default_ttl = Some(Ttl::Ms(2 * HOUR_MS));
        state
            .ask("admin", Act::SetPolicy { default_ttl, max_ttl: None, default_quota: None })
            .unwrap();
        let source = state.create("source", &[[1, 2, 3]]);
        let computed = |name| Submission {
            ttl,
            description: r#"{"kind":"derive"}"#.into(),
            ..crate::tests::fixtures::derivation("", &source, name)
        };
        let jobs = [state.new_record(), computed("sea.u"), computed("sea.v")];
        let drafts = jobs.map(|it| state.draft(1, it)).into();
        state.issue(publication(1, drafts)).unwrap();
        assert!(state.names["sea.v"].expires_ms.is_some());
        let append = state.draft_append(2, &["u"]);
        state.issue(append).unwrap();
        assert_eq!(
            ["sea.u", "sea.v"].map(|it| state.names[it].expires_ms),
            [ttl.map(|_| HOUR_MS); 2]
        );
    }
}

#[test]
fn a_draft_that_has_lost_a_copy_is_not_published() {
    let mut state = State::with_users();
    let whole = state.draft_whole(0);
    let unheard = Publication { silent: [NodeId(3)].into(), ..whole.clone() };
    assert_eq!(kind(state.issue(unheard)), Some(ErrorKind::Conflict));
    state.start_node(3, 3);
    assert_eq!(kind(state.issue(whole)), Some(ErrorKind::Conflict));

    // The node has the new drafts, though it has not yet vouched for the rest of their set.
    let again = state.draft_whole(1);
    state.issue(again).unwrap();
    let append = state.draft_append(2, &BOTH);
    state.start_node(3, 3);
    assert_eq!(kind(state.issue(append)), Some(ErrorKind::Conflict));
}

#[test]
fn a_filling_node_must_report_the_loss_of_a_draft_which_then_counts_no_more() {
    let mut state = State::with_sea();
    state.start_node(3, 3);
    let (whole, node) = (state.draft_whole(1), NodeId(3));
    let counted = |state: &State| {
        let sets = state.holdings(node, &<_>::default(), &<_>::default()).sets;
        Vec::from_iter(sets.iter().flat_map(|it| it.counted()).map(|(shard, _)| shard))
    };
    let [shard, _, _] = counted(&state)[..] else { panic!("only the three drafts are counted") };
    state.run(change::Damaged { node, shard }).unwrap();
    assert_eq!(counted(&state), []);
    assert_eq!(kind(state.issue(whole)), Some(ErrorKind::Conflict));
}

#[test]
fn a_draft_does_not_rest_on_a_node_that_is_reserved_for_a_stop() {
    let mut state = State::with_sea();
    let (whole, stamp) = (state.draft_whole(1), state.roster_stamp);
    state.run(change::Reserve { nodes: [NodeId(3)].into(), period_ms: HOUR_MS, stamp }).unwrap();
    assert_eq!(kind(state.issue(whole)), Some(ErrorKind::Conflict));
}

#[test]
fn a_draft_goes_with_the_version_whose_cells_it_shares() {
    let mut state = State::with_sea();
    let append = state.draft_append(1, &BOTH);
    state.rm("purge", "sea.u", true).unwrap();
    assert_eq!(append.drafts.iter().filter(|it| state.names.contains_key(*it)).count(), 1);
    state.create("sea.v", &[[1, 2, 3]]);
    let all = crate::Pruning { scope: crate::Scope::User("ann".into()), keep: 0 };
    state.ask("ann", Act::Prune(all)).unwrap();
    assert_eq!(state.versions.len(), 2, "only the record and the new variable are kept");
    assert_eq!(kind(state.issue(append)), Some(ErrorKind::Gone));
}

#[test]
fn a_restore_after_an_expiry_brings_back_the_variables() {
    let mut state = State::with_sea();
    state.give_an_hour();
    state.pass_hours(2);
    state.bring_back("sea", None).unwrap();
    assert_eq!([None, Some(2)].map(|it| state.sea(it)), [Ok((2, vec![2, 2])), Ok((2, vec![2, 2]))]);
    state.rm("rm", "sea", false).unwrap();
    state.bring_back("sea", None).unwrap();
    state.pass_hours(25);
    let mistake = state.draft_whole(1);
    state.issue(mistake).unwrap();
    state.bring_back("sea", None).unwrap();
    assert_eq!(state.origins(), [3, 2, 2].map(Some));
}

#[test]
fn no_part_of_a_dataset_expires_during_an_append() {
    let mut state = State::with_sea();
    state.give_an_hour();
    let append = state.draft_append(1, &["u"]);
    state.pass_hours(2);
    state.issue(append).unwrap();
    assert_eq!(state.sea(None), Ok((2, vec![2, 1])));
    state.pass_hours(2);
    assert!(["sea", "sea.u", "sea.v"].iter().all(|it| state.current(it).is_none()));
}

fn computed(source: &Version, output: &str) -> Submission {
    let description = r#"{"kind":"derive"}"#.into();
    Submission { description, ..crate::tests::fixtures::derivation(output, source, output) }
}

#[test]
fn a_store_in_place_keeps_the_ttl_of_the_whole_dataset() {
    let mut state = State::with_sea();
    state.give_an_hour();
    let base = Box::new(state.open("sea.u", None).unwrap().clone());
    let input = Input::Edit { base, placement: Default::default() };
    let in_place = Submission { input, ..creation("", "sea.u") };
    let jobs = [state.new_record(), in_place, creation("", "sea.v")];
    let drafts = jobs.map(|it| state.draft(1, it)).into();
    state.issue(publication(1, drafts)).unwrap();
    assert_eq!(["sea", "sea.u", "sea.v"].map(|it| state.names[it].expires_ms), [Some(HOUR_MS); 3]);
    let fresh = state.draft_whole(2);
    state.issue(fresh).unwrap();
    assert_eq!(["sea", "sea.u", "sea.v"].map(|it| state.names[it].expires_ms), [None; 3]);
}

#[test]
fn the_policy_never_expires_one_variable_beside_an_archive() {
    let mut state = State::with_users();
    let source = state.create("source", &[[1, 2, 3]]);
    let (hour, default_quota) = (Some(Ttl::Ms(HOUR_MS)), None);
    let write = |state: &mut State, batch: u8, ttl| {
        let upload =
            Submission { description: r#"{"kind":"upload"}"#.into(), ..creation("", "sea.u") };
        let jobs = [state.new_record(), upload, computed(&source, "sea.v")];
        let drafts = jobs.map(|it| state.draft(batch, Submission { ttl, ..it })).into();
        state.issue(publication(batch, drafts))
    };
    state.ask("admin", Act::SetPolicy { default_ttl: hour, max_ttl: None, default_quota }).unwrap();
    write(&mut state, 0, None).unwrap();
    let alone = state.start(computed(&source, "sea.v")).unwrap();
    committed(state.commit_on(&alone, &[[1, 2, 3]]));
    assert_eq!(state.names["sea.v"].expires_ms, None);

    state.ask("admin", Act::SetPolicy { default_ttl: None, max_ttl: hour, default_quota }).unwrap();
    let again = Submission { request_id: "again".into(), ..computed(&source, "sea.v") };
    assert_eq!(kind(state.start(again)), Some(ErrorKind::Denied));
    assert_eq!(kind(write(&mut state, 1, None)), Some(ErrorKind::Denied));
    write(&mut state, 2, hour).unwrap();
}

#[test]
fn a_variable_that_an_administrator_adds_is_the_owners() {
    let mut state = State::with_sea();
    state.rm("purge", "sea.v", true).unwrap();
    let jobs = [state.new_record(), creation("", "sea.u"), creation("", "sea.v")];
    let drafts = jobs.map(|it| state.draft(1, by("admin", it))).into();
    state.ask("admin", Act::Publish(publication(1, drafts))).unwrap();
    assert_eq!((state.owner("sea.v"), state.account("admin").bytes), (Some("ann"), 0));
    let append = state.draft_append(2, &BOTH);
    state.issue(append).unwrap();
}

#[test]
fn the_ttl_of_a_record_is_that_of_all_its_variables_or_of_none() {
    let mut state = State::with_sea();
    let set = |state: &mut State, ttl| state.ask("ann", Act::SetTtl { name: "sea".into(), ttl });
    let deadlines = |state: &State| ["sea", "sea.u", "sea.v"].map(|it| state.names[it].expires_ms);
    state.give_an_hour();
    set(&mut state, Ttl::Never).unwrap();
    assert_eq!(deadlines(&state), [None; 3]);
    state.ask("admin", Act::HandOver { name: "sea.v".into(), to: "bob".into() }).unwrap();
    assert_eq!(kind(set(&mut state, Ttl::Ms(HOUR_MS))), Some(ErrorKind::Denied));
    assert_eq!(deadlines(&state), [None; 3]);
    state.ask("bob", Act::Remove { name: "sea.v".into(), purge: false }).unwrap();
    set(&mut state, Ttl::Ms(HOUR_MS)).unwrap();
    assert_eq!(deadlines(&state), [Some(HOUR_MS), Some(HOUR_MS), None]);
}
