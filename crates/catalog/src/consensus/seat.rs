//! Starts a node's Raft when it is wanted, starts it again after a disk error, and removes it.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use halocline_core::{Error, ErrorKind, Peer, Result, ensure, error};
use halocline_platform::Disk;
use tokio::{
    select,
    sync::{Mutex, Notify, watch},
    time::{sleep, timeout},
};

use super::{Voter, log_file, machine};
use crate::{
    files,
    lineage::Hold,
    link::Link,
    raft::Position,
    tenure::Tenure,
    timeouts,
    wire::{Leader, Message, Refusal, Report, recovery::Rebuild},
};

pub(crate) struct Seat {
    link: Arc<Link>,
    voter: watch::Sender<Option<Arc<Voter>>>,
    /// Held while this node begins a generation.
    rebuilding: Mutex<()>,
    /// Woken once it has saved that generation's first entries.
    rebuilt: Notify,
    /// Whether the last attempt to open the voter's files found them damaged.
    is_damaged: AtomicBool,
}

/// What becomes of a voter's files once it has stopped.
enum Ending {
    Reopen,
    Erase,
    /// They are renamed and kept, because they belong to an earlier generation and may hold changes
    /// that the recovery lacked, or because the other voters disagree with them.
    SetAside,
}

impl Seat {
    pub async fn open(link: Arc<Link>) -> Result<Self> {
        let disk = link.platform.disk.clone();
        let has_log =
            link.platform.workers.io(move || files::exists(&*disk, log_file::NAME)).await?;
        link.seated.send_replace(has_log);
        Ok(Self {
            link,
            voter: watch::Sender::default(),
            rebuilding: Mutex::default(),
            rebuilt: Notify::new(),
            is_damaged: AtomicBool::new(false),
        })
    }

    pub fn voter(&self) -> Option<Arc<Voter>> {
        self.voter.borrow().clone()
    }

    /// Waits until this node is seated.
    pub async fn taken(&self) -> Arc<Voter> {
        self.taken_by(|_| true).await
    }

    async fn taken_by(&self, is_wanted: impl Fn(&Voter) -> bool) -> Arc<Voter> {
        let mut voters = self.voter.subscribe();
        let voter = voters.wait_for(|voter| voter.as_deref().is_some_and(&is_wanted)).await;
        voter.ok().and_then(|voter| voter.clone()).expect("the seat holds the sender")
    }

    async fn take(&self) -> Arc<Voter> {
        self.link.seated.send_if_modified(|wanted| !std::mem::replace(wanted, true));
        self.taken().await
    }

    /// Starts a new catalog on this node.
    pub async fn found(&self) -> Result<()> {
        self.take().await.found().await
    }

    /// Describes this node's log, if it has one that it can open.
    pub async fn report(&self) -> Option<Report> {
        if !*self.link.seated.borrow() {
            return None;
        }
        // A voter that has just been fenced may append to its log until it has been opened again.
        let voter = self.taken_by(|voter| voter.opened_in == self.link.generation());
        timeout(3 * timeouts::VOTER_MESSAGE, voter).await.ok()?.report(None).await.ok()
    }

    /// Whether this node has a log that is not known to be damaged.
    pub fn may_open_log(&self) -> bool {
        *self.link.seated.borrow() && !self.is_damaged.load(Relaxed)
    }

    /// Begins a generation that this node has been fenced for, from its own log.
    pub async fn rebuild(&self, call: &Rebuild) -> Result<()> {
        let (_turn, generation) = (self.rebuilding.lock().await, call.generation);
        let fenced = self.taken_by(|voter| voter.opened_in >= generation).await;
        let mut is_in_time = false;
        self.link.change_standing(|own| {
            is_in_time = fenced.generation < generation
                && (&own.lineage, own.generation) == (&call.lineage, generation)
                && own.hold == call.branch.is_restore.then_some(Hold::Awaits(call.branch.id));
            if is_in_time {
                (own.provisional, own.base) = (call.provisional, fenced.log.last());
                own.take_branch(call.branch);
            }
        });
        ensure!(is_in_time, Conflict, "another recovery has overtaken this one");
        self.link.save_standing().await?;
        fenced.rebuild(call).await?;
        drop(fenced);
        self.rebuilt.notify_one();
        // It is the only voter, and has forgotten nothing, so it need not catch up.
        self.taken_by(|voter| voter.generation == generation).await.gate.open(None);
        Ok(())
    }

    /// Answers a voter's message, and first starts a Raft here if none is running. A node with no
    /// log must catch up like any restarted voter, since its disk may have been rolled back to
    /// before it had one.
    pub async fn handle(
        &self,
        from: Peer,
        tenures: [Tenure; 2],
        message: Message,
    ) -> Result<Bytes, Refusal> {
        if message.generation().is_some_and(|theirs| theirs < self.link.generation()) {
            return Err(Refusal::retry("the catalog has been recovered since"));
        }
        if let Message::Append(append) = &message {
            self.link.follow(Leader { term: append.vote.leader_id.term, peer: from.clone() });
        }
        let voter = timeout(timeouts::VOTER_MESSAGE, self.take()).await;
        let voter = voter.map_err(|_| Refusal::retry("this node's log is not open"))?;
        self.link.check_tenures(from.id, tenures).map_err(Refusal::retry)?;
        voter.handle(from, message).await
    }

    /// Gives up the seat, because the leader says that this node was neither a voter nor a learner
    /// at a committed position. It does nothing if this node's log goes further.
    pub fn vacate(&self, position: Option<Position>) {
        // A fenced voter's files are set aside instead, and a recovery may still need an old log.
        let own = self.link.standing();
        let is_current = |voter: &Arc<Voter>| {
            voter.generation == own.generation && (own.provisional == 0 || !voter.is_behind())
        };
        if self.voter().filter(is_current).is_some_and(|voter| voter.log.last() <= position) {
            self.link.seated.send_replace(false);
        }
    }

    pub async fn run(self: Arc<Self>) {
        let mut wanted = self.link.seated.subscribe();
        loop {
            wanted.wait_for(|wanted| *wanted).await.ok();
            if let Err(trouble) = self.serve(&mut wanted).await {
                self.link.report(trouble);
                sleep(timeouts::REOPEN_PAUSE).await;
            }
        }
    }

    /// Runs a voter until it fails or is no longer wanted.
    async fn serve(&self, wanted: &mut watch::Receiver<bool>) -> Result<()> {
        let seal = self.link.standing().seal();
        // A log must never be of a later history than the identity beside it.
        self.link.save_standing().await?;
        let opened = Voter::open(&self.link).await;
        let is_damaged = opened.as_ref().is_err_and(|cause| cause.kind == ErrorKind::Corrupt);
        self.is_damaged.store(is_damaged, Relaxed);
        let (voter, files) = match opened {
            Err(damage) if is_damaged => return self.start_afresh(damage).await,
            opened => opened?,
        };
        let voter = Arc::new(voter);
        self.voter.send_replace(Some(voter.clone()));
        let work = async {
            self.link.released().await;
            if voter.generation < voter.opened_in {
                return self.wait_for_successor(&voter).await;
            }
            voter.catch_up().await;
            voter.stand().await;
            select! {
                biased;
                never = voter.spare_new_leaders() => match never {},
                never = voter.audit_periodically() => match never {},
            }
        };
        // Another folder has voted in this one's name meanwhile, so it must catch up afresh.
        let superseded = async {
            self.link.released().await;
            self.link.wait_for_standing(|own| own.hold == Some(Hold::Copied)).await
        };
        let ending = select! {
            biased;
            () = self.link.generation_after(voter.opened_in) => Ok(Ending::Reopen),
            _ = self.link.wait_for_standing(|own| own.seal() != seal) => Ok(Ending::Reopen),
            _ = superseded => Ok(Ending::Reopen),
            () = self.rebuilt.notified() => Ok(Ending::Reopen),
            () = self.link.outvoted.notified() => Ok(Ending::SetAside),
            _ = wanted.wait_for(|wanted| !wanted) => Ok(Ending::Erase),
            trouble = voter.maintain() => Err(trouble),
            ending = work => ending,
        };
        self.voter.send_replace(None);
        voter.raft.shutdown().await.ok();
        drop(voter);
        files.released().await;
        match ending? {
            Ending::Reopen => Ok(()),
            Ending::Erase => self.erase().await,
            Ending::SetAside => self.set_aside().await,
        }
    }

    /// Keeps a fenced voter's log until the new generation has a leader. That leader's disk may be
    /// the only one that has it, so a log which it covers is kept for it to bring up to date, until it
    /// has all its voters.
    async fn wait_for_successor(&self, voter: &Voter) -> Result<Ending> {
        self.link.report(error!(
            Unavailable,
            "the catalog is being recovered; if `halocline recover` has failed, run it again"
        ));
        self.link.leaders().wait_for(Option::is_some).await.ok();
        if !voter.is_covered_by(self.link.standing().base) {
            return Ok(Ending::SetAside);
        }
        self.link.clear_trouble();
        select! {
            biased;
            _ = voter.enlisted.wait() => {}
            _ = self.link.wait_for_standing(|own| own.provisional == 0) => return Ok(Ending::SetAside),
        }
        self.link.save_standing().await?;
        voter.follow_successor().await.map(|()| Ending::Reopen)
    }

    async fn set_aside(&self) -> Result<()> {
        self.clear_files(files::set_aside).await?;
        self.link.seated.send_replace(false);
        Ok(())
    }

    /// Deletes damaged files, once a leader has committed an entry without this node. Losing them
    /// is then no worse than a disk that was rolled back, which every restart copes with.
    async fn start_afresh(&self, damage: Error) -> Result<()> {
        let barrier = self.link.barrier(2 * timeouts::VOTER_MESSAGE).await;
        barrier.map_err(|_| damage)?;
        tracing::warn!("this node's copy of the catalog is damaged, and will be fetched again");
        self.erase().await
    }

    async fn erase(&self) -> Result<()> {
        self.clear_files(files::remove).await
    }

    async fn clear_files(&self, clear: fn(&dyn Disk, &str) -> io::Result<()>) -> Result<()> {
        self.link.clear_trouble();
        // Once the log is gone, only this node's memory can show a rolled-back voter that later
        // entries were committed.
        self.link.save_memory().await?;
        let disk = self.link.platform.disk.clone();
        // The log goes first, because a snapshot can be opened without a log, but a compacted log
        // cannot be opened without its snapshot.
        let clear = move || {
            [log_file::NAME, machine::NAME].into_iter().try_for_each(|name| clear(&*disk, name))
        };
        Ok(self.link.platform.workers.io(clear).await?)
    }
}
