//! The scaled form of a tile: floats that came from packed integers, as those integers.
//!
//! Files of one series may each have their own [`Packing`], so the cells are cut into runs. The body
//! is the number of runs as a `u32`, each run's length (`u32`) and packing, and then the
//! *codes* in one of the other forms. A code is the float32 `integer + 1.5 * 2^23`, whose bits step
//! as the integer does, or NaN. A cell is given a code only if that decodes to the very same bits.

use std::ops::{Div, Mul, Sub};

use bytemuck::{cast_slice_mut, pod_read_unaligned};
use halocline_core::{DType, Packing};

use super::vectors::{load, store};
use crate::{float::Float, simd::vectorised};

const ZERO_CODE: f32 = (3 << 22) as f32;
const RUN_BYTES: usize = size_of::<u32>() + 3 * size_of::<f64>();
/// Cells that are converted at a time.
const BATCH: usize = 256;
/// Runs must average this many cells, or their list would outweigh the saving.
const RUN_CELLS: usize = 64;
/// A packing that fits this many cells is taken without looking for a better one.
const CONVINCING: usize = 16;

#[derive(Clone, Copy)]
struct Run {
    len: usize,
    packing: Packing,
}

/// Writes the runs, and gives their size and the codes. `None` if some cell fits no packing.
pub(super) fn encode(
    dtype: DType,
    cells: &[u8],
    packings: &[Packing],
    into: &mut [u8],
) -> Option<(usize, Vec<f32>)> {
    let (runs, codes) = match dtype {
        _ if packings.is_empty() => None,
        DType::Float32 => cut::<f32>(cells, packings),
        DType::Float64 => cut::<f64>(cells, packings),
        _ => None,
    }?;
    let (count, list) = into.split_first_chunk_mut()?;
    *count = u32::try_from(runs.len()).ok()?.to_le_bytes();
    let list = list.get_mut(..runs.len() * RUN_BYTES)?;
    for (bytes, Run { len, packing }) in list.chunks_exact_mut(RUN_BYTES).zip(runs) {
        store(u32::try_from(len).ok()?, bytes);
        store([packing.scale, packing.divisor, packing.offset], &mut bytes[size_of::<u32>()..]);
    }
    Some((count.len() + list.len(), codes))
}

/// Splits a body into its list of runs and its codes.
pub(super) fn split(body: &[u8]) -> Option<(&[u8], &[u8])> {
    let (count, rest) = body.split_first_chunk()?;
    rest.split_at_checked((u32::from_le_bytes(*count) as usize).checked_mul(RUN_BYTES)?)
}

fn runs(list: &[u8]) -> impl Iterator<Item = Run> {
    list.chunks_exact(RUN_BYTES).map(|bytes| {
        let [scale, divisor, offset] = load(&bytes[size_of::<u32>()..]);
        Run { len: load::<u8, u32>(bytes) as usize, packing: Packing { scale, divisor, offset } }
    })
}

pub(super) fn packings(list: &[u8]) -> impl Iterator<Item = Packing> {
    runs(list).map(|run| run.packing)
}

/// Where [`decode`] expects the codes: at the end of the cells, which overwrite them from the front.
pub(super) fn room_for_codes(dtype: DType, cells: &mut [u8]) -> Option<&mut [u8]> {
    let start = cells.len().checked_sub(cells.len() / dtype.size() * size_of::<f32>())?;
    Some(&mut cells[start..])
}

/// Turns codes into cells. `None` if the list is malformed.
pub(super) fn decode(dtype: DType, list: &[u8], cells: &mut [u8]) -> Option<()> {
    let is_whole = runs(list).map(|run| run.len).sum::<usize>() == cells.len() / dtype.size();
    match dtype {
        DType::Float32 if is_whole => vectorised!(|_| expand::<f32>(list, cells)),
        DType::Float64 if is_whole => vectorised!(|_| expand::<f64>(list, cells)),
        _ => return None,
    }
    Some(())
}

#[inline(always)]
fn expand<F: Real>(list: &[u8], cells: &mut [u8]) {
    let (size, mut codes) = (size_of::<F>(), [0f32; BATCH]);
    let (mut from, mut to) = (cells.len() - cells.len() / size * size_of::<f32>(), 0);
    for Run { len, packing } in runs(list) {
        let scale = Scale::<F>::new(packing);
        for start in (0..len).step_by(BATCH) {
            let codes = &mut codes[..BATCH.min(len - start)];
            let bytes = size_of_val(codes);
            cast_slice_mut(codes).copy_from_slice(&cells[from..][..bytes]);
            for (cell, &code) in cells[to..].chunks_exact_mut(size).zip(&*codes) {
                store(scale.value(code), cell);
            }
            (from, to) = (from + bytes, to + codes.len() * size);
        }
    }
}

/// Gives each cell a code, keeping to one packing for as long as it fits.
fn cut<F: Real>(cells: &[u8], packings: &[Packing]) -> Option<(Vec<Run>, Vec<f32>)> {
    let count = cells.len() / size_of::<F>();
    let (mut runs, mut codes, mut done) = (Vec::new(), vec![0.0; count], 0);
    // Packings come in the order of their files, so one round of them nearly always serves.
    let mut tries = packings.iter().cycle().take(2 * packings.len() + count / RUN_CELLS);
    while done < count {
        let (cells, codes) = (&cells[done * size_of::<F>()..], &mut codes[done..]);
        let round = tries.by_ref().take(packings.len());
        let packing = choose::<F>(cells, round)?;
        let len = vectorised!(|_| Scale::<F>::new(packing).fit(cells, codes));
        runs.push(Run { len, packing });
        done += len;
    }
    (runs.len() <= count.div_ceil(RUN_CELLS)).then_some((runs, codes))
}

/// The first packing that fits many of the leading values, or else the one that fits the most.
fn choose<'a, F: Real>(
    cells: &[u8],
    packings: impl Iterator<Item = &'a Packing>,
) -> Option<Packing> {
    let values = cells.chunks_exact(size_of::<F>()).map(pod_read_unaligned::<F>);
    let sample: Vec<F> =
        values.filter(|cell| cell.bits() != F::MISSING.bits()).take(CONVINCING).collect();
    let mut best = (0, None);
    for &packing in packings {
        let scale = Scale::<F>::new(packing);
        let fitting = sample.iter().take_while(|&&cell| scale.fits(cell, scale.code(cell))).count();
        if fitting == sample.len() {
            return Some(packing);
        } else if fitting > best.0 {
            best = (fitting, Some(packing));
        }
    }
    best.1
}

trait Real: Float + Sub<Output = Self> + Mul<Output = Self> + Div<Output = Self> {}
impl Real for f32 {}
impl Real for f64 {}

/// A packing, in the type whose roundings it has.
#[derive(Clone, Copy)]
struct Scale<F> {
    scale: F,
    /// Division is slow, so loops are compiled with and without it.
    divisor: Option<F>,
    inverse: F,
    offset: F,
}

impl<F: Real> Scale<F> {
    #[inline(always)]
    fn new(Packing { scale, divisor, offset }: Packing) -> Self {
        Self {
            scale: F::round(scale),
            divisor: (divisor != 1.0).then(|| F::round(divisor)),
            inverse: F::round(divisor / scale),
            offset: F::round(offset),
        }
    }

    #[inline(always)]
    fn value(self, code: f32) -> F {
        let scaled = F::round((code - ZERO_CODE).into()) * self.scale;
        (self.divisor.map_or(scaled, |divisor| scaled / divisor) + self.offset).canonical()
    }

    #[inline(always)]
    fn code(self, cell: F) -> f32 {
        (((cell - self.offset) * self.inverse).into() as f32 + ZERO_CODE).canonical()
    }

    #[inline(always)]
    fn fits(self, cell: F, code: f32) -> bool {
        self.value(code).bits() == cell.bits()
    }

    /// Codes the cells up to the first that does not fit, and gives their number.
    #[inline(always)]
    fn fit(self, cells: &[u8], codes: &mut [f32]) -> usize {
        let mut done = 0;
        for (cells, codes) in cells.chunks(BATCH * size_of::<F>()).zip(codes.chunks_mut(BATCH)) {
            let cells = cells.chunks_exact(size_of::<F>()).map(pod_read_unaligned::<F>);
            let mut misfits = 0u32;
            for (cell, code) in cells.clone().zip(&mut *codes) {
                *code = self.code(cell);
                misfits += u32::from(!self.fits(cell, *code));
            }
            if misfits > 0 {
                let pairs = cells.zip(&*codes);
                return done + pairs.take_while(|&(cell, &code)| self.fits(cell, code)).count();
            }
            done += codes.len();
        }
        done
    }
}
