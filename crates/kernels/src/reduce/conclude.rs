//! From the total of a whole axis to the results.

use std::ops::Range;

use bytemuck::cast_slice_mut;
use halocline_core::{DType, Reduce, ReduceKind, Region};

use super::{
    Reducer, sums,
    total::{Planes, Total},
};
use crate::{
    buffer::Buffer,
    float::Float,
    scan::{Overflow, shape::Shape},
    simd::vectorised,
    transpose::transpose,
};

impl Reducer {
    /// Whether a total has all of these groups, as that of a whole axis must.
    pub fn has_groups(&self, total: &[u8], groups: &Range<u32>) -> bool {
        let total = Total::read(total, self.value_size());
        self.groups.of_results(groups).all(|group| total.planes(group).is_some())
    }

    /// Writes the results of some groups, in C order. `cells` is the lane's box, with the places of
    /// those results on the axis.
    pub fn conclude(
        &self,
        total: &[u8],
        cells: &Region,
        output: &mut [u8],
    ) -> Result<(), Overflow> {
        let (total, shape) =
            (Total::read(total, self.value_size()), Shape::new(self.axis, cells.clone()));
        let (columns, size) = (shape.columns(), self.output.size());
        assert_eq!(total.columns, columns, "a total of another lane");
        assert_eq!(output.len(), cells.cells() as usize * size, "an output of the wrong size");

        let (mut turned, mut counts, len) = (Buffer::default(), vec![0; columns], output.len());
        let planes = if shape.sheets > 1 { turned.items(len) } else { &mut *output };
        for (x, plane) in cells.0[self.axis.index].clone().zip(planes.chunks_mut(columns * size)) {
            let place = (x - self.groups.start) as u32;
            let group = self.groups.of_result(place);
            let fold = match u64::from(place - group) {
                Reduce::SUM => ReduceKind::Sum,
                Reduce::COUNT => ReduceKind::Count,
                _ => self.fold,
            };
            let planes = total.planes(group).expect("every group has a member");
            if let ReduceKind::Joint(joint) = self.fold {
                super::joint::conclude(joint, place - group, planes.values, cast_slice_mut(plane));
                continue;
            }
            let written = self.results(fold, planes, &mut counts, plane);
            written.map_err(|column| shape.overflow(column, x))?;
        }
        if shape.sheets > 1 {
            let (groups, row) = (len / (columns * size), shape.row_len * size);
            let from = (&*turned.items(len), columns * size);
            transpose(from, (output, groups * row), [groups, shape.sheets], row);
        }
        Ok(())
    }

    /// Writes one group's results, or gives the first column where one does not fit.
    fn results(
        &self,
        fold: ReduceKind,
        planes: Planes,
        counts: &mut [u64],
        output: &mut [u8],
    ) -> Result<(), usize> {
        counts.fill(0);
        self.add_counts(&planes, counts);
        let Some(rule) = &self.rule else {
            assert_eq!(self.output, DType::Int64, "a count gives int64");
            output.copy_from_slice(bytemuck::cast_slice(counts));
            return Ok(());
        };
        let values = planes.values;
        if !self.adds_floats() {
            rule.output(values, output)?;
        }
        match self.output {
            DType::Float32 => self.round::<f32>(fold, values, counts, cast_slice_mut(output)),
            DType::Float64 => self.round::<f64>(fold, values, counts, cast_slice_mut(output)),
            _ => {}
        }
        Ok(())
    }

    /// Rounds sums and means, and blanks any result with too few values.
    fn round<F: Float>(&self, fold: ReduceKind, values: &[u8], counts: &[u64], output: &mut [F]) {
        let (min_count, is_mean) = (self.min_count, fold == ReduceKind::Mean);
        if fold == ReduceKind::Count {
            return output.iter_mut().zip(counts).for_each(|(to, &n)| *to = F::round(n as f64));
        }
        let Some(sums) = self.sums(values) else {
            let few = output.iter_mut().zip(counts).filter(|&(_, &count)| count < min_count);
            return few.for_each(|(output, _)| *output = F::MISSING);
        };
        vectorised!(|_| for ((output, &sum), &count) in output.iter_mut().zip(sums).zip(counts) {
            // Adding +0.0 makes the sum of no values +0.0.
            let sum = sums::load(sum) + 0.0;
            let result = F::round(if is_mean { sum / count as f64 } else { sum }).canonical();
            *output = if count < min_count { F::MISSING } else { result };
        })
    }
}
