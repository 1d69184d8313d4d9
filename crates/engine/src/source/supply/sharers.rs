//! The nodes that make the same pass over a brick, and whom each of them asks for a stretch.
//!
//! | This node | Asks |
//! |---|---|
//! | Votes on a shard in a stripe | The shard's holder |
//! | Has a copy, as the other workers have | The worker to which the stretch is dealt, or its own disk if that has time first |
//! | Has the only copy | Itself |
//! | Has none | The lender to which it is dealt. If none is sound, a *proxy*, which rebuilds it |
//!
//! A pass's stretches are dealt out in turn, so it draws on all its suppliers at once.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use halocline_core::{Counter, NodeId, Peer};
use halocline_store::Extents;
use tokio::{
    sync::MutexGuard,
    time::{sleep, timeout},
};

use super::{Lockstep, Supply, link::Turn, stored_bytes};
use crate::{
    local::{Lag, Peers},
    source::{Source, TileRun},
    timeouts,
    wire::{GetStretch, Need, StretchName},
};

/// The nodes that rebuild one shard. Each must fetch the index of every row.
const PROXIES: usize = 12;
/// An idle disk reads a stretch for which its supplier's disk, or the link, has taken this long.
const LATE: Duration = Duration::from_millis(300);

#[derive(Clone)]
pub struct Sharers {
    pub(in crate::source) supply: Arc<Supply>,
    nodes: Arc<[Peer]>,
    /// Whether none of them has a copy.
    all_lack: bool,
    pub(super) lockstep: Option<Arc<Lockstep>>,
}

/// One stretch that a pass wants.
pub(super) struct Wanted {
    pub sharers: Sharers,
    pub source: Source,
    pub name: StretchName,
    pub run: TileRun,
    /// Picks its supplier.
    pub turn: usize,
    /// This node's copy.
    pub own: Option<Arc<Extents>>,
}

impl Sharers {
    /// A brick's replicas.
    pub fn new(supply: &Arc<Supply>, nodes: Vec<Peer>) -> Self {
        Self { supply: supply.clone(), nodes: nodes.into(), all_lack: false, lockstep: None }
    }

    /// Those of them that are among the `replicas` of a table's shard if this node is, or else the others.
    pub fn placed_alike(self, replicas: &[Peer]) -> Self {
        let all_lack = !replicas.contains(self.supply.local.me());
        let nodes = self.nodes.iter().filter(|node| replicas.contains(node) != all_lack);
        Self { nodes: nodes.cloned().collect(), all_lack, ..self }
    }

    /// The holder and the keepers of a shard in a stripe.
    pub fn in_step(supply: &Arc<Supply>, lockstep: &Arc<Lockstep>) -> Self {
        Self { lockstep: Some(lockstep.clone()), ..Self::new(supply, Vec::new()) }
    }

    /// Whether some of them rest on this node's reading, or it on theirs, however fast the disks are.
    fn must_share(&self, source: &Source) -> bool {
        let some_lack = self.all_lack || source.rebuilder.is_some();
        self.lockstep.is_some() || (some_lack && self.nodes.len() > 1)
    }

    /// Whether this node may yet take from the others what it could read.
    pub(in crate::source) fn may_share(&self) -> bool {
        let has_company = self.nodes.len() > 1 && self.nodes.contains(self.supply.local.me());
        has_company && !self.supply.is_disk_fast()
    }

    /// Whether a source's stretches are likely to come from the holder of a shard in a stripe.
    pub(super) fn has_sound_holder(&self) -> bool {
        let peers = &self.supply.local.peers;
        self.lockstep.as_ref().is_some_and(|it| {
            self.is_sound(peers, &it.holder, timeouts::CALL_SILENCE)
                || it.awaits_holder() && !peers.is_slow(it.holder.id)
        })
    }

    fn ids(&self) -> Vec<NodeId> {
        let replicas = || self.nodes.iter().map(|node| node.id).collect();
        self.lockstep.as_ref().map_or_else(replicas, |it| it.sharers.clone())
    }

    fn is_sound(&self, peers: &Peers, node: &Peer, silence: Duration) -> bool {
        !peers.is_slow(node.id)
            && (node == self.supply.local.me() || !peers.is_silent(node, silence))
    }
}

impl Source {
    /// Whether the reading of this node's copy of a brick is shared with other workers.
    pub(in crate::source) fn is_shared(&self, is_cold: bool) -> bool {
        self.sharers.as_ref().is_some_and(|it| it.must_share(self) || (is_cold && it.may_share()))
    }
}

impl Wanted {
    /// Its stored tiles, unchecked. None if no supplier can give them in good time.
    pub async fn get(&self) -> Option<Vec<Bytes>> {
        let Self { sharers, source, own, .. } = self;
        if let Some(lockstep) = &sharers.lockstep
            && let Some(tiles) = self.ask_holder(lockstep).await
        {
            return Some(tiles);
        }
        if !source.local.settings.sharing.covers(source.account.priority()) {
            return None;
        }
        match own {
            Some(own) if sharers.must_share(source) => {
                let is_sound = !source.local.peers.is_slow(source.local.me().id);
                match is_sound || source.rebuilder.is_none() {
                    true => self.read(own, sharers.ids(), ()).await,
                    false => self.borrow().await,
                }
            }
            Some(own) => self.share(own).await,
            None => self.borrow().await,
        }
    }

    /// A request for it, which these `sharers` will make too.
    fn call(&self, sharers: Vec<NodeId>) -> GetStretch {
        GetStretch {
            run: self.sharers.supply.run,
            stretch: self.name.clone(),
            taker: self.source.local.me().id,
            sharers,
            need: Need::Plain,
            is_awaited: self.source.account.priority().is_awaited(),
            errand: None,
        }
    }

    /// Those of some nodes that are sound, from the one to which the stretch is dealt.
    fn in_turn(&self, peers: &Peers, mut nodes: Vec<Peer>) -> Vec<Peer> {
        nodes.retain(|node| self.sharers.is_sound(peers, node, timeouts::HEDGE_SILENCE));
        nodes.sort_by_key(|node| node.id);
        let first = self.turn % nodes.len().max(1);
        nodes.rotate_left(first);
        nodes
    }

    /// Reads it for these `sharers`. What is `held` is dropped once the read has been queued.
    async fn read(
        &self,
        own: &Extents,
        sharers: Vec<NodeId>,
        held: impl Send,
    ) -> Option<Vec<Bytes>> {
        let reading =
            self.sharers.supply.read(&self.call(sharers), own, None, &self.source.account);
        drop(held);
        reading.ok()?.await.ok()
    }

    async fn ask_holder(&self, lockstep: &Lockstep) -> Option<Vec<Bytes>> {
        let (Source { local, account, .. }, holder) = (&self.source, &lockstep.holder);
        let call = GetStretch { need: Need::InStep, ..self.call(self.sharers.ids()) };
        if holder == local.me() {
            return self.sharers.supply.give(call, Some(lockstep), account).await.ok();
        }
        while self.sharers.has_sound_holder() {
            let patience = 2 * timeouts::SLOW_READ;
            let asking = ask(&self.source, holder, call.clone(), timeouts::CALL_SILENCE, patience);
            let turns = lockstep.turns();
            let reply = tokio::select! {
                biased;
                () = local.peers.slowness(holder.id) => return None,
                reply = turns.in_turn(asking) => reply,
            };
            if !lockstep.note_reply(reply.is_ok()) {
                return reply.ok();
            }
            sleep(timeouts::STAFFING_PERIOD).await;
        }
        None
    }

    /// Takes it from the worker to which it is dealt, unless this node's disk comes to it first.
    async fn share(&self, own: &Extents) -> Option<Vec<Bytes>> {
        let (supply, local) = (&self.sharers.supply, &self.source.local);
        let dealt = self.in_turn(&local.peers, self.sharers.nodes.to_vec()).into_iter().next();
        let Some(supplier) = dealt.filter(|node| node != local.me()) else {
            return self.read(own, self.sharers.ids(), ()).await;
        };
        if !supply.is_link_useful() || local.stretches.has(&self.name) {
            return self.read(own, Vec::new(), ()).await;
        }
        let disk = local.store.disk_of(own);
        if let Err(first) = supply.until_disk_bound(disk, self.source.account.share.job).await {
            return self.read(own, Vec::new(), first).await;
        }
        match self.take(supplier, disk).await {
            Ok(tiles) => Some(tiles),
            Err(first) => self.read(own, Vec::new(), first).await,
        }
    }

    /// Has a supplier read it, and only then waits for the link, whose turns thus never wait for a disk.
    /// If this node's disk is to read it instead, the error has any position in the queue for that.
    async fn take(
        &self,
        supplier: Peer,
        disk: usize,
    ) -> Result<Vec<Bytes>, Option<MutexGuard<'_, ()>>> {
        let (supply, source) = (&self.sharers.supply, self.source.clone());
        let spare_time = |until_idle| supply.spare_time(disk, until_idle, &self.source.account);
        let idleness = || sleep(LATE).then(|()| spare_time(true));
        let [notice, call] = [Need::Notice, Need::Sparing]
            .map(|need| GetStretch { need, ..self.call(self.sharers.ids()) });
        let (silence, patience) = (timeouts::HEDGE_SILENCE, timeouts::SLOW_READ);
        tokio::select! {
            biased;
            reply = ask(&source, &supplier, notice, silence, patience) => drop(reply.or(Err(None))?),
            first = idleness() => return Err(Some(first)),
        }
        let turn = tokio::select! {
            biased;
            turn = timeout(patience, supply.link.turn_for_sparing(supplier.id)) => turn.or(Err(None))?,
            first = spare_time(false) => return Err(Some(first)),
        };
        // Its bytes will come even if the disk overtakes them, so it keeps its turn until then.
        let link = supply.link.clone();
        let taking = tokio::spawn(async move {
            let tiles = ask(&source, &supplier, call, silence, patience).await.ok()?;
            link.note_spared(stored_bytes(&tiles));
            count(&source, Some(turn), Counter::SharedBytesSent, &tiles);
            Some(tiles)
        });
        tokio::select! {
            biased;
            tiles = taking => tiles.ok().flatten().ok_or(None),
            first = idleness() => Err(Some(first)),
        }
    }

    /// Asks each sound lender in turn, and then a proxy. If all are slow, it draws on all.
    async fn borrow(&self) -> Option<Vec<Bytes>> {
        let Self { sharers, source, run, .. } = self;
        let (nodes, replicas) = (&sharers.supply.nodes, source.replicas());
        // Replicas that have copies mostly read them for themselves.
        let others = if sharers.must_share(source) { sharers.ids() } else { Vec::new() };
        let peers = &source.local.peers;
        let mut lenders = self.in_turn(peers, replicas.clone());
        if lenders.is_empty() && source.rebuilder.is_none() {
            lenders = self.in_turn(&peers.patient(), replicas.clone());
        }
        if others.is_empty() {
            // Each lender then gives in proportion to its speed.
            lenders.sort_by_cached_key(|lender| sharers.supply.link.owed_by(lender.id));
        }
        for lender in lenders {
            match self.ask_in_turn(&lender, self.call(others.clone()), timeouts::SLOW_READ).await {
                Ok(tiles) => return Some(tiles),
                // Other stretches need not wait as long for a disk that has stalled.
                Err(Miss::Late) if replicas.len() > 1 => peers.note_lag(lender.id, Lag::Stalled),
                Err(_) => {}
            }
        }
        source.rebuilder.as_ref()?;
        // Rebuilding takes in a whole stripe's bytes, so it is dealt out among many nodes.
        let ring = nodes.iter().cycle().skip(source.shard.index as usize % nodes.len().max(1));
        let proxies = ring.take(PROXIES.min(nodes.len())).filter(|node| !replicas.contains(node));
        let proxy = self.in_turn(peers, proxies.cloned().collect()).into_iter().next()?;
        let call = GetStretch { errand: run.errand(replicas), ..self.call(others) };
        self.ask_in_turn(&proxy, call, 2 * timeouts::SLOW_READ).await.ok()
    }

    async fn ask_in_turn(
        &self,
        supplier: &Peer,
        call: GetStretch,
        patience: Duration,
    ) -> Result<Vec<Bytes>, Miss> {
        let (supply, source) = (&self.sharers.supply, &self.source);
        if supplier == source.local.me() {
            return supply.give(call, None, &source.account).await.or(Err(Miss::Failed));
        }
        // A rebuilding takes far longer than the link does, so it would hold a turn in vain.
        let turn = match call.errand {
            None => Some(supply.link.turn_for_lacking(supplier.id, self.run.most_bytes()).await),
            Some(_) => None,
        };
        if !self.sharers.is_sound(&source.local.peers.patient(), supplier, timeouts::HEDGE_SILENCE)
        {
            return Err(Miss::Failed);
        }
        let tiles = ask(source, supplier, call, timeouts::HEDGE_SILENCE, patience).await?;
        count(source, turn, Counter::CopyBytesSent, &tiles);
        Ok(tiles)
    }
}

/// Why a supplier gave nothing.
enum Miss {
    Failed,
    Late,
}

/// Asks once, and gives up when the supplier has stalled, has been silent for so long, or is this late.
async fn ask(
    Source { local, account, .. }: &Source,
    supplier: &Peer,
    call: GetStretch,
    silence: Duration,
    patience: Duration,
) -> Result<Vec<Bytes>, Miss> {
    let patient = local.peers.patient();
    tokio::select! {
        biased;
        tiles = local.peers.send(supplier, call, Some(account)) => tiles.or(Err(Miss::Failed)),
        () = local.peers.silence(supplier, silence) => Err(Miss::Failed),
        () = patient.slowness(supplier.id) => Err(Miss::Failed),
        () = local.peers.wait(patience) => Err(Miss::Late),
    }
}

/// Counts the tiles that have come in a turn.
fn count(source: &Source, turn: Option<Turn>, counter: Counter, tiles: &[Bytes]) {
    let bytes = stored_bytes(tiles);
    source.account.add(counter, bytes);
    if let Some(mut turn) = turn {
        turn.brought = Some(bytes);
    }
}
