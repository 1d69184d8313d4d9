//! `bins`: a reduction whose groups are given by other arrays.

use halocline_core::{
    BinKey, Binning, Bins, Coord, DType, Fold, Function, LineKind, Pick, Result, Totals, ensure,
    error, limits,
};

use super::{
    Lowering,
    broadcast::Argument,
    coordinates::{float_bytes, index},
    lines::OverLines,
    regrid::Axis,
    runs::Runs,
};
use crate::{
    graph::check_listed,
    types::{self, Weak},
    value::Value,
};

/// A line is lengthened until it has this many cells for each bin, so that its totals are small.
const CELLS_A_BIN: u64 = 64;
/// The cells of a line and of its keys' lines, which are all held at once.
const CELLS_WITH_KEYS: u64 = 1 << 22;

impl Lowering<'_> {
    pub(super) fn bins(&mut self, input: &Value, bins: &Bins) -> Result<Value> {
        let Bins { fold, ref keys, ref dims, min_count, exact } = *bins;
        ensure!(fold == Fold::Sum || min_count.is_none(), Invalid, "only a sum takes min_count");
        ensure!((1..limits::DIMS).contains(&keys.len()), Invalid, "bins takes 1 to 7 keys");
        let arguments =
            keys.iter().map(|key| self.argument(&key.of)).collect::<Result<Vec<_>>>()?;
        let (value, terms) = self.broadcast_all(input, &Vec::from_iter(&arguments))?;
        let binnings: Vec<_> = keys.iter().map(binning).collect::<Result<_>>()?;
        let count = count_bins(&binnings)?;
        let axes = value.axes(dims)?;
        let (first, width) =
            line_start(&value, &axes, count, CELLS_WITH_KEYS / (keys.len() as u64 + 1));
        let (rest, along) = (&axes[..first + usize::from(width.is_some())], &axes[first..]);
        let (cut, len) = (&value.schema.dims[along[0]], value.schema.region.len(along[0]));
        check_listed(width.map_or(0, |width| len / width))?;

        let (mut frame, mut inputs) = (value.frame(&mut self.graph), vec![value.operator]);
        let wide = types::total(value.schema.dtype);
        let is_whole = !wide.is_float() && matches!(fold, Fold::Sum | Fold::Min | Fold::Max);
        ensure!(
            !exact || is_whole && min_count.is_none(),
            Invalid,
            "exact is for the sum, min or max of integers, with no min_count"
        );
        if is_whole {
            inputs[0] = frame.cast(value.operator, wide)?;
        }
        let mut results = Vec::new();
        for (term, (binning, coord)) in terms.into_iter().zip(&binnings) {
            inputs.push(frame.cells(term)?);
            let is_free = value.schema.axis(&coord.name).is_err();
            ensure!(is_free, Invalid, "the array already has a dimension {:?}", coord.name);
            results.push(Axis::new(&coord.name, binning.count() as u64));
        }
        let partial = match fold {
            Fold::Sum | Fold::Mean => Fold::Sum,
            Fold::Min | Fold::Count => Fold::Min,
            Fold::Max => Fold::Max,
        };
        let rest = Vec::from_iter(rest.iter().map(|&axis| value.schema.dims[axis].clone()));
        // Each bin's total, count and remainder follow each other along the first key's dimension.
        let (outer, each) = (&results[0].dim, results[0].cells.end);
        let mut in_parts = |kind: LineKind, parts: u64| -> Result<Vec<Value>> {
            let (inputs, mut results) = (inputs.clone(), results.clone());
            results[0] = Axis::new(outer, parts * each);
            let runs = width.map(|width| Runs::even(cut, len, width));
            let over = OverLines { kind, inputs, along: along.into(), results, runs };
            let lines = self.over_lines(&value, over)?;
            let part = |nth| {
                let mut part = lines.clone();
                part.select(outer, Pick::Range(nth * each..(nth + 1) * each))?;
                let axis = part.schema.axis(outer)?;
                part.uncut.0[axis] = part.schema.region.0[axis].clone();
                for (binning, coord) in &binnings {
                    part.labels.insert(coord.clone(), binning.count() as u64);
                }
                self.arranged(&part, &value, "", axes[0])
            };
            (0..parts).map(part).collect()
        };
        let keys = || binnings.iter().map(|it| it.0.clone()).collect();
        let of_floats = || LineKind::Bins { fold: partial, keys: keys() };
        let of_integers = LineKind::IntegerBins { fold, keys: keys() };
        let mut parts = match is_whole {
            true => in_parts(of_integers, 3)?,
            false => in_parts(of_floats(), 2)?,
        };
        let counts = parts.remove(1);
        let totals = parts.remove(0);
        let totals = if let Some(low) = parts.pop() {
            self.exact_totals([totals, counts.clone(), low], fold, wide, &rest)?
        } else {
            self.over_rest(totals, partial, &rest)?
        };
        if exact {
            let dtype = if fold == Fold::Sum { wide } else { value.schema.dtype };
            return self.unary(totals, Function::Cast(dtype));
        }
        let mut counts = self.over_rest(counts, Fold::Sum, &rest)?;
        if fold == Fold::Count {
            counts.labels.drop_units();
            return self.unary(counts, Function::Cast(DType::Int64));
        }
        let (result, [counts]) = self.broadcast(&totals, [&Argument::Array(Box::new(counts))])?;
        let mut frame = result.frame(&mut self.graph);
        let (counts, mut total) = (frame.cells(counts)?, result.operator);
        if fold == Fold::Mean {
            total = frame.map(Function::Divide, &[total, counts])?;
        }
        if is_whole {
            total = frame.map(Function::Unrounded, &[total])?;
        }
        let least = frame.number(Weak::Integer(min_count.unwrap_or(1).into()), DType::Float64)?;
        let is_enough = frame.map(Function::LessEqual, &[least, counts])?;
        let total = frame.mask(is_enough, total)?;
        let operator = frame.cast(total, types::fractional(value.schema.dtype))?;
        Ok(result.with(&self.graph, operator))
    }

    /// Joins the totals of lines, over the dimensions that lines do not span.
    fn over_rest(&mut self, totals: Value, fold: Fold, rest: &[String]) -> Result<Value> {
        let over = Totals { dims: rest.into(), ..Totals::default() };
        if rest.is_empty() { Ok(totals) } else { self.reduce(totals, fold, &over) }
    }

    /// The totals, as integers of a `wide` type, from the three results of [`LineKind::IntegerBins`].
    fn exact_totals(
        &mut self,
        parts: [Value; 3],
        fold: Fold,
        wide: DType,
        rest: &[String],
    ) -> Result<Value> {
        let array = |value| Argument::Array(Box::new(value));
        let [high, counts, low] = parts;
        let (high, [own_counts, low]) =
            self.broadcast(&high, [&array(counts.clone()), &array(low)])?;
        let mut frame = high.frame(&mut self.graph);
        let halves = [frame.cast(high.operator, wide)?, frame.convert(low, wide)?];
        let least = if wide.is_unsigned() { 0 } else { i64::MIN.into() };
        let neutral = match fold {
            Fold::Max => least,
            Fold::Min => least + i128::from(u64::MAX),
            _ => 0,
        };
        let choice = [
            frame.truth(own_counts)?,
            frame.map(Function::Add, &halves)?,
            frame.number(Weak::Integer(neutral), wide)?,
        ];
        let of_lines = frame.map(Function::Where, &choice)?;
        let totals = self.over_rest(high.with(&self.graph, of_lines), fold, rest)?;
        if neutral == 0 {
            return Ok(totals);
        }
        let counts = self.over_rest(counts, Fold::Sum, rest)?;
        let (totals, [counts]) = self.broadcast(&totals, [&array(counts)])?;
        let mut frame = totals.frame(&mut self.graph);
        let choice = [frame.truth(counts)?, totals.operator, frame.number(Weak::Integer(0), wide)?];
        let operator = frame.map(Function::Where, &choice)?;
        Ok(totals.with(&self.graph, operator))
    }
}

/// The bins of all keys together.
fn count_bins(keys: &[(Binning, Coord)]) -> Result<u64> {
    let count = keys.iter().map(|it| it.0.count() as u64).fold(1, u64::saturating_mul);
    let most = limits::LINE_RESULTS / 4;
    ensure!(
        count <= most,
        Invalid,
        "{count} bins are past the limit of {most}; take some of the bins at a time"
    );
    Ok(count)
}

/// The first of `axes` that a line spans, and how many of its cells if not all. It depends on lengths
/// alone, since it orders the sums.
fn line_start(value: &Value, axes: &[usize], bins: u64, longest: u64) -> (usize, Option<u64>) {
    let cells = |from: usize| -> u64 {
        axes[from..].iter().map(|&it| value.schema.region.len(it)).product()
    };
    let is_enough = |&from: &usize| cells(from) >= longest.min(CELLS_A_BIN * bins);
    let first = (1..axes.len()).rfind(is_enough).unwrap_or(0);
    let width = longest / cells(first + 1);
    match (width > 1 && value.dims().len() < limits::DIMS, cells(first) > longest) {
        (_, false) => (first, None),
        (true, true) => (first, Some(width)),
        (false, true) => ((first + 1).min(axes.len() - 1), None),
    }
}

/// A key's bins, and their coordinate.
fn binning(BinKey { dim, labels, edges, closed, .. }: &BinKey) -> Result<(Binning, Coord)> {
    let (binning, labels) = match (labels, edges) {
        (Some(labels), None) => (Binning::Labels(labels[..].into()), labels.clone()),
        (None, Some(edges)) => {
            let edges = Vec::from_iter(edges.iter().map(|edge| Weak::from(edge).float()));
            let middles = edges.windows(2).map(|pair| (pair[0] + pair[1]) / 2.0).collect();
            (Binning::Edges(edges.into(), *closed), middles)
        }
        _ => return Err(error!(Invalid, "the key of {dim:?} needs either labels or edges")),
    };
    let (Binning::Labels(numbers) | Binning::Edges(numbers, _)) = &binning;
    let is_sound = !labels.is_empty() && numbers.is_sorted_by(|a, b| a < b);
    ensure!(is_sound, Invalid, "{dim:?} needs a bin, and its labels or edges must rise");
    Ok((binning, index(dim, DType::Float64, float_bytes(labels))))
}
