//! Which steps give times, if their cells are times. Any other result loses their units.

use std::sync::Arc;

use halocline_core::{DType, Fold, Step};
use halocline_formats::Sense;

use crate::labels::Described;

/// The last kind of number that a step's result still is. It lists every step, so that a new one has
/// to say.
pub fn kept_by(step: &Step) -> Sense {
    use Step::*;
    match step {
        Open { .. }
        | Recall { .. }
        | Values(_)
        | Isel { .. }
        | Sel { .. }
        | Expect { .. }
        | Cummax { .. }
        | Cummin { .. }
        | Ffill { .. }
        | Bfill { .. }
        | Shift { .. }
        | Min(_)
        | Max(_)
        | Minimum(_)
        | Maximum(_)
        | Where { .. }
        | Fillna { .. }
        | Clip { .. }
        | Rename { .. }
        | DropVars { .. }
        | AssignAttrs { .. }
        | DropAttrs {}
        | KeepAttrs { .. }
        | Coordinate { .. }
        | Transpose { .. }
        | Chunk { .. }
        | ExpandDims { .. }
        | Concat { .. }
        | Take(_)
        | Stride { .. }
        | Roll { .. }
        | Pad(_)
        | Idxmax { .. }
        | Idxmin { .. }
        | Cumidxmax { .. }
        | Cumidxmin { .. } => Sense::Digits,
        Smooth { .. }
        | InterpolateNa { .. }
        | Mean(_)
        | Interp(_)
        | Quantile(_)
        | Transform(_)
        | Average(_)
        | Regrid(_)
        | Add(_)
        | Subtract(_) => Sense::Date,
        Multiply(_)
        | Divide(_)
        | Cumsum { .. }
        | Sum(_)
        | Diff { .. }
        | RollingStd(_)
        | Std(_)
        | Negative {}
        | Abs {} => Sense::Duration,
        Rolling(it) => of_fold(it.fold),
        RollingExp(it) => of_fold(it.fold),
        Coarsen(it) => of_fold(it.fold),
        Bins(it) => of_fold(it.fold),
        Stencil(it) if (it.weights.iter().sum::<f64>() - 1.0).abs() < 1e-12 => Sense::Date,
        Stencil(_) => Sense::Duration,
        Apply(it) => of_function(&it.function),
        Astype { dtype } if *dtype != DType::Bool => Sense::Digits,
        Run(_)
        | Dot(_)
        | Astype { .. }
        | RollingVar(_)
        | Var(_)
        | Differentiate { .. }
        | Integrate(_)
        | CumulativeIntegrate(_)
        | Count(_)
        | Power(_)
        | Hypot(_)
        | Equal(_)
        | NotEqual(_)
        | Less(_)
        | LessEqual(_)
        | Greater(_)
        | GreaterEqual(_)
        | And(_)
        | Or(_)
        | Xor(_)
        | Sqrt {}
        | Invert {}
        | Isnull {}
        | Notnull {}
        | Isin { .. }
        | Positions {}
        | Size { .. }
        | Argmax { .. }
        | Argmin { .. }
        | Polyfit(_)
        | Cumprod { .. } => Sense::Quantity,
    }
}

impl Described {
    /// A standard deviation of dates is a span.
    pub(super) fn mark_spread(&mut self) {
        let scale = self.scale();
        if scale.sense() == Sense::Date {
            scale.mark_spans(Arc::make_mut(&mut self.attrs));
        }
    }
}

fn of_function(name: &str) -> Sense {
    match name {
        "floor" | "trunc" => Sense::Digits,
        "ceil" | "rint" => Sense::Date,
        "remainder" | "fmod" | "floor_divide" | "copysign" => Sense::Duration,
        _ => Sense::Quantity,
    }
}

fn of_fold(fold: Fold) -> Sense {
    match fold {
        Fold::Min | Fold::Max => Sense::Digits,
        Fold::Mean => Sense::Date,
        Fold::Sum => Sense::Duration,
        Fold::Count => Sense::Quantity,
    }
}
