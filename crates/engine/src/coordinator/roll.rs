//! The workers that a job's driver has called on, and its one verdict on each.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use halocline_catalog::{Member, Receipt};
use halocline_core::{NodeId, Peer};
use tokio::time::Instant;

use crate::{
    crosscheck::{Reach, probe},
    local::LocalNode,
    wire::{ForwardPing, Presence, Report, TaskNumber},
};

/// What a node is good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It answers, and its votes and receipts count.
    Sound,
    /// It answers, but the catalog refuses its receipts. Others can still copy from it. A node that
    /// cannot reach the catalog may not know that its incarnation has ended.
    Stale,
    /// It does not answer, but the coordinator may be the one cut off.
    Silent,
    /// It does not answer, and the catalog's leader has missed it too.
    Missed,
    /// It does not answer, and a [`probe`] has confirmed that.
    Unreachable,
}

impl Verdict {
    pub fn answers(self) -> bool {
        matches!(self, Self::Sound | Self::Stale)
    }

    /// Whether others confirm that it is down.
    pub fn is_lost(self) -> bool {
        matches!(self, Self::Missed | Self::Unreachable)
    }
}

struct Entry {
    peer: Peer,
    verdict: Verdict,
    /// When the verdict last changed, if it has in this attempt.
    changed: Option<Instant>,
    /// The one that its last report cited.
    incarnation: Option<u64>,
    /// That of the process which gave its last report.
    presence: Presence,
    /// Whether it has ever fallen silent or restarted.
    has_stopped: bool,
    /// The last of its incarnations whose receipts the catalog has refused.
    refused: Option<u64>,
}

pub struct Roll {
    entries: BTreeMap<NodeId, Entry>,
    /// It is asked for at every shard, so it is kept and not searched for.
    unusable: BTreeSet<NodeId>,
    last_task: TaskNumber,
}

impl Roll {
    pub fn new(fence: u64) -> Self {
        Self { entries: BTreeMap::new(), unusable: BTreeSet::new(), last_task: (fence, 0) }
    }

    /// Lists a node, if it is new, as sound.
    pub fn add(&mut self, peer: &Peer) {
        let entry = self.entries.entry(peer.id).or_insert_with(|| Entry {
            peer: peer.clone(),
            verdict: Verdict::Sound,
            changed: None,
            incarnation: None,
            presence: Presence::default(),
            has_stopped: false,
            refused: None,
        });
        // It may have come back at another address.
        entry.peer.addr.clone_from(&peer.addr);
    }

    fn all(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().inspect(|_| count_look())
    }

    fn entry(&mut self, node: NodeId) -> &mut Entry {
        self.entries.get_mut(&node).expect("the node is on the roll")
    }

    fn judge(&mut self, node: NodeId, verdict: Verdict, now: Instant) {
        let entry = self.entry(node);
        if entry.verdict != verdict {
            (entry.verdict, entry.changed) = (verdict, Some(now));
        }
        match verdict {
            Verdict::Stale | Verdict::Unreachable => self.unusable.insert(node),
            Verdict::Sound | Verdict::Silent | Verdict::Missed => self.unusable.remove(&node),
        };
    }

    /// Whether the job had another coordinator before this one.
    pub fn has_taken_over(&self) -> bool {
        self.last_task.0 > 1
    }

    pub fn next_task_number(&mut self) -> TaskNumber {
        self.last_task.1 += 1;
        self.last_task
    }

    pub fn peers(&self) -> Vec<Peer> {
        self.all().map(|entry| entry.peer.clone()).collect()
    }

    pub fn peer(&self, node: NodeId) -> &Peer {
        &self.entries[&node].peer
    }

    /// A node that has never been called on is taken to be sound.
    pub fn verdict(&self, node: NodeId) -> Verdict {
        count_look();
        self.entries.get(&node).map_or(Verdict::Sound, |entry| entry.verdict)
    }

    /// When each node that has come to have this verdict got it.
    pub fn times_of(&self, verdict: Verdict) -> impl Iterator<Item = Instant> {
        self.all().filter(move |it| it.verdict == verdict).filter_map(|it| it.changed)
    }

    /// The nodes that can give no receipt, although the catalog's leader may hear them.
    pub fn unusable(&self) -> impl Iterator<Item = NodeId> {
        self.unusable.iter().copied()
    }

    /// Whether a node is lost, and has been since this time.
    pub fn was_lost_by(&self, node: NodeId, time: Instant) -> bool {
        self.entries.get(&node).is_some_and(|it| it.verdict.is_lost() && it.changed <= Some(time))
    }

    pub fn has_stopped(&self, node: NodeId) -> bool {
        self.entries.get(&node).is_some_and(|entry| entry.has_stopped)
    }

    pub fn has_reported(&self, node: NodeId) -> bool {
        self.entries.get(&node).is_some_and(|entry| entry.incarnation.is_some())
    }

    /// How many nodes have reported, and have since fallen silent or restarted. The catalog's leader
    /// may miss one first.
    pub fn stopped_at_work(&self, is_heard: impl Fn(NodeId) -> bool) -> usize {
        let reported = self.all().filter(|it| it.incarnation.is_some());
        reported.filter(|it| it.has_stopped || !is_heard(it.peer.id)).count()
    }

    /// The receipt for any shard that a node's last report showed as sealed.
    pub fn receipt(&self, node: NodeId) -> Receipt {
        Receipt { node, incarnation: self.entries[&node].incarnation.expect("it has reported") }
    }

    pub fn presence(&self, node: NodeId) -> Presence {
        self.entries.get(&node).map(|it| it.presence).unwrap_or_default()
    }

    /// Notes a report. True if it shows that the node has restarted since its last.
    pub fn note_answer(&mut self, node: NodeId, report: &Report, now: Instant) -> bool {
        let (entry, incarnation) = (self.entry(node), report.incarnation);
        entry.presence = report.presence;
        let is_stale = entry.refused >= Some(incarnation);
        let is_new = entry.incarnation.replace(incarnation).is_some_and(|last| last < incarnation);
        entry.has_stopped |= is_new;
        self.judge(node, if is_stale { Verdict::Stale } else { Verdict::Sound }, now);
        is_new
    }

    pub fn note_silence(&mut self, node: NodeId, now: Instant) {
        if self.verdict(node).answers() {
            self.entry(node).has_stopped = true;
            self.judge(node, Verdict::Silent, now);
        }
    }

    /// Takes in the view of the catalog's leader, which may confirm a silence, or cease to.
    pub fn note_members(&mut self, members: &[Member], now: Instant) {
        let silent =
            self.all().filter(|it| matches!(it.verdict, Verdict::Silent | Verdict::Missed));
        for node in Vec::from_iter(silent.map(|it| it.peer.id)) {
            let is_heard = member(members, node).is_some_and(|it| it.alive);
            self.judge(node, if is_heard { Verdict::Silent } else { Verdict::Missed }, now);
        }
    }

    pub fn note_refused(&mut self, receipt: Receipt) {
        self.entry(receipt.node).refused = Some(receipt.incarnation);
    }

    /// Probes the silent nodes. True if any of them proves to be unreachable.
    pub async fn probe_silent(&mut self, local: &LocalNode) -> bool {
        let silent = self.all().filter(|entry| entry.verdict == Verdict::Silent);
        let calls = Vec::from_iter(silent.map(|entry| ForwardPing { node: entry.peer.clone() }));
        let probes = calls.into_iter().map(|call| async move {
            let reach = probe(&local.catalog, &local.peers, &call.node, &call, None).await;
            matches!(reach, Reach::Unreachable).then_some(call.node.id)
        });
        let lost = Vec::from_iter(join_all(probes).await.into_iter().flatten());
        lost.iter().for_each(|&node| self.note_unreachable(node, Instant::now()));
        !lost.is_empty()
    }

    pub fn note_unreachable(&mut self, node: NodeId, now: Instant) {
        self.judge(node, Verdict::Unreachable, now);
    }

    /// Whether this node may be the one that is cut off. If it `leads` the catalog, the leader's word
    /// is only its own.
    pub fn has_unconfirmed_silence(&self, leads: bool) -> bool {
        let mut verdicts = self.all().map(|entry| entry.verdict);
        verdicts.any(|verdict| verdict == Verdict::Silent || leads && verdict == Verdict::Missed)
    }

    /// Drops the verdicts that are not kept, so that none outlasts its evidence.
    pub fn forget_unless(&mut self, is_kept: impl Fn(Verdict) -> bool) {
        for entry in self.entries.values_mut().filter(|entry| !is_kept(entry.verdict)) {
            (entry.verdict, entry.changed) = (Verdict::Sound, None);
            self.unusable.remove(&entry.peer.id);
        }
    }
}

#[cfg(test)]
thread_local! {
    /// How often this thread has looked at a node on a roll.
    pub static LOOKS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

fn count_look() {
    #[cfg(test)]
    LOOKS.set(LOOKS.get() + 1);
}

/// Finds a node in the catalog's list of members, which is sorted.
pub fn member(members: &[Member], node: NodeId) -> Option<&Member> {
    members.binary_search_by_key(&node, |member| member.peer.id).ok().map(|at| &members[at])
}
