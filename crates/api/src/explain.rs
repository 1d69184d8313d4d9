//! Putting a job's timing into words.

use halocline_catalog::{self as catalog, Stats};

use crate::{
    model::{Explanation, Job, NodeTime, Origin, Span},
    node_url,
};

/// In the order of [`catalog::NodeTime::phases_us`], and then the rest of its time.
const PHASES: [&str; 7] = ["summarise", "compute", "read", "write", "queue", "exchange", "other"];
/// A node within this part of the median's time, or this many seconds, is not worth explaining.
const NOISE: (f64, f64) = (0.1, 0.005);

/// Explains a job whose times, as they stand at `now_ms`, are in `stats`.
pub fn explain(job: &Job, stats: &Stats, now_ms: u64) -> Explanation {
    let elapsed = job.ended_ms.unwrap_or(now_ms).saturating_sub(job.submitted_ms) as f64 / 1e3;
    let Stats { timing, seconds: known, .. } = stats;
    let total = known.get("total").copied();
    let mut timeline = Vec::new();
    if let Some(total) = total {
        let is_sent = matches!(job.request, Origin::Upload);
        let before = (elapsed - total).max(0.0) + known.get("queue").copied().unwrap_or_default();
        timeline.push(span(if is_sent { "upload" } else { "queued" }, before));
        timeline.push(span("locate", known.get("locate").copied().unwrap_or_default()));
        let stages = (1..).zip(&timing.stages_us);
        timeline.extend(stages.map(|(number, &us)| span(&format!("stage {number}"), seconds(us))));
    }
    let shown = |node: &catalog::NodeTime, why| NodeTime {
        url: node_url(&node.addr),
        bricks: node.bricks,
        seconds: seconds(node.total_us),
        phases: PHASES.into_iter().zip(phases(node)).map(|(name, s)| span(name, s)).collect(),
        silent_seconds: seconds(node.silent_us),
        why,
    };
    let (median, slower) = (timing.ranked.first(), timing.ranked.iter().skip(1).rev());
    Explanation {
        id: job.id,
        state: job.state,
        seconds: elapsed.max(total.unwrap_or_default()),
        timeline,
        nodes: timing.nodes,
        median: median.map(|node| shown(node, "the median node".into())),
        slowest: slower.map(|node| shown(node, why(node, &timing.ranked[0]))).collect(),
    }
}

fn span(name: &str, seconds: f64) -> Span {
    Span { name: name.into(), seconds }
}

fn seconds(micros: u64) -> f64 {
    micros as f64 / 1e6
}

fn phases(node: &catalog::NodeTime) -> [f64; 7] {
    let other = node.total_us.saturating_sub(node.phases_us.iter().sum());
    std::array::from_fn(|i| seconds(node.phases_us.get(i).copied().unwrap_or(other)))
}

/// The largest part of the difference between a node and the median one.
fn why(node: &catalog::NodeTime, median: &catalog::NodeTime) -> String {
    let usual = seconds(median.own_us());
    let excess = seconds(node.own_us()) - usual;
    let silent = seconds(node.silent_us);
    if silent > 0.0 && silent >= excess / 2.0 {
        return format!("did not answer for {silent:.2} s");
    }
    if excess < (usual * NOISE.0).max(NOISE.1) {
        return "about as quick as the median node".into();
    }
    let more_bricks = node.bricks as f64 / median.bricks.max(1) as f64 - 1.0;
    if usual * more_bricks >= excess / 2.0 {
        return format!("made {} bricks to the median node's {}", node.bricks, median.bricks);
    }
    let (own, theirs) = (phases(node), phases(median));
    let [summarise, compute, read, write, queue, _, other] =
        std::array::from_fn(|i| own[i] - theirs[i]);
    let causes = [
        (summarise + compute, "on its cores, which are slower or shared with other programs"),
        (read, "waiting for its disk to read"),
        (write, "waiting for its disk to write"),
        (queue, "queued behind other work for cores or memory"),
        (other, "opening, linking or waiting for bricks that another job was making"),
    ];
    let (extra, cause) =
        causes.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("it has five");
    format!("{extra:.2} s longer {cause}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(bricks: u64, phases_ms: [u64; 6], silent_ms: u64) -> catalog::NodeTime {
        let phases_us = phases_ms.map(|ms| ms * 1000);
        let (total_us, silent_us) = (phases_us.iter().sum(), silent_ms * 1000);
        catalog::NodeTime { addr: String::new(), bricks, total_us, phases_us, silent_us }
    }

    #[test]
    fn the_largest_difference_is_named() {
        let median = node(10, [200, 600, 50, 150, 0, 900], 0);
        for (slow, cause) in [
            (node(10, [200, 640, 50, 150, 0, 5000], 0), "about as quick"),
            (node(10, [250, 600, 50, 950, 0, 0], 0), "0.80 s longer waiting for its disk to write"),
            (node(10, [400, 1200, 50, 450, 0, 0], 0), "0.80 s longer on its cores"),
            (node(10, [200, 600, 50, 150, 700, 0], 0), "0.70 s longer queued"),
            (node(20, [400, 1200, 100, 300, 0, 0], 0), "made 20 bricks to the median node's 10"),
            (node(10, [200, 3600, 50, 150, 0, 0], 2900), "did not answer for 2.90 s"),
        ] {
            assert!(why(&slow, &median).starts_with(cause), "{}", why(&slow, &median));
        }
    }
}
