//! Bringing a step's operands onto one grid, by the names of their dimensions.

use halocline_core::{DType, Index, Result, ensure, error};

use super::Lowering;
use crate::{
    graph::{Frame, Id},
    groups::Groups,
    types::{self, Weak},
    value::Value,
};

/// An operand, as a step names it.
pub enum Argument {
    Number(Weak),
    Array(Box<Value>),
}

impl Argument {
    pub fn array(&self) -> Option<&Value> {
        match self {
            Self::Number(_) => None,
            Self::Array(value) => Some(value),
        }
    }
}

/// An operand on the result's grid.
#[derive(Clone, Copy)]
pub enum Term {
    Number(Weak),
    Cells(Id),
}

impl Frame<'_> {
    /// The type in which two terms meet. One at least is an array.
    pub fn common(&self, a: Term, b: Term) -> DType {
        match (a, b) {
            (Term::Cells(a), Term::Cells(b)) => types::common(self.dtype(a), self.dtype(b)),
            (Term::Cells(array), Term::Number(number))
            | (Term::Number(number), Term::Cells(array)) => number.meets(self.dtype(array)),
            (Term::Number(_), Term::Number(_)) => unreachable!("a step's input is an array"),
        }
    }

    pub fn convert(&mut self, term: Term, dtype: DType) -> Result<Id> {
        match term {
            Term::Number(number) => self.number(number, dtype),
            Term::Cells(operator) => self.cast(operator, dtype),
        }
    }

    /// Whether a term is not 0.
    pub fn truth(&mut self, term: Term) -> Result<Id> {
        match term {
            Term::Number(number) => self.number(Weak::Bool(number.float() != 0.0), DType::Bool),
            Term::Cells(operator) => self.cast(operator, DType::Bool),
        }
    }
}

impl Lowering<'_> {
    /// The input and the arguments on the grid of the first stored array that has all their
    /// dimensions. The input keeps its attributes, and takes the coordinates of all.
    pub(super) fn broadcast<const N: usize>(
        &mut self,
        input: &Value,
        arguments: [&Argument; N],
    ) -> Result<(Value, [Term; N])> {
        let arrays: Vec<_> =
            [input].into_iter().chain(arguments.iter().filter_map(|one| one.array())).collect();
        let dims: Vec<_> = arrays.iter().map(|array| array.dims()).collect();
        let has_all = |&i: &usize| dims.iter().flatten().all(|dim| dims[i].contains(dim));
        let host = (0..arrays.len()).filter(has_all).min_by_key(|&i| arrays[i].grid.is_none());
        let host = host.ok_or_else(|| {
            let lists: Vec<_> = dims.iter().map(|dims| format!("({})", dims.join(", "))).collect();
            error!(
                Invalid,
                "arrays with dimensions {} cannot be combined: one of them must have them all",
                lists.join(" and ")
            )
        })?;
        let mut result = arrays[host].clone();
        let mut frame = result.frame(&mut self.graph);
        let operator = frame.spread(input.operator, &indices(input, &result, None)?)?;
        let mut terms = [Term::Cells(operator); N];
        for (term, argument) in terms.iter_mut().zip(arguments) {
            *term = match argument {
                Argument::Number(number) => Term::Number(*number),
                Argument::Array(array) => {
                    Term::Cells(frame.spread(array.operator, &indices(array, &result, None)?)?)
                }
            };
        }
        let others = arrays.iter().enumerate().filter(|&(i, _)| i != host);
        result.labels.merge_coords(others.map(|(_, array)| &array.labels), &dims[host])?;
        result.labels.attrs = input.labels.attrs.clone();
        Ok((result.with(&self.graph, operator), terms))
    }

    /// As [`Self::broadcast`] for one argument, which with `by` is looked up by each cell's group.
    pub(super) fn meet(
        &mut self,
        mut input: Value,
        argument: &Argument,
        by: Option<&str>,
    ) -> Result<(Value, Term)> {
        let Some(by) = by else {
            return self.broadcast(&input, [argument]).map(|(input, [term])| (input, term));
        };
        let groups = Groups::new(&input, by)?;
        let table = argument.array().ok_or_else(|| {
            error!(Invalid, "groups meet an array with a dimension {:?}, not a number", groups.name)
        })?;
        let (lookup, dims) = (groups.lookup(&input, table)?, input.dims());
        for dim in table.dims().iter().filter(|&dim| *dim != groups.name) {
            ensure!(
                dims.contains(dim) && *dim != groups.dim,
                Invalid,
                "an array that is looked up by {by:?} may not have the dimension {dim:?} here"
            );
        }
        let indices = indices(table, &input, Some((&groups.name, lookup)))?;
        let operator = input.frame(&mut self.graph).spread(table.operator, &indices)?;
        let mut labels = table.labels.clone();
        labels.drop_along(&groups.name);
        input.labels.merge_coords([&labels].into_iter(), &dims)?;
        if groups.name != groups.dim {
            input.labels.insert(groups.of_cells(), input.schema.region.len(groups.axis));
        }
        Ok((input, Term::Cells(operator)))
    }
}

/// For each axis of `array`, the place that a cell of `host` takes.
fn indices(array: &Value, host: &Value, lookup: Option<(&str, Index)>) -> Result<Vec<Index>> {
    let (from, to) = (&array.schema, &host.schema);
    let index = |(own, dim): (usize, &String)| {
        let start = from.region.0[own].start;
        match &lookup {
            _ if from.dropped >> own & 1 == 1 => return Ok(Index::Fixed(start)),
            Some((name, index)) if name == dim => return Ok(index.clone()),
            _ => {}
        }
        let axis = to.axis(dim)?;
        let (a, b) = (to.region.len(axis), from.region.len(own));
        ensure!(
            a == b,
            Invalid,
            "dimension {dim:?} has length {a} in one array and {b} in the other; select the same \
             labels from both"
        );
        Ok(Index::Along { axis, offset: start as i64 - to.region.0[axis].start as i64 })
    };
    from.dims.iter().enumerate().map(index).collect()
}
