//! This node as a witness: it computes again what another node is about to give out.

use std::sync::Arc;

use futures::FutureExt;
use halocline_core::{Digest, Result, error};
use tokio_util::sync::CancellationToken;

use super::{
    exchange::{Memo, Until, Weigh},
    run::Run,
};
use crate::wire::{GetOpinion, Subject};

/// About what the memo holds for one opinion, and how many it keeps.
const OPINION_BYTES: u64 = 256;
const KEPT: u64 = 4096;

/// The opinions that are being formed or were given lately. An author that is kept waiting asks
/// again, and that must not start another pass.
pub struct Opinions(Memo<Digest, Digest>);

impl Weigh for Digest {
    fn bytes(&self) -> u64 {
        OPINION_BYTES
    }
}

impl Opinions {
    pub fn new() -> Self {
        Self(Memo::new(KEPT * OPINION_BYTES))
    }

    /// See [`Opinion::vote`](crate::wire::Opinion::vote).
    pub async fn vote(&self, run: Arc<Run>, question: GetOpinion) -> Result<Digest> {
        let key = Digest::of_value(&question);
        // An author that has had its votes elsewhere leaves a slow witness no backlog.
        let is_partial = matches!(question.subject, Subject::Partial { .. });
        let until = if is_partial { Until::Unwanted } else { Until::Made };
        let forming = async move {
            let ended = || error!(Unavailable, "job {} has ended here", question.run.stage.job);
            run.until_stopped(run.maker().witness(question.subject)).await.ok_or_else(ended)?
        };
        self.0.get((key, 0), (&CancellationToken::new(), until), forming.boxed()).0.await
    }
}
