//! What an administrator does about backups, as the command line does it.

mod seeded;

use std::time::Duration;

use halocline_catalog::Version;
use halocline_core::{ErrorKind, Result};
use halocline_protocol::model::{Backup, NewBackup, RestoreBackup};
use parking_lot::Mutex;
pub(crate) use seeded::run;
use tokio::task::JoinHandle;

use crate::{Client, Cluster, client::USER, workload::NAMES};

/// Where the backups go.
const VAULT: &str = "file:///vault";
/// The nodes that may fail at a command before it is given up.
const TRIES: usize = 3;

/// One run of `backup` or `restore-backup`.
#[derive(Clone)]
pub enum Command {
    /// A backup.
    Save(NewBackup),
    /// A restore, or a check.
    Restore(RestoreBackup),
}

impl Command {
    /// Backs up everything.
    pub fn save(request_id: &str) -> Self {
        Self::Save(NewBackup { request_id: request_id.into(), url: VAULT.into(), verify: false })
    }

    /// Restores `only` these names of the newest backup, or else all.
    pub fn restore(request_id: &str, only: &[&str]) -> Self {
        let (request_id, only) = (request_id.into(), only.iter().map(|&it| it.into()).collect());
        let url = VAULT.into();
        Self::Restore(RestoreBackup { request_id, url, backup: None, only, check: false })
    }

    /// Has a node take it up. That goes on with it even if nobody waits.
    pub async fn start(
        &self,
        cluster: &Cluster,
        node: usize,
    ) -> Result<JoinHandle<Result<Backup>>> {
        let (command, tally) = (self.clone(), Mutex::default());
        let start = async move |engine: halocline_engine::Engine| {
            Ok(tokio::spawn(async move {
                match &command {
                    Self::Save(it) => engine.backups().save("admin", it, &tally).await?,
                    Self::Restore(it) => engine.backups().restore("admin", it, &tally).await?,
                }
                Ok(tally.into_inner())
            }))
        };
        cluster.ask(node, start).await
    }

    /// How it ends on one node. None if the node falls silent.
    async fn run_on(&self, cluster: &Cluster, node: usize) -> Option<Result<Backup>> {
        let mut task = self.start(cluster, node).await.ok()?;
        loop {
            if let Some(ending) = cluster.within(Duration::from_secs(1), &mut task).await {
                return ending.ok();
            }
            let ping = cluster.ask(node, async |_| Ok(()));
            cluster.within(Duration::from_secs(2), ping).await?.ok()?;
        }
    }

    /// Runs it from the first node on, and moves to the next whenever one fails.
    pub async fn run(&self, cluster: &Cluster) -> Result<Backup> {
        let (mut node, mut failures) = (0, 0);
        loop {
            match self.run_on(cluster, node).await {
                Some(Err(cause))
                    if cause.kind == ErrorKind::Unavailable && failures + 1 < TRIES =>
                {
                    tracing::info!(node, %cause, "a command moves on");
                    failures += 1;
                }
                Some(ending) => return ending,
                None => cluster.sleep(Duration::from_millis(100)).await,
            }
            node = (node + 1) % cluster.machines.len();
        }
    }
}

/// All that a restore must bring back of a version.
#[derive(Debug, PartialEq)]
pub struct Kept {
    /// Its name.
    pub name: String,
    /// Its number.
    pub number: u64,
    /// Its date, author, history and labels, and the hash of its cells.
    pub contents: String,
}

impl Client<'_> {
    /// The readable versions, whether or not this client's requests made them.
    async fn listed(&self) -> Vec<Version> {
        let mut all = Vec::new();
        for name in NAMES {
            let list = self.insist("a list", async move |it| it.catalog().versions(name, 0).await);
            all.extend(list.await.into_iter().flat_map(|it| it.versions));
        }
        all
    }

    /// Every readable version.
    pub async fn kept(&self) -> Vec<Kept> {
        let mut all = Vec::new();
        for version in self.listed().await {
            let Version { name, number, created_ms, user, description, labels, .. } =
                version.clone();
            let cells = self.insist("cells", async move |engine| {
                engine.catalog().labels(&version.labels).await?;
                engine.reader().read(USER, &version, &version.schema.region).await
            });
            match cells.await.map(|cells| blake3::hash(&cells)) {
                Ok(hash) => {
                    let contents = format!("{created_ms} {user} {description} {labels:?} {hash}");
                    all.push(Kept { name, number, contents });
                }
                Err(cause) => assert_eq!(cause.kind, ErrorKind::Gone, "{cause}"),
            }
        }
        all
    }
}
