//! Comparing a stage's nodes with each other, to find the slow ones. It does no I/O.
//!
//! A node is *slow* if, against the median node:
//!
//! - its disk or its cores hold it up, and do far less in the time that they are busy;
//! - its [link](super::links) is always busy, and carries far less;
//! - one call to its disk has been open for far longer; or
//! - its report is overdue, while the others have little to do.
//!
//! Its rate or its call must also stand apart from those of the [worst sound node](worst_sound), since
//! among erratic nodes one is always far behind the median. Cores must also be too slow to keep a
//! usual disk busy, since the median node's may be mostly idle.
//!
//! Time spent waiting for other nodes is not counted, so a slow node makes no other look slow. Workers
//! stop waiting for a slow node at once, since that is cheap and can be undone. Its shards go to
//! other nodes only once they would be [finished sooner](Speeds::should_replace) there.

use std::{collections::BTreeMap, time::Duration};

use halocline_core::NodeId;
use tokio::time::Instant;

use super::{
    gauge::{Gauge, Resource},
    links::Links,
};
use crate::{
    crosscheck::vote::QUORUM,
    timeouts,
    wire::{Load, Outlook, Report},
};

/// Rates are compared once the median node has finished this many bricks, or moved this many bytes.
/// A small job's say little.
const LEAST_HEADWAY: u64 = 3;
const LEAST_BYTES: u64 = 8 << 20;
/// A wait is too long once it is this many times what the median node has had, plus a hiccup.
const LONGER_WAIT: f64 = 3.0;
/// Half of a node's work counts as such a wait, up to this many seconds. A node that is busy
/// counts all of these, since only idle nodes can repeat another's work for nothing.
const MOST_WORK_COUNTED: f64 = 0.5;
/// A rate is taken over these seconds, or this part of the stage so far, or a few calls to a disk,
/// whichever is longest.
const LEAST_MEMORY: f64 = 1.5;
const PART_REMEMBERED: f64 = 0.1;
/// A disk's worst call is remembered for about so many seconds.
const WORST_CALL_MEMORY: f64 = 60.0;
/// Two nodes, or one in so many, may be sick at once. What more of them show is the cluster's way.
const ONE_SICK_IN: usize = 6;
/// A slow node has less than this part of the rate of the slowest that must be sound.
const APART: f64 = 0.65;
/// It must then reach this multiple of the rate that it missed, so that noise changes no verdict.
const RECOVERED: f64 = 1.25;
/// About how much longer a stage gets if one node's shards are made again on the others.
const COST_OF_REPLACING: f64 = 0.2;
/// The same if that dissolves a stripe.
const COST_IN_STRIPES: f64 = 0.5;
/// A node keeps its shards until it has lost this part of the stage's time, in case it recovers.
const LEAST_LOSS: f64 = 0.05;
/// The part of a stage after which substitutes would be too late to work alongside the others.
const LAST_CALL: f64 = 0.7;
/// A low rate may be bad luck, until it has cost this many more seconds.
const PROOF: f64 = 1.0;
/// A verdict moves every call that is queued at the node. So a pace above this must last
/// [`timeouts::AVOIDANCE`] first, and any other must outlast a batch of reports, unless no node has
/// more than a few bricks.
const CLEARLY_SLOW: f64 = 0.35;
const BATCH: Duration = Duration::from_millis(20);
const FEW_BRICKS: f64 = 8.0;

/// What is known of one node.
#[derive(Default)]
struct Track {
    /// From its last report, and when that came.
    load: Option<(Load, Instant)>,
    gauges: [Gauge; Resource::ALL.len()],
    /// The seconds of its longest recent call to the disk.
    long_call: f64,
    /// The seconds of the longest such call that has ended, which fade far more slowly.
    worst_call: f64,
    headway: u64,
    bricks_done: u64,
    finished_after: Option<Duration>,
    /// When its next report should come.
    due: Option<Instant>,
    is_late: bool,
    /// Whether its last report showed work, with more to come.
    is_busy: bool,
    /// See [`Links::slow_pace`].
    link_pace: Option<f64>,
    /// Since when it has seemed slow.
    doubted: Option<Instant>,
    lag: Option<Lag>,
}

#[derive(Clone, Copy)]
struct Lag {
    /// The node's speed, as a part of the median node's.
    pace: f64,
    /// The seconds that it has fallen behind since it became slow.
    lost: f64,
}

/// What the median node shows. Times are in seconds.
struct Usual {
    rates: [Option<f64>; Resource::ALL.len()],
    /// The rates of the slowest node that [must be sound](worst_sound).
    low_rates: [Option<f64>; Resource::ALL.len()],
    /// The rate that cores need, to keep up with the disk.
    needed_of_cores: Option<f64>,
    long_call: f64,
    longest_wait: f64,
}

pub struct Speeds {
    tracks: BTreeMap<NodeId, Track>,
    links: Links,
    /// The seconds that the median sound node will take over the stage, and over one brick.
    forecast: Option<(f64, f64)>,
    usual_length: Duration,
    /// The seconds over which rates are taken.
    memory: f64,
    started: Instant,
    judged: Instant,
    /// When a node that is not slow last did any work.
    stirred: Instant,
    /// Whether the nodes keep step with each other, as in a stripe, so that a slow one holds all up.
    are_in_step: bool,
}

impl Speeds {
    pub fn new(are_in_step: bool, now: Instant) -> Self {
        let (tracks, links, forecast, usual_length) = Default::default();
        Self {
            tracks,
            links,
            forecast,
            usual_length,
            memory: LEAST_MEMORY,
            started: now,
            judged: now,
            stirred: now,
            are_in_step,
        }
    }

    pub fn expect_report(&mut self, node: NodeId, due: Instant) {
        self.tracks.entry(node).or_default().due = Some(due);
    }

    /// Notes that a node is not answering. One that refuses calls keeps nobody waiting.
    pub fn note_silence(&mut self, node: NodeId, now: Instant) {
        let track = self.tracks.entry(node).or_default();
        track.is_late |= track.due.is_none_or(|due| now >= due + timeouts::STAFFING_PERIOD);
    }

    pub fn note(&mut self, node: NodeId, report: &Report, now: Instant) {
        self.links.note(node, &report.flows, now);
        let (track, load) = (self.tracks.entry(node).or_default(), report.load);
        let (before, heard) =
            track.load.replace((load, now)).unwrap_or((Load::default(), self.started));
        for (gauge, resource) in track.gauges.iter_mut().zip(Resource::ALL) {
            gauge.add(
                [before, load].map(|it| resource.usage(&it)),
                now - heard,
                resource.caution() * self.memory,
            );
        }
        let busy = load.disk.busy.saturating_sub(before.disk.busy).as_secs_f64();
        let faded = track.long_call * (-busy / self.memory).exp();
        track.long_call = faded.max(load.longest_disk_call.as_secs_f64());
        let has_ended = load.longest_disk_call < before.longest_disk_call;
        let ended = if has_ended { before.longest_disk_call.as_secs_f64() } else { 0.0 };
        let fading = (-(now - heard).as_secs_f64() / WORST_CALL_MEMORY).exp();
        track.worst_call = ended.max(track.worst_call * fading);
        let is_held_up = load.own_time() > before.own_time() + (now - heard) / 2;
        let has_worked = (report.headway, load.cores.bytes) != (track.headway, before.cores.bytes)
            || is_held_up && load.longest_disk_call < timeouts::STANDSTILL;
        track.is_busy = has_worked && report.finished_after.is_none();
        if has_worked && track.lag.is_none() {
            self.stirred = now;
        }
        (track.headway, track.bricks_done) = (report.headway, report.bricks_done);
        (track.finished_after, track.due, track.is_late) = (report.finished_after, None, false);
    }

    /// Decides afresh which nodes are slow.
    pub fn judge(&mut self, now: Instant) {
        let passed = (now - std::mem::replace(&mut self.judged, now)).as_secs_f64();
        let Some(usual) = self.usual() else { return };
        let remembered = PART_REMEMBERED * (now - self.started).as_secs_f64();
        self.memory = LEAST_MEMORY.max(remembered).max(usual.longest_wait);
        // If this node has itself been held up, reports may be waiting for it.
        if passed < 1.5 * timeouts::STAFFING_PERIOD.as_secs_f64() {
            self.mark_late(&usual);
        }
        self.links.judge(now);
        for (&node, track) in &mut self.tracks {
            track.link_pace = self.links.slow_pace(node, now);
        }
        let paces = Vec::from_iter(self.tracks.values().map(|track| track.slow_pace(&usual)));
        // If many seem slow, then the work is uneven, or all of them are overloaded.
        let are_few = 3 * paces.iter().flatten().count() <= paces.len() + 1;
        let is_small = self.tracks.values().all(|track| track.bricks() <= FEW_BRICKS);
        for ((node, track), pace) in self.tracks.iter_mut().zip(paces) {
            let was_slow = track.lag.is_some();
            track.doubted = pace.map(|_| track.doubted.unwrap_or(now));
            let doubted_for = now - track.doubted.unwrap_or(now);
            let has_lasted = |pace: f64| match pace > CLEARLY_SLOW {
                true => doubted_for >= timeouts::AVOIDANCE,
                false => doubted_for >= BATCH || is_small,
            };
            track.lag = pace.filter(|&pace| was_slow || are_few && has_lasted(pace)).map(|pace| {
                let lost = match track.lag {
                    Some(lag) => lag.lost + passed * (1.0 - pace),
                    None if pace == 0.0 => usual.longest_wait,
                    None => 0.0,
                };
                Lag { pace, lost }
            });
            match track.lag {
                Some(Lag { pace, .. }) if !was_slow => {
                    tracing::info!(%node, pace, link = track.link_pace.is_some(), "a node is slow")
                }
                None if was_slow => tracing::info!(%node, "a node is no longer slow"),
                _ => {}
            }
        }
        (self.forecast, self.usual_length) = (self.make_forecast(), self.median_length());
    }

    fn usual(&self) -> Option<Usual> {
        if self.tracks.len() < QUORUM || self.judged - self.started < timeouts::STAFFING_PERIOD {
            return None;
        }
        let heard = || self.tracks.values().filter_map(|track| Some((track, track.load?.0)));
        let wait = |(track, load): (&Track, Load)| {
            let work =
                if track.is_busy { MOST_WORK_COUNTED } else { load.own_time().as_secs_f64() / 2.0 };
            work.min(MOST_WORK_COUNTED).max(track.long_call)
        };
        let worst_call = worst_sound(heard().map(|(it, _)| it.worst_call.max(it.long_call)))?;
        let wait = median(heard().map(wait))?.max(worst_call);
        let longest_wait = timeouts::HICCUP.as_secs_f64() + LONGER_WAIT * wait;
        let large = heard()
            .filter(|(it, load)| it.headway >= LEAST_HEADWAY || load.cores.bytes >= LEAST_BYTES);
        let is_large = 2 * large.count() > self.tracks.len();
        let rates = std::array::from_fn(|at| {
            median(heard().filter_map(|(track, _)| track.gauges[at].rate())).filter(|_| is_large)
        });
        let low_rates = std::array::from_fn(|at| {
            let rates = heard().filter_map(|(track, _)| track.gauges[at].rate());
            worst_sound(rates.map(f64::recip)).map(f64::recip)
        });
        let long_call = median(heard().map(|(track, _)| track.long_call))?;
        let needed_of_cores = median(heard().filter_map(|(track, Load { disk, cores, .. })| {
            let rate = track.gauges[Resource::Cores as usize].rate()?;
            Some(rate * cores.busy.div_duration_f64(disk.busy).min(1.0))
        }));
        Some(Usual { rates, low_rates, needed_of_cores, long_call, longest_wait })
    }

    /// If more than two are overdue, the delay is a forwarder's, or this node's own.
    fn mark_late(&mut self, usual: &Usual) {
        let overdue_by = |track: &Track| Some((self.judged - track.due?).as_secs_f64());
        let overdue = self.tracks.values().filter_map(overdue_by);
        if overdue.filter(|&by| by > usual.longest_wait / 2.0).count() < QUORUM {
            for track in self.tracks.values_mut() {
                track.is_late |= overdue_by(track) > Some(usual.longest_wait);
            }
        }
    }

    fn make_forecast(&self) -> Option<(f64, f64)> {
        self.tracks.values().find_map(|track| track.lag)?;
        let elapsed = self.judged - self.started;
        let sound = self.tracks.values().filter(|it| it.lag.is_none() && it.bricks() > 0.0);
        let length = |track: &Track| match track.finished_after {
            Some(length) => length.as_secs_f64(),
            None => elapsed.as_secs_f64() * track.bricks() / track.bricks_done as f64,
        };
        median(sound.clone().map(length)).zip(median(sound.map(|it| length(it) / it.bricks())))
    }

    /// The nodes whose reports are overdue.
    pub fn late(&self) -> impl Iterator<Item = NodeId> {
        self.tracks.iter().filter(|(_, track)| track.is_late).map(|(&node, _)| node)
    }

    pub fn is_slow(&self, node: NodeId) -> bool {
        self.tracks.get(&node).is_some_and(Track::is_slow)
    }

    /// Whether a node is slow, and is costing the stage more than it would to make its shards again.
    pub fn should_replace(&self, node: NodeId) -> bool {
        let Some(track @ &Track { lag: Some(Lag { pace, lost }), .. }) = self.tracks.get(&node)
        else {
            return false;
        };
        let Some((length, a_brick)) = self.forecast else { return false };
        let elapsed = (self.judged - self.started).as_secs_f64();
        // Until it has sealed its shards, it has something left.
        let left = (track.bricks() - track.bricks_done as f64).max(0.5);
        let finish = elapsed + left * a_brick / pace;
        let cost = if self.are_in_step { COST_IN_STRIPES } else { COST_OF_REPLACING };
        // Sound nodes' cores and links may be mostly idle, so slow ones must be seen to fall behind.
        let keeps_up = (track.gauges[Resource::Cores as usize].is_bottleneck()
            || track.link_pace == Some(pace))
            && elapsed * track.bricks() / (track.bricks_done + 1) as f64 <= (1.0 + cost) * length;
        let will_be_late =
            lost >= PROOF && finish > (1.0 + COST_OF_REPLACING) * length && !keeps_up;
        // While the others have work of their own, it costs nothing to see whether it recovers.
        let is_time =
            self.are_in_step || lost >= COST_OF_REPLACING * length || elapsed >= LAST_CALL * length;
        is_time && lost >= LEAST_LOSS * length && (pace == 0.0 || will_be_late)
    }

    /// How long the median node took over all its shards, or has taken so far.
    pub fn usual_length(&self) -> Duration {
        self.usual_length
    }

    fn median_length(&self) -> Duration {
        let lengths = self.tracks.values().filter(|track| track.bricks() > 0.0);
        let lengths = lengths.map(|it| it.finished_after.unwrap_or(self.judged - self.started));
        Duration::from_secs_f64(median(lengths.map(|it| it.as_secs_f64())).unwrap_or_default())
    }

    /// What the workers are told.
    pub fn outlook(&self) -> Outlook {
        let slow = self.tracks.iter().filter(|(_, track)| track.is_slow());
        Outlook {
            slow: slow.map(|(&node, _)| node).collect(),
            still_for: self.judged - self.stirred,
            ..Outlook::default()
        }
    }
}

impl Track {
    fn bricks(&self) -> f64 {
        self.load.map_or(0.0, |(load, _)| load.bricks as f64)
    }

    fn is_slow(&self) -> bool {
        self.lag.is_some()
    }

    /// Its speed as a part of the median node's, if it is slow.
    fn slow_pace(&self, usual: &Usual) -> Option<f64> {
        if self.is_late {
            return Some(0.0);
        }
        let pace = |(at, resource): (usize, Resource)| {
            let gauge = &self.gauges[at];
            let evidence = (resource.caution() * LEAST_MEMORY).max(usual.longest_wait) / 2.0;
            let rate = gauge.rate_over(evidence)?;
            let bar = (resource.slow_pace() * usual.rates[at]?).min(APART * usual.low_rates[at]?);
            let needed = match resource {
                Resource::Disk => usual.rates[at]?,
                Resource::Cores => usual.needed_of_cores?,
            };
            let bar = bar.min(Resource::Disk.slow_pace() * needed);
            let (pace, is_under) = (rate / needed, |bars: f64| rate < bars * bar);
            // A disk also moves little if it is asked for little at a time, but its calls are then short.
            let is_underused =
                matches!(resource, Resource::Disk) && self.long_call <= usual.long_call;
            // A slow node is given little to do, so it must show that it has recovered.
            let is_slow = match self.lag {
                Some(_) => is_under(RECOVERED),
                None => is_under(1.0) && gauge.is_bottleneck() && !is_underused,
            };
            is_slow.then_some(pace)
        };
        let paces = Resource::ALL.into_iter().enumerate().filter_map(pace);
        let has_stalled = self.load?.0.longest_disk_call.as_secs_f64() > usual.longest_wait;
        paces.min_by(f64::total_cmp).or(has_stalled.then_some(0.0)).or(self.link_pace)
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

pub(super) fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Usage;

    /// Whether a node is ever replaced whose cores do 30% of the others' work while they are busy,
    /// and which makes bricks at this part of the others' rate. Theirs are busy for a fifth of the time.
    fn is_replaced(are_in_step: bool, progress: f64) -> bool {
        let (start, victim) = (Instant::now(), NodeId(0));
        let (mut speeds, mut is_replaced) = (Speeds::new(are_in_step, start), false);
        for tick in 1..200 {
            let elapsed = tick * timeouts::STAFFING_PERIOD;
            for node in (0..12).map(NodeId) {
                let (busy, rate, progress) =
                    if node == victim { (elapsed, 3e6, progress) } else { (elapsed / 5, 1e7, 1.0) };
                let bytes = (rate * busy.as_secs_f64()) as u64;
                let cores = Usage { bytes, busy, held_up: busy };
                let load = Load { bricks: 50, cores, ..Load::default() };
                let bricks_done = (f64::from(tick) / 4.0 * progress) as u64;
                let report =
                    Report { bricks_done, headway: bricks_done, load, ..Report::default() };
                speeds.note(node, &report, start + elapsed);
            }
            speeds.judge(start + elapsed);
            is_replaced |= speeds.should_replace(victim);
        }
        assert!(speeds.is_slow(victim));
        is_replaced
    }

    /// The pace of a node, if it is slow, whose cores do this part of the others' work while they
    /// are busy. Theirs are busy for a fifth of the time, and their disks for all of it.
    fn pace_beside_busy_disks(speed: f64) -> Option<u16> {
        let (start, victim) = (Instant::now(), NodeId(0));
        let mut speeds = Speeds::new(true, start);
        for elapsed in (1..200).map(|tick| tick * timeouts::STAFFING_PERIOD) {
            for node in (0..12).map(NodeId) {
                let speed = if node == victim { speed } else { 1.0 };
                let busy = elapsed.mul_f64((0.2 / speed).min(1.0));
                let bytes = (1e8 * speed * busy.as_secs_f64()) as u64;
                let cores = Usage { bytes, busy, held_up: busy };
                let busy = Duration::from_secs_f64(bytes as f64 / 2e7);
                let disk = Usage { bytes, busy, held_up: elapsed - cores.busy };
                let load = Load { bricks: 50, cores, disk, ..Load::default() };
                speeds.note(node, &Report { load, ..Report::default() }, start + elapsed);
            }
            speeds.judge(start + elapsed);
        }
        speeds.tracks[&victim].lag.map(|it| (100.0 * it.pace) as u16)
    }

    #[test]
    fn cores_are_slow_only_if_they_cannot_keep_a_disk_busy() {
        assert_eq!([0.3, 0.17, 0.051].map(pace_beside_busy_disks), [None, None, Some(25)]);
    }

    #[test]
    fn slow_cores_are_replaced_only_if_they_fall_further_behind_than_that_would_cost() {
        assert_eq!([0.9, 0.75, 0.3].map(|it| is_replaced(false, it)), [false, true, true]);
        assert_eq!([0.9, 0.75, 0.3].map(|it| is_replaced(true, it)), [false, false, true]);
    }
}
