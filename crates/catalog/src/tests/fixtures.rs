//! Small jobs and their outcomes.

use halocline_core::{
    Action, DType, Digest, Formula, Layout, Op, Operator, Placement, Program, Protect, Schema,
    Stage, Stored,
};

use crate::{
    FinishedShard, Input, Job, JobState, LabelsRef, Outcome, Overwrite, Receipt, Submission, User,
    Verdict, Version,
};

pub fn user(name: &str) -> User {
    User { name: name.into(), admin: name == crate::FIRST_USER }
}

/// A job that makes a new array.
pub fn creation(request_id: &str, output: &str) -> Submission {
    let schema = Schema::new(vec!["time".into()], DType::Float32, &[100], vec![10]).unwrap();
    let region = schema.region.clone();
    let op = Op::Generate { seed: 1, time_axis: 0, field: Default::default() };
    let stage = Stage { op, dtype: schema.dtype, output: region.clone() };
    Submission {
        request_id: request_id.into(),
        user: "ann".into(),
        is_admin: false,
        output: output.into(),
        description: "{}".into(),
        input: Input::Fresh(Placement::default()),
        layout: Layout::choose(&schema, 64, 4),
        program: Program { stages: vec![stage], output: schema },
        labels: LabelsRef { pieces: Vec::new(), region },
        reuse: true,
        ttl: None,
        overwrite: Some(Overwrite::Always),
        replacing: None,
        revival: None,
        precedent_key: None,
        batch: None,
        chosen: Vec::new(),
        lists: Vec::new(),
        body: None,
        trust_checks_within: None,
        protect: Protect::Auto,
    }
}

pub fn upload(request_id: &str, output: &str) -> Submission {
    let mut submission = creation(request_id, output);
    submission.program.stages[0].op = Op::Upload;
    submission
}

/// A job of two stages that reads a version.
pub fn derivation(request_id: &str, source: &Version, output: &str) -> Submission {
    let mut submission = creation(request_id, output);
    let Stage { dtype, output, .. } = submission.program.stages[0].clone();
    let (action, domain) = (Action::Read(Stored::Source(0)), output.clone());
    let read = Operator { action, inputs: Vec::new(), dtype, domain, wanted: output };
    submission.program.stages =
        vec![Formula { grid: 0, layout: None, operators: vec![read] }.into(); 2];
    submission.input = Input::Versions(vec![source.clone().into()]);
    submission.labels = source.labels.clone();
    submission.description = r#"{"kind":"derive"}"#.into();
    submission
}

/// A commit with one shard for each list of receipts.
pub fn commit(shards: impl IntoIterator<Item = Vec<Receipt>>) -> Outcome {
    let shard = |(index, receipts): (u32, _)| {
        (
            index,
            FinishedShard {
                manifest: Digest::of_value(&index),
                stored_bytes: 400,
                shared_bytes: 0,
                receipts,
            },
        )
    };
    let shards = (0..).zip(shards).map(shard).collect();
    Outcome::Commit { shards, stripes: Vec::new(), unable: [].into() }
}

pub fn ended(verdict: Verdict) -> Job {
    let Verdict::Ended(job) = verdict else { panic!("the job has not ended: {verdict:?}") };
    *job
}

pub fn committed(verdict: Verdict) -> Version {
    match ended(verdict).state {
        JobState::Committed(version) => *version,
        state => panic!("the job did not commit: {state:?}"),
    }
}
