//! A model of a stage on many nodes, which times the coordinator's bookkeeping.

use halocline_core::Digest;

use super::*;
use crate::{
    coordinator::ring,
    wire::{Load, Loan, Sealed},
};

/// The seconds that the stage takes on each node, and the bricks in each shard.
const SECONDS: u64 = 60;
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

fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), work());
    *spent += start.elapsed();
    result
}

fn play(nodes: usize, shards: usize, lost: usize) {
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
    let [mut ticks, mut reports, mut polls, mut longest] = [Duration::ZERO; 4];
    let period = timeouts::REPORT_HOLD.div_duration_f64(timeouts::STAFFING_PERIOD).round() as usize;
    for step in 1.. {
        let age = step as u32 * timeouts::STAFFING_PERIOD;
        let is_dead = |id: usize| id < lost && age.as_secs() >= SECONDS / 3;
        let (members, before) = (members(nodes, is_dead), ticks);
        assert!(timed(&mut ticks, || tally.tick(members, start + age)).is_ok());
        longest = longest.max(ticks - before);
        let all = Vec::from_iter(0..nodes);
        for group in all.chunks(nodes.div_ceil(GROUPS)).skip(step % period).step_by(period) {
            for &id in group {
                let (node, said) = (peer(id).id, report(&tally, peer(id).id, age));
                timed(&mut reports, || match is_dead(id) {
                    true => tally.lose(node),
                    false => assert!(tally.report(node, &said, start + age).is_ok()),
                });
                timed(&mut polls, || {
                    (tally.staff_stirred(), tally.new_tasks(node), tally.standings(node))
                });
            }
            timed(&mut polls, || {
                (tally.speeds.judge(start + age), tally.outlook(), tally.outlook())
            });
        }
        if tally.finished().is_ok_and(|shards| shards.is_some()) {
            let share = |spent: Duration| 100.0 * spent.div_duration_f64(age);
            return println!(
                "{nodes} nodes, {shards} shards, {lost} lost: of a core, {:.1}% in ticks, {:.1}% in reports and \
                 {:.1}% in polls. The longest tick took {longest:.1?}",
                share(ticks),
                share(reports),
                share(polls),
            );
        }
        assert!(age.as_secs() < 2 * SECONDS, "the stage never ended");
    }
}

#[test]
#[ignore = "it prints times, for journal/walls.md"]
fn the_bookkeeping_of_a_large_stage() {
    for (nodes, shards) in [(100, 800), (100, 8000), (300, 2400), (1000, 4000), (1000, 8000)] {
        [0, 2].into_iter().for_each(|lost| play(nodes, shards, lost));
    }
}
