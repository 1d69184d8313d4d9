//! `export`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use halocline_formats::NetcdfExport;
use serde_json::json;

use super::{
    datasets,
    selection::Selection,
    values::{self, Named},
};
use crate::{
    client::{Client, Dataset, Destination, ExportFormat},
    interrupt::Interrupt,
    output::{Output, Unit, size},
};

/// The endings of formats that are not written, which a Zarr folder must not be given by mistake.
const OTHER_ENDINGS: [&str; 22] = [
    "csv", "grb", "grb2", "grib", "grib2", "gz", "h5", "hdf", "hdf5", "json", "mat", "npy", "npz",
    "parquet", "png", "tar", "tif", "tiff", "tsv", "txt", "xlsx", "zip",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// An array or a dataset: NAME, or NAME@VERSION
    array: Named,
    /// The store or file to make. Nothing appears there until it is complete. The nodes write a
    /// file:// or s3:// URL
    path: PathBuf,
    /// [default: netcdf for a path that ends in .nc, else zarr]
    #[arg(long)]
    format: Option<Format>,
    /// Replace a store or NetCDF file that is there already
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    selection: Selection,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    Zarr,
    Netcdf,
}

impl Arguments {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        let Self { array, path, format, overwrite, selection: Selection(steps) } = self;
        let ending = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
        let format = match format {
            Some(Format::Zarr) => ExportFormat::Zarr,
            Some(Format::Netcdf) => ExportFormat::Netcdf,
            None if NetcdfExport::suits(&path) => ExportFormat::Netcdf,
            None if OTHER_ENDINGS.contains(&&*ending) => {
                bail!("an export is Zarr or NetCDF, not .{ending}; end the path with .zarr or .nc")
            }
            None => ExportFormat::Zarr,
        };
        let (asked, array) = (array.version, array.open(client).await?);
        let (name, mut version) = (&array.name, array.version);
        let (chosen, dataset) = if halocline_core::dataset::is_record(&array.schema.dims) {
            let Dataset { version: opened, variables, labels } =
                client.dataset(name, asked).await?;
            version = opened;
            (datasets::select(client, variables, &steps).await?, Some(labels))
        } else {
            (vec![client.selection(name.clone(), array.clone(), steps).await?], None)
        };
        let bytes = chosen.iter().map(|it| it.cells.bytes()).sum();
        let bar = out.bar(Unit::Bytes, format!("exporting {name}"), bytes);
        let (to, shown) = (Destination { path: path.clone(), format, overwrite }, bar.clone());
        let export = client.export_to(&chosen, dataset, &to, move |done| shown.set_position(done));
        let ended = Interrupt::catch()?.or(export).await;
        if values::url(&path).is_some() {
            let advice = || format!("the store is not whole; export {name}@{version} to finish it");
            ended.with_context(advice)??;
        } else {
            ended??;
        }
        bar.finish_and_clear();
        let path = path.display().to_string();
        let text = format!("Exported {name}@{version} ({}) to {path}.", size(bytes));
        out.show(&json!({"name": name, "version": version, "path": path, "bytes": bytes}), text);
        Ok(())
    }
}
