//! Which waiting jobs may start, and in what order the rest stand. It needs no clock and no I/O.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{JobId, NodeId};

use super::claim::{ROOM, USERS_ROOM, size};
use crate::wire::Claim;

/// After so many jobs have passed the one that has waited longest, room is kept for that one.
const MOST_PASSES: u32 = 3;
/// No room can be kept from jobs that start unasked. After so many of those, it starts without room.
const MOST_UNASKED_PASSES: usize = 8;

/// The waiting ones among these claims, in the order in which they are offered room.
///
/// A job ranks by its own work, plus that of its user's jobs in the same line which are running or
/// have less. So the least work goes first, and a user with many jobs takes turns with one who has few.
pub fn in_order<'a>(claims: impl IntoIterator<Item = &'a Claim>) -> Vec<&'a Claim> {
    let mut claims = Vec::from_iter(claims);
    claims.sort_by_key(|it| (!it.is_running, it.work, it.job));
    let (mut sums, mut ranked) = (BTreeMap::<_, u64>::new(), Vec::new());
    for claim in claims {
        let sum = sums.entry((claim.user, claim.line)).or_default();
        *sum = sum.saturating_add(claim.work.max(1));
        ranked.extend((!claim.is_running).then_some((*sum, claim)));
    }
    ranked.sort_by_key(|&(sum, claim)| (sum, claim.job));
    ranked.into_iter().map(|(_, claim)| claim).collect()
}

/// The jobs of about one size. They never wait for those of another line.
#[derive(Default)]
pub struct Line {
    /// How many jobs have started since the one that had waited longest did.
    passes: u32,
    /// How many newer jobs have started in that time without asking.
    unasked_passes: usize,
    /// The jobs of the last round.
    known: BTreeSet<JobId>,
}

impl Line {
    /// The position of each waiting job among these, from 1, or 0 if it may start now.
    pub fn positions(&mut self, claims: &[&Claim]) -> BTreeMap<JobId, u32> {
        let (mut taken, mut positions) = (Taken::default(), BTreeMap::new());
        claims.iter().filter(|it| it.is_running).for_each(|claim| taken.add(claim));
        let mut waiting = in_order(claims.iter().copied());
        let oldest = waiting.iter().map(|claim| claim.job).min();
        let known = std::mem::replace(&mut self.known, claims.iter().map(|it| it.job).collect());
        let unasked = claims.iter().filter(|it| it.is_running && !known.contains(&it.job));
        self.unasked_passes += unasked.filter(|it| Some(it.job) > oldest).count();
        let is_overdue = self.unasked_passes >= MOST_UNASKED_PASSES;
        let is_due = is_overdue || self.passes >= MOST_PASSES;
        if is_due {
            waiting.sort_by_key(|claim| Some(claim.job) != oldest);
        }
        let mut position = 0;
        let mut least = claims.iter().filter(|it| it.is_running).map(|it| size(it.work)).min();
        for claim in waiting {
            let (is_oldest, has_share) = (Some(claim.job) == oldest, taken.user_has_room(claim));
            // Only the heavy line mixes sizes. As much room again is kept there for far smaller jobs.
            let is_let_by = Some(size(claim.work)) < least && taken.all.has_room(claim, 2 * ROOM);
            let starts = (has_share && taken.all.has_room(claim, ROOM))
                || is_let_by
                || (is_oldest && is_overdue);
            if starts {
                least = least.into_iter().chain([size(claim.work)]).min();
            }
            if starts || (is_oldest && is_due && has_share) {
                taken.add(claim);
            } else if is_oldest && is_due {
                taken.by_user.entry(claim.user).or_default().add(claim);
            }
            self.passes = self.passes.saturating_add(starts.into());
            position += u32::from(!starts);
            positions.insert(claim.job, if starts { 0 } else { position });
        }
        if oldest.is_none_or(|job| positions[&job] == 0) {
            (self.passes, self.unasked_passes) = (0, 0);
        }
        positions
    }
}

#[derive(Default)]
struct Taken {
    all: Load,
    by_user: BTreeMap<u64, Load>,
}

impl Taken {
    fn add(&mut self, claim: &Claim) {
        self.all.add(claim);
        self.by_user.entry(claim.user).or_default().add(claim);
    }

    fn user_has_room(&self, claim: &Claim) -> bool {
        self.by_user.get(&claim.user).is_none_or(|load| load.has_room(claim, USERS_ROOM))
    }
}

/// How much of each node's room some jobs take.
#[derive(Default)]
struct Load {
    everywhere: u32,
    by_node: BTreeMap<NodeId, u32>,
    /// The largest of `by_node`.
    most: u32,
}

impl Load {
    fn add(&mut self, claim: &Claim) {
        let Some(nodes) = &claim.nodes else { return self.everywhere += claim.part };
        for &node in nodes {
            let load = self.by_node.entry(node).or_default();
            *load += claim.part;
            self.most = self.most.max(*load);
        }
    }

    /// A node that has nothing takes a job of any size.
    fn has_room(&self, claim: &Claim, room: u32) -> bool {
        let fits = |own: u32| {
            let load = own + self.everywhere;
            load == 0 || load + claim.part <= room
        };
        match &claim.nodes {
            Some(nodes) => nodes.iter().all(|it| fits(self.by_node.get(it).copied().unwrap_or(0))),
            None => fits(self.most),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A line in which each job takes a quarter of one node.
    #[derive(Default)]
    struct Scene(Line, Vec<Claim>, u64);

    impl Scene {
        fn submit(&mut self, user: u64, work: u64, node: u64) -> JobId {
            self.2 += 1;
            let (job, nodes) = (JobId(self.2), Some(vec![NodeId(node)]));
            self.1.push(Claim {
                job,
                user,
                line: 0,
                work,
                part: ROOM / 4,
                nodes,
                is_running: false,
                recipe: None,
            });
            job
        }

        /// Starts what may start, and gives the rest by their positions.
        fn waiting(&mut self) -> Vec<JobId> {
            let positions = self.0.positions(&Vec::from_iter(&self.1));
            self.1.iter_mut().for_each(|it| it.is_running |= positions.get(&it.job) == Some(&0));
            let by_position =
                positions.into_iter().filter(|it| it.1 > 0).map(|(job, at)| (at, job));
            BTreeMap::from_iter(by_position).into_values().collect()
        }

        fn end_one(&mut self) {
            self.1.remove(self.1.iter().position(|claim| claim.is_running).unwrap());
        }

        fn full() -> Self {
            let mut scene = Self::default();
            (100..104).for_each(|user| _ = scene.submit(user, 1, 0));
            assert_eq!(scene.waiting(), []);
            scene
        }
    }

    #[test]
    fn the_least_work_goes_first_and_only_full_nodes_make_a_job_wait() {
        let mut scene = Scene::full();
        let [long, short, middling] = [9, 2, 5].map(|work| scene.submit(work, work, 0));
        scene.submit(1, 100, 1);
        assert_eq!(scene.waiting(), [short, middling, long]);
        scene.end_one();
        assert_eq!(scene.waiting(), [middling, long]);
    }

    #[test]
    fn a_stream_of_shorter_jobs_starves_nobody() {
        for is_one_user in [false, true] {
            let mut scene = Scene::full();
            let long = scene.submit(1, 1000, 0);
            scene.1.last_mut().unwrap().part = ROOM;
            let has_started = (2..12).any(|user| {
                scene.end_one();
                (0..2).for_each(|_| _ = scene.submit(if is_one_user { 1 } else { user }, 1, 0));
                !scene.waiting().contains(&long)
            });
            assert!(has_started);
        }
    }

    #[test]
    fn a_heavy_job_waits_for_no_far_larger_one() {
        let mut scene = Scene::default();
        let jobs = [(1, 1 << 40), (2, 1 << 40), (2, 1), (2, 1)].map(|(user, work)| {
            let job = scene.submit(user, work, 0);
            scene.1.last_mut().unwrap().part = USERS_ROOM;
            scene.waiting();
            job
        });
        assert_eq!(scene.waiting(), [jobs[3], jobs[1]]);
    }

    #[test]
    fn one_users_flood_leaves_room_for_another() {
        let mut scene = Scene::default();
        (0..50).for_each(|_| _ = scene.submit(1, 1, 0));
        for _ in 0..10 {
            let other = scene.submit(2, 5, 0);
            let waiting = scene.waiting();
            assert!(waiting.len() == 47 && !waiting.contains(&other));
            scene.1.pop();
        }
    }
}
