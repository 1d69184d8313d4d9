//! Running, stopping, draining and removing nodes.

use std::time::Duration;

use anyhow::Result;
use halocline_core::{ErrorKind, error};
use serde_json::json;
use tokio::time::sleep;

use super::Shown;
use crate::{
    client::Client,
    model::{Node, Phase, Status, Suspicion},
    node,
    output::{Output, Unit, join, size},
};

pub const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, arg_required_else_help = true)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Option<Command>,
    #[command(flatten)]
    pub options: Option<node::Options>,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Succeed if the cluster would take jobs without these nodes, and could lose one more
    CanStop {
        /// Their ids, URLs or HOST:PORTs
        #[arg(required = true)]
        nodes: Vec<String>,
        /// Wait until that is so
        #[arg(long)]
        wait: bool,
    },
    /// Reserve nodes for a planned stop if that is safe, so that no repair starts. It needs the administrator's token
    Reserve {
        /// Their ids, URLs or HOST:PORTs
        #[arg(required = true)]
        nodes: Vec<String>,
        /// How long the reservation lasts, up to a week
        #[arg(long = "for", value_name = "TIME", default_value = "1h")]
        period: humantime::Duration,
        /// Wait until it is safe
        #[arg(long)]
        wait: bool,
    },
    /// End the reservation of some nodes. It needs the administrator's token
    Release {
        /// Their ids, URLs or HOST:PORTs
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Give a node no new data, and move its data to the others. It needs the administrator's token
    Drain {
        /// Its id, URL or HOST:PORT
        node: String,
        /// Return only once it keeps nothing
        #[arg(long)]
        wait: bool,
        /// Stop draining it, let it take its share again, and trust it if it had miscalculated
        #[arg(long, conflicts_with = "wait")]
        undo: bool,
    },
    /// Retire a drained or dead node for good. It needs the administrator's token
    Remove {
        /// Its id, URL or HOST:PORT
        node: String,
    },
}

impl Command {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        let (id, text) = match self {
            Self::CanStop { nodes, wait } => return can_stop(client, &nodes, wait, out).await,
            Self::Reserve { nodes, period, wait } => {
                return reserve(client, &nodes, period, wait, out).await;
            }
            Self::Release { nodes } => {
                client.release(&nodes).await?;
                out.show(
                    &json!({"nodes": nodes}),
                    format_args!("Released {}.", nodes.join(" and ")),
                );
                return Ok(());
            }
            Self::Drain { node, undo: true, .. } => {
                (client.undo_drain(&node).await?, "is not draining.".into())
            }
            Self::Drain { node, wait: false, .. } => {
                let id = client.drain(&node).await?;
                (id, "is draining. `halocline status` shows what is left.".into())
            }
            Self::Drain { node, .. } => {
                let id = client.drain(&node).await?;
                wait_until_drained(client, &id, out).await?;
                (id, "is drained, and can be removed.".into())
            }
            Self::Remove { node } => {
                let id = client.remove_node(&node).await?;
                let left = |status: &Status| {
                    Ok(status.nodes.iter().find(|it| it.id == id).map(|it| it.stored_bytes))
                };
                let text = match watch(client, "Removing", out, left).await?.repair_bytes {
                    0 => "has been removed.".into(),
                    bytes => format!("has been removed. Repair has {} to copy.", size(bytes)),
                };
                (id, text)
            }
        };
        out.show(&json!({"id": id}), format_args!("Node {id} {text}"));
        Ok(())
    }
}

async fn can_stop(client: &Client, nodes: &[String], wait: bool, out: Output) -> Result<()> {
    let mut outlook = client.can_stop(nodes).await?;
    while wait && !outlook.safe {
        sleep(POLL).await;
        outlook = client.can_stop(nodes).await?;
    }
    let nodes = nodes.join(" and ");
    if outlook.safe {
        out.show(&outlook, format_args!("It is safe to stop {nodes}."));
        return Ok(());
    }
    out.show(&outlook, "");
    let reasons = outlook.reasons.join(", and ");
    Err(Shown(error!(Conflict, "it is not safe to stop {nodes}: {reasons}")).into())
}

async fn reserve(
    client: &Client,
    nodes: &[String],
    period: humantime::Duration,
    wait: bool,
    out: Output,
) -> Result<()> {
    loop {
        match client.reserve(nodes, *period).await {
            Err(error) if wait && error.kind == ErrorKind::Conflict => sleep(POLL).await,
            outcome => break outcome?,
        }
    }
    let (named, listed) = (nodes.join(" and "), nodes.join(" "));
    out.show(
        &json!({"nodes": nodes, "seconds": period.as_secs()}),
        format_args!(
            "You may stop {named} for {period}. Afterwards, run `halocline node release {listed}`."
        ),
    );
    Ok(())
}

/// Says how much longer a node is reserved.
pub fn reserved(Node { url, reserved_seconds, .. }: &Node) -> Option<String> {
    let left = humantime::format_duration(Duration::from_secs((*reserved_seconds)?));
    Some(format!("Node {url} is reserved for a stop, for {left} more."))
}

async fn wait_until_drained(client: &Client, id: &str, out: Output) -> Result<Status> {
    let mut url = None;
    let mut left = |status: &Status| match status.nodes.iter().find(|node| node.id == id) {
        Some(node) => match node.phase {
            Phase::Draining | Phase::Leaving => {
                url = Some(node.url.clone());
                Ok(Some(node.stored_bytes))
            }
            Phase::Drained => Ok(None),
            Phase::Joining | Phase::Serving => Err(error!(Conflict, "the drain was undone").into()),
        },
        None if status.nodes.iter().any(|node| Some(&node.url) == url.as_ref()) => Err(error!(
            Conflict,
            "a new node has taken that address and its data; drain it too, if the machine is to go"
        )
        .into()),
        // It has been retired, and repair is making the copies that it had.
        None => Ok((status.repair_bytes > 0).then_some(status.repair_bytes)),
    };
    let mut said = Vec::new();
    let left = |status: &Status| {
        let own = status.nodes.iter().filter(|node| node.id == id);
        for (kind, text) in own.flat_map(|node| [held_up(node), awaits_nodes(node)]).enumerate() {
            if let Some(text) = text.filter(|_| !said.contains(&kind)) {
                said.push(kind);
                out.say(text);
            }
        }
        left(status)
    };
    watch(client, "Draining", out, left).await
}

/// Names the jobs that keep a node from being drained.
pub fn held_up(Node { url, waits_for_jobs: jobs, .. }: &Node) -> Option<String> {
    let noun = if jobs.len() == 1 { "job" } else { "jobs" };
    (!jobs.is_empty()).then(|| {
        let jobs = join(jobs, ", ");
        format!("The drain of {url} waits for {noun} {jobs}, which `halocline cancel` would end.")
    })
}

/// Names the silent nodes that keep a node from being drained.
pub fn awaits_nodes(Node { url, waits_for_nodes: nodes, .. }: &Node) -> Option<String> {
    (!nodes.is_empty()).then(|| {
        let nodes = nodes.join(" and ");
        format!(
            "The drain of {url} waits for {nodes} to return or be replaced, since they share data."
        )
    })
}

/// Says what has been done about a node that miscalculated, and what its operator should do.
pub fn suspected(Node { url, suspicion, .. }: &Node) -> Option<String> {
    let Suspicion { job, set_aside } = (*suspicion)?;
    let when = job.map_or("a plan".into(), |job| format!("in job {job}"));
    let fate = match set_aside {
        true => "and is set aside",
        false => "and all its work is now checked, since two other nodes are set aside already",
    };
    Some(format!(
        "Node {url} miscalculated {when}, {fate}. Replace it, or test its hardware and then \
         run `halocline node drain {url} --undo`."
    ))
}

/// Shows the bytes that are `left` until there are none, and gives the status then.
pub async fn watch(
    client: &Client,
    label: &str,
    out: Output,
    mut left: impl FnMut(&Status) -> Result<Option<u64>>,
) -> Result<Status> {
    let (bar, mut most) = (out.bar(Unit::Bytes, label.into(), 0), 0);
    loop {
        let status = client.status().await?;
        let Some(bytes) = left(&status)? else { return Ok(status) };
        most = most.max(bytes);
        bar.set_length(most);
        bar.set_position(most - bytes);
        sleep(POLL).await;
    }
}
