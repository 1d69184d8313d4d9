//! Every call that one engine makes to another. Each is harmless when repeated.

use std::{collections::BTreeMap, fmt, ops::Range, time::Duration};

use bytes::Bytes;
use halocline_catalog::{Job, Located, Version};
use halocline_core::{
    BrickId, DType, Digest, Error, JobId, Layout, NodeId, Peer, Placement, Region, Result, ShardId,
    Stage, StageId, Stored, Subtree, ensure,
};
use halocline_kernels::tile;
use halocline_platform::Channel;
use halocline_store::{Buffer, Contents, Counts, Entry, Page, Spent};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Chore, Inspection, Phase, Progress,
    crosscheck::Policy,
    keeper::{Marks, ReuseCheck},
    probe::{NodeUsage, Test, Timing},
    transfer::WholeShard,
};

pub trait Call: Clone + Into<Message> + Send + Sync + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    const CHANNEL: Channel;
    /// The count that its replies' bytes go to, besides `bytes_sent`.
    const TRAFFIC: Option<&'static str>;
}

macro_rules! calls {
    ($($(#[$doc:meta])* $channel:ident $name:ident { $($(#[$field_doc:meta])* $field:ident: $type:ty),* $(,)? } -> $reply:ty $(, $traffic:literal)?;)*) => {
        #[derive(Serialize, Deserialize)]
        pub enum Message { $($name($name)),* }
        $(
            $(#[$doc])*
            #[derive(Clone, Serialize, Deserialize)]
            pub struct $name { $($(#[$field_doc])* pub $field: $type),* }

            impl From<$name> for Message {
                fn from(call: $name) -> Self {
                    Self::$name(call)
                }
            }

            impl Call for $name {
                type Reply = $reply;
                const CHANNEL: Channel = Channel::$channel;
                const TRAFFIC: Option<&'static str> = [$(Some($traffic),)? None][0];
            }
        )*
    };
}

calls! {
    Control Ping {} -> ();

    /// Gives a keeper its duties in a run, and waits up to `hold` for news of them.
    /// The reply is None if the keeper needs the `setup`.
    Control Order {
        run: RunId,
        setup: Option<Setup>,
        duties: BTreeMap<u32, (Ticket, Duty)>,
        /// The last [`Report::revision`] heard.
        seen: Option<u64>,
        hold: Duration,
        /// Whether somebody wants [`Report::phases`].
        is_watched: bool,
    } -> Option<Report>;

    /// Has a node give these orders, and wait for what comes of them.
    Control Relay {
        /// Goes into each order's setup, so that it travels here only once.
        spec: Bytes,
        orders: Vec<(Peer, Order)>,
        /// How long a node may be silent before it counts as down.
        patience: Duration,
    } -> (Vec<Heard>, Counts);

    /// Tells a keeper that a job has ended, and whether it may hold copies that were not committed.
    Control Release { job: JobId, has_leftovers: bool, pass_to: Vec<Peer> } -> ();

    /// Waits up to `hold` for a job to end, at its coordinator.
    Control Watch { job: JobId, hold: Duration } -> (Progress, Option<Box<Job>>);

    /// Asks a job's coordinator how its stage stands.
    Control Inspect { job: JobId, wants_chart: bool } -> Inspection;

    /// Asks for a total, a carry, or a reduction's results.
    Bulk GetFace { run: RunId, tree: Tree, term: Term } -> (PackedFace, Counts), "carry_bytes_sent";

    /// Asks for cells at the edge of a brick of a stencil's input: the marks of all of them, and
    /// the values of any that lie in a `span` of time.
    Bulk GetHalo { run: RunId, node: usize, brick: BrickId, cells: Region, span: Range<u64>, taker: NodeId } -> (Marks, Option<Parcel>, Counts), "halo_bytes_sent";

    /// Has a witness compute what the caller is about to give out.
    Bulk GetOpinion { run: RunId, subject: Subject } -> Opinion;

    /// Has a witness work out what the caller has for a request, and give its own ID and the hash.
    Control GetDigest { question: Bytes } -> (NodeId, Digest);

    /// Asks for a run of the tiles that `cells` touches in a brick, each cut to `cells`.
    Bulk GetTiles { user: u64, shard: ShardId, brick: Named, cells: Region, tiles: Range<u64> } -> Vec<Parcel>, "copy_bytes_sent";

    /// Asks for a brick's cells at every combination of `picks`.
    Bulk GetSample { user: u64, shard: ShardId, page: Digest, brick: BrickId, picks: Vec<Vec<u64>> } -> Parcel;

    Bulk GetContents { shard: ShardId, entry: Entry } -> Contents;

    Bulk GetPage { shard: ShardId, hash: Digest } -> Page;

    /// Asks for all of a small shard.
    Bulk GetShard { user: u64, shard: ShardId, page: Digest } -> WholeShard, "copy_bytes_sent";

    /// Has a keeper copy an uploaded brick.
    Control Take { user: u64, shard: ShardId, entry: Entry, from: Peer } -> ();

    /// Asks for a tile of an import, for a keeper, from a node that reads its files.
    Bulk GetImported { run: RunId, tiles: Vec<Region>, taker: NodeId } -> Vec<Parcel>, "copy_bytes_sent";

    /// Has a node do some work on files.
    Control Perform { user: String, chore: Chore } -> Bytes;

    /// Has a keeper read its whole copy of a shard. The reply lists the bricks that are sound.
    Control Check { shard: ShardId, page: Digest } -> Vec<BrickId>;

    /// Has a node test its hardware.
    Control RunTest { test: Test } -> Timing;

    /// Asks for bytes that mean nothing, to time the network.
    Bulk GetFiller {} -> Bytes;

    Control GetUsage {} -> NodeUsage;
}

/// One try at one stage. A job is tried again only after some nodes have disagreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId {
    pub stage: StageId,
    pub attempt: u32,
}

/// What every node needs to know about a run.
#[derive(Debug, Serialize, Deserialize)]
pub struct Spec {
    pub user: u64,
    pub reuse: bool,
    /// See [`halocline_catalog::Scrutiny::epoch`].
    pub epoch: u32,
    pub policy: Policy,
    pub reuse_check: ReuseCheck,
    /// See [`halocline_catalog::Submission::lineage`].
    pub lineage: u64,
    pub stage: Stage,
    pub layout: Layout,
    /// The arrays that it reads on its own grid, and those that it gathers from.
    pub reads: BTreeMap<Stored, StageId>,
    pub tables: BTreeMap<Stored, Kept>,
    pub base: Option<Base>,
    /// The keepers of every shard that it reads or makes.
    pub placement: Placement,
}

/// A stored array, and where those of its shards are that a job needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    pub cells: StageId,
    pub layout: Layout,
    pub region: Region,
    pub located: Located,
}

/// The version that a stage patches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Base {
    pub version: Version,
    pub pages: BTreeMap<u32, Digest>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Setup {
    /// The [`Spec`], serialised once for all nodes.
    pub spec: Bytes,
    /// The pages of each of [`Spec::reads`], for the shards that this node keeps.
    pub pages: BTreeMap<(Stored, u32), Digest>,
}

/// The coordinator's fence, then a count. A higher ticket starts a failed duty again.
pub type Ticket = (u64, u64);

/// How a node is to come by a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Duty {
    /// By making it from its own copy of the source.
    Compute,
    /// By making it from nothing, which any node can do.
    Generate,
    /// By collecting these uploaded bricks from the shard's keepers.
    Gather(Page),
    /// By copying it from nodes that have finished it.
    Copy { sealed: Sealed, from: Vec<Peer> },
}

/// A shard that is whole and synced on some node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    pub page: Digest,
    /// The proofs in its bricks' carries, less its own totals' proofs once for each brick that they
    /// reach. Over a stage this sums to zero, unless a total in the tree differs from its brick's.
    pub balance: u128,
    pub stored_bytes: u64,
    pub shared_bytes: u64,
    /// The bricks that earlier work had made, wholly or in part, and the cells of them that it had not.
    pub reused: Vec<BrickId>,
    pub redone: Vec<Region>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DutyState {
    Working,
    Sealed(Sealed),
    Failed { error: Error, unfinished: Vec<BrickId> },
}

/// All of a node's news of a run. Each sealed shard in it is a receipt.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub revision: u64,
    pub incarnation: u64,
    pub duties: BTreeMap<u32, (Ticket, DutyState)>,
    pub bricks_done: u64,
    pub counts: Counts,
    pub longest_wait: Duration,
    /// The time from its first order until it first had nothing left to do.
    pub finished_after: Option<Duration>,
    pub spent: Spent,
    /// Its part of the stage's [chart](crate::Chart), while that is watched.
    pub phases: Vec<(u16, Phase)>,
}

impl Report {
    pub fn is_busy(&self) -> bool {
        self.duties.values().any(|(_, state)| *state == DutyState::Working)
    }
}

/// What came of one order.
#[derive(Clone, Serialize, Deserialize)]
pub enum Heard {
    Report(Box<Report>),
    /// It does not know the run, so it has restarted or let its lease lapse.
    Forgotten,
    /// A message was lost, and the node may well be alive.
    Nothing,
    Down,
}

/// The tree of one of a formula's nodes over one column of bricks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tree {
    pub node: usize,
    pub column: BrickId,
    pub portion: Portion,
}

/// How much of each brick goes into a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Portion {
    /// All, as in any scan.
    All,
    /// Only its key, as a [`Face::proof`].
    Hash,
    /// A run of its lanes, and a run of a reduction's groups.
    Lanes { lanes: (usize, usize), groups: (u32, u32) },
}

/// A value in a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Term {
    /// A brick's total.
    Brick(BrickId),
    /// The total of two or more leaves.
    Total(Subtree),
    /// All that comes before a subtree.
    Carry(Subtree),
    /// A reduction's results, from the total of this root.
    Results(Subtree),
}

/// Something that one node computes for others to use, and that a witness can compute again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Subject {
    /// A total, a carry, or a reduction's results.
    Face { tree: Tree, term: Term },
    /// Some bands at the edges of a brick of a stencil's input, within a span of time.
    Rim { node: usize, brick: BrickId, bands: Vec<Region>, span: Range<u64> },
    /// A box of cells from an import's files.
    Imported(Region),
}

impl Subject {
    /// Subjects of one kind go through the same code: the formula's node, and whether they are
    /// made from one brick.
    pub fn kind(&self) -> (usize, bool) {
        match self {
            Self::Face { tree, term } => (tree.node, matches!(term, Term::Brick(_))),
            Self::Rim { node, .. } => (*node, true),
            Self::Imported(_) => (0, false),
        }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Face { term: Term::Carry(_), .. } => "a carry",
            Self::Face { .. } => "a total",
            Self::Rim { .. } => "a halo",
            Self::Imported(_) => "the cells of a file",
        })
    }
}

/// A witness's answer.
#[derive(Serialize, Deserialize)]
pub struct Opinion {
    pub witness: NodeId,
    /// The hash of what it found. None if it could not compute that, as when its copy is damaged.
    pub hash: Option<Digest>,
    pub counts: Counts,
}

/// A total or a carry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Face {
    /// One part for each column of tiles.
    pub lanes: Vec<Bytes>,
    /// The sum of a hash of each brick's total in it. See [`Sealed::balance`].
    pub proof: u128,
    /// The longest chain of requests that went into it, each waiting for the next.
    pub rounds: u64,
}

/// A face, compressed for the network: its encoded lanes, and the length of each when decoded.
#[derive(Serialize, Deserialize)]
pub struct PackedFace(Face, Vec<usize>);

impl PackedFace {
    /// Lanes are read as cells of `dtype`, which affects only how well they shrink.
    pub fn pack(face: &Face, dtype: DType, compress: bool) -> Self {
        let pack = |lane: &Bytes| {
            let is_worth_it = compress && lane.len() >= 4096;
            encode(dtype, &[(lane.len() / dtype.size()) as u64], lane, is_worth_it)
        };
        let lanes = face.lanes.iter().map(pack).collect();
        Self(Face { lanes, ..*face }, face.lanes.iter().map(Bytes::len).collect())
    }

    pub fn unpack(self, dtype: DType) -> Result<Face> {
        let unpack = |(encoded, len): (&Bytes, usize)| {
            let mut lane = vec![0; len];
            tile::decode(dtype, &[(len / dtype.size()) as u64], encoded, &mut lane)
                .map(|()| lane.into())
        };
        let lanes = self.0.lanes.iter().zip(self.1).map(unpack).collect::<Result<_>>()?;
        Ok(Face { lanes, ..self.0 })
    }
}

/// A way to name a stored brick.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Named {
    Entry(Entry),
    InPage { page: Digest, brick: BrickId },
}

/// A box of cells, compressed for the network.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parcel {
    pub hash: Digest,
    pub encoded: Bytes,
}

impl Parcel {
    pub fn pack(dtype: DType, region: &Region, cells: &[u8], compress: bool) -> Self {
        let encoded = encode(dtype, &region.shape(), cells, compress);
        Self { hash: tile::hash(cells), encoded }
    }

    pub fn unpack(&self, dtype: DType, region: &Region, cells: &mut Buffer) -> Result<()> {
        let cells = cells.reset(region.cells() as usize * dtype.size());
        tile::decode(dtype, &region.shape(), &self.encoded, cells)?;
        ensure!(
            tile::hash(cells) == self.hash,
            Corrupt,
            "cells from another node failed their checksum"
        );
        Ok(())
    }
}

fn encode(dtype: DType, shape: &[u64], cells: &[u8], compress: bool) -> Bytes {
    let mut encoded = vec![0; tile::bound(cells.len())];
    let len = tile::encode(dtype, shape, cells, compress, &mut encoded);
    encoded.truncate(len);
    encoded.into()
}
