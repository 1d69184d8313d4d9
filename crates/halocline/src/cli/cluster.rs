//! Commands about the cluster itself.

use std::path::Path;

use anyhow::Result;
use halocline_transport::Secrets;
use serde_json::json;

use crate::{
    local,
    node::Permit,
    output::{Output, counted},
};

pub async fn up(dir: &Path, asked: &local::Up, out: Output) -> Result<()> {
    let cluster = local::up(&std::env::current_exe()?, dir, asked).await?;
    let text = match asked.only {
        Some(index) => format!("Node {index} is running at {}.", cluster.nodes[index].url),
        None => format!(
            "A cluster of {} is running at {}.\nUse it with --cluster {dir}, or: export HALOCLINE_CLUSTER={dir}",
            counted(cluster.nodes.len(), "node"),
            cluster.url,
            dir = dir.display()
        ),
    };
    // The token stays in `cluster.json`, where only its owner can read it.
    out.show(&json!({"url": cluster.url, "nodes": cluster.nodes}), text);
    Ok(())
}

pub fn down(dir: &Path, out: Output) -> Result<()> {
    let stopped = local::down(dir)?;
    let text =
        format!("Stopped {}. The data stays in {}.", counted(stopped, "node"), dir.display());
    out.show(&json!({"stopped": stopped}), text);
    Ok(())
}

pub fn init(dir: &Path, out: Output) -> Result<()> {
    let secrets = Secrets::create(dir)?;
    Permit::of(dir).grant()?;
    let (dir, token) = (dir.display().to_string(), secrets.admin_token());
    let text = format!(
        "Made the cluster's keys in {dir}. Copy that folder to every node, and keep it secret.\n\
         For the next hour, it also lets nodes with empty folders found the cluster.\n\
         The administrator's token: {token}"
    );
    out.show(&json!({"dir": dir, "token": token}), text);
    Ok(())
}

pub fn allow_founding(dir: &Path, out: Output) -> Result<()> {
    Secrets::load(dir)?;
    Permit::of(dir).grant()?;
    let text = "For the next hour, nodes with these keys and empty folders may found one cluster.";
    out.show(&json!({"dir": dir}), text);
    Ok(())
}
