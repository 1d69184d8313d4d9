//! Loading a brick into memory ahead of the passes that reduce it, where reading in each would be slow.
//!
//! A load is *wanted* in two cases. The pieces of a chunk are added in a chain, so a pass that read only
//! once its seed had come would leave all the other disks idle. And reductions of one source that run
//! together, in any jobs, need only one reading between them.
//!
//! A loaded brick may wait for a seed, which may come from a brick that has found no room. So a pass
//! waits for its load only while the node has *work*: a brick that is being read, or a pass over one
//! that is loaded. Neither waits for a total, so no wait closes a circle. Otherwise it reads for itself.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::pending,
    sync::{Arc, Weak},
};

use futures::future::try_join_all;
use halocline_core::{BrickId, Counter, Digest, JobId, Region, Result, Stored};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit, watch},
    time::sleep,
};

use super::queue::{SETTLING, are_cold};
use crate::{
    local::Reservation,
    wire::RunId,
    worker::{
        context::{Context, Owed, Queue},
        inputs::Loaded,
    },
};

/// The loads of all runs on this node.
pub struct Loads {
    /// By a hash of their stored bricks and cells.
    loads: Mutex<BTreeMap<Digest, Weak<Load>>>,
    /// Each run has one pass at a time waiting for these, so runs take turns. Half are for opening.
    turns: Semaphore,
    /// How many pieces of work are under way. It tells only of changes to or from none.
    work: watch::Sender<usize>,
}

/// Some cells of a brick in each of some arrays. It lasts while any pass is to read them.
struct Load {
    all: Arc<Loads>,
    name: Digest,
    /// The job and the operator that first came for it.
    first: (JobId, usize),
    state: watch::Sender<State>,
}

enum State {
    Unwanted,
    Wanted,
    /// One of its passes has a turn, and is opening it or waiting for room.
    Claimed,
    Reading,
    Loaded(Arc<Tiles>),
    /// It is cached or too large, or could not be opened.
    Declined,
}

/// One pass's interest in a load.
pub struct Interest<'a> {
    context: &'a Context,
    brick: BrickId,
    reads: BTreeMap<Stored, Region>,
    load: Arc<Load>,
}

/// How a pass gets its tiles. It keeps this until it ends.
pub enum Reading<'a> {
    Loaded { loaded: Arc<Tiles>, _work: Work },
    Alone { _turn: SemaphorePermit<'a> },
}

pub struct Tiles {
    tiles: Loaded,
    /// The run that was charged for reading them.
    reader: RunId,
    _room: Reservation,
}

/// The node has work until this is dropped.
pub struct Work(Arc<Loads>);

/// Leaves a load to another pass, if the one that has claimed it is dropped.
struct Claim<'a>(&'a Load);

impl Loads {
    pub fn new(cores: usize) -> Self {
        Self {
            loads: Mutex::default(),
            turns: Semaphore::new(2 * (cores + 1)),
            work: <_>::default(),
        }
    }

    /// Notes that an operator's pass will read some cells of a brick, once any seed has come.
    pub async fn note<'a>(
        self: &Arc<Self>,
        context: &'a Context,
        (operator, brick): (usize, BrickId),
        reads: BTreeMap<Stored, Region>,
        has_seed: bool,
    ) -> Result<Interest<'a>> {
        let (sources, mut names) = (&context.sources, Vec::new());
        for (&array, cells) in &reads {
            let found = sources.find(&*sources.manifest(array, brick)?, brick).await?;
            names.push((found.shard, found.entry, cells));
        }
        let (name, reader) = (Digest::of_value(&names), (context.id.stage.job, operator));
        let mut loads = self.loads.lock();
        let load = loads.get(&name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let state = watch::Sender::new(State::Unwanted);
            let load = Arc::new(Load { all: self.clone(), name, first: reader, state });
            loads.insert(name, Arc::downgrade(&load));
            load
        });
        drop(loads);
        if has_seed || load.first != reader {
            load.change(|it| matches!(it, State::Unwanted), State::Wanted);
        }
        Ok(Interest { context, brick, reads, load })
    }

    fn start_work(self: &Arc<Self>) -> Work {
        self.work.send_if_modified(|count| std::mem::replace(count, *count + 1) == 0);
        Work(self.clone())
    }
}

impl Load {
    /// Says whether the state was one to change `from`.
    fn change(&self, from: fn(&State) -> bool, to: State) -> bool {
        self.state.send_if_modified(|state| from(state).then(|| *state = to).is_some())
    }

    async fn until(&self, holds: fn(&State) -> bool) {
        drop(self.state.subscribe().wait_for(holds).await);
    }

    fn tiles(&self) -> Option<Arc<Tiles>> {
        let State::Loaded(tiles) = &*self.state.borrow() else { return None };
        Some(tiles.clone())
    }

    /// Whether a pass that is ready should read for itself.
    fn is_in_vain(&self) -> bool {
        match *self.state.borrow() {
            State::Unwanted | State::Declined => true,
            State::Wanted | State::Claimed => *self.all.work.borrow() == 0,
            State::Reading | State::Loaded(..) => false,
        }
    }

    async fn until_in_vain(&self) {
        let (mut state, mut work) = (self.state.subscribe(), self.all.work.subscribe());
        while !matches!(*state.borrow_and_update(), State::Unwanted | State::Declined) {
            tokio::select! {
                biased;
                _ = state.changed() => {}
                _ = work.changed() => {}
                () = sleep(SETTLING), if self.is_in_vain() => return,
            }
        }
    }
}

impl Interest<'_> {
    /// Waits for the rest of what the pass `needs`, and then for the load or for a turn to open the brick.
    pub async fn wait<'a, T>(
        self,
        owed: &'a Owed<'_>,
        needs: impl Future<Output = Result<T>>,
    ) -> Result<(T, Reading<'a>)> {
        let load = &*self.load;
        let waiting = async {
            let needs = needs.await?;
            loop {
                if let Some(loaded) = load.tiles() {
                    // A node whose passes have others' tiles would seem slow beside one that reads them.
                    if loaded.reader != self.context.id {
                        let bytes = loaded.tiles.values().map(|it| it.memory_bytes() as u64);
                        self.context.resources.exchange_account().note_work(bytes.sum());
                    }
                    return Ok((needs, Reading::Loaded { loaded, _work: load.all.start_work() }));
                }
                tokio::select! {
                    biased;
                    () = load.until(|it| matches!(it, State::Loaded(..))) => {}
                    turn = async { load.until_in_vain().await; owed.turn(Queue::Opening).await } => {
                        if load.is_in_vain() {
                            return Ok((needs, Reading::Alone { _turn: turn }));
                        }
                    }
                }
            }
        };
        tokio::select! {
            biased;
            never = self.load_if_wanted(owed) => match never {},
            reading = waiting => reading,
        }
    }

    async fn load_if_wanted(&self, owed: &Owed<'_>) -> Infallible {
        let (load, is_wanted) = (&*self.load, |it: &State| matches!(it, State::Wanted));
        loop {
            load.until(is_wanted).await;
            let _turn = tokio::select! {
                biased;
                () = load.until(|it| !matches!(it, State::Wanted)) => continue,
                turn = owed.load_turn(&load.all.turns) => turn,
            };
            if load.change(is_wanted, State::Claimed) {
                let _claim = Claim(load);
                load.state.send_replace(self.read().await.unwrap_or(State::Declined));
                break;
            }
        }
        pending().await
    }

    async fn read(&self) -> Option<State> {
        let (Self { context, brick, reads, load }, work) = (self, self.load.all.start_work());
        let (account, budget) =
            (context.resources.exchange_account(), &context.local.memory.kept_tiles);
        let open = |&array| context.sources.open(array, *brick, context.sharers(*brick), account);
        let bricks = are_cold(context, try_join_all(reads.keys().map(open)).await.ok()?).await?;
        let sizes = bricks.iter().zip(reads.values()).map(|(open, cells)| open.stored_bytes(cells));
        let bytes = Some(sizes.sum::<u64>()).filter(|bytes| 2 * bytes <= budget.bytes())?;
        drop(work);
        let room = budget.reserve_share(account.share, bytes).await.ok()?;
        let (_work, mut tiles) = (load.all.start_work(), Loaded::new());
        load.state.send_replace(State::Reading);
        for (open, (&array, cells)) in bricks.into_iter().zip(reads) {
            tiles.insert(array, open.load_cells(cells, context.plan.layout().time_axis).await);
        }
        account.add(Counter::BricksLoaded, 1);
        Some(State::Loaded(Tiles { tiles, reader: context.id, _room: room }.into()))
    }
}

impl Reading<'_> {
    pub fn tiles(&self) -> Option<&Loaded> {
        let Self::Loaded { loaded, .. } = self else { return None };
        Some(&loaded.tiles)
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        let mut loads = self.all.loads.lock();
        if loads.get(&self.name).is_some_and(|it| it.strong_count() == 0) {
            loads.remove(&self.name);
        }
    }
}

impl Drop for Work {
    fn drop(&mut self) {
        self.0.work.send_if_modified(|count| std::mem::replace(count, *count - 1) == 1);
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.change(|it| matches!(it, State::Claimed | State::Reading), State::Wanted);
    }
}
