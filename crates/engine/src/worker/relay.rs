//! Carries that a replica makes from its own totals, where it keeps whole columns along time.
//!
//! A pass that makes a brick's output finds its total on the way. So a node with columns enough for
//! its cores makes each one's bricks in turn, and needs no summary and no message. It combines the
//! same subtrees as the [tree](super::tree), which serves the rest of a column if a brick is not computed.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::Shared};
use halocline_core::{
    Action, BrickId, Column, Counter, Digest, Formula, Layout, Scan, Subtree, error,
};
use halocline_store::Key;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{
    carries::proof,
    run::Run,
    runs::{Answer, Question},
    scan::hash,
};
use crate::{
    crosscheck::{Cost, Role},
    wire::{Face, Portion, Term, Tree},
};

/// Totals wait outside the memory budgets, so only those of this many cells are relayed.
const FACE_CELLS: u64 = 1 << 17;

/// A total that a pass is about to make, and the key under which a summary would store it.
pub struct Promise {
    pub node: usize,
    pub key: Digest,
    pub lanes: Shared<oneshot::Receiver<Vec<Bytes>>>,
}

/// For each scan, the totals of subtrees that together are all of a column so far.
type Totals = BTreeMap<usize, BTreeMap<Subtree, Face>>;

/// What a brick hands to the next when it starts: the totals before it, and its own.
type Baton = (Totals, Vec<Promise>);

pub struct Relay {
    reverse: bool,
    /// The scans that go along time in that direction.
    pub scans: Vec<usize>,
    batons: Mutex<BTreeMap<BrickId, oneshot::Receiver<Baton>>>,
    carries: Mutex<BTreeMap<BrickId, BTreeMap<usize, Face>>>,
}

/// One brick's part in a relay. If it is dropped, the column's later bricks ask the tree.
pub struct Leg<'a> {
    relay: &'a Relay,
    brick: BrickId,
    totals: Totals,
    next: Option<oneshot::Sender<Baton>>,
}

impl Relay {
    /// None unless each of the cores that keep a copy has a few columns.
    pub fn of(formula: &Formula, layout: &Layout, nodes_a_copy: f64, cores: usize) -> Option<Self> {
        let (root, time) = (formula.nodes.len().checked_sub(1)?, layout.time_axis);
        let along_time = |node: usize| match formula.nodes[node].action {
            Action::Scan(Scan { axis, reverse, .. }) if axis == time => Some((node, reverse)),
            _ => None,
        };
        let scans: Vec<_> = formula.in_pass(&[root]).into_iter().filter_map(along_time).collect();
        let &(_, reverse) = scans.last()?;
        let scans = scans.iter().filter(|scan| scan.1 == reverse).map(|scan| scan.0).collect();

        let (cells, cuts) = (&formula.root().wanted, &layout.cuts);
        let across = (0..cells.rank()).filter(|&axis| axis != time);
        let face: u64 = across.map(|axis| cuts[axis].brick.min(cells.len(axis))).product();
        let columns = layout.positions(cells).with(time, 0..1).cells() as f64 / nodes_a_copy;
        let is_wide = layout.deals_columns() && columns >= (2 * cores + 2) as f64;
        let (batons, carries) = Default::default();
        (is_wide && cuts[time].pieces() == 1 && face <= FACE_CELLS).then_some(Self {
            reverse,
            scans,
            batons,
            carries,
        })
    }

    /// Orders a shard's bricks so that only `width` of its columns are under way at once.
    pub fn order(&self, layout: &Layout, bricks: &mut [BrickId], width: usize) {
        let mut columns = BTreeMap::new();
        bricks.sort_by_cached_key(|&brick| {
            let (mut position, count) = (layout.position(brick), columns.len());
            let step = std::mem::take(&mut position[layout.time_axis]);
            let column = *columns.entry(position).or_insert(count);
            (column / width, if self.reverse { !step } else { step })
        });
    }

    pub fn carry(&self, node: usize, brick: BrickId) -> Option<Face> {
        self.carries.lock().get(&brick)?.get(&node).cloned()
    }
}

impl Drop for Leg<'_> {
    fn drop(&mut self) {
        self.relay.carries.lock().remove(&self.brick);
    }
}

impl Run {
    /// Waits for the totals of the brick before this one, if this node has taken that up.
    pub async fn leg(self: &Arc<Self>, brick: BrickId) -> Option<Leg<'_>> {
        let relay = self.relay.as_ref()?;
        // A rerun finds most totals stored, and links most bricks.
        self.forerunner(Key::in_lineage(self.lineage, brick).lineage_key).is_none().then_some(())?;
        let (next, baton) = oneshot::channel();
        let column = self.column(relay.scans[0], brick).ok()?;
        if column.dependants() > 0 {
            relay.batons.lock().insert(brick, baton);
        }
        let mut leg = Leg { relay, brick, totals: Totals::new(), next: Some(next) };
        let has_carry =
            |&node: &usize| self.column(node, brick).is_ok_and(|it| it.has_carry(it.leaf()));
        if !relay.scans.iter().any(has_carry) {
            return Some(leg);
        }

        let (mut position, time) = (self.layout.position(brick), self.layout.time_axis);
        position[time] = if relay.reverse { position[time] + 1 } else { position[time] - 1 };
        let (before, leaf) =
            (self.layout.brick_at(&position), Subtree { level: 0, index: position[time] });
        let baton = relay.batons.lock().remove(&before)?;
        let (mut totals, promises) = baton.await.ok()?;
        for Promise { node, lanes, .. } in promises {
            let face = confirmed(node, before, lanes.await.ok()?);
            totals.entry(node).or_default().insert(leaf, face);
        }
        let run = self.clone();
        let combining = self.account.compute(self.local.workers(), move || {
            let carries = totals.iter_mut().filter_map(|(&node, known)| {
                let column = run.column(node, brick).ok()?;
                let join = |earlier, later| run.join(node, earlier, later);
                Some((node, Known { column: &column, known, join }.carry(column.leaf())?))
            });
            (carries.collect(), totals)
        });
        let (carries, totals) = combining.await;
        relay.carries.lock().insert(brick, carries);
        leg.totals = totals;
        Some(leg)
    }

    /// Hands on the totals of a pass that is starting. They serve as its summaries too.
    pub fn hand_on(self: &Arc<Self>, mut leg: Leg, promises: Vec<Promise>) {
        let brick = leg.brick;
        // These totals have no witness, so they serve only if the balance is check enough.
        let is_summariser = self.replicas(brick).first() == Some(self.local.me())
            && !self.crosscheck.always_checks(Cost::ConfirmedPass);
        for &Promise { node, key, ref lanes } in promises.iter().filter(|_| is_summariser) {
            let Ok(column) = self.column(node, brick) else { continue };
            let tree = Tree { node, column: column.id(), portion: Portion::All };
            let stopped = move |_| error!(Unavailable, "brick {brick} was not finished");
            let (run, lanes) = (self.clone(), lanes.clone().map(move |it| it.map_err(stopped)));
            let making = async move {
                let lanes = lanes.inspect(|_| run.exchange.add(Counter::TotalsComputed, 1));
                Ok(Answer::Face(confirmed(node, brick, run.total(key, lanes).await?)))
            };
            let question = Question::Face { tree, term: Term::Brick(brick), role: Role::Author };
            drop(self.answer(question, making.boxed()));
        }
        drop(leg.next.take().map(|next| next.send((std::mem::take(&mut leg.totals), promises))));
    }
}

fn confirmed(node: usize, brick: BrickId, lanes: Vec<Bytes>) -> Face {
    Face { proof: proof(node, brick, hash(&lanes)), lanes, rounds: 0 }
}

/// One scan's totals so far.
struct Known<'a, Join> {
    column: &'a Column<'a>,
    known: &'a mut BTreeMap<Subtree, Face>,
    join: Join,
}

impl<Join: Fn(Face, Face) -> Face> Known<'_, Join> {
    /// None if there is none, or a total is lacking.
    fn carry(&mut self, subtree: Subtree) -> Option<Face> {
        let [parent, sibling] = self.column.carry_terms(subtree);
        let earlier = parent.map_or(Some(None), |parent| self.carry(parent).map(Some))?;
        let Some(sibling) = sibling else { return earlier };
        let later = self.take(sibling)?;
        self.known.insert(sibling, later.clone());
        earlier.into_iter().chain([later]).reduce(&self.join)
    }

    /// A subtree's total. Its parts are not needed again.
    fn take(&mut self, subtree: Subtree) -> Option<Face> {
        if subtree.level == 0 || self.known.contains_key(&subtree) {
            return self.known.remove(&subtree);
        }
        let children = self.column.children(subtree).into_iter().flatten();
        let totals: Option<Vec<_>> = children.map(|child| self.take(child)).collect();
        totals?.into_iter().reduce(&self.join)
    }
}
