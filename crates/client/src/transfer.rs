//! Cells in: in parts, several at a time, in bounded memory.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{Labels, Region, Result, Schema, copy_cells, ensure, error};
use reqwest::Method;
use tokio::task::JoinError;

use super::{Call, Cells, Client, Placing, encode::Encoder, request_id};
use crate::{
    cores,
    model::{FinishUpload, Job, JobState, NewUpload, Part, PartReceipt, Upload},
};

/// The cells that one download keeps in flight.
const FLIGHT_BYTES: u64 = 512 << 20;
const FLIGHT_PARTS: usize = 32;

impl Client {
    /// Uploads an array that is in memory, and returns the job once it has ended.
    pub async fn put(
        &self,
        name: &str,
        schema: &Schema,
        labels: Labels,
        cells: Bytes,
    ) -> Result<Job> {
        self.put_at(name, &Placing::default(), schema, labels, cells).await
    }

    /// As [`Client::put`], but the cells may be appended to the array, or replace some of it.
    pub async fn put_at(
        &self,
        name: &str,
        placing: &Placing,
        schema: &Schema,
        labels: Labels,
        cells: Bytes,
    ) -> Result<Job> {
        let (given, wanted) = (cells.len() as u64, schema.bytes());
        ensure!(given == wanted, Invalid, "the array has {wanted} bytes, but {given} were given");
        let (whole, size) = (Region::of_shape(&schema.region.shape()), schema.dtype.size());
        let source = move |part: &Region| {
            let mut copy = vec![0; part.cells() as usize * size];
            copy_cells((&whole, &cells), (part, &mut copy), size);
            Ok(copy)
        };
        let write = || async {
            let upload = self.start_upload(name, placing, schema, labels.clone()).await?;
            self.upload(upload, source.clone(), |_| {}).await
        };
        placing.until_unmoved(write).await
    }

    /// Starts a job whose cells [`Client::upload`] sends.
    pub async fn start_upload(
        &self,
        name: &str,
        placing: &Placing,
        schema: &Schema,
        labels: Labels,
    ) -> Result<Upload> {
        self.open_upload(&Self::new_upload(name, placing, schema, labels)).await
    }

    /// The request that [`Client::start_upload`] sends.
    pub fn new_upload(name: &str, placing: &Placing, schema: &Schema, labels: Labels) -> NewUpload {
        NewUpload {
            request_id: request_id(),
            output: name.into(),
            dims: schema.dims.clone(),
            shape: schema.region.shape(),
            chunks: Some(schema.chunks.clone()),
            dtype: schema.dtype,
            labels: labels.into(),
            ttl: None,
            trust_checks_within: None,
            append_dim: placing.append_dim.clone(),
            region: placing.region.clone(),
            variable: None,
            assume_same: false,
            key: None,
            overwrite: false,
            batch: None,
        }
    }

    /// Starts an upload, or finds the one that this request has started.
    pub async fn open_upload(&self, request: &NewUpload) -> Result<Upload> {
        self.json(Call::post(&["uploads"]).json(request)).await
    }

    /// Takes each part from `source`, and sends it to one of its replicas. Tells `sent` of each.
    /// Returns the job once it has ended, or cancels it on an error.
    pub async fn upload(
        &self,
        upload: Upload,
        source: impl Cells,
        sent: impl Fn(&Region),
    ) -> Result<Job> {
        let sent = |part: &Part, _: &str| sent(&(&part.ranges).into());
        self.upload_rest(upload, &BTreeMap::new(), Arc::new(source), sent).await
    }

    /// As [`Client::upload`], but passes over the parts whose hashes are `known`, and tells `sent`
    /// each part's hash.
    pub async fn upload_rest(
        &self,
        upload: Upload,
        known: &BTreeMap<u64, String>,
        source: Arc<dyn Cells>,
        sent: impl Fn(&Part, &str),
    ) -> Result<Job> {
        let (id, sent) = (upload.job.id, &sent);
        let encoder = &Encoder::new(source, upload.tiler, &upload.parts)?;
        let sends =
            stream::iter(upload.parts.into_iter().enumerate()).map(|(place, part)| async move {
                let hash = match known.get(&part.id) {
                    Some(hash) => hash.clone(),
                    None => {
                        let (tiles, _room) = encoder.tiles(&Region::from(&part.ranges)).await?;
                        self.send_part(id, &part, tiles).await?
                    }
                };
                sent(&part, &hash);
                Ok((place, hash))
            });
        let mut receipts: Vec<_> = match sends.buffer_unordered(FLIGHT_PARTS).try_collect().await {
            Ok(receipts) => receipts,
            Err(cause) => {
                // An upload that is never finished commits nothing. Cancelling only frees its space.
                self.cancel(id).await.ok();
                return Err(cause);
            }
        };
        receipts.sort_unstable();
        self.finish_upload(id, receipts.into_iter().map(|(_, hash)| hash).collect()).await
    }

    /// Asks for the commit of an upload whose parts have these hashes, and returns the job once it
    /// has ended. After an error nothing is stored, unless the error says that it cannot tell.
    pub async fn finish_upload(&self, id: u64, hashes: Vec<String>) -> Result<Job> {
        let call = Call::post(&["uploads", &id.to_string(), "finish"]);
        let cause = match self.json(call.json(&FinishUpload { hashes }).long()).await {
            Ok(job) => return Ok(job),
            Err(cause) => cause,
        };
        // A cancel settles the matter: it stops the job, or says how that has ended.
        match self.cancel(id).await {
            Ok(job) if job.state == JobState::Cancelled => {
                Err(cause.reworded(|it| format!("{it}. Nothing was stored")))
            }
            Ok(job) => Ok(job),
            Err(_) => Err(error!(
                Unavailable,
                "{cause}. Job {id} may have committed; see `halocline job {id}` before you repeat it"
            )),
        }
    }

    /// Sends the tiles that an upload's [`Tiler`](halocline_protocol::Tiler) has made of a part, and
    /// gives its hash.
    pub async fn send_part(&self, job: u64, part: &Part, tiles: Bytes) -> Result<String> {
        let path = ["uploads", &job.to_string(), "parts", &part.id.to_string()];
        let call = Call::new(Method::PUT, &path).query("tiles", true).cells(tiles);
        Ok(self.json::<PartReceipt>(call.prefer(self.nodes.usable(&part.keepers))).await?.hash)
    }
}

/// How many parts with these numbers of cells may be in flight.
pub(super) fn width(cells: impl Iterator<Item = u64>, size: usize) -> usize {
    let largest = cells.max().unwrap_or(0).max(1) * size as u64;
    // More parts than the network and the cores can use only cost fresh memory, which is slow.
    let useful = cores().clamp(FLIGHT_PARTS / 2, FLIGHT_PARTS);
    ((FLIGHT_BYTES / largest) as usize).clamp(1, useful)
}

/// Runs work that blocks or computes, off the threads that pass messages.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(tokio::task::spawn_blocking(work)).await
}

/// A task's result, or its panic. A runtime that shuts down cancels the task, and soon its waiter.
pub(super) async fn joined<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    match task.await.map_err(JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_cancelled)) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn work_that_a_shutdown_cancels_is_no_panic() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let handle = runtime.handle().clone();
        drop(runtime);
        let _inside = handle.enter();
        assert_eq!(blocking(|| 7).now_or_never(), None);
    }
}
