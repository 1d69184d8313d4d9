//! Imports and exports that run on the nodes.

use std::time::Duration;

use halocline_core::{Result, Step};

use super::{Call, Client, jobs::waiting};
use crate::model::{ArrayInfo, Export, Job, NewExport, NewImport, Plan, Planned};

/// The time between two looks at an export's progress.
const TICK: Duration = Duration::from_millis(500);
/// An export that fails on one node starts again on another. It is given up once this many tries have
/// got no further, since that is more nodes than may be at fault.
const EXPORT_TRIES: u32 = 3;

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
        let (mut node, mut furthest, mut failures) = (Vec::new(), 0, 0);
        loop {
            let call = Call::post(&["exports"]).json(&request).prefer(self.nodes.usable(&node));
            let setback = call.setback.clone();
            let export: Export = self.json(waiting(call, TICK)).await?;
            show(export.bytes_done);
            if export.finished {
                return Ok(());
            }
            if export.bytes_done > furthest {
                (furthest, failures) = (export.bytes_done, 0);
            }
            if let Some(cause) = setback.get() {
                failures += 1;
                if failures == EXPORT_TRIES {
                    return Err(cause.clone());
                }
            }
            node = vec![export.node];
        }
    }
}
