//! Exports to Zarr and NetCDF. This process writes to a path, and the nodes write to a URL.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use halocline_core::{DType, Labels, Region, Result, Schema, Step, ensure, error};
use halocline_formats::{
    Collection, Member, NetcdfExport, Recount, ZarrExport, ZarrStore, cast, hides_missing_cells,
    shield_cells,
};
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

/// Some cells of an array, and the name that an export gives them.
#[derive(Clone)]
pub struct Chosen {
    name: String,
    array: ArrayInfo,
    /// Counted from the array's first.
    pub cells: Schema,
    recount: Option<Recount>,
}

impl Client {
    /// The cells that some `isel` and `sel` steps take.
    pub async fn selection(
        &self,
        name: String,
        array: ArrayInfo,
        steps: Vec<Step>,
    ) -> Result<Chosen> {
        let mut cells = Schema::from(&array.schema);
        cells.region = Region::of_shape(&array.schema.shape);
        if !steps.is_empty() {
            let planned = self.select(&array, steps).await?;
            cells.region = Region::from(&planned.source_box);
            for (axis, dim) in cells.dims.iter().enumerate() {
                cells.dropped |= u8::from(!planned.schema.dims.contains(dim)) << axis;
            }
        }
        Ok(Chosen { name, array, cells, recount: None })
    }

    /// Exports one [selection](Client::selection), or those of a dataset with its own labels. It
    /// tells `show` how many bytes are done.
    ///
    /// Nothing appears at a path until it is complete. If the export fails, or its future is
    /// dropped, all that it has written there is removed at once.
    pub async fn export_to(
        &self,
        chosen: &[Chosen],
        dataset: Option<Labels>,
        to: &Destination,
        show: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<()> {
        let Destination { path, .. } = to;
        if let Some(url) = path.to_str().filter(|text| text.contains("://")) {
            let ([Chosen { array, cells, .. }], None) = (chosen, &dataset) else {
                let advice = "give a local path, or export each variable's array";
                return Err(error!(Invalid, "nodes export one array at a time; {advice}"));
            };
            let whole = Region::of_shape(&array.schema.shape);
            to.check_for_nodes(cells.region == whole && cells.dropped == 0)?;
            return self.export(array, url, show).await;
        }
        let (mut members, mut chosen) = (Vec::new(), chosen.to_vec());
        for one in &mut chosen {
            members.push(self.member(one).await?);
        }
        let chosen = &chosen[..];
        let arrays = match (&members[..], dataset) {
            ([Member { name, schema, labels }], None) => Collection::one(name, schema, labels),
            (_, labels) => Collection::dataset(members, labels.unwrap_or_default())?,
        };
        match to.format {
            ExportFormat::Zarr => {
                let store = ZarrExport::create(path, arrays, to.overwrite)?;
                let draft = self.fill(store, ZarrExport::parts, ZarrExport::write, chosen, show);
                draft.await?.finish(ZarrExport::finish)
            }
            ExportFormat::Netcdf => {
                let file = NetcdfExport::create(path, arrays, to.overwrite)?;
                let draft = self.fill(file, NetcdfExport::parts, NetcdfExport::write, chosen, show);
                draft.await?.finish(NetcdfExport::finish)
            }
        }
    }

    /// How a selection is to be described. It notes any conversion that its cells then need.
    async fn member(&self, chosen: &mut Chosen) -> Result<Member> {
        let Chosen { name, array, cells, recount } = chosen;
        let (whole, mut schema) = (Region::of_shape(&array.schema.shape), cells.shown());
        let mut labels = self.exported_labels(array).await?.select(&whole, cells)?;
        schema.region = schema.region.plus(&cells.squeeze(&array.schema.grid_origin));
        *recount = Recount::new(name, schema.dtype, &mut labels);
        if hides_missing_cells(&labels.attrs, schema.dtype)
            && self.has_missing(array, cells).await?
        {
            shield_cells(&mut labels.attrs);
        }
        if recount.is_some() {
            schema.dtype = DType::Float64;
        }
        Ok(Member { name: name.clone(), schema, labels })
    }

    /// Reads some cells to see whether any is missing.
    async fn has_missing(&self, array: &ArrayInfo, cells: &Schema) -> Result<bool> {
        let (found, dtype) = (Arc::new(AtomicBool::new(false)), cells.dtype);
        let store = ZarrStore::new(&array.name, &cells.shown(), &Labels::default())?;
        let parts = store.parts(&cells.squeeze(&array.tile_shape));
        let (parts, seen) = (parts.iter().map(|part| cells.stored(part)).collect(), found.clone());
        let look = move |_: &Region, cells: &[u8]| {
            let cells = cast(cells.to_vec(), dtype, DType::Float64);
            let is_missing = |cell: &[u8; 8]| f64::from_le_bytes(*cell).is_nan();
            seen.fetch_or(cells.as_chunks().0.iter().any(is_missing), Relaxed);
            Ok(())
        };
        self.download(array, parts, look).await.map(|()| found.load(Relaxed))
    }

    /// Downloads each part of each selection, and writes it to some files.
    async fn fill<T: Send + Sync + 'static>(
        &self,
        files: T,
        parts: fn(&T, usize, &[u64]) -> Vec<Region>,
        write: Write<T>,
        chosen: &[Chosen],
        show: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<Draft<T>> {
        let mut all_parts = Vec::new();
        for (nth, Chosen { array, cells, .. }) in chosen.iter().enumerate() {
            let own = parts(&files, nth, &cells.squeeze(&array.tile_shape));
            all_parts.push(Vec::from_iter(own.iter().map(|part| cells.stored(part))));
        }
        let (draft, progress) = (Draft::new(files, write)?, Arc::new((show, AtomicU64::new(0))));
        for (nth, parts) in all_parts.into_iter().enumerate() {
            let (writer, progress, all) =
                (draft.0.clone(), progress.clone(), chosen[nth].cells.clone());
            let recount = chosen[nth].recount.clone();
            let sink = move |part: &Region, cells: &[u8]| {
                let part = Region::from_iter(all.squeeze(&part.minus(&all.region.start()).0));
                let recounted = recount.as_ref().map(|it| it.apply(cells)).transpose()?;
                writer.write(nth, &part, recounted.as_deref().unwrap_or(cells))?;
                let ((show, done), bytes) = (&*progress, cells.len() as u64);
                show(done.fetch_add(bytes, Relaxed) + bytes);
                Ok(())
            };
            self.download(&chosen[nth].array, parts, sink).await?;
        }
        Ok(draft)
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

type Write<T> = fn(&T, usize, &Region, &[u8]) -> Result<()>;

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
    fn write(&self, nth: usize, part: &Region, cells: &[u8]) -> Result<()> {
        let files = self.files.read();
        let files = files.as_ref().ok_or_else(|| error!(Gone, "the export was abandoned"))?;
        self.threads.install(|| (self.write)(files, nth, part, cells))
    }
}
