//! A model of a stage on many nodes, which counts the coordinator's looks at its nodes.

use halocline_core::Digest;

use super::*;
use crate::{
    coordinator::{ring, roll::LOOKS},
    wire::{Load, Loan, Sealed},
};

/// The seconds that the stage takes on each node, and the bricks in each shard.
const SECONDS: u64 = 12;
const BRICKS: u64 = 2100;
const BRICK_CELLS: u64 = 1 << 23;
const GROUPS: usize = 32;
const RACKS: [&str; 10] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"];

fn peer(id: usize) -> Peer {
    Peer { id: NodeId(id as u64), addr: format!("n{id}:1") }
}

fn members(nodes: usize, is_dead: impl Fn(usize) -> bool) -> Arc<Vec<Member>> {
    let member = |id| Member {
        peer: peer(id),
        alive: !is_dead(id),
        draining: false,
        reserved: false,
        rack: Some(RACKS[id % RACKS.len()].into()),
        sanction: None,
    };
    Arc::new((0..nodes).map(member).collect())
}

/// What a node says once it has done this part of each of its tasks.
fn report(tally: &Tally, node: NodeId, age: Duration) -> Report {
    let part = (age.as_secs_f64() / SECONDS as f64).min(1.0);
    let (bricks, mut report) = ((part * BRICKS as f64) as u64, Report::default());
    for (index, (number, _)) in tally.tasks(node) {
        let sealed = Sealed { manifest: Digest::of_value(&index), ..Sealed::default() };
        report.votes.extend((bricks == BRICKS).then(|| (index, sealed.outline())));
        let state = if bricks == BRICKS { TaskState::Sealed(sealed) } else { TaskState::Working };
        let (cells, cells_done) = (BRICKS * BRICK_CELLS, bricks * BRICK_CELLS);
        let progress = ShardProgress {
            cells,
            cells_done,
            bricks_done: bricks,
            bricks_computed: bricks,
            cells_reused: 0,
        };
        report.tasks.insert(index, (number, state));
        report.progress.insert(index, progress);
        report.shard_headway.insert(index, bricks);
        report.headway += bricks;
    }
    let bytes = report.headway * BRICK_CELLS;
    let load = Load { making_time: age, own_time: age, bytes, ..Load::default() };
    Report { bricks_done: report.headway, load, ..report }
}

/// Plays a stage, and gives the most looks between two ticks.
fn play(nodes: usize, shards: usize, lost: usize) -> u64 {
    let racks = halocline_catalog::Racks::for_replicas(
        (0..nodes).map(|id| (id, Some(RACKS[id % RACKS.len()]))),
        3,
    );
    let groups = ring::groups(nodes, ring::rounds(nodes, shards), 3, &racks);
    let plan = |group: &Vec<usize>| {
        let workers = Vec::from_iter(group.iter().copied().map(peer));
        let (task, loan, heirs, kept_on) =
            (ShardTask::Compute, Loan::new(), Vec::new(), Vec::new());
        ShardPlan {
            stripe: None,
            sources: workers.clone(),
            workers,
            task,
            loan,
            density: 1.0,
            heirs,
            kept_on,
        }
    };
    let plans = (0..).zip(groups.iter().cycle().take(shards).map(plan)).collect();
    let long = timeouts::STAGE_STUCK;
    let patience = Patience { for_retries: long, for_silence: long, has_had_setback: false };
    let (mut roll, start) = (Roll::new(1), Instant::now());
    let mut tally = Tally::new(
        &mut roll,
        3,
        members(nodes, |_| false),
        Suspects::new(),
        plans,
        patience,
        start,
    );
    let period = timeouts::REPORT_HOLD.div_duration_f64(timeouts::STAFFING_PERIOD).round() as usize;
    let lost_tasks = (0..lost).map(|id| tally.tasks(peer(id).id).len() as u64).sum::<u64>();
    let (mut step, mut most_looks) = (0, 0);
    while tally.finished().ok().unwrap().is_none() {
        step += 1;
        let age = step as u32 * timeouts::STAFFING_PERIOD;
        assert!(age.as_secs() < 2 * SECONDS, "the stage never ended");
        let is_dead = |id: usize| id < lost && age.as_secs() >= SECONDS / 3;
        assert!(tally.tick(members(nodes, is_dead), start + age).is_ok());
        let all = Vec::from_iter(0..nodes);
        for group in all.chunks(nodes.div_ceil(GROUPS)).skip(step % period).step_by(period) {
            for &id in group {
                let (node, said) = (peer(id).id, report(&tally, peer(id).id, age));
                match is_dead(id) {
                    true => tally.lose(node),
                    false => assert!(tally.report(node, &said, start + age).is_ok()),
                }
                drop((tally.staff_stirred(), tally.new_tasks(node), tally.standings(node)));
            }
            tally.speeds.judge(start + age);
            drop(tally.outlook());
        }
        most_looks = most_looks.max(LOOKS.take());
    }
    assert_eq!(tally.substitutes, lost_tasks, "only the lost nodes' tasks move");
    most_looks.max(LOOKS.take())
}

#[test]
fn the_bookkeeping_of_a_shard_does_not_grow_with_the_nodes() {
    for lost in [0, 2] {
        let [few, many] = [100, 600].map(|nodes| play(nodes, 2400, lost));
        assert!(
            many < few + few / 2,
            "{few} looks on 100 nodes and {many} on 600, with {lost} lost"
        );
    }
}
