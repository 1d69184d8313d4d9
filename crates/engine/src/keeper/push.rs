//! On trial: one keeper computes a brick, and streams it from memory as copies or as fragments.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    channel::mpsc::Receiver,
    future::{try_join, try_join_all},
    stream,
};
use halocline_core::{BrickId, Digest, Error, Peer, Result, ShardId, error};
use halocline_platform::DIRECT_ALIGN;

use super::{run::Run, shard::Made};
use crate::{
    Engine,
    wire::{EndBrick, EndFragment, GetFragment, PutPiece},
};

const DATA: usize = 8;
const PARITY: usize = 2;
const STRIPE_BYTES: usize = 2 << 20;
/// Pieces of one brick in flight.
const WINDOW: usize = 3;

fn fragment_bytes(stripe: usize) -> usize {
    stripe.div_ceil(DATA).next_multiple_of(DIRECT_ALIGN)
}

fn encode(mut stripe: Vec<u8>) -> Vec<Bytes> {
    let len = fragment_bytes(stripe.len());
    stripe.resize(len * DATA, 0);
    let parity = reed_solomon_simd::encode(DATA, PARITY, stripe.chunks(len)).expect("8+2 is valid");
    let stripe = Bytes::from(stripe);
    let data = (0..DATA).map(|i| stripe.slice(i * len..(i + 1) * len));
    data.chain(parity.into_iter().map(Bytes::from)).collect()
}

impl Run {
    pub fn is_pushed(&self) -> bool {
        self.trial.has("send") || self.trial.has("parity")
    }

    pub async fn await_push(&self, shard: ShardId, brick: BrickId) -> Result<Made> {
        let mut pushed = self.pushed.subscribe();
        let made =
            pushed.wait_for(|it| it.contains_key(&brick)).await.expect("the run lives")[&brick];
        self.engine.store.blocking(move |store| store.create_shard(shard)).await?;
        self.made.lock().insert(brick, made);
        Ok(made)
    }

    async fn put(&self, to: Peer, name: String, offset: usize, bytes: Bytes) -> Result<()> {
        self.account.add("bytes_written", bytes.len() as u64);
        let call = PutPiece { job: self.id.stage.job, name, offset: offset as u64, bytes };
        self.engine.peers.send(&to, call, Some(&self.account)).await
    }

    pub async fn push(&self, brick: BrickId, pieces: Receiver<Vec<u8>>) -> Result<()> {
        if self.trial.has("parity") {
            return self.push_fragments(brick, pieces).await;
        }
        let mut end = 0;
        let sending = pieces.map(|piece| {
            let (offset, piece) = (end, Bytes::from(piece));
            end += piece.len();
            let others = self.keepers(brick).into_iter().skip(1);
            try_join_all(others.map(|to| self.put(to, brick.to_string(), offset, piece.clone())))
        });
        sending.buffer_unordered(WINDOW).map_ok(drop).try_collect().await
    }

    async fn push_fragments(&self, brick: BrickId, pieces: Receiver<Vec<u8>>) -> Result<()> {
        let stripes = stream::unfold((pieces.fuse(), Vec::new()), |(mut pieces, mut held)| async {
            while held.len() < STRIPE_BYTES
                && let Some(piece) = pieces.next().await
            {
                held.extend_from_slice(&piece);
            }
            let rest = held.split_off(held.len().min(STRIPE_BYTES));
            (!held.is_empty()).then_some((held, (pieces, rest)))
        });
        let sending = stripes.enumerate().map(|(number, stripe)| async move {
            let fragments =
                self.engine.workers().compute(self.account.share, || encode(stripe)).await;
            let places = self.engine.places(brick).into_iter().zip(fragments);
            let offset = number * STRIPE_BYTES / DATA;
            try_join_all(places.map(|((to, name), bytes)| self.put(to, name, offset, bytes))).await
        });
        sending.buffer_unordered(WINDOW).map_ok(drop).try_collect().await
    }

    /// Has all that was pushed synced, and tells the other keepers.
    pub async fn end_push(&self, shard: ShardId, brick: BrickId, made: Made) -> Result<()> {
        if !self.is_pushed() {
            return Ok(());
        }
        let (peers, account) = (&self.engine.peers, Some(&self.account));
        let places = if self.trial.has("parity") { self.engine.places(brick) } else { Vec::new() };
        let syncs = places.into_iter().map(|(to, name)| async move {
            let call = EndFragment { job: shard.stage.job, name, size: made.stored_bytes };
            peers.send(&to, call, account).await
        });
        let notes = self.keepers(brick).into_iter().skip(1).map(|to| async move {
            let copy = self.trial.has("send").then(|| brick.to_string());
            peers.send(&to, EndBrick { run: self.id, brick, made, copy }, account).await
        });
        try_join(try_join_all(syncs), try_join_all(notes)).await.map(drop)
    }
}

impl Engine {
    /// The node and the name of each of a brick's fragments.
    fn places(&self, brick: BrickId) -> Vec<(Peer, String)> {
        let members = self.catalog.members();
        let node = |i: usize| members[(brick.0 as usize + i) % members.len()].peer.clone();
        (0..DATA + PARITY).map(|i| (node(i), format!("{brick}.{i}"))).collect()
    }

    pub(crate) async fn put_piece(
        &self,
        PutPiece { job, name, offset, bytes }: PutPiece,
    ) -> Result<()> {
        self.store.blocking(move |store| store.put_piece(job, &name, offset, &bytes)).await
    }

    pub(crate) async fn end_fragment(
        &self,
        EndFragment { job, name, size }: EndFragment,
    ) -> Result<()> {
        self.store.blocking(move |store| store.end_fragment(job, &name, size)).await
    }

    pub(crate) async fn serve_fragment(
        &self,
        GetFragment { job, name }: GetFragment,
    ) -> Result<(u64, Bytes)> {
        let (size, bytes) = self.store.blocking(move |store| store.fragment(job, &name)).await?;
        Ok((size, bytes.into()))
    }

    pub(crate) async fn end_brick(
        &self,
        EndBrick { run, brick, made, copy }: EndBrick,
    ) -> Result<()> {
        let run = self.runs.find(run).await?;
        if let Some(name) = copy {
            let shard = run.id.stage.shard(run.layout.shard_of(brick));
            self.store.blocking(move |store| store.end_copy(&name, shard, made.entry)).await?;
        }
        run.pushed.send_modify(|pushed| pushed.extend([(brick, made)]));
        Ok(())
    }

    /// Makes a brick from its fragments, always without the first two, so that a read proves the parity.
    pub(crate) async fn rebuild(&self, shard: ShardId, page: Digest, brick: BrickId) -> Result<()> {
        let entry = self.store.blocking(move |store| store.page(shard, page)?.entry(brick)).await?;
        let (_one_at_a_time, job) = (self.runs.rebuilding.lock().await, shard.stage.job);
        if self.store.has(shard, entry) {
            return Ok(());
        }
        let fetches = self.places(brick).into_iter().skip(PARITY).map(|(from, name)| async move {
            self.peers.send(&from, GetFragment { job, name }, None).await
        });
        let fragments = try_join_all(fetches).await?;
        let writing = self.store.blocking(move |store| {
            let (size, name) = (fragments[0].0 as usize, format!("rebuilt.{brick}"));
            for start in (0..size).step_by(STRIPE_BYTES) {
                let len = STRIPE_BYTES.min(size - start);
                let part =
                    |i: usize| &fragments[i - PARITY].1[start / DATA..][..fragment_bytes(len)];
                let data = (PARITY..DATA).map(|i| (i, part(i)));
                let parity = (0..PARITY).map(|i| (i, part(DATA + i)));
                let lost = reed_solomon_simd::decode(DATA, PARITY, data, parity)
                    .map_err(|cause| error!(Corrupt, "{cause}"))?;
                let lost: BTreeMap<_, _> = lost.into_iter().collect();
                let parts: Vec<&[u8]> =
                    lost.values().map(Vec::as_slice).chain((PARITY..DATA).map(part)).collect();
                store.put_piece(job, &name, start as u64, &parts.concat()[..len])?;
            }
            store.end_copy(&name, shard, entry)?;
            Ok::<_, Error>(())
        });
        writing.await
    }
}
