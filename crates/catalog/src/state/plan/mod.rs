//! Deciding which node copies which group next: repair, then drains, strays, racks and new nodes.
//!
//! Data moves only to a new node, off one that is draining or has no room to repair it, home from a
//! stand-in, or out of a crowded rack. An uneven load alone moves nothing, so no job can set a
//! cluster churning. Each round is planned afresh from the state, does a bounded amount, and costs
//! little when there is nothing to do.

mod grow;
mod loads;

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::NodeId;
use halocline_platform::Space;
use loads::Loads;
pub(super) use loads::share;

use super::{State, Step, groups::Group};
use crate::{GroupId, Racks, Standing};

/// How often one round may look over every node, for each kind of work.
const CHOICES: usize = 256;
/// A node copies one group at a time. It is given the next early, and more only if they are small.
const QUEUE_GROUPS: std::ops::Range<usize> = 2..16;
const QUEUE_BYTES: u64 = 256 << 20;
/// The free space that moves leave for jobs and the catalog, on all but small disks.
const MARGIN_BYTES: u64 = 2 << 30;

/// What a live node has to copy, and the room that it has.
struct Queue {
    groups: usize,
    bytes: u64,
    /// How much more it can take.
    room: u64,
}

impl Queue {
    fn is_full(&self) -> bool {
        self.groups >= if self.bytes < QUEUE_BYTES { QUEUE_GROUPS.end } else { QUEUE_GROUPS.start }
    }

    fn fits(&self, group: &Group) -> bool {
        self.bytes + group.bytes < self.room
    }

    fn push(&mut self, group: &Group) {
        (self.groups, self.bytes) = (self.groups + 1, self.bytes + group.bytes);
    }
}

struct Planner<'a> {
    state: &'a State,
    racks: &'a Racks,
    queues: BTreeMap<NodeId, Queue>,
    /// Worked out when first needed, since that reads every group.
    loads: Option<Loads>,
    /// The members that each group gains in this round.
    gains: BTreeMap<GroupId, Vec<NodeId>>,
    steps: Vec<Step>,
}

impl State {
    /// The next steps, given the nodes that are alive and their disks, and those on which a repair
    /// has failed for lack of room.
    pub fn plan(
        &self,
        live: impl Iterator<Item = (NodeId, Space)>,
        lacks_room: impl Fn(NodeId) -> bool,
        clock_ms: u64,
    ) -> Vec<Step> {
        let racks = &self.racks();
        let is_still =
            self.restless.is_empty() && self.draining.is_empty() && self.growing.is_empty();
        if is_still && self.crowded(racks).next().is_none() {
            return Vec::new();
        }
        let (queues, gains) = (self.queues(live.collect()), BTreeMap::new());
        let mut planner =
            Planner { state: self, racks, queues, loads: None, gains, steps: Vec::new() };
        planner.review();
        planner.repair();
        planner.repair_elsewhere(lacks_room);
        planner.drain();
        planner.fold();
        planner.separate();
        planner.grow(clock_ms);
        planner.steps
    }

    fn queues(&self, disks: Vec<(NodeId, Space)>) -> BTreeMap<NodeId, Queue> {
        // Groups count a brick once for each version that shares it, so room must be counted alike.
        let counted: f64 = disks.iter().map(|(id, _)| self.nodes[id].bytes as f64).sum();
        let used: f64 =
            disks.iter().map(|(_, disk)| disk.total.saturating_sub(disk.free) as f64).sum();
        let sharing = (counted / used.max(1.0)).max(1.0);
        let queue = |(id, Space { free, total })| {
            let room = free.saturating_sub((total / 16).min(MARGIN_BYTES));
            (id, Queue { groups: 0, bytes: 0, room: (room as f64 * sharing) as u64 })
        };
        disks.into_iter().map(queue).collect()
    }
}

impl<'a> Planner<'a> {
    fn restless(&self) -> impl Iterator<Item = (GroupId, &'a Group)> + use<'a> {
        let state = self.state;
        state.restless.iter().map(|&id| (id, state.groups[&id].as_ref()))
    }

    fn loads(&mut self) -> &mut Loads {
        self.loads.get_or_insert_with(|| Loads::of(self.state))
    }

    /// Counts what is under way, and ends what is over or cannot finish.
    fn review(&mut self) {
        for (id, group) in self.restless() {
            for node in group.with(Standing::Filling).chain(group.with(Standing::Arriving)) {
                self.queues.entry(node).and_modify(|queue| queue.push(group));
            }
            let is_unfit = |node| {
                self.state.draining.contains(&node)
                    || self.queues.get(&node).is_some_and(|queue| queue.room == 0)
            };
            if group.with(Standing::Arriving).any(is_unfit) {
                self.steps.push(Step::Abandon { group: id, epoch: group.epoch });
            } else if self.state.needs_review(group) {
                self.steps.push(Step::Review(id));
            }
        }
    }

    /// Fills empty places, the most endangered first, each on the node that has the least to copy.
    fn repair(&mut self) {
        let state = self.state;
        let mut short: Vec<_> =
            self.restless().filter(|(_, group)| group.vacancies(state.copies) > 0).collect();
        short.sort_by_cached_key(|(_, group)| {
            let safe = group.with(Standing::Settled).filter(|node| self.queues.contains_key(node));
            (safe.count(), group.home.is_some())
        });
        let senders: BTreeSet<_> = short.iter().flat_map(|(_, group)| group.members()).collect();
        let places =
            short.into_iter().flat_map(|it| std::iter::repeat_n(it, it.1.vacancies(state.copies)));
        for (id, group) in places.take(CHOICES) {
            let home: Vec<_> = group.home.iter().flat_map(|&home| self.members(home)).collect();
            let to = self.cheapest(id, None, |node, queue, crowds| {
                let is_poor = (state.draining.contains(&node), !queue.fits(group));
                // A former member that has come back probably has the shards already.
                let is_strange = (!group.keepers.contains_key(&node), !home.contains(&node));
                Some((is_poor, crowds, is_strange, queue.bytes, senders.contains(&node)))
            });
            if let Some(to) = to {
                self.assign(id, None, to);
            }
        }
    }

    /// Moves the place of each member that has no room to fill it to a node that has. The member's
    /// good bricks stay readable until the move is over.
    fn repair_elsewhere(&mut self, lacks_room: impl Fn(NodeId) -> bool) {
        let state = self.state;
        let stuck =
            self.restless().filter(|(_, it)| it.leaving.is_none()).filter_map(|(id, it)| {
                Some((id, it, it.with(Standing::Filling).find(|&node| lacks_room(node))?))
            });
        for (id, group, from) in stuck.take(CHOICES) {
            let to = self.cheapest(id, Some(from), |node, queue, crowds| {
                let can_take = takes(state, node, queue, group) && !lacks_room(node);
                can_take.then_some((crowds, queue.bytes))
            });
            if let Some(to) = to {
                self.try_move(id, from, to);
            }
        }
    }

    /// Moves draining nodes' places to the nodes that are least loaded. Strays go home instead.
    fn drain(&mut self) {
        let state = self.state;
        let places = |&node| state.places_of(node).into_iter().map(move |id| (id, node));
        let is_free = |(id, from): &(GroupId, NodeId)| {
            let group = &state.groups[id];
            let follows = |home| state.groups[&home].has_member(*from);
            group.leaving.is_none() && !group.home.is_some_and(follows)
        };
        for (id, from) in state.draining.iter().flat_map(places).filter(is_free).take(CHOICES) {
            let group = &state.groups[&id];
            let to = self.way_home(group).map(|(_, to)| to).or_else(|| {
                self.cheapest(id, Some(from), |node, queue, crowds| {
                    takes(state, node, queue, group).then_some(crowds)
                })
            });
            if let Some(to) = to {
                self.try_move(id, from, to);
            }
        }
    }

    /// Moves strays towards their homes, one member at a time.
    fn fold(&mut self) {
        for (id, group) in self.restless() {
            if let Some((from, to)) = self.way_home(group).filter(|_| self.is_healthy(group)) {
                self.try_move(id, from, to);
            }
        }
    }

    /// Moves one member of each crowded group, from its fullest node, to a rack that has room.
    fn separate(&mut self) {
        let (state, racks) = (self.state, self.racks);
        let ready =
            state.crowded(racks).filter(|(_, it)| it.leaving.is_none() && self.is_healthy(it));
        for (id, group) in ready.take(CHOICES).collect::<Vec<_>>() {
            let surplus = group.members().filter(|&node| racks.crowds(node, group.members()));
            let loads = self.loads();
            let from = surplus.max_by(|&a, &b| loads.bytes(a).total_cmp(&loads.bytes(b)));
            let to = self.cheapest(id, from, |node, queue, crowds| {
                (!crowds && takes(state, node, queue, group)).then_some(())
            });
            if let Some((from, to)) = from.zip(to) {
                self.try_move(id, from, to);
            }
        }
    }

    /// A member of a stray that its home lacks, and a settled member of that home to replace it.
    fn way_home(&self, group: &Group) -> Option<(NodeId, NodeId)> {
        let home = &self.state.groups[&group.home?];
        let is_ready = |node: &NodeId| {
            let queue = self.queues.get(node).filter(|_| home.leaving != Some(*node));
            !group.has_member(*node) && queue.is_some_and(|it| takes(self.state, *node, it, group))
        };
        let to = home.with(Standing::Settled).find(is_ready)?;
        let astray = group.members().filter(|&node| !home.has_member(node));
        Some((astray.min_by_key(|&node| !self.racks.are_together(node, to))?, to))
    }

    /// A group's members, and those that are about to be.
    fn members(&self, id: GroupId) -> impl Iterator<Item = NodeId> {
        let group = &self.state.groups[&id];
        let gains = self.gains.get(&id).into_iter().flatten().copied();
        group.members().chain(group.with(Standing::Arriving)).chain(gains)
    }

    /// Whether a node would be one too many for its rack, in the place that `from` has.
    fn crowds(&self, id: GroupId, from: Option<NodeId>, to: NodeId) -> bool {
        let leaving = [from, self.state.groups[&id].leaving];
        self.racks.crowds(to, self.members(id).filter(|&node| !leaving.contains(&Some(node))))
    }

    fn is_healthy(&self, group: &Group) -> bool {
        group.is_settled(self.state.copies)
            && group.members().all(|node| self.queues.contains_key(&node))
    }

    /// The live outsider with the lowest rank, and among those the one that loads stay evenest on.
    /// `rank` is also told whether the node [`crowds`](Self::crowds).
    fn cheapest<R: Ord>(
        &mut self,
        id: GroupId,
        from: Option<NodeId>,
        rank: impl Fn(NodeId, &Queue, bool) -> Option<R>,
    ) -> Option<NodeId> {
        let members: Vec<_> = self.members(id).collect();
        let outside = self.queues.iter().filter(|(node, _)| !members.contains(node));
        let crowds = |node| !self.racks.is_empty() && self.crowds(id, from, node);
        let ranked: Vec<_> = outside
            .filter_map(|(&node, queue)| Some((rank(node, queue, crowds(node))?, node)))
            .collect();
        let best = ranked.iter().map(|(rank, _)| rank).min()?;
        let (home, loads) = (self.state.groups[&id].home.unwrap_or(id), self.loads());
        let level = ranked.iter().filter(|(rank, _)| rank == best);
        let priced = level.map(|&(_, node)| (loads.price(home, node, 1.0), node));
        priced.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, node)| node)
    }

    /// Starts a move, unless it has to wait for the group or for its target.
    fn try_move(&mut self, id: GroupId, from: NodeId, to: NodeId) -> bool {
        let is_free = !self.gains.contains_key(&id) && !self.queues[&to].is_full();
        let can_start = is_free && self.state.can_move(&self.state.groups[&id], from, to);
        if can_start {
            self.assign(id, Some(from), to);
        }
        can_start
    }

    fn assign(&mut self, id: GroupId, from: Option<NodeId>, to: NodeId) {
        let group = &self.state.groups[&id];
        self.queues.entry(to).and_modify(|queue| queue.push(group));
        self.gains.entry(id).or_default().push(to);
        // A stray counts as being at its home already.
        if group.home.is_none() {
            self.loads().add(id, to, 1.0);
            from.inspect(|&from| self.loads().add(id, from, -1.0));
        }
        self.steps.push(match from {
            Some(from) => Step::Move { group: id, epoch: group.epoch, from, to },
            None => Step::Refill { group: id, to },
        });
    }
}

/// Whether a group may be moved to a node.
fn takes(state: &State, node: NodeId, queue: &Queue, group: &Group) -> bool {
    !state.draining.contains(&node) && queue.fits(group)
}
