//! Totals of several parts, for weighted means and variances.
//!
//! A plane has each part's columns side by side, so that vectors can lie across them.

use std::{array, marker::PhantomData, ops::Range, sync::Arc};

use bytemuck::{cast_slice, cast_slice_mut};
use halocline_core::{DType, Gives, Joint, Statistic};

use super::{
    rows::{AnyRows, Cells, Memory, Unaligned},
    schedule::Step,
};
use crate::{float::Float, simd::vectorised};

type Plane = [Unaligned<f64>];

/// Totals of `N` parts.
trait Parts<const N: usize>: Send + Sync + 'static {
    /// The total of no values.
    const EMPTY: [f64; N];

    fn of_cell(value: f64, weight: f64) -> [f64; N];

    fn join(earlier: [f64; N], later: [f64; N]) -> [f64; N];
}

/// The sum of each value times its weight, and the sum of those weights.
struct Products;

impl Parts<2> for Products {
    const EMPTY: [f64; 2] = [0.0; 2];

    #[inline(always)]
    fn of_cell(value: f64, weight: f64) -> [f64; 2] {
        let product = value * weight;
        let is_missing = value.is_nan() | weight.is_nan();
        [if product.is_nan() { 0.0 } else { product }, if is_missing { 0.0 } else { weight }]
    }

    #[inline(always)]
    fn join(earlier: [f64; 2], later: [f64; 2]) -> [f64; 2] {
        [earlier[0] + later[0], earlier[1] + later[1]]
    }
}

/// One of the values, the total weight, and the weighted sums of the distances from that value and
/// of their squares. Unlike a running mean, such an origin needs no division and is never rounded.
struct Moments;

impl Parts<4> for Moments {
    const EMPTY: [f64; 4] = [f64::MISSING, 0.0, 0.0, 0.0];

    #[inline(always)]
    fn of_cell(value: f64, weight: f64) -> [f64; 4] {
        let counts = !value.is_nan() & (weight.abs() > 0.0);
        [if counts { value } else { f64::MISSING }, if counts { weight } else { 0.0 }, 0.0, 0.0]
    }

    #[inline(always)]
    fn join(a: [f64; 4], b: [f64; 4]) -> [f64; 4] {
        let swaps = a[0].is_nan() | (b[1].abs() > a[1].abs());
        let kept = |part: usize| std::hint::select_unpredictable(swaps, b[part], a[part]);
        let moved = |part: usize| std::hint::select_unpredictable(swaps, a[part], b[part]);
        let shift = if moved(0).is_nan() { 0.0 } else { moved(0) - kept(0) };
        let distances = moved(2) + moved(1) * shift;
        let squares = moved(3) + shift * (moved(2) + distances);
        [kept(0), a[1] + b[1], kept(2) + distances, kept(3) + squares]
    }
}

/// Adds cells of type `F` into totals `P`.
struct Rows<F, P, const N: usize> {
    takes_parts: bool,
    types: PhantomData<(F, P)>,
}

pub(super) fn rule(joint: Joint, input: DType) -> Arc<dyn AnyRows> {
    fn of<F: Float>(Joint { statistic, takes_parts, .. }: Joint) -> Arc<dyn AnyRows> {
        match statistic {
            Statistic::Average => {
                Arc::new(Rows::<F, Products, 2> { takes_parts, types: PhantomData })
            }
            Statistic::Variance { .. } => {
                Arc::new(Rows::<F, Moments, 4> { takes_parts, types: PhantomData })
            }
        }
    }
    if input == DType::Float32 { of::<f32>(joint) } else { of::<f64>(joint) }
}

impl<F: Float, P: Parts<N>, const N: usize> AnyRows for Rows<F, P, N> {
    fn size(&self) -> usize {
        N * size_of::<f64>()
    }

    fn is_associative(&self) -> bool {
        false
    }

    fn run(&self, steps: &[Step], cells: &Cells, memory: &mut Memory) {
        let mut inputs = [cast_slice::<_, F>(cells.bytes); N];
        inputs[1..].iter_mut().zip(cells.others).for_each(|(to, from)| *to = cast_slice(from));
        let columns = &cells.columns;
        vectorised!(|_| for step in steps {
            match *step {
                Step::Add { slot, ref rows, fresh } => {
                    let all = memory.columns;
                    let plane: &mut Plane =
                        cast_slice_mut(&mut memory.plane::<[Unaligned<f64>; N]>(slot)[..all]);
                    for (part, empty) in plane.chunks_mut(all).zip(P::EMPTY).filter(|_| fresh) {
                        part[columns.clone()].fill(Unaligned(empty));
                    }
                    for row in rows.clone() {
                        let row = inputs.map(|it| &it[row * cells.pitch..][..columns.len()]);
                        if self.takes_parts {
                            add::<P, N>(plane, columns, |x| array::from_fn(|n| row[n][x].into()));
                        } else if cells.others.is_empty() {
                            add::<P, N>(plane, columns, |x| P::of_cell(row[0][x].into(), 1.0));
                        } else {
                            add::<P, N>(plane, columns, |x| {
                                P::of_cell(row[0][x].into(), row[1][x].into())
                            });
                        }
                    }
                }
                Step::Fold { earlier, later } => {
                    let (mut spare, all) =
                        (std::mem::take(&mut memory.spares[later]), memory.columns);
                    let plane = &mut memory.plane::<[Unaligned<f64>; N]>(earlier)[..all];
                    fold::<P, N>(cast_slice_mut(plane), spare.items(N * all), columns);
                    memory.spares[later] = spare;
                }
            }
        })
    }

    fn combine(&self, earlier: &mut [u8], later: &[u8]) {
        let columns = 0..later.len() / self.size();
        vectorised!(|_| fold::<P, N>(cast_slice_mut(earlier), cast_slice(later), &columns));
        canonicalise(earlier);
    }

    fn output(&self, _: &[u8], _: &mut [u8]) -> Result<(), usize> {
        unreachable!("its results come from `conclude`")
    }
}

/// Joins a later total to each of some columns, which it is given counted from the first.
#[inline(always)]
#[expect(clippy::needless_range_loop, reason = "the index is of each part, not of the parts")]
fn add<P: Parts<N>, const N: usize>(
    plane: &mut Plane,
    columns: &Range<usize>,
    later: impl Fn(usize) -> [f64; N],
) {
    let (len, mut parts) = (columns.len(), plane.chunks_exact_mut(plane.len() / N));
    let parts: [&mut Plane; N] =
        array::from_fn(|_| &mut parts.next().expect("there are so many")[columns.start..][..len]);
    for x in 0..len {
        let joined = P::join(array::from_fn(|n| parts[n][x].0), later(x));
        (0..N).for_each(|n| parts[n][x].0 = joined[n]);
    }
}

#[inline(always)]
fn fold<P: Parts<N>, const N: usize>(earlier: &mut Plane, later: &Plane, columns: &Range<usize>) {
    let later: [&Plane; N] =
        array::from_fn(|n| &later[n * (later.len() / N) + columns.start..][..columns.len()]);
    add::<P, N>(earlier, columns, |x| array::from_fn(|n| later[n][x].0));
}

/// Gives a plane's NaNs the one form that they have in a total.
pub(super) fn canonicalise(plane: &mut [u8]) {
    let plane: &mut Plane = cast_slice_mut(plane);
    vectorised!(|_| plane.iter_mut().for_each(|part| part.0 = { part.0 }.canonical()))
}

/// Writes the results that lie this many cells `past` a group's own place.
pub(super) fn conclude(joint: Joint, past: u32, plane: &[u8], output: &mut [f64]) {
    let (plane, columns): (&Plane, _) = (cast_slice(plane), output.len());
    for (x, output) in output.iter_mut().enumerate() {
        let part = |nth: usize| plane[nth * columns + x].0;
        let weight = part(1);
        let result = match (joint.gives, joint.statistic) {
            (Gives::Part(nth), _) => part(nth.into()),
            _ if past > 0 => part(past as usize - 1),
            _ if weight == 0.0 => f64::MISSING,
            (_, Statistic::Average) => part(0) / weight,
            (_, Statistic::Variance { ddof }) => {
                let ddof = f64::from_bits(ddof);
                let is_known = part(0).is_finite() && (ddof == 0.0 || weight > ddof);
                let squares = part(3) - part(2) * (part(2) / weight);
                if is_known { squares / (weight - ddof) } else { f64::MISSING }
            }
        };
        *output = result.canonical();
    }
}
