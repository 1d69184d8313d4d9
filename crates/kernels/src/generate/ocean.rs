//! The `ocean` field: temperatures in Celsius, above a sea floor and beside ice that moves.
//!
//! The water cools with depth towards a nearly constant abyss. Eddies drift through it, and the
//! noise fades with depth. A whole column is missing while its surface is frozen.

use halocline_core::Region;

use super::{GOLDEN_RATIO, Generator, STEPS_A_YEAR, cos, mix, next_row, normal, relief, sin};
use crate::float::Float;

/// In Celsius.
const FREEZING: f32 = -1.8;
const ABYSS: f32 = 1.5;
/// The noise's standard deviation at the surface, and the share of it that reaches any depth.
const NOISE: f32 = 0.5;
const DEEP_NOISE: f32 = 0.3;
/// The share of the full depth at which half of the surface's warmth is left.
const THERMOCLINE: f32 = 0.3;
/// How far the sea stands above that of the `simple` field, and how steeply its floor falls.
const FLOOD: f32 = 0.3;
const SLOPE: f32 = 2.0;
/// The steps that an eddy takes to pass.
const EDDY_STEPS: f64 = 47.0;

/// What never changes at one place on the map.
struct Place {
    /// The surface's mean temperature, and how much the season adds at its height.
    mean: f32,
    season: f32,
    /// The two phases of the eddies.
    eddies: [f32; 2],
    /// The depth of the sea floor, as a share of the array's. It is negative on land.
    floor: f32,
}

/// What is the same everywhere at one time.
struct Moment {
    season: f32,
    eddies: [f32; 2],
}

/// What is the same throughout one level.
struct Level {
    /// As a share of the array's depth.
    depth: f32,
    /// The share of the surface's difference from the abyss that reaches it.
    warmth: f32,
    noise: f32,
}

impl Generator {
    #[inline(always)]
    pub(super) fn fill_ocean(&self, region: &Region, output: &mut [f32]) {
        let range = |axis: Option<usize>| axis.map_or(0..1, |axis| region.0[axis].clone());
        let width = range(self.lon).count();
        let mut places = Vec::with_capacity(range(self.lat).count() * width);
        for y in range(self.lat) {
            for x in range(self.lon) {
                places.push(Place::new(self.latitude(y), self.longitude(x), self.sea_level));
            }
        }
        let moments: Vec<Moment> = range(Some(self.time)).map(Moment::new).collect();
        let depth_axes = self.depth_axes();
        let levels = 1 + depth_axes.iter().map(|&axis| self.array.len(axis) - 1).sum::<u64>();

        let (last, mut point) = (region.rank() - 1, region.start());
        for row in output.chunks_exact_mut(region.len(last) as usize) {
            let at =
                |axis: Option<usize>| axis.map_or(0, |a| point[a] - region.0[a].start) as usize;
            let level = depth_axes.iter().map(|&axis| point[axis]).sum::<u64>();
            let level = Level::new(level as f32 / levels as f32);
            let places = &places[at(self.lat) * width + at(self.lon)..];
            let moments = &moments[at(Some(self.time))..];
            let mut counter = self.counter(self.array.place(&point));
            let mut noise = || {
                counter = counter.wrapping_add(GOLDEN_RATIO);
                normal(mix(counter))
            };
            if last == self.time {
                for (cell, moment) in row.iter_mut().zip(moments) {
                    *cell = temperature(&places[0], moment, &level, noise());
                }
            } else {
                for (cell, place) in row.iter_mut().zip(places) {
                    *cell = temperature(place, &moments[0], &level, noise());
                }
            }
            next_row(region, &mut point);
        }
    }
}

impl Place {
    /// The latitude and longitude are in turns.
    #[inline(always)]
    fn new(lat: f32, lon: f32, sea_level: f32) -> Self {
        let (strength, phase) = (1.5 * sin(40.0 * lat + 3.0 * lon), 24.0 * lon + 9.0 * lat);
        Self {
            mean: 33.0 * cos(lat) * cos(lat) - 5.0 + sin(3.0 * lon),
            season: 5.0 * sin(lat),
            eddies: [strength * sin(phase), strength * cos(phase)],
            floor: SLOPE * (sea_level + FLOOD - relief(lat, lon)),
        }
    }
}

impl Moment {
    #[inline(always)]
    fn new(step: u64) -> Self {
        let turns = |period: f64| (step as f64 / period).fract() as f32;
        let eddy = turns(EDDY_STEPS);
        Self { season: sin(turns(STEPS_A_YEAR)), eddies: [cos(eddy), sin(eddy)] }
    }
}

impl Level {
    #[inline(always)]
    fn new(depth: f32) -> Self {
        let warmth = 1.0 / (1.0 + (depth / THERMOCLINE) * (depth / THERMOCLINE));
        Self { depth, warmth, noise: NOISE * warmth.max(DEEP_NOISE) }
    }
}

/// One cell, given a sample of the standard normal distribution.
#[inline(always)]
fn temperature(place: &Place, moment: &Moment, level: &Level, noise: f32) -> f32 {
    let eddy = place.eddies[0] * moment.eddies[0] + place.eddies[1] * moment.eddies[1];
    let surface = place.mean + place.season * moment.season + eddy;
    let is_missing = (surface < FREEZING) | (level.depth > place.floor);
    let water = ABYSS + (surface - ABYSS) * level.warmth + level.noise * noise;
    if is_missing { f32::MISSING } else { water }
}
