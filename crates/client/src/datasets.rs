//! Datasets. The variable `sst` of the dataset `sea` is the ordinary array `sea.sst`.
//!
//! The array `sea` is the dataset's *record*. Its one dimension is labelled with the variables' names,
//! its attributes are the global ones, and its scalar coordinates are the scalar variables.

use halocline_core::{Attrs, Coord, CoordValues, DType, Labels, Region, Result, Schema, error};

use crate::{
    Call, Client, Placing, committed,
    model::{ArrayInfo, Contents, ContentsRequest, NewUpload},
};

/// The dimension of a record.
const VARIABLES: &str = "halocline:variables";

/// A dataset's current arrays.
pub struct Dataset {
    /// Each variable's name, and its array.
    pub variables: Vec<(String, ArrayInfo)>,
    /// The global attributes, and the scalar variables as coordinates.
    pub labels: Labels,
}

impl Dataset {
    /// The name of a variable's array.
    pub fn array_name(dataset: &str, variable: &str) -> String {
        format!("{dataset}.{variable}")
    }

    /// Whether an array is the record of a dataset.
    pub fn is_record(array: &ArrayInfo) -> bool {
        array.schema.dims == [VARIABLES]
    }
}

impl Client {
    /// The variables of files that the nodes can read.
    pub async fn contents(&self, request: &ContentsRequest) -> Result<Contents> {
        self.json(Call::post(&["contents"]).json(request).long()).await
    }

    /// The dataset that a record describes.
    pub async fn dataset(&self, record: &ArrayInfo) -> Result<Dataset> {
        let mut labels = self.labels(record).await?;
        let names = labels.coords.iter().find(|it| it.name == VARIABLES);
        let Some(CoordValues::Text(names)) = names.map(|it| it.values.clone()) else {
            return Err(error!(Invalid, "{} is an array, and not a dataset", record.name));
        };
        labels.coords.retain(|it| it.dims.is_empty());
        let mut variables = Vec::new();
        for name in names {
            let array = self.array(&Dataset::array_name(&record.name, &name), None).await?;
            variables.push((name, array));
        }
        Ok(Dataset { variables, labels })
    }

    /// Commits the record of a dataset whose arrays are stored.
    pub async fn record_dataset(
        &self,
        name: &str,
        variables: Vec<String>,
        mut labels: Labels,
        (ttl, overwrite): (Option<String>, bool),
    ) -> Result<()> {
        let (dims, count) = (vec![VARIABLES.to_owned()], variables.len() as u64);
        let schema = Schema::new(dims.clone(), DType::UInt8, &[count], vec![count])?;
        let values = CoordValues::Text(variables);
        labels.coords.push(Coord { name: VARIABLES.into(), dims, values, attrs: Attrs::new() });
        let request = Self::new_upload(name, &Placing::default(), &schema, labels);
        let upload = self.open_upload(&NewUpload { ttl, overwrite, ..request }).await?;
        let zeros = |part: &Region| Ok(vec![0; part.cells() as usize]);
        committed(&self.upload(upload, zeros, |_| {}).await?).map(drop)
    }
}
