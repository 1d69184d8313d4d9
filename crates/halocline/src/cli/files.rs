//! `import` and `export`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use halocline_core::{Region, Schema, check_name};
use halocline_formats::{Source, ZarrExport};
use serde_json::json;

use super::{
    jobs,
    values::{self, Length, Named},
};
use crate::{
    client::{Client, committed},
    interrupt::Interrupt,
    model::ArrayInfo,
    output::{Output, Unit, size},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy one variable of a NetCDF file or Zarr store into the cluster, decoded as xarray would
    Import {
        /// The file or store
        path: PathBuf,
        /// The name to commit to
        name: String,
        /// The variable. Needed if there are several
        #[arg(long)]
        variable: Option<String>,
        /// Chunk lengths. A dimension that is left out keeps the file's
        #[arg(long, value_name = "DIM=N,...", value_delimiter = ',')]
        chunks: Vec<Length>,
    },
    /// Write one version to a Zarr v3 store, with its coordinates and attributes
    Export {
        /// NAME, or NAME@VERSION
        array: Named,
        /// The store to make. Nothing appears there until it is complete
        path: PathBuf,
        /// Replace a store that is there already
        #[arg(long)]
        overwrite: bool,
    },
}

impl Command {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        match self {
            Self::Import { path, name, variable, chunks } => {
                check_name(&name)?;
                let source = Source::open(&path, variable.as_deref())?;
                let schema = values::rechunked(&source.schema, &chunks)?;
                import(client, source, &schema, &name, out).await
            }
            Self::Export { array, path, overwrite } => {
                export(client, &array.open(client).await?, &path, overwrite, out).await
            }
        }
    }
}

async fn import(
    client: &Client,
    source: Source,
    schema: &Schema,
    name: &str,
    out: Output,
) -> Result<()> {
    let mut interrupt = Interrupt::catch()?;
    let started = interrupt.or(client.start_upload(name, schema, source.labels.clone())).await;
    let upload = started??;
    let (id, bar) =
        (upload.job.id, out.bar(Unit::Bytes, format!("importing {name}"), schema.bytes()));
    let sent = |part: &Region| bar.inc(part.cells() * schema.dtype.size() as u64);
    let ended = interrupt.or(client.upload(upload, move |part| source.read(part), sent)).await;
    bar.finish_and_clear();
    let job = match ended {
        Ok(job) => job?,
        Err(interrupted) => {
            let job = interrupt.or(client.cancel(id)).await??;
            // The signal may have come too late to stop the commit.
            if committed(&job).is_err() {
                return Err(interrupted).context(format!("the import, job {id}, was cancelled"));
            }
            job
        }
    };
    jobs::conclude(&job, out)
}

async fn export(
    client: &Client,
    array: &ArrayInfo,
    path: &Path,
    overwrite: bool,
    out: Output,
) -> Result<()> {
    let ArrayInfo { name, version, bytes, .. } = array;
    let (schema, labels) = (Schema::from(&array.schema), client.labels(array).await?);
    let mut interrupt = Interrupt::catch()?;
    let store = Arc::new(ZarrExport::create(path, name, &schema, &labels, overwrite)?);
    let bar = out.bar(Unit::Bytes, format!("exporting {name}"), *bytes);
    let write = {
        let (store, bar) = (store.clone(), bar.clone());
        move |part: &Region, cells: &[u8]| {
            store.write(part, cells).map(|()| bar.inc(cells.len() as u64))
        }
    };
    let written = interrupt.or(client.download(array, store.parts(), write)).await;
    bar.finish_and_clear();
    // Writes that were abandoned are still running. The unfinished store is removed once they end.
    while Arc::strong_count(&store) > 1 {
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    written??;
    Arc::into_inner(store).expect("every writer has ended").finish()?;
    let path = path.display().to_string();
    let text = format!("Exported {name}@{version} ({}) to {path}.", size(*bytes));
    out.show(&json!({"name": name, "version": version, "path": path, "bytes": bytes}), text);
    Ok(())
}
