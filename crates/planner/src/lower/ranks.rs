//! Quantiles of lines that are too long to bring to one node.
//!
//! The value at a rank is found a digit at a time, from the highest. Each reading counts the cells
//! that have the digits so far, by their next digit, and the running count shows which has the rank.
//! With groups, each has counts of its own, so a reading finds only half a digit.

use std::collections::BTreeMap;

use halocline_core::{
    BinKey, Bins, Coord, DType, Digit, Fold, Function, Missing, QuantileMethod, Result, Totals,
    limits,
};
use halocline_kernels::Named;

use super::{
    Lowering,
    broadcast::{Argument, Term},
    coordinates::{float_bytes, index},
    relabel::rename,
};
use crate::{
    groups::Groups,
    types::{self, Weak},
    value::Value,
};

/// The dimension along which digits are counted.
const DIGITS: &str = "halocline:digit";
/// The same for groups, and the coordinate that numbers each cell's.
const GROUPS: &str = "halocline:group";
/// The values of a digit, and of half of one.
const WHOLE: u32 = 1 << Digit::BITS;
const HALF: u32 = WHOLE.isqrt();
/// The most groups that can be counted at once.
pub const MOST_GROUPS: usize = (limits::LINE_RESULTS / 4 / HALF as u64) as usize;

/// Some lines, and what each reading finds of them.
struct Search {
    cells: Value,
    dims: Vec<String>,
    /// The number of each cell's group, and how many there are.
    groups: Option<(Value, usize)>,
    /// From the highest: a digit, and how many of its values are counted together.
    digits: Vec<(Digit, u32)>,
}

/// An argument of a function of float64.
#[derive(Clone, Copy)]
enum Of<'a> {
    Cells(&'a Value),
    Number(f64),
}
use Of::{Cells, Number};

impl Lowering<'_> {
    /// The same cells as sorting each line or group would give, with `labels` along a new first dimension.
    pub(super) fn quantiles_by_digits(
        &mut self,
        value: &Value,
        (along, groups): (&[usize], Option<&Groups>),
        (q, method): (&[f64], QuantileMethod),
        labels: Coord,
    ) -> Result<Value> {
        let (search, steps) = (self.search(value, along, groups)?, self.results.len());
        let first_counts = self.count_digits(&search, search.digits[0], None)?;
        let count = self.over_digits(&first_counts)?;
        let mut parts = Vec::new();
        for &q in q {
            let part = self.quantile_by_digits((&search, &first_counts), &count, q, method)?;
            parts.push(self.expand_dims(&part, &labels.name, 1)?);
        }
        let others = Vec::from_iter(parts.split_off(1).into_iter().map(|it| self.operand(it)));
        let mut result = self.concat(parts.remove(0), &others, &labels.name)?;
        self.results.truncate(steps);
        let mut whole = BTreeMap::from([(labels.name.clone(), -1)]);
        if let Some(groups) = groups {
            result = rename(result, &[(GROUPS.into(), groups.name.clone())].into())?;
            result.labels.insert(groups.of_results(), groups.results().len() as u64);
            result = self.arranged(&result, value, &labels.name, groups.axis)?;
            whole.insert(groups.name.clone(), -1);
        }
        result = self.chunk(&result, &whole)?;
        result.labels.attrs = value.labels.attrs.clone();
        result.labels.insert(labels, q.len() as u64);
        Ok(result)
    }

    fn search(&mut self, value: &Value, along: &[usize], by: Option<&Groups>) -> Result<Search> {
        let (mut cells, mut along, mut groups) = (value.clone(), along.to_vec(), None);
        cells.labels.attrs = Default::default();
        along.sort_unstable();
        if let Some(by) = by {
            let numbers = float_bytes(by.places().into_iter().map(f64::from));
            let line =
                cells.frame(&mut self.graph).line(by.axis, numbers.clone(), DType::Float64)?;
            let coord = Coord { name: GROUPS.into(), ..index(&by.dim, DType::Float64, numbers) };
            cells.labels.insert(coord, value.schema.region.len(by.axis));
            groups = Some((cells.clone().with(&self.graph, line), by.results().len()));
        }
        let is_narrow = types::inexact(value.schema.dtype) == DType::Float32;
        let shifts = (0..if is_narrow { 32 } else { 64 }).step_by(Digit::BITS.into()).rev();
        let widths: &[u32] = if by.is_some() { &[HALF, 1] } else { &[1] };
        let parts = |shift| widths.iter().map(move |&width| (Digit { shift, is_narrow }, width));
        let dims = along.iter().map(|&axis| value.schema.dims[axis].clone()).collect();
        Ok(Search { cells, dims, groups, digits: shifts.flat_map(parts).collect() })
    }

    /// It follows the kernel's arithmetic, which `docs/operations/lines.md` defines.
    fn quantile_by_digits(
        &mut self,
        search: (&Search, &Value),
        count: &Value,
        q: f64,
        method: QuantileMethod,
    ) -> Result<Value> {
        use Function::{Add, Less, LessEqual, Multiply, Subtract, Where};
        let last = &self.of(Subtract, &[Cells(count), Number(1.0)])?;
        let rank = &self.rank(count, last, q, method)?;
        let place = &self.of(named("floor"), &[Cells(rank)])?;
        let low = &self.value_at(search, place)?;
        let mut result = low.clone();
        if !matches!(
            method,
            QuantileMethod::Lower | QuantileMethod::Higher | QuantileMethod::Nearest
        ) {
            let next = &self.of(named("ceil"), &[Cells(rank)])?;
            let high = &self.value_at(search, next)?;
            let part = &self.of(Subtract, &[Cells(rank), Cells(place)])?;
            let rest = &self.of(Subtract, &[Number(1.0), Cells(part)])?;
            let step = &self.of(Subtract, &[Cells(high), Cells(low)])?;
            let products = [(step, part), (step, rest), (low, rest), (high, part)];
            let [up, down, of_low, of_high] =
                products.map(|(a, b)| self.of(Multiply, &[Cells(a), Cells(b)]));
            let size = &self.of(Function::Abs, &[Cells(step)])?;
            result = self.of(Subtract, &[Cells(high), Cells(&down?)])?;
            // Each of these prevails over those before it.
            for (holds, instead) in [
                (
                    self.of(Less, &[Cells(part), Number(0.5)])?,
                    self.of(Add, &[Cells(low), Cells(&up?)])?,
                ),
                (self.is_not_finite(size)?, self.of(Add, &[Cells(&of_low?), Cells(&of_high?)])?),
                (self.of(LessEqual, &[Cells(part), Number(0.0)])?, low.clone()),
            ] {
                result = self.of(Where, &[Cells(&holds), Cells(&instead), Cells(&result)])?;
            }
        }
        let has_values = &self.of(Less, &[Number(0.0), Cells(count)])?;
        self.of(Where, &[Cells(has_values), Cells(&result), Number(f64::NAN)])
    }

    fn is_not_finite(&mut self, size: &Value) -> Result<Value> {
        let is_finite = self.of(Function::Less, &[Cells(size), Number(f64::INFINITY)])?;
        self.unary(is_finite, Function::Invert)
    }

    /// Where a quantile lies among `count` sorted values, of which the `last` is one less.
    fn rank(
        &mut self,
        count: &Value,
        last: &Value,
        q: f64,
        method: QuantileMethod,
    ) -> Result<Value> {
        use Function::{Add, Divide, Maximum, Minimum, Multiply, Subtract};
        let linear = self.of(Multiply, &[Cells(last), Number(q)])?;
        let offset = match method {
            QuantileMethod::Linear => return Ok(linear),
            QuantileMethod::Lower => return self.of(named("floor"), &[Cells(&linear)]),
            QuantileMethod::Higher => return self.of(named("ceil"), &[Cells(&linear)]),
            QuantileMethod::Nearest => return self.of(named("rint"), &[Cells(&linear)]),
            QuantileMethod::Midpoint => {
                let [low, high] = ["floor", "ceil"].map(|it| self.of(named(it), &[Cells(&linear)]));
                let both = self.of(Add, &[Cells(&low?), Cells(&high?)])?;
                return self.of(Divide, &[Cells(&both), Number(2.0)]);
            }
            QuantileMethod::Hazen => 0.5,
            QuantileMethod::Weibull => 0.0,
            QuantileMethod::MedianUnbiased => 1.0 / 3.0,
        };
        let steps = [
            (Multiply, Number(q)),
            (Add, Number(offset + q * (1.0 - offset - offset))),
            (Subtract, Number(1.0)),
            (Maximum, Number(0.0)),
            (Minimum, Cells(last)),
        ];
        steps.into_iter().try_fold(count.clone(), |rank, (function, with)| {
            self.of(function, &[Cells(&rank), with])
        })
    }

    /// The value that has so many before it in each line, given the counts of the first reading.
    fn value_at(&mut self, (search, first): (&Search, &Value), rank: &Value) -> Result<Value> {
        let (mut rank, mut low) = (rank.clone(), None);
        for &(digit, width) in &search.digits {
            let so_far = low.as_ref().map_or(Number(f64::NEG_INFINITY), Cells);
            let counts = match &low {
                None => first.clone(),
                Some(low) => self.count_digits(search, (digit, width), Some(low))?,
            };
            let running =
                self.cumsum(counts.clone(), DIGITS, (Missing::Skip, None), None, false)?;
            let is_before = self.of(Function::LessEqual, &[Cells(&running), Cells(&rank)])?;
            let passed =
                self.of(Function::Where, &[Cells(&is_before), Cells(&counts), Number(0.0)])?;
            let (found, passed) = (self.over_digits(&is_before)?, self.over_digits(&passed)?);
            rank = self.of(Function::Subtract, &[Cells(&rank), Cells(&passed)])?;
            let found = self.of(Function::Multiply, &[Cells(&found), Number(width.into())])?;
            low = Some(self.of(Function::AddDigits(digit), &[so_far, Cells(&found)])?);
        }
        Ok(low.expect("a float has digits"))
    }

    /// How many of each line's cells have each digit, of those that have the higher digits of `low`.
    fn count_digits(
        &mut self,
        Search { cells, dims, groups, .. }: &Search,
        (digit, width): (Digit, u32),
        low: Option<&Value>,
    ) -> Result<Value> {
        let mut low = low.cloned();
        if let Some(of_groups) = low.take_if(|_| groups.is_some()) {
            let of_groups = Argument::Array(of_groups.into());
            let (cells, term) = self.meet(cells.clone(), &of_groups, Some(GROUPS))?;
            let operator = cells.frame(&mut self.graph).cells(term)?;
            low = Some(cells.with(&self.graph, operator));
        }
        let low = low.as_ref().map_or(Number(f64::NEG_INFINITY), Cells);
        let mut found = self.of(Function::Digit(digit), &[Cells(cells), low])?;
        if width > 1 {
            found = self.of(Function::Divide, &[Cells(&found), Number(width.into())])?;
            found = self.of(named("floor"), &[Cells(&found)])?;
        }
        let found = self.unary(found, Function::Cast(DType::Float32))?;
        let mut key = |of: &Value, dim: &str, count: usize| BinKey {
            of: self.operand(of.clone()),
            dim: dim.into(),
            labels: Some((0..count as u32).map(f64::from).collect()),
            edges: None,
            closed: Default::default(),
        };
        let mut keys = Vec::from_iter(groups.as_ref().map(|(of, count)| key(of, GROUPS, *count)));
        keys.push(key(&found, DIGITS, if groups.is_some() { HALF } else { WHOLE } as usize));
        let bins =
            Bins { fold: Fold::Count, keys, dims: dims.clone(), min_count: None, exact: false };
        self.bins(&found, &bins)
    }

    fn over_digits(&mut self, value: &Value) -> Result<Value> {
        let totals = Totals { dims: vec![DIGITS.into()], ..Totals::default() };
        self.reduce(value.clone(), Fold::Sum, &totals)
    }

    /// A function of float64, but for the flags that `Where` takes first.
    fn of(&mut self, function: Function, arguments: &[Of]) -> Result<Value> {
        let arguments = Vec::from_iter(arguments.iter().map(|&it| match it {
            Cells(value) => Argument::Array(Box::new(value.clone())),
            Number(number) => Argument::Number(Weak::Float(number)),
        }));
        let first = arguments.iter().find_map(Argument::array).expect("one is an array");
        let (value, terms) = self.broadcast_all(first, &Vec::from_iter(&arguments))?;
        let mut frame = value.frame(&mut self.graph);
        let convert = |(nth, term): (usize, Term)| match (function, nth) {
            (Function::Where, 0) => frame.truth(term),
            _ => frame.convert(term, DType::Float64),
        };
        let inputs: Vec<_> = terms.into_iter().enumerate().map(convert).collect::<Result<_>>()?;
        let operator = frame.map(function, &inputs)?;
        Ok(value.with(&self.graph, operator))
    }
}

fn named(name: &str) -> Function {
    Named::find(name).expect("the table has it").function()
}
