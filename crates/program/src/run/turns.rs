//! Counts each lane's turns, so that the limit does not depend on which lines are run together.

use super::mask::{GROUP, GROUPS, Group, Mask, group_of, put};

pub struct Turns {
    limit: u64,
    by_lane: [Group; GROUPS],
    /// Turns that the same lanes have taken one after another, and which are not yet in `by_lane`.
    recent: u64,
    takers: Mask,
    /// No lane has taken more.
    most: u64,
}

impl Turns {
    pub fn new(limit: u64) -> Self {
        Self { limit, by_lane: [[0; _]; _], recent: 0, takers: Mask::NONE, most: 0 }
    }

    pub fn limit(&self) -> u64 {
        self.limit
    }

    pub fn clear(&mut self) {
        if self.most > 0 {
            *self = Self::new(self.limit);
        }
    }

    /// Has some lanes take as many turns each.
    #[inline(always)]
    pub fn take(&mut self, count: u64, lanes: Mask) {
        if !lanes.zip(self.takers, |a, b| a ^ b).is_empty() {
            self.settle();
            self.takers = lanes;
        }
        self.recent += count;
        self.most += count;
    }

    /// Has each of some lanes take its own number.
    #[inline(always)]
    pub fn take_each(&mut self, lanes: Mask, count: impl Fn(usize) -> u64) {
        let mut most = 0;
        lanes.each_lane(|lane| {
            self.by_lane[lane / GROUP][lane % GROUP] += count(lane);
            most = count(lane).max(most);
        });
        self.most += most;
    }

    #[inline(always)]
    fn settle(&mut self) {
        let recent = std::mem::take(&mut self.recent);
        self.takers.each_group(
            #[inline(always)]
            |group, bits| {
                let turns = &mut self.by_lane[group];
                put(bits, &group_of(|lane| turns[lane] + recent), turns);
            },
        );
    }

    /// The lowest of the lanes still `alive` that has passed the limit.
    #[inline(always)]
    pub fn first_past_limit(&mut self, alive: Mask) -> Option<usize> {
        if self.most <= self.limit { None } else { self.find_past_limit(alive) }
    }

    #[cold]
    fn find_past_limit(&mut self, alive: Mask) -> Option<usize> {
        self.settle();
        let (turns, mut first) = (self.by_lane.as_flattened(), None);
        // It stays above 0, so that the counts are cleared for the next lines.
        self.most = 1;
        alive.each_lane(|lane| match first {
            None if turns[lane] > self.limit => first = Some(lane),
            None => self.most = self.most.max(turns[lane]),
            Some(_) => {}
        });
        first
    }
}
