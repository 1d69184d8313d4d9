//! Opening a plan's sources, and planning it.

use std::{cell::Cell, ops::ControlFlow, time::Instant};

use axum::{
    Extension, Json,
    extract::State,
    http::{HeaderMap, header},
};
use bytes::Bytes;
use futures::future::try_join_all;
use halocline_catalog::{User, Version};
use halocline_core::{
    Digest, ErrorKind, Labels, Layout, Links, Region, Result, Step, drop_ranges, ensure, error,
    limits,
};
use halocline_engine::Reservation;
use halocline_planner::{Calculation, Setting, Source, coord_hash};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use utoipa::IntoParams;

use super::witness::{Pin, Task, hash_as_json, resting_on};
use crate::{
    Api, blocking, blocking_if_long,
    body::SMALL_BYTES,
    extract::{Query, Verbatim},
    failure::Reply,
    model::{Plan, Planned},
    present,
    room::{Seat, Workspace},
};

/// Room for the arrays that may come with a plan, in base64. A witness is sent it in one message.
pub const PLAN_JSON: u64 = limits::VALUES_BYTES as u64 / 32 * 45;
/// So few steps take less time to plan than to hand to another thread, if they are short
/// and use no labels.
const FEW_STEPS: usize = 4;

/// The sources whose guards the output keeps, and the links if they have been timed.
type Terms = (Vec<String>, Option<Links>);

/// A plan, and all that was found out about it.
pub struct Prepared {
    /// The arrays that it reads, starting with its source.
    pub versions: Vec<Version>,
    /// Its steps, with a version in each `open`.
    pub steps: Vec<Step>,
    pub calculation: Calculation,
    /// The room for its labels. Keep it for as long as the calculation.
    pub room: Reservation,
    sources: Vec<Source>,
}

/// Whether a request looks just as those of 0.1.0's Python client, or of the Rust client before 0.3.0.
fn may_be_outdated(headers: &HeaderMap, request_id: &str) -> bool {
    let is_drawn = request_id.len() == 32 && request_id.bytes().all(|it| it.is_ascii_hexdigit());
    let is_python = is_drawn && !headers.contains_key(header::CONTENT_TYPE);
    let is_rust = headers.get(header::ACCEPT).is_some_and(|kinds| kinds == "*/*");
    !headers.contains_key(header::USER_AGENT) && (is_python || is_rust)
}

/// Refuses a job that totals a product or a power, if a client before 0.3.0 may have sent it.
///
/// Those build `weighted`, `var`, `std` and `integrate` from such steps in ways that can wrap, lose
/// precision or skip decoding.
pub fn check_sender(headers: &HeaderMap, request_id: &str, steps: &[Step]) -> Result<()> {
    let is_product = |step: &Step| matches!(step, Step::Multiply(_) | Step::Power(_));
    let is_total = |step: &Step| {
        matches!(step, Step::Sum(_) | Step::Mean(_) | Step::Cumsum { .. } | Step::Rolling(_))
    };
    ensure!(
        !may_be_outdated(headers, request_id)
            || !steps.iter().skip_while(|step| !is_product(step)).any(is_total),
        Invalid,
        "Halocline's clients before 0.3.0 can get weighted means, variances and integrals wrong; \
         upgrade the package, or if this is another program, send a User-Agent header"
    );
    Ok(())
}

/// Each name and version that a plan asks for, once.
fn asked(plan: &Plan) -> Result<Vec<(&str, Option<u64>)>> {
    halocline_planner::check_size(&plan.steps, 1)?;
    let mut asked = vec![(&*plan.source, plan.version)];
    for step in &plan.steps {
        if let Step::Open { source, version } = step
            && !asked.contains(&(source, *version))
        {
            asked.push((source, *version));
        }
    }
    halocline_planner::check_size(&plan.steps, asked.len()).map(|()| asked)
}

/// Plans a job, and has a witness confirm it. `plan` was parsed from `json`.
///
/// It uses versions that this node has seen before if it can, which saves two round trips. One of
/// them may have gone, which submitting the job finds out.
pub async fn prepare(
    api: &Api,
    user: &str,
    plan: &Plan,
    json: Bytes,
    output: Option<crate::history::Target<'_>>,
) -> Result<Prepared> {
    let _turn = api.room.unconfirmed.take(user).await;
    let confirmed_for = async |opened: &[Version], links| {
        let pins = opened.iter().map(Pin::of).collect();
        let mut replaced = Vec::from_iter(opened.iter().map(|it| it.name.clone()));
        replaced.retain(|name| output.is_some_and(|it| it.succeeds(name)));
        // What its own name recorded comes last, and so prevails.
        replaced.sort_by_key(|name| output.is_some_and(|it| it.name == name));
        let (length, json) = (json.len(), json.clone());
        let task = Task::Plan {
            user: user.into(),
            json,
            replaced: replaced.clone(),
            pins,
            links,
            detail: None,
        };
        task.confirm(
            api,
            prepare_on(
                api,
                &api.room.own,
                user,
                (plan, length),
                (replaced, links),
                opened.to_vec(),
                false,
            ),
        )
        .await
    };
    let confirmed = async |opened: Vec<Version>| {
        let usual = confirmed_for(&opened, None).await?;
        let Some(timed) = usual.links_to_use(api).await else { return Ok(usual) };
        // A rerun after an append keeps its layout, or it could share nothing with its last output.
        let earlier = match output {
            Some(output) => api.catalog().open(output.name, None).await.ok(),
            None => None,
        };
        let earlier = earlier.filter(|it| usual.extends(it));
        if earlier.as_ref().is_some_and(|it| it.layout == *usual.layout()) {
            return Ok(usual);
        }
        drop(usual);
        if let Some(earlier) = earlier {
            for links in [timed].into_iter().chain(Links::ALL) {
                let other = confirmed_for(&opened, Some(links)).await?;
                if earlier.layout == *other.layout() {
                    return Ok(other);
                }
            }
        }
        confirmed_for(&opened, Some(timed)).await
    };
    let recall = |&(name, number): &(&str, Option<u64>)| api.catalog().recall(name, number?);
    if let Some(recalled) = asked(plan)?.iter().map(recall).collect() {
        match confirmed(recalled).await {
            // A plan that is refused is made afresh, since the real cause may be that a version has gone.
            Err(cause) if cause.kind != ErrorKind::Unavailable => {}
            outcome => return outcome,
        }
    }
    let opened = open(api, plan).await?;
    let pins = Vec::from_iter(opened.iter().map(Pin::of));
    resting_on(api, &pins, confirmed(opened)).await
}

/// A version for each that is [`asked`] for. Those with no number were all current at one moment.
async fn open(api: &Api, plan: &Plan) -> Result<Vec<Version>> {
    let asked = asked(plan)?;
    // One write can change several names, so their numbers are found together.
    let loose = Vec::from_iter(asked.iter().filter(|it| it.1.is_none()).map(|it| it.0.to_owned()));
    let mut pins = Vec::new();
    if loose.len() > 1 {
        let numbers = api.catalog().current_numbers(loose.clone()).await?;
        pins.extend(loose.into_iter().zip(numbers).map(|(name, number)| Pin { name, number }));
    }
    let found = |name| pins.iter().find(|pin| pin.name == name).map(|pin| pin.number);
    let opening =
        asked.iter().map(|&(name, number)| api.catalog().open(name, number.or(found(name))));
    resting_on(api, &pins, try_join_all(opening)).await
}

/// Does a [`Task::Plan`] as a witness.
pub async fn repeat(
    api: &Api,
    user: &str,
    json: Bytes,
    terms: Terms,
    pins: &[Pin],
    detail: Option<Detail>,
) -> Result<Digest> {
    /// The fields that a [`Plan`], a submission and a job's description all have.
    #[derive(Deserialize)]
    struct Shared {
        source: String,
        version: Option<u64>,
        steps: Vec<Step>,
    }
    let length = json.len();
    let parse = move || serde_json::from_slice(&json);
    let Shared { source, version, steps } =
        blocking_if_long(length, parse).await.map_err(|cause| error!(Invalid, "{cause}"))?;
    let plan = Plan { source, version, steps };
    let opened = try_join_all(pins.iter().map(|pin| pin.open(api))).await?;
    let with_labels = detail.is_some_and(|detail| detail.labels);
    let (prepared, hash) =
        prepare_on(api, &api.room.witness, user, (&plan, length), terms, opened, with_labels)
            .await?;
    match detail {
        None => Ok(hash),
        Some(detail) => Ok(answer(prepared, detail).await?.1),
    }
}

/// `opened` has a version for each that is [`asked`] for. The hash covers all that a job takes
/// from the result.
async fn prepare_on(
    api: &Api,
    workspace: &Workspace,
    user: &str,
    (plan, json_bytes): (&Plan, usize),
    (replaced, links): Terms,
    opened: Vec<Version>,
    with_labels: bool,
) -> Result<(Prepared, Digest)> {
    let (asked, mut steps) = (asked(plan)?, plan.steps.clone());
    for step in &mut steps {
        if let Step::Open { source, version } = step {
            let place = asked.iter().position(|own| *own == (source, *version));
            *version = place.map(|place| opened[place].number);
        }
    }
    let mut versions: Vec<Version> = Vec::new();
    for version in opened {
        halocline_core::dataset::check_has_cells(&version.name, &version.schema.dims)?;
        if !versions.iter().any(|own| (&own.name, own.number) == (&version.name, version.number)) {
            versions.push(version);
        }
    }
    let with_labels = with_labels
        || halocline_planner::needs_labels(&steps)
        || halocline_planner::may_drop_units(&steps);
    let is_quick = !with_labels && steps.len() <= FEW_STEPS && json_bytes as u64 <= SMALL_BYTES;
    let striped = (0..versions.len()).filter(|&it| versions[it].striped_bytes > 0).collect();
    let setting = Setting { copies: api.catalog().copies(), links, striped };
    let mut may_be_brief = true;
    loop {
        let labelled = if with_labels { &versions[..] } else { &[] };
        let Seat { room, turns, limit } =
            workspace.for_planning(&api.engine, user, labelled, may_be_brief).await?;
        let sources =
            try_join_all(versions.iter().map(|own| source(api, own, with_labels))).await?;
        let (replaced, setting) = (replaced.clone(), setting.clone());
        let (caller, _waiting) = oneshot::channel::<()>();
        let plan = move || {
            let (_turns, start, is_late) = (turns, Instant::now(), Cell::new(false));
            let is_wanted = || {
                is_late.set(start.elapsed() > limit);
                !is_late.get() && !caller.is_closed()
            };
            let calculation = match halocline_planner::plan_while(
                &sources, &steps, &setting, &replaced, &is_wanted,
            ) {
                Err(_) if is_late.get() => return Ok(ControlFlow::Continue((versions, steps))),
                made => made?,
            };
            let Calculation { formulas, output, labels, .. } = &calculation;
            let hash = Digest::of_value(&(hash_as_json(&steps), formulas, output, labels));
            Result::<_>::Ok(ControlFlow::Break((
                Prepared { versions, steps, calculation, room, sources },
                hash,
            )))
        };
        match if is_quick { plan() } else { blocking(plan).await }? {
            ControlFlow::Break(prepared) => return Ok(prepared),
            ControlFlow::Continue(unused) => ((versions, steps), may_be_brief) = (unused, false),
        }
    }
}

async fn source(api: &Api, version: &Version, with_labels: bool) -> Result<Source> {
    let Version { name, number, schema, layout, labels, .. } = version;
    let stored = if with_labels { Some(api.catalog().labels(labels).await?) } else { None };
    Ok(Source {
        name: name.clone(),
        version: *number,
        schema: schema.clone(),
        layout: layout.clone(),
        labels: stored.map(|stored| (stored, labels.region.clone())),
    })
}

impl Prepared {
    /// The cluster's links, if they could change this plan.
    async fn links_to_use(&self, api: &Api) -> Option<Links> {
        let bytes = Some(self.calculation.output.bytes().max(self.versions[0].stored_bytes));
        api.engine.coordinator().links(bytes.filter(|_| self.calculation.depends_on_links)?).await
    }

    fn layout(&self) -> &Layout {
        let own = self.calculation.formulas.last().and_then(|it| it.layout.as_deref());
        own.unwrap_or(&self.versions[self.calculation.grid()].layout)
    }

    /// Whether its output is a longer version of an array.
    fn extends(&self, earlier: &Version) -> bool {
        let (new, old) = (&self.calculation.output, &earlier.schema);
        new.dims == old.dims && new.region != old.region && new.region.contains(&old.region)
    }

    /// Refuses a result that is too large to go without a name.
    pub fn check_small(&self) -> Result<()> {
        let (bytes, most) = (self.calculation.output.bytes(), limits::UNNAMED_BYTES);
        ensure!(
            bytes <= most,
            Invalid,
            "the result has {} MiB, past the limit of {} MiB for one with no name; give it a name",
            bytes.div_ceil(1 << 20),
            most >> 20
        );
        Ok(())
    }

    /// The output's labels, but for its own line of history.
    fn labels(&self) -> Result<Labels> {
        let Calculation { output, labels, .. } = &self.calculation;
        let grid = self.calculation.grid();
        let mut labels = match (labels, &self.sources[grid].labels) {
            (Some(labels), _) => labels.clone(),
            (None, Some((stored, _))) => {
                let part = Version { schema: output.clone(), ..self.versions[grid].clone() };
                present::labels(&part, stored)?
            }
            (None, None) => unreachable!("labels were asked for"),
        };
        drop_ranges(&mut labels.attrs);
        Ok(labels)
    }

    fn answer(&self, detail: &Detail) -> Result<Planned> {
        let shown = if detail.dates { super::arrays::with_dates } else { Into::into };
        let calculation = &self.calculation;
        let source = &self.versions[calculation.grid()].schema;
        let is_moved = calculation.formulas.last().is_some_and(|it| it.layout.is_some());
        let cells = if is_moved { &source.region } else { &calculation.output.region };
        let cells = cells.minus(&source.region.start());
        let source_box = (&Region::from_iter(source.squeeze(&cells.0))).into();
        let stages = calculation.explain(&self.sources, &self.steps);
        let labels = detail.labels.then(|| self.labels()).transpose()?;
        let hashes = labels.as_ref().filter(|_| detail.hashes).map(|labels| {
            labels.coords.iter().map(|coord| (coord.name.clone(), coord_hash(coord))).collect()
        });
        Ok(Planned {
            schema: (&calculation.output).into(),
            source_box,
            stages: stages.into_iter().map(present::stage).collect(),
            labels: labels.map(shown),
            hashes,
        })
    }
}

/// The answer to `POST /v1/plan` with its room, and its hash.
async fn answer(prepared: Prepared, detail: Detail) -> Result<((Planned, Reservation), Digest)> {
    blocking(move || {
        let planned = prepared.answer(&detail)?;
        let hash = hash_as_json(&planned);
        Ok(((planned, prepared.room), hash))
    })
    .await
}

#[derive(Clone, Copy, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Detail {
    /// Whether to give the output's coordinates and attributes.
    #[serde(default)]
    labels: bool,
    /// Whether those come with the dates that each time coordinate stands for.
    #[serde(default)]
    dates: bool,
    /// Whether they come with the hash of each coordinate.
    #[serde(default)]
    hashes: bool,
}

/// The array that some steps would make, and the stages that would make it. Nothing runs.
#[utoipa::path(post, path = "/v1/plan", params(Detail), request_body = Plan,
    responses((status = OK, body = Planned)))]
pub async fn plan(
    State(api): State<Api>,
    Extension(User { name: user, .. }): Extension<User>,
    Query(detail): Query<Detail>,
    Verbatim { value: plan, json, room: _room }: Verbatim<Plan, PLAN_JSON>,
) -> Reply<Json<Planned>> {
    let labels = detail.labels;
    ensure!(labels || !detail.dates, Invalid, "dates are a part of labels; add labels=true");
    ensure!(labels || !detail.hashes, Invalid, "hashes are made from labels; add labels=true");
    let opened = open(&api, &plan).await?;
    let _turn = api.room.unconfirmed.take(&user).await;
    let length = json.len();
    // A client may put these labels into its next plan, or into an upload.
    let task = Task::Plan {
        user: user.clone(),
        json,
        replaced: Vec::new(),
        pins: opened.iter().map(Pin::of).collect(),
        links: None,
        detail: Some(detail),
    };
    let own = async {
        let (prepared, _) = prepare_on(
            &api,
            &api.room.own,
            &user,
            (&plan, length),
            (Vec::new(), None),
            opened,
            labels,
        )
        .await?;
        answer(prepared, detail).await
    };
    let (planned, _room) = task.confirm(&api, own).await?;
    Ok(Json(planned))
}
