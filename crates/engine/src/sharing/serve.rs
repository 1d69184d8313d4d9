//! Answering the other voters. No answer needs a turn or a core, or starts a read.

use bytes::Bytes;
use halocline_core::{NodeId, Result};

use crate::{
    local::LocalNode,
    wire::{AwaitStretch, ClaimStretch, FindStretch, TakeStretch},
};

pub async fn claim(local: &LocalNode, call: ClaimStretch) -> Result<NodeId> {
    local.platform.host.reached("stretch.claimed");
    Ok(local.shared_reading.claims.settle(call))
}

pub async fn find(local: &LocalNode, call: FindStretch) -> Result<Option<NodeId>> {
    let reader = local.shared_reading.claims.reader(call.name, call.failed).await;
    if reader == Some(local.me().id) {
        // If it is not there after all, the caller finds that out when it tries to take it.
        wait(local, AwaitStretch { name: call.name }).await?;
    }
    Ok(reader)
}

pub async fn wait(local: &LocalNode, call: AwaitStretch) -> Result<bool> {
    local.platform.host.reached("stretch.awaited");
    Ok(local.shared_reading.shelf.wait_for(call.name).await.is_some())
}

pub async fn take(local: &LocalNode, call: TakeStretch) -> Result<Option<Vec<Bytes>>> {
    local.platform.host.reached("stretch.before_send");
    Ok(local.shared_reading.shelf.take(call.name))
}
