//! The Rust client as a shared library, which moves the Python package's cells.
//!
//! `python/halocline/_native.py` is its only caller. Requests and errors are JSON. A transfer runs
//! on threads of its own, so that Python can wait for it a moment at a time, and see a Ctrl-C.

use std::{
    ffi::{CStr, CString, c_char},
    sync::{Arc, mpsc},
    time::Duration,
};

use halocline_client::Client;
use halocline_core::{Canvas, Packing, Region, Result, ensure, error};
use halocline_protocol::{
    Tiler,
    model::{ArrayInfo, Part, Ranges},
};
use serde::{Deserialize, de::DeserializeOwned};
use tokio::{runtime::Runtime, task::AbortHandle};

/// The threads that receive. Others decode.
const THREADS: usize = 8;
const MOMENT: Duration = Duration::from_millis(50);

/// Starts the threads of one process, which never end. Gives null if it cannot.
#[unsafe(no_mangle)]
pub extern "C" fn halocline_runtime() -> Option<Box<Runtime>> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(cores.min(THREADS)).max_blocking_threads(cores.max(4));
    builder.thread_name("halocline").enable_all().build().ok().map(Box::new)
}

/// A client, or why there is none.
pub struct Connection(&'static Runtime, Result<Client>);

#[derive(Deserialize)]
struct Connect {
    urls: Vec<String>,
    token: String,
    seconds: f64,
}

/// Makes a client. It calls no node yet.
///
/// # Safety
/// `request` is a C string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn halocline_connect(
    runtime: &'static Runtime,
    request: *const c_char,
) -> Box<Connection> {
    // SAFETY: the caller promises it.
    let request = parse(unsafe { CStr::from_ptr(request) });
    let client = request.and_then(|Connect { urls, token, seconds }| {
        let patience = Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX);
        // The package's own calls use no proxy.
        Ok(Client::new(urls, &token)?.with_patience(patience).without_proxy())
    });
    Box::new(Connection(runtime, client))
}

/// Closes a client's connections, once its transfers have ended.
#[unsafe(no_mangle)]
pub extern "C" fn halocline_disconnect(_: Box<Connection>) {}

/// Cells on their way into or out of Python's memory.
pub struct Transfer {
    task: AbortHandle,
    ended: mpsc::Receiver<Result<serde_json::Value>>,
    outcome: CString,
    /// Returns once nothing will touch that memory again.
    give_back: Box<dyn Fn()>,
}

impl Connection {
    fn start<F>(&self, work: impl FnOnce(Client) -> Result<(F, Box<dyn Fn()>)>) -> Box<Transfer>
    where
        F: Future<Output = Result<serde_json::Value>> + Send + 'static,
    {
        let (work, give_back) = match self.1.clone().and_then(work) {
            Ok((work, give_back)) => (Ok(work), give_back),
            Err(cause) => (Err(cause), Box::new(|| ()) as _),
        };
        let (end, ended) = mpsc::channel();
        let task = self.0.spawn(async move { end.send(async { work?.await }.await) });
        Box::new(Transfer {
            task: task.abort_handle(),
            ended,
            outcome: CString::default(),
            give_back,
        })
    }
}

#[derive(Deserialize)]
struct Read {
    array: ArrayInfo,
    ranges: Ranges,
}

/// Starts to read a box of an array into `cells`.
///
/// # Safety
/// `request` is a C string. Nothing else uses the `len` bytes at `cells` until [`halocline_end`].
#[unsafe(no_mangle)]
pub unsafe extern "C" fn halocline_read(
    connection: &Connection,
    request: *const c_char,
    cells: *mut u8,
    len: usize,
) -> Box<Transfer> {
    // SAFETY: the caller promises it, and `halocline_end` has the canvas give the memory back.
    let (request, memory) =
        unsafe { (CStr::from_ptr(request), std::slice::from_raw_parts_mut(cells, len)) };
    connection.start(|client| {
        let Read { array, ranges } = parse(request)?;
        let (region, size) = (Region::from(&ranges), array.schema.dtype.size());
        let fits = region.cells().checked_mul(size as u64) == Some(len as u64);
        ensure!(fits, Invalid, "box {ranges} does not have {len} bytes");
        let canvas = Arc::new(Canvas::in_memory(&region, size, memory));
        let filling = canvas.clone();
        let read = async move {
            let paste = move |piece: &Region, cells: &[u8]| filling.paste(piece, cells);
            client.read_pieces(&array, &region, paste).await.map(Into::into)
        };
        Ok((read, Box::new(move || canvas.give_back()) as _))
    })
}

#[derive(Deserialize)]
struct Upload {
    job: u64,
    tiler: Tiler,
    part: Part,
    /// Scales and offsets that the cells may have been unpacked by.
    packings: Vec<(f64, f64)>,
}

/// Encodes an upload's part, and starts to send it. The outcome is its hash.
///
/// # Safety
/// `request` is a C string, and `cells` has `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn halocline_send(
    connection: &Connection,
    request: *const c_char,
    cells: *const u8,
    len: usize,
) -> Box<Transfer> {
    // SAFETY: the caller promises it, and neither is kept.
    let (request, cells) =
        unsafe { (CStr::from_ptr(request), std::slice::from_raw_parts(cells, len)) };
    connection.start(|client| {
        let Upload { job, tiler, part, packings } = parse(request)?;
        let packings: Vec<_> = packings.into_iter().map(|it| Packing::new(it.0, it.1)).collect();
        let region = Region::from(&part.ranges);
        let tiles = tiler.encode(&region, &region, (&region, cells), &packings)?;
        let send = async move { client.send_part(job, &part, tiles.into()).await.map(Into::into) };
        Ok((send, Box::new(|| ()) as _))
    })
}

/// Waits a moment. Gives null, or `{"Ok": ...}` or `{"Err": ...}`, which lasts until [`halocline_end`].
#[unsafe(no_mangle)]
pub extern "C" fn halocline_wait(transfer: &mut Transfer) -> *const c_char {
    let outcome = match transfer.ended.recv_timeout(MOMENT) {
        Ok(outcome) => outcome,
        Err(mpsc::RecvTimeoutError::Timeout) => return std::ptr::null(),
        Err(_) => Err(error!(Corrupt, "the Rust client has panicked; please report it")),
    };
    let json = serde_json::to_vec(&outcome).expect("plain data always serialises");
    transfer.outcome = CString::new(json).expect("JSON escapes zeros");
    transfer.outcome.as_ptr()
}

/// Stops a transfer if it is still running. Its memory is then Python's again.
#[unsafe(no_mangle)]
pub extern "C" fn halocline_end(transfer: Box<Transfer>) {
    transfer.task.abort();
    (transfer.give_back)();
}

fn parse<T: DeserializeOwned>(request: &CStr) -> Result<T> {
    serde_json::from_slice(request.to_bytes())
        .map_err(|cause| error!(Invalid, "the package and its library do not match: {cause}"))
}
