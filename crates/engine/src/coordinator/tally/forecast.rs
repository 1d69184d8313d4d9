//! When each node will finish, and whether some of its work would be finished sooner elsewhere.
//!
//! A node has two backlogs: the cells that it must make, and those of them whose source must cross
//! its link. They are worked off side by side, at the usual rates times the node's *pace*. Nothing
//! here asks why a pace is low, and nothing does I/O. Times are in seconds from now.

use std::collections::BTreeMap;

use halocline_core::NodeId;

use super::rates::{Gauge, median};
use crate::timeouts;

/// A node that is slower than usual is expected to stay so for this many times the stage's age. So
/// a hiccup moves little, and a lasting lag has had all its effect a third of the way through.
const HORIZON: f64 = 2.0;
/// A node is late if it will outlast the median node by this part of the stage.
const TOLERANCE: f64 = 0.09;
/// The same for a node of about the usual pace, whose backlog may only be waiting for other nodes.
/// It is also about what dissolving a stripe costs.
const WIDE_TOLERANCE: f64 = 0.33;
const ABOUT_USUAL: f64 = 0.8;
/// Work moves only if it will end sooner by this part of the stage.
const LEAST_GAIN: f64 = 0.04;
/// The seconds that are added to each of those margins.
const SLACK: f64 = 2.0 * timeouts::HICCUP.as_secs_f64();
/// A link is taken to carry a task's source in this part of the stage. Borrowed cells come in lumps,
/// so a borrower has a say in that only once it has had as long, or has made half a task.
const FIRST_GUESS_OF_LINK: f64 = 0.4;

/// One task, or what is left of it.
#[derive(Clone, Debug, Default)]
pub struct Work {
    pub cells: f64,
    /// The nodes that send its source. There are none if the node that does it has the source.
    pub lenders: Vec<NodeId>,
}

/// What has been measured of one node.
#[derive(Clone, Copy, Default)]
pub struct Rates {
    /// The cells a second that it has lately made. Its waits for other nodes make that uneven.
    pub making: Option<f64>,
    /// The bytes that it has lately moved in a second of its own time, which leaves those waits out.
    pub speed: Option<f64>,
    /// All the cells that it has made from borrowed bytes, and the time that they took.
    pub borrowed: Gauge,
    /// The stage's age when it had first finished a brick.
    pub first_brick: Option<f64>,
    /// The seconds for which its disk or its reports have stood still, if that is far too long.
    pub stopped_for: f64,
}

#[derive(Clone, Copy, Default)]
struct Node {
    rates: Rates,
    to_make: f64,
    to_borrow: f64,
    to_lend: f64,
}

#[derive(Default)]
pub struct Forecast {
    nodes: BTreeMap<NodeId, Node>,
    age: f64,
    /// The median rates. They are None until most nodes have done something.
    usual_making: Option<f64>,
    usual_speed: Option<f64>,
    usual_borrowing: f64,
    /// How long the median node took over its first brick. Any lag that is shorter may be chance.
    latency: f64,
    /// When the median node will finish.
    usual_end: f64,
}

impl Forecast {
    /// The forecast for a stage of this age, whose tasks had `task_cells` on average at the start.
    pub fn new(
        age: f64,
        task_cells: f64,
        rates: impl Iterator<Item = (NodeId, Rates)>,
        tasks: impl Iterator<Item = (NodeId, Work)>,
    ) -> Self {
        let node = |(id, rates)| (id, Node { rates, ..Node::default() });
        let nodes = BTreeMap::from_iter(rates.map(node));
        let workers = || nodes.values().map(|it| it.rates).filter(|it| it.making.is_some());
        let usual_making = median(workers().filter_map(|it| it.making)).filter(|&it| it > 0.0);
        let usual_speed = median(workers().filter_map(|it| it.speed)).filter(|&it| it > 0.0);
        let latency = median(workers().map(|it| it.first_brick.unwrap_or(age))).unwrap_or(age);
        let mut forecast =
            Self { nodes, age, usual_making, usual_speed, latency, ..Self::default() };
        tasks.for_each(|(node, work)| forecast.add(node, &work));
        let workers =
            forecast.nodes.values().filter(|it| it.rates.making.is_some() || it.to_make > 0.0);
        forecast.usual_end =
            median(workers.map(|it| time(it.to_make, forecast.making()))).unwrap_or_default();
        forecast.usual_borrowing = forecast.link_rate(task_cells);
        forecast
    }

    fn link_rate(&self, task_cells: f64) -> f64 {
        let seconds = FIRST_GUESS_OF_LINK * self.length();
        let mut all = Gauge { work: task_cells, seconds };
        let measured = self.nodes.values().map(|it| it.rates.borrowed);
        for link in measured.filter(|it| it.seconds >= seconds || it.work >= task_cells / 2.0) {
            all.add(link.work, link.seconds, f64::INFINITY);
        }
        all.rate().unwrap_or(f64::INFINITY)
    }

    pub fn add(&mut self, node: NodeId, work: &Work) {
        self.change(node, work, work.cells);
    }

    pub fn remove(&mut self, node: NodeId, work: &Work) {
        self.change(node, work, -work.cells);
    }

    fn change(&mut self, node: NodeId, Work { lenders, .. }: &Work, cells: f64) {
        let node = self.nodes.entry(node).or_default();
        node.to_make += cells;
        node.to_borrow += if lenders.is_empty() { 0.0 } else { cells };
        for &lender in lenders {
            self.nodes.entry(lender).or_default().to_lend += cells / lenders.len() as f64;
        }
    }

    /// A node's rate as a part of the usual one. Waits for others lower one measure of that, and
    /// cells that compress well lower the other, so a node is slow only as far as both agree.
    pub fn pace(&self, node: NodeId) -> f64 {
        let Rates { making, speed, .. } = self.node(node).rates;
        let pairs = [making.zip(self.usual_making), speed.zip(self.usual_speed)];
        pairs.into_iter().flatten().map(|(own, usual)| own / usual).reduce(f64::max).unwrap_or(1.0)
    }

    /// Whether a node has stopped, or has less than this pace.
    pub fn is_under(&self, pace: f64, node: NodeId) -> bool {
        self.pace(node) < pace || self.node(node).rates.stopped_for > 0.0
    }

    /// When a node will finish all its work, if a low pace gives way to the usual one at the horizon.
    pub fn end(&self, node: NodeId) -> f64 {
        let Node { rates, to_make, to_borrow, .. } = self.node(node);
        let usual = time(to_make, self.making()).max(time(to_borrow, self.usual_borrowing));
        if usual == 0.0 {
            return 0.0;
        }
        let (pace, horizon) = (self.pace(node), HORIZON * (self.age - self.noise(node)));
        let end = (usual / pace).min(usual + horizon * (1.0 - pace).max(0.0));
        // However little it has left, it may be stuck at that.
        if rates.stopped_for > 0.0 { end.max(usual + HORIZON * rates.stopped_for) } else { end }
    }

    /// When a node would finish if it took on more work. It is not trusted to get any quicker, nor
    /// to stay quicker than usual.
    pub fn end_with(&self, node: NodeId, work: &Work) -> f64 {
        let Node { rates, to_make, to_borrow, .. } = self.node(node);
        let pace = if rates.stopped_for > 0.0 { 0.0 } else { self.pace(node).min(1.0) };
        let making = time(to_make + work.cells, pace * self.making());
        if work.lenders.is_empty() {
            return making;
        }
        let borrowing = time(to_borrow + work.cells, pace * self.usual_borrowing);
        making.max(borrowing).max(self.lending_time(work))
    }

    /// When the lenders would have sent the source of some more work.
    pub fn lending_time(&self, Work { cells, lenders }: &Work) -> f64 {
        let backlog: f64 = lenders.iter().map(|&lender| self.to_lend(lender)).sum();
        time((backlog + cells) / lenders.len().max(1) as f64, self.usual_borrowing)
    }

    /// The cells whose source a node has yet to send.
    pub fn to_lend(&self, node: NodeId) -> f64 {
        self.node(node).to_lend
    }

    /// The nodes that will hold the stage up.
    pub fn late(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied().filter(|&node| self.is_late(node))
    }

    pub fn is_late(&self, node: NodeId) -> bool {
        let is_slow = self.is_under(ABOUT_USUAL, node);
        self.is_later_than(if is_slow { TOLERANCE } else { WIDE_TOLERANCE }, node)
    }

    /// Whether a node will hold the stage up for longer than dissolving its stripes would.
    pub fn is_late_for_stripes(&self, node: NodeId) -> bool {
        self.is_later_than(WIDE_TOLERANCE, node)
    }

    fn is_later_than(&self, part: f64, node: NodeId) -> bool {
        let margin = part * self.length() + self.noise(node) + SLACK;
        let is_measured = self.usual_making.is_some() && self.noise(node) < self.age;
        is_measured && self.end(node) > self.usual_end + margin
    }

    /// Whether to lose some work would help a node. Its own is not in the way if its link is.
    pub fn is_relieved(&self, node: NodeId, work: &Work) -> bool {
        let Node { to_make, to_borrow, .. } = self.node(node);
        !work.lenders.is_empty()
            || time(to_borrow, self.usual_borrowing) < time(to_make, self.making())
    }

    /// Whether an end comes enough before a node's to be worth a move.
    pub fn beats(&self, end: f64, node: NodeId) -> bool {
        end + LEAST_GAIN * self.length() + SLACK < self.end(node)
    }

    fn node(&self, node: NodeId) -> Node {
        self.nodes.get(&node).copied().unwrap_or_default()
    }

    /// Before anything has been measured, nodes are compared by their backlogs alone.
    fn making(&self) -> f64 {
        self.usual_making.unwrap_or(1.0)
    }

    fn length(&self) -> f64 {
        self.age + self.usual_end
    }

    /// The lag that may be chance. One node that has stopped may itself have delayed all first bricks.
    fn noise(&self, node: NodeId) -> f64 {
        if self.node(node).rates.stopped_for > 0.0 { 0.0 } else { self.latency }
    }
}

/// A backlog of under one cell is what rounding has left.
fn time(cells: f64, rate: f64) -> f64 {
    if cells < 0.5 { 0.0 } else { cells / rate }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TASK: f64 = 100.0;

    fn own(tasks: f64) -> Work {
        Work { cells: tasks * TASK, lenders: Vec::new() }
    }

    fn borrowed() -> Work {
        Work { cells: TASK, lenders: vec![NodeId(1), NodeId(2)] }
    }

    fn at(pace: f64) -> Rates {
        Rates {
            making: Some(TASK * pace),
            speed: Some(pace),
            first_brick: Some(0.0),
            ..Rates::default()
        }
    }

    /// Twelve nodes that began with twelve tasks, of a second each. All but node 0 have had the usual
    /// pace, and have been seen to borrow a task in so many seconds.
    fn with(age: f64, (first, left): (Rates, f64), link: f64) -> Forecast {
        let usual = Rates { borrowed: Gauge { work: 1e9 * TASK, seconds: 1e9 * link }, ..at(1.0) };
        let node = |node| if node == 0 { (first, left) } else { (usual, 12.0 - age) };
        let rates = (0..12).map(|id| (NodeId(id), node(id).0));
        Forecast::new(age, TASK, rates, (0..12).map(|id| (NodeId(id), own(node(id).1))))
    }

    fn after(age: f64, pace: f64, link: f64) -> Forecast {
        with(age, (at(pace), 12.0 - age * pace), link)
    }

    #[test]
    fn the_slower_a_node_is_the_sooner_it_is_late() {
        let ages = || (1..120).map(|it| f64::from(it) / 10.0);
        let late_after = |pace| ages().find(|&age| after(age, pace, 6.0).is_late(NodeId(0)));
        assert_eq!([0.0, 0.5, 0.75, 0.9].map(late_after), [Some(0.5), Some(1.0), Some(1.9), None]);
        assert!(after(6.0, 0.5, 6.0).late().eq([NodeId(0)]));
    }

    #[test]
    fn a_node_that_has_only_waited_for_others_is_late_once_it_is_far_behind() {
        let waited = Rates { making: Some(0.0), ..at(1.0) };
        assert_eq!(
            [3.0, 5.0].map(|age| with(age, (waited, 12.0), 6.0).is_late(NodeId(0))),
            [false, true]
        );
    }

    #[test]
    fn a_lag_counts_once_it_is_long_beside_the_time_that_a_brick_takes_or_the_node_has_stopped() {
        let is_late = |age, stopped_for| {
            let done = Rates { first_brick: Some(1.0), ..at(1.0) };
            let stuck = Rates { first_brick: None, stopped_for, ..at(0.0) };
            let rates = (0..).map(NodeId).zip([stuck, done, done]);
            Forecast::new(age, TASK, rates, [(NodeId(0), own(1.0))].into_iter()).is_late(NodeId(0))
        };
        assert_eq!([is_late(1.1, 0.0), is_late(2.5, 0.0), is_late(1.1, 0.5)], [false, true, true]);
    }

    #[test]
    fn work_moves_only_if_the_link_would_bring_it_in_time() {
        let moves = |age, link| {
            let forecast = after(age, 0.7, link);
            forecast.beats(forecast.end_with(NodeId(5), &borrowed()), NodeId(0))
        };
        assert_eq!([moves(4.0, 6.0), moves(11.0, 6.0), moves(11.0, 1.0)], [true, false, true]);
    }

    #[test]
    fn borrowing_overlaps_own_work_until_a_link_is_full() {
        let (mut forecast, taker) = (after(2.0, 0.5, 6.0), NodeId(5));
        let mut add = |node| {
            let end = forecast.end_with(node, &borrowed()).round();
            forecast.add(node, &borrowed());
            end
        };
        assert_eq!([add(taker), add(taker), add(taker)], [11.0, 12.0, 18.0]);
        assert_eq!([add(NodeId(6)), add(NodeId(7))], [12.0, 15.0], "the lenders' links are full");
    }

    #[test]
    fn a_stalled_node_takes_nothing_on_even_once_it_has_been_relieved_of_all() {
        let mut forecast = after(1.0, 0.0, 6.0);
        forecast.remove(NodeId(0), &own(12.0));
        assert!(!forecast.is_late(NodeId(0)));
        assert_eq!(forecast.end_with(NodeId(0), &own(1.0)), f64::INFINITY);
    }

    #[test]
    fn before_any_measurement_nobody_is_late_and_the_least_loaded_would_finish_first() {
        let tasks = (0..3).map(|node| (NodeId(node), own(1.0 + 5.0 * node as f64)));
        let forecast = Forecast::new(0.0, TASK, [].into_iter(), tasks);
        assert_eq!(forecast.late().count(), 0);
        let ends = (0..3).map(|node| forecast.end_with(NodeId(node), &own(1.0)));
        assert!(ends.is_sorted_by(|a, b| a < b));
    }
}
