//! Rebuilding a striped shard's bytes from the other places of its stripe, when no copy can give them.
//!
//! The catalog names each parity's manifest, which names each row, whose index has the hash of every
//! stored tile. So nothing that is rebuilt is used unchecked.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryFutureExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, FuturesUnordered},
};
use halocline_core::{BrickId, Peer, Result, Stripe, error};
use halocline_kernels::tile;
use halocline_store::{
    Contents, Manifest,
    parity::{Member, RowIndex, StoredForm},
};
use tokio::sync::Mutex;

use super::{
    Source, TileRun,
    places::{Age, Places, read_index},
    run_length,
    supply::spawn,
};
use crate::{
    local::RowHead,
    timeouts,
    wire::{Call, EncodedCells, GetTiles, Named, StoredTile},
};

/// The rows whose indexes are fetched at once, to rebuild a manifest.
const ROWS_AT_ONCE: usize = 8;

/// What is known of one row.
struct Row {
    places: Places,
    number: BrickId,
    head: Arc<RowHead>,
}

/// Rebuilds one shard. Its futures are boxed, since they use other sources in turn.
#[derive(Default)]
pub struct Rebuilder {
    /// A brick's runs come one after another, and share its row.
    latest: Mutex<Option<Arc<Row>>>,
    /// The runs that it has dealt to proxies.
    turns: AtomicUsize,
}

impl Source {
    /// What a peer answers, or what is rebuilt if the peers fail, are silent or are slow.
    ///
    /// Rebuilding holds locks and memory that the whole node shares, so it runs as a task of its own.
    /// A caller that reads ahead may leave this future unpolled while it waits for those very things.
    pub(super) async fn ask_or_rebuild<C: Call>(
        &self,
        call: &C,
        rebuild: impl for<'a> FnOnce(&'a Rebuilder, &'a Self) -> BoxFuture<'a, Result<C::Reply>>
        + Send
        + 'static,
    ) -> Result<C::Reply> {
        let Some(rebuilder) = &self.rebuilder else { return self.ask(call).await };
        let start = || {
            let (rebuilder, source) = (rebuilder.clone(), self.clone());
            spawn(async move { rebuild(&rebuilder, &source).await }).boxed()
        };
        self.local.peers.any_or(self.peers.clone(), call, start, &self.account).await
    }

    /// The forms of a member's brick's tiles that its parity covers, by number.
    pub async fn covered_forms(&self, brick: BrickId) -> Result<Vec<StoredForm>> {
        let row = Row::find(self, brick, Age::Recent).boxed().await?;
        Ok(member(&row.head.index, row.places.own)?.forms.clone())
    }
}

fn member(index: &RowIndex, place: usize) -> Result<&Member> {
    let member = index.members.get(place).and_then(Option::as_ref);
    member.ok_or_else(|| error!(Corrupt, "a row of parity lacks one of its bricks"))
}

fn brick_of(run: &TileRun) -> BrickId {
    match run.brick {
        Named::Entry(entry) => entry.key.brick,
        Named::InManifest { brick, .. } => brick,
    }
}

impl Rebuilder {
    async fn row(&self, source: &Source, brick: BrickId) -> Result<Arc<Row>> {
        let mut latest = self.latest.lock().await;
        if let Some(row) = latest.as_ref().filter(|it| it.places.stripe.row_of(brick) == it.number)
        {
            return Ok(row.clone());
        }
        let row = match Row::find(source, brick, Age::Recent).await {
            // Its places may have moved.
            Err(_) => Row::find(source, brick, Age::Fresh).await?,
            Ok(row) => row,
        };
        Ok(latest.insert(row).clone())
    }

    /// The shard's manifest. The caller must check its hash.
    pub fn manifest<'a>(&'a self, source: &'a Source) -> BoxFuture<'a, Result<Manifest>> {
        Box::pin(async move {
            let places = &Places::of(&source.local, source.shard, &source.account).await?;
            let read_all = |parity, rows: Manifest| async move {
                let numbers = stream::iter(Vec::from_iter(rows.0.keys().copied()));
                // Each parity may have a damaged row that the other has sound.
                let head = |row| {
                    read_index(parity, &rows, row)
                        .map_ok(Arc::new)
                        .or_else(move |_| places.head(row))
                };
                let mut heads = numbers.map(head).buffered(ROWS_AT_ONCE).boxed();
                let mut manifest = Manifest::default();
                while let Some(head) = heads.try_next().await? {
                    let entry = member(&head.index, places.own).map(Member::entry);
                    manifest.0.extend(entry.map(|entry| (entry.key.brick, entry)));
                }
                Ok(manifest)
            };
            places.either_parity(read_all).await
        })
    }

    /// What one of the shard's bricks holds.
    pub fn contents<'a>(
        &'a self,
        source: &'a Source,
        brick: BrickId,
    ) -> BoxFuture<'a, Result<Contents>> {
        let find = |row: Arc<Row>| Ok(member(&row.head.index, row.places.own)?.contents.clone());
        self.row(source, brick).map(move |row| find(row?)).boxed()
    }

    /// A run's tiles, whole, with the very bytes that their holder stored.
    pub fn tiles<'a>(
        &'a self,
        source: &'a Source,
        run: TileRun,
    ) -> BoxFuture<'a, Result<Vec<StoredTile>>> {
        Box::pin(async move {
            let brick = brick_of(&run);
            let row = self.row(source, brick).await?;
            let contents = &member(&row.head.index, row.places.own)?.contents;
            let touched = contents.tiling.touching(&run.part.region);
            let positions = Vec::from_iter(run.tiles.iter().map(|&number| touched.point(number)));
            let numbers = Vec::from_iter(positions.iter().map(|it| contents.number(it)));
            // The other places send as many tiles, which may be far larger than this brick's.
            let members = row.head.index.members.iter().flatten();
            let length = members.map(|it| run_length(&it.contents.tiling)).min().unwrap_or(1);
            let mut rebuilt = Vec::new();
            for numbers in numbers.chunks(length) {
                rebuilt.extend(self.rebuild(source, brick, &row, numbers).await?);
            }
            let whole = |(position, encoded): (&Vec<u64>, Bytes)| StoredTile {
                region: contents.tiling.tile(position),
                cells: EncodedCells { hash: contents.tile_hash(position), encoded },
            };
            Ok(positions.iter().zip(rebuilt).map(whole).collect())
        })
    }

    /// The same, from the node of another place, which has one of the pieces itself. They take turns.
    pub fn tiles_by_proxy<'a>(
        &'a self,
        source: &'a Source,
        run: TileRun,
    ) -> BoxFuture<'a, Result<Vec<StoredTile>>> {
        Box::pin(async move {
            let (Source { local, account, .. }, turn) = (source, self.turns.fetch_add(1, Relaxed));
            let row = self.row(source, brick_of(&run)).await?;
            let is_sound = |node: &&Peer| {
                local.catalog.hears(node.id)
                    && !local.peers.is_slow(node.id)
                    && !local.peers.is_silent(node, timeouts::HEDGE_SILENCE)
            };
            let places = row.places.nodes().filter_map(|(nodes, _)| nodes.first());
            let proxies = Vec::from_iter(places.filter(is_sound));
            if let Some(&proxy) = proxies.get(turn % proxies.len().max(1)) {
                let call =
                    GetTiles { errand: run.errand(Vec::new()), ..source.call_for(&run, false) };
                // A late reply is waited for. This node's link may be why, and rebuilding would add to that.
                tokio::select! {
                    biased;
                    sent = local.peers.call(proxy, &call, Some(account)) => if sent.is_ok() { return sent },
                    () = local.peers.slowness(proxy.id) => {}
                }
            }
            self.tiles(source, run).await
        })
    }

    async fn rebuild(
        &self,
        source: &Source,
        brick: BrickId,
        row: &Arc<Row>,
        numbers: &[usize],
    ) -> Result<Vec<Bytes>> {
        let tiles = (row.places.shards.len() * numbers.len()) as u64;
        let bytes = tiles * row.head.contents.tiling.largest_tile();
        let _memory = source.local.memory.rebuilds.reserve(bytes).await;
        let rebuilt = row.rebuild(numbers).await;
        if rebuilt.is_err() {
            let fresh = Row::find(source, brick, Age::Fresh).await?;
            if !fresh.places.nodes().eq(row.places.nodes()) {
                *self.latest.lock().await = Some(fresh.clone());
                return fresh.rebuild(numbers).await;
            }
        }
        rebuilt
    }
}

/// What one place has of each of some tiles.
type Pieces = Vec<Option<Bytes>>;

impl Row {
    /// The row that covers one of a source's bricks.
    async fn find(source: &Source, brick: BrickId, age: Age) -> Result<Arc<Self>> {
        let places = Places::locate(&source.local, source.shard, age, &source.account).await?;
        let number = places.stripe.row_of(brick);
        Ok(Arc::new(Self { head: places.head(number).await?, places, number }))
    }

    /// Asks all the other places, and does not wait for the last unless it has to.
    async fn rebuild(self: &Arc<Self>, numbers: &[usize]) -> Result<Vec<Bytes>> {
        let Places { shards, own, .. } = &self.places;
        let mut coming = FuturesUnordered::new();
        for place in (0..shards.len()).filter(|place| place != own) {
            coming.push(async move { (place, self.fetch(place, numbers, false).await) });
        }
        let (mut found, mut checked) = (vec![Pieces::new(); shards.len()], BTreeSet::new());
        loop {
            let (place, pieces) = coming.next().await.expect("the last one ends the loop");
            found[place] = pieces.unwrap_or_default();
            if coming.len() >= Stripe::PARITIES {
                continue;
            }
            let rebuilt = loop {
                let (rebuilt, doubted) = self.decode(numbers, &found).await;
                let Some(&place) = doubted.difference(&checked).next() else { break rebuilt };
                // Its node thus finds the damage, and any other copy of the place is used.
                checked.insert(place);
                found[place] = self.fetch(place, numbers, true).await.unwrap_or_default();
            };
            if rebuilt.is_ok() || coming.is_empty() {
                return rebuilt;
            }
        }
    }

    /// The tiles, and the places that may have sent wrong bytes.
    async fn decode(
        self: &Arc<Self>,
        numbers: &[usize],
        found: &[Pieces],
    ) -> (Result<Vec<Bytes>>, BTreeSet<usize>) {
        let Source { local, account, .. } = &self.places.shards[self.places.own].0;
        let (row, numbers, found) = (self.clone(), numbers.to_vec(), found.to_vec());
        let decode = move || {
            let mut doubted = BTreeSet::new();
            let rebuild = |(at, &number): (usize, &usize)| {
                let found = Vec::from_iter(found.iter().map(|pieces| pieces.get(at)?.as_deref()));
                Ok(row.head.index.rebuild(row.places.own, number, &found, &mut doubted)?.into())
            };
            (numbers.iter().enumerate().map(rebuild).collect(), doubted)
        };
        account.compute(local.workers(), decode).await
    }

    /// A place's tiles or sums with these numbers.
    async fn fetch(&self, place: usize, numbers: &[usize], must_check: bool) -> Result<Pieces> {
        let (source, manifest) = &self.places.shards[place];
        let (brick, contents, first) = match self.head.index.members.get(place) {
            Some(None) => return Ok(Pieces::new()),
            Some(Some(member)) => (member.key.brick, &member.contents, 0),
            None => (
                self.number,
                &self.head.contents,
                self.head.contents.tiles.len() - self.head.index.sums(),
            ),
        };
        let has = |number: usize| first + number < contents.tiles.len();
        let tiles = numbers.iter().filter(|&&it| has(it)).map(|it| (first + it) as u64).collect();
        let brick = Named::InManifest { manifest: *manifest, brick };
        let run = TileRun { brick, dtype: contents.dtype, part: contents.tiling.clone(), tiles };
        let mut sent = source.read_stored(&run, must_check, |tiles| tiles).await?.into_iter();
        let piece = |&number: &usize| {
            let encoded = has(number).then(|| sent.next())??.cells.encoded;
            if first == 0 {
                Some(encoded)
            } else {
                // A slot that makes no sense counts as a wrong sum.
                Some(encoded.slice_ref(tile::trimmed(&encoded).unwrap_or_default()))
            }
        };
        Ok(numbers.iter().map(piece).collect())
    }
}
