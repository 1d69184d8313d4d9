//! Finding a job's slowest nodes.

use std::{collections::BTreeMap, time::Duration};

use halocline_catalog::{NodeTime, Timing};
use halocline_core::{NodeId, Peer};
use tokio::time::Instant;

use crate::wire::{Report, RunId};

/// How many nodes a job's record names, besides the median one.
const SLOWEST: usize = 5;

/// What the coordinator's own clock shows.
#[derive(Default)]
pub struct Times {
    /// When each run began.
    runs: BTreeMap<RunId, Instant>,
    nodes: BTreeMap<NodeId, Hearing>,
}

struct Hearing {
    addr: String,
    latest: Instant,
    is_down: bool,
    silent: Duration,
}

impl Times {
    pub fn begin(&mut self, run: RunId) {
        self.runs.entry(run).or_insert_with(Instant::now);
    }

    /// Notes a node's report, or that it gave none.
    pub fn hear(&mut self, peer: &Peer, is_down: bool) {
        let now = Instant::now();
        let began = self.runs.last_key_value().map_or(now, |(_, &began)| began);
        let new =
            || Hearing { addr: peer.addr.clone(), latest: began, is_down, silent: Duration::ZERO };
        let node = self.nodes.entry(peer.id).or_insert_with(new);
        if is_down || node.is_down {
            node.silent += now - node.latest;
        }
        (node.latest, node.is_down) = (now, is_down);
    }

    /// Counts a worker as silent if the others have finished its tasks before its first report.
    pub fn note_if_unheard(&mut self, peer: &Peer) {
        if !self.nodes.contains_key(&peer.id) {
            self.hear(peer, true);
        }
    }

    pub fn timing(&self, reports: &BTreeMap<(RunId, NodeId), Report>) -> Timing {
        let (now, micros) = (Instant::now(), |time: Duration| time.as_micros() as u64);
        let ends = self.runs.values().skip(1).chain([&now]);
        let runs: BTreeMap<_, _> =
            self.runs.iter().zip(ends).map(|((run, &began), &end)| (run, end - began)).collect();
        let mut stages_us = BTreeMap::<u32, u64>::new();
        runs.iter().for_each(|(run, &time)| {
            *stages_us.entry(run.stage.index).or_default() += micros(time)
        });

        let time = |(&id, node): (&NodeId, &Hearing)| {
            let silent =
                node.silent + if node.is_down { now - node.latest } else { Duration::ZERO };
            let mut time = NodeTime {
                addr: node.addr.clone(),
                silent_us: micros(silent),
                ..Default::default()
            };
            for (&&run, &length) in &runs {
                let Some(report) = reports.get(&(run, id)).filter(|it| !it.tasks.is_empty()) else {
                    continue;
                };
                // A node that has finished may go on to serve others, or to stand in for one.
                let spent: Duration = report.spent.iter().sum();
                time.total_us += micros(report.finished_after.unwrap_or(length).max(spent));
                time.bricks += report.bricks_done;
                time.phases_us
                    .iter_mut()
                    .zip(report.spent)
                    .for_each(|(sum, it)| *sum += micros(it));
            }
            time.total_us = time.total_us.max(time.silent_us);
            time
        };
        let mut all: Vec<_> = self.nodes.iter().map(time).filter(|it| it.total_us > 0).collect();
        all.sort_by_key(NodeTime::own_us);
        let nodes = all.len() as u32;
        let mut ranked = all.split_off(all.len().saturating_sub(1) / 2);
        if ranked.len() > SLOWEST + 1 {
            ranked.drain(1..ranked.len() - SLOWEST);
        }
        Timing { stages_us: stages_us.into_values().collect(), nodes, ranked }
    }
}
