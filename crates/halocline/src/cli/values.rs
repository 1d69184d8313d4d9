//! The small languages of arguments: `NAME@3` and `DIM=N`.

use std::{path::Path, str::FromStr};

use halocline_core::{DType, Result, Schema};

use crate::{client::Client, model::ArrayInfo};

/// `NAME`, or `NAME@VERSION`.
#[derive(Clone, Debug)]
pub struct Named {
    pub name: String,
    pub version: Option<u64>,
}

impl Named {
    pub async fn open(&self, client: &Client) -> Result<ArrayInfo> {
        client.array(&self.name, self.version).await
    }
}

impl FromStr for Named {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((name, version)) = text.split_once('@') else {
            return Ok(Self { name: text.into(), version: None });
        };
        let version = version.parse().map_err(|_| "a version is a number, as in sst@3")?;
        Ok(Self { name: name.into(), version: Some(version) })
    }
}

/// `DIM=N`.
#[derive(Clone, Debug)]
pub struct Length {
    pub dim: String,
    pub cells: u64,
}

impl FromStr for Length {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (dim, cells) = text.rsplit_once('=').ok_or("give DIM=N, as in time=12,lat=90")?;
        let cells = cells.parse().map_err(|_| "a length is a whole number, 1 or more")?;
        Ok(Self { dim: dim.trim().into(), cells })
    }
}

/// A new array of this shape. The dimensions that `chunks` leaves out are not cut.
pub fn schema(shape: &[Length], chunks: &[Length], dtype: DType) -> Result<Schema> {
    let (dims, shape): (_, Vec<_>) = shape.iter().map(|it| (it.dim.clone(), it.cells)).unzip();
    rechunked(&Schema::new(dims, dtype, &shape, shape.clone())?, chunks)
}

/// The schema with other chunk lengths on some dimensions.
pub fn rechunked(schema: &Schema, lengths: &[Length]) -> Result<Schema> {
    schema.rechunked(lengths.iter().map(|length| (length.dim.as_str(), length.cells)))
}

/// The URL, if a path is one, and so is for the nodes to read or write.
pub fn url(path: &Path) -> Option<&str> {
    path.to_str().filter(|text| text.contains("://"))
}
