//! How each kind of stage makes one brick of its output.

mod brick_plan;
mod copy;
mod formula;
mod generate;
mod import;
mod output;
mod patch;
mod revive;
mod write;

use std::sync::Arc;

use futures::{StreamExt, stream};
use halocline_catalog::charge_for;
use halocline_core::{BrickId, Digest, Op, Result, ShardId, Stripe, error};

pub use self::{
    brick_plan::Split,
    copy::{collect_upload, copy_shard},
    formula::FormulaMaker,
};
use self::{generate::GenerateMaker, import::ImportMaker, patch::PatchMaker, revive::ReviveMaker};
use super::{
    context::{Context, Made},
    exchange::{AnswerMemo, Exchange, Loads},
    plan::FormulaPlan,
    reuse::Reuse,
};
use crate::{
    Outside,
    crosscheck::CrossCheck,
    local::{KeyLocks, LocalNode},
    reader::Reader,
    replicator::Replicator,
    vault::Vault,
    wire::{Loan, Spec, Subject},
};

/// The bricks of one shard that are opened at a time after a restart.
const TAKEN_AT_ONCE: usize = 4;

/// The parts of the node that makers are built from. All runs share them.
pub struct Services {
    pub local: LocalNode,
    pub reader: Reader,
    pub replicator: Replicator,
    pub outside: Arc<dyn Outside>,
    pub memo: Arc<AnswerMemo>,
    pub loads: Arc<Loads>,
    pub key_locks: Arc<KeyLocks>,
}

/// Makes the bricks of one run.
pub struct Maker {
    context: Arc<Context>,
    reuse: Arc<Reuse>,
    kind: Kind,
}

enum Kind {
    Formula(FormulaMaker),
    Generate(GenerateMaker),
    Import(Box<ImportMaker>),
    Patch(Box<PatchMaker>),
    Revive(Box<ReviveMaker>),
    /// A client sends the bricks, and the run only [collects](collect_upload) them.
    Upload,
}

impl Maker {
    pub fn new(services: &Services, context: Arc<Context>, spec: Spec) -> Result<Self> {
        let (local, account) = (&services.local, context.resources.exchange_account().clone());
        let reuse = Arc::new(Reuse::new(context.clone(), services.key_locks.clone(), &spec));
        let (catalog, peers) = (local.catalog.clone(), local.peers.clone());
        let crosscheck =
            CrossCheck::new(context.id, context.clone(), spec.policy, catalog, peers, account);

        let (shared, own) = (context.clone(), reuse.clone());
        let kind = match spec.stage.op {
            Op::Formula(_) => {
                let plan = Arc::new(FormulaPlan::new(context.plan.clone(), spec.tables)?);
                let of_node = (services.memo.clone(), services.loads.clone());
                let exchange = Exchange::new(
                    context.clone(),
                    plan.clone(),
                    reuse.clone(),
                    crosscheck,
                    of_node,
                );
                Kind::Formula(FormulaMaker::new(shared, plan, reuse, exchange))
            }
            Op::Generate { .. } => Kind::Generate(GenerateMaker::new(shared, reuse)),
            Op::Import { plan } => {
                let outside = services.outside.clone();
                Kind::Import(Box::new(ImportMaker::new(shared, reuse, crosscheck, outside, plan)))
            }
            Op::Patch { written } => {
                let base = spec.base.ok_or_else(|| error!(Internal, "a patch needs a base"))?;
                Kind::Patch(Box::new(PatchMaker::new(
                    shared,
                    services.reader.clone(),
                    base,
                    written,
                )))
            }
            Op::Revive { url, shards } => {
                let vault =
                    Vault::new(local, services.outside.clone(), crate::wire::VaultRef::new(&url));
                Kind::Revive(Box::new(ReviveMaker::new(shared, reuse, vault, shards)))
            }
            Op::Upload => Kind::Upload,
        };
        Ok(Self { context, reuse: own, kind })
    }

    /// Puts a shard's bricks in the order in which to start them, if `at_once` are made at a time.
    pub fn order(&self, bricks: &mut [BrickId], at_once: usize) {
        if let Kind::Formula(maker) = &self.kind {
            maker.exchange().order(bricks, at_once);
        }
    }

    /// Keeps a new shard on the disk of the one whose bricks it is likely to link.
    pub fn choose_disk(&self, shard: ShardId, bricks: &[BrickId]) {
        let Context { local, plan, .. } = &*self.context;
        match &self.kind {
            Kind::Patch(maker) => local.store.keep_beside(shard, maker.base_shard(shard.index)),
            _ => local.store.keep_in_line(shard, bricks.iter().map(|&it| plan.lineage_key(it))),
        }
    }

    /// Makes a brick, unless an earlier try at its shard did and it is still there. A failed sync of
    /// the shard's folder takes it away.
    pub async fn make(&self, shard: ShardId, brick: BrickId) -> Result<Made> {
        assert_eq!(self.context.plan.layout().shard_of(brick), shard.index);
        let is_there = |made: &Made| self.context.local.store.has(shard, made.entry);
        if let Some(made) = self.context.progress.made(brick, is_there) {
            return Ok(made);
        }
        let made = self.make_anew(shard, brick).await?;
        let has_imprint = self.context.stripes.of(shard.index).is_some();
        self.reuse.logbook.note(shard, made.entry, &(&made, has_imprint));
        self.count(shard, &made);
        Ok(made)
    }

    /// Takes up those of a shard's bricks that this node made before it restarted. It must come before
    /// any of them is [made](Self::make), since carries depend on the order in which those start.
    pub async fn take_up(&self, shard: ShardId, bricks: &[BrickId]) {
        let Context { progress, routes, stripes, .. } = &*self.context;
        let is_replica = routes.is_stored_here(shard.index);
        progress.note_written(shard.index, |written| written.is_replica = is_replica);
        let take_up = |&brick| self.reuse.logbook.take_up::<(Made, bool)>(shard, brick);
        let mut taking = stream::iter(bricks).map(take_up).buffered(TAKEN_AT_ONCE).boxed();
        while let Some(found) = taking.next().await {
            match (found, stripes.of(shard.index)) {
                (Some((made, true)), Some(_)) => self.count(shard, &made),
                (Some((made, _)), None) => {
                    self.count(shard, &Made { imprint: <_>::default(), ..made })
                }
                _ => {}
            }
        }
    }

    fn count(&self, shard: ShardId, made: &Made) {
        let Context { progress, stripes, .. } = &*self.context;
        let charge = |bytes| {
            stripes.of(shard.index).map_or(bytes, |plan| {
                let members = plan.stripe.members.len() as u64;
                charge_for(0, bytes + bytes * Stripe::PARITIES as u64 / members)
            })
        };
        progress.note_written(shard.index, |written| {
            written.bricks += 1;
            written.bytes += charge(made.size.stored - made.size.shared);
            written.linked += charge(made.size.shared);
        });
        progress.note_made(made.entry.key.brick, made.clone());
    }

    async fn make_anew(&self, shard: ShardId, brick: BrickId) -> Result<Made> {
        match &self.kind {
            Kind::Formula(maker) => maker.make(shard, brick).await,
            Kind::Generate(maker) => maker.make(shard, brick).await,
            Kind::Import(maker) => maker.make(shard, brick).await,
            Kind::Patch(maker) => maker.make(shard, brick).await,
            Kind::Revive(maker) => Box::pin(maker.make(shard, brick)).await,
            Kind::Upload => Err(error!(Internal, "an upload's cells must be sent")),
        }
    }

    pub fn reuse(&self) -> &Reuse {
        &self.reuse
    }

    /// What makes the members of a row of parity.
    pub fn for_rows(&self) -> Result<&FormulaMaker> {
        match &self.kind {
            Kind::Formula(maker) => Ok(maker),
            _ => Err(error!(Internal, "only a formula's output has parity")),
        }
    }

    /// Lets this node borrow what it lacks of all that a shard is made from.
    pub fn take_loan(&self, index: u32, loan: Loan) {
        self.context.sources.add(loan.into_iter().map(|(array, it)| ((array, index), it)));
        if let Kind::Patch(maker) = &self.kind {
            maker.borrow_base(index);
        }
    }

    pub fn exchange(&self) -> Result<&Arc<Exchange>> {
        match &self.kind {
            Kind::Formula(maker) => Ok(maker.exchange()),
            _ => Err(error!(Internal, "job {} has no formula", self.context.id.stage.job)),
        }
    }

    pub fn importer(&self) -> Result<&ImportMaker> {
        match &self.kind {
            Kind::Import(maker) => Ok(maker),
            _ => Err(error!(Internal, "job {} is not an import", self.context.id.stage.job)),
        }
    }

    /// Computes again what another node is about to give out, and gives its hash.
    pub async fn witness(&self, subject: Subject) -> Result<Digest> {
        match subject {
            Subject::Imported(cells) => self.importer()?.witness(cells).await,
            _ => self.exchange()?.witness(subject).await,
        }
    }
}
