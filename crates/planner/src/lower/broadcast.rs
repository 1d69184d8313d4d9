//! Bringing a step's operands onto one grid, by the names of their dimensions.

use halocline_core::{DType, Index, Result, Schema, ensure, error};

use super::{Lowering, regrid::Axis};
use crate::{
    graph::{Frame, Grid, Id},
    groups::Groups,
    labels::Described,
    types::{self, Weak},
    value::Value,
};

/// A formula with more operators than this chooses the grid on which it meets a shorter one.
const LONG_FORMULA: usize = 64;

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

    /// A term in its own type, or for a number in float64.
    pub fn cells(&mut self, term: Term) -> Result<Id> {
        match term {
            Term::Number(number) => self.number(number, DType::Float64),
            Term::Cells(operator) => Ok(operator),
        }
    }

    /// A term's number, if it is the same in every cell.
    pub fn constant_of(&self, term: Term) -> Option<f64> {
        match term {
            Term::Number(number) => Some(number.float()),
            Term::Cells(id) => {
                let (cell, dtype) = (self.scalar(id)?, self.dtype(id));
                Some(Weak::of_cell(dtype, &cell[..dtype.size()]).float())
            }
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
    /// dimensions, or else on a new one. The input keeps its attributes, and takes the coordinates of all.
    pub(super) fn broadcast_all(
        &mut self,
        input: &Value,
        arguments: &[&Argument],
    ) -> Result<(Value, Vec<Term>)> {
        let arrays: Vec<_> =
            [input].into_iter().chain(arguments.iter().filter_map(|one| one.array())).collect();
        Described::check_clocks(arrays.iter().map(|array| &array.labels))?;
        let mut result = self.host(&arrays)?;
        let mut frame = result.frame(&mut self.graph);
        let mut spread =
            |array: &Value| frame.spread(array.operator, &indices(array, &result, None)?);
        let operator = spread(input)?;
        let terms = arguments.iter().map(|argument| match argument {
            Argument::Number(number) => Ok(Term::Number(*number)),
            Argument::Array(array) => spread(array).map(Term::Cells),
        });
        let (terms, dims) = (terms.collect::<Result<_>>()?, result.dims());
        result.labels.merge_coords(arrays.iter().map(|array| &array.labels), &dims)?;
        result.labels.attrs = input.labels.attrs.clone();
        Ok((result.with(&self.graph, operator), terms))
    }

    /// An array's cells on the grid of one that has all its dimensions.
    pub(super) fn onto(&mut self, host: &Value, array: &Value) -> Result<Id> {
        Described::check_clocks([&host.labels, &array.labels].into_iter())?;
        let operator =
            host.frame(&mut self.graph).spread(array.operator, &indices(array, host, None)?)?;
        host.labels
            .clone()
            .merge_coords([&host.labels, &array.labels].into_iter(), &host.dims())?;
        Ok(operator)
    }

    /// As [`Self::broadcast_all`], for a known number of arguments.
    pub(super) fn broadcast<const N: usize>(
        &mut self,
        input: &Value,
        arguments: [&Argument; N],
    ) -> Result<(Value, [Term; N])> {
        let (value, terms) = self.broadcast_all(input, &arguments)?;
        Ok((value, std::array::from_fn(|nth| terms[nth])))
    }

    /// An array that has the dimensions of all of these.
    fn host(&mut self, given: &[&Value]) -> Result<Value> {
        let arrays = Vec::from_iter(given.iter().map(|it| it.as_at_home()));
        let arrays = Vec::from_iter(&arrays);
        let is_any_stored = arrays.iter().any(|array| array.grid.is_some());
        let hosts = || arrays.iter().copied().filter(|it| it.grid.is_some() == is_any_stored);
        let mut axes: Vec<Axis> = Vec::new();
        for axis in arrays.iter().flat_map(|array| Axis::all(array)) {
            if axes.iter().all(|own| own.dim != axis.dim) {
                axes.push(
                    hosts().flat_map(Axis::all).find(|it| it.dim == axis.dim).unwrap_or(axis),
                );
            }
        }
        if let Some(host) = hosts().find(|array| array.dims().len() == axes.len()) {
            let home = Value { grid: self.grid_of_longest(host, hosts()), ..host.clone() };
            return Ok(if self.may_stay_away { self.beside_stencils(home, given) } else { home });
        }
        let first = given.iter().find(|it| it.grid.is_some() == is_any_stored);
        let first = first.expect("there is an input");
        let mut host = self.reshaped(first, axes)?;
        // The largest source has the most replicas to spread the work over.
        let homes = hosts().filter_map(|array| Some(self.graph.sites[array.grid?].home));
        if let Some(home) = homes.max_by_key(|&home| self.sources[home].schema.bytes()) {
            host.grid = Some(self.graph.add_grid(home, &host.schema));
        }
        let lacked = host.dims().into_iter().filter(|dim| first.schema.axis(dim).is_err());
        host.labels.drop_coords(&Vec::from_iter(lacked));
        Ok(host)
    }

    /// The host's grid, or that of a long formula whose cells are numbered and chunked alike. A
    /// formula is made anew on the grid that it moves to, so a long one is better left where it is.
    fn grid_of_longest<'a>(&self, host: &Value, arrays: impl Iterator<Item = &'a Value>) -> Grid {
        let alike = |array: &Value| Schema { dtype: host.schema.dtype, ..array.schema.clone() };
        let length = |array: &Value| self.graph.elementwise_below(array.operator).len();
        let others = arrays.filter(|it| it.grid != host.grid && alike(it) == host.schema);
        let longest = others.map(|it| (length(it), it.grid)).max();
        longest.filter(|it| it.0 > LONG_FORMULA && it.0 > length(host)).map_or(host.grid, |it| it.1)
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
        Described::check_clocks([&input.labels, &table.labels].into_iter())?;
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
