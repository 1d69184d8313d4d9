//! Running jobs, and holding their results to the reference.

use std::time::Duration;

use halocline::{
    client::{Client, Placing, committed},
    model::{ArrayInfo, ArraySchema, Job, NewUpload, Part, Submit, Upload, Verification},
};
use halocline_core::{Coord, CoordValues, DType, Labels, Region, Result, Schema, copy_cells};
use halocline_reference::Array;
use serde_json::{Value, json};

use crate::{
    cases::Cases,
    lab::{HANG, Lab},
};

/// A committed version, with the cells that it must hold and the job that made it.
#[derive(Clone)]
pub struct Stored {
    pub info: ArrayInfo,
    pub cells: Array,
    pub job: Job,
}

impl Stored {
    #[track_caller]
    pub fn new(job: Job, cells: Array) -> Self {
        let info = committed(&job).unwrap().clone();
        assert_eq!(info.schema, schema(&cells));
        Self { info, cells, job }
    }

    /// One of its job's statistics.
    pub fn count(&self, name: &str) -> u64 {
        self.job.stats.counts[name]
    }

    pub fn request(&self, steps: &Value, output: &str) -> Submit {
        let steps = serde_json::from_value(steps.clone()).unwrap();
        Submit { overwrite: true, ..Client::request(&self.info, steps, output) }
    }

    /// Asserts that this client reads the right bits.
    pub async fn check_via(&self, client: &Client) {
        let difference = self.cells.difference(&client.read_all(&self.info).await.unwrap());
        assert_eq!(difference, None, "in {}, made by {:?}", self.info.name, self.info.made_by);
    }
}

pub fn labels(array: &Array) -> Labels {
    let coords = array.coords.iter().map(|(dim, coordinate)| {
        let bytes = coordinate.values.iter().flat_map(|value| value.to_le_bytes()).collect();
        let values = CoordValues::Numbers(DType::Float64, bytes);
        Coord { name: dim.clone(), dims: vec![dim.clone()], values, attrs: coordinate.attrs() }
    });
    Labels { coords: coords.collect(), ..Labels::default() }
}

pub fn schema(array: &Array) -> ArraySchema {
    ArraySchema {
        dims: array.dims.clone(),
        shape: array.shape.clone(),
        dtype: array.dtype.name().parse().unwrap(),
        chunks: array.chunks.clone(),
        grid_origin: array.grid_origin.clone(),
    }
}

/// The flag under which [`sea`] has 32 bricks, cut along every axis.
pub const SMALL_BRICKS: &str = "--brick-bytes 8KiB";

/// The array of the fault tests.
pub fn sea(seed: u64) -> Array {
    Cases::new(seed).sea(DType::Float64, [128, 16, 16], [4, 2, 2])
}

pub fn cumsum() -> Value {
    json!([{"op": "cumsum", "dim": "time"}])
}

pub fn smooth(passes: u32) -> Value {
    json!([{"op": "smooth", "dims": ["lat", "lon"], "periodic": ["lon"], "passes": passes}])
}

impl Lab {
    pub async fn put(&self, name: &str, array: Array) -> Stored {
        self.try_put(name, array).await.unwrap().0
    }

    /// Uploads an array, and also returns its parts, which say who keeps what.
    pub async fn try_put(&self, name: &str, array: Array) -> Result<(Stored, Vec<Part>)> {
        let upload = self.start_upload(name, &array).await?;
        let parts = upload.parts.clone();
        Ok((self.send(upload, array, |_| {}).await?, parts))
    }

    pub async fn start_upload(&self, name: &str, array: &Array) -> Result<Upload> {
        let schema = Schema::from(&schema(array));
        let request = Client::new_upload(name, &Placing::default(), &schema, labels(array));
        self.client.open_upload(&NewUpload { overwrite: true, ..request }).await
    }

    /// Sends an upload's parts, tells `sent` of each, and finishes it.
    pub async fn send(
        &self,
        upload: Upload,
        array: Array,
        sent: impl Fn(&Region),
    ) -> Result<Stored> {
        let job = self.send_cells(upload, &array, sent).await?;
        committed(&job)?;
        Ok(Stored::new(job, array))
    }

    /// As [`Lab::send`], but gives the job however it ends.
    pub async fn send_cells(
        &self,
        upload: Upload,
        array: &Array,
        sent: impl Fn(&Region),
    ) -> Result<Job> {
        let (whole, bytes) = (Region::of_shape(&array.shape), array.bytes.clone());
        let size = array.dtype.size();
        let cut = move |part: &Region| {
            let mut cells = vec![0; part.cells() as usize * size];
            copy_cells((&whole, &bytes), (part, &mut cells), size);
            Ok(cells)
        };
        self.client.upload(upload, cut, sent).await
    }

    /// Starts a job, and returns it once it has ended in any way.
    pub async fn run(&self, request: &Submit) -> Job {
        self.end(self.client.submit(request, Duration::ZERO).await.unwrap()).await
    }

    pub async fn end(&self, job: Job) -> Job {
        let ended = tokio::time::timeout(HANG, self.client.wait(job)).await;
        ended.expect("the job never ends").unwrap()
    }

    /// Runs a job that must commit, and reads nothing back.
    pub async fn commit(&self, source: &Stored, steps: &Value, output: &str) -> Stored {
        let expected = source.cells.apply(steps).unwrap();
        Stored::new(self.run(&source.request(steps, output)).await, expected)
    }

    /// Runs a job that must commit the reference's bits.
    pub async fn compute(&self, source: &Stored, steps: &Value, output: &str) -> Stored {
        let output = self.commit(source, steps, output).await;
        self.check(&output).await;
        output
    }

    pub async fn check(&self, stored: &Stored) {
        stored.check_via(&self.client).await;
    }

    pub async fn verify(&self, stored: &Stored) -> Verification {
        self.client.verify(&stored.info).await.unwrap()
    }

    /// Asserts that every brick has three good copies on nodes that answer.
    pub async fn check_copies(&self, stored: &Stored) {
        let found = self.verify(stored).await;
        let whole = Verification {
            bricks: found.bricks,
            copies_good: 3 * found.bricks,
            copies_damaged: 0,
            copies_unreachable: 0,
            bricks_lost: 0,
        };
        assert!(found.bricks > 0);
        assert_eq!(found, whole, "in {}", stored.info.name);
    }

    /// The current version of a name.
    pub async fn current(&self, name: &str) -> Result<u64> {
        Ok(self.client.array(name, None).await?.version)
    }
}
