//! Making one shard: each of its bricks by reuse or by computing, and then its manifest.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, future::BoxFuture, stream};
use halocline_core::{Action, BrickId, Digest, Error, Op, Peer, Region, Result, ShardId, error};
use halocline_kernels::Generator;
use halocline_platform::Activity;
use halocline_store::{Entry, Key, Manifest, Size};
use tokio::time::Instant;

use super::{
    carries::proof,
    run::{Run, Source},
    slabs::Remainder,
    task::{Supply, Task},
};
use crate::{
    Phase,
    local::{Producer, TileByTile},
    wire::{Sealed, ShardTask, TaskState},
};

/// A brick that this node has finished.
#[derive(Clone)]
pub struct Made {
    pub entry: Entry,
    pub size: Size,
    /// Its term of [`Sealed::balance`].
    pub balance: u128,
    /// If it uses earlier work, the cells that were made anew.
    pub redone: Option<Vec<Region>>,
}

/// A brick whose carry or halo has come.
pub struct Recipe {
    pub key: Digest,
    pub start: Start,
}

/// How a brick is made if no earlier one has its key.
pub enum Start {
    Afresh(Box<dyn Producer>),
    From(Task),
}

impl Start {
    /// For each scan: its node, the proofs that came with its carry, and the bricks that its total reaches.
    fn proofs(&self) -> Vec<(usize, u128, u64)> {
        let Self::From(task) = self else { return Vec::new() };
        let proofs = task.parts.iter().filter_map(|(&node, part)| match &part.supply {
            Supply::Carry(carry) => Some((node, carry.proof(), carry.dependants)),
            _ => None,
        });
        proofs.collect()
    }
}

/// The bricks that could not be had, and the most telling reason.
struct Shortfall(Error, Vec<BrickId>);

impl From<Error> for Shortfall {
    fn from(error: Error) -> Self {
        Self(error, Vec::new())
    }
}

impl Run {
    pub async fn make_shard(self: &Arc<Self>, index: u32, task: ShardTask) -> TaskState {
        let shard = self.id.stage.shard(index);
        let sealed = match task {
            ShardTask::Compute | ShardTask::Generate => self.compute_shard(shard).await,
            ShardTask::Gather(manifest) => {
                self.gather_shard(shard, &manifest, &self.replicas_of(index)).await
            }
            ShardTask::Copy { sealed, from } => {
                match self.worker.replicator.fetch_shard(shard, &sealed, &from, &self.account).await
                {
                    Ok(manifest) => {
                        self.gather_shard(shard, &manifest, &from).await.map(|_| sealed)
                    }
                    Err(error) => Err(error.into()),
                }
            }
        };
        self.local.platform.host.reached("shard.before_receipt");
        sealed.map_or_else(
            |Shortfall(error, unfinished)| TaskState::Failed { error, unfinished },
            TaskState::Sealed,
        )
    }

    async fn compute_shard(self: &Arc<Self>, shard: ShardId) -> Result<Sealed, Shortfall> {
        let is_kept = |run: &Self, shard| run.replicas_of(shard).contains(run.local.me());
        let kept = self.bricks.get_or_init(|| self.list_bricks(is_kept)).await;
        let mut bricks = match kept.get(&shard.index) {
            Some(bricks) => bricks.clone(),
            // It stands in for the shard's replicas, or has become one since the run began.
            None => {
                let listed = self.list_bricks(move |_, index| index == shard.index).await;
                listed.into_values().flatten().collect()
            }
        };
        let window = self.local.workers().cores() + 3;
        if let Some(relay) = &self.relay {
            relay.order(&self.layout, &mut bricks, window);
        }
        self.seal(shard, bricks, window, |brick| Box::pin(self.make_brick(shard, brick))).await
    }

    async fn gather_shard(
        &self,
        shard: ShardId,
        manifest: &Manifest,
        from: &[Peer],
    ) -> Result<Sealed, Shortfall> {
        let gather = |brick| -> BoxFuture<Result<Made>> {
            Box::pin(async move {
                let (entry, _phase) = (manifest.entry(brick)?, self.enter(brick, Phase::Copying));
                self.worker.replicator.fetch_brick(shard, entry, from, &self.account).await?;
                let account = self.account.clone();
                let size = self
                    .local
                    .store
                    .blocking(move |store| Ok(store.brick(shard, entry, &account)?.stored_bytes()));
                Ok(Made {
                    entry,
                    size: Size { stored: size.await?, shared: 0 },
                    balance: 0,
                    redone: None,
                })
            })
        };
        self.seal(shard, manifest.0.keys().copied().collect(), 2, gather).await
    }

    /// Gets every brick that can be had, `window` at a time, and seals the shard if that is all.
    async fn seal<'a>(
        &self,
        shard: ShardId,
        bricks: Vec<BrickId>,
        window: usize,
        get: impl Fn(BrickId) -> BoxFuture<'a, Result<Made>>,
    ) -> Result<Sealed, Shortfall> {
        let (mut manifest, mut sealed, mut shortfall) =
            (Manifest::default(), Sealed::default(), None);
        let mut results = stream::iter(bricks)
            .map(|brick| futures::FutureExt::map(get(brick), move |made| (brick, made)))
            .buffer_unordered(window);
        while let Some((brick, made)) = results.next().await {
            match made {
                Ok(made) => {
                    manifest.0.insert(brick, made.entry);
                    sealed.balance = sealed.balance.wrapping_add(made.balance);
                    sealed.stored_bytes += made.size.stored;
                    sealed.shared_bytes += made.size.shared;
                    sealed.reused.extend(made.redone.is_some().then_some(brick));
                    sealed.redone.extend(made.redone.into_iter().flatten());
                }
                Err(error) if !error.is_retryable() => return Err(error.into()),
                Err(error) => shortfall.get_or_insert_with(|| Shortfall::from(error)).1.push(brick),
            }
        }
        if let Some(shortfall) = shortfall {
            return Err(shortfall);
        }
        let _sealing = self.stopwatch.lap(Activity::Write);
        self.local.store.seal(shard, &manifest, &self.account).await?;
        Ok(Sealed { manifest: manifest.hash(), ..sealed })
    }

    async fn list_bricks(
        self: &Arc<Self>,
        is_wanted: impl Fn(&Self, u32) -> bool + Send + 'static,
    ) -> BTreeMap<u32, Vec<BrickId>> {
        let run = self.clone();
        let listing = self.exchange.compute(self.local.workers(), move || {
            let mut shards = run.layout.deal_to(&run.stage.output, |shard| is_wanted(&run, shard));
            let is_reverse = run.formula.nodes.iter().rev().find_map(|node| match node.action {
                Action::Scan(scan) => Some(scan.reverse),
                _ => None,
            });
            if is_reverse == Some(true) {
                shards.values_mut().for_each(|bricks| bricks.reverse());
            }
            shards
        });
        listing.await
    }

    async fn make_brick(self: &Arc<Self>, shard: ShardId, brick: BrickId) -> Result<Made> {
        if let Some(made) = self.made.lock().get(&brick) {
            return Ok(made.clone());
        }
        let made = match &self.stage.op {
            Op::Import { .. } => self.import_brick(shard, brick).await?,
            Op::Patch { written } => self.patch_brick(shard, brick, written).await?,
            _ => self.compute_brick(shard, brick).await?,
        };
        self.made.lock().insert(brick, made.clone());
        Ok(made)
    }

    async fn compute_brick(self: &Arc<Self>, shard: ShardId, brick: BrickId) -> Result<Made> {
        let cells = self.layout.clip(brick, &self.stage.output).expect("the brick is the output's");
        let line = Key::in_lineage(self.lineage, brick).lineage_key;
        let root = Vec::from_iter(self.formula.nodes.len().checked_sub(1));
        let bytes = self.task_bytes(brick, &root);
        let leg = self.leg(brick).await;
        let waiting = self.stopwatch.lap(Activity::Reserve);
        let _memory =
            (self.inputs.reserve(bytes).await, self.local.memory.inputs.reserve(bytes).await);
        drop(waiting);
        let (asked, phase) = (Instant::now(), self.enter(brick, Phase::Exchanging));
        let Recipe { key, start } = self.recipe(brick, &cells, &root).await?;
        drop(phase);
        let proofs = start.proofs();
        self.news.send_if_modified(|news| {
            news.longest_wait = news.longest_wait.max(asked.elapsed());
            false
        });

        let _claim = self.claim(key).await;
        let key = Key { cache_key: key, lineage_key: line, brick };
        let ((entry, size, total_hashes), redone) = match self.reuse_brick(shard, key).await {
            Some(found) => (found, Some(Vec::new())),
            None => {
                let Remainder { producer, cells: redone, promises } = match start {
                    Start::Afresh(producer) => {
                        Remainder { producer, cells: None, promises: vec![] }
                    }
                    Start::From(task) => self.remainder(task, &cells, line).await?,
                };
                let turn = self.apply_turns.acquire().await.expect("turns are never closed");
                if let Some(leg) = leg {
                    self.hand_on(leg, promises);
                }
                let _phase = self.enter(brick, Phase::Computing);
                let form = (self.stage.dtype, self.layout.tiling(&cells));
                let writing =
                    self.local.write_brick(shard, key, form, producer, &self.account, Some(turn));
                (writing.await?, redone.map(|cells| vec![cells]))
            }
        };
        let term = |((node, incoming, dependants), total): ((_, u128, u64), _)| {
            incoming.wrapping_sub(proof(node, brick, total).wrapping_mul(dependants.into()))
        };
        let balance = proofs.into_iter().zip(total_hashes).map(term).fold(0, u128::wrapping_add);
        Ok(Made { entry, size, balance, redone })
    }

    /// Waits for whatever the brick needs from other nodes.
    async fn recipe(
        self: &Arc<Self>,
        brick: BrickId,
        cells: &Region,
        root: &[usize],
    ) -> Result<Recipe> {
        let (key, start) = match self.stage.op {
            Op::Formula(_) => {
                let task = self.task(brick, root, false).await?;
                // A brick has a witness for each scan, in the order of their nodes.
                let scans = task.parts.values().filter(|it| matches!(it.supply, Supply::Carry(_)));
                let keys: Vec<_> = scans.chain([&task.parts[&root[0]]]).map(|it| it.key).collect();
                (self.key_of(cells, &keys), Start::From(task))
            }
            Op::Upload | Op::Import { .. } | Op::Patch { .. } => {
                return Err(error!(Internal, "an upload's cells must be sent"));
            }
            Op::Generate { seed, time_axis, field } => {
                let (shape, size) = (self.stage.output.shape(), self.stage.dtype.size());
                let generator = self
                    .generator
                    .get_or_init(|| {
                        Arc::new(Generator::new(seed, &shape, time_axis).with_field(field))
                    })
                    .clone();
                let tiles = TileByTile::new(&self.layout, cells, size, move |tile, into| {
                    generator.fill(tile, into)
                });
                (self.key_of(cells, &(&self.stage.op, shape)), Start::Afresh(Box::new(tiles)))
            }
        };
        Ok(Recipe { key, start })
    }

    /// Links in an earlier brick with this recipe. Gives its entry, size and total hashes.
    pub(super) async fn reuse_brick(
        &self,
        shard: ShardId,
        key: Key,
    ) -> Option<(Entry, Size, Vec<Digest>)> {
        let (found, from) = self.local.store.find(key.cache_key).filter(|_| self.reuse)?;
        let (earlier, entry) = (Source { shard: from, entry: found }, Entry { key, ..found });
        if !self.inspector.approves(self, earlier, key.lineage_key).await {
            return None;
        }
        let brick = self.link(earlier, shard, entry).await.ok()?;
        Some((entry, Size::linked(brick.stored_bytes()), brick.contents().total_hashes.clone()))
    }
}
