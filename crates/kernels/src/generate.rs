//! Synthetic sea temperatures. This file has what both fields share, and the `simple` one: a
//! smooth map in kelvin, a season and noise, with land and gaps.
//!
//! Only IEEE arithmetic is used, and no system maths library, so every CPU gives the same cells.

mod ocean;

use std::f32::consts::{LN_2, TAU};

use bytemuck::cast_slice_mut;
use halocline_core::{Field, Region};

use crate::{float::Float, simd::vectorised};

/// The noise's standard deviation, in kelvin.
const NOISE: f32 = 0.3;
const LAND_PERCENT: usize = 30;
/// Sea cells that are missing, out of 65,536: 5%.
const GAPS: u16 = 3277;
const STEPS_A_YEAR: f64 = 365.25;
const COOLING_A_LEVEL: f32 = 1.5;
/// Deeper levels start again from the surface, so that the noise is never rounded away.
const LEVELS: u64 = 128;
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// Makes float32 cells that depend only on the seed, the array's shape and their place in it.
///
/// The last two axes other than time are latitude and longitude. Any others count as depth.
pub struct Generator {
    field: Field,
    key: u64,
    array: Region,
    time: usize,
    lat: Option<usize>,
    lon: Option<usize>,
    /// Where the relief is higher, there is land.
    sea_level: f32,
}

impl Generator {
    /// Prepares to fill an array of this shape with the default field.
    pub fn new(seed: u64, shape: &[u64], time_axis: usize) -> Self {
        let mut others = (0..shape.len()).rev().filter(|&axis| axis != time_axis);
        let (lon, lat) = (others.next(), others.next());
        let array = Region::of_shape(shape);
        let (field, key) = (Field::default(), mix(seed));
        let mut this = Self { field, key, array, time: time_axis, lat, lon, sea_level: 0.0 };

        let sample = |axis: Option<usize>| {
            let len = axis.map_or(1, |axis| shape[axis]);
            (0..len).step_by(len.div_ceil(64) as usize)
        };
        let places = sample(lat).flat_map(|y| sample(lon).map(move |x| (y, x)));
        let mut heights: Vec<f32> =
            places.map(|(y, x)| relief(this.latitude(y), this.longitude(x))).collect();
        let coast = heights.len() * (100 - LAND_PERCENT) / 100;
        this.sea_level = *heights.select_nth_unstable_by(coast, f32::total_cmp).1;
        this
    }

    /// The same generator, for another field.
    pub fn with_field(self, field: Field) -> Self {
        Self { field, ..self }
    }

    /// Writes the cells of a region.
    pub fn fill(&self, region: &Region, output: &mut [u8]) {
        let output = cast_slice_mut::<_, f32>(output);
        assert_eq!(output.len() as u64, region.cells(), "an output of the wrong size");
        match self.field {
            Field::Simple => vectorised!(|_| self.fill_simple(region, output)),
            Field::Ocean => vectorised!(|_| self.fill_ocean(region, output)),
        }
    }

    #[inline(always)]
    fn fill_simple(&self, region: &Region, output: &mut [f32]) {
        let range = |axis: Option<usize>| axis.map_or(0..1, |axis| region.0[axis].clone());
        let lats: Vec<f32> = range(self.lat).map(|y| self.latitude(y)).collect();
        let lons: Vec<f32> = range(self.lon).map(|x| self.longitude(x)).collect();
        let year = |t: u64| (t as f64 / STEPS_A_YEAR).fract() as f32;
        let seasons: Vec<f32> = range(Some(self.time)).map(|t| 4.0 * sin(year(t))).collect();
        let mut surface = vec![0.0; lats.len() * lons.len()];
        for (row, &lat) in surface.chunks_exact_mut(lons.len()).zip(&lats) {
            for (cell, &lon) in row.iter_mut().zip(&lons) {
                let sea = 273.0 + 27.0 * cos(lat) * cos(lat) + sin(3.0 * lon);
                *cell = if relief(lat, lon) > self.sea_level { f32::MISSING } else { sea };
            }
        }

        let (last, depth_axes) = (region.rank() - 1, self.depth_axes());
        let mut point = region.start();
        for row in output.chunks_exact_mut(region.len(last) as usize) {
            let at =
                |axis: Option<usize>| axis.map_or(0, |a| point[a] - region.0[a].start) as usize;
            let level = depth_axes.iter().map(|&axis| point[axis]).sum::<u64>() % LEVELS;
            let (cooling, tilt) = (COOLING_A_LEVEL * level as f32, sin(lats[at(self.lat)]));
            let surface = &surface[at(self.lat) * lons.len() + at(self.lon)..];
            if last == self.time {
                for (cell, season) in row.iter_mut().zip(&seasons) {
                    *cell = surface[0] + (season * tilt - cooling);
                }
            } else {
                let shift = seasons[at(Some(self.time))] * tilt - cooling;
                for (cell, surface) in row.iter_mut().zip(surface) {
                    *cell = surface + shift;
                }
            }
            self.add_noise(self.array.place(&point), row);
            next_row(region, &mut point);
        }
    }

    /// Adds noise and gaps to a run of cells that starts at this place in the array.
    #[inline(always)]
    fn add_noise(&self, place: u64, cells: &mut [f32]) {
        let mut counter = self.counter(place);
        for cell in cells {
            counter = counter.wrapping_add(GOLDEN_RATIO);
            let random = mix(counter);
            let (gap, normal) = ((random as u16) < GAPS, normal(random));
            *cell = if gap | cell.is_nan() { f32::MISSING } else { *cell + NOISE * normal };
        }
    }

    /// The state of the random numbers just before the cell at this place in the array.
    #[inline(always)]
    fn counter(&self, place: u64) -> u64 {
        self.key.wrapping_add(place.wrapping_mul(GOLDEN_RATIO))
    }

    fn depth_axes(&self) -> Vec<usize> {
        let is_depth = |&axis: &usize| ![Some(self.time), self.lat, self.lon].contains(&Some(axis));
        (0..self.array.rank()).filter(is_depth).collect()
    }

    /// In turns: from 1.4 radians south to 1.4 north.
    fn latitude(&self, y: u64) -> f32 {
        let last = self.lat.map_or(0, |axis| self.array.len(axis) - 1) as f32;
        (2.0 * y as f32 - last) / last.max(1.0) * (1.4 / TAU)
    }

    /// In turns.
    fn longitude(&self, x: u64) -> f32 {
        x as f32 / self.lon.map_or(1, |axis| self.array.len(axis)) as f32
    }
}

#[inline(always)]
fn next_row(region: &Region, point: &mut [u64]) {
    for (x, range) in point.iter_mut().zip(&region.0).rev().skip(1) {
        *x += 1;
        if *x < range.end {
            return;
        }
        *x = range.start;
    }
}

#[inline(always)]
fn relief(lat: f32, lon: f32) -> f32 {
    sin(2.0 * lon + 1.0 / TAU) * cos(3.0 * lat) + 0.6 * sin(5.0 * lon + 4.0 * lat)
}

/// A sample of the standard normal distribution, from the top 48 bits, by the Box-Muller transform.
#[inline(always)]
fn normal(random: u64) -> f32 {
    let uniform = |shift: u32| ((random >> shift) as i32 & 0xff_ffff) as f32 / 16_777_216.0;
    (-2.0 * ln(1.0 - uniform(16))).sqrt() * sin(uniform(40))
}

/// SplitMix64's finaliser.
#[inline(always)]
fn mix(x: u64) -> u64 {
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

/// The sine of a few turns, to within 0.00001.
#[inline(always)]
fn sin(turns: f32) -> f32 {
    // Adding this rounds to a whole number.
    const ROUND: f32 = 12_582_912.0;
    let half = turns - ((turns + ROUND) - ROUND);
    let x = TAU * (0.25 - (0.25 - half.abs()).abs()).copysign(half);
    let y = x * x;
    x * (1.0 + y * (-1.0 / 6.0 + y * (1.0 / 120.0 + y * (-1.0 / 5040.0 + y * (1.0 / 362_880.0)))))
}

#[inline(always)]
fn cos(turns: f32) -> f32 {
    sin(turns + 0.25)
}

/// The logarithm of a number in (0, 1], to within 0.00002 and never above 0.
#[inline(always)]
fn ln(x: f32) -> f32 {
    let exponent = (x.to_bits() >> 23) as i32 - 127;
    let mantissa = f32::from_bits(x.to_bits() & 0x7f_ffff | 1f32.to_bits());
    let z = (mantissa - 1.0) / (mantissa + 1.0);
    let y = z * z;
    exponent as f32 * LN_2 + z * (2.0 + y * (2.0 / 3.0 + y * (2.0 / 5.0 + y * (2.0 / 7.0))))
}
