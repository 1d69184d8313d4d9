//! Answering the other voters. No answer needs a turn or a core, or starts a read.

use bytes::Bytes;
use halocline_core::{NodeId, Result};

use crate::{
    local::LocalNode,
    wire::{AwaitStretch, ClaimStretch, TakeStretch},
};

pub async fn claim(local: &LocalNode, call: ClaimStretch) -> Result<NodeId> {
    local.platform.host.reached("stretch.claimed");
    Ok(local.shared_reading.reader_of(call))
}

pub async fn wait(local: &LocalNode, call: AwaitStretch) -> Result<bool> {
    local.platform.host.reached("stretch.awaited");
    Ok(local.shared_reading.shelf.wait_for(call.name).await.is_some())
}

pub async fn take(local: &LocalNode, call: TakeStretch) -> Result<Option<Vec<Bytes>>> {
    local.platform.host.reached("stretch.before_send");
    Ok(local.shared_reading.shelf.take(call.name))
}
