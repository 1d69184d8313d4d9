//! The task that keeps one run's [`Agenda`], and the handle through which passes reach it.

use std::sync::Arc;

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::OptionFuture,
    stream::{self, BoxStream},
};
use halocline_core::{Digest, StageId};
use halocline_store::Brick;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot},
    task::AbortHandle,
    time::sleep_until,
};

use super::{
    Voters,
    agenda::{Agenda, Pass, Rank},
    need::Outcome,
    recent::Recent,
    thrift::Thrift,
};
use crate::local::{LocalNode, Sharing};

/// How many cold bricks a run remembers.
const COLD_BRICKS: u64 = 4096;

pub type Tiles = Vec<(u64, Bytes)>;

enum Event {
    Announced(Pass),
    /// The pass has used up what it had.
    Wants(oneshot::Sender<Tiles>),
    /// Something has come of the need with this number.
    Reported(usize, Outcome),
    Left,
}

type Events = mpsc::UnboundedSender<(Rank, Event)>;

/// Its task runs only while there are passes.
#[derive(Clone)]
pub struct Scheduler {
    pub(super) local: LocalNode,
    pub(super) stage: StageId,
    /// A pass may be announced from a computing thread.
    runtime: Handle,
    /// The way to the task, and how many passes there have been.
    state: Arc<Mutex<State>>,
    /// The hashes of the bricks that were not in the page cache.
    cold: Arc<Mutex<Recent<Digest, ()>>>,
    pub(super) thrift: Thrift,
}

#[derive(Default)]
struct State {
    events: Option<mpsc::WeakUnboundedSender<(Rank, Event)>>,
    passes: u64,
}

impl Scheduler {
    pub fn new(local: &LocalNode, stage: StageId) -> Self {
        let (cold, runtime) = (Arc::new(Recent::new(COLD_BRICKS).into()), Handle::current());
        let thrift = Thrift::new(&local.platform.disk_meter, local.workers().cores());
        Self { local: local.clone(), stage, runtime, state: Arc::default(), cold, thrift }
    }

    /// Whether the disks may be worth sparing.
    pub(super) fn pays(&self) -> bool {
        self.local.settings.sharing == Sharing::Always || !self.thrift.is_disk_fast()
    }

    /// Whether a brick was out of the page cache when the run first came to it. A voter that has
    /// since read it for a halo must still share it, or the others would read it again. It blocks.
    pub(super) fn was_cold(&self, brick: &Brick) -> bool {
        let hash = brick.contents().hash();
        let is_known = self.cold.lock().get(&hash).is_some();
        let was_cold = is_known || !brick.seems_cached();
        if was_cold {
            self.cold.lock().insert(hash, (), 1);
        }
        was_cold
    }

    /// Puts a pass on the agenda until its stream is dropped.
    pub(super) fn announce(&self, voters: &Voters, pass: Pass) -> BoxStream<'static, Tiles> {
        let mut state = self.state.lock();
        let events = state.events.as_ref().and_then(|it| it.upgrade()).unwrap_or_else(|| {
            let (events, received) = mpsc::unbounded_channel();
            let reports = Reports { events: events.downgrade(), reads: Arc::default() };
            let keeping =
                keep(self.clone(), Agenda::new(&self.local, self.stage.job, reports), received);
            let counted = self.local.shared_reading.runs.clone();
            self.runtime.spawn(keeping.map(|()| drop(counted)));
            events
        });
        *state = State { events: Some(events.downgrade()), passes: state.passes + 1 };
        let is_output = !voters.account.priority().is_awaited();
        let listing =
            Listing(events, Rank { is_output, place: voters.place, serial: state.passes });
        listing.tell(Event::Announced(pass));
        let next = async |listing: Listing| {
            let (sender, tiles) = oneshot::channel();
            listing.tell(Event::Wants(sender));
            Some((tiles.await.ok()?, listing))
        };
        stream::unfold(listing, next).fuse().boxed()
    }
}

async fn keep(
    scheduler: Scheduler,
    mut agenda: Agenda,
    mut received: mpsc::UnboundedReceiver<(Rank, Event)>,
) {
    let (mut load, mut events) = (agenda.load(), Vec::new());
    loop {
        load.mark_unchanged();
        if !scheduler.pays() {
            agenda.dismiss();
        }
        let overdue =
            OptionFuture::from(agenda.act(scheduler.thrift.is_link_slow()).map(sleep_until));
        tokio::select! {
            biased;
            count = received.recv_many(&mut events, usize::MAX) => if count == 0 { return },
            Ok(()) = load.changed() => {}
            Some(()) = overdue => {}
        }
        for (rank, event) in events.drain(..) {
            match event {
                Event::Announced(pass) => agenda.add(rank, pass),
                Event::Wants(sender) => agenda.want(rank, sender),
                Event::Reported(number, outcome) => agenda.note(rank, number, outcome),
                Event::Left => agenda.remove(rank),
            }
        }
    }
}

/// A pass is on the agenda until this is dropped.
struct Listing(Events, Rank);

impl Listing {
    fn tell(&self, event: Event) {
        drop(self.0.send((self.1, event)));
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.tell(Event::Left);
    }
}

/// Where the tasks of an agenda's needs report.
pub struct Reports {
    events: mpsc::WeakUnboundedSender<(Rank, Event)>,
    /// Each read that is under way holds this too.
    reads: Arc<()>,
}

impl Reports {
    pub fn of(&self, rank: Rank, number: usize) -> Reporter<'_> {
        Reporter { reports: self, rank, number }
    }

    pub fn reads(&self) -> usize {
        Arc::strong_count(&self.reads) - 1
    }
}

/// Starts the tasks of one need.
pub struct Reporter<'a> {
    reports: &'a Reports,
    pub rank: Rank,
    number: usize,
}

impl Reporter<'_> {
    pub fn spawn(&self, step: impl Future<Output = Outcome> + Send + 'static) -> Task {
        let (events, &Self { rank, number, .. }) = (self.reports.events.clone(), self);
        let reporting = tokio::spawn(async move {
            let event = Event::Reported(number, step.await);
            if let Some(events) = events.upgrade() {
                drop(events.send((rank, event)));
            }
        });
        Task(reporting.abort_handle())
    }

    /// A read counts as under way until the result is dropped.
    pub fn count_read(&self) -> impl Send + use<> {
        self.reports.reads.clone()
    }
}

/// A task that ends when this is dropped.
pub struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}
