//! Waiting for a node that has a place in a stripe, in case it is only restarting.
//!
//! To do without it, whole shards must be made again. If it returns, it goes on from its last finished
//! bricks and rows. So the longer the stage, the longer it is waited for, and in a short one not at all.

use std::{collections::BTreeMap, time::Duration};

use halocline_core::NodeId;
use tokio::time::Instant;

use super::{Shard, Tally, rates::median};
use crate::{timeouts, wire::Report};

/// The wait is this part of the time by which a stage is expected to outlast a short one.
const PART: f64 = 0.2;
const SHORT_STAGE: f64 = 10.0;
/// Beyond the time that a restart takes, it grows only by this part of the stage.
const LONG_PART: f64 = 0.01;
/// A node that keeps stopping might never finish a row.
const MOST_ABSENCES: u32 = 2;

#[derive(Default)]
pub struct Absences {
    /// By node, the seconds that its tasks will take at its rate so far.
    lengths: BTreeMap<NodeId, f64>,
    /// How long a node that stopped now would be waited for. None until most nodes have shown their rate.
    pub patience: Option<Duration>,
    /// Since when each absent node has been so, and its least patience since. A stage that waits for
    /// it seems ever longer.
    absent: BTreeMap<NodeId, (Instant, Option<Duration>)>,
    ended: BTreeMap<NodeId, u32>,
    /// Since when each slow node has been so.
    slow: BTreeMap<NodeId, Instant>,
}

impl Absences {
    pub fn note(&mut self, node: NodeId, Report { progress, load, .. }: &Report) {
        let (cells, done) =
            progress.values().fold((0, 0), |sums, it| (sums.0 + it.cells, sums.1 + it.cells_done));
        if done > 0 {
            let seconds = load.making_time.max(load.borrowing_time).as_secs_f64();
            self.lengths.insert(node, seconds * cells as f64 / done as f64);
        }
    }
}

impl Tally<'_> {
    pub(super) fn note_absences(&mut self) {
        let workers = self.shards_of.keys().map(|&node| (node, !self.may_be_cited(node)));
        let (workers, now) = (Vec::from_iter(workers), self.now);
        let Absences { lengths, patience, absent, ended, slow } = &mut self.absences;
        *slow =
            self.speeds.slow().into_iter().map(|it| (it, *slow.get(&it).unwrap_or(&now))).collect();
        let length =
            median(lengths.values().copied()).filter(|_| 2 * lengths.len() > workers.len());
        *patience = length.map(|length| {
            let most = timeouts::RESTART.as_secs_f64() + LONG_PART * length;
            Duration::from_secs_f64((PART * (length - SHORT_STAGE)).clamp(0.0, most))
        });
        for (node, is_absent) in workers {
            if is_absent {
                let (_, least) = absent.entry(node).or_insert((now, None));
                *least = least.iter().chain(&*patience).min().copied();
            } else if absent.remove(&node).is_some() {
                *ended.entry(node).or_default() += 1;
            }
        }
        if self.open_shards().any(|shard| self.awaits_return(shard)) {
            self.headway.renew_hope(now);
        }
    }

    /// Whether a node has a place in a stripe, and would be waited for if it were absent.
    fn has_patience_for(&self, node: NodeId) -> bool {
        let Absences { patience, absent, ended, .. } = &self.absences;
        let (since, patience) = absent.get(&node).copied().unwrap_or((self.now, *patience));
        // A coordinator that has just taken over waits for the first reports, which show how long the stage is.
        let is_new = self.roll.has_taken_over() && since < self.started + timeouts::REPORT_HOLD;
        let patience = patience.or(is_new.then_some(timeouts::REPORT_HOLD));
        patience.is_some_and(|it| self.now - since < it)
            && ended.get(&node).is_none_or(|&count| count < MOST_ABSENCES)
            && self.shards_of(node).iter().any(|index| self.shards[index].plan.stripe.is_some())
    }

    /// Whether a node cannot give a receipt just now, and is still counted on.
    pub(super) fn is_awaited(&self, node: NodeId) -> bool {
        !self.may_be_cited(node) && self.has_patience_for(node)
    }

    /// The same, but also if its report is only overdue, as it is while a node stops.
    pub(super) fn may_be_restarting(&self, node: NodeId) -> bool {
        (!self.may_be_cited(node) || self.speeds.overdue().any(|it| it == node))
            && self.has_patience_for(node)
    }

    /// A node that is stopping, or has just restarted, seems slow for a while. So it gets the same
    /// time before its stripes are given up. Even a short stage waits out a hiccup, since that is not
    /// worth twice the room.
    pub(super) fn has_long_been_slow(&self, node: NodeId) -> bool {
        let since = *self.absences.slow.get(&node).unwrap_or(&self.now);
        let has_stopped = self.forecast.has_stopped(node);
        let least = if has_stopped { timeouts::HICCUP } else { timeouts::LEAST_LAG };
        self.now - since >= self.absences.patience.unwrap_or_default().max(least)
    }

    /// Whether no other node is to be put on a shard yet.
    pub(super) fn awaits_return(&self, shard: &Shard) -> bool {
        shard.plan.stripe.is_some() && shard.tasks.keys().any(|&node| self.is_awaited(node))
    }
}
