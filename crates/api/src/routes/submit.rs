//! Starting jobs.

use std::{collections::BTreeSet, time::Duration};

use axum::{Extension, Json, extract::State, http::HeaderMap};
use bytes::Bytes;
use halocline_catalog::{self as catalog, Overwrite, Ttl, User};
use halocline_core::{
    DType, Digest, Field, JobId, Labels, Op, Program, Protect, Result, Schema, Step, check_name,
    ensure, error, is_unnamed, limits, unnamed,
};
use halocline_engine::{Request, Reservation, Work};
use halocline_planner::Calculation;

use super::{
    jobs::Wait,
    plans::{PLAN_JSON, Prepared, check_sender, prepare},
    space::ttl_if_given,
    witness::{Pin, Task, hash_as_json, resting_on},
};
use crate::{
    Api, blocking, blocking_if_long,
    extract::{Path, Payload, Query, Verbatim},
    failure::Reply,
    history::{self, Target},
    model::{Generate, Job, Origin, Plan, Resubmit, Submit},
    present, synthetic,
};

/// Who asks for a job, and where its output goes.
pub struct Order {
    pub user: User,
    pub request_id: String,
    /// A hash of the whole request.
    pub body: Digest,
    pub output: String,
    pub reuse: bool,
    pub trust_checks_within: Option<Duration>,
    pub protect: Protect,
    pub ttl: Option<Ttl>,
    pub overwrite: Overwrite,
    pub batch: Option<String>,
    /// See [`catalog::Submission::chosen`].
    pub chosen: Vec<String>,
    /// Whether it gives the number of each version that it reads, so that no other try would find others.
    pub is_numbered: bool,
}

impl Order {
    /// Records the job that `prepared` describes, unless this request has already started one.
    pub async fn place(self, api: &Api, prepared: Result<(Origin, Work)>) -> Result<catalog::Job> {
        let body = self.body;
        let job = self.record(api, prepared).await?;
        ensure!(
            job.submission.body.is_none_or(|first| first == body),
            Conflict,
            "this request_id belongs to job {}, which is another request; give each its own id",
            job.id
        );
        Ok(job)
    }

    async fn record(self, api: &Api, prepared: Result<(Origin, Work)>) -> Result<catalog::Job> {
        let Self {
            trust_checks_within,
            user,
            request_id,
            body,
            output,
            reuse,
            protect,
            ttl,
            overwrite,
            batch,
            chosen,
            is_numbered,
        } = self;
        check_request_id(&request_id)?;
        check_name(&output)?;
        let (User { name: user, admin: is_admin }, body) = (user, Some(body));
        let (origin, work) = match prepared {
            Ok(prepared) => prepared,
            Err(error) => return api.engine.coordinator().refuse(&user, &request_id, error).await,
        };
        let target = Target { name: &output, is_in_batch: batch.is_some() };
        let description =
            history::description(api.catalog(), origin, work.sources(), target).await?;
        let is_read = |name: &String| work.sources().iter().any(|it| it.name == *name);
        let chosen = BTreeSet::from_iter(chosen.into_iter().filter(is_read)).into_iter().collect();
        let batch = batch.map(|it| super::datasets::batch_of(&user, &it));
        let pins = Vec::from_iter(work.sources().iter().filter(|_| !is_numbered).map(Pin::of));
        let request = Request {
            batch,
            chosen,
            request_id: request_id.clone(),
            body,
            user: user.clone(),
            is_admin,
            output,
            description,
            reuse,
            trust_checks_within,
            protect,
            ttl,
            overwrite,
            work,
        };
        match resting_on(api, &pins, api.engine.coordinator().record(request)).await {
            Err(error) => api.engine.coordinator().refuse(&user, &request_id, error).await,
            job => job,
        }
    }
}

/// Refuses a name that a user may not give to an array.
pub fn check_output(name: &str) -> Result<()> {
    ensure!(!is_unnamed(name), Invalid, "name {name:?} may not start with .");
    check_name(name)
}

/// A request's `trust_checks_within`.
pub fn trust_if_given(text: Option<&str>) -> Result<Option<Duration>> {
    let parse = |text| {
        catalog::parse_period(text).ok_or_else(|| {
            error!(
                Invalid,
                "trust_checks_within is a time with its unit, as in 7d or 0s; not {text:?}"
            )
        })
    };
    text.map(parse).transpose()
}

pub fn check_request_id(id: &str) -> Result<()> {
    let longest = limits::NAME_BYTES;
    ensure!((1..=longest).contains(&id.len()), Invalid, "a request_id has 1 to {longest} bytes");
    Ok(())
}

/// A new array's schema, with default chunks if none are given.
pub fn new_schema(
    dims: Vec<String>,
    dtype: DType,
    shape: &[u64],
    chunks: Option<Vec<u64>>,
) -> Result<Schema> {
    let chunks = match chunks {
        Some(chunks) => chunks,
        None => {
            // Choosing costs more with every axis, so the shape is checked first.
            Schema::new(dims.clone(), dtype, shape, shape.to_vec())?;
            halocline_formats::default_chunks(shape, dtype)
        }
    };
    Schema::new(dims, dtype, shape, chunks)
}

/// `plan` was parsed from `json`. With no `output`, the result must be small. The room
/// that its labels take is added to `room`.
async fn derived(
    api: &Api,
    user: &User,
    plan: Plan,
    json: Bytes,
    output: Option<Target<'_>>,
    room: &mut Reservation,
) -> Result<(Origin, Work)> {
    let prepared = prepare(api, &user.name, &plan, json, output).await?;
    if output.is_none() {
        prepared.check_small()?;
    }
    let Prepared { versions, steps, calculation, room: planning, .. } = prepared;
    *room = std::mem::take(room).and(planning);
    let Calculation { formulas, output, labels, .. } = calculation;
    let program = Program { stages: formulas.into_iter().map(Into::into).collect(), output };
    let origin = Origin::Derive {
        source: plan.source,
        version: versions[0].number,
        steps,
        steps_left_out: false,
    };
    Ok((origin, Work::Derive { sources: versions, program, labels }))
}

async fn generated(api: &Api, schema: Schema, field: Field, seed: u64) -> Result<(Origin, Work)> {
    let op = Op::Generate { seed, time_axis: schema.time_axis(), field };
    let own = async { Ok(synthetic_labels(schema.clone(), field).await) };
    let labels = Task::Generate { schema: schema.clone(), field }.confirm(api, own).await?;
    Ok((Origin::Generate { seed, field }, Work::Create { op, schema, labels }))
}

/// The labels of a generated array, and their hash.
pub async fn synthetic_labels(schema: Schema, field: Field) -> (Labels, Digest) {
    blocking(move || {
        let labels = synthetic::labels(&schema, field);
        let hash = Digest::of_value(&labels);
        (labels, hash)
    })
    .await
}

/// Starts a job that computes an array from others.
#[utoipa::path(post, path = "/v1/jobs", params(Wait), request_body = Submit,
    responses((status = OK, body = Job)))]
pub async fn submit(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Query(wait): Query<Wait>,
    headers: HeaderMap,
    Verbatim { value: submit, json, mut room }: Verbatim<Submit, PLAN_JSON>,
) -> Reply<Json<Job>> {
    check_sender(&headers, &submit.request_id, &submit.steps)?;
    let (body, submit) = blocking_if_long(json.len(), || (hash_as_json(&submit), submit)).await;
    let trust_checks_within = trust_if_given(submit.trust_checks_within.as_deref())?;
    let Submit {
        trust_checks_within: _,
        request_id,
        source,
        version,
        steps,
        output,
        reuse,
        protect,
        ttl,
        overwrite,
        batch,
        chosen,
    } = submit;
    let ttl = ttl_if_given(ttl)?;
    output.as_deref().map(check_output).transpose()?;
    let is_loose = |it: &Step| matches!(it, Step::Open { version: None, .. });
    let is_numbered = version.is_some() && !steps.iter().any(is_loose);
    let target = output.as_deref().map(|name| Target { name, is_in_batch: batch.is_some() });
    let prepared =
        derived(&api, &user, Plan { source, version, steps }, json, target, &mut room).await;
    let output = output.unwrap_or_else(|| unnamed(&user.name, &request_id));
    let overwrite = Overwrite::asked(overwrite);
    let order = Order {
        user,
        request_id,
        body,
        output,
        reuse,
        trust_checks_within,
        protect,
        ttl,
        overwrite,
        batch,
        chosen,
        is_numbered,
    };
    let job = order.place(&api, prepared).await?;
    drop(room);
    wait.on_new(&api, job).await
}

/// Starts a job that makes seeded, noisy sea temperatures, with land and gaps.
#[utoipa::path(post, path = "/v1/generate", params(Wait), request_body = Generate,
    responses((status = OK, body = Job)))]
pub async fn generate(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Query(wait): Query<Wait>,
    Payload(generate, room): Payload<Generate>,
) -> Reply<Json<Job>> {
    let body = hash_as_json(&generate);
    let Generate { request_id, output, dims, shape, chunks, dtype, seed, field, ttl, overwrite } =
        generate;
    let ttl = ttl_if_given(ttl)?;
    check_output(&output)?;
    let dtype = dtype.unwrap_or(DType::Float32);
    ensure!(dtype == DType::Float32, Invalid, "generate makes only float32, not {dtype}");
    let prepared = generated(&api, new_schema(dims, dtype, &shape, chunks)?, field, seed).await;
    let overwrite = Overwrite::asked(overwrite);
    let order = Order {
        user,
        request_id,
        body,
        output,
        reuse: true,
        trust_checks_within: None,
        protect: Protect::Auto,
        ttl,
        overwrite,
        batch: None,
        chosen: Vec::new(),
        is_numbered: false,
    };
    let job = order.place(&api, prepared).await?;
    drop(room);
    wait.on_new(&api, job).await
}

/// Runs a job's request again, on the same source versions, as a new job that reuses finished work.
#[utoipa::path(post, path = "/v1/jobs/{id}/resubmit", params(("id" = u64, Path), Wait),
    request_body = Resubmit, responses((status = OK, body = Job)))]
pub async fn resubmit(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(id): Path<u64>,
    Query(wait): Query<Wait>,
    Payload(Resubmit { request_id, reuse }, _): Payload<Resubmit>,
) -> Reply<Json<Job>> {
    let earlier = api.catalog().job(JobId(id)).await?;
    earlier.check_user(&user)?;
    let first = earlier.submission.clone();
    let mut room = api.room.own.for_parsing(&user.name, first.description.as_bytes()).await;
    let text = first.description.clone();
    let origin = blocking_if_long(text.len(), move || present::origin(&text)).await?;
    let prepared = match origin {
        // Its description says how the version was first made, perhaps from other cells.
        _ if first.revival.is_some() => Err(error!(
            Invalid,
            "job {id} is part of a restore; run `halocline restore-backup` again"
        )),
        _ if first.batch.is_some() => {
            Err(error!(Invalid, "job {id} is part of the write of a dataset; write that again"))
        }
        Origin::Derive { steps_left_out: true, .. } => {
            Err(error!(Gone, "the steps of job {id} were too large to keep; submit its plan again"))
        }
        Origin::Derive { source, version, steps, .. } => {
            let plan = Plan { source, version: Some(version), steps };
            let target = Target { name: &first.output, is_in_batch: false };
            derived(&api, &user, plan, first.description.into(), Some(target), &mut room).await
        }
        Origin::Generate { seed, field } => {
            generated(&api, first.program.output, field, seed).await
        }
        Origin::Import { .. } => Err(error!(
            Invalid,
            "job {id} is an import; start it again, and it will reuse what it finished"
        )),
        Origin::Upload | Origin::Edit { .. } => {
            Err(error!(Invalid, "job {id} is an upload; import or put it again"))
        }
    };
    let body = Digest::of_value(&(id, reuse));
    let (output, ttl, overwrite) = (first.output, first.ttl, Overwrite::repeating(&earlier));
    let (trust_checks_within, protect) = (first.trust_checks_within, first.protect);
    let order = Order {
        user,
        request_id,
        body,
        output,
        reuse,
        trust_checks_within,
        protect,
        ttl,
        overwrite,
        batch: None,
        chosen: Vec::new(),
        is_numbered: true,
    };
    let job = order.place(&api, prepared).await?;
    drop(room);
    wait.on_new(&api, job).await
}
