//! Recording a job.

use std::time::Duration;

use halocline_catalog::{Input, Job, LabelsRef, Overwrite, Source, Submission, Ttl, Version};
use halocline_core::{
    Digest, Error, ErrorKind, Labels, Op, Program, Protect, Result, Schema, Stage, check_name,
};

use super::{Edit, arrays::shards_read, lists, protection};
use crate::coordinator::Coordinator;

/// A job, as a user asks for it.
#[derive(Clone, Debug)]
pub struct Request {
    /// Makes a retry harmless.
    pub request_id: String,
    /// A hash of the request as its user sent it.
    pub body: Option<Digest>,
    /// Who asks.
    pub user: String,
    /// Whether they ask as an administrator.
    pub is_admin: bool,
    /// The name to commit to.
    pub output: String,
    /// The request as JSON.
    pub description: String,
    /// Whether earlier work may be used.
    pub reuse: bool,
    /// See [`Submission::trust_checks_within`].
    pub trust_checks_within: Option<Duration>,
    /// The protection that the output is to have.
    pub protect: Protect,
    /// How long the output is to stay, unless that is left to the policy.
    pub ttl: Option<Ttl>,
    /// The archives that it may replace.
    pub overwrite: Overwrite,
    /// See [`Submission::batch`].
    pub batch: Option<Digest>,
    /// See [`Submission::chosen`].
    pub chosen: Vec<String>,
    /// What to make.
    pub work: Work,
}

/// What a job makes.
#[derive(Clone, Debug)]
pub enum Work {
    /// An array computed from others.
    Derive {
        /// What it reads.
        sources: Vec<Version>,
        /// Planned from their schemas.
        program: Program,
        /// The output's labels, unless they are those of the source whose grid it has.
        labels: Option<Labels>,
    },
    /// A new array.
    Create {
        /// [`Op::Upload`], [`Op::Import`] or [`Op::Generate`].
        op: Op,
        /// What it is.
        schema: Schema,
        /// Its coordinates and attributes.
        labels: Labels,
    },
    /// The next version of an array, which shares the cells that it does not change.
    Edit(Box<Edit>),
}

impl Work {
    /// The versions that it reads.
    pub fn sources(&self) -> &[Version] {
        match self {
            Self::Derive { sources, .. } => sources,
            Self::Create { .. } => &[],
            Self::Edit(edit) => std::slice::from_ref(&edit.base),
        }
    }
}

impl Coordinator {
    /// Records a job, and starts to coordinate it. A repeated request gets the first outcome.
    pub async fn submit(&self, request: Request) -> Result<Job> {
        let (user, request_id) = (request.user.clone(), request.request_id.clone());
        match self.record(request).await {
            Err(error) => self.refuse(&user, &request_id, error).await,
            job => job,
        }
    }

    /// Makes a lasting error a request's outcome, unless another try at it has got through.
    /// One that is still on its way will then be refused too.
    pub async fn refuse(&self, user: &str, request_id: &str, error: Error) -> Result<Job> {
        match error.kind {
            ErrorKind::Unavailable | ErrorKind::Full => Err(error),
            _ => self.local.catalog.refuse(user, request_id, error).await,
        }
    }

    /// [Submits](Self::submit) a job, and leaves it to the caller to [`refuse`](Self::refuse) it.
    pub async fn record(&self, request: Request) -> Result<Job> {
        let Request {
            request_id,
            body,
            user,
            is_admin,
            output,
            description,
            reuse,
            ttl,
            overwrite,
            batch,
            chosen,
            trust_checks_within,
            protect,
            work,
        } = request;
        check_name(&output)?;
        let (input, program, layout, labels) = match work {
            Work::Derive { sources, program, labels } => {
                let last = program.stages.last().and_then(Stage::formula);
                let last = last.expect("a derived array has a formula");
                let home = &sources[last.grid];
                let labels = match labels {
                    Some(it) => {
                        self.store_labels(&user, &it, &program.output, &home.labels.pieces).await?
                    }
                    None => home.labels.clone(),
                };
                let layout = last.layout.as_deref().unwrap_or(&home.layout).clone();
                let sources = sources.into_iter().map(Source::from).collect();
                (Input::Versions(sources), program, layout, labels)
            }
            Work::Create { op, schema, labels } => {
                let program = Program::create(op, schema.clone());
                let (layout, placement) =
                    self.lay_out(None, (&user, &output), &program, None, reuse).await?;
                let labels = self.store_labels(&user, &labels, &schema, &[]).await?;
                (Input::Fresh(placement), program, layout, labels)
            }
            Work::Edit(edit) => self.plan_edit(&user, *edit, reuse).await?,
        };
        let mut submission = Submission {
            request_id,
            user,
            is_admin,
            output,
            description,
            input,
            program,
            layout,
            labels,
            reuse,
            ttl,
            overwrite: Some(overwrite),
            replacing: None,
            revival: None,
            precedent_key: None,
            batch,
            chosen,
            trust_checks_within,
            protect,
            body,
            lists: Vec::new(),
        };
        protection::check(&self.local, &submission)?;
        if let Input::Versions(_) = submission.input {
            let lineage = submission.lineage(submission.program.stages.len() as u32 - 1);
            submission.precedent_key = Some(Digest::of_value(&(lineage, &submission.layout)));
        }
        let first = submission.input.sources().first();
        let first = first.map(|source| (source.cells, shards_read(&submission, 0)));
        let submission = lists::put_away(&self.local, submission).await?;
        let (job, located) = match first {
            Some((cells, shards)) => {
                self.local.catalog.submit_and_locate(submission.clone(), cells, shards).await?
            }
            _ => (self.local.catalog.submit(submission.clone()).await?, None),
        };
        self.local.platform.host.reached("job.submitted");
        self.take_up(job.clone(), located.filter(|_| job.submission == submission));
        Ok(job)
    }

    /// Puts an array's labels in the catalog, which already has the `known` pieces.
    pub(super) async fn store_labels(
        &self,
        user: &str,
        labels: &Labels,
        schema: &Schema,
        known: &[Digest],
    ) -> Result<LabelsRef> {
        let pieces = self.local.catalog.put_labels(user, labels.pieces(schema)?, known).await?;
        Ok(LabelsRef { pieces, region: schema.region.clone() })
    }
}
