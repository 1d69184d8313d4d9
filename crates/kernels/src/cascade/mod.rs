//! The layers of a [`Cascade`], over one slice of a brick's frames.
//!
//! The frames lie end to end in one row of cells. A *round* takes a strip of that row at a time through
//! as many layers as it can, so those between stay in the cache. It ends before a stencil of its own cells.
//! Later rounds need less of the margin, so each takes only the lines that it needs.

mod frames;
mod rounds;

use std::{collections::BTreeMap, ops::Range};

use halocline_core::{Cascade, DType, LayerAction, Needs, Region};

use self::{
    frames::{Band, Frames, Moves},
    rounds::{Place, Rounds},
};
use crate::{Scratch, buffer::Buffer};

/// The cells that go through a round together.
const STRIP: usize = 2048;
/// The cells times the layers of one call, which takes a core about a millisecond.
const WORK: usize = 1 << 22;

/// Computes any number of slices that have the same frames.
pub struct CascadeKernel {
    cascade: Cascade,
    rounds: Rounds,
    frames: Frames,
    /// What each round computes.
    bands: Vec<Vec<Band>>,
    /// For each layer that is a stencil, the first that is equal. That one has the state of them all.
    firsts: Vec<usize>,
    /// The state of each shift, once an input has been given, and of each other stencil for each type.
    moves: BTreeMap<usize, Moves>,
    scratches: BTreeMap<(usize, u8), Scratch>,
    parts: Vec<Buffer>,
    /// Whole rows, of which the first are the inputs', and strips.
    rows: Vec<Buffer>,
    strips: Vec<Buffer>,
    /// The round that is under way, its band, and the cells of that which are done.
    next: (usize, usize, usize),
}

impl CascadeKernel {
    /// For inputs of these types, and what a slice needs of a domain. If it `is_once`, it computes only
    /// one slice, in less memory.
    pub fn new(
        cascade: &Cascade,
        inputs: &[DType],
        domain: &Region,
        needs: Needs,
        is_once: bool,
    ) -> Self {
        let (rounds, frames) =
            (Rounds::new(cascade, inputs, is_once), Frames::new(domain, needs.frames));
        let bands =
            |round: &Range<usize>| frames.bands(needs.layers[round.clone()].iter().flatten());
        let (mut firsts, mut distinct) = (Vec::new(), Vec::<usize>::new());
        for (nth, layer) in cascade.layers.iter().enumerate() {
            let is_equal = |&&other: &&usize| cascade.layers[other].action == layer.action;
            firsts.push(*distinct.iter().find(is_equal).unwrap_or(&nth));
            distinct.extend((firsts[nth] == nth && !layer.reaches().is_empty()).then_some(nth));
        }
        Self {
            cascade: cascade.clone(),
            bands: rounds.layers.iter().map(bands).collect(),
            frames,
            moves: BTreeMap::new(),
            scratches: BTreeMap::new(),
            parts: Vec::new(),
            firsts,
            rows: rounds.row_sizes.iter().map(|_| Buffer::default()).collect(),
            strips: (0..rounds.strips).map(|_| Buffer::default()).collect(),
            rounds,
            next: (0, 0, 0),
        }
    }

    /// About the working memory that it takes for each cell of a slice's frames.
    pub fn cell_bytes(cascade: &Cascade, inputs: &[DType], is_once: bool) -> u64 {
        let rows: usize = Rounds::new(cascade, inputs, is_once).row_sizes.iter().sum();
        let working = frames::WORKING_ROWS * size_of::<f64>();
        match cascade.layers.iter().any(rounds::takes_whole_rows) {
            true => (rows + working) as u64,
            false => rows.max(working) as u64,
        }
    }

    /// The cells that it computes for a slice, in all layers.
    pub fn work(&self) -> usize {
        let cells = |bands: &Vec<Band>| bands.iter().map(|it| it.1.len()).sum::<usize>();
        self.rounds.layers.iter().zip(&self.bands).map(|(round, it)| round.len() * cells(it)).sum()
    }

    /// Where an input's cells in one frame go. They stay there until they are changed.
    pub fn input(&mut self, input: usize, frame: usize) -> &mut [u8] {
        if self.moves.is_empty() {
            self.learn_moves();
        }
        let size = self.rounds.row_sizes[input];
        let row = self.rows[input].reset(self.frames.cells() * size);
        &mut row[bytes(&self.frames.span(frame), size)]
    }

    /// It does so before any row has memory, so that it needs no more than they will.
    fn learn_moves(&mut self) {
        for (nth, layer) in self.cascade.layers.iter().enumerate() {
            if let LayerAction::Stencil(shift) = &layer.action
                && self.firsts[nth] == nth
                && !rounds::takes_whole_rows(layer)
            {
                self.moves.insert(nth, self.frames.moves(shift));
            }
        }
    }

    /// The last layer's cells in one frame.
    pub fn output(&self, frame: usize) -> &[u8] {
        let Some(&(Place::Row(row), dtype)) = self.rounds.values.last() else {
            unreachable!("the last layer has a row")
        };
        &self.rows[row][bytes(&self.frames.span(frame), dtype.size())]
    }

    /// Works for about a millisecond, and says whether the slice is finished. It then starts afresh.
    pub fn advance(&mut self) -> bool {
        let mut work = 0;
        while work < WORK {
            let (round, band, done) = self.next;
            let Some(layers) = self.rounds.layers.get(round).cloned() else {
                self.next = (0, 0, 0);
                return true;
            };
            let Some((_, span)) = self.bands[round].get(band) else {
                self.next = (round + 1, 0, 0);
                continue;
            };
            let is_whole = rounds::takes_whole_rows(&self.cascade.layers[layers.start]);
            let first = span.start + done;
            let cells = first..if is_whole { span.end } else { span.end.min(first + STRIP) };
            work += cells.len() * if is_whole { 8 } else { layers.len() };
            let is_last = cells.end == span.end;
            layers.for_each(|layer| self.compute(layer, &cells));
            self.next = if is_last { (round, band + 1, 0) } else { (round, band, done + STRIP) };
        }
        false
    }

    fn compute(&mut self, nth: usize, cells: &Range<usize>) {
        let Self { cascade, rounds, frames, bands, firsts, moves, rows, strips, next, .. } = self;
        let (layer, (place, dtype)) = (&cascade.layers[nth], rounds.values[cascade.inputs + nth]);
        let mut own = std::mem::take(match place {
            Place::Row(row) => &mut rows[row],
            Place::Strip(strip) => &mut strips[strip],
        });
        let size = dtype.size();
        let output = match place {
            Place::Row(_) => &mut own.reset(frames.cells() * size)[bytes(cells, size)],
            Place::Strip(_) => own.reset(cells.len() * size),
        };
        let input = |input: usize, cells: &Range<usize>| match rounds.values[input] {
            (Place::Row(row), dtype) => &rows[row][bytes(cells, dtype.size())],
            (Place::Strip(strip), _) => &strips[strip][..],
        };
        match &layer.action {
            LayerAction::Map(map) => {
                let mut arguments = [&[][..]; crate::map::ARGUMENTS];
                for (argument, &value) in arguments.iter_mut().zip(&layer.inputs) {
                    *argument = input(value, cells);
                }
                crate::map(map, &arguments, output).expect("no layer can fail");
            }
            LayerAction::Stencil(stencil) => {
                let row = input(layer.inputs[0], &(0..frames.cells()));
                match moves.get(&firsts[nth]) {
                    Some(moves) => moves.apply(dtype, row, cells, output),
                    None => {
                        let input = (rounds.values[layer.inputs[0]].1, row);
                        let room = (
                            &mut self.parts,
                            self.scratches.entry((firsts[nth], input.0 as u8)).or_default(),
                        );
                        frames.apply((stencil, &bands[next.0][next.1].0), input, output, room);
                    }
                }
            }
        }
        match place {
            Place::Row(row) => rows[row] = own,
            Place::Strip(strip) => strips[strip] = own,
        }
    }
}

fn bytes(cells: &Range<usize>, size: usize) -> Range<usize> {
    cells.start * size..cells.end * size
}
