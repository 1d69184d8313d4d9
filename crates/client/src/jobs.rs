//! Calls about jobs. Those that take a `wait` answer when the job ends, or after that long.

use std::time::Duration;

use halocline_core::{Error, Protect, Result, Schema, Step, error};

use super::{Call, Client, request_id};
use crate::model::{ArrayInfo, Generate, Job, JobState, Plan, Planned, Resubmit, Submit};

/// The length of one wait, when nobody watches the progress.
pub(super) const WAIT: Duration = Duration::from_secs(20);

impl Client {
    /// Runs steps on a version, and returns the job once it has ended.
    pub async fn compute(&self, source: &ArrayInfo, steps: Vec<Step>, output: &str) -> Result<Job> {
        self.run(&Self::request(source, steps, output)).await
    }

    /// The request that [`Client::compute`] sends.
    pub fn request(source: &ArrayInfo, steps: Vec<Step>, output: &str) -> Submit {
        Submit {
            request_id: request_id(),
            source: source.name.clone(),
            version: Some(source.version),
            steps,
            output: Some(output.into()),
            reuse: true,
            trust_checks_within: None,
            protect: Protect::Auto,
            ttl: None,
            overwrite: false,
            batch: None,
            chosen: Vec::new(),
        }
    }

    /// A request for [`Client::generate`].
    pub fn generation(output: &str, schema: &Schema, seed: u64) -> Generate {
        Generate {
            request_id: request_id(),
            output: output.into(),
            dims: schema.dims.clone(),
            shape: schema.region.shape(),
            chunks: Some(schema.chunks.clone()),
            dtype: Some(schema.dtype),
            seed,
            field: Default::default(),
            ttl: None,
            overwrite: false,
        }
    }

    /// What a plan would make, and in which stages. Nothing runs.
    pub async fn explain(&self, plan: &Plan) -> Result<Planned> {
        self.json(Call::post(&["plan"]).json(plan)).await
    }

    /// Starts a job, and returns it once it has ended.
    pub async fn run(&self, request: &Submit) -> Result<Job> {
        self.wait(self.submit(request, WAIT).await?).await
    }

    /// Starts a job that computes one array from another.
    pub async fn submit(&self, request: &Submit, wait: Duration) -> Result<Job> {
        self.json(waiting(Call::post(&["jobs"]).json(request), wait)).await
    }

    /// Starts a job that makes synthetic sea temperatures.
    pub async fn generate(&self, request: &Generate, wait: Duration) -> Result<Job> {
        self.json(waiting(Call::post(&["generate"]).json(request), wait)).await
    }

    /// Starts a job's request again, on the same source version.
    pub async fn resubmit(&self, id: u64, wait: Duration) -> Result<Job> {
        self.run_again(id, true, wait).await
    }

    /// As [`Client::resubmit`], but it may be told not to `reuse` earlier work.
    pub async fn run_again(&self, id: u64, reuse: bool, wait: Duration) -> Result<Job> {
        let call = Call::post(&["jobs", &id.to_string(), "resubmit"]);
        self.json(waiting(call.json(&Resubmit { request_id: request_id(), reuse }), wait)).await
    }

    /// A job's record.
    pub async fn job(&self, id: u64, wait: Duration) -> Result<Job> {
        self.json(waiting(Call::get(&["jobs", &id.to_string()]), wait)).await
    }

    /// The newest jobs, newest first.
    pub async fn jobs(&self, limit: usize) -> Result<Vec<Job>> {
        self.json(Call::get(&["jobs"]).query("limit", limit)).await
    }

    /// Stops a job. One that has ended is returned unchanged.
    pub async fn cancel(&self, id: u64) -> Result<Job> {
        self.json(Call::post(&["jobs", &id.to_string(), "cancel"])).await
    }

    /// Returns the job once it has ended.
    pub async fn wait(&self, job: Job) -> Result<Job> {
        self.watch(job, WAIT, |_| {}).await
    }

    /// Returns the job once it has ended, and shows it at this interval until then.
    pub async fn watch(&self, mut job: Job, every: Duration, show: impl Fn(&Job)) -> Result<Job> {
        while job.state == JobState::Running {
            show(&job);
            let id = job.id;
            job = self.job(id, every).await.map_err(|cause| {
                cause.reworded(|it| {
                    format!("{it}. Job {id} may still commit; see `halocline job {id}`")
                })
            })?;
        }
        Ok(job)
    }
}

pub(super) fn waiting(call: Call, wait: Duration) -> Call {
    call.query("wait", wait.as_secs_f64())
}

/// The version that a job committed, or why there is none.
pub fn committed(job: &Job) -> Result<&ArrayInfo> {
    let id = job.id;
    match (&job.result, &job.error, job.state) {
        (Some(array), _, JobState::Committed) => Ok(array),
        (_, Some(failure), JobState::Failed) => {
            Err(Error::new(failure.kind, format!("job {id} failed: {}", failure.message)))
        }
        (_, _, JobState::Cancelled) => Err(error!(Conflict, "job {id} was cancelled")),
        _ => Err(error!(Unavailable, "job {id} has not committed yet")),
    }
}
