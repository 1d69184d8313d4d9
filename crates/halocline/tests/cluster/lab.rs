//! A cluster that lives as long as one test.

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

use halocline::{
    client::Client,
    local::{self, Cluster},
    model::{Node, Status},
};
use reqwest::Response;
use tempfile::TempDir;
use tokio::{
    process::Command,
    sync::{Semaphore, SemaphorePermit},
};

/// Turns a hang into a failure. No test depends on how long anything takes.
pub const HANG: Duration = Duration::from_secs(180);

/// One cluster runs for every four cores.
static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4)))
});

pub struct Lab {
    pub cluster: Cluster,
    /// The administrator, who may be served by any node.
    pub client: Client,
    folder: Folder,
}

/// A cluster's folder, before or after it has started. Dropping it stops the nodes.
pub struct Folder {
    dir: TempDir,
    env: Vec<(&'static str, OsString)>,
    _turn: Option<SemaphorePermit<'static>>,
}

impl Folder {
    pub async fn new() -> Self {
        Self::in_turn(Some(TURNS.acquire().await.unwrap()))
    }

    fn in_turn(_turn: Option<SemaphorePermit<'static>>) -> Self {
        let dir = TempDir::with_prefix_in("lab-", env!("CARGO_TARGET_TMPDIR")).unwrap();
        Self { dir, env: Vec::new(), _turn }
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }

    /// Sets a variable for every node.
    pub fn env(mut self, name: &'static str, value: &'static str) -> Self {
        self.env.push((name, value.into()));
        self
    }

    pub async fn start(self, flags: &str) -> Lab {
        let cluster = self.up(flags).await;
        Lab { client: Client::of(&cluster).unwrap(), cluster, folder: self }
    }

    async fn up(&self, flags: &str) -> Cluster {
        let mut command = Command::new(env!("CARGO_BIN_EXE_halocline"));
        command.arg("up").arg("--dir").arg(self.path()).args(flags.split_whitespace());
        let output = command.envs(self.env.clone()).output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Cluster::read(self.path()).unwrap()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        let stopped = local::down(self.path());
        if thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the nodes' logs and data are kept in {}", self.path().display());
        } else {
            stopped.unwrap();
        }
    }
}

impl Lab {
    /// Runs `halocline up` with these flags, and waits until it can take two losses.
    pub async fn start(flags: &str) -> Self {
        let lab = Folder::new().await.start(flags).await;
        lab.settle().await;
        lab
    }

    /// Starts another cluster with the same keys, as a trial restore has.
    pub async fn namesake(&self, flags: &str) -> Self {
        let folder = Folder::in_turn(None);
        let mut copy = Command::new("cp");
        copy.arg("-a").arg(self.folder.path().join("secrets")).arg(folder.path());
        assert!(copy.status().await.unwrap().success());
        folder.start(flags).await
    }

    /// Starts the nodes that are not running.
    pub async fn up(&mut self, flags: &str) {
        self.cluster = self.folder.up(flags).await;
        self.client = Client::of(&self.cluster).unwrap();
    }

    /// As [`Lab::up`], with a variable that only those nodes get.
    pub async fn up_with(&mut self, name: &'static str, value: impl Into<OsString>) {
        self.folder.env.push((name, value.into()));
        self.up("").await;
        self.folder.env.pop();
    }

    /// What a command line prints if it succeeds, or else its complaint.
    pub async fn command(&self, line: &str) -> Result<String, String> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_halocline"));
        command.arg("--cluster").arg(self.folder.path()).args(line.split_whitespace());
        let running = command.env_remove("HALOCLINE_TOKEN").kill_on_drop(true).output();
        let output = tokio::time::timeout(HANG, running).await.expect(line).unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    pub fn size(&self) -> usize {
        self.cluster.nodes.len()
    }

    /// A client that asks this node first.
    pub fn via(&self, node: usize) -> Client {
        Client::new([&self.cluster.nodes[node].url], &self.cluster.token).unwrap()
    }

    pub fn node_at(&self, url: &str) -> usize {
        self.cluster.nodes.iter().position(|node| node.url == url).expect("a node of this cluster")
    }

    pub async fn status(&self) -> Status {
        self.client.status().await.unwrap()
    }

    /// The live nodes that pass a test, such as being a voter.
    pub async fn nodes_where(&self, test: impl Fn(&Node) -> bool) -> Vec<usize> {
        let nodes = self.status().await.nodes.into_iter();
        nodes.filter(|node| node.alive && test(node)).map(|node| self.node_at(&node.url)).collect()
    }

    pub async fn leader(&self) -> usize {
        self.nodes_where(|node| node.leader).await[0]
    }

    /// Waits until every node is a live member, and repair has nothing left to do.
    pub async fn settle(&self) {
        self.settle_at(self.size()).await;
    }

    pub async fn settle_at(&self, members: usize) {
        eventually("the cluster is whole", async || {
            self.client.status().await.is_ok_and(|status| {
                status.nodes.len() == members
                    && status.nodes.iter().all(|node| node.alive)
                    && (status.groups_filling, status.losses_tolerable) == (0, status.copies - 1)
            })
        })
        .await;
    }

    /// One request to one node, with no token, no retry and no fail-over.
    pub async fn get(&self, node: usize, path: &str) -> Response {
        self.bare_request(node, path).send().await.unwrap()
    }

    /// The request that [`Self::get`] sends. It goes over TLS.
    pub fn bare_request(&self, node: usize, path: &str) -> reqwest::RequestBuilder {
        // The client has already installed the TLS provider that this needs.
        let http = reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
        let url = format!("{}{path}", self.cluster.nodes[node].url.replace("http:", "https:"));
        http.build().unwrap().get(url).timeout(HANG)
    }

    /// The files in which a node keeps arrays.
    pub fn files(&self, node: usize) -> Vec<PathBuf> {
        let mut files = Vec::new();
        let mut paths = vec![self.cluster.nodes[node].dir.join("shards")];
        while let Some(path) = paths.pop() {
            match fs::read_dir(&path) {
                Ok(entries) => paths.extend(entries.flatten().map(|entry| entry.path())),
                Err(_) => files.extend(path.is_file().then_some(path)),
            }
        }
        files.sort();
        files
    }

    /// Whether any node keeps parity that this job made. Its shards are numbered from 2^31.
    pub fn has_parity(&self, job: impl std::fmt::Display) -> bool {
        let folders = format!("shards/{job}.0.214748");
        (0..self.size())
            .flat_map(|it| self.files(it))
            .any(|it| it.to_string_lossy().contains(&folders))
    }

    /// Whether a job has made a file on any node. It looks in no other job's folders, so it is
    /// quick enough to catch a job that writes only briefly.
    pub fn has_written(&self, job: impl std::fmt::Display) -> bool {
        let prefix = format!("{job}.");
        let roots = self.cluster.nodes.iter().map(|node| node.dir.join("shards"));
        let mut folders = roots.flat_map(fs::read_dir).flatten().flatten();
        folders.any(|folder| {
            folder.file_name().to_string_lossy().starts_with(&prefix)
                && fs::read_dir(folder.path()).is_ok_and(|mut files| files.next().is_some())
        })
    }

    /// The size of those files on all nodes.
    pub fn stored_bytes(&self) -> u64 {
        let files = (0..self.size()).flat_map(|node| self.files(node));
        files.flat_map(fs::metadata).map(|file| file.len()).sum()
    }
}

/// Waits until something is so.
pub async fn eventually(what: &str, mut is_so: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !is_so().await {
        assert!(start.elapsed() < HANG, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
