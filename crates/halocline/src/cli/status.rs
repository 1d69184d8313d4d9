//! `halocline status`.

use std::time::Duration;

use anyhow::Result;
use halocline_core::{Error, ErrorKind, error};
use tokio::time::{sleep, timeout};

use super::nodes::{POLL, awaits_nodes, held_up, reserved, suspected, watch};
use crate::{
    client::Client,
    model::{DeadNode, Node, Phase, Racks, Status},
    node::duration,
    output::{Output, counted, headed, size},
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("waits").multiple(true))]
pub struct Arguments {
    /// First wait until nothing is left to repair or to move
    #[arg(long, group = "waits")]
    wait: bool,
    /// First wait until every node is alive and every copy is checked, even if none answers yet
    #[arg(long, group = "waits")]
    wait_healthy: bool,
    /// Fail if the wait takes longer than this, such as 10m
    #[arg(long, value_name = "TIME", value_parser = duration, requires = "waits")]
    timeout: Option<Duration>,
}

impl Arguments {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        let mut last = String::from("No node has answered.");
        let mut left = |status: &Status| {
            last = summary(status);
            let waits = self.wait && !status.settled || self.wait_healthy && !status.healthy;
            Ok(waits.then_some(status.repair_bytes + status.move_bytes))
        };
        let mut look = async || {
            let status = watch(client, "Copying", out, &mut left).await?;
            let is_over = !self.wait_healthy || client.call_roll().await?.healthy;
            Ok(is_over.then_some(status))
        };
        let watching = async {
            loop {
                match look().await {
                    Ok(Some(status)) => return Ok(status),
                    Err(cause) if !(self.wait_healthy && is_passing(&cause)) => return Err(cause),
                    _ => sleep(POLL).await,
                }
            }
        };
        let watched = timeout(self.timeout.unwrap_or(Duration::MAX), watching).await;
        let status = watched.map_err(|_| error!(Unavailable, "the wait timed out. {last}"))??;
        out.show(&status, format_args!("{}\n\n{}", nodes(&status), summary(&status)));
        Ok(())
    }
}

fn is_passing(cause: &anyhow::Error) -> bool {
    cause.downcast_ref::<Error>().is_some_and(|cause| cause.kind == ErrorKind::Unavailable)
}

fn nodes(status: &Status) -> String {
    let row = |node: &Node| {
        let state = match node.phase {
            _ if !node.alive => "silent",
            Phase::Joining | Phase::Serving if node.suspicion.is_some() => "suspect",
            Phase::Joining => "joining",
            Phase::Serving => "alive",
            Phase::Draining => "draining",
            Phase::Drained => "drained",
            Phase::Leaving => "leaving",
        };
        let role = match (node.leader, node.voter) {
            (true, _) => "leader",
            (_, true) => "voter",
            _ => "",
        };
        [
            node.id.clone(),
            node.url.clone(),
            node.rack.clone().unwrap_or("-".into()),
            node.release.clone(),
            state.into(),
            size(node.stored_bytes),
            size(node.free_bytes),
            role.into(),
        ]
    };
    let headings = ["NODE", "URL", "RACK", "RELEASE", "STATE", "KEEPS", "FREE", "CATALOG"];
    headed(headings, status.nodes.iter().map(row).chain(status.dead_nodes.iter().map(dead)))
}

fn dead(node: &DeadNode) -> [String; 8] {
    let rack = node.rack.as_deref().unwrap_or("-");
    [&node.id, &node.url, rack, &node.release, "dead", "-", "-", ""].map(String::from)
}

/// What an operator must know about the nodes and disks that cannot serve.
fn troubles(status: &Status) -> impl Iterator<Item = String> {
    let listed = status.nodes.iter().map(|node| (&node.url, &node.trouble));
    let all = listed.chain(status.dead_nodes.iter().map(|node| (&node.url, &node.trouble)));
    let causes = all.filter_map(|(url, trouble)| {
        Some(format!("Node {url} is running but cannot serve: {}.", trouble.as_ref()?))
    });
    let needed = status.dead_nodes.iter().filter(|node| node.has_last_copy);
    let disks = status.nodes.iter().flat_map(|node| {
        node.failed_disks.iter().map(|disk| {
            format!("Node {} goes on without its disk {}: {}.", node.url, disk.dir, disk.fault)
        })
    });
    let inodes = status.nodes.iter().filter(|node| node.lacks_inodes).map(|node| {
        format!("Node {} has a disk with too few inodes left, which counts as full.", node.url)
    });
    causes.chain(disks).chain(inodes).chain(needed.map(|node| {
        format!("Node {} may have the last copy of some data, so keep its disk.", node.url)
    }))
}

fn summary(status: &Status) -> String {
    let alive = status.nodes.iter().filter(|node| node.alive).count();
    let jobs = if status.ready { "takes jobs" } else { "does not take jobs now" };
    let safety = match (status.copies, status.losses_tolerable) {
        _ if status.groups_unavailable > 0 => format!(
            "Some cells may be unreadable now: no live node is known to have all of {}. \
             Start the nodes that are down, and keep their disks.",
            counted(status.groups_unavailable, "replica set")
        ),
        (1, _) => "It keeps one copy, and survives no loss.".into(),
        (copies, 0) => format!("It keeps {copies} copies, but survives no further loss."),
        (copies, losses) => {
            format!(
                "It keeps {copies} copies, and survives the loss of {}.",
                counted(losses, "node")
            )
        }
    };
    let repair = match status.groups_filling {
        0 => String::new(),
        sets => format!(
            " Repair is under way in {}, with {} to check or copy.",
            counted(sets, "replica set"),
            size(status.repair_bytes)
        ),
    };
    let moves = match status.move_bytes {
        0 => String::new(),
        bytes => format!(" About {} is still to move.", size(bytes)),
    };
    let scrub = status.oldest_check_seconds.map_or(String::new(), |seconds| {
        let age = humantime::format_duration(Duration::from_secs(seconds));
        format!("\nThe oldest check of a stored file was at most {age} ago.")
    });
    let racks = status.racks.map(|it| racks(status, it)).unwrap_or_default();
    let hosts = status.hosts.and_then(|it| hosts(status, it)).unwrap_or_default();
    let notes = status
        .nodes
        .iter()
        .flat_map(|node| [suspected(node), held_up(node), awaits_nodes(node), reserved(node)])
        .flatten();
    let notes: String = notes.chain(troubles(status)).map(|it| format!("\n{it}")).collect();
    format!(
        "The cluster {jobs}, with {alive} of {} alive. {safety}{repair}{moves}{scrub}{racks}{hosts}{notes}",
        counted(status.nodes.len(), "node")
    )
}

fn racks(status: &Status, racks: Racks) -> String {
    let Racks { count, most_copies, most_voters, .. } = racks;
    let shared = match most_copies {
        0 | 1 => "No rack has two copies of anything".into(),
        most => format!("Some data has {most} copies in one rack"),
    };
    let verdict = if racks.survives_loss { "survives" } else { "would not survive" };
    let advice = match status.nodes.iter().filter(|node| node.rack.is_none()).count() {
        0 if status.healthy && status.settled && (most_copies > 1 || !racks.survives_loss) => {
            " Keeping them apart takes three racks of about equal size.".into()
        }
        0 => String::new(),
        loose => format!(" No rack is given for {}.", counted(loose, "node")),
    };
    format!(
        "\nIt is in {}, and {verdict} the loss of any one. {shared}, and the most voters in one is \
         {most_voters}.{advice}",
        counted(count, "rack")
    )
}

/// What it means that some nodes share a host, if any do.
fn hosts(status: &Status, hosts: Racks) -> Option<String> {
    let Racks { count, most_copies, most_voters, survives_loss } = hosts;
    let verdict = match (count, survives_loss) {
        _ if count as usize == status.nodes.len() => return None,
        (1, _) => "one machine, so it would not survive the loss of that machine, or of a disk \
                   that they share"
            .into(),
        (_, true) if most_copies <= 1 => {
            format!("{count} hosts, and it survives the loss of any one")
        }
        _ => format!(
            "{count} hosts, and it {} the loss of any one. The most copies on one host is \
             {most_copies}, and the most voters {most_voters}. Keeping them apart takes three \
             live hosts of about equal size",
            if survives_loss { "survives" } else { "would not survive" }
        ),
    };
    Some(format!("\nIts nodes are on {verdict}."))
}
