//! A node's way to its locations: the threads that read and write there, and the engine's view.

use std::{
    panic::resume_unwind,
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use halocline_core::{Digest, Result, panics};
use halocline_engine::{Chore, Intake, Outside};
use halocline_formats::{Question, files::Files};
use halocline_protocol::model::Backup;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

use crate::{
    Checker, Locations,
    check::Underway,
    export::{self, Exported, Part},
    mark::Mark,
    places::Places,
    running::Running,
};

/// How far these threads yield: to the computing threads too, since they take no turns.
const NICENESS: i32 = 10;
/// Even one core needs this many requests in flight to hide a bucket's delay. Each costs memory.
const BUCKET_THREADS: usize = 16;

/// One node's locations, and the work that it does there.
#[derive(Clone)]
pub struct Gateway {
    pub(crate) places: Arc<Places>,
    pub(crate) exports: Arc<Running<export::Key, Exported>>,
    /// Backups and restores, by the hashes of their requests.
    pub(crate) backups: Arc<Running<Digest, Backup>>,
    pub(crate) checker: Arc<OnceLock<Checker>>,
    pub(crate) checks: Arc<Underway>,
    threads: Arc<Threads>,
}

/// A runtime that may be dropped from within another.
struct Threads(Option<Runtime>);

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// What one node asks of another.
#[derive(Serialize, Deserialize)]
pub(crate) enum Work {
    Survey(Question, Vec<PathBuf>),
    CheckMark(Mark),
    Export(Part),
    List(Vec<PathBuf>),
}

impl From<Work> for Chore {
    fn from(work: Work) -> Self {
        Self {
            work: postcard::to_stdvec(&work).expect("paths in URLs are text").into(),
            cells: None,
        }
    }
}

impl Gateway {
    /// For a node that computes on this many threads. It touches no location until it is asked to.
    pub fn new(locations: &Locations, cores: usize) -> Result<Self> {
        let priority = rustix::process::getpriority_process(None).ok();
        // Only Linux gives each thread a priority of its own.
        let priority = priority.filter(|_| cfg!(target_os = "linux")).map(|base| base + NICENESS);
        let has_bucket = locations.all.iter().any(|location| location.endpoint.is_some());
        // Only a bucket's connections need threads that are always there.
        let mut builder =
            if has_bucket { Builder::new_multi_thread() } else { Builder::new_current_thread() };
        if has_bucket {
            builder.worker_threads(cores.div_ceil(4)).enable_all();
        }
        let runtime = builder
            .thread_name("outside")
            .max_blocking_threads(if has_bucket {
                BUCKET_THREADS.max(2 * cores)
            } else {
                cores + 2
            })
            .on_thread_start(move || {
                _ = priority.map(|it| rustix::process::setpriority_process(None, it))
            })
            .build()?;
        let places = Arc::new(Places::new(locations, runtime.handle())?);
        Ok(Self {
            places,
            exports: Arc::default(),
            backups: Arc::default(),
            checker: Arc::default(),
            checks: Arc::default(),
            threads: Arc::new(Threads(Some(runtime))),
        })
    }

    pub(crate) fn files(&self) -> Arc<dyn Files> {
        self.places.clone()
    }

    /// Queues work that waits for storage or computes, and gives a future of its result.
    pub(crate) fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let (gateway, runtime) = (self.clone(), self.threads.0.as_ref().expect("it is in use"));
        let task = runtime.spawn_blocking(panics::inherit(move || work(&gateway)));
        task.map(|result| result.unwrap_or_else(|stopped| resume_unwind(stopped.into_panic())))
            .boxed()
    }
}

impl Outside for Gateway {
    fn intake(&self, plan: Vec<u8>) -> BoxFuture<'static, Result<Box<dyn Intake>>> {
        self.blocking(move |gateway| gateway.open_plan(&plan))
    }

    fn perform(&self, work: Bytes, cells: Vec<u8>) -> BoxFuture<'static, Result<Bytes>> {
        let gateway = self.clone();
        Box::pin(async move {
            match postcard::from_bytes(&work)? {
                Work::Survey(question, paths) => gateway.survey(question, paths).await,
                Work::CheckMark(mark) => gateway.check_mark(mark).await.map(|()| Bytes::new()),
                Work::Export(part) => gateway.write_part(part, cells).await,
                Work::List(sources) => gateway.list(sources).await,
            }
        })
    }
}
