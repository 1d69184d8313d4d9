//! Edges from the one reading: a brick that is read for its boundary waits in memory, as its stored
//! tiles, until its neighbours have been read too and its output is made.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Action, BrickId};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{
    local::{Reservation, Rims},
    source::LoadedBrick,
    worker::{context::Context, plan::FormulaPlan},
};

enum Slot {
    Unread,
    Held { _tiles: Arc<LoadedBrick>, _room: Reservation },
    Done,
}

pub struct Holding {
    context: Arc<Context>,
    plan: Arc<FormulaPlan>,
    slots: Mutex<BTreeMap<BrickId, Arc<tokio::sync::Mutex<Slot>>>>,
    /// Each output that is under way has a row of other bricks read, so there are few.
    under_way: Semaphore,
}

impl Holding {
    pub fn of(context: &Arc<Context>, plan: &Arc<FormulaPlan>) -> Option<Self> {
        (context.local.settings.rims == Rims::HoldBricks).then(|| Self {
            context: context.clone(),
            plan: plan.clone(),
            slots: Mutex::default(),
            under_way: Semaphore::new(context.local.workers().cores() + 2),
        })
    }

    fn slot(&self, brick: BrickId) -> Arc<tokio::sync::Mutex<Slot>> {
        self.slots.lock().entry(brick).or_insert_with(|| Arc::new(Slot::Unread.into())).clone()
    }

    /// Waits until another output may ask for its halos.
    pub async fn admit(&self) -> SemaphorePermit<'_> {
        self.under_way.acquire().await.expect("it is never closed")
    }

    /// Loads a brick of the first array that the formula reads, if its output is still to be made and
    /// there is room. It cannot wait for room, since the bricks that have it may need this one.
    pub async fn hold(&self, brick: BrickId) -> Option<()> {
        let (Self { context, plan, .. }, slot) = (self, self.slot(brick));
        let mut slot = slot.lock().await;
        let (Slot::Unread, &Action::Read(array)) = (&*slot, &plan.operator(0).action) else {
            return None;
        };
        plan.cells_made(plan.root(), brick).ok()?;
        let (cells, account) =
            (plan.cells_made(0, brick).ok()?, context.resources.exchange_account());
        let voters = context.voters(brick, account);
        let source = context.sources.open(array, brick, voters, account).await.ok()?;
        let room = context.local.memory.kept_tiles.try_reserve(source.stored_bytes(&cells))?;
        let _turn = context.resources.summary_turn(brick).await;
        let tiles = source.load(&cells, plan.time_axis()).await.ok()?;
        context.sources.note_loaded(array, brick, &tiles);
        *slot = Slot::Held { _tiles: tiles, _room: room };
        Some(())
    }

    /// Lets go of a brick whose output has been made.
    pub async fn release(&self, brick: BrickId) {
        *self.slot(brick).lock().await = Slot::Done;
    }
}
