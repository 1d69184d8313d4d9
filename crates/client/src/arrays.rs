//! Calls about arrays and their versions.

use halocline_core::{Labels, Result, Step, check_name};
use reqwest::Method;

use super::{Call, Client};
use crate::model::{self, ArrayInfo, ArraySchema, Page, Plan, UrlRequest, Verification, ZarrUrl};

impl Client {
    /// The current version of every array.
    pub async fn arrays(&self) -> Result<Vec<ArrayInfo>> {
        self.pages(&["arrays"]).await
    }

    /// One version of an array, or else the current one.
    pub async fn array(&self, name: &str, version: Option<u64>) -> Result<ArrayInfo> {
        check_name(name)?;
        let call = Call::get(&["arrays", name]);
        self.json(version.into_iter().fold(call, |call, n| call.query("version", n))).await
    }

    /// An array's readable versions.
    pub async fn versions(&self, name: &str) -> Result<Vec<ArrayInfo>> {
        check_name(name)?;
        self.pages(&["arrays", name, "versions"]).await
    }

    async fn pages(&self, path: &[&str]) -> Result<Vec<ArrayInfo>> {
        let (mut all, mut call) = (Vec::new(), Call::get(path));
        loop {
            let Page { arrays, next } = self.json(call).await?;
            all.extend(arrays);
            let Some(next) = next else { return Ok(all) };
            call = Call::get(path).query("after", next);
        }
    }

    /// Removes a name. With `purge`, its versions go at once and their space is freed.
    pub async fn remove(&self, name: &str, purge: bool) -> Result<()> {
        check_name(name)?;
        let call = Call::new(Method::DELETE, &["arrays", name]);
        self.bytes(call.once().query("purge", purge)).await.map(drop)
    }

    /// A version's coordinates and attributes.
    pub async fn labels(&self, array: &ArrayInfo) -> Result<Labels> {
        self.json::<model::Labels>(about(array, Method::GET, "labels")).await?.try_into()
    }

    /// Those, with the hidden attributes that an export keeps for the restored array.
    pub(crate) async fn exported_labels(&self, array: &ArrayInfo) -> Result<Labels> {
        let call = about(array, Method::GET, "labels").query("records", true);
        self.json::<model::Labels>(call).await?.try_into()
    }

    /// Reads and checks every copy of a version.
    pub async fn verify(&self, array: &ArrayInfo) -> Result<Verification> {
        self.json(about(array, Method::POST, "verify").long()).await
    }

    /// A read-only Zarr URL for a version.
    pub async fn zarr_url(&self, array: &ArrayInfo, request: &UrlRequest) -> Result<ZarrUrl> {
        self.json(about(array, Method::POST, "url").once().json(request)).await
    }

    /// What these steps would make. Nothing runs.
    pub async fn plan(&self, source: &ArrayInfo, steps: Vec<Step>) -> Result<ArraySchema> {
        let plan = Plan { source: source.name.clone(), version: Some(source.version), steps };
        Ok(self.explain(&plan).await?.schema)
    }
}

/// A call about exactly one version.
pub(super) fn about(array: &ArrayInfo, method: Method, what: &str) -> Call {
    Call::new(method, &["arrays", &array.name, what]).query("version", array.version)
}
