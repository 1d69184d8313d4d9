//! Having another node repeat the arithmetic that one node does for a request.
//!
//! Parsing a number, casting a constant, and finding a spacing or a nearest label all happen before
//! there is a job, and every replica then relies on the result. So a witness does the same
//! [`Task`], and the engine compares the hashes of the two results.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use halocline_core::{Digest, ErrorKind, Field, Links, Result, Schema, ensure, panics};
use halocline_outside::Checker;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::{
    dates,
    edit::Addition,
    plans::{self, Detail},
    submit, uploads,
};
use crate::Api;

/// Another release may plan the same steps differently and still be right, so it is no witness.
const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// How long a witness may take before another is asked too, and how much longer for each KiB.
const TIMEOUT: Duration = Duration::from_millis(50);
const TIMEOUT_PER_KIB: Duration = Duration::from_micros(100);
/// The tasks that a node does for others at once, besides plans, which have turns of their own.
const TASKS_AT_ONCE: usize = 16;

/// One version of an array, so that a commit meanwhile cannot make two nodes differ.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pin {
    pub name: String,
    pub number: u64,
}

/// Work whose result depends on nothing but these fields and the versions that they pin.
#[derive(Serialize, Deserialize)]
pub enum Task {
    /// Plans the steps in this JSON. With `detail`, the result is the answer to `POST /v1/plan`.
    Plan {
        user: String,
        json: Bytes,
        /// The sources whose guards the output keeps.
        replaced: Vec<String>,
        pins: Vec<Pin>,
        links: Option<Links>,
        detail: Option<Detail>,
    },
    /// Makes the labels of a generated array.
    Generate { schema: Schema, field: Field },
    /// Parses an upload's attributes from their JSON.
    Attributes(Vec<String>),
    /// Fits new cells' labels to those of an array.
    Edit { base: Pin, addition: Box<Addition> },
    /// Works out the dates of a version's times.
    Dates(Pin),
}

/// What a witness is sent.
#[derive(Serialize, Deserialize)]
enum Question {
    Task(Task),
    /// A check of an import's files, which only the gateway understands.
    Files(Bytes),
}

impl Question {
    fn encode(self) -> Result<Bytes> {
        Ok(postcard::to_extend(&self, postcard::to_stdvec(RELEASE)?)?.into())
    }
}

impl Task {
    /// Gives the value that `own` works out, once another node has found the hash that comes with it.
    pub async fn confirm<T>(
        self,
        api: &Api,
        own: impl Future<Output = Result<(T, Digest)>>,
    ) -> Result<T> {
        let what = match self {
            Self::Plan { .. } => "a plan",
            Self::Generate { .. } | Self::Attributes(_) | Self::Edit { .. } => "an array's labels",
            Self::Dates(_) => "an array's dates",
        };
        let question = Question::Task(self).encode()?;
        let timeout = TIMEOUT + TIMEOUT_PER_KIB * (question.len() >> 10) as u32;
        api.engine.witnesses().confirm(what, question, timeout, own).await
    }

    async fn repeat(self, api: &Api) -> Result<Digest> {
        match self {
            Self::Plan { user, json, replaced, pins, links, detail } => {
                plans::repeat(api, &user, json, (replaced, links), &pins, detail).await
            }
            Self::Generate { schema, field } => Ok(submit::synthetic_labels(schema, field).await.1),
            Self::Attributes(texts) => uploads::repeat(&texts),
            Self::Edit { base, addition } => Ok(addition.fit(api, base.open(api).await?).await?.1),
            Self::Dates(pin) => dates::hash(api, pin.open(api).await?).await,
        }
    }
}

impl Pin {
    pub fn of(version: &halocline_catalog::Version) -> Self {
        Self { name: version.name.clone(), number: version.number }
    }

    pub async fn open(&self, api: &Api) -> Result<halocline_catalog::Version> {
        match api.catalog().recall(&self.name, self.number) {
            Some(version) => Ok(version),
            None => api.catalog().open(&self.name, Some(self.number)).await,
        }
    }
}

/// Does work on versions that have just been opened. If one is pruned meanwhile, the error is a passing
/// one: the request's next try opens the current version, or is refused if it names the pruned one.
pub async fn resting_on<T>(
    api: &Api,
    pins: &[Pin],
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let outcome = work.await;
    if outcome.as_ref().is_err_and(|cause| cause.kind == halocline_core::ErrorKind::Gone) {
        for Pin { name, number } in pins {
            ensure!(
                api.catalog().open(name, Some(*number)).await.is_ok(),
                Unavailable,
                "{name}@{number} was dropped just as the job was planned; try again"
            );
        }
    }
    outcome
}

/// The hash of a value that only JSON can hold.
pub fn hash_as_json(value: &impl Serialize) -> Digest {
    Digest::of(&serde_json::to_vec(value).expect("plain data always serialises"))
}

/// Makes this node a witness for the others, and lets its gateway ask them.
pub fn serve(api: Api) {
    let (witnesses, turns) =
        (api.engine.witnesses().clone(), Arc::new(Semaphore::new(TASKS_AT_ONCE)));
    let wrap = |check| Question::Files(check).encode();
    api.gateway.check_with(Checker { witnesses: witnesses.clone(), wrap });
    witnesses.answer_with(move |question| {
        let (api, turns) = (api.clone(), turns.clone());
        async move { answer(&api, &turns, &question).await }.boxed()
    });
}

async fn answer(api: &Api, turns: &Semaphore, question: &[u8]) -> Result<Digest> {
    let (release, question): (&str, _) = postcard::take_from_bytes(question)?;
    let addr = &api.catalog().me().addr;
    ensure!(
        release == RELEASE,
        Unavailable,
        "node {addr} runs {RELEASE}, and cannot check {release}"
    );
    let task = match postcard::from_bytes(question)? {
        Question::Task(task) => task,
        // Slow storage must not hold up plans, so these wait only for the gateway's own threads.
        Question::Files(check) => return api.gateway.repeat(&check).await,
    };
    let planner = if let Task::Plan { user, .. } = &task { Some(&user[..]) } else { None };
    let _room = api.room.witness.for_parsing(planner.unwrap_or_default(), question).await;
    let _turn = if planner.is_some() { None } else { Some(turns.acquire().await) };
    match panics::contain(task.repeat(api)).await.flatten() {
        // To refuse what the other node accepted is a result too, and counts as a vote.
        Err(refusal) if matches!(refusal.kind, ErrorKind::Invalid | ErrorKind::Internal) => {
            Ok(Digest::of(refusal.message.as_bytes()))
        }
        outcome => outcome,
    }
}
