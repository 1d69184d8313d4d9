//! Imports and exports that run on the nodes.

use std::time::Duration;

use halocline_core::{Result, Step};

use super::{Call, Client, jobs::waiting};
use crate::model::{ArrayInfo, Export, Job, NewExport, NewImport, Plan, Planned};

/// The time between two looks at an export's progress.
const TICK: Duration = Duration::from_millis(500);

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
        let mut node = Vec::new();
        loop {
            let call = Call::post(&["exports"]).json(&request).prefer(self.nodes.usable(&node));
            let export: Export = self.json(waiting(call, TICK)).await?;
            show(export.bytes_done);
            if export.finished {
                return Ok(());
            }
            node = vec![export.node];
        }
    }
}
