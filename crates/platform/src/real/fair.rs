//! The order in which computing tasks run: whoever has had least time goes next.
//!
//! This is start-time fair queueing, between users and again between each user's jobs. A newcomer
//! starts level with whoever ran last, and wins the tie. So it runs next, but cannot save up time
//! while it is away.

use std::{collections::VecDeque, time::Duration};

use crate::{Share, priority::MEDIUM_SHARES};

/// The tasks that wait for a core.
pub(super) struct FairQueue<T>(Level<Level<Tasks<T>>>);

impl<T> FairQueue<T> {
    pub fn new() -> Self {
        Self(Level::default())
    }

    pub fn push(&mut self, share: Share, task: T) {
        let tasks = self.0.join(share.user).join(share.job);
        if share.priority.is_awaited() {
            tasks.awaited.push_back((share, task));
        } else {
            tasks.other.push_back((share, task));
        }
    }

    /// The next task. Its time must be [charged](Self::charge) when it ends.
    pub fn pop(&mut self) -> Option<(Share, T)> {
        let tasks = self.0.choose()?.choose()?;
        tasks.awaited.pop_front().or_else(|| tasks.other.pop_front())
    }

    /// Whether any task is waiting, other than this share's job's ordinary ones.
    pub fn has_rival(&self, share: Share) -> bool {
        self.0.claimants.iter().any(|user| {
            let mut jobs = user.queue.claimants.iter().filter(|job| job.waiting > 0);
            jobs.any(|job| {
                (user.id, job.id) != (share.user, share.job) || !job.queue.awaited.is_empty()
            })
        })
    }

    pub fn charge(&mut self, share: Share, time: Duration) {
        let time = if share.priority.is_medium() { time / MEDIUM_SHARES } else { time };
        self.0.charge(share.user, time, |jobs| jobs.charge(share.job, time, |_| {}));
    }
}

/// One job's tasks. Those that other nodes are waiting for go first.
struct Tasks<T> {
    awaited: VecDeque<(Share, T)>,
    other: VecDeque<(Share, T)>,
}

impl<T> Default for Tasks<T> {
    fn default() -> Self {
        Self { awaited: VecDeque::new(), other: VecDeque::new() }
    }
}

/// One level of sharing: among users, or among one user's jobs. There are few of either, so a
/// linear search is quicker than a heap.
#[derive(Default)]
struct Level<Q> {
    /// The newest first.
    claimants: VecDeque<Claimant<Q>>,
    /// The time that had been used by whoever was chosen last.
    clock: Duration,
}

#[derive(Default)]
struct Claimant<Q> {
    id: u64,
    used: Duration,
    waiting: usize,
    running: usize,
    queue: Q,
}

impl<Q> Claimant<Q> {
    fn is_active(&self) -> bool {
        self.waiting + self.running > 0
    }
}

impl<Q: Default> Level<Q> {
    fn join(&mut self, id: u64) -> &mut Q {
        let at =
            self.claimants.iter().position(|claimant| claimant.id == id).unwrap_or_else(|| {
                self.claimants.push_front(Claimant { id, ..Claimant::default() });
                0
            });
        let claimant = &mut self.claimants[at];
        claimant.used = claimant.used.max(self.clock);
        claimant.waiting += 1;
        &mut claimant.queue
    }

    fn choose(&mut self) -> Option<&mut Q> {
        let waiting = self.claimants.iter_mut().filter(|claimant| claimant.waiting > 0);
        let chosen = waiting.min_by_key(|claimant| claimant.used)?;
        self.clock = chosen.used;
        chosen.waiting -= 1;
        chosen.running += 1;
        Some(&mut chosen.queue)
    }

    fn charge(&mut self, id: u64, time: Duration, within: impl FnOnce(&mut Q)) {
        let claimant = self.claimants.iter_mut().find(|claimant| claimant.id == id);
        let claimant = claimant.expect("a claimant is kept while its task runs");
        claimant.used += time;
        claimant.running -= 1;
        within(&mut claimant.queue);
        // One that has had more than its share is remembered while others are still catching up.
        let contended = self.claimants.iter().any(Claimant::is_active);
        self.claimants.retain(|it| it.is_active() || (contended && it.used > self.clock));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Priority::{Large, LargeAwaited, Medium};

    /// Each task is a name and its length in milliseconds.
    type Queue = FairQueue<(char, u64)>;

    fn add(queue: &mut Queue, user: u64, job: u64, task: (char, u64), count: usize) {
        (0..count).for_each(|_| queue.push(Share { user, job, priority: Large }, task));
    }

    fn run(queue: &mut Queue, count: usize) -> String {
        let step = |_| {
            let (share, (name, ms)) = queue.pop().unwrap();
            queue.charge(share, Duration::from_millis(ms));
            name
        };
        (0..count).map(step).collect()
    }

    #[test]
    fn users_get_equal_time_whatever_their_jobs_and_task_lengths() {
        let mut queue = Queue::new();
        add(&mut queue, 1, 1, ('a', 1), 500);
        add(&mut queue, 1, 2, ('b', 1), 500);
        add(&mut queue, 2, 3, ('c', 4), 500);
        let order = run(&mut queue, 250);
        assert_eq!(['a', 'b', 'c'].map(|name| order.matches(name).count()), [100, 100, 50]);
    }

    #[test]
    fn a_medium_job_gets_nearly_all_the_time_whoever_runs_the_large_one() {
        for user in [1, 2] {
            let mut queue = Queue::new();
            add(&mut queue, 1, 1, ('a', 16), 500);
            (0..500).for_each(|_| queue.push(Share { user, job: 2, priority: Medium }, ('m', 16)));
            assert_eq!(run(&mut queue, 170).matches('a').count(), 10);
        }
    }

    #[test]
    fn a_newcomer_runs_next_but_has_no_time_saved_up() {
        for user in [1, 2] {
            let mut queue = Queue::new();
            add(&mut queue, 1, 1, ('a', 1), 500);
            run(&mut queue, 100);
            add(&mut queue, user, 2, ('n', 1), 10);
            assert_eq!(run(&mut queue, 6), "nnanan");
        }
    }

    #[test]
    fn a_job_gains_nothing_by_queueing_one_long_task_at_a_time() {
        let mut queue = Queue::new();
        add(&mut queue, 1, 1, ('a', 1), 500);
        add(&mut queue, 2, 2, ('b', 3), 1);
        assert_eq!(run(&mut queue, 1), "b");
        add(&mut queue, 2, 2, ('b', 3), 1);
        assert_eq!(run(&mut queue, 4), "aaab");
    }

    #[test]
    fn only_other_jobs_and_awaited_tasks_are_rivals() {
        let own = Share { user: 1, job: 1, priority: Large };
        for rival in [Share { user: 2, ..own }, Share { job: 2, ..own }, own.with(LargeAwaited)] {
            let mut queue = Queue::new();
            add(&mut queue, 1, 1, ('a', 1), 5);
            assert!(!queue.has_rival(own));
            queue.push(rival, ('r', 1));
            assert!(queue.has_rival(own));
            assert_eq!(queue.pop().unwrap().0, rival);
            assert!(!queue.has_rival(own));
        }
    }

    #[test]
    fn awaited_tasks_lead_their_job_and_nothing_is_remembered_at_rest() {
        let mut queue = Queue::new();
        for (name, priority) in
            [('a', Large), ('B', LargeAwaited), ('c', Large), ('D', LargeAwaited)]
        {
            queue.push(Share { user: 1, job: 1, priority }, (name, 1));
        }
        assert_eq!(run(&mut queue, 4), "BDac");
        assert!(queue.0.claimants.is_empty());
    }
}
