//! Calls that show what an array holds, and where a job's time went.

use bytes::Bytes;
use halocline_core::{Result, Step};
use reqwest::Method;

use super::{Call, Client, arrays::about};
use crate::model::{ArrayInfo, Explanation, Planned};

/// What a colour map shows. Whatever is left out is chosen to suit the array.
#[derive(Clone, Debug, Default)]
pub struct Plot {
    /// `isel` and `sel` steps.
    pub selection: Vec<Step>,
    /// The dimension across.
    pub x: Option<String>,
    /// The dimension up.
    pub y: Option<String>,
    /// The value of the first colour.
    pub min: Option<f64>,
    /// The value of the last colour.
    pub max: Option<f64>,
    /// The most cells on a side.
    pub size: Option<u64>,
}

impl Client {
    /// Where a job's time went, or has gone so far.
    pub async fn explain_job(&self, id: u64) -> Result<Explanation> {
        self.json(Call::get(&["jobs", &id.to_string(), "explain"])).await
    }

    /// The dashboard's colour map of a version, as a PNG.
    pub async fn plot(&self, array: &ArrayInfo, plot: Plot) -> Result<Bytes> {
        let Plot { selection, x, y, min, max, size } = plot;
        let plan =
            serde_json::json!({"source": array.name, "version": array.version, "steps": selection});
        let Planned { source_box, .. } = self.json(Call::post(&["plan"]).json(&plan)).await?;
        let text = |number: Option<f64>| number.map(|number| number.to_string());
        let size = size.map(|size| size.to_string());
        let mut call = about(array, Method::GET, "map.png").query("box", source_box);
        for (name, value) in
            [("x", x), ("y", y), ("min", text(min)), ("max", text(max)), ("size", size)]
        {
            if let Some(value) = value {
                call = call.query(name, value);
            }
        }
        self.bytes(call).await
    }
}
