//! `export`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use halocline_core::{Region, Schema};
use halocline_formats::ZarrExport;
use indicatif::ProgressBar;
use serde_json::json;

use super::values::{self, Named};
use crate::{
    client::Client,
    interrupt::Interrupt,
    model::ArrayInfo,
    output::{Output, Unit, size},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// NAME, or NAME@VERSION
    array: Named,
    /// The store to make. Nothing appears there until it is complete. The nodes write a
    /// file:// or s3:// URL
    path: PathBuf,
    /// Replace a store that is there already
    #[arg(long)]
    overwrite: bool,
}

impl Arguments {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        let Self { array, path, overwrite } = self;
        let array = array.open(client).await?;
        let ArrayInfo { name, version, bytes, .. } = &array;
        let bar = out.bar(Unit::Bytes, format!("exporting {name}"), *bytes);
        match values::url(&path) {
            Some(_) if overwrite => {
                bail!("nodes replace nothing; delete the store, or choose another place")
            }
            Some(url) => {
                let export = client.export(&array, url, |done| bar.set_position(done));
                let advice = "the store is not whole; the same command finishes it";
                Interrupt::catch()?.or(export).await.context(advice)??;
            }
            None => export(client, &array, &path, overwrite, &bar).await?,
        }
        bar.finish_and_clear();
        let path = path.display().to_string();
        let text = format!("Exported {name}@{version} ({}) to {path}.", size(*bytes));
        out.show(&json!({"name": name, "version": version, "path": path, "bytes": bytes}), text);
        Ok(())
    }
}

async fn export(
    client: &Client,
    array: &ArrayInfo,
    path: &Path,
    overwrite: bool,
    bar: &ProgressBar,
) -> Result<()> {
    let (schema, labels) = (Schema::from(&array.schema), client.labels(array).await?);
    let mut interrupt = Interrupt::catch()?;
    let store = Arc::new(ZarrExport::create(path, &array.name, &schema, &labels, overwrite)?);
    let write = {
        let (store, bar) = (store.clone(), bar.clone());
        move |part: &Region, cells: &[u8]| {
            store.write(part, cells).map(|()| bar.inc(cells.len() as u64))
        }
    };
    let written = interrupt.or(client.download(array, store.parts(&array.tiles), write)).await;
    // Writes that were abandoned are still running. The unfinished store is removed once they end.
    while Arc::strong_count(&store) > 1 {
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    written??;
    Ok(Arc::into_inner(store).expect("every writer has ended").finish()?)
}
