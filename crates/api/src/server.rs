//! Accepts clients' connections, and bounds what a silent client can hold.

use std::{pin::pin, sync::Arc, time::Duration};

use halocline_core::Result;
use halocline_engine::Engine;
use halocline_outside::Gateway;
use halocline_transport::{ClientStream, Clients, Secrets};
use hyper::{
    Request,
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{io, select, time::timeout};
use tokio_io_timeout::TimeoutWriter;

use crate::{Api, gate::Connection, rate::Rates, room::Room, routes, sessions::Sessions};

/// How long a client may keep a connection, or room in the memory budget, without moving a byte.
pub const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a connection that has had its last answer is still read from.
const LINGER: Duration = Duration::from_secs(10);

/// Serves the API to `clients` until the node is shutting down and has answered those that it has.
/// Each user may make `request_rate` requests a second. With `plain_http`, tokens need no TLS on
/// loopback.
pub async fn serve(
    engine: Engine,
    gateway: Gateway,
    secrets: Arc<Secrets>,
    request_rate: u32,
    plain_http: bool,
    mut clients: Clients,
) -> Result<()> {
    let catalog = engine.catalog().clone();
    let (views, requests) = Default::default();
    let rates = Arc::new(Rates::new(request_rate));
    let sessions = Arc::new(Sessions::new(&secrets.new_token()));
    let room = Arc::new(Room::new(engine.clone()));
    let api = Api { engine, gateway, secrets, sessions, rates, room, views, requests };
    routes::witness::serve(api.clone());
    let router = routes::router(api);
    let slots = clients.slots();
    let all_slots = slots.available_permits() as u32;
    loop {
        let arrival = async { (slots.clone().acquire_owned().await, clients.accept().await) };
        let (slot, (stream, client)) = select! {
            biased;
            () = catalog.stopping() => break,
            arrival = arrival => arrival,
        };
        let has_tls = matches!(stream, ClientStream::Right(_));
        let connection = Connection { takes_tokens: has_tls || plain_http, from: client.ip() };
        let mut stream = TimeoutWriter::new(stream);
        stream.set_timeout(Some(CLIENT_TIMEOUT));
        let router = TowerToHyperService::new(router.clone());
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(connection);
            router.call(request)
        });
        let catalog = catalog.clone();
        tokio::spawn(async move {
            let mut stream = pin!(stream);
            let ended = {
                let mut connection = pin!(
                    http1::Builder::new()
                        .timer(TokioTimer::new())
                        .header_read_timeout(CLIENT_TIMEOUT)
                        .serve_connection(TokioIo::new(stream.as_mut()), service)
                );
                select! {
                    biased;
                    ended = connection.as_mut() => ended,
                    () = catalog.stopping() => {
                        connection.as_mut().graceful_shutdown();
                        connection.await
                    }
                }
            };
            match ended {
                // A request may be refused before its body has arrived. To close with that unread
                // would reset the connection, and the client could lose the answer.
                Ok(()) => {
                    let mut sink = io::sink();
                    select! {
                        _ = timeout(LINGER, io::copy(&mut stream, &mut sink)) => {}
                        () = catalog.stopping() => {}
                    }
                }
                Err(cause) => tracing::debug!(%client, %cause, "a client's connection ended"),
            }
            drop(slot);
        });
    }
    // The port stays open for peers. A new client is turned away, and tries another node.
    tokio::spawn(async move {
        loop {
            clients.accept().await;
        }
    });
    drop(slots.acquire_many(all_slots).await);
    Ok(())
}
