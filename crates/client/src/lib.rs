//! The client that the command line and the Python package share.
//!
//! Every call is safe to repeat, so a call that meets a dead, stalled or unready node moves to
//! another. A job that fails is not a failed call: its record comes back, with the cause.
//!
//! ```no_run
//! # async fn example() -> halocline_core::Result<()> {
//! use halocline_client::Client;
//! use halocline_core::Step;
//!
//! let client = Client::connect("./lab")?;
//! let sst = client.array("sst", None).await?;
//! let job = client.compute(&sst, vec![Step::Cummax { dim: "time".into() }], "peak").await?;
//! let cells = client.read_all(halocline_client::committed(&job)?).await?;
//! # Ok(()) }
//! ```

mod access;
mod arrays;
mod call;
mod cluster;
mod datasets;
mod edit;
mod encode;
mod export;
mod files;
mod hardware;
mod inspect;
mod jobs;
mod nodes;
mod probe;
mod read;
mod seal;
mod space;
mod transfer;
mod trust;

use std::{path::Path, sync::Arc, time::Duration};

use call::Call;
pub use cluster::{Cluster, Node};
pub use datasets::{Dataset, DatasetWrite};
pub use edit::{Placing, retry_conflicts};
pub use encode::Cells;
pub use export::{Chosen, Destination, ExportFormat};
use halocline_core::{Result, ensure, error};
pub use halocline_protocol::model;
pub use inspect::Plot;
pub use jobs::committed;
use nodes::Nodes;
pub use probe::{Probe, is_node_of, probe};
use reqwest::Method;
pub use transfer::blocking;
use trust::Connections;

use crate::model::{NodeId, Outlook, Status};

/// A user's handle on a cluster. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    token: Arc<str>,
    nodes: Arc<Nodes>,
    connections: Arc<Connections>,
    retry_timeout: Duration,
    /// Whether it asks the cluster for its other nodes.
    learns: bool,
}

impl Client {
    /// Finds a cluster by its folder, or by comma-separated URLs. URLs need `HALOCLINE_TOKEN`, which
    /// also takes the place of a folder's own token.
    pub fn connect(cluster: &str) -> Result<Self> {
        let token = std::env::var("HALOCLINE_TOKEN").ok().filter(|token| !token.is_empty());
        if cluster.contains("://") {
            let token = token.ok_or_else(|| {
                error!(Unauthenticated, "set HALOCLINE_TOKEN to use a cluster by its URL")
            })?;
            return Self::new(cluster.split(','), &token);
        }
        let mut local = Cluster::read(Path::new(cluster))?;
        local.token = token.unwrap_or(local.token);
        // Whichever node takes a job coordinates it, so spread the clients.
        fastrand::shuffle(&mut local.nodes);
        Self::of(&local)
    }

    /// The administrator's client for a local cluster.
    pub fn of(cluster: &Cluster) -> Result<Self> {
        let client = Self::new(cluster.nodes.iter().map(|node| &node.url), &cluster.token)?;
        client.nodes.begin_refresh();
        Ok(client)
    }

    /// A client that starts with the first of these nodes, and learns of the rest.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>, token: &str) -> Result<Self> {
        let token = token.trim();
        ensure!(
            token.bytes().all(|byte| byte.is_ascii_graphic()),
            Unauthenticated,
            "the token has spaces or other characters that no token has; copy it again"
        );
        Ok(Self {
            token: token.into(),
            nodes: Arc::new(Nodes::new(urls)?),
            connections: Arc::new(Connections::new(token)),
            retry_timeout: Duration::from_secs(30),
            learns: true,
        })
    }

    /// A client for another user of the same cluster, which starts with a node drawn at random.
    pub fn for_token(&self, token: &str) -> Result<Self> {
        let client = Self::new(self.nodes.shuffled(), token)?;
        client.nodes.begin_refresh();
        Ok(client.with_retry_timeout(self.retry_timeout))
    }

    /// Sets how long a call keeps trying after its first failure. The default is 30 seconds.
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self }
    }

    /// Has it ignore `HTTPS_PROXY` and the like.
    pub fn without_proxy(self) -> Self {
        let mut connections = Connections::new(&self.token);
        connections.is_direct = true;
        Self { connections: Arc::new(connections), ..self }
    }

    /// Stops it from looking for more nodes than it was given, so that every read goes through those.
    pub fn with_given_nodes_only(self) -> Self {
        Self { learns: false, ..self }
    }

    /// Tells it that the cluster has answered before. Its first call then keeps trying like any
    /// other, where it would fail at once if no node listened.
    pub fn resumed(self) -> Self {
        self.nodes.assume_answered();
        self
    }

    /// The URL of the node that it asks first, which has answered if any node has.
    pub fn node_url(&self) -> String {
        self.nodes.current().origin().ascii_serialization()
    }

    /// The URLs of all the nodes that it knows, with [`Client::node_url`] first.
    pub fn node_urls(&self) -> Vec<String> {
        self.nodes.known().iter().map(|url| url.origin().ascii_serialization()).collect()
    }

    /// What tells its cluster from any other.
    pub fn fingerprint(&self) -> &str {
        trust::fingerprint_in(&self.token)
    }

    /// How the cluster stands.
    pub async fn status(&self) -> Result<Status> {
        self.nodes.begin_refresh();
        let status: Status = self.json(Call::get(&["status"])).await?;
        self.nodes.learn(status.nodes.iter().filter(|node| node.alive).map(|node| &node.url));
        Ok(status)
    }

    /// As [`Client::status`], but a node is alive only if it also answers a call now.
    pub async fn call_roll(&self) -> Result<Status> {
        self.json(Call::get(&["status"]).query("roll_call", true)).await
    }

    /// Starts to drain the node with this id, URL or address, and gives its id.
    pub async fn drain(&self, node: &str) -> Result<String> {
        self.steer(Method::POST, node, &["drain"]).await
    }

    /// Ends a node's drain, and gives its id.
    pub async fn undo_drain(&self, node: &str) -> Result<String> {
        self.steer(Method::DELETE, node, &["drain"]).await
    }

    /// Has a drained or dead node retired for good, and gives its id.
    pub async fn remove_node(&self, node: &str) -> Result<String> {
        self.steer(Method::DELETE, node, &[]).await
    }

    /// Whether the nodes with these ids, URLs or addresses may be stopped now, all at once.
    pub async fn can_stop(&self, nodes: &[impl AsRef<str>]) -> Result<Outlook> {
        self.json(Call::get(&["nodes", &node_list(nodes), "can-stop"])).await
    }

    /// Reserves those nodes for a planned stop. The error is `Conflict` if they may not be stopped.
    pub async fn reserve(&self, nodes: &[impl AsRef<str>], period: Duration) -> Result<()> {
        let call = Call::new(Method::PUT, &["nodes", &node_list(nodes), "reservation"]);
        self.bytes(call.query("seconds", period.as_secs())).await.map(drop)
    }

    /// Ends their reservation.
    pub async fn release(&self, nodes: &[impl AsRef<str>]) -> Result<()> {
        let call = Call::new(Method::DELETE, &["nodes", &node_list(nodes), "reservation"]);
        self.bytes(call).await.map(drop)
    }

    async fn steer(&self, method: Method, node: &str, rest: &[&str]) -> Result<String> {
        let call = Call::new(method, &[&["nodes", without_scheme(node)], rest].concat());
        self.json(call).await.map(|NodeId { id }| id)
    }
}

fn node_list(nodes: &[impl AsRef<str>]) -> String {
    Vec::from_iter(nodes.iter().map(|node| without_scheme(node.as_ref()))).join(",")
}

fn without_scheme(node: &str) -> &str {
    node.split_once("://").map_or(node, |(_, addr)| addr.trim_end_matches('/'))
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A new id for a request. Sending the request again with the same id is harmless.
pub fn request_id() -> String {
    uuid::Uuid::new_v4().to_string()
}
