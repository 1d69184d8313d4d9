//! When each node will finish, and whether some of its work would be finished sooner elsewhere.
//!
//! A node has a backlog for its disk and cores, which includes what it borrows and lends, and one for
//! each way of its link. They are worked off side by side, at the usual rates times the node's
//! *pace*. Nothing here asks why a pace is low, and nothing does I/O.
//!
//! Work is counted in cells that take the usual room on disk. Times are in seconds from now.

use std::collections::BTreeMap;

use halocline_core::NodeId;

use super::rates::{Rates, median, quantile};
use crate::timeouts;

/// A node that is slower than usual is expected to stay so for this many times the stage's age. So
/// a hiccup moves little, and a lasting lag has had all its effect a third of the way through.
const HORIZON: f64 = 2.0;
/// A node is late if it will outlast the median node by this part of the stage.
const TOLERANCE: f64 = 0.15;
/// About what it costs to dissolve a stripe, as a part of the stage.
const COST_IN_STRIPES: f64 = 0.33;
/// A node's progress comes in lumps, so it must seem late for this many times as long as a brick takes.
const PROOF: f64 = 2.0;
/// Work moves only if it will end sooner by this part of the stage.
const LEAST_GAIN: f64 = 0.03;
/// The seconds that are added to each of those margins.
const SLACK: f64 = timeouts::HICCUP.as_secs_f64();
/// Nothing moves before this part of the stage has passed, so that a short stall moves nothing.
const EARLIEST: f64 = 0.25;
/// Unless links have been timed, one is taken to carry a usual node's source in this many times the stage. Borrowed cells come
/// in lumps, so a borrower has a say in that only once it has had the time for a task, or has made half.
const FIRST_GUESS_OF_LINK: f64 = 6.0;
/// A link that has been timed takes this many times longer again while its node's cores are full. Borrowers
/// also wait for their leaders and their turns, so what they show is believed only down to half of that rate.
const BUSY_LINK: f64 = 3.0;
/// A substitute keeps its task unless its pace is under this. The node that it stands in for comes
/// back to the shard anyway, and slow links would hold up a further substitute too.
pub const POOR_BORROWER: f64 = 0.6;
/// The part of a usual cell's cost that it has however well it compresses.
const FIXED_COST: f64 = 0.2;
/// The part of a task's time on the disk that goes on reading.
const READING: f64 = 0.6;
/// What it costs the cores to send or to receive a source, as a multiple of computing from it.
const SENDING: f64 = 2.5;

/// The average task, at the start of a stage.
#[derive(Clone, Copy)]
pub struct UsualTask {
    pub cells: f64,
    pub tasks_a_node: f64,
    /// How long its source takes to cross an idle link, if links have been timed.
    pub loan_seconds: Option<f64>,
}

/// One task, or some of it.
#[derive(Clone, Debug, Default)]
pub struct Work {
    pub cells: f64,
    /// The room that each takes on disk, as a multiple of the usual.
    pub density: f64,
    /// The nodes that send its source. There are none if the node that does it has the source.
    pub lenders: Vec<NodeId>,
}

impl Work {
    /// What crosses the borrower's link.
    pub fn carried(&self) -> f64 {
        if self.lenders.is_empty() { 0.0 } else { self.cells * self.density }
    }

    /// What it costs a node that has the source.
    pub fn at_home(&self) -> f64 {
        self.cells * (FIXED_COST + (1.0 - FIXED_COST) * self.density)
    }

    fn lent_by_each(&self) -> f64 {
        self.carried() / self.lenders.len().max(1) as f64
    }
}

#[derive(Clone, Copy, Default)]
struct Node {
    rates: Rates,
    /// What is left of the tasks whose source it has, with any that it has been relieved of.
    own: f64,
    /// What is left of all that it is counted on for.
    to_do: f64,
    to_borrow: f64,
    to_lend: f64,
    /// The stage's age since when its own work has made it seem late in every forecast.
    doubted_since: Option<f64>,
}

#[derive(Default)]
pub struct Forecast {
    nodes: BTreeMap<NodeId, Node>,
    age: f64,
    /// The median rates. They are None until most nodes have done something.
    usual_making: Option<f64>,
    usual_speed: Option<f64>,
    usual_borrowing: f64,
    /// The part of the median node's time that goes on its cores.
    on_cores: f64,
    /// How long the median node took over its first brick. A lag of half of that may be chance.
    latency: f64,
    /// When the median node will finish its own tasks.
    usual_end: f64,
    /// The same for the node that three quarters of them will beat.
    sound_end: f64,
    /// How far behind the median node the last quarter begins, whatever their paces.
    sound_lag: f64,
    /// The most that those two ends have differed, since work could first move.
    scatter: f64,
    /// How long the median node takes over its own tasks.
    usual_length: f64,
}

impl Forecast {
    /// The forecast that follows this one, for a stage of this age. Each task comes with whether it is counted on.
    pub fn next(
        &self,
        age: f64,
        usual: UsualTask,
        rates: impl Iterator<Item = (NodeId, Rates)>,
        tasks: impl Iterator<Item = (NodeId, Work, bool)>,
    ) -> Self {
        let node = |(id, rates)| (id, Node { rates, ..Node::default() });
        let nodes = BTreeMap::from_iter(rates.map(node));
        let workers = || nodes.values().map(|it| it.rates).filter(|it| it.making.is_some());
        let mut forecast = Self {
            age,
            usual_making: median(workers().filter_map(|it| it.making)).filter(|&it| it > 0.0),
            usual_speed: median(workers().filter_map(|it| it.speed)).filter(|&it| it > 0.0),
            on_cores: median(workers().map(|it| it.on_cores)).unwrap_or_default(),
            latency: median(workers().map(|it| it.first_brick.unwrap_or(age))).unwrap_or(age),
            nodes,
            ..Self::default()
        };
        for (node, work, is_counted_on) in tasks {
            if work.lenders.is_empty() {
                forecast.nodes.entry(node).or_default().own += work.at_home();
            }
            if is_counted_on {
                forecast.add(node, &work);
            }
        }
        let workers =
            || forecast.nodes.iter().filter(|(_, it)| it.rates.making.is_some() || it.to_do > 0.0);
        let usual_end = median(workers().map(|(_, it)| time(it.own, forecast.making())));
        let sound_left = quantile(0.75, workers().map(|(_, it)| time(it.own, forecast.making())));
        forecast.sound_lag = sound_left.zip(usual_end).map_or(0.0, |(sound, usual)| sound - usual);
        forecast.sound_end =
            quantile(0.75, workers().map(|(&id, _)| forecast.own_end(id))).unwrap_or_default();
        forecast.usual_end = usual_end.unwrap_or_default();
        if age >= EARLIEST * forecast.length() && age > forecast.latency {
            forecast.scatter = self.scatter.max(forecast.sound_end - forecast.usual_end);
        }
        forecast.usual_length =
            if self.is_ending() { self.usual_length } else { forecast.length() };
        forecast.usual_borrowing = forecast.link_rate(usual);
        let nodes = forecast.nodes.keys().copied();
        let doubted =
            nodes.filter(|&it| forecast.is_later_than(TOLERANCE, it, forecast.own_end(it)));
        for id in Vec::from_iter(doubted) {
            forecast.nodes.entry(id).or_default().doubted_since =
                self.node(id).doubted_since.or(Some(age));
        }
        forecast
    }

    /// The median borrower's rate. Busy cores slow a link, and one poor borrower says little of others.
    fn link_rate(
        &self,
        UsualTask { cells: task_cells, tasks_a_node, loan_seconds }: UsualTask,
    ) -> f64 {
        let seconds =
            loan_seconds.unwrap_or(FIRST_GUESS_OF_LINK * self.usual_length / tasks_a_node);
        let links = self.nodes.values().map(|it| it.rates.borrowed);
        let measured = links.filter(|it| it.seconds >= seconds || it.work >= task_cells / 2.0);
        let guess = task_cells / seconds.max(f64::EPSILON);
        let (guess, busy_guess, least) = match loan_seconds {
            None => (guess, guess / (1.0 + self.on_cores / 2.0), 0.0),
            Some(_) => {
                let busy_guess = guess / (1.0 + BUSY_LINK * self.on_cores);
                (guess / (1.0 + self.on_cores), busy_guess, busy_guess / 2.0)
            }
        };
        let rate = median(measured.filter_map(|it| it.rate()).chain([busy_guess])).unwrap_or(guess);
        rate.max(if self.is_ending() { guess } else { least })
    }

    /// Whether most nodes have finished their own tasks, so that a move costs nothing.
    fn is_ending(&self) -> bool {
        self.usual_end == 0.0 && self.usual_making.is_some()
    }

    /// What some work costs the node that does it, and each of its lenders. Reading passes to the
    /// lenders, and both ends' cores pay for the sending.
    pub fn costs(&self, work: &Work) -> (f64, f64) {
        let (reading, sending) = ((1.0 - self.on_cores) * READING, self.on_cores * SENDING);
        (
            work.at_home() + (sending - reading) * work.carried(),
            (sending + reading) * work.lent_by_each(),
        )
    }

    pub fn add(&mut self, node: NodeId, work: &Work) {
        self.change(node, work, 1.0);
    }

    pub fn remove(&mut self, node: NodeId, work: &Work) {
        self.change(node, work, -1.0);
    }

    fn change(&mut self, node: NodeId, work: &Work, sign: f64) {
        let (making, lending) = self.costs(work);
        let node = self.nodes.entry(node).or_default();
        node.to_do += sign * making;
        node.to_borrow += sign * work.carried();
        for &lender in &work.lenders {
            let lender = self.nodes.entry(lender).or_default();
            lender.to_do += sign * lending;
            lender.to_lend += sign * work.lent_by_each();
        }
    }

    /// A node's rate as a part of the usual one. Waits for others lower one measure of that, and
    /// work that moves few bytes lowers the other, so a node is slow only as far as both agree.
    pub fn pace(&self, node: NodeId) -> f64 {
        let Rates { making, speed, .. } = self.node(node).rates;
        let pairs = [making.zip(self.usual_making), speed.zip(self.usual_speed)];
        pairs.into_iter().flatten().map(|(own, usual)| own / usual).reduce(f64::max).unwrap_or(1.0)
    }

    /// See [`Meter::note`](super::rates::Meter::note).
    pub fn longest_gap(&self) -> f64 {
        2.0 * self.latency.max(timeouts::REPORT_HOLD.as_secs_f64())
    }

    pub fn has_stopped(&self, node: NodeId) -> bool {
        self.node(node).rates.stopped_for > 0.0
    }

    /// Whether a node has stopped, or has less than this pace.
    pub fn is_under(&self, pace: f64, node: NodeId) -> bool {
        self.pace(node) < pace || self.has_stopped(node)
    }

    /// When a node will finish all that it is counted on for.
    pub fn end(&self, node: NodeId) -> f64 {
        let Node { to_do, to_borrow, .. } = self.node(node);
        self.end_of(node, to_do, to_borrow)
    }

    /// When it would finish if no work had moved.
    fn own_end(&self, node: NodeId) -> f64 {
        self.end_of(node, self.node(node).own, 0.0)
    }

    /// When it would finish some backlogs, if a low pace gives way to the usual one at the horizon.
    fn end_of(&self, node: NodeId, to_do: f64, to_borrow: f64) -> f64 {
        let (making, borrowing) =
            (time(to_do, self.making()), time(to_borrow, self.usual_borrowing));
        if making == 0.0 {
            return 0.0;
        }
        let (pace, usual) = (self.pace(node), making.max(borrowing));
        let lasting = (making / pace).max(borrowing / pace.min(1.0));
        let end = lasting.min(usual + HORIZON * self.age * (1.0 - pace).max(0.0));
        // However little it has left, it may be stuck at that.
        let stopped_for = self.node(node).rates.stopped_for;
        if stopped_for > 0.0 { end.max(usual + HORIZON * stopped_for) } else { end }
    }

    /// When a node would finish if it took on more work.
    pub fn end_with(&self, node: NodeId, work: &Work) -> f64 {
        let to_borrow = self.node(node).to_borrow + work.carried();
        self.wary_end(node, self.costs(work).0, to_borrow)
    }

    /// When the last of its lenders would, if some more work were done.
    pub fn lenders_end(&self, work: &Work) -> f64 {
        let end = |&lender: &NodeId| {
            self.wary_end(lender, self.costs(work).1, self.to_lend(lender) + work.lent_by_each())
        };
        work.lenders.iter().map(end).fold(0.0, f64::max)
    }

    /// A node that is to do more is not trusted to get any quicker, nor to stay quicker than usual.
    fn wary_end(&self, node: NodeId, more: f64, on_link: f64) -> f64 {
        let pace = if self.has_stopped(node) { 0.0 } else { self.pace(node).min(1.0) };
        let making = time(self.node(node).to_do + more, pace * self.making());
        making.max(time(on_link, pace * self.usual_borrowing))
    }

    /// The cells whose source a node has yet to send.
    pub fn to_lend(&self, node: NodeId) -> f64 {
        self.node(node).to_lend
    }

    /// The nodes that will hold the stage up, if it is time to act on that.
    pub fn late(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied().filter(|&node| self.is_late(node))
    }

    /// Each move slows three other nodes, so only the *tail* is relieved: the nodes whose own work
    /// makes them twice as late as the last quarter begins. Where forecasts have scattered, that asks
    /// for more, though only half as much of a lag that a node has already.
    pub fn is_late(&self, node: NodeId) -> bool {
        self.age >= EARLIEST * self.length()
            && self.is_later_than(TOLERANCE, node, self.end(node))
            && (self.has_stopped(node) || self.is_in_tail(node) || self.borrows_poorly(node))
    }

    fn is_in_tail(&self, node: NodeId) -> bool {
        let Node { own, to_do, doubted_since, .. } = self.node(node);
        let is_forecast = self.own_end(node) > self.usual_end + 2.0 * self.scatter
            && self.end(node) > self.usual_end + self.scatter
            && self.lag(own, 0.0) > self.least_lag();
        let scatter = self.scatter.max(2.0 * (self.sound_end - self.usual_end));
        let sure_lag = scatter.max(TOLERANCE * self.length());
        doubted_since.is_some_and(|since| self.age - since >= PROOF * self.latency)
            && (is_forecast || self.lag(own.min(to_do), 0.0) > sure_lag.max(self.least_lag()))
    }

    fn borrows_poorly(&self, node: NodeId) -> bool {
        let Node { to_do, to_borrow, .. } = self.node(node);
        to_borrow > 0.0
            && self.is_under(POOR_BORROWER, node)
            && self.end(node) > self.usual_end + 2.0 * self.scatter
            && self.lag(to_do, to_borrow) > self.least_lag()
    }

    /// A shorter lag may be chance.
    fn least_lag(&self) -> f64 {
        timeouts::LEAST_LAG.as_secs_f64().max(self.latency / 2.0).max(2.0 * self.sound_lag)
    }

    /// Whether a node has stopped, or is this many seconds behind the median one.
    pub fn is_behind_by(&self, seconds: f64, node: NodeId) -> bool {
        self.has_stopped(node) || self.lag(self.node(node).own, 0.0) > seconds
    }

    /// How long after the median node some backlogs would end, even at the usual pace. A pace is only
    /// a guess at the future, and this has happened already.
    fn lag(&self, to_do: f64, to_borrow: f64) -> f64 {
        let left = time(to_do, self.making()).max(time(to_borrow, self.usual_borrowing));
        self.age + left - self.usual_length
    }

    /// Whether a node will hold the stage up for longer than dissolving its stripes would. It holds
    /// the rest of them to its own pace meanwhile, so that is taken to last for longer.
    pub fn is_late_for_stripes(&self, node: NodeId) -> bool {
        let Node { rates, to_do, .. } = self.node(node);
        let pace = rates.speed.zip(self.usual_speed).map_or(1.0, |(own, usual)| own / usual);
        let usual = time(to_do, self.making());
        let end = (usual / pace).min(usual + 2.0 * HORIZON * self.age * (1.0 - pace));
        let end = end.max(self.end(node));
        self.is_later_than(COST_IN_STRIPES, node, end)
    }

    fn is_later_than(&self, part: f64, node: NodeId, end: f64) -> bool {
        // One node that has stopped may itself have delayed all first bricks.
        let (latency, slack) =
            if self.has_stopped(node) { (0.0, SLACK) } else { (self.latency, 2.0 * SLACK) };
        let margin = (part * self.length()).max(latency / 2.0) + slack;
        let is_measured = self.usual_making.is_some() && latency < self.age;
        is_measured && end > self.usual_end + margin
    }

    /// Whether to lose some work would help a node. Its own is not in the way if its link is, or if it is
    /// late only as a borrower.
    pub fn is_relieved(&self, node: NodeId, work: &Work) -> bool {
        let Node { to_do, to_borrow, .. } = self.node(node);
        !work.lenders.is_empty()
            || time(to_borrow, self.usual_borrowing) < time(to_do, self.making())
                && (self.has_stopped(node) || self.is_in_tail(node))
    }

    /// Whether an end comes enough before a node's to be worth a move.
    pub fn beats(&self, end: f64, node: NodeId) -> bool {
        end + LEAST_GAIN * self.length() + SLACK < self.end(node)
    }

    /// The end before which no node is worth relieving, if this one cannot be. Its own end may be a
    /// false alarm, so that holds only up to a point.
    pub fn floor_set_by(&self, node: NodeId) -> f64 {
        let most =
            if self.is_ending() { 0.0 } else { self.usual_end + 3.0 * TOLERANCE * self.length() };
        (self.end(node) - 2.0 * LEAST_GAIN * self.length()).min(most)
    }

    /// The figures that every node is compared with, for the log.
    pub fn basis(&self) -> String {
        let Self { age, usual_end, sound_end, latency, on_cores, .. } = self;
        let link = self.usual_borrowing / self.making();
        format!(
            "age={age:.2} usual_end={usual_end:.2} sound_end={sound_end:.2} \
             latency={latency:.2} on_cores={on_cores:.2} link={link:.2}"
        )
    }

    /// The same for one node.
    pub fn account_of(&self, node: NodeId) -> String {
        let Node { rates, to_do, to_borrow, to_lend, .. } = self.node(node);
        let part =
            |own: Option<f64>, usual: Option<f64>| own.zip(usual).map_or(1.0, |(a, b)| a / b);
        format!(
            "{node} end={:.2} making={:.2} speed={:.2} stopped={:.1} to_do={:.2} in={:.2} out={:.2}",
            self.end(node),
            part(rates.making, self.usual_making),
            part(rates.speed, self.usual_speed),
            rates.stopped_for,
            time(to_do, self.making()),
            time(to_borrow, self.usual_borrowing),
            time(to_lend, self.usual_borrowing),
        )
    }

    /// All nodes, from the one that will finish last.
    pub fn latest_first(&self) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.nodes.keys().copied());
        nodes.sort_by_cached_key(|&node| std::cmp::Reverse(self.end(node).to_bits()));
        nodes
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
}

/// A backlog of under a tenth of a cell is what rounding has left.
fn time(cells: f64, rate: f64) -> f64 {
    if cells < 0.1 { 0.0 } else { cells / rate }
}

#[cfg(test)]
mod tests;
