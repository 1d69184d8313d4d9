//! Opening a dataset.

use halocline_core::{ErrorKind, Result, dataset, error};

use super::Catalog;
use crate::{DatasetVersions, wire::read};

impl Catalog {
    /// A dataset's variables, with their versions at one moment: now, or when the write with this
    /// number was published.
    pub async fn dataset(
        &self,
        name: &str,
        number: Option<u64>,
    ) -> Result<(Vec<String>, DatasetVersions)> {
        loop {
            let record = self.open(name, number).await?;
            let labels = self.labels(&record.labels).await?;
            let variables = dataset::variables(&labels)
                .ok_or_else(|| error!(Invalid, "{name} is an array, and not a dataset"))?;
            let (name, cells) = (name.into(), record.cells);
            match self
                .read(read::Dataset { name, number, cells, variables: variables.into() })
                .await
            {
                // Another record has taken its place, and may list other variables.
                Err(cause) if cause.kind == ErrorKind::Conflict && number.is_none() => {}
                found => return Ok((variables.into(), found?)),
            }
        }
    }
}
