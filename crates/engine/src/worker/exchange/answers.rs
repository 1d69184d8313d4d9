//! Making each total, carry, boundary or part of a table once on this node, however many ask for it.

use std::sync::Arc;

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use halocline_core::{BrickId, Counter, Digest, Result};

use super::{
    boundary::Boundary,
    memo::{Memo, Pending, Until, Weigh},
    rims::{FoundRim, HeldHalo, RimId, Want},
};
use crate::source::Pinned;
use crate::{
    crosscheck::Role,
    wire::{HaloTimes, Partial, Portion, RunId, StoredTile, Subject, Term, Tree},
    worker::context::Context,
};

/// About what the memo holds for an answer besides its cells.
const OVERHEAD_BYTES: u64 = 1024;

/// The answers of all runs on this node.
pub type AnswerMemo = Memo<(RunId, Question), Answer>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Question {
    Partial {
        tree: Tree,
        term: Term,
        role: Role,
    },
    /// The total of one piece of a chunk in a scan, as another node gave it.
    Seed(Tree, BrickId),
    Boundary(BoundaryId),
    /// By a hash of its [`Subject`].
    Finding(Digest),
    /// Tiles of a table that other nodes store, by a hash of their brick's name and their cells.
    TableTiles(Digest),
    FoundRim(RimId, Want),
    AgreedRim(RimId),
    /// Part of a rim, by a hash of the rim's [`Subject`] and of its cells.
    Halo(Digest),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BoundaryId {
    pub operator: usize,
    pub brick: BrickId,
    pub part: BoundaryPart,
    /// Whether it is only for this node's own bricks, and so has had no witness.
    pub is_private: bool,
}

/// How much of a brick's boundary is made in one pass.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum BoundaryPart {
    /// All its bands, at some times.
    Whole(HaloTimes),
    /// Those that its stored rim does not serve, at some times.
    OffRim(HaloTimes),
    /// The band with this number, at all times.
    Band(usize),
}

/// A boundary as this node found it, before any check.
#[derive(Clone)]
pub struct Finding {
    pub hash: Digest,
    /// None if its pass had ended before it was asked for. A witness that kept the cells would
    /// leave room for only a third as many boundaries.
    pub boundary: Option<Arc<Boundary>>,
}

#[derive(Clone)]
pub enum Answer {
    Partial(Partial),
    Boundary(Arc<Boundary>),
    Finding(Finding),
    TableTiles(Arc<Pinned>),
    FoundRim(Arc<FoundRim>),
    AgreedRim(Option<Digest>),
    Halo(Arc<HeldHalo>),
}

impl Question {
    /// A scan's total or a boundary will serve others too. A reduction's that has been had elsewhere
    /// must leave a late node's backlog.
    fn until(self) -> Until {
        match self {
            Self::Partial { tree: Tree { portion: Portion::Lanes { .. }, .. }, .. } => {
                Until::Unwanted
            }
            _ => Until::Made,
        }
    }

    /// Its level in a tree. The memo keeps answers from higher levels for longer.
    fn level(self) -> u32 {
        match self {
            Self::Partial { term: Term::Total(subtree) | Term::Carry(subtree), .. } => {
                subtree.level
            }
            Self::Partial { term: Term::Results(_), .. } => u32::MAX,
            Self::Partial { term: Term::Brick(_), .. } | Self::Seed(..) => 0,
            Self::Boundary(_) | Self::Finding(_) | Self::TableTiles(_) | Self::Halo(_) => 0,
            Self::FoundRim(..) => 1,
            Self::AgreedRim(_) => 2,
        }
    }
}

impl Weigh for Answer {
    fn bytes(&self) -> u64 {
        let cells: usize = match self {
            Self::Partial(partial) => partial.lanes.iter().map(|lane| lane.len()).sum(),
            Self::Boundary(boundary) => boundary.bytes(),
            Self::Finding(_) | Self::AgreedRim(_) => 0,
            Self::TableTiles(tiles) => tiles.memory_bytes(),
            Self::FoundRim(rim) => rim.bytes,
            Self::Halo(held) => held.reply.cells.iter().flatten().map(tile_bytes).sum(),
        };
        cells as u64 + OVERHEAD_BYTES
    }

    fn remnant(&self) -> Option<Self> {
        let &Self::Finding(Finding { hash, .. }) = self else { return None };
        Some(Self::Finding(Finding { hash, boundary: None }))
    }
}

fn tile_bytes(tile: &StoredTile) -> usize {
    size_of_val(tile) + size_of_val(&tile.region.0[..]) + tile.cells.encoded.len()
}

/// One run's view of the memo. In each method, `make` is run only if the answer is not there or
/// under way. It then runs to its end, unless it is for a reduction and nobody waits for it.
#[derive(Clone)]
pub struct Answers {
    context: Arc<Context>,
    memo: Arc<AnswerMemo>,
}

impl Answers {
    pub fn new(context: Arc<Context>, memo: Arc<AnswerMemo>) -> Self {
        Self { context, memo }
    }

    pub fn partial(
        &self,
        tree: Tree,
        term: Term,
        role: Role,
        make: impl Future<Output = Result<Partial>> + Send + 'static,
    ) -> BoxFuture<'static, Result<Partial>> {
        self.partial_for(Question::Partial { tree, term, role }, make)
    }

    pub async fn seed(
        &self,
        tree: Tree,
        piece: BrickId,
        fetch: BoxFuture<'static, Result<Partial>>,
    ) -> Result<Partial> {
        self.partial_for(Question::Seed(tree, piece), fetch).await
    }

    fn partial_for(
        &self,
        question: Question,
        make: impl Future<Output = Result<Partial>> + Send + 'static,
    ) -> BoxFuture<'static, Result<Partial>> {
        let answer = self.get(question, make.map_ok(Answer::Partial).boxed());
        let partial = answer.map_ok(|answer| match answer {
            Answer::Partial(partial) => partial,
            _ => unreachable!("a question about a partial is answered with one"),
        });
        partial.boxed()
    }

    /// Whether a brick's total is there or under way, to be given out.
    pub fn has_total(&self, tree: Tree, brick: BrickId) -> bool {
        let question = Question::Partial { tree, term: Term::Brick(brick), role: Role::Author };
        self.memo.has(&(self.context.id, question))
    }

    /// Whether a boundary is there or under way.
    pub fn has_boundary(&self, id: BoundaryId) -> bool {
        self.memo.has(&(self.context.id, Question::Boundary(id)))
    }

    /// Whether this node's vote on a boundary is there or under way.
    pub fn has_finding(&self, subject: &Subject) -> bool {
        self.memo.has(&(self.context.id, Question::Finding(Digest::of_value(subject))))
    }

    pub async fn boundary(
        &self,
        id: BoundaryId,
        make: BoxFuture<'static, Result<Arc<Boundary>>>,
    ) -> Result<Arc<Boundary>> {
        let make = make.map_ok(Answer::Boundary).boxed();
        match self.get(Question::Boundary(id), make).await? {
            Answer::Boundary(boundary) => Ok(boundary),
            _ => unreachable!("a question about a boundary is answered with one"),
        }
    }

    pub async fn finding(
        &self,
        subject: &Subject,
        make: BoxFuture<'static, Result<Arc<Boundary>>>,
    ) -> Result<Finding> {
        let make =
            make.map_ok(|it| Answer::Finding(Finding { hash: it.hash(), boundary: Some(it) }));
        match self.get(Question::Finding(Digest::of_value(subject)), make.boxed()).await? {
            Answer::Finding(finding) => Ok(finding),
            _ => unreachable!("a question about a finding is answered with one"),
        }
    }

    pub async fn table_tiles(
        &self,
        name: Digest,
        make: BoxFuture<'static, Result<Arc<Pinned>>>,
    ) -> Result<Arc<Pinned>> {
        let make = make.map_ok(Answer::TableTiles).boxed();
        match self.get(Question::TableTiles(name), make).await? {
            Answer::TableTiles(tiles) => Ok(tiles),
            _ => unreachable!("a question about a table is answered with its tiles"),
        }
    }

    pub async fn found_rim(
        &self,
        id: RimId,
        want: Want,
        make: BoxFuture<'static, Result<FoundRim>>,
    ) -> Result<Arc<FoundRim>> {
        let make = make.map_ok(|rim| Answer::FoundRim(rim.into())).boxed();
        match self.get(Question::FoundRim(id, want), make).await? {
            Answer::FoundRim(rim) => Ok(rim),
            _ => unreachable!("a question about a rim is answered with one"),
        }
    }

    pub async fn agreed_rim(
        &self,
        id: RimId,
        make: BoxFuture<'static, Result<Option<Digest>>>,
    ) -> Result<Option<Digest>> {
        match self.get(Question::AgreedRim(id), make.map_ok(Answer::AgreedRim).boxed()).await? {
            Answer::AgreedRim(hash) => Ok(hash),
            _ => unreachable!("a question about a rim's hash is answered with one"),
        }
    }

    pub async fn halo(
        &self,
        name: Digest,
        make: BoxFuture<'static, Result<HeldHalo>>,
    ) -> Result<Arc<HeldHalo>> {
        let make = make.map_ok(|halo| Answer::Halo(halo.into())).boxed();
        match self.get(Question::Halo(name), make).await? {
            Answer::Halo(halo) => Ok(halo),
            _ => unreachable!("a question about a halo is answered with one"),
        }
    }

    fn get(&self, question: Question, make: BoxFuture<'static, Result<Answer>>) -> Pending<Answer> {
        let Context { id, stop, resources, .. } = &*self.context;
        let key = ((*id, question), question.level());
        let (answer, readers) = self.memo.get(key, (stop, question.until()), make);
        resources.exchange_account().add(Counter::MostReaders, readers);
        answer
    }
}
