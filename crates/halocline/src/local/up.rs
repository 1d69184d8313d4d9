//! Starting, restarting and growing a local cluster.

use std::{
    fs,
    num::NonZero,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use halocline_transport::Secrets;
use tokio::process::Command;

use super::{
    Cluster, Node, down,
    folder::{self, Remembered},
    ports,
    process::Process,
    ready,
};
use crate::node::{Permit, Settings, cores, default_memory, origin};

/// Five nodes hold the catalog, so that it survives the loss of any two.
const VOTERS: usize = 5;
/// The addresses that each node is given to find the cluster by.
const SEEDS: usize = 8;

/// What [`up`] is asked for.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(skip)]
pub struct Up {
    /// The number of nodes. Needed the first time; later, a larger number grows the cluster
    #[arg(long, value_name = "N")]
    pub nodes: Option<usize>,
    /// Node 0's port. Node 1 takes the next, and so on [default: free ports]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub port: Option<u16>,
    /// Start just this node of an existing cluster, counted from 0
    #[arg(long, value_name = "INDEX")]
    pub only: Option<usize>,
    /// Pretend that the nodes are dealt out to this many racks, named rack0, rack1 and so on
    #[arg(long, value_name = "N")]
    pub racks: Option<NonZero<usize>>,
    /// For the nodes that start now, and for those that start later.
    #[command(flatten)]
    pub settings: Settings,
}

/// Starts the nodes in `dir` that are not running, each as a detached process of `binary`, and
/// returns once they are members and the cluster takes jobs.
///
/// If [`Up::only`] leaves most of the cluster stopped, or most folders are sealed or have been put
/// back from a backup, it returns once the nodes listen.
pub async fn up(binary: &Path, dir: &Path, asked: &Up) -> Result<Cluster> {
    if !dir.exists() {
        asked.node_count(0, &Remembered::default())?;
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    }
    let dir = dir.canonicalize()?;
    let _lock = folder::lock(&dir)?;
    let (known, known_token) = Cluster::find(&dir)?.map(|it| (it.nodes, it.token)).unzip();
    let known = known.unwrap_or_default();
    let mut remembered = Remembered::read(&dir)?;
    let count = asked.node_count(known.len(), &remembered)?;
    remembered.racks = asked.racks.or(remembered.racks);
    remembered.settings = asked.settings.or(&remembered.settings);
    remembered.settings.certificate()?;

    // A recovery revokes the first token, and leaves another in the folder.
    let first_token = secrets(&dir, &remembered)?.admin_token().to_owned();
    let token = known_token.filter(|_| remembered.founded).unwrap_or(first_token);
    let mut running = ready::running(&dir, &known).await;
    running.resize(count, false);
    let is_wanted = |&index: &usize| {
        !running[index]
            && asked.only.map_or(!Process::new(&dir, index).is_removed(), |only| only == index)
    };
    let starting: Vec<usize> = (0..count).filter(is_wanted).collect();
    starting.iter().for_each(|&index| running[index] = true);

    let addresses = addresses(&dir, &known, count, asked.port)?;
    // What answered at a port that is taken would be another cluster's node.
    for &index in &starting {
        ports::check_free(&addresses[index], index).await?;
    }
    ready::check_no_twins(&dir, &known, &token).await?;
    remembered.write(&dir)?;
    adopt_copy(&dir, count)?;
    let permit = Permit::of(&secrets_dir(&dir));
    if !remembered.founded {
        permit.grant()?;
    } else if count == 1 {
        // A lone node whose folder was erased has no cluster to join. It says so if it needs this
        // and the disk is full.
        permit.grant().ok();
    }
    let launch = Launch { binary, dir: &dir, remembered: &remembered, addresses, running };
    let outcome = launch.run(known, token, &starting, asked.only.is_none()).await;
    if outcome.is_err() && !remembered.founded {
        down::stop(Process::all(&dir)?)?;
    }
    let cluster = outcome?;
    remembered.founded |= asked.only.is_none();
    remembered.write(&dir)?;
    Ok(cluster)
}

impl Up {
    /// The size that the cluster is to have, if the request makes sense.
    fn node_count(&self, known: usize, earlier: &Remembered) -> Result<usize> {
        let count = self.nodes.unwrap_or(known);
        let copies = self.settings.or(&earlier.settings).copy_count();
        ensure!(count > 0, "there is no cluster here yet; give --nodes, such as --nodes 5");
        ensure!(
            count >= known,
            "this cluster has {known} nodes, and cannot shrink this way; see `halocline node remove`"
        );
        ensure!(
            !earlier.founded || copies == earlier.settings.copy_count(),
            "a cluster's copies cannot change; leave out --copies, or use another --dir"
        );
        ensure!(
            copies == 1 || count >= VOTERS,
            "surviving two losses takes {VOTERS} nodes or more, not {count}; \
             on a workstation, ask for --copies 1, which survives none"
        );
        ensure!(
            self.only.is_none_or(|only| only < known && count == known),
            "--only restarts one existing node, counted from 0, and this cluster has {known}"
        );
        Ok(count)
    }
}

/// A cluster's whole folder holds every node, so a copy of it simply goes on from where it was.
fn adopt_copy(dir: &Path, count: usize) -> Result<()> {
    if origin::is_copy(dir) {
        let nodes = (0..count).map(|index| Process::new(dir, index).dir);
        let copies = Vec::from_iter(nodes.filter(|node| origin::is_copy(node)));
        copies.iter().try_for_each(|node| origin::check_not_mixed(node))?;
        copies.iter().try_for_each(|node| origin::stamp(node))?;
        return origin::stamp(dir);
    }
    origin::renew(dir);
    Ok(())
}

/// Has a local cluster's clients use another administrator's token from now on.
pub(crate) fn replace_token(dir: &Path, token: &str) -> Result<()> {
    let _lock = folder::lock(dir)?;
    let cluster = Cluster { token: token.into(), ..Cluster::read(dir)? };
    folder::write_cluster(dir, &cluster)
}

pub(crate) fn secrets_dir(dir: &Path) -> PathBuf {
    dir.join("secrets")
}

fn secrets(dir: &Path, remembered: &Remembered) -> Result<Secrets> {
    let dir = secrets_dir(dir);
    Ok(if remembered.founded || dir.exists() {
        Secrets::load(&dir)
    } else {
        Secrets::create(&dir)
    }?)
}

/// Known nodes keep their addresses.
fn addresses(dir: &Path, known: &[Node], count: usize, first: Option<u16>) -> Result<Vec<String>> {
    let ports = match first {
        Some(first) if count == known.len() => {
            ensure!(
                known[0].url.ends_with(&format!(":{first}")),
                "this cluster's nodes keep their ports, and node 0 is at {}; leave out --port",
                known[0].url
            );
            Vec::new()
        }
        None if count == known.len() => Vec::new(),
        Some(first) => ports::counted_from(first, known.len()..count)?,
        None => ports::claim(dir, count - known.len())?,
    };
    let old = known.iter().map(|node| node.url.trim_start_matches("http://").to_owned());
    Ok(old.chain(ports.iter().map(|port| format!("127.0.0.1:{port}"))).collect())
}

struct Launch<'a> {
    binary: &'a Path,
    dir: &'a Path,
    remembered: &'a Remembered,
    addresses: Vec<String>,
    /// Whether each node runs, or is about to.
    running: Vec<bool>,
}

impl Launch<'_> {
    async fn run(
        &self,
        known: Vec<Node>,
        token: String,
        starting: &[usize],
        allows_removed: bool,
    ) -> Result<Cluster> {
        let mut pids: Vec<u32> = known.iter().map(|node| node.pid).collect();
        pids.resize(self.addresses.len(), 0);
        let is_put_back =
            |&&index: &&usize| origin::is_put_back(&Process::new(self.dir, index).dir);
        let put_back: Vec<usize> = starting.iter().filter(is_put_back).copied().collect();
        let is_sealed = |&index: &usize| origin::is_sealed(&Process::new(self.dir, index).dir);
        let sealed: Vec<usize> = (0..self.addresses.len()).filter(is_sealed).collect();
        for &index in starting {
            pids[index] = Process::new(self.dir, index).start(self.command(index))?;
        }
        let node = |(index, pid): (usize, u32)| {
            let (process, address) = (Process::new(self.dir, index), &self.addresses[index]);
            Node {
                url: format!("http://{address}"),
                pid: process.pid().unwrap_or(pid),
                dir: process.dir,
            }
        };
        let nodes: Vec<Node> = pids.into_iter().enumerate().map(node).collect();
        let first = self.running.iter().position(|&runs| runs).unwrap_or(0);
        let cluster = Cluster { url: nodes[first].url.clone(), token, nodes };
        folder::write_cluster(self.dir, &cluster)?;

        let members =
            (0..cluster.nodes.len()).filter(|&it| !Process::new(self.dir, it).is_removed());
        let stopped = members
            .clone()
            .filter(|it| !self.running[*it] || put_back.contains(it) || sealed.contains(it))
            .count();
        let has_majority = 2 * stopped < members.count().min(VOTERS);
        let goal = if has_majority { ready::Goal::TakesJobs } else { ready::Goal::Listens };
        ready::wait(self.dir, &cluster, starting, goal, allows_removed).await?;
        if !has_majority && !sealed.is_empty() {
            eprintln!("The cluster is sealed, and waits for `halocline resume`.");
        } else if !has_majority && !put_back.is_empty() {
            eprintln!(
                "{} of the nodes' folders are copies. If they came from a backup, the cluster \
                 waits for `halocline recover --restored`.",
                put_back.len()
            );
        }
        Ok(cluster)
    }

    fn command(&self, index: usize) -> Command {
        let mut settings = self.remembered.settings.clone();
        // Twice a fair share, so that a busy node can use the cores that others leave idle.
        let share = (2 * cores()).div_ceil(self.addresses.len()).min(cores());
        let threads = *settings.threads.get_or_insert(share as u32);
        let own_bytes = halocline_platform::real::memory_bytes() / self.addresses.len() as u64;
        settings.memory.get_or_insert(default_memory(own_bytes, threads as usize));
        let mut command = Command::new(self.binary);
        command.arg("node").arg("--dir").arg(Process::new(self.dir, index).dir);
        command.arg("--secrets").arg(secrets_dir(self.dir)).arg("--portable");
        command.args(["--listen", &self.addresses[index], "--join", &self.seeds(index).join(",")]);
        command.args(self.remembered.racks.map(|racks| format!("--rack=rack{}", index % racks)));
        command.args(settings.flags());
        command
    }

    /// The first seed founds the cluster if its disk is empty. Once there is a cluster, no node is
    /// its own seed, so an erased one can only join.
    fn seeds(&self, me: usize) -> Vec<&str> {
        let mut seeds: Vec<usize> = (0..self.addresses.len()).collect();
        if self.remembered.founded && seeds.len() > 1 {
            seeds.remove(me);
            seeds.sort_by_key(|&index| !self.running[index]);
        }
        seeds.into_iter().take(SEEDS).map(|index| self.addresses[index].as_str()).collect()
    }
}
