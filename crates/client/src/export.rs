//! Exports to Zarr and NetCDF. This process writes to a path, and the nodes write to a URL.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use halocline_core::{Region, Result, Schema, Step, ensure, error};
use halocline_formats::{NetcdfExport, ZarrExport};
use parking_lot::RwLock;
use rayon::{ThreadPool, ThreadPoolBuilder};
use serde::Deserialize;

use crate::{Client, model::ArrayInfo};

/// The kinds of file that an export can make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ExportFormat {
    /// A Zarr v3 store.
    Zarr,
    /// A NetCDF file.
    Netcdf,
}

/// Where an export goes.
#[derive(Clone, Debug)]
pub struct Destination {
    /// A path on this machine, or a URL that the nodes can write to.
    pub path: PathBuf,
    /// What to make there.
    pub format: ExportFormat,
    /// Whether an earlier store or file of the same format may be replaced.
    pub overwrite: bool,
}

impl Client {
    /// The cells that some `isel` and `sel` steps take, counted from the array's first.
    pub async fn selection(&self, array: &ArrayInfo, steps: Vec<Step>) -> Result<Schema> {
        let mut chosen = Schema::from(&array.schema);
        chosen.region = Region::of_shape(&array.schema.shape);
        if !steps.is_empty() {
            let planned = self.select(array, steps).await?;
            chosen.region = Region::from(&planned.source_box);
            for (axis, dim) in chosen.dims.iter().enumerate() {
                chosen.dropped |= u8::from(!planned.schema.dims.contains(dim)) << axis;
            }
        }
        Ok(chosen)
    }

    /// Exports a [selection](Client::selection), and tells `show` how many bytes are done.
    ///
    /// Nothing appears at a path until it is complete. If the export fails, or its future is
    /// dropped, all that it has written there is removed at once.
    pub async fn export_to(
        &self,
        array: &ArrayInfo,
        chosen: Schema,
        to: &Destination,
        show: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<()> {
        let (whole, Destination { path, .. }) = (Region::of_shape(&array.schema.shape), to);
        if let Some(url) = path.to_str().filter(|text| text.contains("://")) {
            to.check_for_nodes(chosen.region == whole && chosen.dropped == 0)?;
            return self.export(array, url, show).await;
        }
        let labels = self.exported_labels(array).await?.select(&whole, &chosen)?;
        let (mut schema, tile) = (chosen.shown(), chosen.squeeze(&array.tile_shape));
        schema.region = schema.region.plus(&chosen.squeeze(&array.schema.grid_origin));
        match to.format {
            ExportFormat::Zarr => {
                let store = ZarrExport::create(path, &array.name, &schema, &labels, to.overwrite)?;
                let parts = store.parts(&tile);
                let draft = Draft::new(store, ZarrExport::write)?;
                self.fill(&draft, array, chosen, parts, show).await?;
                draft.finish(ZarrExport::finish)
            }
            ExportFormat::Netcdf => {
                let file = NetcdfExport::create(path, &array.name, &schema, &labels, to.overwrite)?;
                let parts = file.parts(&tile);
                let draft = Draft::new(file, NetcdfExport::write)?;
                self.fill(&draft, array, chosen, parts, show).await?;
                draft.finish(NetcdfExport::finish)
            }
        }
    }

    /// Downloads each part of the selection, and writes it to the draft.
    async fn fill<T: Send + Sync + 'static>(
        &self,
        draft: &Draft<T>,
        array: &ArrayInfo,
        chosen: Schema,
        parts: Vec<Region>,
        show: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<()> {
        let parts = parts.iter().map(|part| chosen.stored(part)).collect();
        let (writer, done) = (draft.0.clone(), AtomicU64::new(0));
        let sink = move |part: &Region, cells: &[u8]| {
            let part = Region::from_iter(chosen.squeeze(&part.minus(&chosen.region.start()).0));
            writer.write(&part, cells)?;
            let bytes = cells.len() as u64;
            show(done.fetch_add(bytes, Relaxed) + bytes);
            Ok(())
        };
        self.download(array, parts, sink).await
    }
}

impl Destination {
    fn check_for_nodes(&self, is_whole: bool) -> Result<()> {
        let is_zarr = self.format == ExportFormat::Zarr;
        ensure!(is_zarr, Invalid, "nodes write only Zarr; give a local path for NetCDF");
        ensure!(
            !self.overwrite,
            Invalid,
            "nodes replace nothing; delete the store, or choose another place"
        );
        ensure!(
            is_whole,
            Invalid,
            "nodes export whole versions; give a local path, or store the selection first"
        );
        Ok(())
    }
}

/// An export that is not finished. Dropping it waits for the writes that are running, and then
/// removes its files, even though tasks that were cancelled may still hold the [`Writer`].
struct Draft<T>(Arc<Writer<T>>);

type Write<T> = fn(&T, &Region, &[u8]) -> Result<()>;

struct Writer<T> {
    files: RwLock<Option<T>>,
    write: Write<T>,
    /// Rayon's global pool would have no threads in a process that Python has forked.
    threads: ThreadPool,
}

impl<T: Send + Sync> Draft<T> {
    fn new(files: T, write: Write<T>) -> Result<Self> {
        let threads = ThreadPoolBuilder::new().build();
        let threads =
            threads.map_err(|cause| error!(Unavailable, "cannot start threads: {cause}"))?;
        Ok(Self(Arc::new(Writer { files: RwLock::new(Some(files)), write, threads })))
    }

    fn finish(self, finish: fn(T) -> Result<()>) -> Result<()> {
        let files = self.0.files.write().take().expect("only the draft's end takes the files");
        self.0.threads.install(|| finish(files))
    }
}

impl<T> Drop for Draft<T> {
    fn drop(&mut self) {
        self.0.files.write().take();
    }
}

impl<T: Send + Sync> Writer<T> {
    fn write(&self, part: &Region, cells: &[u8]) -> Result<()> {
        let files = self.files.read();
        let files = files.as_ref().ok_or_else(|| error!(Gone, "the export was abandoned"))?;
        self.threads.install(|| (self.write)(files, part, cells))
    }
}
