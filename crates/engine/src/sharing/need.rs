//! One stretch that a pass needs: what is known of it, and the steps that can be taken to get it.
//!
//! Each step runs as a task, which reports an [`Outcome`]. Dropping the need ends its tasks.

use std::{iter::repeat, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use halocline_core::NodeId;
use halocline_store::{Reach, Stretch};

use super::{
    Voters,
    scheduler::{Reporter, Task},
    shelf::Promise,
};
use crate::{
    local::{Budget, Reservation},
    wire::{ClaimStretch, FindStretch, StretchName},
};

/// What the other voters have done about a stretch, as far as this node knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Elsewhere {
    Unclaimed,
    /// This node is asking to be its reader.
    Claiming,
    BeingRead,
    Ready(NodeId),
    Coming(NodeId),
}

pub enum Outcome {
    /// The referee has answered a claim with this reader.
    Settled(NodeId),
    /// Its reader, which may not have read it yet.
    Found(NodeId),
    Ready(NodeId),
    /// It is not to be had from this reader.
    Failed(NodeId),
    Arrived(Vec<Bytes>),
}

pub struct Need {
    voters: Arc<Voters>,
    name: StretchName,
    /// Picks its referee.
    turn: usize,
    numbers: Vec<u64>,
    stretch: Arc<Stretch>,
    elsewhere: Elsewhere,
    failed: Option<NodeId>,
    /// Its place on the shelf, from this node's claim until that is refused.
    promise: Option<Promise>,
    call: Option<Task>,
    read: Option<Task>,
    tiles: Option<Vec<Bytes>>,
    early_room: Option<Reservation>,
}

impl Need {
    pub fn new(
        voters: Arc<Voters>,
        name: StretchName,
        turn: usize,
        numbers: Vec<u64>,
        stretch: Stretch,
    ) -> Self {
        let (failed, promise, call, read, tiles, early_room) = Default::default();
        let (stretch, elsewhere) = (Arc::new(stretch), Elsewhere::Unclaimed);
        Self {
            voters,
            name,
            turn,
            numbers,
            stretch,
            elsewhere,
            failed,
            promise,
            call,
            read,
            tiles,
            early_room,
        }
    }

    pub fn bytes(&self) -> u64 {
        self.stretch.memory_bytes()
    }

    pub fn has_arrived(&self) -> bool {
        self.tiles.is_some()
    }

    /// None once it has arrived, or this node's disk is reading it.
    pub fn open(&self) -> Option<Elsewhere> {
        (self.tiles.is_none() && self.read.is_none()).then_some(self.elsewhere)
    }

    /// Whether its job goes ahead of large ones.
    pub fn is_urgent(&self) -> bool {
        let priority = self.voters.account.priority();
        priority.is_small() || priority.is_medium()
    }

    /// Whether it was dealt to this node.
    pub fn is_own(&self) -> bool {
        self.voters.is_own(self.turn)
    }

    /// See [`Stretch::preload_brick`].
    pub fn preload_brick(&self) -> bool {
        self.stretch.preload_brick()
    }

    /// Finds memory for it before its pass has any, if some is free.
    pub fn reserve_early(&mut self, budget: &Budget) -> bool {
        self.early_room = budget.try_reserve(self.bytes());
        self.early_room.take_if(|_| self.voters.local.memory.unreserved() < budget.bytes());
        self.early_room.is_some()
    }

    /// Notes that its pass has the memory for it.
    pub fn fall_due(&mut self) {
        self.early_room = None;
    }

    /// Its tiles, with their numbers.
    pub fn into_tiles(self) -> impl Iterator<Item = (u64, Bytes)> {
        self.numbers.into_iter().zip(self.tiles.into_iter().flatten().chain(repeat(Bytes::new())))
    }

    /// Asks to hear of its reader, unless something is under way already.
    pub fn find(&mut self, reporter: &Reporter) {
        if self.open() != Some(Elsewhere::Unclaimed) || self.call.is_some() {
            return;
        }
        if self.use_own_shelf(reporter) {
            return;
        }
        let (voters, referee) = (self.voters.clone(), self.voters.referee(self.turn));
        let call = FindStretch { name: self.name, failed: self.failed };
        self.call = Some(reporter.spawn(async move {
            match voters.find(referee, call).await {
                Some(reader) if Some(reader) == referee => Outcome::Ready(reader),
                Some(reader) => Outcome::Found(reader),
                None => std::future::pending().await,
            }
        }));
    }

    /// Offers to read it for all the voters, and does so unless another has offered first.
    pub fn claim(&mut self, reporter: &Reporter) {
        if self.use_own_shelf(reporter) {
            return;
        }
        let (voters, name) = (self.voters.clone(), self.name);
        let (shared, claimant) = (&voters.local.shared_reading, voters.local.me().id);
        // A taker may hear that this node is the reader before this node does.
        self.promise = Some(shared.shelf.promise(name, self.bytes(), voters.others()));
        shared.trim_shelf(voters.local.memory.unreserved());
        self.elsewhere = Elsewhere::Claiming;
        let claim = ClaimStretch { name, claimant, failed: self.failed };
        if let Some(referee) = voters.referee(self.turn) {
            let claiming = async move { Outcome::Settled(voters.claim(referee, claim).await) };
            self.call = Some(reporter.spawn(claiming));
        } else {
            self.note(Outcome::Settled(shared.claims.settle(claim)), reporter);
        }
    }

    /// Reads it from this node's disk. If that fails, its tiles arrive empty.
    pub fn read(&mut self, reach: Reach, reporter: &Reporter) {
        if self.open().is_none() {
            return;
        }
        let reading = self.voters.local.store.read_stretch(self.stretch.clone(), reach);
        let (promise, counted) = (self.promise.clone(), reporter.count_read());
        self.read = Some(reporter.spawn(reading.map(move |tiles| {
            if let (Some(promise), Ok(tiles)) = (promise, &tiles) {
                promise.send_replace(Some(tiles.clone()));
            }
            drop(counted);
            Outcome::Arrived(tiles.unwrap_or_default())
        })));
    }

    /// Takes it from the shelf of the node that has read it.
    pub fn take(&mut self, reader: NodeId, reporter: &Reporter) {
        let (voters, name) = (self.voters.clone(), self.name);
        self.elsewhere = Elsewhere::Coming(reader);
        self.call = Some(reporter.spawn(async move {
            voters.take(reader, name).await.map_or(Outcome::Failed(reader), Outcome::Arrived)
        }));
    }

    pub fn note(&mut self, outcome: Outcome, reporter: &Reporter) {
        let (me, is_claiming) = (self.voters.local.me().id, self.elsewhere == Elsewhere::Claiming);
        match outcome {
            _ if self.has_arrived() => {}
            Outcome::Arrived(tiles) => {
                (self.tiles, self.promise, self.call) = (Some(tiles), None, None);
            }
            Outcome::Settled(reader) if reader == me => self.read(Reach::Exact, reporter),
            Outcome::Settled(reader) => {
                self.voters.local.shared_reading.shelf.withdraw(self.name);
                (self.promise, self.early_room) = (None, None);
                self.wait_for(reader, reporter);
            }
            // The search ended just as the claim took its place.
            _ if is_claiming => {}
            Outcome::Found(reader) => self.wait_for(reader, reporter),
            Outcome::Ready(reader) => self.elsewhere = Elsewhere::Ready(reader),
            Outcome::Failed(reader) => {
                (self.elsewhere, self.failed, self.call) =
                    (Elsewhere::Unclaimed, Some(reader), None);
            }
        }
    }

    fn wait_for(&mut self, reader: NodeId, reporter: &Reporter) {
        if self.use_own_shelf(reporter) {
            return;
        }
        let (voters, name) = (self.voters.clone(), self.name);
        self.elsewhere = Elsewhere::BeingRead;
        self.call = Some(reporter.spawn(async move {
            let is_ready = voters.has_read(reader, name).await;
            if is_ready { Outcome::Ready(reader) } else { Outcome::Failed(reader) }
        }));
    }

    /// Waits for it on this node's shelf, if another of its passes has put it there.
    fn use_own_shelf(&mut self, reporter: &Reporter) -> bool {
        let (local, name) = (self.voters.local.clone(), self.name);
        let is_there = local.shared_reading.shelf.has(name);
        if is_there {
            self.elsewhere = Elsewhere::BeingRead;
            self.call = Some(reporter.spawn(async move {
                let tiles = local.shared_reading.shelf.wait_for(name).await;
                tiles.map_or(Outcome::Failed(local.me().id), Outcome::Arrived)
            }));
        }
        is_there
    }
}
