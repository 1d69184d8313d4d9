//! Reductions along one axis, whole or by group.
//!
//! They use the scans' rules and strips. Each group's cells meet a tree of their own, most of whose
//! leaves may be empty, so a [`schedule`] says which additions a tile needs, and [`rows`] makes them
//! across the columns. A [`total`] has a plane for each group that is present, and [`counts`] only
//! where they are needed and cannot be inferred.

mod conclude;
mod counts;
mod joint;
mod rows;
mod schedule;
mod sums;
mod tally;
mod total;

use std::{ops::Range, sync::Arc};

use halocline_core::{DType, Missing, Reduce, ReduceKind, Region};

pub use self::tally::Tally;
use self::{
    rows::{AnyRows, Converted},
    schedule::Groups,
    total::{Part, Total},
};
use crate::scan::{
    Axis,
    rules::{Extreme, FloatSum, IntegerSum, extreme_of, integer_sum},
    shape::Shape,
};

/// One reduction of one type of cell.
#[derive(Clone)]
pub struct Reducer {
    fold: ReduceKind,
    input: DType,
    output: DType,
    min_count: u64,
    axis: Axis,
    groups: Groups,
    /// `None` for a count, which keeps no values.
    rule: Option<Arc<dyn AnyRows>>,
}

impl Reducer {
    /// Prepares a reduction of `input` cells, with chunks of this length on its axis.
    pub fn new(reduce: &Reduce, input: DType, chunk: u64, domain_start: u64) -> Self {
        let &Reduce { fold, output, axis, min_count, ref groups } = reduce;
        Self {
            fold,
            input,
            output,
            min_count,
            axis: Axis { index: axis, reverse: false, chunk },
            groups: Groups::new(groups.clone(), domain_start),
            rule: rule(fold, input, output),
        }
    }

    /// Starts a total of these groups over `cells`.
    ///
    /// Along the axis they lie in one subtree (an aligned power-of-two run of chunks) or in one
    /// piece of a chunk. For a piece, `seed` is what [`Tally::finish`] gave for the piece before.
    pub fn lane(&self, cells: &Region, groups: Range<u32>, seed: Option<&[u8]>) -> Tally {
        let groups = self.groups.of_results(&groups);
        Tally::new(self.clone(), Shape::new(self.axis, cells.clone()), groups, seed)
    }

    /// Whether any cell in a span of the axis is in these groups. A tile with none need not be fed.
    pub fn has_members(&self, span: &Range<u64>, groups: &Range<u32>) -> bool {
        let groups = self.groups.of_results(groups);
        self.groups.runs(span.clone()).any(|(group, _)| groups.contains(&group))
    }

    /// Joins the totals of two runs of cells.
    pub fn combine(&self, earlier: &[u8], later: &[u8]) -> Vec<u8> {
        let sides = [earlier, later].map(|bytes| Total::read(bytes, self.value_size()));
        let columns = sides[0].columns;
        assert_eq!(columns, sides[1].columns, "totals of different lanes");
        let mut parts = Part::merge(sides.iter().flat_map(Total::parts));
        let row = columns * self.value_size();
        let mut bytes = Vec::with_capacity(total::room(&parts, columns, row, self.counts()));
        let (mut all_counts, mut counts) = (Vec::new(), vec![0; columns]);
        for part in &mut parts {
            let planes = sides.each_ref().map(|side| side.planes(part.group));
            let start = bytes.len();
            for planes in planes.iter().flatten() {
                match (&self.rule, self.sums(planes.values)) {
                    _ if bytes.len() == start => bytes.extend_from_slice(planes.values),
                    (_, Some(later)) => sums::combine(&mut bytes[start..], later),
                    (Some(rule), _) => rule.combine(&mut bytes[start..], planes.values),
                    (None, None) => {}
                }
            }
            if self.counts() {
                counts.fill(0);
                planes.iter().flatten().for_each(|planes| self.add_counts(planes, &mut counts));
                let sliced = counts::slice(&counts, part.members, self.sums(&bytes[start..]));
                part.counted = sliced.is_some();
                all_counts.extend(sliced.unwrap_or_default());
            }
        }
        bytes.extend(all_counts);
        total::seal(bytes, &parts, columns)
    }

    /// About the bytes that a total has for each result.
    pub fn total_size(&self) -> u64 {
        self.value_size() as u64 + u64::from(self.counts())
    }

    /// Whether its totals must say how many values each has.
    fn counts(&self) -> bool {
        self.input.is_float()
            && (matches!(self.fold, ReduceKind::Mean | ReduceKind::Count) || self.min_count > 1)
    }

    fn value_size(&self) -> usize {
        self.rule.as_ref().map_or(0, |rule| rule.size())
    }

    /// Whether its values are float64 sums.
    fn adds_floats(&self) -> bool {
        matches!(self.fold, ReduceKind::Sum | ReduceKind::Mean) && self.output.is_float()
    }

    /// A total's plane of values, if they are sums, which show the columns that have no value.
    fn sums<'a>(&self, values: &'a [u8]) -> Option<&'a [sums::Sum]> {
        self.adds_floats().then_some(values.as_chunks().0)
    }

    fn add_counts(&self, planes: &total::Planes, counts: &mut [u64]) {
        match planes.counts {
            Some(sliced) => counts::add_sliced(sliced, counts),
            None => counts::add_implied(planes.part.members, self.sums(planes.values), counts),
        }
    }
}

fn rule(fold: ReduceKind, input: DType, output: DType) -> Option<Arc<dyn AnyRows>> {
    Some(match fold {
        ReduceKind::Count => return None,
        ReduceKind::Joint(joint) => joint::rule(joint, input),
        ReduceKind::Max => extreme_of!(true, input),
        ReduceKind::Min => extreme_of!(false, input),
        ReduceKind::Sum if !output.is_float() => integer_sum!(IntegerSum, input),
        ReduceKind::Sum | ReduceKind::Mean => match input {
            DType::Float32 => Arc::new(FloatSum::<f32, f64>::new(Missing::Skip)),
            DType::Float64 => Arc::new(FloatSum::<f64, f64>::new(Missing::Skip)),
            DType::Bool | DType::UInt8 => Arc::new(Converted::<u8>::NEW),
            DType::UInt16 => Arc::new(Converted::<u16>::NEW),
            DType::UInt32 => Arc::new(Converted::<u32>::NEW),
            DType::UInt64 => Arc::new(Converted::<u64>::NEW),
            DType::Int8 => Arc::new(Converted::<i8>::NEW),
            DType::Int16 => Arc::new(Converted::<i16>::NEW),
            DType::Int32 => Arc::new(Converted::<i32>::NEW),
            DType::Int64 => Arc::new(Converted::<i64>::NEW),
        },
    })
}
