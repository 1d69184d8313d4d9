//! Finding stretches on this node's disk for other nodes, without opening a brick for each.

use std::{collections::VecDeque, sync::Arc};

use halocline_core::{Result, ShardId};
use halocline_platform::Account;
use halocline_store::{Brick, Contents, Entry, Stretch};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{local::LocalNode, wire::Relayed};

type Opening = Arc<OnceCell<Mutex<Brick>>>;

pub struct Stretches {
    local: LocalNode,
    account: Account,
    most_bricks: usize,
    bricks_in_turn: u64,
    /// The latest bricks, oldest first. Opening one waits for the disk's whole queue.
    bricks: Mutex<VecDeque<((ShardId, Entry), Opening)>>,
}

impl Stretches {
    /// It keeps `most_bricks` open. The store caches none if `bricks_in_turn` would not all fit.
    pub fn new(
        local: &LocalNode,
        most_bricks: usize,
        bricks_in_turn: u64,
        account: &Account,
    ) -> Self {
        let (local, account) = (local.clone(), account.clone());
        Self { local, account, most_bricks, bricks_in_turn, bricks: Mutex::default() }
    }

    /// A brick's index, if the brick is open.
    pub fn contents(&self, brick: (ShardId, Entry)) -> Option<Contents> {
        let bricks = self.bricks.lock();
        let (_, opening) = bricks.iter().find(|(open, _)| *open == brick)?;
        Some(opening.get()?.lock().contents().clone())
    }

    pub async fn locate(&self, &Relayed { shard, entry, ref tiles }: &Relayed) -> Result<Stretch> {
        let (opening, account) = (self.opening((shard, entry)), self.account.clone());
        let count = self.bricks_in_turn;
        let open = || {
            self.local
                .store
                .blocking(move |it| Ok(it.brick_of_many(shard, entry, count, &account)?.into()))
        };
        Ok(opening.get_or_try_init(open).await?.lock().stretch(tiles))
    }

    fn opening(&self, brick: (ShardId, Entry)) -> Opening {
        let mut bricks = self.bricks.lock();
        if let Some((_, opening)) = bricks.iter().find(|(open, _)| *open == brick) {
            return opening.clone();
        }
        let opening = Opening::default();
        bricks.push_back((brick, opening.clone()));
        if bricks.len() > self.most_bricks {
            bricks.pop_front();
        }
        opening
    }
}
