//! `rolling_var` and `rolling_std`.

use halocline_core::{Reach, Result, RollingVariance, StencilKind, Variance, ensure};

use super::{
    Lowering,
    windows::{least_values, window_reach},
};
use crate::value::Value;

/// The most cells in a window over several dimensions, whose cost grows with its size.
const WINDOW_CELLS: u64 = 1 << 16;

impl Lowering<'_> {
    /// With `root`, the standard deviation.
    pub(super) fn rolling_variance(
        &mut self,
        mut value: Value,
        given: &RollingVariance,
        root: bool,
    ) -> Result<Value> {
        if root {
            value.labels.mark_spread();
        }
        let RollingVariance { ref windows, min_periods, ddof, .. } = *given;
        ensure!(!windows.is_empty(), Invalid, "windows needs a dimension and a width");
        ensure!(ddof.is_finite(), Invalid, "ddof must be finite");
        let (mut reaches, mut cells) = (Vec::<Reach>::new(), 1);
        for window in windows {
            let reach = window_reach(&value, window)?;
            let is_new = reaches.iter().all(|other| other.axis != reach.axis);
            ensure!(is_new, Invalid, "{:?} is given twice", window.dim);
            reaches.push(reach);
            cells *= window.window;
            ensure!(
                cells <= WINDOW_CELLS,
                Invalid,
                "the window of a variance has at most {WINDOW_CELLS} cells"
            );
        }
        reaches.sort_by_key(|reach| reach.axis);
        let min_periods = least_values(min_periods, cells)?;
        self.across(
            value,
            StencilKind::Variance(Variance { min_periods, ddof, root }),
            &reaches,
            given.seams.as_deref(),
        )
    }
}
