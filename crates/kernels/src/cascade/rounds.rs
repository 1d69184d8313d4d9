//! Cutting a cascade's layers into rounds, and finding memory for each. It touches no cells.

use std::{collections::BTreeMap, ops::Range};

use halocline_core::{Cascade, DType, Layer, LayerAction, StencilKind};

/// Where the cells of an input or a layer are.
#[derive(Clone, Copy)]
pub enum Place {
    Row(usize),
    /// Only its own round uses it.
    Strip(usize),
}

pub struct Rounds {
    /// Those of each round.
    pub layers: Vec<Range<usize>>,
    /// For each input, and then each layer.
    pub values: Vec<(Place, DType)>,
    /// The size of each row's cells.
    pub row_sizes: Vec<usize>,
    pub strips: usize,
}

/// Whether it is a round by itself, and is made all at once.
pub fn takes_whole_rows(layer: &Layer) -> bool {
    matches!(&layer.action, LayerAction::Stencil(it) if !matches!(it.plain().kind, StencilKind::Shift { .. }))
}

impl Rounds {
    /// If it `is_once`, no later slice needs the inputs, so layers take over their rows too.
    pub fn new(cascade: &Cascade, inputs: &[DType], is_once: bool) -> Self {
        let mut all = Self {
            layers: cut(cascade),
            values: (0..).map(Place::Row).zip(inputs.iter().copied()).collect(),
            row_sizes: inputs.iter().map(|it| it.size()).collect(),
            strips: 0,
        };
        let mut last_reader = vec![usize::MAX; inputs.len() + cascade.layers.len()];
        for (nth, layer) in cascade.layers.iter().enumerate() {
            let may_end = layer.inputs.iter().filter(|&&it| is_once || it >= inputs.len());
            may_end.for_each(|&it| last_reader[it] = nth);
        }
        let (mut free_rows, mut free_strips) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for round in all.layers.clone() {
            // Later strips of this round still read these.
            let mut ended = Vec::new();
            for nth in round.clone() {
                let (layer, size) = (&cascade.layers[nth], cascade.layers[nth].dtype.size());
                let place = if round.contains(&last_reader[inputs.len() + nth]) {
                    let strip = free_strips.pop().unwrap_or(all.strips);
                    all.strips = all.strips.max(strip + 1);
                    Place::Strip(strip)
                } else {
                    Place::Row(free_rows.entry(size).or_default().pop().unwrap_or_else(|| {
                        all.row_sizes.push(size);
                        all.row_sizes.len() - 1
                    }))
                };
                all.values.push((place, layer.dtype));
                for &earlier in &layer.inputs {
                    if last_reader[earlier] == nth {
                        last_reader[earlier] = usize::MAX;
                        match all.values[earlier].0 {
                            Place::Row(row) => ended.push(row),
                            Place::Strip(strip) => free_strips.push(strip),
                        }
                    }
                }
            }
            ended
                .into_iter()
                .for_each(|it| free_rows.entry(all.row_sizes[it]).or_default().push(it));
        }
        all
    }
}

fn cut(Cascade { inputs, layers, .. }: &Cascade) -> Vec<Range<usize>> {
    let mut rounds: Vec<Range<usize>> = Vec::new();
    for (nth, layer) in layers.iter().enumerate() {
        let may_join = |round: &&mut Range<usize>| {
            let waits = !layer.reaches().is_empty() && layer.inputs[0] >= inputs + round.start;
            !waits && !takes_whole_rows(layer) && !takes_whole_rows(&layers[round.start])
        };
        match rounds.last_mut().filter(may_join) {
            Some(round) => round.end += 1,
            None => rounds.push(nth..nth + 1),
        }
    }
    rounds
}
