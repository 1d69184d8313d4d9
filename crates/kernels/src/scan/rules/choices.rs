//! Scans whose total is one of their cells, a few rows at a time with that total in a register.

use super::{Block, Rule};
use crate::{scan::strip::SWEEP_ROWS, simd::vectorised};

/// Scans the block, and says that it has. The rule may not depend on the step, and its prefix is its output.
#[inline(always)]
pub(super) fn scan<T: Copy, R>(rule: R, block: Block<R>) -> bool
where
    R: Rule<Input = T, Output = T, Total = T>,
{
    let Block { input, mut output, rows, pitch, reverse, locals, carries, .. } = block;
    let start = |nth: usize| pitch * if reverse { rows - 1 - nth } else { nth };
    let (width, whole) = (locals.len(), rows - rows % SWEEP_ROWS);
    let row = |nth: usize| start(nth)..start(nth) + width;
    for first in (0..whole).step_by(SWEEP_ROWS) {
        let places = [row(first), row(first + 1), row(first + 2), row(first + 3)];
        let inputs = places.clone().map(|it| &input[it]);
        let Some(output) = &mut output else {
            add_up(rule, inputs, locals);
            continue;
        };
        let [a, b, c, d] = output.get_disjoint_mut(places).expect("rows do not overlap");
        vectorised!(|proof| proof.run_apart(
            [a, b, c, d, locals],
            #[inline(always)]
            |[a, b, c, d, locals]| sweep(rule, inputs, [a, b, c, d], locals, carries)
        ));
    }
    for place in (whole..rows).map(row) {
        match &mut output {
            Some(output) => {
                sweep(rule, [&input[place.clone()]], [&mut output[place]], locals, carries)
            }
            None => add_up(rule, [&input[place]], locals),
        }
    }
    true
}

#[inline(always)]
fn add_up<const ROWS: usize, T: Copy, R>(rule: R, inputs: [&[T]; ROWS], locals: &mut [T])
where
    R: Rule<Input = T, Output = T, Total = T>,
{
    assert!(inputs.iter().all(|row| row.len() == locals.len()));
    for (column, kept) in locals.iter_mut().enumerate() {
        let mut local = *kept;
        for row in &inputs {
            // SAFETY: the lengths are checked above.
            local = R::combine(local, rule.lift(unsafe { *row.get_unchecked(column) }, 0));
        }
        *kept = local;
    }
}

#[inline(always)]
fn sweep<const ROWS: usize, T: Copy, R>(
    rule: R,
    inputs: [&[T]; ROWS],
    outputs: [&mut [T]; ROWS],
    locals: &mut [T],
    carries: &[T],
) where
    R: Rule<Input = T, Output = T, Total = T>,
{
    let width = locals.len();
    assert!(carries.len() == width && inputs.iter().all(|row| row.len() == width));
    assert!(outputs.iter().all(|row| row.len() == width));
    for column in 0..width {
        let (mut local, carry) = (locals[column], carries[column]);
        let mut prefixes = [R::IDENTITY; ROWS];
        // Rows are often whole pages apart, and a load would wait for each store before it.
        for row in 0..ROWS {
            // SAFETY: the lengths are checked above. A check in the loop would keep it from using vectors.
            local = R::combine(local, rule.lift(unsafe { *inputs[row].get_unchecked(column) }, 0));
            prefixes[row] = R::combine(carry, local);
        }
        locals[column] = local;
        for row in 0..ROWS {
            // SAFETY: as above.
            unsafe { *outputs[row].get_unchecked_mut(column) = prefixes[row] };
        }
    }
}
