//! The part of the catalog that runs on every node. It joins the cluster, sends heartbeats, and
//! passes each incoming message to the component that answers it.

mod call_back;
mod census;
mod disk_check;
mod fitness;
mod founding;
mod held;
mod recovery;
mod seal;

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use call_back::Callers;
use fitness::Fitness;
use halocline_core::{Digest, Error, ErrorKind, JobId, Result};
use halocline_platform::{DiskState, Platform, Space};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, SetOnce, mpsc, oneshot, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Config, Directives, FailedDisk, NodeInfo,
    codec::{decode, encode},
    consensus::Seat,
    leader::Leadership,
    link::Link,
    relay::Relay,
    state::change,
    tenure::superseded,
    timeouts,
    view::View,
    wire::{Envelope, Heartbeat, HeartbeatReply, Refusal, Reply, Request},
};

const RELEASE: &str = env!("CARGO_PKG_VERSION");
const MOST_UNANSWERED_HEARTBEATS: u64 = 3;

/// What the engine's replicator last reported about its repairs and its scrub. Heartbeats pass it
/// on.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReplicatorReport {
    /// When it last failed at a repair that another node could do.
    pub failed_to_fill: Option<Instant>,
    /// The age of the oldest check, and when it was that old.
    pub oldest_check: Option<(Duration, Instant)>,
}

/// The times of the first and the last reply in an unbroken run of replies to heartbeats.
#[derive(Clone, Copy)]
struct Contact {
    first: Instant,
    last: Instant,
}

pub(crate) struct LocalNode {
    pub link: Arc<Link>,
    pub seat: Arc<Seat>,
    pub view: View,
    relay: Relay,
    pub directives: watch::Sender<Option<Directives>>,
    /// Set if the cluster refuses this node for good.
    pub refusal: SetOnce<Error>,
    /// The latest unbroken run of replies to heartbeats.
    contact: Mutex<Option<Contact>>,
    /// Set once the node is about to stop.
    pub shutdown: SetOnce<()>,
    pub leadership: Leadership,
    /// That of all its disks, and that of the best one for the catalog's files.
    space: Mutex<(Space, Space)>,
    failed_disks: Mutex<Vec<FailedDisk>>,
    /// The jobs that the engine works on here.
    pub jobs: Mutex<Vec<JobId>>,
    volume: u64,
    pub replicator: Mutex<ReplicatorReport>,
    /// Where roll calls go, once the engine has started.
    pub roll_calls: Mutex<Option<mpsc::UnboundedSender<oneshot::Sender<bool>>>>,
    pub fitness: watch::Sender<Fitness>,
    callers: Mutex<Callers>,
    /// Notified when the voters change, so that their addresses are saved at once. After a power
    /// cut they may be the only way to find the leader.
    new_voters: Notify,
}

impl LocalNode {
    /// The node runs until its tasks are dropped.
    pub async fn start(platform: Platform, config: Config) -> Result<(Arc<Self>, JoinSet<()>)> {
        config.check()?;
        let host = config.advertise.rsplit_once(':').map(|(host, _)| host);
        let volume = Digest::of_value(&(host, platform.disk.device()?)).number() as u64;
        let space = platform.disk.space().unwrap_or_default();
        let link = Arc::new(Link::open(platform, config).await?);
        let seat = Arc::new(Seat::open(link.clone()).await?);
        let node = Arc::new(Self {
            link: link.clone(),
            seat: seat.clone(),
            view: View::new(link.clone()),
            relay: Relay::new(link.clone()),
            directives: watch::Sender::default(),
            refusal: SetOnce::new(),
            contact: Mutex::default(),
            shutdown: SetOnce::new(),
            leadership: Leadership::default(),
            space: Mutex::new((space, space)),
            failed_disks: Mutex::default(),
            jobs: Mutex::default(),
            volume,
            replicator: Mutex::default(),
            roll_calls: Mutex::default(),
            fitness: watch::Sender::new(Fitness::new()),
            callers: Mutex::default(),
            new_voters: Notify::new(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(link.clone().keep_relay());
        tasks.spawn(link.search_for_leader());
        tasks.spawn(seat.run());
        tasks.spawn(node.clone().save_periodically());
        tasks.spawn(node.clone().check_disk_periodically());
        tasks.spawn(node.clone().check_calls_periodically());
        tasks.spawn(node.clone().stay_registered());
        tasks.spawn(node.clone().keep_voters_connected());
        let relay = node.clone();
        tasks.spawn(async move { relay.relay.run().await });
        let leader = node.clone();
        tasks.spawn(async move {
            leader.leadership.run(&leader.link, &leader.seat, &leader.view.members).await
        });
        Ok((node, tasks))
    }

    pub async fn handle(&self, request: &[u8]) -> Bytes {
        let reply = async { self.answer(decode(request)?).await };
        reply.await.unwrap_or_else(|refusal| {
            encode(&Reply { seen: None, leaps: Vec::new(), body: Err(refusal) })
        })
    }

    async fn answer(
        &self,
        Envelope { from, to, seen, leaps, tenures, request }: Envelope<Request>,
    ) -> Result<Bytes, Refusal> {
        let link = &self.link;
        self.callers.lock().note_call(&from);
        let is_for_me = link.accepts(&from, to, &request);
        let body = match request {
            Request::Hello(greeting) => {
                link.hear(&greeting);
                if greeting.leader.is_some_and(|leader| leader.peer == from) {
                    link.heartbeat_wanted.notify_one();
                }
                Ok(encode(&link.greeting()))
            }
            Request::Proxy(envelope) => return link.pass_to_leader(envelope).await,
            _ if !is_for_me => {
                Err(Refusal::retry(format!("another node is now at {}", link.me.addr)))
            }
            Request::RollCall => Ok(encode(&self.answer_roll_call().await)),
            Request::CallBack => Ok(encode(&self.call_back(&from).await)),
            Request::Relay(request) => Ok(encode(&self.relay.ask(from, request).await)),
            Request::ProbeRelay => Ok(encode(&self.relay.reaches_leader().await)),
            Request::Greet { addr, greeting } => Ok(encode(&link.say_hello(addr, greeting).await)),
            Request::Voter(message) => {
                link.check_same_log(seen, &leaps).map_err(Refusal::retry)?;
                self.seat.handle(from, tenures, message).await
            }
            Request::Leader(leader_request) => self.leadership.handle(from, leader_request).await,
            Request::Recovery(call) => self.answer_recovery(call).await.map_err(Refusal::Final),
        };
        let (seen, leaps) = {
            let memory = link.memory.lock();
            if is_for_me { (memory.seen, memory.leaps_after(seen)) } else { (None, Vec::new()) }
        };
        Ok(encode(&Reply { seen, leaps, body }))
    }

    /// Joins the cluster, and takes part in it whenever it is not sealed.
    async fn stay_registered(self: Arc<Self>) {
        let run = async {
            self.join().await?;
            loop {
                tokio::select! {
                    biased;
                    _ = self.link.sealed() => {}
                    Err(refusal) = self.take_part() => match refusal == superseded() {
                        // It may take the place back as any copy may, if the other has stopped.
                        true => self.link.hold_as_copy().await,
                        false => return Err(refusal),
                    },
                }
                // The node is now as one that has just started, and takes no work.
                self.directives.send_replace(None);
                *self.contact.lock() = None;
                self.wait_while_held().await?;
            }
        };
        let refusal = tokio::select! {
            biased;
            refusal = self.yield_to_rival() => refusal,
            refusal = self.yield_to_founder() => refusal,
            Err::<(), Error>(refusal) = run => refusal,
        };
        let refusal = self.link.remember_twin(refusal).await;
        self.link.report(refusal.clone());
        self.refusal.set(refusal).ok();
    }

    /// Registers and sends heartbeats, and registers again whenever it has been retired.
    async fn take_part(&self) -> Result<Infallible> {
        loop {
            let incarnation = self.register().await?;
            self.adopt_format().await;
            tracing::info!(incarnation, node = %self.link.me.id, "registered");
            self.link.registered.set(incarnation).ok();
            // Until its first check has ended, the node's heartbeats would not count.
            let mut fitness = self.fitness.subscribe();
            let checked = async { drop(fitness.wait_for(|it| it.is_callable.is_some()).await) };
            timeout(timeouts::GREETING, checked).await.ok();
            self.send_heartbeats(incarnation).await;
        }
    }

    /// Begins an attempt to register.
    fn new_registration(&self) -> change::Register {
        let link = &self.link;
        let attempt = link.platform.host.random();
        link.attempt.store(attempt, Relaxed);
        let (rack, retention) = (link.config.rack.clone(), Some(link.config.retention));
        let mounts = link.config.mounts.clone();
        let capacity = self.space.lock().0.total.try_into().ok();
        let info = NodeInfo { rack, release: RELEASE.into(), retention, mounts, capacity };
        let (peer, copies, tenure) = (link.me.clone(), link.config.copies, link.tenure());
        change::Register { peer, attempt, copies, info, tenure, is_copy: false }
    }

    async fn register(&self) -> Result<u64> {
        let registration = self.new_registration();
        loop {
            match self.link.write(registration.clone()).await {
                Err(error) if error.kind == ErrorKind::Unavailable => {}
                answer => return answer,
            }
        }
    }

    /// The node is given no work, and so stores no cells, until this has returned.
    async fn adopt_format(&self) {
        while let Err(trouble) = self.link.adopt_format().await {
            self.link.report(trouble);
            sleep(timeouts::REOPEN_PAUSE).await;
            self.link.clear_trouble();
        }
    }

    async fn send_heartbeats(&self, incarnation: u64) {
        let (mut limit, mut unanswered) = (timeouts::REQUEST, 0);
        loop {
            let heartbeat = self.heartbeat(unanswered >= MOST_UNANSWERED_HEARTBEATS);
            let Ok(reply) = self.link.send_heartbeat(heartbeat.clone(), limit).await else {
                (limit, unanswered) = (timeouts::REQUEST.min(2 * limit), unanswered + 1);
                continue;
            };
            unanswered = 0;
            let first = self.steady_since().unwrap_or_else(Instant::now);
            *self.contact.lock() = Some(Contact { first, last: Instant::now() });
            let HeartbeatReply { established, pause, .. } = reply;
            if reply.has_quick_jobs {
                self.link.platform.network.keep_queues_short(timeouts::QUICK_JOBS_EXPECTED);
                self.link.platform.workers.expect_small_jobs(timeouts::QUICK_JOBS_EXPECTED);
            }
            let directives = reply.directives.clone();
            self.take_reply(reply);
            if directives.as_ref().is_none_or(|directives| directives.incarnation != incarnation) {
                // A retired node would only be retired again while it cannot serve.
                if directives.is_none() && heartbeat.trouble.is_some() {
                    sleep(pause).await;
                    continue;
                }
                // The pause keeps two nodes that claim one address from retiring each other in a
                // tight loop.
                return sleep(timeouts::FASTEST_HEARTBEAT).await;
            }
            if established {
                self.link.has_formed.store(true, Relaxed);
                self.directives.send_if_modified(|known| {
                    std::mem::replace(known, directives.clone()) != directives
                });
            }
            limit = timeouts::heartbeat_reply(self.link.nodes());
            let pause = if established { pause } else { self.link.retry_pause() };
            timeout(pause, self.link.heartbeat_wanted.notified()).await.ok();
        }
    }

    pub fn steady_since(&self) -> Option<Instant> {
        let gap =
            timeouts::CONTACT_LOST + timeouts::heartbeat_interval(self.view.members.list().len());
        let contact = self.contact.lock().filter(|it| it.last.elapsed() < gap);
        contact.map(|contact| contact.first)
    }

    pub fn heartbeat(&self, gets_no_replies: bool) -> Heartbeat {
        let (voter, (space, for_catalog)) = (self.seat.voter(), *self.space.lock());
        let (replicator, fitness) = (*self.replicator.lock(), *self.fitness.borrow());
        let is_recent = |then: Instant| then.elapsed() < timeouts::FAILED_TO_FILL;
        let members = self.view.members.list();
        let is_draining = members.iter().any(|it| it.draining && it.peer.id == self.link.me.id);
        Heartbeat {
            roster_stamp: self.view.members.stamp(),
            seated: voter.as_ref().is_some_and(|voter| voter.is_taking_part())
                && !self.link.uses_proxy(),
            low_on_space: voter.is_some_and(|voter| voter.is_low_on_space()),
            gets_no_replies,
            shutdown: self.shutdown.initialized(),
            free_bytes: space.free,
            total_bytes: space.total,
            catalog_free_bytes: for_catalog.free,
            lacks_inodes: space.lacks_inodes,
            volume: self.volume,
            failed_disks: self.failed_disks.lock().clone(),
            trouble: fitness.trouble(),
            sound_for: fitness.sound_for(),
            cannot_fill: replicator.failed_to_fill.is_some_and(is_recent),
            oldest_check: replicator.oldest_check.map(|(age, then)| age + then.elapsed()),
            date_ms: self.link.platform.host.now_ms(),
            jobs: is_draining.then(|| self.jobs.lock().clone()),
        }
    }

    fn take_reply(&self, reply: HeartbeatReply) {
        let HeartbeatReply { roster, seats, position, has_all_voters, .. } = reply;
        if has_all_voters && self.link.standing().provisional > 0 {
            self.link.note_all_voters(position);
            self.new_voters.notify_one();
        }
        let changed = roster.update.stamp != self.view.members.stamp();
        self.view.members.update(roster);
        if changed {
            let members = self.view.members.list();
            self.link.learn_members(members.iter().map(|it| it.peer.addr.clone()).collect());
        }
        self.link.learn_relays(&self.view.members.list(), &seats);
        self.callers.lock().learn(&self.link, &seats);
        if seats.iter().all(|seat| seat.id != self.link.me.id) {
            self.seat.vacate(position);
        }
        let mut memory = self.link.memory.lock();
        let voters: Vec<_> = seats.into_iter().map(|seat| seat.addr).collect();
        if memory.voters != voters {
            memory.voters = voters;
            self.new_voters.notify_one();
        }
    }

    /// Keeps the voters connected to each other, so that an election waits for no handshake.
    async fn keep_voters_connected(self: Arc<Self>) {
        loop {
            self.seat.taken().await;
            sleep(timeouts::VOTER_KEEPALIVE).await;
            let voters = self.link.memory.lock().voters.clone();
            self.link
                .greet_all(voters.into_iter().filter(|it| *it != self.link.me.addr).collect())
                .await;
        }
    }

    /// Finds what heartbeats are to say of the node's disks.
    pub async fn measure_disks(&self) {
        let (disk, workers) = (self.link.platform.disk.clone(), &self.link.platform.workers);
        let measure = move || (disk.space().unwrap_or_default(), disk.states());
        let (space, states) = workers.io(measure).await;
        let roomiest = states.iter().map(|it| it.space).max_by_key(|it| it.free);
        *self.space.lock() = (space, roomiest.unwrap_or(space));
        let failed = |it: DiskState| Some(FailedDisk { dir: it.dir, fault: it.fault? });
        *self.failed_disks.lock() = states.into_iter().filter_map(failed).collect();
    }

    /// Does the disk work that a heartbeat must not wait for.
    async fn save_periodically(self: Arc<Self>) {
        loop {
            self.measure_disks().await;
            timeout(timeouts::SAVE_MEMORY, self.new_voters.notified()).await.ok();
            // If the disk is full, the old file stays, and the next round tries again.
            self.link.save_memory().await.ok();
        }
    }
}
