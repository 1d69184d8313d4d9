//! Reading the cells of a series.

use std::{collections::VecDeque, sync::Arc};

use halocline_core::{Region, Result, copy_cells, ensure};
use parking_lot::Mutex;

use super::Series;
use crate::{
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
}

/// Reads that take each cell about once. It keeps what they decompress and do not yet want.
pub struct Pass {
    whole: Region,
    stored: Stored,
}

impl Reader {
    /// Opens nothing until it is read.
    pub fn new(files: Arc<dyn Files>, series: Series) -> Arc<Self> {
        Arc::new(Self { series, files, open: Mutex::default() })
    }

    /// Starts a pass over some or all of the cells.
    pub fn pass(self: &Arc<Self>) -> Pass {
        let Series { schema, stored_chunks, .. } = &self.series;
        let reader = self.clone();
        let fetch = Box::new(move |region: &Region| reader.read(region).map(Into::into));
        let (reader, whole) = (self.clone(), schema.region.clone());
        let packings = Box::new(move |block: &Region| reader.series.packings(block));
        let array = (&whole.shape()[..], schema.dtype);
        Pass { stored: Stored::shelved(array, stored_chunks.clone(), packings, fetch), whole }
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
        let cells = cells?;
        open.push_front((index, file.clone()));
        open.truncate(OPEN_FILES);
        drop(open);
        Ok(cast(cells, file.dtype(), schema.dtype))
    }
}

impl Pass {
    /// The decoded cells of a region, little-endian and in C order, on up to this many threads.
    pub fn read(&self, threads: u64, region: &Region) -> Result<Vec<u8>> {
        let inside = self.whole.contains(region) && region.cells() > 0;
        ensure!(inside, Invalid, "{:?} is not a region of {:?}", region.0, self.whole.0);
        self.stored.read_on(threads, region)
    }
}
