//! Writing a copy of an open brick, whose tiles stay as they are stored.

use std::{
    collections::{BTreeSet, VecDeque},
    task::{Context, Poll},
};

use halocline_core::{Digest, Result, ShardId};
use halocline_pass::TileSource;
use halocline_platform::Account;
use halocline_store::{Buffer, Contents, Inheritance, Packer};

use crate::{
    local::{Form, LocalNode, Producer},
    source::OpenBrick,
    wire::RimOrder,
};

/// Gives a shard a copy of a brick, and gives its size. It reads only the tiles that are not inherited.
pub async fn write_copy(
    local: &LocalNode,
    brick: OpenBrick,
    into: ShardId,
    inheritance: Option<Inheritance>,
    rim: Option<RimOrder>,
    account: &Account,
) -> Result<u64> {
    let (key, Contents { dtype, tiling, .. }) = (brick.entry().key, brick.contents().clone());
    let copy = Box::new(Copy::new(brick, inheritance));
    let form = Form { dtype, tiling, rim };
    // Repair must not queue behind large jobs, so a copy takes memory as a small job's inputs do.
    let bytes = local.draft_bytes(&form) + copy.memory_bytes();
    let memory = local.memory.inputs.reserve(bytes).await;
    Ok(local.write_holding(memory, into, key, form, copy, account).await?.1.stored)
}

pub struct Copy {
    brick: OpenBrick,
    /// The tiles still to copy.
    tiles: VecDeque<Vec<u64>>,
    inheritance: Option<Inheritance>,
    scratch: Buffer,
}

impl Copy {
    pub fn new(mut brick: OpenBrick, inheritance: Option<Inheritance>) -> Self {
        let inherited = BTreeSet::from_iter(inheritance.iter().flat_map(|it| &it.tiles));
        let all = brick.contents().tiling.positions().points();
        let tiles = VecDeque::from_iter(all.filter(|position| !inherited.contains(position)));
        brick.read_ahead(&mut tiles.iter().cloned());
        Self { brick, tiles, inheritance, scratch: Buffer::default() }
    }
}

impl Producer for Copy {
    fn advance(&mut self, packer: &mut Packer) -> Result<bool> {
        if let Some(position) = self.tiles.front()
            && self.brick.copy_tile(position, packer, &mut self.scratch)?.is_ready()
        {
            self.tiles.pop_front();
        }
        Ok(!self.tiles.is_empty())
    }

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        self.brick.poll_ready(context)
    }

    fn inheritance(&mut self) -> Option<Inheritance> {
        self.inheritance.take()
    }

    fn slab_keys(&mut self) -> Vec<Digest> {
        self.brick.contents().slabs.clone()
    }

    fn memory_bytes(&self) -> u64 {
        self.brick.memory_bytes()
    }

    fn total_hashes(&self) -> Vec<Digest> {
        self.brick.contents().total_hashes.clone()
    }
}
