//! What reports show of each node's speed, and whom the workers should not wait for. It does no I/O.
//!
//! A node that others wait for holds them all to its own rate, so that none would ever seem late. So
//! a node is *slow* if it moves far fewer bytes than the median node in the time that it spends on
//! its own disk and cores, or if its disk, its [link](super::links) or its report has all but stopped.
//! Workers then ask other replicas, which is cheap and can be undone. No shard moves for that.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::{Counter, NodeId};
use tokio::time::Instant;

use super::{
    links::Links,
    rates::{Gauge, Meter, Rates, median},
};
use crate::{
    crosscheck::vote::QUORUM,
    timeouts,
    wire::{Load, Report},
};

/// Speeds are compared once the median node has finished this many bricks, or moved this many bytes.
/// A small job's say little.
const LEAST_HEADWAY: u64 = 3;
const LEAST_BYTES: u64 = 8 << 20;
/// A wait is too long once it is this many times what sound nodes have had, plus a hiccup.
const LONGER_WAIT: f64 = 3.0;
/// Half of a node's work counts as such a wait, up to this many seconds. A node that is busy
/// counts all of these, since only idle nodes can repeat another's work for nothing.
const MOST_WORK_COUNTED: f64 = 0.5;
/// A speed is taken over this many of the longest waits.
const WAITS_REMEMBERED: f64 = 2.0;
/// A disk's worst call is remembered for about so many seconds.
const WORST_CALL_MEMORY: f64 = 60.0;
/// Two nodes, or one in so many, may be sick at once. What more of them show is the cluster's way.
const ONE_SICK_IN: usize = 6;
/// The part of the median speed below which a node becomes slow, and above which it ceases to be.
const SLOW: f64 = 0.55;
const RECOVERED: f64 = 0.75;
/// The part below which it has all but stopped.
const STALLED: f64 = 0.15;

/// What is known of one node.
#[derive(Default)]
struct Track {
    /// From its last report, and when that came.
    load: Option<(Load, Instant)>,
    meter: Meter,
    /// Its bytes, and its time apart from waiting for others.
    speed: Gauge,
    /// The same for the bytes of its own disk alone, and their count in its last report.
    disk_speed: Gauge,
    disk_bytes: u64,
    /// The seconds of its longest recent call to the disk that has ended.
    worst_call: f64,
    headway: u64,
    finished_after: Option<Duration>,
    /// When its next report should come, and whether it alone can hold that up.
    due: Option<(Instant, bool)>,
    is_overdue: bool,
    /// Whether its last report showed work, with more to come.
    is_busy: bool,
    is_slow: bool,
    /// Whether it is slow for having all but stopped.
    is_stalled: bool,
}

pub struct Speeds {
    tracks: BTreeMap<NodeId, Track>,
    links: Links,
    usual_length: Duration,
    /// In seconds.
    longest_wait: f64,
    started: Instant,
    judged: Instant,
    /// Reports that were due before this may only be waiting for this node, which was held up.
    awake_since: Instant,
    /// When a node that is not slow last did any work.
    stirred: Instant,
}

impl Speeds {
    pub fn new(now: Instant) -> Self {
        let (tracks, links, usual_length) = Default::default();
        Self {
            tracks,
            links,
            usual_length,
            longest_wait: timeouts::HICCUP.as_secs_f64(),
            started: now,
            judged: now,
            awake_since: now,
            stirred: now,
        }
    }

    /// A report that comes with those of a group waits for the last of them.
    pub fn expect_report(&mut self, node: NodeId, due: Instant, is_alone: bool) {
        self.tracks.entry(node).or_default().due = Some((due, is_alone));
    }

    /// Notes that a node is not answering. One that refuses calls keeps nobody waiting.
    pub fn note_silence(&mut self, node: NodeId, now: Instant) {
        let track = self.tracks.entry(node).or_default();
        track.is_overdue |= track.due.is_none_or(|(due, _)| now >= due + timeouts::STAFFING_PERIOD);
    }

    pub fn note(&mut self, node: NodeId, report: &Report, longest_gap: f64, now: Instant) {
        self.links.note(node, &report.flows, now);
        let (track, load) = (self.tracks.entry(node).or_default(), report.load);
        let (before, heard) =
            track.load.replace((load, now)).unwrap_or((Load::default(), self.started));
        track.meter.note(report, now - self.started, longest_gap);
        let (bytes, own_time) = (
            load.bytes.saturating_sub(before.bytes),
            load.own_time.saturating_sub(before.own_time),
        );
        track.speed.add(bytes as f64, own_time.as_secs_f64(), WAITS_REMEMBERED * self.longest_wait);
        let disk_bytes =
            report.counts.get(Counter::BytesRead) + report.counts.get(Counter::BytesWritten);
        let moved = disk_bytes.saturating_sub(std::mem::replace(&mut track.disk_bytes, disk_bytes));
        track.disk_speed.add(
            moved as f64,
            own_time.as_secs_f64(),
            WAITS_REMEMBERED * self.longest_wait,
        );
        let has_ended = load.longest_disk_call < before.longest_disk_call;
        let ended = if has_ended { before.longest_disk_call.as_secs_f64() } else { 0.0 };
        let fading = (-(now - heard).as_secs_f64() / WORST_CALL_MEMORY).exp();
        track.worst_call = ended.max(track.worst_call * fading);
        let has_worked = (report.headway, load.bytes) != (track.headway, before.bytes)
            || own_time > (now - heard) / 2 && load.longest_disk_call < timeouts::STANDSTILL;
        track.is_busy = has_worked && report.finished_after.is_none();
        if has_worked && !track.is_slow {
            self.stirred = now;
        }
        (track.headway, track.finished_after) = (report.headway, report.finished_after);
        (track.due, track.is_overdue) = (None, false);
    }

    /// See [`Meter::credit`].
    pub fn credit(&mut self, node: NodeId, work: f64, borrowed: f64) {
        self.tracks.entry(node).or_default().meter.credit(work, borrowed);
    }

    /// Decides afresh which nodes are slow.
    pub fn judge(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.judged, now) > timeouts::STAFFING_PERIOD * 3 / 2 {
            self.awake_since = now;
        }
        if self.tracks.len() < QUORUM || now - self.started < timeouts::STAFFING_PERIOD {
            return;
        }
        let Some(longest_wait) = self.longest_wait() else { return };
        let usual = self.usual_speed();
        self.links.judge(now);
        for (&node, track) in &mut self.tracks {
            track.is_overdue |= track.overdue(self.awake_since, now).as_secs_f64() > longest_wait;
            let lags_under = |part: f64| {
                let is_under = |usual: f64| track.speed.rate().is_some_and(|it| it < part * usual);
                usual.is_some_and(|usual| track.lags(usual, longest_wait) && is_under(usual[0]))
            };
            let is_stalled = track.is_overdue
                || track.open_call() > longest_wait
                || lags_under(STALLED)
                || self.links.slow_pace(node, now).is_some();
            let is_slow = is_stalled || lags_under(RECOVERED);
            track.is_stalled = is_stalled;
            if std::mem::replace(&mut track.is_slow, is_slow) != is_slow {
                tracing::info!(%node, "a node is {}slow", if is_slow { "" } else { "no longer " });
            }
        }
        (self.longest_wait, self.usual_length) = (longest_wait, self.median_length());
    }

    fn heard(&self) -> impl Iterator<Item = (&Track, Load)> {
        self.tracks.values().filter_map(|track| Some((track, track.load?.0)))
    }

    fn longest_wait(&self) -> Option<f64> {
        let work = |(track, load): (&Track, Load)| match track.is_busy {
            true => MOST_WORK_COUNTED,
            false => MOST_WORK_COUNTED.min(load.own_time.as_secs_f64() / 2.0),
        };
        let call = worst_sound(self.heard().map(|(it, _)| it.worst_call.max(it.open_call())))?;
        Some(
            timeouts::HICCUP.as_secs_f64()
                + LONGER_WAIT * median(self.heard().map(work))?.max(call),
        )
    }

    fn usual_speed(&self) -> Option<[f64; 2]> {
        let large = self
            .heard()
            .filter(|(it, load)| it.headway >= LEAST_HEADWAY || load.bytes >= LEAST_BYTES);
        let is_large = 2 * large.count() > self.tracks.len();
        let usual = |of: fn(&Track) -> Gauge| median(self.heard().filter_map(|it| of(it.0).rate()));
        Some([usual(|it| it.speed)?, usual(|it| it.disk_speed)?]).filter(|_| is_large)
    }

    /// Each node's rates, as they stand at this time.
    pub fn rates(&self, now: Instant) -> impl Iterator<Item = (NodeId, Rates)> {
        self.tracks.iter().map(move |(&node, track)| {
            let overdue = track.overdue(self.awake_since, now).as_secs_f64();
            let still = Some(overdue.max(track.open_call())).filter(|&it| it > self.longest_wait);
            let rates = track.meter.rates(overdue, now - self.started);
            (node, Rates { stopped_for: still.unwrap_or_default(), ..rates })
        })
    }

    /// The nodes whose reports are overdue.
    pub fn overdue(&self) -> impl Iterator<Item = NodeId> {
        self.tracks.iter().filter(|(_, track)| track.is_overdue).map(|(&node, _)| node)
    }

    pub fn is_slow(&self, node: NodeId) -> bool {
        self.tracks.get(&node).is_some_and(|track| track.is_slow)
    }

    pub fn is_stalled(&self, node: NodeId) -> bool {
        self.tracks.get(&node).is_some_and(|track| track.is_stalled)
    }

    pub fn slow(&self) -> BTreeSet<NodeId> {
        self.tracks.iter().filter(|(_, track)| track.is_slow).map(|(&node, _)| node).collect()
    }

    /// See [`Outlook::still_for`](crate::wire::Outlook::still_for).
    pub fn still_for(&self) -> Duration {
        self.judged - self.stirred
    }

    /// How long the median node took over all its shards, or has taken so far.
    pub fn usual_length(&self) -> Duration {
        self.usual_length
    }

    fn median_length(&self) -> Duration {
        let workers = self.heard().filter(|(_, load)| !load.making_time.is_zero());
        let lengths =
            workers.map(|(it, _)| it.finished_after.unwrap_or(self.judged - self.started));
        Duration::from_secs_f64(median(lengths.map(|it| it.as_secs_f64())).unwrap_or_default())
    }
}

impl Track {
    fn open_call(&self) -> f64 {
        self.load.map_or(0.0, |(load, _)| load.longest_disk_call.as_secs_f64())
    }

    /// How long it has kept its report back.
    fn overdue(&self, awake_since: Instant, now: Instant) -> Duration {
        let due = self.due.filter(|&(_, is_alone)| is_alone);
        due.map_or(Duration::ZERO, |(due, _)| now - due.max(awake_since))
    }

    /// A slow node is given little to do, so it must show that it has recovered.
    /// What a node fetches takes none of its own time. So one whose sound disk is merely full of work
    /// would seem slow beside those that fetch much, and the disks' bytes must show it too.
    fn lags(&self, [usual, usual_disk]: [f64; 2], longest_wait: f64) -> bool {
        let Gauge { work, seconds } = self.speed;
        let lost = seconds - work / usual;
        let bar = if self.is_slow { RECOVERED } else { SLOW };
        work < bar * usual * seconds
            && self.disk_speed.work <= RECOVERED * usual_disk * seconds
            && (self.is_slow || lost > longest_wait / 3.0)
    }
}

/// How many of these nodes may be sick at once.
pub fn most_sick(nodes: usize) -> usize {
    (nodes / ONE_SICK_IN).max(QUORUM - 1)
}

/// The highest of some nodes' values, once those of as many as may be sick are left out.
fn worst_sound(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    let sick = most_sick(values.len()).min(values.len().checked_sub(1)? / 2);
    Some(*values.select_nth_unstable_by(sick, |a, b| b.total_cmp(a)).1)
}
