//! Cells that a client sends, one brick at a time.
//!
//! The node that receives a brick checks it, and has the brick's replicas copy it. Once all are in,
//! the upload is coordinated and committed like any other job.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use halocline_catalog::{Input, Job, JobState};
use halocline_core::{
    BrickId, DType, Digest, JobId, Op, Packing, Peer, Placement, Region, Result, StageId, Tiling,
    copy_cells, ensure, error,
};
use halocline_platform::Account;
use halocline_store::{Buffer, Entry, Key, Manifest};
use tokio::time::{Instant, timeout_at};

use crate::{
    coordinator::{InitialState, lost_part},
    crosscheck::{Reach, probe},
    ingest::{
        Ingest,
        arrival::{Arrival, Arrived},
    },
    local::{Form, Tiler, errand, is_sound, normalise, pack_tile, sent_tiles, user_number},
    replicator::Restorer,
    source::Source,
    timeouts,
    wire::{ForwardPing, Take, Watch},
};

/// One brick of an upload.
#[derive(Clone, Debug)]
pub struct Part {
    /// Its number.
    pub brick: BrickId,
    /// Its cells, counted from the first that the client sends.
    pub region: Region,
    /// The nodes that will keep it. Sending it to one of them saves a hop.
    pub replicas: Vec<Peer>,
}

/// What a client sends for a part.
enum Body {
    /// Its cells, and the packings that they may have been unpacked by.
    Cells(Bytes, Vec<Packing>),
    Tiles(Bytes),
}

impl Ingest {
    /// The parts that a client must send: none, once the upload has ended.
    pub async fn upload_parts(&self, job: JobId) -> Result<Vec<Part>> {
        let job = self.local.catalog.job(job).await?;
        if job.state != JobState::Running {
            return Ok(Vec::new());
        }
        let (placement, layout, whole) = (placement(&job)?, &job.submission.layout, sent(&job));
        let part = |brick| Part {
            brick,
            region: layout
                .clip(brick, whole)
                .expect("the brick is the array's")
                .minus(&whole.start()),
            replicas: placement.replicas(layout.shard_of(brick)),
        };
        Ok(layout.bricks(whole).map(part).collect())
    }

    /// What a client needs to send an upload's parts as tiles.
    pub fn tiler(&self, job: &Job) -> Tiler {
        let (layout, dtype) = (job.submission.layout.clone(), job.submission.program.output.dtype);
        Tiler { layout, origin: sent(job).start(), dtype, compress: self.local.settings.compress }
    }

    /// Stores one part, and gives the hash to cite when finishing. `packings` are those of the
    /// files that its cells were unpacked from.
    pub async fn upload(
        &self,
        job: JobId,
        part: BrickId,
        cells: Bytes,
        packings: Vec<Packing>,
    ) -> Result<Digest> {
        self.store_part(job, part, Body::Cells(cells, packings)).await
    }

    /// As [`Ingest::upload`], for a part that a [`Tiler`] has encoded.
    pub async fn upload_tiles(&self, job: JobId, part: BrickId, tiles: Bytes) -> Result<Digest> {
        self.store_part(job, part, Body::Tiles(tiles)).await
    }

    /// Encodes a part's cells, or checks its tiles.
    async fn receive(
        &self,
        (part, body): (BrickId, Body),
        (dtype, tiling): (DType, Tiling),
        account: &Account,
    ) -> Result<Arrival> {
        match body {
            Body::Cells(cells, packings) => {
                let (size, got, whole) = (dtype.size(), cells.len(), tiling.region.clone());
                let (wanted, compress) =
                    (whole.cells() as usize * size, self.local.settings.compress);
                ensure!(got == wanted, Invalid, "part {part} must have {wanted} bytes, not {got}");
                // The tiles take the cells' place in the client's budget, once those are dropped.
                let _memory = self.local.memory.inputs.reserve(got as u64).await;
                let encode = move |_, tile: &Region, [own, scratch]: &mut [Buffer; 2]| {
                    let own = own.reset(tile.cells() as usize * size);
                    copy_cells((&whole, &cells), (tile, own), size);
                    normalise(dtype, own);
                    Ok(pack_tile(dtype, (tile, own), (compress, &packings), scratch))
                };
                self.arrive((dtype, tiling), account, encode).await
            }
            Body::Tiles(body) => {
                let encoded_tiles = sent_tiles(&tiling, &body)?;
                let check = move |number, tile: &Region, [cells, _]: &mut [Buffer; 2]| {
                    let encoded_tile = &encoded_tiles[number as usize];
                    let is_sound = is_sound(dtype, tile, encoded_tile, cells);
                    ensure!(is_sound, Invalid, "tile {number} of the part is damaged");
                    Ok(encoded_tile.clone())
                };
                self.arrive((dtype, tiling), account, check).await
            }
        }
    }

    async fn store_part(&self, job: JobId, part: BrickId, body: Body) -> Result<Digest> {
        let job = self.local.catalog.job(job).await?;
        let (layout, schema) = (&job.submission.layout, &job.submission.program.output);
        let shard = StageId { job: job.id, index: 0 }.shard(layout.shard_of(part));
        let replica_set = self.local.replicas(placement(&job)?, shard.index);
        let replicas = replica_set.all();
        let end = layout.positions(sent(&job)).0[layout.time_axis].end;
        let region = Some(part).filter(|&part| layout.position(part)[layout.time_axis] < end);
        let region = region.and_then(|part| layout.clip(part, sent(&job)));
        let region =
            region.ok_or_else(|| error!(NotFound, "upload {} has no part {part}", job.id))?;

        let account = errand(user_number(&job.submission.user));
        let rim = self.local.rim_order(layout, (part, &region), replica_set.members());
        let form = Form { dtype: schema.dtype, tiling: layout.tiling(&region), rim: rim.clone() };
        let cells = (form.dtype, form.tiling.clone());
        let arrival = Arc::new(self.receive((part, body), cells, &account).await?);
        if !job.submission.is_admin {
            self.local.catalog.count_part(job.id, part, arrival.encoded_bytes()).await?;
        }
        let key = Key::in_lineage(job.submission.lineage(0), part);
        let entry = Entry { key, hash: arrival.contents.hash() };
        self.arrivals.offer(shard, entry, &arrival);

        let take =
            Take { user: account.share.user, shard, entry, from: self.local.me().clone(), rim };
        let keep = async |replica: &Peer| {
            if replica == self.local.me() && !self.local.store.has(shard, entry) {
                self.check_resent(take.user, shard, entry).await?;
                let tiles = Box::new(Arrived { arrival: arrival.clone(), done: 0 });
                self.local.write_brick(shard, key, form.clone(), tiles, &account, None).await?;
            }
            self.local.peers.call(replica, &take, None).await
        };
        // One replica is enough for now. The rest, or substitutes, copy it before the commit.
        let kept = all_but_laggards(replicas.iter().map(keep).collect()).await;
        if kept.is_err() {
            let members = self.local.catalog.fresh_members().await?;
            ensure!(
                members.iter().any(|member| replicas.contains(&member.peer)),
                Conflict,
                "every replica of part {part} has left the cluster; start the upload again"
            );
        }
        if matches!(kept, Ok(1)) && replicas.len() > 1 {
            self.ensure_callable().await?;
        }
        kept.map(|_| entry.hash).map_err(lost_part)
    }

    /// Fails if no other node could fetch a part that only this one has. Its client then tries another.
    async fn ensure_callable(&self) -> Result<()> {
        let (catalog, peers, me) = (&self.local.catalog, &self.local.peers, self.local.me());
        let call = ForwardPing { node: me.clone() };
        ensure!(
            catalog.hears(me.id)
                && !matches!(probe(catalog, peers, me, &call, None).await, Reach::Unreachable),
            Unavailable,
            "other nodes cannot call node {}; send the part to another",
            me.addr
        );
        Ok(())
    }

    pub(crate) async fn take_upload(
        &self,
        Take { user, shard, entry, from, rim }: Take,
    ) -> Result<()> {
        let account = errand(user);
        self.check_resent(user, shard, entry).await?;
        let source = Source::new(&self.local, shard, &[from], &account);
        Restorer::new(&self.local, &account, false)
            .with_rim(rim)
            .restore(&source, entry, shard)
            .await?;
        self.note_resent(user, shard, entry.key).await?;
        // The client will not send it again, so it must outlast a power cut.
        self.local.store.sync_names(shard, &account).await?;
        self.local.store.blocking(move |store| store.look_for(shard, &[entry])).await
    }

    /// Runs an upload to its end, given its parts' hashes in order.
    pub async fn finish_upload(&self, job: JobId, hashes: Vec<Digest>) -> Result<()> {
        let record = self.local.catalog.job(job).await?;
        if record.state != JobState::Running {
            return Ok(());
        }
        placement(&record)?;
        let (layout, whole) = (&record.submission.layout, sent(&record));
        let (parts, given) = (layout.positions(whole).cells(), hashes.len());
        ensure!(
            given as u64 == parts,
            Invalid,
            "the upload has {parts} parts, and {given} hashes were given"
        );
        let (mut manifests, lineage) =
            (BTreeMap::<u32, Manifest>::new(), record.submission.lineage(0));
        for (brick, hash) in layout.bricks(whole).zip(hashes) {
            manifests
                .entry(layout.shard_of(brick))
                .or_default()
                .0
                .insert(brick, Entry { key: Key::in_lineage(lineage, brick), hash });
        }
        // A retry must not start the work again while an earlier try is still at it.
        if let Some(peer) = &record.coordinator {
            let call = Watch { job, hold: Duration::from_secs(1) };
            while let Ok(news) = self.local.peers.call(peer, &call, None).await {
                if news.ended.is_some() {
                    return Ok(());
                }
            }
        }
        // No other node could take over without the hashes, so the client waits here for the end.
        let initial = InitialState { first_source: None, uploaded: Some(manifests) };
        let mut handle = self.coordinator.coordinate(self.local.catalog.claim(job).await?, initial);
        ensure!(
            handle.wait_for_end().await,
            Unavailable,
            "another node has taken over upload {job}"
        );
        Ok(())
    }
}

/// Waits for a part's copies, and counts them unless there is none. Once one is made, a replica
/// that is far slower is not waited for, since its disk may have stalled.
pub(super) async fn all_but_laggards(
    mut copies: FuturesUnordered<impl Future<Output = Result<()>>>,
) -> Result<usize> {
    let began = Instant::now();
    let mut kept = copies.next().await.expect("a shard has replicas");
    while kept.is_err()
        && let Some(copy) = copies.next().await
    {
        kept = copy;
    }
    let mut count = 1;
    let mut deadline = Instant::now() + timeouts::SLOW_TASK + 4 * began.elapsed();
    while let Ok(Some(copy)) = timeout_at(deadline, copies.next()).await {
        if copy.is_ok() {
            count += 1;
            deadline = Instant::now() + timeouts::SLOW_TASK / 3 + began.elapsed();
        }
    }
    kept.map(|()| count)
}

/// The cells that an upload's client sends.
fn sent(job: &Job) -> &Region {
    &job.submission.program.stages[0].output
}

/// Where an upload that is still open is going.
fn placement(job: &Job) -> Result<&Placement> {
    let is_upload = job.submission.program.stages[0].op == Op::Upload;
    ensure!(is_upload, Invalid, "job {} is not an upload", job.id);
    match (&job.state, &job.submission.input) {
        (JobState::Running, Input::Fresh(placement) | Input::Edit { placement, .. }) => {
            Ok(placement)
        }
        _ => Err(error!(Conflict, "upload {} has ended", job.id)),
    }
}
