//! Opening a dataset, and the roll call before one is published.

use std::collections::BTreeSet;

use futures::future::join_all;
use halocline_core::{ErrorKind, NodeId, Peer, Result, dataset, error};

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

    /// The storers of some drafts that do not answer for their copies now. The leader would take a
    /// second or more to miss them. This node makes the calls, since there may be hundreds.
    pub(super) async fn missing_storers(&self, drafts: &[String]) -> Result<BTreeSet<NodeId>> {
        let storers = self.read(read::DraftHolders { drafts: drafts.into() }).await?;
        let call = async |node: &Peer| {
            (self.0.node.link.call_roll(node).await != Ok(Some(true))).then_some(node.id)
        };
        Ok(join_all(storers.iter().map(call)).await.into_iter().flatten().collect())
    }
}
