//! Cutting the first axis of a line into runs, each of which makes a line of its own.

use std::{mem::replace, ops::Range, sync::Arc};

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

/// How bricks of runs take the tiles of their axis.
#[derive(Clone, Copy)]
pub struct Share {
    /// The length of those tiles.
    pub tile: u64,
    /// The runs in a brick.
    pub runs: u64,
    /// The most cells of the axis that come with one brick.
    pub reach: u64,
    /// Those that come with all the bricks.
    fetched: u64,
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
    pub fn reach(&self, axis: &Range<u64>, tile: u64) -> u64 {
        if self.places.is_some() { self.in_bricks(axis, tile, 1).reach } else { self.width() }
    }

    /// A way to fetch each tile only a few times, with about `most` cells of the axis for a brick.
    /// Its tiles are shorter than `tile`, down to `least`, only if that is worth a copy.
    pub fn share(&self, axis: &Range<u64>, [least, tile]: [u64; 2], most: u64) -> Share {
        let (len, width) = (axis.end - axis.start, self.width());
        let joined = |tile| {
            let mut best = self.in_bricks(axis, tile, 1);
            // Wide windows make much work of few cells, which is still to be spread over the nodes.
            while best.fetched > 2 * len && best.runs < self.count().min(2 * most / width) {
                let more = self.in_bricks(axis, tile, 2 * best.runs);
                if more.reach > most.max(best.reach) {
                    break;
                }
                best = more;
            }
            best
        };
        let usual = joined(tile);
        let mut short = usual;
        while (short.fetched > 4 * len || short.reach > 2 * most.max(width))
            && short.tile / 2 >= least
        {
            short = joined(short.tile / 2);
        }
        let gains = 2 * short.fetched <= usual.fetched || 2 * short.reach <= usual.reach;
        if gains { short } else { usual }
    }

    fn in_bricks(&self, axis: &Range<u64>, tile: u64, runs: u64) -> Share {
        let (starts, width) = (Vec::from_iter(self.starts()), self.width());
        let tile_at = |x: u64| ((axis.start % tile + x) / tile) as usize;
        let mut takers = vec![usize::MAX; tile_at(axis.end - axis.start) + 1];
        let mut share = Share { tile, runs, reach: 0, fetched: 0 };
        for (brick, starts) in starts.chunks(runs as usize).enumerate() {
            let place = |at: u64| self.places.as_ref().map_or(at, |places| places[at as usize]);
            let places = (starts[0]..starts[starts.len() - 1] + width).map(place);
            let tiles = places.filter(|&x| replace(&mut takers[tile_at(x)], brick) != brick);
            let cells = tile * tiles.count() as u64;
            (share.reach, share.fetched) = (share.reach.max(cells), share.fetched + cells);
        }
        share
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
