//! Small jobs and their outcomes.

use halocline_core::{DType, Digest, Layout, Op, Placement, Program, Schema, Stage};

use crate::{
    FinishedShard, Input, Job, JobState, LabelsRef, Outcome, Receipt, Submission, Verdict, Version,
};

/// A job that makes a new array.
pub fn creation(request_id: &str, output: &str) -> Submission {
    let schema = Schema::new(vec!["time".into()], DType::Float32, &[100], vec![10]).unwrap();
    let region = schema.region.clone();
    let op = Op::Generate { seed: 1, time_axis: 0 };
    let stage = Stage { op, input: schema.dtype, domain: region.clone(), output: region.clone() };
    Submission {
        request_id: request_id.into(),
        user: "ann".into(),
        output: output.into(),
        description: "{}".into(),
        input: Input::Fresh(Placement::default()),
        layout: Layout::choose(&schema, 64, 4),
        program: Program { stages: vec![stage], output: schema },
        labels: LabelsRef { pieces: Vec::new(), region },
        reuse: true,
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
    let copy = Stage { op: Op::Copy, ..submission.program.stages[0].clone() };
    submission.program.stages = vec![copy; 2];
    let Version { name, number, cells, is_edited, .. } = source.clone();
    submission.input = Input::Version { name, number, cells, is_edited };
    submission.labels = source.labels.clone();
    submission
}

/// A commit with one shard for each list of receipts.
pub fn commit(shards: impl IntoIterator<Item = Vec<Receipt>>) -> Outcome {
    let shard = |(index, receipts): (u32, _)| {
        (index, FinishedShard { page: Digest::of_value(&index), stored_bytes: 400, receipts })
    };
    Outcome::Commit { shards: (0..).zip(shards).map(shard).collect(), paces: Vec::new() }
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
