//! A reduction in progress through one column of tiles.

use std::ops::Range;

use halocline_core::{ReduceKind, Region};

use super::{
    Reducer,
    counts::{self, narrow_size},
    rows::{Cells, Memory},
    schedule::Schedule,
    sums,
    total::{self, Part, Total},
};
use crate::{
    buffer::Buffer,
    scan::shape::{GATHERED, Shape},
    transpose::transpose,
};

/// The most inputs that a reduction has.
const INPUTS: usize = 4;

/// A reduction in progress through one column of tiles.
pub struct Tally {
    reducer: Reducer,
    shape: Shape,
    parts: Vec<Part>,
    /// The members of each part that are yet to be fed.
    awaited: Vec<u64>,
    /// Where the last tile ended.
    reached: u64,
    schedule: Schedule,
    /// A plane for each part, which grows into the total.
    values: Vec<u8>,
    /// A plane for each part, or none if nothing is counted. It is sliced after the part's last member.
    counts: Vec<Vec<u8>>,
    spares: Vec<Buffer>,
    wide: Buffer,
    gathered: [Buffer; INPUTS],
}

impl Tally {
    pub(super) fn new(
        reducer: Reducer,
        shape: Shape,
        groups: Range<u32>,
        seed: Option<&[u8]>,
    ) -> Self {
        let (span, columns) = (shape.cells.0[shape.axis.index].clone(), shape.columns());
        let seed = seed.map(|seed| Total::read(seed, reducer.value_size()));
        let runs = reducer.groups.runs(span.clone());
        let own =
            runs.map(|(group, run)| Part { group, members: run.end - run.start, counted: false });
        let all = own.chain(seed.iter().flat_map(Total::parts));
        let parts = Part::merge(all.filter(|part| groups.contains(&part.group)));

        // An associative rule treats the whole axis as one chunk.
        let has_tree = reducer.rule.as_ref().is_some_and(|rule| !rule.is_associative());
        let chunk = if has_tree { shape.axis.chunk } else { span.end };
        let row = columns * reducer.value_size();
        let mut values = vec![0; total::room(&parts, columns, row, reducer.counts())];
        values.truncate(parts.len() * row);
        let counted = parts.iter().filter(|_| reducer.counts());
        let mut tally = Self {
            awaited: parts.iter().map(|part| part.members).collect(),
            reached: span.start,
            schedule: Schedule::new(&parts, chunk, span.end),
            values,
            counts: counted.map(|part| vec![0; columns * narrow_size(part.members)]).collect(),
            spares: Vec::new(),
            wide: Buffer::default(),
            gathered: Default::default(),
            reducer,
            shape,
            parts,
        };
        if let Some(seed) = seed {
            tally.plant(&seed);
        }
        tally
    }

    fn plant(&mut self, seed: &Total) {
        assert_eq!(seed.columns, self.shape.columns(), "a seed of another lane");
        for place in 0..self.parts.len() {
            let Some(planes) = seed.planes(self.parts[place].group) else { continue };
            let row = planes.values.len();
            let values = &mut self.values[place * row..][..row];
            values.copy_from_slice(planes.values);
            if self.reducer.adds_floats() {
                sums::convert(values);
            }
            if let Some(plane) = self.counts.get_mut(place) {
                let mut counts = vec![0; seed.columns];
                self.reducer.add_counts(&planes, &mut counts);
                counts::narrow(&counts, narrow_size(self.parts[place].members), plane);
            }
            self.schedule.seed(place);
            self.received(place, planes.part.members);
        }
    }

    /// Takes the next tile that has members: the lane's box, narrowed on the axis. Several inputs
    /// lie end to end.
    pub fn feed(&mut self, tile: &Region, input: &[u8]) {
        let span = tile.0[self.shape.axis.index].clone();
        let (count, size) = ((span.end - span.start) as usize, self.reducer.input.size());
        assert!(self.shape.cells.contains(tile), "a tile of another lane");
        assert!(span.start >= self.reached, "a tile out of order");
        let len = count * self.shape.columns() * size;
        assert!(
            (1..=INPUTS).any(|inputs| inputs * len == input.len()),
            "an input of the wrong size"
        );
        self.reached = span.end;

        let block = if self.shape.gathers() { 2 * GATHERED } else { count };
        let (strips, mut gathered) = (self.shape.strips(), std::mem::take(&mut self.gathered));
        let row_len = self.shape.row_len;
        for done in (0..count).step_by(block) {
            let (start, rows) = (span.start + done as u64, block.min(count - done));
            let runs = self.plan(start..start + rows as u64);
            for columns in strips.iter().filter(|_| !runs.is_empty()).cloned() {
                let first = self.shape.first_cell(columns.start, count) + done * row_len;
                let (mut sources, mut pitch) = ([&[][..]; INPUTS], row_len);
                let each = input.chunks_exact(len).zip(&mut sources).zip(&mut gathered);
                for ((input, source), gathered) in each {
                    *source = &input[first * size..];
                    if self.shape.gathers() {
                        let width = columns.len();
                        let to = gathered.items(rows * width * size);
                        let from = (*source, count * row_len * size);
                        transpose(
                            from,
                            (to, width * size),
                            [width / row_len, rows],
                            row_len * size,
                        );
                        (*source, pitch) = (to, width);
                    }
                }
                let others = &sources[1..input.len() / len];
                self.add(&Cells { bytes: sources[0], others, pitch, columns }, &runs);
            }
            runs.into_iter().for_each(|(place, rows)| self.received(place, rows.len() as u64));
        }
        self.gathered = gathered;
    }

    /// Schedules a span's members. Gives each run of them as its part's place and its rows.
    fn plan(&mut self, span: Range<u64>) -> Vec<(usize, Range<usize>)> {
        let (groups, origin) = (&self.reducer.groups, span.start);
        self.schedule.steps.clear();
        let take = |(group, run): (u32, Range<u64>)| {
            let place = self.parts.binary_search_by_key(&group, |part| part.group).ok()?;
            self.schedule.take(groups, place, run.clone(), origin);
            Some((place, (run.start - origin) as usize..(run.end - origin) as usize))
        };
        groups.runs(span).filter_map(take).collect()
    }

    fn add(&mut self, cells: &Cells, runs: &[(usize, Range<usize>)]) {
        if let Some(rule) = &self.reducer.rule {
            let columns = self.shape.columns();
            self.spares.resize_with(self.schedule.spares, Buffer::default);
            let memory = &mut Memory { parts: &mut self.values, spares: &mut self.spares, columns };
            rule.run(&self.schedule.steps, cells, memory);
        }
        for (place, rows) in runs.iter().filter(|_| self.reducer.counts()).cloned() {
            let size = narrow_size(self.parts[place].members);
            counts::count(self.reducer.input, cells, rows, &mut self.counts[place], size);
        }
    }

    /// Notes members of a part. After its last, its planes take a total's form while in the cache.
    fn received(&mut self, place: usize, members: u64) {
        self.awaited[place] -= members;
        if self.awaited[place] > 0 {
            return;
        }
        let (part, columns) = (&mut self.parts[place], self.shape.columns());
        let row = columns * self.reducer.value_size();
        let values = &mut self.values[place * row..][..row];
        if self.reducer.adds_floats() {
            sums::convert(values);
        } else if matches!(self.reducer.fold, ReduceKind::Joint(_)) {
            super::joint::canonicalise(values);
        }
        if let Some(plane) = self.counts.get_mut(place) {
            let wide = self.wide.items(columns);
            wide.fill(0);
            counts::add_narrow(plane, narrow_size(part.members), wide);
            let sliced = counts::slice(wide, part.members, self.reducer.sums(values));
            (part.counted, *plane) = (sliced.is_some(), sliced.unwrap_or_default());
        }
    }

    /// Ends the lane. Gives the total of the seed and all that was fed, in canonical bytes.
    pub fn finish(mut self) -> Vec<u8> {
        assert!(self.awaited.iter().all(|&left| left == 0), "a tile with members was not fed");
        self.counts.iter().for_each(|plane| self.values.extend_from_slice(plane));
        total::seal(self.values, &self.parts, self.shape.columns())
    }
}
