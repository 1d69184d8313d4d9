//! Hashes that stand for cells without reading or computing them, one for each slab.
//!
//! A *slab* is a brick's tiles at one position along time. A stored slab's mark is a hash of its tiles'
//! hashes. A computed one's hashes the marks, carries and halos that it depends on.

use std::{collections::BTreeMap, ops::Range};

use halocline_core::{Action, Digest, Node, Region, Result, Scan, Stencil};
use halocline_kernels::tile;
use halocline_platform::Account;
use halocline_store::{Brick, Contents, Store};

use super::{
    carries::Carry,
    halos::Halo,
    scan::hash,
    task::{Part, Supply, Task},
};
use crate::wire::Marks;

impl Marks {
    fn of(Contents { dtype, tiling, tiles, .. }: &Contents, cells: &Region, time: usize) -> Self {
        let (all, touched) = (tiling.positions(), tiling.touching(cells));
        let first = touched.0[time].start;
        let numbers: Vec<u64> =
            touched.with(time, first..first + 1).points().map(|it| all.place(&it)).collect();
        let stride = all.cells_over(time + 1..all.rank());
        // A tile's hash is of its bytes, which say nothing of their type or shape.
        let across =
            [&tiling.region, cells, &tiling.tile(&all.start())].map(|it| it.with(time, 0..0));
        let across = Digest::of_value(&(dtype, across));
        let mut bytes = Vec::new();
        let mark = |slab: u64| {
            let (stored, wanted) = (tiling.span(time, slab), &cells.0[time]);
            bytes.clear();
            bytes.extend(across.0);
            bytes.extend([stored.start, stored.end].into_iter().flat_map(u64::to_le_bytes));
            for number in &numbers {
                bytes.extend(tiles[(number + (slab - first) * stride) as usize].0);
            }
            (stored.start.max(wanted.start)..stored.end.min(wanted.end), tile::hash(&bytes))
        };
        Self(touched.0[time].clone().map(mark).collect())
    }

    /// The slabs that overlap a span of time.
    pub fn within(&self, span: &Range<u64>) -> &[(Range<u64>, Digest)] {
        let rest = &self.0[self.0.partition_point(|(slab, _)| slab.end <= span.start)..];
        &rest[..rest.partition_point(|(slab, _)| slab.start < span.end)]
    }
}

/// A task whose stored bricks are open, and whose marks are known. Both are by node.
pub struct Opened {
    pub task: Task,
    pub bricks: BTreeMap<usize, Brick>,
    pub marks: BTreeMap<usize, Marks>,
    /// For each scan along time, in its own order, a hash of each slab and all before it in the brick.
    pub prefixes: BTreeMap<usize, Vec<Digest>>,
}

impl Task {
    pub async fn open(self, account: &Account) -> Result<Opened> {
        let (store, account) = (self.run.local.store.clone(), account.clone());
        store.blocking(move |store| self.open_now(store, &account)).await
    }

    /// As [`Task::open`], but it blocks.
    pub fn open_now(self, store: &Store, account: &Account) -> Result<Opened> {
        let nodes: Vec<usize> = self.parts.keys().copied().collect();
        let (bricks, marks, prefixes) = Default::default();
        let mut opened = Opened { task: self, bricks, marks, prefixes };
        for node in nodes {
            let (run, Part { cells, supply, .. }) = (&opened.task.run, &opened.task.parts[&node]);
            let marks = match supply {
                Supply::Stored(source) => {
                    let brick = run.open_now(store, *source, account)?;
                    let marks = Marks::of(brick.contents(), cells, run.layout.time_axis);
                    opened.bricks.insert(node, brick);
                    marks
                }
                _ => opened.mark(node)?,
            };
            opened.marks.insert(node, marks);
        }
        Ok(opened)
    }
}

impl Opened {
    fn mark(&mut self, node: usize) -> Result<Marks> {
        let (run, Part { cells, key, supply }) = (&self.task.run, &self.task.parts[&node]);
        let (time, tiling) = (run.layout.time_axis, run.layout.tiling(cells));
        let spans: Vec<_> =
            tiling.positions().0[time].clone().map(|slab| tiling.span(time, slab)).collect();
        let slabs = spans.iter().map(|span| cells.with(time, span.clone()));
        let hashes: Vec<_> = match (&self.task.node(node).action, supply) {
            (Action::Gather(gather), _) if gather.axes().any(|axis| axis == Some(time)) => {
                slabs.map(|slab| run.table_hash(node, gather, &slab)).collect::<Result<_>>()?
            }
            (Action::Gather(_), Supply::Promise(table)) => vec![*table; spans.len()],
            (Action::Map(_), _) => spans.iter().map(|span| self.inputs(node, span)).collect(),
            (Action::Scan(scan), Supply::Carry(carry)) if scan.axis == time => {
                let prefixes = self.prefixes(node, *scan, carry, &spans);
                let carry = carry.carry.as_ref().map(|carry| hash(&carry.lanes));
                let mut hashes: Vec<_> =
                    prefixes.iter().map(|prefix| Digest::of_value(&(prefix, carry))).collect();
                if scan.reverse {
                    hashes.reverse();
                }
                self.prefixes.insert(node, prefixes);
                hashes
            }
            (Action::Scan(scan), Supply::Carry(carry)) => self.across(node, *scan, carry, &spans),
            (Action::Stencil(stencil), Supply::Halos(halos)) => {
                slabs.map(|slab| self.around(node, stencil, halos, &slab)).collect()
            }
            _ => vec![*key; spans.len()],
        };
        let base = run.key(node, "slab", &cells.with(time, 0..0), &());
        let mark = |(span, hash)| {
            let mark = Digest::of_value(&(base, &span, hash));
            (span, mark)
        };
        Ok(Marks(spans.into_iter().zip(hashes).map(mark).collect()))
    }

    /// The hash of a node's inputs in a span of time.
    fn inputs(&self, node: usize, span: &Range<u64>) -> Digest {
        let marks = self.task.node(node).inputs.iter().map(|input| self.marks[input].within(span));
        Digest::of_value(&marks.collect::<Vec<_>>())
    }

    fn prefixes(
        &self,
        node: usize,
        scan: Scan,
        carry: &Carry,
        spans: &[Range<u64>],
    ) -> Vec<Digest> {
        let across = self.task.parts[&node].cells.with(scan.axis, 0..0);
        let seed = carry.seed.as_ref().map(|seed| hash(&seed.lanes));
        let mut prefix = self.task.run.key(node, "prefix", &across, &seed);
        let mut spans: Vec<_> = spans.iter().collect();
        if scan.reverse {
            spans.reverse();
        }
        let extend = |span| {
            prefix = Digest::of_value(&(prefix, span, self.inputs(node, span)));
            prefix
        };
        spans.into_iter().map(extend).collect()
    }

    /// For a scan across time. Each lane lies in one slab, and brings its part of the carry and seed.
    fn across(&self, node: usize, scan: Scan, carry: &Carry, spans: &[Range<u64>]) -> Vec<Digest> {
        let (layout, cells) = (&self.task.run.layout, &self.task.parts[&node].cells);
        let (time, lanes) =
            (layout.time_axis, layout.tiling(cells).positions().with(scan.axis, 0..1));
        let mut faces = vec![Vec::new(); spans.len()];
        for (lane, position) in lanes.points().enumerate() {
            let parts = [&carry.carry, &carry.seed]
                .map(|face| Some(tile::hash(&face.as_ref()?.lanes[lane])));
            faces[(position[time] - lanes.0[time].start) as usize].push(parts);
        }
        let slab = |(span, faces)| Digest::of_value(&(self.inputs(node, span), faces));
        spans.iter().zip(faces).map(slab).collect()
    }

    fn around(&self, node: usize, stencil: &Stencil, halos: &[Halo], slab: &Region) -> Digest {
        let (Node { inputs, domain, .. }, time) =
            (self.task.node(node), self.task.run.layout.time_axis);
        let window = stencil.window(domain, slab);
        let mut spans: Vec<_> = window.parts.iter().map(|(part, _)| &part.0[time]).collect();
        spans.dedup();
        let all = || halos.iter().map(|halo| &halo.marks).chain([&self.marks[&inputs[0]]]);
        let marks = spans.into_iter().flat_map(|span| all().flat_map(|marks| marks.within(span)));
        stencil.hash_with(&window, &marks.collect::<Vec<_>>())
    }
}
