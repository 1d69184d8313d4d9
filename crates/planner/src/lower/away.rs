//! Keeping a chain of stencils on one grid, wherever its steps say that their results lie.
//!
//! Arithmetic puts a result on its first operand's grid, and a roll numbers its axis afresh. A loop
//! would so carry its cells back and forth, and store them in each turn. But only the order of additions
//! and the stored result show a grid. So such a value stays *away* from its own until a step needs that.

use halocline_core::{Result, Step};

use super::{BinaryOp, Lowering, used_by};
use crate::{
    graph::SHALLOW,
    value::{Home, Value},
};

/// Whether a step gives the same cells on any grid, and keeps its input's shape.
pub fn works_anywhere(step: &Step) -> bool {
    use Step::*;
    match step {
        Fillna { by, .. } => by.is_none(),
        Open { .. } | Recall { .. } | Values(_) | Expect { .. } => true,
        AssignAttrs { .. } | DropAttrs {} | KeepAttrs { .. } | DropVars { .. } => true,
        Negative {} | Abs {} | Sqrt {} | Invert {} | Isnull {} | Notnull {} => true,
        Astype { .. } | Where { .. } | Clip { .. } | Apply(_) => true,
        Shift { .. } | Roll { .. } | Diff { .. } | Differentiate { .. } => true,
        Stencil(_) | Smooth { .. } => true,
        _ => BinaryOp::of(step).is_some_and(|(_, with)| with.by.is_none()),
    }
}

impl Lowering<'_> {
    /// Takes a step, for which its operands go home if they must. Other steps still find them away.
    pub(super) fn step_anywhere(&mut self, input: Value, step: &Step) -> Result<Value> {
        self.may_stay_away = works_anywhere(step);
        if self.may_stay_away {
            return self.step(input, step);
        }
        let mut away = Vec::new();
        for place in used_by(step) {
            if let Some(Some(value @ Value { home: Some(_), .. })) =
                self.results.get(place).cloned()
            {
                self.results[place] = Some(self.at_home(value.clone())?);
                away.push((place, value));
            }
        }
        let input = self.at_home(input)?;
        let result = self.step(input, step);
        away.into_iter().for_each(|(place, value)| self.results[place] = Some(value));
        result
    }

    /// The same cells on their own grid.
    pub(super) fn at_home(&mut self, value: Value) -> Result<Value> {
        let Some(Home { is_new, .. }) = value.home.as_deref() else { return Ok(value) };
        let home = value.as_at_home();
        let operator = self.carried(&value, &home, &[])?;
        Ok(if *is_new {
            self.filled(home, &value, operator)
        } else {
            home.with(&self.graph, operator)
        })
    }

    /// The result of arithmetic that belongs on the grid of `home`, on that of an operand's stencils.
    pub(super) fn beside_stencils(&self, home: Value, arrays: &[&Value]) -> Value {
        let depth = |array: &Value| self.graph.depths[array.operator];
        let chains = arrays.iter().filter(|it| depth(it) > 0 && it.dims() == home.dims());
        // Chains that feed each other, as a vector's components do, settle on one grid.
        let Some(chain) = chains.min_by_key(|it| (depth(it) <= SHALLOW, it.grid)) else {
            return home;
        };
        let is_new = arrays
            .iter()
            .any(|it| it.home.as_ref().is_some_and(|it| it.is_new && it.grid == home.grid));
        let mut result = Value { labels: home.labels.clone(), ..Value::clone(chain) };
        let axes = |it: &Value| it.schema.squeeze(&Vec::from_iter(0..it.schema.dims.len()));
        for (axis, own) in axes(chain).into_iter().zip(axes(&home)) {
            result.cut_as(axis, home.kept_ends(own));
        }
        let numbers = |it: &Value| (it.schema.shown().region, it.schema.shown().chunks);
        // A long chain is stored in any case, and is not copied to a grid that is just like its own.
        let is_home =
            numbers(&home) == numbers(chain) && (home.grid == chain.grid || depth(chain) > SHALLOW);
        result.home = (!is_home).then(|| home.into_home(is_new));
        result
    }
}
