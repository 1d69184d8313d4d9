//! Files to import. The plan holds the cells themselves, so every node sees the same.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use halocline_core::{Digest, Packing, Region, Result, copy_cells};
use halocline_engine::{Intake, Outside, Reading};
use halocline_reference::Array;

use crate::Storage;

/// What every simulated node has outside it.
pub struct Files {
    /// Whether reads of cells never return.
    pub is_stalled: bool,
    pub node: usize,
    pub storage: Arc<Storage>,
}

/// The plan for importing an array from files of this grain.
pub fn plan(array: &Array, grain: &[u64]) -> Vec<u8> {
    postcard::to_stdvec(&(&array.shape, grain, &array.bytes)).expect("plain data always serialises")
}

#[derive(Clone)]
struct Series {
    whole: Region,
    grain: Vec<u64>,
    cells: Arc<[u8]>,
    is_stalled: bool,
}

impl Series {
    fn read(&self, region: &Region) -> Vec<u8> {
        let size = self.cells.len() / self.whole.cells() as usize;
        let mut cells = vec![0; region.cells() as usize * size];
        copy_cells((&self.whole, &self.cells), (region, &mut cells), size);
        cells
    }
}

impl Outside for Files {
    fn intake(&self, plan: Vec<u8>) -> BoxFuture<'static, Result<Box<dyn Intake>>> {
        let is_stalled = self.is_stalled;
        Box::pin(async move {
            let (shape, grain, cells): (Vec<u64>, _, Vec<u8>) = postcard::from_bytes(&plan)?;
            Ok(Box::new(Series {
                whole: Region::of_shape(&shape),
                grain,
                cells: cells.into(),
                is_stalled,
            }) as _)
        })
    }

    /// Gives back the cells, so that a test can see what an export would write.
    fn perform(&self, work: Bytes, cells: Vec<u8>) -> BoxFuture<'static, Result<Bytes>> {
        std::future::ready(Ok([&work[..], &cells].concat().into())).boxed()
    }
}

impl Intake for Series {
    fn grain(&self) -> &[u64] {
        &self.grain
    }

    fn fingerprint(&self, region: &Region) -> Digest {
        Digest::of(&self.read(region))
    }

    fn packings(&self, _: &Region) -> Vec<Packing> {
        vec![Packing::PLAIN]
    }

    fn reading(&self, _: Arc<std::sync::atomic::AtomicU64>) -> Reading {
        let series = self.clone();
        Arc::new(move |region| match series.is_stalled {
            true => std::future::pending().boxed(),
            false => std::future::ready(Ok(series.read(&region))).boxed(),
        })
    }
}
