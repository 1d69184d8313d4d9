//! Commands that bring versions back or drop them, and that set owners, ttls and quotas.

use anyhow::Result;
use serde_json::json;

use super::{usage, values::Named};
use crate::{
    client::Client,
    model::{Prune, Pruned, PrunedName, SetPolicy},
    output::{Output, counted, headed, size},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a replaced or removed version current again, under a new number
    Restore {
        /// NAME@VERSION, or NAME for the newest version that is not current
        array: Named,
        #[command(flatten)]
        life: Life,
        /// Let a job's output replace imported or uploaded cells
        #[arg(long)]
        overwrite: bool,
    },
    /// Drop replaced and removed versions now. A current version is never dropped
    Prune(Pruning),
    /// Set how much longer an array stays before it is removed
    Ttl {
        /// The array's name
        name: String,
        /// Counted from now, as in 90m or 7d, or never
        time: String,
    },
    /// Give an array to another user (administrators)
    Chown {
        /// The array's name
        name: String,
        /// Its new owner
        user: String,
    },
    /// Set how much a user may store (administrators)
    Quota {
        /// The user
        user: String,
        /// Of one copy, after compression, as in 500GiB; or none, or default
        size: String,
    },
    /// Show the policy on ttls and quotas, or change it (administrators)
    Policy {
        /// The life of a computed array that is committed from now on with no --ttl, or never
        #[arg(long, value_name = "TIME")]
        default_ttl: Option<String>,
        /// The longest life that a user may give a computed array, or never
        #[arg(long, value_name = "TIME")]
        max_ttl: Option<String>,
        /// The quota of a user who has none of their own, or none
        #[arg(long, value_name = "SIZE")]
        default_quota: Option<String>,
    },
}

#[derive(Clone, clap::Args)]
pub struct Life {
    /// Remove the array this long after its commit, as in 90m or 7d, or never [default: the policy's]
    #[arg(long, value_name = "TIME")]
    pub ttl: Option<String>,
}

#[derive(clap::Args)]
pub struct Pruning {
    /// The array [default: all of yours]
    #[arg(conflicts_with_all = ["user", "all"])]
    name: Option<String>,
    /// How many of each array's newest versions stay, counting the current one
    #[arg(long, value_name = "N")]
    keep: u64,
    /// Prune this user's arrays (administrators)
    #[arg(long, conflicts_with = "all")]
    user: Option<String>,
    /// Prune everybody's arrays (administrators)
    #[arg(long)]
    all: bool,
    /// Only show what would go
    #[arg(long)]
    dry_run: bool,
}

impl Command {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        match self {
            Self::Restore { array: Named { name, version }, life, overwrite } => {
                let array = client.restore(&name, version, life.ttl, overwrite).await?;
                let (old, new) = (array.restored_from.unwrap_or_default(), array.version);
                out.show(&array, format_args!("Restored {name}@{old} as {name}@{new}."));
            }
            Self::Prune(Pruning { name, keep, user, all, dry_run }) => {
                let request = Prune { name, keep, user, all, dry_run, ..Prune::default() };
                let pruned = client.prune(request).await?;
                out.show(&pruned, report(&pruned, dry_run));
            }
            Self::Ttl { name, time } => {
                client.set_ttl(&name, &time).await?;
                let when = if time == "never" {
                    "never expires".into()
                } else {
                    format!("expires in {time}")
                };
                out.show(&json!({"name": name, "ttl": time}), format_args!("{name} {when}."));
            }
            Self::Chown { name, user } => {
                client.set_owner(&name, &user).await?;
                let text = format!("{name} now belongs to {user}.");
                out.show(&json!({"name": name, "owner": user}), text);
            }
            Self::Quota { user, size } => {
                client.set_quota(&user, &size).await?;
                let text = format!("The quota of {user} is now {size}.");
                out.show(&json!({"user": user, "quota": size}), text);
            }
            Self::Policy { default_ttl, max_ttl, default_quota } => {
                let change =
                    SetPolicy { default_ttl, max_ttl, default_quota, ..SetPolicy::default() };
                if change != SetPolicy::default() {
                    client.set_policy(change).await?;
                }
                let policy = client.usage().await?.policy;
                out.show(&policy, usage::rules(&policy));
            }
        }
        Ok(())
    }
}

fn report(Pruned { names, versions, bytes, largest }: &Pruned, dry_run: bool) -> String {
    if largest.is_empty() {
        return "There is nothing to drop.".into();
    }
    let row = |PrunedName { name, versions, through, bytes }: &PrunedName| {
        [name.clone(), versions.to_string(), format!("@{through}"), size(*bytes)]
    };
    format!(
        "{}\n{} {} of {}, which frees {}.",
        headed(["NAME", "VERSIONS", "UP TO", "STORED"], largest.iter().map(row)),
        if dry_run { "Would drop" } else { "Dropped" },
        counted(*versions, "version"),
        counted(*names, "array"),
        size(*bytes)
    )
}
