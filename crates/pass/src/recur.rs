//! A user's step with state, run through a lane of tiles one place of its axis at a time.

use std::{
    mem,
    task::{Poll, ready},
};

use bytes::Bytes;
use halocline_core::{DType, Operator, Recur, Region, Result};
use halocline_kernels::transpose;
use halocline_program::Input;

use crate::{Buffer, Tile, run::Runner, scan::Walker};

pub struct Stepper {
    pub runner: Runner,
    axis: usize,
    /// The output that the operator gives.
    output: usize,
    /// The size of a cell of each state.
    states: Vec<usize>,
    /// The step of the present tile that comes next.
    next: usize,
    /// The states after it.
    new: Vec<Buffer>,
    /// The tile's inputs and its output with the axis first, if it is not.
    turned: Vec<Buffer>,
    results: Buffer,
}

impl Stepper {
    /// `inputs` are the types of the operator's.
    pub fn new(recur: &Recur, inputs: &[DType], runner: Runner) -> Self {
        let buffers = |count| Vec::from_iter((0..count).map(|_| Buffer::default()));
        let (cells, states) = inputs.split_at(inputs.len() - recur.states);
        Self {
            runner,
            axis: recur.axis,
            output: recur.run.outputs[0],
            states: states.iter().map(|it| it.size()).collect(),
            next: 0,
            new: buffers(states.len()),
            turned: buffers(cells.len()),
            results: Buffer::default(),
        }
    }
}

/// Exchanges the first two axes of cells that have these lengths on them.
fn turn(from: &[u8], to: &mut [u8], [rows, columns]: [usize; 2]) {
    let size = from.len() / (rows * columns);
    transpose((from, columns * size), (to, rows * size), [rows, columns], size);
}

fn copy_of(bytes: &[u8]) -> Buffer {
    let mut copy = Buffer::new(bytes.len());
    copy.copy_from_slice(bytes);
    copy
}

impl Walker for Stepper {
    /// Each state, for each cell of the lane's cross-section. There are none before the first step.
    type Lane = Vec<Buffer>;

    fn open(&mut self, cells: &Region, [_, seed, saved]: [Option<&[u8]>; 3]) -> Self::Lane {
        let face = (cells.cells() / cells.len(self.axis)) as usize;
        let Some(mut bytes) = saved.or(seed) else { return Vec::new() };
        let next = |size: &usize| bytes.split_off(..face * size).expect("it has each state");
        self.states.iter().map(next).map(copy_of).collect()
    }

    fn save(states: &mut Self::Lane) -> Bytes {
        Vec::from_iter(states.iter().map(|it| &it[..])).concat().into()
    }

    fn feed(
        &mut self,
        states: &mut Self::Lane,
        operator: &Operator,
        inputs: &[&Tile],
        mut output: Option<&mut Tile>,
    ) -> Poll<Result<()>> {
        let (axis, tile) = (self.axis, &inputs[0].region);
        let (outer, len) = (tile.cells_over(0..axis) as usize, tile.len(axis) as usize);
        let (cells, firsts) = inputs.split_at(self.turned.len());
        if states.is_empty() {
            // The first states are the same all along the axis.
            let first = tile.with(axis, tile.0[axis].start..tile.0[axis].start + 1);
            for (input, &size) in firsts.iter().zip(&self.states) {
                let mut state = Buffer::new(first.cells() as usize * size);
                halocline_core::copy_cells((tile, &input.cells), (&first, &mut state), size);
                states.push(state);
            }
        }
        if !self.runner.is_paused() && outer > 1 {
            for (input, turned) in cells.iter().zip(&mut self.turned) {
                turn(&input.cells, turned.reset(input.cells.len()), [outer, len]);
            }
            self.results.reset(output.as_ref().map_or(0, |it| it.cells.len()));
        }
        let mut face = tile.clone();
        while self.next < len {
            let (step, x) = (self.next, tile.0[axis].start + self.next as u64);
            face.0[axis] = x..x + 1;
            let part = |all: usize| all / len * step..all / len * (step + 1);
            let along = cells.iter().zip(&self.turned).map(|(tile, turned)| {
                let all = if outer > 1 { turned } else { &tile.cells };
                &all[part(all.len())]
            });
            let inputs =
                Vec::from_iter(along.chain(states.iter().map(|it| &it[..])).map(Input::Lines));
            let mut result = output.as_mut().map(|tile| {
                let all = if outer > 1 { &mut self.results } else { &mut tile.cells };
                let part = part(all.len());
                &mut all[part]
            });
            let new = self.new.iter_mut().zip(&*states).map(|(new, old)| new.reset(old.len()));
            let further =
                result.take_if(|_| self.output >= states.len()).map(|it| (self.output, it));
            ready!(self.runner.advance(operator, &face, &inputs, new.enumerate().chain(further)))?;
            if let Some(result) = result {
                result.copy_from_slice(&self.new[self.output]);
            }
            mem::swap(states, &mut self.new);
            self.next += 1;
        }
        self.next = 0;
        if let Some(output) = output.filter(|_| outer > 1) {
            turn(&self.results, &mut output.cells, [len, outer]);
        }
        Poll::Ready(Ok(()))
    }

    fn finish(&mut self, mut states: Self::Lane) -> Bytes {
        Self::save(&mut states)
    }
}
