//! Hashes that stand for cells without reading or computing them, one for each slab.
//!
//! A stored slab's *fingerprint* hashes its tiles' hashes. A computed slab's hashes the fingerprints,
//! carries and halos that it depends on. So a rerun can tell which slabs have changed from the
//! bricks' indexes alone.

use std::{collections::BTreeMap, ops::Range};

use halocline_core::{Action, Course, Digest, Operator, Region, Result, Stencil};
use halocline_kernels::tile;
use halocline_store::Contents;

use super::{BrickInputs, Carry, Halo, Part, Supplied};
use crate::wire::{Fingerprints, SlabFingerprint, hash_lanes};

/// The fingerprints of every operator in one brick. Both maps are by operator.
#[derive(Default)]
pub struct BrickFingerprints {
    slabs: BTreeMap<usize, Fingerprints>,
    prefixes: BTreeMap<usize, Vec<Digest>>,
}

impl BrickFingerprints {
    /// `contents` gives the index of the stored brick that an operator reads.
    pub fn new<'a>(inputs: &BrickInputs, contents: impl Fn(usize) -> &'a Contents) -> Result<Self> {
        let mut all = Self::default();
        for (&operator, part) in &inputs.parts {
            let slabs = match part.supplied {
                Supplied::Stored(_) => {
                    of_stored(contents(operator), &part.cells, inputs.plan.time_axis())
                }
                _ => all.of_computed(inputs, operator)?,
            };
            all.slabs.insert(operator, slabs);
        }
        Ok(all)
    }

    pub fn of(&self, operator: usize) -> &Fingerprints {
        &self.slabs[&operator]
    }

    /// For a scan along time, a hash of each slab's input and of all before it in the brick, in the
    /// scan's own order. They leave out the carry, so they are the cache keys of checkpoints.
    pub fn prefixes(&self, operator: usize) -> Option<&[Digest]> {
        self.prefixes.get(&operator).map(Vec::as_slice)
    }

    /// The key of each slab of the output's brick. They are stored with the brick.
    pub fn output_slab_keys(&self, inputs: &BrickInputs) -> Vec<Digest> {
        let plan = &inputs.plan;
        let cells = plan.stage().cells_of(inputs.brick);
        let root = self.of(plan.root());
        let key = |times: &Range<u64>| {
            let slab = cells.with(plan.time_axis(), times.clone());
            plan.stage().cache_key(&slab, &("output slab", root.within(times)))
        };
        plan.slab_times(&cells).iter().map(key).collect()
    }

    fn of_computed(&mut self, inputs: &BrickInputs, operator: usize) -> Result<Fingerprints> {
        let (plan, Part { cells, key, supplied }) = (&inputs.plan, inputs.part(operator));
        let (this, time, spans) =
            (plan.operator(operator), plan.time_axis(), plan.slab_times(cells));
        let slabs = spans.iter().map(|times| cells.with(time, times.clone()));
        let hashes: Vec<_> = match (&this.action, supplied) {
            (_, Supplied::Deferred(hashes)) => {
                hashes.iter().copied().cycle().take(spans.len()).collect()
            }
            (Action::Map(_) | Action::Chain(_) | Action::Run(_), _) => {
                spans.iter().map(|times| self.hash_inputs(this, times)).collect()
            }
            (action, Supplied::Carry(carry)) => match action.course().expect("it is a scan") {
                scan if scan.axis == time => self.along_time(inputs, operator, scan, carry, &spans),
                scan => {
                    let lanes = plan.layout().tiling(cells).positions().with(scan.axis, 0..1);
                    self.across_time(this, &lanes, time, carry, &spans)
                }
            },
            (Action::Stencil(stencil), Supplied::Halos(halos)) => {
                slabs.map(|slab| self.around(this, stencil, halos, &slab, time)).collect()
            }
            // Any change to a brick of lines or blocks may change any of its results.
            _ => vec![*key; spans.len()],
        };
        assert_eq!(hashes.len(), spans.len());
        let base = plan.cache_key(operator, "slab", &cells.with(time, 0..0), &());
        let fingerprint = |(times, hash)| SlabFingerprint {
            hash: Digest::of_value(&(base, &times, hash)),
            times,
        };
        Ok(Fingerprints(spans.into_iter().zip(hashes).map(fingerprint).collect()))
    }

    /// The hash of an operator's inputs at some times.
    fn hash_inputs(&self, operator: &Operator, times: &Range<u64>) -> Digest {
        let inputs = operator.inputs.iter().map(|input| self.slabs[input].within(times));
        Digest::of_value(&inputs.collect::<Vec<_>>())
    }

    /// A slab of a scan along time depends on the carry, and on every slab that the scan met before it.
    fn along_time(
        &mut self,
        inputs: &BrickInputs,
        operator: usize,
        scan: Course,
        carry: &Carry,
        spans: &[Range<u64>],
    ) -> Vec<Digest> {
        let across = inputs.part(operator).cells.with(scan.axis, 0..0);
        let seed = carry.seed.as_ref().map(|seed| hash_lanes(&seed.lanes));
        let mut prefix = inputs.plan.cache_key(operator, "prefix", &across, &seed);
        let mut spans: Vec<_> = spans.iter().collect();
        if scan.reverse {
            spans.reverse();
        }
        let mut prefixes = Vec::new();
        for times in spans {
            let slab = self.hash_inputs(inputs.plan.operator(operator), times);
            prefix = Digest::of_value(&(prefix, times, slab));
            prefixes.push(prefix);
        }
        let carry = carry.carry.as_ref().map(|carry| carry.key());
        let mut hashes: Vec<_> = prefixes.iter().map(|it| Digest::of_value(&(it, carry))).collect();
        if scan.reverse {
            hashes.reverse();
        }
        self.prefixes.insert(operator, prefixes);
        hashes
    }

    /// Each lane of any other scan lies in one slab, which depends on that lane's carry and seed.
    fn across_time(
        &self,
        operator: &Operator,
        lanes: &Region,
        time: usize,
        carry: &Carry,
        spans: &[Range<u64>],
    ) -> Vec<Digest> {
        let mut carries = vec![Vec::new(); spans.len()];
        for (lane, position) in lanes.points().enumerate() {
            let hashes = [&carry.carry, &carry.seed]
                .map(|partial| Some(tile::hash(&partial.as_ref()?.lanes[lane])));
            carries[(position[time] - lanes.0[time].start) as usize].push(hashes);
        }
        let slab =
            |(times, carries)| Digest::of_value(&(self.hash_inputs(operator, times), carries));
        spans.iter().zip(carries).map(slab).collect()
    }

    /// A slab of a stencil depends on its input and its halos at the times that its window reaches.
    fn around(
        &self,
        operator: &Operator,
        stencil: &Stencil,
        halos: &[Halo],
        slab: &Region,
        time: usize,
    ) -> Digest {
        let window = stencil.window(&operator.domain, slab);
        let mut spans: Vec<_> = window.parts.iter().map(|(part, _)| &part.0[time]).collect();
        spans.dedup();
        let all =
            || halos.iter().map(|halo| &halo.fingerprints).chain([self.of(operator.inputs[0])]);
        let reached = spans.into_iter().flat_map(|times| all().flat_map(|it| it.within(times)));
        stencil.hash_with(&window, &reached.collect::<Vec<_>>())
    }
}

/// The fingerprints of some cells of a stored brick.
pub fn of_stored(contents: &Contents, cells: &Region, time: usize) -> Fingerprints {
    let Contents { dtype, tiling, tiles, .. } = contents;
    let (all, touched) = (tiling.positions(), tiling.touching(cells));
    let first = touched.0[time].start;
    let first_slab = touched.with(time, first..first + 1);
    let numbers: Vec<u64> = first_slab.points().map(|it| all.place(&it)).collect();
    let stride = all.cells_over(time + 1..all.rank());
    // A tile's hash is of its bytes, which say nothing of their type or shape.
    let across = [&tiling.region, cells, &tiling.tile(&all.start())].map(|it| it.with(time, 0..0));
    let across = Digest::by_names(&(dtype, across));
    let mut bytes = Vec::new();
    let fingerprint = |slab: u64| {
        let (stored, wanted) = (tiling.span(time, slab), &cells.0[time]);
        bytes.clear();
        bytes.extend(across.0);
        bytes.extend([stored.start, stored.end].into_iter().flat_map(u64::to_le_bytes));
        for number in &numbers {
            bytes.extend(tiles[(number + (slab - first) * stride) as usize].0);
        }
        let times = stored.start.max(wanted.start)..stored.end.min(wanted.end);
        SlabFingerprint { times, hash: tile::hash(&bytes) }
    };
    Fingerprints(touched.0[time].clone().map(fingerprint).collect())
}
