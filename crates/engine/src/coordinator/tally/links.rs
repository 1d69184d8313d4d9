//! Finding the nodes whose links are slow. It does no I/O.
//!
//! Each node reports the *flows* of replies that it gets. A flow has two *ends*, and either may be
//! what holds it up. An end is *choked* if its flows crawl for most of the time, while all of them
//! together carry far less than the median node has been seen to receive. Each crawling flow is
//! blamed on one end only: that which has the most of them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::NodeId;
use tokio::time::Instant;

use super::{rates::median, speeds::most_sick};
use crate::wire::Flow;

/// The part of the usual rate below which an end is choked. Nodes that are short of cores often fall
/// to a tenth for a moment (journal/sick-stripes.md).
const CHOKED: f64 = 1.0 / 16.0;
/// The part of its share of the other end below which a flow crawls.
const CRAWLING: f64 = 0.25;
/// The part of the time for which one flow must crawl to count, and an end's must in all.
const FLOW_STRAIN: f64 = 0.3;
const END_STRAIN: f64 = 0.6;
const PERIOD: Duration = Duration::from_millis(200);
/// A report that is older says nothing of the present.
const STALE: Duration = Duration::from_secs(1);
/// How long a node must seem choked. A lost packet stops a flow for less.
const PROOF: Duration = Duration::from_millis(1200);
/// Others go round a slow node, so its link then shows nothing. It is tried again after this long, and
/// after twice as long each further time.
const FIRST_REST: Duration = Duration::from_secs(8);

/// If a flow's ends are equally to blame, its sender is taken, since it is cheap to ask another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    Out,
    In,
}

type End = (Way, NodeId);

/// A flow, or all those of an end.
#[derive(Clone, Copy, Default)]
struct Traffic {
    rate: f64,
    strain: f64,
}

struct Verdict {
    pace: f64,
    rest: Duration,
    until: Instant,
}

#[derive(Default)]
pub struct Links {
    /// By receiver, with the time of its report.
    flows: BTreeMap<NodeId, (Vec<Flow>, Instant)>,
    /// The most bytes a second that each node has received.
    peaks: BTreeMap<NodeId, u64>,
    /// Since when each has seemed choked.
    doubted: BTreeMap<NodeId, Instant>,
    verdicts: BTreeMap<NodeId, Verdict>,
    judged: Option<Instant>,
}

impl Links {
    pub fn note(&mut self, node: NodeId, flows: &[Flow], now: Instant) {
        let peak = self.peaks.entry(node).or_default();
        *peak = flows.iter().map(|flow| flow.rate).sum::<u64>().max(*peak);
        self.flows.insert(node, (flows.into(), now));
    }

    /// The part of the usual rate that a node's link carries, if it is slow.
    pub fn slow_pace(&self, node: NodeId, now: Instant) -> Option<f64> {
        self.verdicts.get(&node).filter(|it| now < it.until).map(|it| it.pace)
    }

    pub fn judge(&mut self, now: Instant) {
        if self.judged.is_some_and(|judged| now - judged < PERIOD) {
            return;
        }
        let (choked, doubted) = (self.choked(now), std::mem::take(&mut self.doubted));
        self.judged = Some(now);
        for (node, pace) in choked {
            let since = *self.doubted.entry(node).or_insert(*doubted.get(&node).unwrap_or(&now));
            let are_few = self.verdicts.len() < most_sick(self.peaks.len());
            if now - since >= PROOF && (are_few || self.verdicts.contains_key(&node)) {
                let rest = match self.verdicts.get(&node) {
                    Some(last) if now < last.until => last.rest,
                    Some(last) => 2 * last.rest,
                    None => FIRST_REST,
                };
                self.verdicts.insert(node, Verdict { pace, rest, until: now + rest });
            }
        }
    }

    /// Each flow twice, from either end, with the other end.
    fn halves(&self, now: Instant) -> impl Iterator<Item = (End, End, Traffic)> {
        let fresh = self.flows.iter().filter(move |(_, (_, heard))| now - *heard < STALE);
        let all = fresh.flat_map(|(&to, (flows, _))| flows.iter().map(move |flow| (to, flow)));
        all.flat_map(|(to, &Flow { from, rate, strain })| {
            let traffic = Traffic { rate: rate as f64, strain: f64::from(strain) / 100.0 };
            let (from, to) = ((Way::Out, from), (Way::In, to));
            [(from, to, traffic), (to, from, traffic)]
        })
    }

    /// The nodes that have a choked end at present, with their paces.
    fn choked(&self, now: Instant) -> BTreeMap<NodeId, f64> {
        let usual = median(self.peaks.values().map(|&peak| peak as f64)).unwrap_or_default();
        let mut totals = BTreeMap::<End, Traffic>::new();
        for (end, _, Traffic { rate, strain }) in self.halves(now) {
            let total = totals.entry(end).or_default();
            (total.rate, total.strain) = (total.rate + rate, total.strain + strain);
        }
        let mut crawling = BTreeMap::<End, Vec<(End, f64)>>::new();
        for (end, other, Traffic { rate, strain }) in self.halves(now) {
            let share = usual / totals[&other].strain.max(1.0);
            let crawls = strain > FLOW_STRAIN && rate / strain < CRAWLING * share;
            if crawls && totals[&end].rate < CHOKED * usual {
                crawling.entry(end).or_default().push((other, strain));
            }
        }
        let mut suspects = Vec::from_iter(crawling);
        suspects.sort_by_key(|(end, flows)| (Reverse(flows.len()), *end));
        let (mut blamed, mut choked) = (BTreeSet::new(), BTreeMap::new());
        for (end @ (_, node), flows) in suspects {
            let is_known = |it: &End| blamed.contains(it) || self.slow_pace(it.1, now).is_some();
            let unexplained = flows.iter().filter(|(other, _)| !is_known(other));
            if unexplained.map(|(_, strain)| strain).sum::<f64>() > END_STRAIN {
                blamed.insert(end);
                choked.insert(node, totals[&end].rate.max(1.0) / usual);
            }
        }
        choked
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Twelve nodes report for so many seconds. `flow` gives the rate and strain from one to another.
    fn slow_after(
        (links, now): &mut (Links, Instant),
        seconds: u32,
        flow: impl Fn(u64, u64) -> (u64, u8),
    ) -> Vec<u64> {
        for _ in 0..5 * seconds {
            *now += PERIOD;
            for to in 0..12 {
                let flows = (0..12).filter(|&from| from != to).map(|from| {
                    let (rate, strain) = flow(from, to);
                    Flow { from: NodeId(from), rate, strain }
                });
                links.note(NodeId(to), &Vec::from_iter(flows), *now);
            }
            links.judge(*now);
        }
        (0..12).filter(|&node| links.slow_pace(NodeId(node), *now).is_some()).collect()
    }

    fn after_full_links() -> (Links, Instant) {
        let mut state = (Links::default(), Instant::now());
        assert!(slow_after(&mut state, 2, |_, _| (1000, 100)).is_empty());
        state
    }

    #[test]
    fn only_the_choked_end_is_blamed_even_if_all_the_others_stand_idle_for_it() {
        let crawls: [fn(u64, u64) -> bool; 3] =
            [|from, _| from == 3, |_, to| to == 3, |from, to| from == 3 || to == 3];
        for (crawls, others) in crawls.into_iter().flat_map(|it| [(it, (0, 0)), (it, (900, 90))]) {
            let flow = |from, to| if crawls(from, to) { (30, 100) } else { others };
            assert_eq!(slow_after(&mut after_full_links(), 2, flow), [3]);
        }
    }

    #[test]
    fn a_lone_flow_is_blamed_on_its_sender_unless_both_ends_are_busy_with_others() {
        for (others, slow) in [((0, 0), vec![3]), ((900, 90), vec![])] {
            let flow = |from, to| if (from, to) == (3, 0) { (30, 100) } else { others };
            assert_eq!(slow_after(&mut after_full_links(), 2, flow), slow);
        }
    }

    #[test]
    fn nodes_that_share_one_full_link_are_not_slow() {
        let shares: [fn(u64, u64) -> bool; 2] = [|from, _| from == 3, |_, to| to == 3];
        for shares in shares {
            let flow = |from, to| if shares(from, to) { (1000, 100) } else { (0, 0) };
            assert!(slow_after(&mut after_full_links(), 5, flow).is_empty());
        }
    }

    #[test]
    fn only_two_of_twelve_are_ever_blamed() {
        let mut state = after_full_links();
        for node in 0..3 {
            let flow = |from, _| if from == node { (30, 100) } else { (0, 0) };
            assert_eq!(slow_after(&mut state, 2, flow).contains(&node), node < 2);
        }
    }

    #[test]
    fn a_slow_link_is_tried_again_ever_less_often() {
        let mut state = after_full_links();
        for rest in [8, 16, 32] {
            slow_after(&mut state, 2, |from, _| if from == 3 { (30, 100) } else { (0, 0) });
            assert_eq!(slow_after(&mut state, rest - 1, |_, _| (0, 0)), [3]);
            assert!(slow_after(&mut state, 2, |_, _| (0, 0)).is_empty());
        }
    }
}
