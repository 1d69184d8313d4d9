//! `coarsen`: a reduction whose groups are blocks of cells.

use halocline_core::{Coarsen, Fold, Pick, Result, ensure};

use super::{
    Lowering,
    reductions::{Along, check_min_count},
};
use crate::{graph::check_size, value::Value};

impl Lowering<'_> {
    pub(super) fn coarsen(&mut self, mut value: Value, coarsen: &Coarsen) -> Result<Value> {
        let Coarsen { ref windows, fold, pad, trim, min_count } = *coarsen;
        ensure!(fold == Fold::Sum || min_count.is_none(), Invalid, "only a sum takes min_count");
        ensure!(!windows.is_empty(), Invalid, "coarsen needs a dimension and a window");
        ensure!(!(pad && trim), Invalid, "coarsen takes pad or trim, not both");
        let mut axes = Vec::new();
        for (dim, &window) in windows {
            let (axis, mut len) = (value.along(dim)?, value.len(dim)?);
            ensure!(window > 0, Invalid, "a window has at least one cell");
            ensure!(
                pad || trim || len % window == 0,
                Invalid,
                "blocks of {window} do not divide the {len} cells of {dim:?}; trim or pad them"
            );
            if trim {
                len -= len % window;
                value.select(dim, Pick::Range(0..len))?;
            }
            check_size(0, len)?;
            value.labels.coarsen(dim, window)?;
            axes.push(Along {
                axis,
                groups: Some((0..len).map(|x| (x / window) as u32).collect()),
            });
        }
        axes.sort_by_key(|along| std::cmp::Reverse(along.axis));
        let (mut frame, min_count) = (value.frame(&mut self.graph), min_count.unwrap_or(1));
        if !value.schema.dtype.is_float() {
            check_min_count(&frame.region, &axes, min_count)?;
        }
        let operator = frame.totals(value.operator, fold, &axes, min_count)?;
        axes.iter().for_each(|it| value.uncut.0[it.axis] = frame.region.0[it.axis].clone());
        value.schema.region = frame.region;
        if fold == Fold::Count {
            value.labels.drop_units();
        }
        Ok(value.with(&self.graph, operator))
    }
}
