//! Exports that the nodes write in parallel.
//!
//! Storage has no rename that a whole store could use. So the cells go first and the metadata last:
//! until all the cells are durable, no Zarr reader finds an array there. Every file is the same
//! whoever writes it, and none is ever replaced, so an export can be repeated or taken up anywhere.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{TryStreamExt, future::try_join_all};
use halocline_catalog::Version;
use halocline_core::{Digest, Error, Labels, Region, Result, Schema, StageId, ensure};
use halocline_engine::{Chore, Engine};
use halocline_formats::{
    FileSums, ZarrStore,
    files::{Files, Stamp, fault},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Gateway, gateway::Work, mark::Mark};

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
    /// The state of the store's files when it was finished.
    files: Digest,
}

/// The name, the number and the cells of a version, and where it goes.
pub(crate) type Key = (String, u64, StageId, PathBuf);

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
        let Export { version: Version { name, number, cells, .. }, url, .. } = &export;
        let key = (name.clone(), *number, *cells, url.clone());
        self.forget_if_changed(&key).await?;
        let (gateway, engine) = (self.clone(), engine.clone());
        let following = self.exports.follow(key, wait, |news| async move {
            gateway.write_store(&engine, export, labels, &news).await
        });
        following.await.map(|(news, is_finished)| Exported { is_finished, ..news })
    }

    /// Forgets a finished export whose store has changed since, so that it is done again. Whoever
    /// asks now may not be the client that started it.
    async fn forget_if_changed(&self, key: &Key) -> Result<()> {
        if let Some(Exported { files: finished, .. }) = self.exports.unclaimed(key) {
            let url = key.3.clone();
            if state(&self.blocking_at(&key.3, move |gateway| gateway.files_at(&url)).await?)
                != finished
            {
                self.exports.forget_ended(key);
            }
        }
        Ok(())
    }

    async fn write_store(
        &self,
        engine: &Engine,
        Export { user, version, url }: Export,
        labels: impl Future<Output = Result<Labels>>,
        news: &Mutex<Exported>,
    ) -> Result<()> {
        let (name, schema) = (&version.name, version.schema.shown());
        let mut labels = labels.await?;
        halocline_formats::shield_unread_cells(&mut labels.attrs, schema.dtype);
        let store = ZarrStore::new(name, &schema, &labels)?;
        let (at, of) = (url.clone(), version.clone());
        let mark =
            self.blocking_at(&url, move |gateway| Mark::claim(&gateway.places, &at, &of)).await?;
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
            written.extend(postcard::from_bytes::<Vec<(Vec<u64>, FileSums)>>(&answer)?);
            done += 1;
            news.lock().bytes = (u128::from(schema.bytes()) * done / count) as u64;
        }
        let mark = mark.clone();
        let finishing =
            self.blocking_at(&url, move |gateway| gateway.finish_store(&mark, store, &written));
        let files = finishing.await?;
        *news.lock() = Exported { bytes: schema.bytes(), is_finished: true, files };
        Ok(())
    }

    /// Writes the metadata, if every file that the nodes have reported is there. Gives the state of
    /// the store, once it has seen all of it.
    fn finish_store(
        &self,
        mark: &Mark,
        store: ZarrStore,
        written: &HashMap<Vec<u64>, FileSums>,
    ) -> Result<Digest> {
        let url = &mark.url;
        let mut keys: Vec<_> = written.keys().map(|index| store.key(index)).collect();
        self.check_there(url, &keys)?;
        mark.check(&self.places)?;
        for (key, bytes) in store.description(written)? {
            self.put(url, &key, bytes)?;
            keys.push(key);
        }
        self.check_there(url, &keys)
    }

    /// The state of a store, if it has all these files.
    fn check_there(&self, url: &Path, keys: &[String]) -> Result<Digest> {
        let found = self.files_at(url)?;
        let lost = keys.iter().filter(|key| !found.contains_key(&url.join(key))).count();
        ensure!(
            lost == 0,
            Invalid,
            "{lost} of the {} files that the nodes wrote are not in {}; check that every node \
             has the storage mounted and that nothing deletes from it, and export again",
            keys.len(),
            url.display()
        );
        Ok(state(&found))
    }

    fn files_at(&self, url: &Path) -> Result<BTreeMap<PathBuf, Stamp>> {
        Ok(self.places.walk(url).map_err(failed(url))?.into_iter().collect())
    }

    pub(crate) async fn check_mark(&self, mark: Mark) -> Result<()> {
        self.blocking_at(&mark.url.clone(), move |gateway| mark.check(&gateway.places)).await
    }

    /// Writes a part's files, and answers with the index and the checksum of each.
    pub(crate) async fn write_part(&self, part: Part, cells: Vec<u8>) -> Result<Bytes> {
        self.check_mark(part.mark.clone()).await?;
        let store = ZarrStore::new(&part.mark.name, &part.schema, &Labels::default())?;
        let files = store.files(&part.cells);
        let shared = Arc::new((store, part, cells));
        let write = |index: Vec<u64>| {
            let (url, shared) = (&shared.1.mark.url, shared.clone());
            self.blocking_at(url, move |gateway| {
                let (store, part, cells) = &*shared;
                let file = store.encode(&index, (&part.cells, cells))?;
                gateway.put(&part.mark.url, &file.key, file.bytes).map(|()| (index, file.sums))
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

fn state(files: &BTreeMap<PathBuf, Stamp>) -> Digest {
    Digest::of_value(&Vec::from_iter(files.values()))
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
