//! Cutting the first axis of a line into runs, each of which makes a line of its own.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use halocline_core::{Index, LineKind, Pools};

/// The runs of an axis. Their results lie along a dimension of their own.
pub struct Runs {
    pub dim: String,
    /// The length of that dimension's chunks.
    pub chunk: u64,
    /// Each run's part of the `places`, or with none of the axis.
    spans: Vec<Range<u64>>,
    places: Option<Vec<u64>>,
}

impl Runs {
    /// Runs of `width` cells, and a last one with the rest.
    pub fn even(dim: &str, len: u64, width: u64) -> Self {
        let spans = (0..len).step_by(width as usize).map(|start| start..len.min(start + width));
        Self { dim: dim.into(), chunk: 1, spans: spans.collect(), places: None }
    }

    /// A run for each of `count` pools.
    pub fn of_pools(dim: &str, Pools { groups, before, after }: &Pools, count: usize) -> Self {
        let (mut pools, len) = (vec![Vec::new(); count], groups.len() as u64);
        for (x, &group) in (0u64..).zip(groups.iter()) {
            pools[group as usize].extend(x.saturating_sub(*before)..len.min(x + 1 + after));
        }
        let spans = pools.iter().scan(0, |end, pool| {
            *end += pool.len() as u64;
            Some(*end - pool.len() as u64..*end)
        });
        let places = Some(pools.concat()).filter(|it| !it.iter().copied().eq(0..len));
        Self { dim: dim.into(), chunk: count as u64, spans: spans.collect(), places }
    }

    pub fn count(&self) -> u64 {
        self.spans.len() as u64
    }

    /// That of the longest. Each line has room for so many.
    pub fn width(&self) -> u64 {
        self.spans.iter().map(|span| span.end - span.start).fold(1, u64::max)
    }

    /// Where each run's line starts. One near the end starts early, so as to stay on the axis.
    fn starts(&self) -> impl Iterator<Item = u64> {
        let last = self.spans[self.spans.len() - 1].end - self.width();
        self.spans.iter().map(move |span| span.start.min(last))
    }

    /// About the most cells of the axis that come with one line, in tiles of this length.
    pub fn reach(&self, tile: u64) -> u64 {
        let width = self.width();
        let Some(places) = &self.places else { return width };
        let tiles = |start: u64| {
            let line = &places[start as usize..][..width as usize];
            BTreeSet::from_iter(line.iter().map(|x| x / tile)).len() as u64
        };
        tile * self.starts().map(tiles).fold(1, u64::max)
    }

    /// The place on an axis from `origin`, for lines along `axis` that follow each other along `outer`.
    pub fn index(&self, origin: u64, outer: usize, axis: usize) -> Index {
        let places = self.places.as_ref().map(|it| Arc::from_iter(it.iter().map(|x| origin + x)));
        let offset = if places.is_some() { 0 } else { origin };
        Index::Runs { outer, axis, starts: self.starts().map(|x| offset + x).collect(), places }
    }

    /// The function that applies `kind` to each run.
    pub fn each(&self, kind: LineKind) -> LineKind {
        let spans = self.spans.iter().zip(self.starts());
        let spans = spans.map(|(span, start)| span.start - start..span.end - start);
        LineKind::InRuns { spans: spans.collect(), width: self.width(), kind: kind.into() }
    }
}
