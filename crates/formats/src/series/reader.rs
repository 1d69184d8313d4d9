//! Reading the cells of a series.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use halocline_core::{Region, Result, Schema, copy_cells, ensure};
use parking_lot::Mutex;

use super::Series;
use crate::{
    cf,
    files::{Files, about_file},
    grid,
    numbers::cast,
    read::{Opened, Stored},
};

/// The files that are kept open, for the sake of those that are read many times.
const OPEN_FILES: usize = 16;

/// A series and the files that it names. Many threads may read it at a time.
pub struct Reader {
    /// What it reads.
    pub series: Series,
    files: Arc<dyn Files>,
    /// By their place in the series, with the last used first.
    open: Mutex<VecDeque<(usize, Arc<Opened>)>>,
    /// Whether a valid range has masked any cell yet. Until then no read need look for one.
    has_masked: AtomicBool,
}

/// Reads that take each cell about once. It keeps what they decompress and do not yet want.
pub struct Pass {
    reader: Arc<Reader>,
    stored: Stored,
}

/// What one read gives.
pub struct Cells {
    /// The decoded cells, little-endian and in C order.
    pub bytes: Vec<u8>,
    /// How many of them a valid range masked.
    pub masked: u64,
}

impl Reader {
    /// Opens nothing until it is read.
    pub fn new(files: Arc<dyn Files>, series: Series) -> Arc<Self> {
        Arc::new(Self { series, files, open: Mutex::default(), has_masked: false.into() })
    }

    /// Starts a pass over some or all of the cells.
    pub fn pass(self: &Arc<Self>) -> Pass {
        let Series { schema, stored_chunks, .. } = &self.series;
        let reader = self.clone();
        let fetch = Box::new(move |region: &Region| reader.read(region).map(Into::into));
        let reader = self.clone();
        let packings = Box::new(move |block: &Region| reader.series.packings(block));
        let array = (&schema.region.shape()[..], schema.dtype);
        let stored = Stored::shelved(array, stored_chunks.clone(), packings, fetch);
        Pass { reader: self.clone(), stored }
    }

    fn read(&self, region: &Region) -> Result<Vec<u8>> {
        let (size, mut cells) = (self.series.schema.dtype.size(), Vec::new());
        for index in self.series.holders(region) {
            let (member, axis) = (&self.series.members[index], self.series.axis);
            let part = region.intersect(&region.with(axis, member.span.clone()));
            let part = part.expect("the file holds some of the region");
            let read = self.read_member(index, &part).map_err(about_file(&member.path))?;
            if part == *region {
                return Ok(read);
            }
            cells.resize(grid::bytes(&region.shape(), size) as usize, 0);
            copy_cells((&part, &read), (region, &mut cells), size);
        }
        Ok(cells)
    }

    fn read_member(&self, index: usize, part: &Region) -> Result<Vec<u8>> {
        let Series { schema, axis, is_stacked, members, .. } = &self.series;
        let (steps, start) = (&part.0[*axis], members[index].span.start);
        let mut own = part.with(*axis, steps.start - start..steps.end - start);
        if *is_stacked {
            own.0.remove(*axis);
        }
        // A file is put back only after a good read, so that another try opens it afresh.
        let kept = self.open.lock().iter().find(|it| it.0 == index).map(|it| it.1.clone());
        let file =
            kept.map_or_else(|| members[index].address.open(&self.files).map(Arc::new), Ok)?;
        let cells = file.read(&own);
        let mut open = self.open.lock();
        open.retain(|it| it.0 != index);
        let decoded = cells?;
        open.push_front((index, file.clone()));
        open.truncate(OPEN_FILES);
        drop(open);
        self.has_masked.fetch_or(decoded.has_invalid, Ordering::SeqCst);
        Ok(cast(decoded.cells, file.dtype(), schema.dtype))
    }
}

impl Pass {
    /// Reads a region, on up to this many threads.
    pub fn read(&self, threads: u64, region: &Region) -> Result<Cells> {
        let Schema { region: whole, dtype, .. } = &self.reader.series.schema;
        let inside = whole.contains(region) && region.cells() > 0;
        ensure!(inside, Invalid, "{:?} is not a region of {:?}", region.0, whole.0);
        let mut bytes = self.stored.read_on(threads, region)?;
        let has_masked = self.reader.has_masked.load(Ordering::SeqCst);
        let masked = if has_masked { cf::settle(*dtype, &mut bytes) } else { 0 };
        Ok(Cells { bytes, masked })
    }
}
