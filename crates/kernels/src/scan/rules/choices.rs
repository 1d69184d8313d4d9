//! Scans whose total is one of their cells, a few rows at a time with that total in a register.

use super::{Block, Rule};
use crate::scan::strip::SWEEP_ROWS;

/// Scans the block, and says that it has. The rule may not depend on the step, and its prefix is its output.
#[inline(always)]
pub(super) fn scan<T: Copy, R>(rule: R, block: Block<R>) -> bool
where
    R: Rule<Input = T, Output = T, Total = T>,
{
    let Block { input, mut output, rows, pitch, reverse, locals, carries, .. } = block;
    let start = |nth: usize| pitch * if reverse { rows - 1 - nth } else { nth };
    let whole = rows - rows % SWEEP_ROWS;
    for first in (0..whole).step_by(SWEEP_ROWS) {
        let starts = [start(first), start(first + 1), start(first + 2), start(first + 3)];
        sweep(rule, starts, (input, output.as_deref_mut()), locals, carries);
    }
    for nth in whole..rows {
        sweep(rule, [start(nth)], (input, output.as_deref_mut()), locals, carries);
    }
    true
}

/// Scans the rows that have these `starts`.
#[inline(always)]
fn sweep<const ROWS: usize, T: Copy, R>(
    rule: R,
    starts: [usize; ROWS],
    (input, output): (&[T], Option<&mut [T]>),
    locals: &mut [T],
    carries: &[T],
) where
    R: Rule<Input = T, Output = T, Total = T>,
{
    let width = locals.len();
    let (mut rows, carries) = ([input; ROWS], &carries[..width]);
    for (row, start) in rows.iter_mut().zip(starts) {
        *row = &input[start..][..width];
    }
    let Some(output) = output else {
        for (column, local) in locals.iter_mut().enumerate() {
            *local = rows.iter().fold(*local, |it, row| R::combine(it, rule.lift(row[column], 0)));
        }
        return;
    };
    let outputs = output.get_disjoint_mut(starts.map(|start| start..start + width));
    let mut outputs = outputs.expect("rows do not overlap");
    for column in 0..width {
        let (mut local, carry, mut prefixes) =
            (locals[column], carries[column], [R::IDENTITY; ROWS]);
        for (prefix, row) in prefixes.iter_mut().zip(rows) {
            local = R::combine(local, rule.lift(row[column], 0));
            *prefix = R::combine(carry, local);
        }
        locals[column] = local;
        for (output, prefix) in outputs.iter_mut().zip(prefixes) {
            output[column] = prefix;
        }
    }
}
