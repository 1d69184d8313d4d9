//! `halocline plot`.

use std::path::PathBuf;

use anyhow::Result;
use halocline_core::ensure;
use halocline_formats::save_png;
use serde_json::json;

use super::{selection::Selection, values::Named};
use crate::{
    client::{Client, Plot},
    output::Output,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// NAME, or NAME@VERSION
    array: Named,
    /// The PNG file to write
    file: PathBuf,
    #[command(flatten)]
    selection: Selection,
    /// The dimension across [default: the last, other than time]
    #[arg(long, value_name = "DIM")]
    x: Option<String>,
    /// The dimension up [default: the one before]
    #[arg(long, value_name = "DIM")]
    y: Option<String>,
    /// The value of the first colour [default: the 1st percentile]
    #[arg(long, value_name = "VALUE", allow_negative_numbers = true)]
    min: Option<f64>,
    /// The value of the last colour [default: the 99th percentile]
    #[arg(long, value_name = "VALUE", allow_negative_numbers = true)]
    max: Option<f64>,
    /// The map's width in pixels, and the most cells on a side, up to 2048 [default: 720]
    #[arg(long, value_name = "N")]
    size: Option<u64>,
}

impl Arguments {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        let Self { array, file, selection, x, y, min, max, size } = self;
        ensure!(
            file.extension().is_none_or(|it| it.eq_ignore_ascii_case("png")),
            Invalid,
            "plot writes only PNG, so name the file {}",
            file.with_extension("png").display()
        );
        let array = array.open(client).await?;
        let png =
            client.plot(&array, Plot { selection: selection.0, x, y, min, max, size }).await?;
        save_png(&file, &png)?;
        let (name, version, file) = (&array.name, array.version, file.to_string_lossy());
        let text = format!("Drew {name}@{version} in {file}.");
        out.show(&json!({"name": name, "version": version, "file": file}), text);
        Ok(())
    }
}
