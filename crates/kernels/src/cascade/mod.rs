//! The layers of a [`Cascade`], over one slice of a brick's frames.
//!
//! The frames lie end to end in one row of cells. A *round* takes a strip of that row at a time through
//! as many layers as it can, so those between stay in the cache. It ends before a stencil of its own cells.

mod frames;
mod rounds;

use std::ops::Range;

use halocline_core::{Cascade, DType, LayerAction, Region, StencilKind};

use self::{
    frames::{Frames, Moves},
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
    /// For each layer that is a stencil, the first that is equal. That one has the state of them all.
    firsts: Vec<usize>,
    states: Vec<Option<State>>,
    /// Whole rows, of which the first are the inputs', and strips.
    rows: Vec<Buffer>,
    strips: Vec<Buffer>,
    /// The round that is under way, and its next cell.
    next: (usize, usize),
}

enum State {
    Shift(Moves),
    Other(Box<Scratch>),
}

impl CascadeKernel {
    /// For inputs of these types, and these frames in a domain.
    pub fn new(cascade: &Cascade, inputs: &[DType], domain: &Region, frames: Vec<Region>) -> Self {
        let rounds = Rounds::new(cascade, inputs);
        let (mut firsts, mut distinct) = (Vec::new(), Vec::<usize>::new());
        for (nth, layer) in cascade.layers.iter().enumerate() {
            let is_equal = |&&other: &&usize| cascade.layers[other].action == layer.action;
            firsts.push(*distinct.iter().find(is_equal).unwrap_or(&nth));
            distinct.extend((firsts[nth] == nth && !layer.reaches().is_empty()).then_some(nth));
        }
        Self {
            cascade: cascade.clone(),
            frames: Frames::new(domain, frames),
            states: firsts.iter().map(|_| None).collect(),
            firsts,
            rows: rounds.row_sizes.iter().map(|_| Buffer::default()).collect(),
            strips: (0..rounds.strips).map(|_| Buffer::default()).collect(),
            rounds,
            next: (0, 0),
        }
    }

    /// About the working memory that it takes for each cell of a slice's frames.
    pub fn cell_bytes(cascade: &Cascade, inputs: &[DType]) -> u64 {
        let rows: usize = Rounds::new(cascade, inputs).row_sizes.iter().sum();
        (rows + frames::WORKING_ROWS * size_of::<f64>()) as u64
    }

    /// Where an input's cells in one frame go. They stay there until they are changed.
    pub fn input(&mut self, input: usize, frame: usize) -> &mut [u8] {
        let size = self.rounds.row_sizes[input];
        let row = self.rows[input].reset(self.frames.cells() * size);
        &mut row[bytes(&self.frames.span(frame), size)]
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
            let (round, first) = self.next;
            let Some(layers) = self.rounds.layers.get(round).cloned() else {
                self.next = (0, 0);
                return true;
            };
            let is_whole = rounds::takes_whole_rows(&self.cascade.layers[layers.start]);
            let all = self.frames.cells();
            let cells = first..if is_whole { all } else { all.min(first + STRIP) };
            work += cells.len() * if is_whole { 8 } else { layers.len() };
            self.next = if cells.end == all { (round + 1, 0) } else { (round, cells.end) };
            layers.for_each(|layer| self.compute(layer, &cells));
        }
        false
    }

    fn compute(&mut self, nth: usize, cells: &Range<usize>) {
        let Self { cascade, rounds, frames, firsts, states, rows, strips, .. } = self;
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
                let state = states[firsts[nth]].get_or_insert_with(|| match stencil.plain().kind {
                    StencilKind::Shift { .. } => State::Shift(frames.moves(stencil)),
                    _ => State::Other(Box::default()),
                });
                match state {
                    State::Shift(moves) => moves.apply(dtype, row, cells, output),
                    State::Other(scratch) => {
                        let input = (rounds.values[layer.inputs[0]].1, row);
                        frames.apply(stencil, input, output, scratch);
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
