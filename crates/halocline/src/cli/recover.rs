//! `halocline recover`: going on after the loss of most voters, or after a restore from a backup.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use halocline_catalog::FIRST_USER;
use halocline_core::error;
use serde_json::json;

use super::access::rescuer;
use crate::{
    client::Client,
    local,
    model::{Recovery, TokenRequest},
    output::{Output, counted, join, time},
};

#[derive(clap::Args)]
pub struct Keys {
    /// The cluster's keys: the folder that `init` made [default: a local cluster's own]
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
}

impl Keys {
    /// A client that proves itself with the keys, and so needs no catalog.
    pub fn client(self, cluster: &str) -> Result<Client> {
        let secrets = self.secrets.or(local_folder(cluster).map(local::secrets_dir));
        let secrets =
            secrets.ok_or_else(|| error!(Invalid, "give the cluster's keys with --secrets"))?;
        rescuer(cluster, &secrets)
    }
}

fn local_folder(cluster: &str) -> Option<&Path> {
    Some(Path::new(cluster)).filter(|_| !cluster.contains("://"))
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    keys: Keys,
    /// Rebuild it. Name every voter that does not answer, once you are sure that none is running
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', num_args = 0..)]
    lost: Option<Vec<String>>,
    /// Instead, start the catalog from folders that were put back from a backup
    #[arg(long, conflicts_with = "lost")]
    restored: bool,
}

impl Arguments {
    pub async fn run(self, cluster: &str, out: Output) -> Result<()> {
        let (client, folder) = (self.keys.client(cluster)?, local_folder(cluster));
        if self.restored {
            client.end_restore().await?;
            let token = new_token(&client, folder).await?;
            out.show(&json!({"token": token}), revoked(&token));
            return Ok(());
        }
        let recovery = client.recover(self.lost.as_deref()).await?;
        let findings = findings(&recovery);
        if self.lost.is_none() {
            let lost = recovery.silent_voters.join(",");
            let text = format!(
                "{findings}\n\nNothing has been changed. A voter that is only cut off must be \
                 brought back, or stopped.\nIf they are lost for good, run this again with: --lost {lost}"
            );
            out.show(&json!({"recovery": recovery, "token": null}), text);
            return Ok(());
        }
        let token = new_token(&client, folder).await?;
        let text = format!(
            "{findings}\n\nThe catalog has been rebuilt. `halocline status --wait` follows the \
             repair.\n{}",
            revoked(&token)
        );
        out.show(&json!({"recovery": recovery, "token": token}), text);
        Ok(())
    }
}

/// Makes an administrator's token, which a local cluster's folder then uses.
async fn new_token(client: &Client, folder: Option<&Path>) -> Result<String> {
    let request = TokenRequest { user: FIRST_USER.into(), admin: true };
    let made = client.request_token(&request).await.context(
        "every token has been revoked, and no new one was made; \
         run `halocline token create admin --admin --secrets DIR`",
    )?;
    if let Some(folder) = folder {
        local::replace_token(folder, &made.token)?;
    }
    Ok(made.token)
}

fn revoked(token: &str) -> String {
    format!(
        "Every token and Zarr URL has been revoked. Give each user a new token with `halocline token create`.\n\
         The administrator's token: {token}"
    )
}

fn findings(recovery: &Recovery) -> String {
    let Recovery { source, known_missing, running_jobs, unkept, unkept_count, .. } = recovery;
    let mut lines = vec![
        format!(
            "{} answered. The voters that did not: {}.",
            counted(recovery.survivors, "node"),
            if recovery.silent_voters.is_empty() {
                "none".into()
            } else {
                join(&recovery.silent_voters, ", ")
            }
        ),
        format!(
            "The newest copy of the catalog is at {source}, and has {}.",
            counted(recovery.arrays, "array")
        ),
    ];
    lines.extend(recovery.last_change_ms.map(|ms| format!("Its last change was at {}.", time(ms))));
    lines.extend(recovery.last_job.map(|job| format!("Its last job is {job}.")));
    lines.push("Any later commit, removal or other change may be missing.".into());
    if *known_missing > 0 {
        lines.push(format!("It is known to lack at least {}.", counted(*known_missing, "change")));
    }
    if !running_jobs.is_empty() {
        let jobs = join(running_jobs, ", ");
        lines.push(format!("These jobs were running, and must be submitted again: {jobs}."));
    }
    lines.push(match unkept_count {
        0 if *known_missing > 0 => "Every array has a copy on the nodes that answered, unless the \
                                   missing changes moved it."
            .into(),
        0 => "Every array has a copy on the nodes that answered.".into(),
        &count => {
            let more = if count > unkept.len() as u64 { ", and others" } else { "" };
            let (count, names) = (counted(count, "array"), join(unkept, ", "));
            format!("Parts of {count} may have no copy on the nodes that answered: {names}{more}.")
        }
    });
    lines.join("\n")
}
