//! Running the engine's backups and restores, and giving them their files.

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use halocline_core::{Digest, Result};
use halocline_engine::{Depot, Engine};
use halocline_formats::files::{Files, fault};
use halocline_protocol::model::{Backup, NewBackup, RestoreBackup};

use crate::{
    Gateway,
    places::{Places, Readers},
};

impl Gateway {
    /// Starts a backup unless it is running here, and waits a while for its end.
    pub async fn back_up(
        &self,
        engine: Engine,
        user: String,
        request: NewBackup,
        wait: Duration,
    ) -> Result<Backup> {
        let key = Digest::by_names(&(&user, &request));
        let following = self.backups.follow(key, wait, |tally| async move {
            engine.backups().save(&user, &request, &tally).await
        });
        following.await.map(|(progress, finished)| Backup { finished, ..progress })
    }

    /// The same for a restore.
    pub async fn restore_backup(
        &self,
        engine: Engine,
        user: String,
        request: RestoreBackup,
        wait: Duration,
    ) -> Result<Backup> {
        let key = Digest::by_names(&(&user, &request));
        let following = self.backups.follow(key, wait, |tally| async move {
            engine.backups().restore(&user, &request, &tally).await
        });
        following.await.map(|(progress, finished)| Backup { finished, ..progress })
    }

    fn at<T: Send + 'static>(
        &self,
        verb: &'static str,
        url: String,
        work: impl FnOnce(&Places, &Path) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, Result<T>> {
        self.blocking_at(&PathBuf::from(&url), move |gateway| {
            work(&gateway.places, Path::new(&url)).map_err(|cause| {
                fault(&cause).reworded(|it| format!("cannot {verb} {url}: {it}")).caused_by(cause)
            })
        })
    }
}

impl Depot for Gateway {
    fn size(&self, url: String) -> BoxFuture<'static, Result<Option<u64>>> {
        self.at("read", url, |places, url| Ok(places.open(url)?.map(|file| file.size())))
    }

    fn read(&self, url: String, most_bytes: u64) -> BoxFuture<'static, Result<Option<Bytes>>> {
        self.at("read", url, move |places, url| places.get(url, most_bytes))
    }

    fn add(&self, url: String, bytes: Bytes) -> BoxFuture<'static, Result<()>> {
        self.at("write", url, |places, url| {
            places.put_for(Readers::Owner, url, bytes)?;
            let unkept = || io::Error::other("the storage took the file, and has not kept it");
            places.open(url)?.map(drop).ok_or_else(unkept)
        })
    }

    fn replace(&self, url: String, bytes: Bytes) -> BoxFuture<'static, Result<()>> {
        self.at("write", url, |places, url| places.replace(url, bytes))
    }

    fn names(&self, url: String) -> BoxFuture<'static, Result<Vec<String>>> {
        self.at("list", url, |places, url| {
            Ok(places.list(url)?.iter().map(|it| it.name.to_string_lossy().into()).collect())
        })
    }
}
