//! The HTTP API and Zarr URLs.
//!
//! Any node answers any request, and keeps nothing between requests but caches, so a client may
//! repeat a call on another node at any time. `docs/http.md` is the reference, and [`model`] has
//! the JSON types.

mod body;
mod explain;
mod extract;
mod failure;
mod gate;
mod grant;
mod history;
mod loan;
mod monitor;
mod picture;
mod present;
mod rate;
mod room;
mod routes;
mod server;
mod sessions;
mod synthetic;
mod turns;
mod unread;

use std::{panic::resume_unwind, sync::Arc};

use halocline_catalog::Catalog;
use halocline_core::panics;
use halocline_engine::Engine;
use halocline_outside::Gateway;
pub use halocline_protocol::model;
use halocline_transport::Secrets;
pub use present::node_url;
pub use routes::contents::{listed, wanted};
pub use server::serve;

/// What every handler is given.
#[derive(Clone)]
struct Api {
    engine: Engine,
    gateway: Gateway,
    secrets: Arc<Secrets>,
    sessions: Arc<sessions::Sessions>,
    rates: Arc<rate::Rates>,
    room: Arc<room::Room>,
    views: Arc<routes::zarr::Views>,
    requests: Arc<monitor::Requests>,
}

impl Api {
    fn catalog(&self) -> &Catalog {
        self.engine.catalog()
    }
}

/// Runs work that grows with a body or with labels, off the async threads.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let task = tokio::task::spawn_blocking(panics::inherit(work));
    task.await.unwrap_or_else(|stopped| resume_unwind(stopped.into_panic()))
}

/// The same for work on this much text. A little takes less time than handing it to another thread.
async fn blocking_if_long<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes as u64 <= body::SMALL_BYTES { work() } else { blocking(work).await }
}
