//! Imports, exports and backups that run on the nodes.

use std::time::Duration;

use halocline_core::{Result, Step};
use serde::{Serialize, de::DeserializeOwned};

use super::{Call, Client, jobs::waiting};
use crate::model::{
    ArrayInfo, Backup, Export, Job, NewBackup, NewExport, NewImport, Plan, Planned, RestoreBackup,
};

/// The time between two looks at the progress of an export, a backup or a restore.
const TICK: Duration = Duration::from_millis(500);
/// Such work that fails on one node starts again on another. It is given up once this many tries have
/// got no further, since that is more nodes than may be at fault.
const TRIES: u32 = 3;

/// What is read from each answer about such work.
struct Look {
    is_finished: bool,
    progress: u64,
    node: String,
}

impl From<&Backup> for Look {
    fn from(it: &Backup) -> Self {
        Self {
            is_finished: it.finished,
            progress: it.bytes_checked + it.bytes_done,
            node: it.node.clone(),
        }
    }
}

impl Client {
    /// The part of an array that some selections take.
    pub async fn select(&self, array: &ArrayInfo, steps: Vec<Step>) -> Result<Planned> {
        let plan = Plan { source: array.name.clone(), version: Some(array.version), steps };
        self.json(Call::post(&["plan"]).json(&plan)).await
    }

    /// Starts a job that reads files where the nodes can see them, once they have read every header.
    pub async fn import(&self, request: &NewImport, wait: Duration) -> Result<Job> {
        self.json(waiting(Call::post(&["imports"]).json(request), wait).long()).await
    }

    /// Has the nodes write a version to a Zarr store, and tells `show` how many bytes are done.
    pub async fn export(&self, array: &ArrayInfo, url: &str, show: impl Fn(u64)) -> Result<()> {
        let request =
            NewExport { source: array.name.clone(), version: array.version, url: url.into() };
        let look = move |it: &Export| {
            show(it.bytes_done);
            Look { is_finished: it.finished, progress: it.bytes_done, node: it.node.clone() }
        };
        self.see_through(&["exports"], &request, look).await.map(drop)
    }

    /// Has the nodes make a backup, and tells `show` how far it has come.
    pub async fn back_up(&self, request: &NewBackup, show: impl Fn(&Backup)) -> Result<Backup> {
        let look = |news: &Backup| {
            show(news);
            news.into()
        };
        self.see_through(&["backups"], request, look).await
    }

    /// Has the nodes restore a backup, and tells `show` how far that has come.
    pub async fn restore_backup(
        &self,
        request: &RestoreBackup,
        show: impl Fn(&Backup),
    ) -> Result<Backup> {
        let look = |news: &Backup| {
            show(news);
            news.into()
        };
        self.see_through(&["backups", "restore"], request, look).await
    }

    /// Repeats a request, at the node that has taken it up, until its work is finished.
    async fn see_through<T: DeserializeOwned>(
        &self,
        path: &[&str],
        request: &impl Serialize,
        look: impl Fn(&T) -> Look,
    ) -> Result<T> {
        let (mut preferred, mut furthest, mut failures) = (Vec::new(), 0, 0);
        loop {
            let call = Call::post(path).json(request).prefer(self.nodes.usable(&preferred));
            let setback = call.setback.clone();
            let news = self.json(waiting(call, TICK)).await?;
            let Look { is_finished, progress, node } = look(&news);
            if is_finished {
                return Ok(news);
            }
            if progress > furthest {
                (furthest, failures) = (progress, 0);
            }
            if let Some(cause) = setback.get() {
                failures += 1;
                if failures == TRIES {
                    return Err(cause.clone());
                }
            }
            preferred = vec![node];
        }
    }
}
