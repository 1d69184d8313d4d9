//! A node's way to its locations: the threads that read and write there, and the engine's view.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use halocline_core::{Digest, Result};
use halocline_engine::{Chore, Intake, Outside};
use halocline_formats::{Question, files::Files};
use halocline_protocol::model::Backup;
use serde::{Deserialize, Serialize};

use crate::{
    Checker, Locations,
    check::Underway,
    export::{self, Exported, Part},
    mark::Mark,
    places::Places,
    running::Running,
    threads::Threads,
};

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
    /// For work that touches no location.
    threads: Arc<Threads>,
    /// Those of each location, by its URL.
    location_threads: Arc<HashMap<PathBuf, Threads>>,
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
        let has_bucket = locations.all.iter().any(|location| location.endpoint.is_some());
        let threads = Threads::new(cores + 2, if has_bucket { cores.div_ceil(4) } else { 0 })?;
        let places = Arc::new(Places::new(locations, threads.handle())?);
        let location_threads = locations.all.iter().map(|location| {
            let is_bucket = location.endpoint.is_some();
            let most = if is_bucket { BUCKET_THREADS.max(2 * cores) } else { cores + 2 };
            Ok((location.url.clone().into(), Threads::new(most, 0)?))
        });
        Ok(Self {
            places,
            exports: Arc::default(),
            backups: Arc::default(),
            checker: Arc::default(),
            checks: Arc::default(),
            threads: Arc::new(threads),
            location_threads: Arc::new(location_threads.collect::<Result<_>>()?),
        })
    }

    pub(crate) fn files(&self) -> Arc<dyn Files> {
        self.places.clone()
    }

    /// Queues work that only computes, and gives a future of its result.
    pub(crate) fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let gateway = self.clone();
        self.threads.run(move || work(&gateway))
    }

    /// The same for work that waits for the storage at a URL.
    pub(crate) fn blocking_at<T: Send + 'static>(
        &self,
        url: &Path,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let own = self.places.location_of(url).map(|location| &self.location_threads[location]);
        let gateway = self.clone();
        own.unwrap_or(&self.threads).run(move || work(&gateway))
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
