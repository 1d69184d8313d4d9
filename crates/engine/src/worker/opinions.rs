//! Acting as a witness: computing again what another node is about to give out.

use std::sync::Arc;

use halocline_core::{Digest, Result};

use super::{run::Run, scan::hash};
use crate::{
    crosscheck::Role,
    wire::{GetOpinion, Opinion, Subject},
    worker::Worker,
};

impl Worker {
    pub(crate) async fn serve_opinion(&self, call: GetOpinion) -> Result<Opinion> {
        let run = self.runs.find(call.run).await?;
        let hash = run.stop.run_until_cancelled(run.witness(call.subject)).await;
        self.local.platform.host.reached("opinion.before_send");
        Ok(Opinion {
            witness: self.local.me().id,
            hash: hash.and_then(Result::ok),
            counts: run.exchange.take(),
        })
    }
}

impl Run {
    async fn witness(self: &Arc<Self>, subject: Subject) -> Result<Digest> {
        match subject {
            Subject::Face { tree, term } => {
                Ok(hash(&self.evaluate(tree, term, Role::Witness).await?.lanes))
            }
            Subject::Rim { node, brick, bands, span } => {
                Ok(self.bands(node, brick, bands, span, Role::Witness).await?.hash())
            }
            Subject::Imported(cells) => self.supply().await?.hash_of(cells).await,
        }
    }
}
