//! Halos that each worker makes for itself, from stored tiles that it fetches as a table's.
//!
//! A stored tile has a hash that its sender did not make, so such a *margin* needs no witness. It
//! waits for no other brick, and any node with a copy can supply it.

use std::sync::Arc;

use halocline_core::{Action, BrickId, Formula, Gather, Region, Result, copy_cells};
use halocline_pass::{Builder, Goal, Input};
use halocline_store::Buffer;

use super::{
    Exchange,
    boundary::blank,
    summaries::{pass_bytes, summarise},
};

impl Exchange {
    /// Makes some cells of an operator that needs no exchange, for a pass over the brick `taker`. They
    /// lie in one other brick.
    pub(super) async fn margin(
        self: &Arc<Self>,
        last: usize,
        cells: &Region,
        taker: BrickId,
    ) -> Result<Buffer> {
        let Self { context, plan, tables, .. } = &**self;
        let (mut formula, mut inputs) = (Formula::clone(plan.formula()), Vec::new());
        for operator in formula.in_pass(&[last]) {
            let action = &mut formula.operators[operator].action;
            if let Action::Read(array) = *action {
                *action = Action::Gather(Gather::in_place(array, cells.rank()));
            }
            let input =
                if let Action::Gather(it) = action { tables.input(it)? } else { Input::Nothing };
            inputs.push((operator, input));
        }
        let mut builder =
            Builder::new(formula.into(), plan.layout().clone(), last, cells, Goal::cells(cells));
        inputs.into_iter().rev().for_each(|(operator, input)| builder.add(operator, cells, input));
        let pass = context.compute_for_exchange(|| builder.build()).await;
        let pass = tables.supply(pass, taker, context.resources.output_account()).await?;
        let (dtype, region) = (plan.operator(last).dtype, cells.clone());
        let making = summarise(
            context,
            taker,
            pass_bytes(&pass),
            move || (pass, blank(&region, dtype), region, dtype.size()),
            |(pass, ..), context| pass.poll_ready(context),
            |(pass, cells, region, size)| {
                pass.advance(|_, tile| {
                    copy_cells((&tile.region, &tile.cells), (region, cells), *size)
                })
            },
        );
        let mut cells = making.await?.1;
        context.local.platform.host.computed("margin", &mut cells);
        Ok(cells)
    }
}
