//! Commands about arrays.

use std::time::Duration;

use anyhow::Result;
use halocline_core::{Schema, ensure, error};
use serde_json::{Value, json};

use super::{Shown, jobs::Running, usage::expiry, values::Named};
use crate::{
    client::Client,
    model::{ArrayInfo, ArrayUsage, Origin, Submit, UrlRequest, Verification},
    node,
    output::{Output, by_dim, counted, headed, join, size, table, time},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a read-only Zarr URL for one version. Anyone who has it can read that version
    Url {
        /// NAME, or NAME@VERSION
        array: Named,
        /// How long it works, up to 30 days [default: 24h]
        #[arg(long, value_name = "TIME", value_parser = node::duration)]
        expires_in: Option<Duration>,
        /// Give an https URL even on a local cluster, whose plain URLs end when their node stops
        #[arg(long)]
        https: bool,
    },
    /// List the arrays
    Ls,
    /// Show one version of an array
    Info {
        /// NAME, or NAME@VERSION
        array: Named,
    },
    /// List an array's readable versions
    Versions {
        /// The array's name
        name: String,
    },
    /// Remove an array. Its versions stay readable for the retention period
    Rm {
        /// The array's name
        name: Named,
        /// Drop its versions at once, and free their space
        #[arg(long)]
        purge: bool,
    },
    /// Store a computed array again, with copies or with parity, as its next version
    Protect {
        /// The array's name
        name: Named,
        /// How it is to survive the loss of two nodes
        #[arg(value_parser = ["copies", "parity"])]
        protection: String,
        #[command(flatten)]
        running: Running,
    },
    /// Read and check every copy of a version. Damaged copies are repaired
    Verify {
        /// NAME, or NAME@VERSION
        array: Named,
    },
}

impl Command {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        match self {
            Self::Url { array, expires_in, https } => {
                let request =
                    UrlRequest { expires_in_seconds: expires_in.map(|time| time.as_secs()) };
                let mut url = client.zarr_url(&array.open(client).await?, &request).await?;
                if https || client.node_url().starts_with("https:") {
                    url.url = url.https_url();
                }
                out.show(&url, &url.url);
            }
            Self::Ls => list(&client.arrays().await?, out),
            Self::Versions { name } => list(&client.versions(&name).await?, out),
            Self::Info { array } => {
                let array = array.open(client).await?;
                let usage = client.array_usage(&array.name).await?;
                out.show(&array, details(&array, &usage));
            }
            Self::Rm { name: Named { name, version }, purge } => {
                ensure!(
                    version.is_none(),
                    Invalid,
                    "rm removes a name with all its versions; leave out the @"
                );
                client.remove(&name, purge).await?;
                let kept = "`halocline restore` can bring it back until it expires; --purge frees its space now.";
                let text = if purge {
                    format!("Purged {name}.")
                } else {
                    format!("Removed {name}. {kept}")
                };
                out.show(&json!({"name": name, "purged": purge}), text);
            }
            Self::Protect { name, protection, running } => {
                ensure!(
                    name.version.is_none(),
                    Invalid,
                    "protect converts the current version; leave out the @"
                );
                let array = name.open(client).await?;
                let request = Client::request(&array, Vec::new(), &array.name);
                let (protect, reuse) = (protection.parse()?, !running.no_reuse);
                running.submit(client, &Submit { protect, reuse, ..request }, out).await?;
            }
            Self::Verify { array } => verify(client, &array.open(client).await?, out).await?,
        }
        Ok(())
    }
}

async fn verify(client: &Client, array: &ArrayInfo, out: Output) -> Result<()> {
    let found = client.verify(array).await?;
    let Verification { bricks, copies_good, copies_damaged, copies_unreachable, bricks_lost } =
        found;
    let name = format!("{}@{}", array.name, array.version);
    let repair = if copies_damaged > 0 { " and queued for repair" } else { "" };
    let text = format!(
        "{name} has {}. Copies: {copies_good} good, {copies_damaged} damaged{repair}, {copies_unreachable} unreachable.",
        counted(bricks, "brick")
    );
    out.show(&found, text);
    if bricks_lost == 0 {
        return Ok(());
    }
    let advice = "bring back the nodes that `halocline status` shows as silent, or make it again";
    Err(Shown(error!(
        Unavailable,
        "{name} has {} with no good copy; {advice}",
        counted(bricks_lost, "brick")
    ))
    .into())
}

fn list(arrays: &[ArrayInfo], out: Output) {
    let row = |array: &ArrayInfo| {
        let ArrayInfo { name, version, schema, bytes, user, created_ms, .. } = array;
        let (dtype, shape) = (schema.dtype.to_string(), by_dim(&schema.dims, &schema.shape));
        [
            name.clone(),
            version.to_string(),
            dtype,
            shape,
            size(*bytes),
            user.clone(),
            time(*created_ms),
        ]
    };
    let headings = ["NAME", "VERSION", "TYPE", "SHAPE", "SIZE", "USER", "COMMITTED"];
    out.show(&arrays, headed(headings, arrays.iter().map(row)));
}

fn details(array: &ArrayInfo, usage: &ArrayUsage) -> String {
    let (schema, dims) = (&array.schema, &array.schema.dims);
    let chunks = Schema::from(schema).chunk_count();
    let record = [
        ("name", array.name.clone()),
        ("version", array.version.to_string()),
        ("type", schema.dtype.to_string()),
        ("shape", by_dim(dims, &schema.shape)),
        ("chunks", format!("{} ({chunks} in all)", by_dim(dims, &schema.chunks))),
        ("grid origin", by_dim(dims, &schema.grid_origin)),
        ("size", format!("{} (a stored copy is {})", size(array.bytes), size(array.stored_bytes))),
        ("protection", array.protection.to_string()),
        ("committed", format!("{} by {}", time(array.created_ms), array.user)),
        ("made by", origin(&array.made_by)),
        ("owner", usage.owner.clone()),
    ];
    let optional = [
        array.disk_bytes.map(|bytes| ("on disk", format!("{} in all", size(bytes)))),
        array.rim_bytes.map(|bytes| ("rims", format!("up to about {} in all", size(bytes)))),
        array.restored_from.map(|number| ("restored from", format!("version {number}"))),
        (usage.version == Some(array.version)).then(|| ("expires", expiry(usage))),
    ];
    let record = record.into_iter().chain(optional.into_iter().flatten());
    let attr = |(name, value): (&String, &Value)| [format!("attrs.{name}"), value.to_string()];
    let attrs = array.attrs.iter().flatten().map(attr);
    let keys = array.keys.0.iter().map(|(dim, key)| {
        let labels = if key.labels.is_empty() { "none".into() } else { key.labels.join(",") };
        ["key".into(), format!("{labels} (along {dim})")]
    });
    table(record.map(|(name, value)| [name.into(), value]).chain(keys).chain(attrs))
}

/// How an array is made, much as Python would ask: `sst@1.isel(time=5:50).cummax(dim="time")`.
pub fn origin(origin: &Origin) -> String {
    match origin {
        Origin::Upload => "upload".into(),
        Origin::Edit { version, ranges } => format!("version {version}, with {ranges} written"),
        Origin::Import { sources, files, .. } => {
            format!("import({}; {})", join(sources, ", "), counted(*files, "file"))
        }
        Origin::Generate { seed, field } if field.is_default() => format!("generate(seed={seed})"),
        Origin::Generate { seed, field } => format!("generate(seed={seed}, field=\"{field}\")"),
        Origin::Derive { source, version, steps_left_out: true, .. } => {
            format!("{source}@{version}...")
        }
        Origin::Derive { source, version, steps, .. } => {
            halocline_planner::describe(source, *version, steps)
        }
    }
}
