//! `halocline._rust`: the Rust client as a Python extension module.
//!
//! The package makes every call through it, so failover, retries and TLS exist once. Requests and
//! answers cross as JSON, and cells as buffers. `python/halocline/_rust.pyi` has the types.

mod programs;
mod runtime;

use std::{mem::ManuallyDrop, path::PathBuf, process, sync::Arc, time::Duration};

use halocline_client::{Dataset, DatasetWrite, Destination, ExportFormat, retry_conflicts};
use halocline_core::{Attrs, Canvas, Packing, Region, Result, Step, ensure, error};
use halocline_formats::{LaterMeanings, Meaning};
use halocline_protocol::{
    Tiler,
    model::{ArrayInfo, Job, Labels, Part, Ranges},
};
use pyo3::{buffer::PyBuffer, exceptions::PyValueError, prelude::*, types::PyBytes};
use serde::{Deserialize, de::DeserializeOwned};

use runtime::{exception, run};

#[pymodule]
mod _rust {
    #[pymodule_export]
    use super::{Client, check_scale, inherit_units, record_of_mappings, until_unmoved};
    #[pymodule_export]
    use crate::programs::{run_program, verify_program};
}

/// One process's connections to one cluster. Many threads may use it at a time.
#[pyclass(frozen, module = "halocline._rust")]
struct Client {
    client: ManuallyDrop<halocline_client::Client>,
    /// The process that made it. No other may use it.
    #[pyo3(get)]
    pid: u32,
}

impl Drop for Client {
    fn drop(&mut self) {
        // In a forked process, the connections and their locks are still the parent's.
        if self.pid == process::id() {
            // SAFETY: the field is never used again.
            unsafe { ManuallyDrop::drop(&mut self.client) };
        }
    }
}

#[derive(Deserialize)]
struct Read {
    array: ArrayInfo,
    ranges: Ranges,
}

#[derive(Deserialize)]
struct SendPart {
    job: u64,
    tiler: Tiler,
    part: Part,
    /// Scales and offsets that the cells may have been unpacked by.
    packings: Vec<(f64, f64)>,
}

#[derive(Deserialize)]
struct Export {
    /// The name in the file, the array and the selections of each variable.
    variables: Vec<(String, ArrayInfo, Vec<Step>)>,
    dataset: Option<Labels>,
    format: ExportFormat,
    overwrite: bool,
}

#[derive(Deserialize)]
struct WriteDataset {
    name: String,
    batch: String,
    variables: Vec<String>,
    labels: Labels,
    append_dim: Option<String>,
    ttl: Option<String>,
    assume_same: bool,
    overwrite: bool,
}

/// An exception, which an error of the client can become.
struct Raised(PyErr);

impl From<halocline_core::Error> for Raised {
    fn from(error: halocline_core::Error) -> Self {
        Self(exception(error))
    }
}

#[pymethods]
impl Client {
    /// Calls no node yet. `is_resumed` says that the cluster has answered an earlier client.
    #[new]
    fn new(urls: Vec<String>, token: &str, retry_timeout: f64, is_resumed: bool) -> PyResult<Self> {
        let client = halocline_client::Client::new(urls, token).map_err(exception)?;
        let client = client.with_retry_timeout(duration(retry_timeout)).without_proxy();
        let client = if is_resumed { client.resumed() } else { client };
        Ok(Self { client: ManuallyDrop::new(client), pid: process::id() })
    }

    fn url(&self) -> String {
        self.client.node_url()
    }

    fn urls(&self) -> Vec<String> {
        self.client.node_urls()
    }

    fn learn_nodes(&self, py: Python<'_>) -> PyResult<()> {
        wait(py, self.client.learn_nodes())
    }

    fn call<'py>(
        &self,
        py: Python<'py>,
        method: &str,
        target: &str,
        json: Option<&[u8]>,
        seconds: f64,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let json = json.map(|json| json.to_vec().into());
        let answer = wait(py, self.client.request_raw(method, target, json, duration(seconds)))?;
        Ok(PyBytes::new(py, &answer))
    }

    /// Decodes a box of an array straight into `cells`, which nothing else may use meanwhile.
    fn read(&self, py: Python<'_>, request: &[u8], cells: PyBuffer<u8>) -> PyResult<()> {
        let Read { array, ranges } = parse(request).map_err(exception)?;
        let (region, size) = (Region::from(&ranges), array.schema.dtype.size());
        let fits = region.cells().checked_mul(size as u64) == Some(cells.len_bytes() as u64);
        if !fits || cells.readonly() || !cells.is_c_contiguous() {
            return Err(PyValueError::new_err("the cells must be writable, and fit the box"));
        }
        // SAFETY: the buffer is writable and contiguous, and is held until this function returns.
        // By then the canvas has given the memory back, so no task that is still running can reach it.
        let memory =
            unsafe { std::slice::from_raw_parts_mut(cells.buf_ptr().cast(), cells.len_bytes()) };
        let canvas = Arc::new(Canvas::in_memory(&region, size, memory));
        let filling = canvas.clone();
        let paste = move |piece: &Region, cells: &[u8]| filling.paste(piece, cells);
        let ended = wait(py, self.client.read_pieces(&array, &region, paste));
        canvas.give_back();
        ended
    }

    /// Compresses and sends one part of an upload, and gives its hash.
    fn send_part(&self, py: Python<'_>, request: &[u8], cells: PyBuffer<u8>) -> PyResult<String> {
        wait(py, async {
            let SendPart { job, tiler, part, packings } = parse(request)?;
            ensure!(cells.is_c_contiguous(), Invalid, "a part's cells must be contiguous");
            // SAFETY: the buffer is contiguous, and outlives this future.
            let cells =
                unsafe { std::slice::from_raw_parts(cells.buf_ptr().cast(), cells.len_bytes()) };
            let pack = |(scale, offset)| Packing::new(scale, offset);
            let packings: Vec<_> = packings.into_iter().map(pack).collect();
            let region = Region::from(&part.ranges);
            let tiles = tiler.encode(&region, &region, (&region, cells), &packings)?;
            self.client.send_part(job, &part, tiles.into()).await
        })
    }

    /// Asks for an upload's commit, and gives the job's record once it has ended.
    fn finish_upload(&self, py: Python<'_>, job: u64, hashes: Vec<String>) -> PyResult<String> {
        Ok(record(&wait(py, self.client.finish_upload(job, hashes))?))
    }

    /// Writes a dataset, and gives its variables and labels. `draft` gives the results of its jobs.
    fn write_dataset(&self, py: Python<'_>, request: &[u8], draft: Py<PyAny>) -> PyResult<String> {
        let WriteDataset {
            name,
            batch,
            variables,
            labels,
            append_dim,
            ttl,
            assume_same,
            overwrite,
        } = parse(request).map_err(exception)?;
        let labels = labels.try_into().map_err(exception)?;
        let write = DatasetWrite {
            name,
            batch,
            variables,
            labels,
            append_dim,
            ttl,
            assume_same,
            overwrite,
        };
        let attempt = || async {
            let results = call_back(&draft).map_err(Raised)?;
            Ok::<_, Raised>(parse(results.as_bytes())?)
        };
        let written = async { self.client.write_dataset(&write, attempt).await.map_err(|it| it.0) };
        run(py, written).map(described)
    }

    /// A dataset's variables and labels.
    fn dataset(&self, py: Python<'_>, name: &str, version: Option<u64>) -> PyResult<String> {
        wait(py, self.client.dataset(name, version)).map(described)
    }

    /// Exports selections to a path on this machine, or has the nodes export to a URL.
    fn export(&self, py: Python<'_>, request: &[u8], path: PathBuf) -> PyResult<()> {
        wait(py, async {
            let Export { variables, dataset, format, overwrite } = parse(request)?;
            let mut chosen = Vec::new();
            for (name, array, steps) in variables {
                chosen.push(self.client.selection(name, array, steps).await?);
            }
            let (to, dataset) =
                (Destination { path, format, overwrite }, dataset.map(Labels::try_into));
            self.client.export_to(&chosen, dataset.transpose()?, &to, |_| {}).await
        })
    }
}

/// Calls `write`, which gives a job's record, until that job does not end in a conflict.
#[pyfunction]
fn until_unmoved(py: Python<'_>, write: Py<PyAny>) -> PyResult<String> {
    let attempt = || async { parse::<Job>(call_back(&write)?.as_bytes()).map_err(exception) };
    Ok(record(&run(py, retry_conflicts(attempt))?))
}

/// Refuses two sets of attributes under which the same numbers mean different things.
#[pyfunction]
fn check_scale(both: &[u8]) -> PyResult<()> {
    let [own, due] = parse::<[Attrs; 2]>(both).map_err(exception)?.map(|it| Meaning::of(None, &it));
    own.check_scale(&due).map_err(exception)
}

/// The attributes of bounds, given their own and those of their coordinate.
#[pyfunction]
fn inherit_units(both: &[u8]) -> PyResult<String> {
    let [mut bounds, owner] = parse::<[Attrs; 2]>(both).map_err(exception)?;
    halocline_formats::inherit_units(&mut bounds, &owner);
    Ok(serde_json::to_string(&bounds).expect("plain data always serialises"))
}

/// The hidden attributes by which an array remembers grid mappings, given those variables' own.
#[pyfunction]
fn record_of_mappings(variables: &[u8]) -> PyResult<String> {
    let variables = parse::<Vec<Attrs>>(variables).map_err(exception)?;
    let (mut record, mut attrs) = (LaterMeanings::default(), Attrs::new());
    record.note_variable(Meaning::default().mapped_by(&variables), &Meaning::default());
    record.write(&mut attrs);
    Ok(serde_json::to_string(&attrs).expect("plain data always serialises"))
}

/// The function calls the client in its turn, which may not happen inside a future.
fn call_back(function: &Py<PyAny>) -> PyResult<String> {
    tokio::task::block_in_place(|| Python::attach(|py| function.call0(py)?.extract(py)))
}

fn described(Dataset { variables, labels, .. }: Dataset) -> String {
    serde_json::to_string(&(variables, Labels::from(labels))).expect("plain data always serialises")
}

fn record(job: &Job) -> String {
    serde_json::to_string(job).expect("plain data always serialises")
}

/// [Runs](run) a call of the client, and raises its error.
fn wait<T: Send>(py: Python<'_>, work: impl Future<Output = Result<T>> + Send) -> PyResult<T> {
    run(py, async { Ok(work.await) })?.map_err(exception)
}

fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    serde_json::from_slice(json)
        .map_err(|cause| error!(Invalid, "the package and its extension do not match: {cause}"))
}

/// Infinity becomes the longest duration.
fn duration(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX)
}
