//! Every call that one engine makes to another. Each is harmless when repeated.

mod cells;
mod exchange;
#[cfg(test)]
mod golden;
mod job;
mod policy;
mod presence;
mod probe;
mod reply;
mod stripes;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use halocline_catalog::Located;
use halocline_core::{BrickId, Counter, Counters, Digest, JobId, NodeId, Peer, Region, ShardId};
use halocline_platform::Channel;
use halocline_store::{Contents, Entry, Manifest};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use self::{
    cells::*, exchange::*, job::*, policy::*, presence::Presence, probe::*, stripes::*,
};

pub trait Call: Clone + Into<Message> + Send + Sync + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    const CHANNEL: Channel;
    /// The counter that its replies' bytes are added to, besides [`Counter::BytesSent`].
    const TRAFFIC: Option<Counter>;

    /// The parts of a reply that are sent and received without being copied.
    const CELLS: reply::Cells<Self::Reply> = reply::no_cells;

    fn encode_reply(reply: halocline_core::Result<Self::Reply>) -> Vec<Bytes> {
        reply::encode_reply(reply, Self::CELLS)
    }

    fn decode_reply(message: &Bytes) -> reply::Decoded<Self::Reply> {
        reply::decode_reply(message, Self::CELLS)
    }
}

macro_rules! calls {
    ($($(#[$doc:meta])* $channel:ident $name:ident { $($(#[$field_doc:meta])* $field:ident: $type:ty),* $(,)? } -> $reply:ty $(as $cells:ident)? $(, $traffic:ident)?;)*) => {
        #[derive(Serialize, Deserialize)]
        pub enum Message { $($name($name)),* }

        #[cfg(test)]
        fn add_replies(golden: &mut golden::Golden) {
            $(golden.add::<$reply>(concat!("the reply to ", stringify!($name)));)*
        }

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
                const TRAFFIC: Option<Counter> = [$(Some(Counter::$traffic),)? None][0];

                $(const CELLS: reply::Cells<$reply> = |it| reply::$cells(it);)?
            }
        )*
    };
}

impl Message {
    /// Whether the answer is computed or read in full first, which may rightly take any time.
    pub fn awaits_work(&self) -> bool {
        matches!(
            self,
            Self::GetPartial(_)
                | Self::GetHalo(_)
                | Self::GetOpinion(_)
                | Self::ForwardQuestion(_)
                | Self::GetImported(_)
                | Self::Check(_)
        )
    }
}

calls! {
    Control Ping {} -> ();

    /// Gives a replica its tasks in a run, and waits up to `hold` for news of them.
    /// The reply is None if the replica needs the `setup`.
    Control Assignment {
        run: RunId,
        setup: Option<Setup>,
        tasks: BTreeMap<u32, (TaskNumber, ShardTask)>,
        standings: BTreeMap<u32, Standing>,
        /// The last [`Report::revision`] heard.
        seen: Option<u64>,
        hold: Duration,
        /// Whether somebody wants [`Report::phases`].
        is_watched: bool,
        outlook: Outlook,
    } -> Option<Report>;

    /// Has a node send these assignments, and wait for what comes of them.
    Control Forward {
        /// Goes into each assignment's setup, so that it travels here only once.
        spec: Bytes,
        assignments: Vec<(Peer, Assignment)>,
        /// How long a node may be silent before it counts as down.
        max_silence: Duration,
    } -> (Vec<Heard>, Counters);

    /// Tells a replica that a job has ended, and whether it may hold copies that were not committed.
    Control Release { job: JobId, has_leftovers: bool, pass_to: Vec<Peer> } -> ();

    /// Tells the catalog's leader of all a coordinator's jobs, and waits a while for one to get its
    /// turn. The reply has the waiting ones' positions, which are 0 for those that may start.
    Control TakeTurns { coordinator: NodeId, claims: Vec<Claim> } -> Positions;

    /// Waits up to `hold` for a job to end, at its coordinator.
    Control Watch { job: JobId, hold: Duration } -> JobNews;

    /// Asks a job's coordinator how its stage stands.
    Control Inspect { job: JobId, wants_chart: bool } -> Inspection;

    /// Asks for a total, a carry, or a reduction's results. An outline has no lanes.
    Bulk GetPartial { run: RunId, tree: Tree, term: Term, is_outline: bool } -> (PackedPartial, Counters), CarryBytesSent;

    /// Asks for cells at the edge of a brick of a stencil's input: the fingerprints of all of
    /// them, and the cells themselves at some `times`. If the `operator` is a read, the cells are its own.
    Bulk GetHalo { run: RunId, operator: usize, brick: BrickId, region: Region, times: HaloTimes, taker: NodeId } -> (HaloReply, Counters) as halo, HaloBytesSent;

    /// Has a witness compute what the caller is about to give out.
    Bulk GetOpinion {
        run: RunId,
        subject: Subject,
        /// For a spare witness, which may know nothing of the run.
        loan: Option<Setup>,
    } -> Opinion;

    /// Has a node ping another that the caller cannot reach. None if it cannot either.
    Control ForwardPing { node: Peer } -> Option<()>;

    /// Has a node put a question to a witness that the caller cannot reach. None if it cannot either.
    Bulk ForwardQuestion { question: GetOpinion, witness: Peer } -> Option<Opinion>;

    /// Has a witness work out what the caller has outside any job, and give the hash.
    Control GetDigest { question: Query } -> Vote;

    /// Asks for a run of a brick's tiles.
    Bulk GetTiles {
        user: u64,
        shard: ShardId,
        brick: Named,
        cells: Region,
        /// Their numbers among the tiles that `cells` touches.
        tiles: Vec<u64>,
        /// Whether the sender must decode and check them first.
        must_check: bool,
        /// Whether the asker's work goes ahead of large jobs, as a medium job's and a repair do.
        is_urgent: bool,
        /// If so, the sender lacks the brick, and is to rebuild these tiles.
        errand: Option<Errand>,
    } -> Vec<StoredTile> as stored_tiles, CopyBytesSent;

    /// Asks for the stored forms of a stretch's tiles. Their supplier reads them, or does the `errand`,
    /// unless they are in its cache.
    Bulk GetStretch {
        run: RunId,
        stretch: StretchName,
        taker: NodeId,
        /// The nodes for which it should keep them.
        #[serde(rename = "voters")]
        sharers: Vec<NodeId>,
        need: Need,
        /// Whether other bricks wait for the taker's pass.
        is_awaited: bool,
        errand: Option<Errand>,
    } -> Vec<Bytes> as stretch;

    /// Asks for a brick's cells at every combination of `picks`.
    Bulk GetSample { user: u64, shard: ShardId, manifest: Digest, brick: BrickId, picks: Vec<Vec<u64>> } -> EncodedCells;

    Bulk GetContents { shard: ShardId, entry: Entry } -> Contents;

    Bulk GetManifest { shard: ShardId, hash: Digest } -> Manifest;

    /// Asks for all of a small shard.
    Bulk GetShard { user: u64, shard: ShardId, manifest: Digest } -> WholeShard, CopyBytesSent;

    /// Has a replica copy an uploaded brick.
    Control Take { user: u64, shard: ShardId, entry: Entry, from: Peer, rim: Option<RimOrder> } -> ();

    /// Asks for a tile of an import, for a replica, from a node that reads its files.
    Bulk GetImported { run: RunId, tiles: Vec<Region>, taker: NodeId } -> Vec<EncodedCells>, CopyBytesSent;

    /// Has a node do some work on files.
    Control Perform { user: String, chore: Chore } -> Bytes;
    /// Has a node try to begin a backup that another could not.
    Control BeginBackup { vault: VaultRef, request: Digest } -> ();
    /// Asks whether a node sees the backup that has begun in a vault.
    Control SeePlace { vault: VaultRef } -> ();
    /// Asks for the hash of the root of a backup, or of the newest.
    Control OpenBackup { vault: VaultRef, id: Option<String> } -> Digest;
    /// Has a node copy a brick to a vault.
    Control SaveBrick { user: u64, vault: VaultRef, shard: ShardId, entry: Entry, time_axis: usize, mends: bool } -> Saved;
    /// Has a node read all of a brick in a vault, and compare it with that of the version `before`.
    Control CheckSaved { user: u64, vault: VaultRef, record: Digest, before: Option<Digest> } -> Checked;
    /// Has a node read one record in a vault.
    Control CheckRecord { vault: VaultRef, record: Digest, most_bytes: u64 } -> ();

    /// Has a replica read its whole copy of a shard. The reply lists the bricks that are sound.
    Control Check { shard: ShardId, manifest: Digest, is_member: bool } -> Vec<BrickId>;

    /// Has a node test its hardware.
    Control RunTest { test: Test } -> Timing;

    /// Asks for bytes that mean nothing, to time the network.
    Bulk GetFiller { bytes: usize } -> Bytes as whole;

    /// Has a node time its disk over so many bytes, and meanwhile its link from other nodes. It also
    /// looks whether some shards are in its page cache.
    Control GetRates { from: Vec<Peer>, bytes: u64, source: Vec<ShardId> } -> Rates;

    Control GetUsage {} -> NodeUsage;

    /// Asks whether a node has a brick's total in its memory, or is making it.
    Control HasTotal { run: RunId, tree: Tree, brick: BrickId } -> bool;

    /// Asks a node to hurry with a brick's shard, and waits a moment for it to have made that brick.
    Control HasMade { run: RunId, brick: BrickId } -> bool;

    /// Asks for the [`Spec::finished`] of the latest stage of a run's job that a worker knows of.
    Control GetFinishedStages { first: RunId } -> Vec<Located>;
}
