//! Least squares, by polynomials that are orthogonal over a line's own points.
//!
//! Each line has its own gaps, and so its own polynomials. Unlike the normal equations, they lose
//! no digits when the points are far from 0, as times are.

use halocline_core::limits::DEGREE;

/// A sum is made in this many parts, so that its additions need not wait for each other.
const PARTS: usize = 8;

type Polynomial = [f64; DEGREE + 1];

/// The points, what is left to fit of their values, and the last two polynomials at each.
#[derive(Default)]
pub(super) struct Fitter {
    x: Vec<f64>,
    rest: Vec<f64>,
    newer: Vec<f64>,
    older: Vec<f64>,
}

impl Fitter {
    pub fn fit(&mut self, x: &[f64], values: &[f64], pools: Option<&[Vec<u32>]>, all: &mut [f64]) {
        let terms = all.len() / pools.map_or(1, <[_]>::len);
        for (nth, results) in all.chunks_exact_mut(terms).enumerate() {
            match pools {
                Some(pools) => self.load(x, values, pools[nth].iter().map(|&it| it as usize)),
                None => self.load(x, values, 0..x.len()),
            }
            if self.x.len() >= terms {
                results.copy_from_slice(&self.solve(terms - 1)[..terms]);
                results.reverse();
            }
        }
    }

    fn load(&mut self, x: &[f64], values: &[f64], places: impl ExactSizeIterator<Item = usize>) {
        self.x.resize(places.len(), 0.0);
        self.rest.resize(places.len(), 0.0);
        let mut count = 0;
        for place in places {
            (self.x[count], self.rest[count]) = (x[place], values[place]);
            count += usize::from(!values[place].is_nan());
        }
        self.x.truncate(count);
        self.rest.truncate(count);
        for (polynomial, value) in [(&mut self.newer, 1.0), (&mut self.older, 0.0)] {
            polynomial.clear();
            polynomial.resize(count, value);
        }
    }

    /// The coefficients, with the lowest power first.
    fn solve(&mut self, degree: usize) -> Polynomial {
        let Self { x, rest, newer, older } = self;
        let [mut fitted, mut powers, mut earlier] = [Polynomial::default(); 3];
        let mut last_norm = f64::INFINITY;
        powers[0] = 1.0;
        for order in 0..=degree {
            let norm = sum(newer, newer, |p, _| p * p);
            let weight = sum(rest, newer, |y, p| y * p) / norm;
            (0..=order).for_each(|power| fitted[power] += weight * powers[power]);
            if order == degree {
                break;
            }
            let (a, b) = (sum(x, newer, |x, p| x * (p * p)) / norm, norm / last_norm);
            for (((&x, y), &p), q) in x.iter().zip(&mut *rest).zip(&*newer).zip(&mut *older) {
                (*y, *q) = (*y - weight * p, (x - a) * p - b * *q);
            }
            std::mem::swap(newer, older);
            let next = std::array::from_fn(|power: usize| {
                let raised = power.checked_sub(1).map_or(0.0, |lower| powers[lower]);
                raised - a * powers[power] - b * earlier[power]
            });
            (earlier, powers, last_norm) = (powers, next, norm);
        }
        fitted
    }
}

#[inline(always)]
fn sum(a: &[f64], b: &[f64], term: impl Fn(f64, f64) -> f64) -> f64 {
    let mut parts = [0.0; PARTS];
    let mut add = |a: &[f64], b: &[f64]| {
        parts.iter_mut().zip(a).zip(b).for_each(|((part, &a), &b)| *part += term(a, b));
    };
    let ((a, last_a), (b, last_b)) = (a.as_chunks::<PARTS>(), b.as_chunks::<PARTS>());
    a.iter().zip(b).for_each(|(a, b)| add(a, b));
    add(last_a, last_b);
    parts.iter().fold(0.0, |total, part| total + part)
}
