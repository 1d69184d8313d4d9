//! The catalog's part of one node: its pieces, the messages that it answers, and its heartbeat.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use halocline_core::{Digest, Error, ErrorKind, Result};
use halocline_platform::{Platform, Space};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, SetOnce, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Badge, Config, Duties,
    codec::{decode, encode},
    consensus::Seat,
    leader::Office,
    link::Link,
    state::change,
    timeouts,
    view::View,
    wire::{Beat, Envelope, Orders, Recipient, Refusal, Reply, Request},
};

const RELEASE: &str = env!("CARGO_PKG_VERSION");
const DEAF_AFTER_BEATS: u64 = 3;

/// What the engine last said of its repairs and its scrub, for the heartbeat.
#[derive(Clone, Copy, Default)]
pub(crate) struct Upkeep {
    pub lacks_room: bool,
    /// The age of the oldest check, and when it was that old.
    pub oldest_check: Option<(Duration, Instant)>,
}

pub(crate) struct Node {
    pub link: Arc<Link>,
    pub seat: Arc<Seat>,
    pub view: View,
    pub duties: watch::Sender<Option<Duties>>,
    /// Set if the cluster will not have this node.
    pub refusal: SetOnce<Error>,
    /// The first and last answers in the latest unbroken run of heartbeats.
    contact: Mutex<Option<(Instant, Instant)>>,
    /// Set once the node is about to stop.
    pub parting: SetOnce<()>,
    pub office: Office,
    space: Mutex<Space>,
    volume: u64,
    pub upkeep: Mutex<Upkeep>,
    /// Woken to save the voters at once. After a power cut they may be the only way to the leader.
    new_voters: Notify,
}

impl Node {
    /// The node runs until its tasks are dropped.
    pub async fn start(platform: Platform, config: Config) -> Result<(Arc<Self>, JoinSet<()>)> {
        config.check()?;
        let host = config.advertise.rsplit_once(':').map(|(host, _)| host);
        let volume = Digest::of_value(&(host, platform.disk.device()?)).number() as u64;
        let link = Arc::new(Link::open(platform, config).await?);
        let seat = Arc::new(Seat::open(link.clone()).await?);
        let node = Arc::new(Self {
            link: link.clone(),
            seat: seat.clone(),
            view: View::new(link.clone()),
            duties: watch::Sender::default(),
            refusal: SetOnce::new(),
            contact: Mutex::default(),
            parting: SetOnce::new(),
            office: Office::default(),
            space: Mutex::default(),
            volume,
            upkeep: Mutex::default(),
            new_voters: Notify::new(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(link.scout());
        tasks.spawn(seat.run());
        tasks.spawn(node.clone().remember());
        tasks.spawn(node.clone().belong());
        tasks.spawn(node.clone().keep_in_touch());
        let leader = node.clone();
        tasks.spawn(async move {
            leader.office.run(&leader.link, &leader.seat, &leader.view.members).await
        });
        Ok((node, tasks))
    }

    pub async fn handle(&self, request: &[u8]) -> Bytes {
        let reply = async { self.answer(decode(request)?).await };
        reply.await.unwrap_or_else(|refusal| encode(&Reply { seen: None, body: Err(refusal) }))
    }

    async fn answer(
        &self,
        Envelope { from, to, request }: Envelope<Request>,
    ) -> Result<Bytes, Refusal> {
        let link = &self.link;
        let me = link.cluster.get().map(|it| Recipient { cluster: it.id, node: link.me.id });
        let is_for_me = to.is_some() && to == me;
        let body = match request {
            Request::Hello(greeting) => {
                link.hear(&greeting);
                if greeting.leader.is_some_and(|leader| leader.peer == from) {
                    link.summoned.notify_one();
                }
                Ok(encode(&link.greeting()))
            }
            Request::Relay(envelope) => return link.relay(envelope).await,
            _ if !is_for_me => {
                Err(Refusal::retry(format!("another node is now at {}", link.me.addr)))
            }
            Request::Voter(message) => self.seat.handle(from, message).await,
            Request::Leader(errand) => self.office.handle(from, errand).await,
            Request::Recovery(order) => self.carry_out(order).await.map_err(Refusal::Final),
        };
        Ok(encode(&Reply { seen: link.memory.lock().seen.filter(|_| is_for_me), body }))
    }

    /// Joins, registers and sends heartbeats, and registers again whenever it has been retired.
    async fn belong(self: Arc<Self>) {
        let run = async {
            self.join().await?;
            loop {
                let incarnation = self.register().await?;
                tracing::info!(incarnation, node = %self.link.me.id, "registered");
                self.link.registered.set(()).ok();
                self.beat_while(incarnation).await;
            }
        };
        let Err::<(), Error>(refusal) = run.await else { return };
        self.link.report(refusal.clone());
        self.refusal.set(refusal).ok();
    }

    async fn register(&self) -> Result<u64> {
        let link = &self.link;
        let attempt = link.platform.host.random();
        loop {
            let (peer, copies) = (link.me.clone(), link.config.copies);
            let badge = Badge { rack: link.config.rack.clone(), release: RELEASE.into() };
            match link.write(change::Register { peer, attempt, copies, badge }).await {
                Err(error) if error.kind == ErrorKind::Unavailable => {}
                answer => return answer,
            }
        }
    }

    async fn beat_while(&self, incarnation: u64) {
        let (mut patience, mut unanswered) = (timeouts::REQUEST, 0);
        loop {
            let beat = self.beat(unanswered >= DEAF_AFTER_BEATS);
            let asked = Instant::now();
            let Ok(orders) = self.link.beat(beat, patience).await else {
                (patience, unanswered) = (timeouts::REQUEST.min(2 * patience), unanswered + 1);
                continue;
            };
            unanswered = 0;
            self.view.tokens.hear(asked, orders.token_stamp, None);
            let since = self.steady_since().unwrap_or_else(Instant::now);
            *self.contact.lock() = Some((since, Instant::now()));
            let Orders { established, pause, .. } = orders;
            let duties = orders.duties.clone();
            self.obey(orders);
            if duties.as_ref().is_none_or(|duties| duties.incarnation != incarnation) {
                // Two nodes that claim one address would otherwise retire each other without rest.
                return sleep(timeouts::FASTEST_HEARTBEAT).await;
            }
            if established {
                self.duties
                    .send_if_modified(|known| std::mem::replace(known, duties.clone()) != duties);
            }
            patience = timeouts::heartbeat_reply(self.link.nodes());
            let pause = if established { pause } else { self.link.retry_pause() };
            timeout(pause, self.link.summoned.notified()).await.ok();
        }
    }

    pub fn steady_since(&self) -> Option<Instant> {
        let gap =
            timeouts::CONTACT_LOST + timeouts::heartbeat_interval(self.view.members.list().len());
        let contact = self.contact.lock().filter(|(_, last)| last.elapsed() < gap);
        contact.map(|(since, _)| since)
    }

    pub fn beat(&self, deaf: bool) -> Beat {
        let (voter, space) = (self.seat.voter(), *self.space.lock());
        let upkeep = *self.upkeep.lock();
        Beat {
            roster_stamp: self.view.members.stamp(),
            seated: voter.as_ref().is_some_and(|voter| voter.is_taking_part())
                && !self.link.is_relayed(),
            cramped: voter.is_some_and(|voter| voter.is_cramped()),
            deaf,
            parting: self.parting.initialized(),
            free_bytes: space.free,
            total_bytes: space.total,
            volume: self.volume,
            lacks_room: upkeep.lacks_room,
            oldest_check: upkeep.oldest_check.map(|(age, then)| age + then.elapsed()),
            date_ms: self.link.platform.host.now_ms(),
        }
    }

    fn obey(&self, Orders { roster, seats, position, .. }: Orders) {
        let changed = roster.update.stamp != self.view.members.stamp();
        self.view.members.update(roster);
        if changed {
            let members = self.view.members.list();
            self.link.learn_members(members.iter().map(|it| it.peer.addr.clone()).collect());
        }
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
    async fn keep_in_touch(self: Arc<Self>) {
        loop {
            self.seat.taken().await;
            sleep(timeouts::VOTER_KEEPALIVE).await;
            let voters = self.link.memory.lock().voters.clone();
            self.link
                .greet_all(voters.into_iter().filter(|it| *it != self.link.me.addr).collect())
                .await;
        }
    }

    /// Does the disk work that a heartbeat must not wait for.
    async fn remember(self: Arc<Self>) {
        let platform = &self.link.platform;
        loop {
            let disk = platform.disk.clone();
            let space = platform.workers.io(move || disk.space()).await;
            *self.space.lock() = space.unwrap_or_default();
            timeout(timeouts::SAVE_MEMORY, self.new_voters.notified()).await.ok();
            // On a full disk the old memory stays, and this is tried again.
            self.link.save_memory().await.ok();
        }
    }
}
