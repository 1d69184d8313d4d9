//! Calls between nodes over mutual TLS, on the same port as clients' HTTP.
//!
//! - [`Secrets`] are the cluster's keys. Only a process that has them can call a node's handler.
//! - A [`Transport`] makes calls. It keeps at most four connections to a peer: for bulk data, for
//!   other long requests, for the catalog, and for the rest. Each is made on first use and closed
//!   when idle.
//! - The catalog's calls are answered on a runtime of their own, which also carries the urgent ones.
//! - [`Transport::serve`] answers peers, and passes other connections on as [`Clients`].

mod answer;
mod caller;
mod certificate;
mod constrained;
mod frame;
mod intake;
mod link;
mod listener;
mod outbox;
mod read_ahead;
mod release;
mod secrets;
mod socket;
mod tls;

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use halocline_core::{Result, error};
use halocline_platform::{Channel, Handler, Inflow, Network};
use tokio::{net::TcpListener, runtime::Handle, time::Instant};

use caller::Pool;
pub use certificate::Certificate;
pub use constrained::constrained_ca;
#[doc(hidden)]
pub use frame::message_lengths;
pub use listener::{ClientStream, Clients};
pub use release::PROTOCOL;
pub use secrets::Secrets;
use tls::Tls;
pub use tls::host_of;

/// One node's end of the network.
pub struct Transport {
    advertise: String,
    tls: Tls,
    pool: Arc<Pool>,
    /// Weak, since the handler usually owns this transport.
    handler: OnceLock<Weak<dyn Handler>>,
}

impl Transport {
    /// The transport of the node that others reach at `advertise`, a `host:port`. It shows the
    /// `public` certificate to all but nodes and Halocline's own clients.
    pub fn new(
        secrets: &Secrets,
        advertise: &str,
        public: Option<Certificate>,
        catalog_runtime: Handle,
    ) -> Result<Arc<Self>> {
        let tls = Tls::new(secrets, advertise, public)?;
        let pool = Pool::new(tls.clone(), catalog_runtime);
        Ok(Arc::new(Self { advertise: advertise.to_owned(), tls, pool, handler: OnceLock::new() }))
    }

    /// Answers peers with `handler`, until the result is dropped. Call it once.
    pub fn serve(&self, socket: TcpListener, handler: Arc<dyn Handler>) -> Clients {
        assert!(self.handler.set(Arc::downgrade(&handler)).is_ok(), "a transport serves once");
        listener::listen(socket, self.tls.clone(), handler, self.pool.catalog_runtime.clone())
    }
}

impl Network for Transport {
    fn call(
        &self,
        addr: &str,
        channel: Channel,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes>> {
        if addr != self.advertise {
            return self.pool.clone().call(addr.to_owned(), channel, request).boxed();
        }
        let handler = self.handler.get().and_then(Weak::upgrade);
        async move {
            let handler = handler.ok_or_else(|| error!(Unavailable, "this node is not serving"))?;
            Ok(handler.handle(channel, request).await)
        }
        .boxed()
    }

    fn inflows(&self) -> BTreeMap<String, Inflow> {
        self.pool.inflows()
    }

    fn keep_queues_short(&self, time: Duration) {
        self.pool.intake.narrow_for(time);
    }

    fn catalog_runtime(&self) -> Option<Handle> {
        Some(self.pool.catalog_runtime.clone())
    }

    fn last_heard(&self, addr: &str) -> Option<Instant> {
        if addr == self.advertise { Some(Instant::now()) } else { self.pool.last_heard(addr) }
    }
}
