//! Rebuilding a striped shard's bytes from the other places of its stripe, when no copy can give them.
//!
//! The catalog names each parity's manifest, which names each row, whose index has the hash of every
//! stored tile. So nothing that is rebuilt is used unchecked.

use std::sync::Arc;

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, join_all, select_ok},
    stream::{self, FuturesUnordered},
};
use halocline_core::{BrickId, Peer, Result, Stripe, error};
use halocline_kernels::tile;
use halocline_platform::Account;
use halocline_store::{
    Contents, Manifest,
    parity::{Member, RowIndex, StoredForm},
};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

use super::{
    Run, Source,
    places::{Age, Places, read_index},
    relay::spawn,
};
use crate::{
    local::{Peers, RowHead},
    timeouts,
    wire::{Call, EncodedCells, Named, StoredTile},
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
}

impl Peers {
    /// What one of some peers answers, or what is found `otherwise` if they fail, are silent or are slow.
    pub async fn any_or<'a, C: Call>(
        &'a self,
        peers: Vec<Peer>,
        call: &'a C,
        otherwise: impl FnOnce() -> BoxFuture<'a, Result<C::Reply>>,
        account: &'a Account,
    ) -> Result<C::Reply> {
        let mut sent = self.any(peers.clone(), call, timeouts::SLOW_READ, account).boxed();
        // Rebuilding takes many reads, so even a peer that is known to be slow gets a short start.
        let trouble = |peer: &Peer| {
            let peer = peer.clone();
            async move {
                tokio::select! {
                    biased;
                    () = self.silence_unless_known(&peer, timeouts::HEDGE_SILENCE) => {}
                    () = self.slowness(peer.id).then(|()| sleep(timeouts::HEDGE_SILENCE)) => {}
                }
            }
        };
        tokio::select! {
            biased;
            sent = &mut sent => if sent.is_ok() { sent } else { otherwise().await },
            _ = timeout(timeouts::SLOW_READ, join_all(peers.iter().map(trouble))) => {
                Ok(select_ok([sent, otherwise()]).await?.0)
            }
        }
    }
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
            let places = Places::of(&source.local, source.shard, &source.account).await?;
            let read_all = |parity, rows: Manifest| async move {
                let numbers = stream::iter(Vec::from_iter(rows.0.keys().copied()));
                let mut indexes = numbers
                    .map(|row| read_index(parity, &rows, row))
                    .buffered(ROWS_AT_ONCE)
                    .boxed();
                let mut manifest = Manifest::default();
                while let Some(RowHead { index, .. }) = indexes.try_next().await? {
                    let entry = member(&index, places.own).map(Member::entry);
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
        run: Run,
    ) -> BoxFuture<'a, Result<Vec<StoredTile>>> {
        Box::pin(async move {
            let brick = match run.brick {
                Named::Entry(entry) => entry.key.brick,
                Named::InManifest { brick, .. } => brick,
            };
            let row = self.row(source, brick).await?;
            let contents = &member(&row.head.index, row.places.own)?.contents;
            let touched = contents.tiling.touching(&run.part.region);
            let positions = Vec::from_iter(run.tiles.iter().map(|&number| touched.point(number)));
            let numbers = Vec::from_iter(positions.iter().map(|it| contents.number(it)));
            let tiles = (row.places.shards.len() * numbers.len()) as u64;
            let bytes = tiles * row.head.contents.tiling.largest_tile();
            let _memory = source.local.memory.rebuilds.reserve(bytes).await;
            let mut rebuilt = row.rebuild(&numbers).await;
            if rebuilt.is_err() {
                let fresh = Row::find(source, brick, Age::Fresh).await?;
                if !fresh.places.nodes().eq(row.places.nodes()) {
                    *self.latest.lock().await = Some(fresh.clone());
                    rebuilt = fresh.rebuild(&numbers).await;
                }
            }
            let whole = |(position, encoded): (&Vec<u64>, Bytes)| StoredTile {
                region: contents.tiling.tile(position),
                cells: EncodedCells { hash: contents.tile_hash(position), encoded },
            };
            Ok(positions.iter().zip(rebuilt?).map(whole).collect())
        })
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
        let Source { local, account, .. } = &shards[*own].0;
        let mut coming = FuturesUnordered::new();
        for place in (0..shards.len()).filter(|place| place != own) {
            coming.push(async move { (place, self.fetch(place, numbers).await) });
        }
        let mut found = vec![Pieces::new(); shards.len()];
        loop {
            let (place, pieces) = coming.next().await.expect("the last one ends the loop");
            found[place] = pieces.unwrap_or_default();
            if coming.len() < Stripe::PARITIES {
                let (row, numbers, found) = (self.clone(), numbers.to_vec(), found.clone());
                let rebuilt =
                    account.compute(local.workers(), move || row.decode(&numbers, &found));
                let rebuilt = rebuilt.await;
                if rebuilt.is_ok() || coming.is_empty() {
                    return rebuilt;
                }
            }
        }
    }

    fn decode(&self, numbers: &[usize], found: &[Pieces]) -> Result<Vec<Bytes>> {
        let rebuild = |(at, &number): (usize, &usize)| {
            let found = Vec::from_iter(found.iter().map(|pieces| pieces.get(at)?.as_deref()));
            Ok(self.head.index.rebuild(self.places.own, number, &found)?.into())
        };
        numbers.iter().enumerate().map(rebuild).collect()
    }

    /// A place's tiles or sums with these numbers, unchecked.
    async fn fetch(&self, place: usize, numbers: &[usize]) -> Result<Pieces> {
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
        let run = Run { brick, dtype: contents.dtype, part: contents.tiling.clone(), tiles };
        let mut sent = source.read_stored(&run, false, |tiles| tiles).await?.into_iter();
        let piece = |&number: &usize| {
            let encoded = has(number).then(|| sent.next())??.cells.encoded;
            if first == 0 {
                Some(encoded)
            } else {
                Some(encoded.slice_ref(tile::trimmed(&encoded)?))
            }
        };
        Ok(numbers.iter().map(piece).collect())
    }
}
