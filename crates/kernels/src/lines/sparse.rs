//! A sparse matrix times a line.

/// A matrix, in the form that is quickest to apply to many lines.
#[derive(Default)]
pub(super) struct Matrix {
    /// Each entry's row, column and weight, in the order that they were given.
    entries: Vec<(u32, u32, f64)>,
    /// What each row's sum starts from. It is missing if the row has no entry, or one with no cell.
    starts: Vec<f64>,
}

impl Matrix {
    /// `lines` has each entry's row, column and weight.
    pub fn new(lines: &[&[f64]], rows: usize) -> Self {
        let index = |number: f64, len: usize| {
            Some(number as u32).filter(|&it| f64::from(it) == number && (it as usize) < len)
        };
        let (mut entries, mut starts) = (Vec::new(), vec![None; rows]);
        for ((&row, &column), &weight) in lines[0].iter().zip(lines[1]).zip(lines[2]) {
            let Some(row) = index(row, rows).filter(|_| weight != 0.0) else { continue };
            let start = starts[row as usize].get_or_insert(0.0);
            match index(column, lines[0].len()) {
                Some(column) => entries.push((row, column, weight)),
                None => *start = f64::NAN,
            }
        }
        Self { entries, starts: starts.into_iter().map(|it| it.unwrap_or(f64::NAN)).collect() }
    }

    pub fn times(&self, values: &[f64], results: &mut [f64]) {
        results.copy_from_slice(&self.starts);
        for &(row, column, weight) in &self.entries {
            results[row as usize] += weight * values[column as usize];
        }
    }
}
