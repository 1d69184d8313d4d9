//! Exports that the nodes write in parallel.
//!
//! Storage has no rename that a whole store could use. So the cells go first and the metadata last:
//! until all the cells are durable, no Zarr reader finds an array there. Every file is the same
//! whoever writes it, and none is ever replaced, so an export can be repeated or taken up anywhere.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{TryStreamExt, future::try_join_all};
use halocline_catalog::Version;
use halocline_core::{Error, Labels, Region, Result, Schema, StageId, ensure};
use halocline_engine::{Chore, Engine};
use halocline_formats::{
    Checksum, ZarrStore,
    files::{Files, fault},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

use crate::{Gateway, gateway::Work, mark::Mark};

/// An export that nobody has waited for in this long is stopped.
const LEASE: Duration = Duration::from_secs(10);

/// A version, and where it is to go.
pub struct Export {
    /// Who asks.
    pub user: String,
    /// What is written.
    pub version: Version,
    /// The store.
    pub url: PathBuf,
}

/// How far an export has come.
#[derive(Clone, Copy, Debug, Default)]
pub struct Exported {
    /// The cells that are in place, uncompressed.
    pub bytes: u64,
    /// Whether the store is whole.
    pub is_finished: bool,
}

/// One export that is running here, or has ended and not yet been asked after.
struct RunningExport {
    news: watch::Sender<Result<Exported>>,
    asked: Notify,
}

/// The exports that this node sees through.
#[derive(Default)]
pub(crate) struct Running(Mutex<BTreeMap<(StageId, PathBuf), Arc<RunningExport>>>);

/// Some cells of a store, for one node to write.
#[derive(Serialize, Deserialize)]
pub(crate) struct Part {
    mark: Mark,
    schema: Schema,
    cells: Region,
}

impl Gateway {
    /// Starts an export unless it is running here, and waits a while for its end.
    pub async fn export(
        &self,
        engine: &Engine,
        export: Export,
        labels: impl Future<Output = Result<Labels>> + Send + 'static,
        wait: Duration,
    ) -> Result<Exported> {
        let key = (export.version.cells, export.url.clone());
        let start = || {
            let (gateway, engine, key) = (self.clone(), engine.clone(), key.clone());
            let news = watch::Sender::new(Ok(Exported::default()));
            let entry = Arc::new(RunningExport { news, asked: Notify::new() });
            let running = entry.clone();
            tokio::spawn(async move {
                let RunningExport { news, asked } = &*running;
                let writing = async {
                    let writing = gateway.write_store(&engine, export, labels, news);
                    let ended = halocline_core::panics::contain(writing).await.flatten();
                    news.send_modify(|news| *news = ended);
                    std::future::pending().await
                };
                let lease = async {
                    while timeout(LEASE, asked.notified()).await.is_ok() || !news.is_closed() {}
                };
                tokio::select! {
                    biased;
                    () = lease => gateway.exports.forget(&key, &running),
                    () = writing => {}
                }
            });
            entry
        };
        let entry = self.exports.0.lock().entry(key.clone()).or_insert_with(start).clone();
        let has_ended = |news: &Result<Exported>| news.as_ref().map_or(true, |it| it.is_finished);
        let mut news = entry.news.subscribe();
        drop(timeout(wait, news.wait_for(has_ended)).await);
        entry.asked.notify_one();
        let news = news.borrow().clone();
        if has_ended(&news) {
            self.exports.forget(&key, &entry);
        }
        news
    }

    async fn write_store(
        &self,
        engine: &Engine,
        Export { user, version, url }: Export,
        labels: impl Future<Output = Result<Labels>>,
        news: &watch::Sender<Result<Exported>>,
    ) -> Result<Exported> {
        let (name, schema) = (&version.name, version.schema.shown());
        let store = ZarrStore::new(name, &schema, &labels.await?)?;
        let of = version.clone();
        let mark = self.blocking(move |gateway| Mark::claim(&gateway.places, &url, &of)).await?;
        // This node may be the one that lacks the mount, and may write all of a small array itself.
        engine.ingest().on_every_node(&user, Work::CheckMark(mark.clone()).into()).await?;

        let tile: Vec<_> = version.layout.cuts.iter().map(|cut| cut.tile).collect();
        let chore = |cells: Region| {
            let wanted = (Box::new(version.clone()), version.schema.stored(&cells));
            let part = Part { mark: mark.clone(), schema: schema.clone(), cells };
            Chore { cells: Some(wanted), ..Work::Export(part).into() }
        };
        let parts = store.parts(&version.schema.squeeze(&tile));
        let (count, mut done) = (parts.len() as u128, 0);
        let mut answers = pin!(engine.ingest().share_out(&user, parts.into_iter().map(chore)));
        let mut written = HashMap::new();
        while let Some(answer) = answers.try_next().await? {
            written.extend(postcard::from_bytes::<Vec<(Vec<u64>, Checksum)>>(&answer)?);
            done += 1;
            let bytes = (u128::from(schema.bytes()) * done / count) as u64;
            news.send_modify(|news| *news = Ok(Exported { bytes, is_finished: false }));
        }
        let mark = mark.clone();
        self.blocking(move |gateway| gateway.finish_store(&mark, store, &written)).await?;
        Ok(Exported { bytes: schema.bytes(), is_finished: true })
    }

    /// Writes the metadata, if every file that the nodes have reported is there.
    fn finish_store(
        &self,
        mark: &Mark,
        store: ZarrStore,
        written: &HashMap<Vec<u64>, Checksum>,
    ) -> Result<()> {
        let url = &mark.url;
        let found = self.places.walk(&url.join(&mark.name)).map_err(failed(url))?;
        let found: HashSet<_> = found.into_iter().map(|(path, _)| path).collect();
        let lost = written.keys().filter(|index| !found.contains(&url.join(store.key(index))));
        let (lost, all) = (lost.count(), written.len());
        ensure!(
            lost == 0,
            Invalid,
            "{lost} of the {all} files that the nodes wrote are not in {}; check that every node \
             has the storage mounted and that nothing deletes from it, and export again",
            url.display()
        );
        mark.check(&self.places)?;
        store.description(written)?.into_iter().try_for_each(|(key, it)| self.put(url, &key, it))
    }

    pub(crate) async fn check_mark(&self, mark: Mark) -> Result<()> {
        self.blocking(move |gateway| mark.check(&gateway.places)).await
    }

    /// Writes a part's files, and answers with the index and the checksum of each.
    pub(crate) async fn write_part(&self, part: Part, cells: Vec<u8>) -> Result<Bytes> {
        self.check_mark(part.mark.clone()).await?;
        let store = ZarrStore::new(&part.mark.name, &part.schema, &Labels::default())?;
        let files = store.files(&part.cells);
        let shared = Arc::new((store, part, cells));
        let write = |index: Vec<u64>| {
            let shared = shared.clone();
            self.blocking(move |gateway| {
                let (store, part, cells) = &*shared;
                let file = store.encode(&index, (&part.cells, cells))?;
                gateway.put(&part.mark.url, &file.key, file.bytes).map(|()| (index, file.checksum))
            })
        };
        Ok(postcard::to_stdvec(&try_join_all(files.map(write)).await?)?.into())
    }

    fn put(&self, url: &Path, key: &str, bytes: Bytes) -> Result<()> {
        let is_ours = self.places.put(&url.join(key), bytes).map_err(failed(url))?;
        ensure!(is_ours, Conflict, "{}", taken(url));
        Ok(())
    }
}

impl Running {
    fn forget(&self, key: &(StageId, PathBuf), entry: &Arc<RunningExport>) {
        self.0.lock().retain(|other, its| other != key || !Arc::ptr_eq(its, entry));
    }
}

pub(crate) fn taken(url: &Path) -> String {
    format!(
        "{} holds something else, and nodes replace nothing; choose another place",
        url.display()
    )
}

pub(crate) fn failed(url: &Path) -> impl Fn(io::Error) -> Error {
    move |cause| {
        let error = fault(&cause).reworded(|it| format!("cannot write {}: {it}", url.display()));
        error.caused_by(cause)
    }
}
