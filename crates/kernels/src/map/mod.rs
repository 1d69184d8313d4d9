//! Functions of single cells.
//!
//! Each function is one plain loop over slices, which the compiler vectorises. A constant is a
//! short run of copies that stays in the first-level cache, so it needs no loops of its own.

mod arithmetic;
mod cast;
mod chain;
mod digits;
mod estimated;
mod named;
mod power;
mod wide;

use std::hint::select_unpredictable;

use bytemuck::{Pod, bytes_of_mut, cast_slice, cast_slice_mut};
use halocline_core::{DType, Function, Map};

pub(crate) use self::arithmetic::on_line;
pub use self::{
    chain::ChainKernel,
    named::{Named, Types},
};
use crate::simd::vectorised;

/// The bytes of each argument that a loop takes at a time.
const BLOCK: usize = 4096;

/// The most that a function takes.
pub(crate) const ARGUMENTS: usize = 5;

/// Room for the copies of one constant.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Copies([[u64; 8]; BLOCK / 64]);

/// The same cells of each argument, and of the output.
struct Block<'a> {
    arguments: [&'a [u8]; ARGUMENTS],
    output: &'a mut [u8],
}

/// Applies a function to every cell. `inputs` are the arguments that are not constants.
///
/// The error is the place of the first cell that a cast cannot hold.
pub fn map(map: &Map, inputs: &[&[u8]], output: &mut [u8]) -> Result<(), usize> {
    let (size, output_size) = (map.input.size(), map.output().size());
    let (cells, step) = (output.len() / output_size, BLOCK / size);
    let mut copies = [None; ARGUMENTS];
    let mut inputs = inputs.iter();
    // Each argument's bytes, the size of its cells, and whether it moves on from block to block.
    let mut sources: [(&[u8], usize, bool); ARGUMENTS] = Default::default();
    for (nth, (constant, copies)) in map.constants.iter().zip(&mut copies).enumerate() {
        let size = if (map.function, nth) == (Function::Where, 0) { 1 } else { size };
        sources[nth] = if let Some(constant) = constant {
            let word = u64::from_le_bytes(std::array::from_fn(|byte| constant[byte % size]));
            (bytes_of_mut(&mut copies.insert(Copies([[word; 8]; _])).0), size, false)
        } else {
            let input = inputs.next().expect("an input for each argument that is not a constant");
            assert_eq!(input.len(), cells * size, "an input has as many cells as the output");
            (input, size, true)
        };
    }
    for (nth, output) in output.chunks_mut(step * output_size).enumerate() {
        let (first, len) = (nth * step, output.len() / output_size);
        let part = |nth: usize| {
            let (bytes, size, moves) = sources[nth];
            &bytes[if moves { first * size } else { 0 }..][..len * size]
        };
        let block = Block { arguments: std::array::from_fn(part), output };
        apply(map.function, map.input, block).map_err(|place| first + place)?;
    }
    Ok(())
}

fn apply(function: Function, input: DType, block: Block) -> Result<(), usize> {
    match (function, input) {
        (Function::Cast(to), _) => return cast::cast(input, to, block),
        (Function::Unrounded, _) => return cast::unrounded(input, block),
        (Function::Named { name, .. }, _) => named::apply(&name, input, block),
        (Function::Digit(digit), _) => digits::find(digit, block),
        (Function::AddDigits(digit), _) => digits::add(digit, block),
        (_, DType::Float32) => arithmetic::float32(function, block),
        (_, DType::Float64) => arithmetic::float64(function, block),
        (Function::Invert, DType::Bool) => block.unary(|a: u8| a ^ 1),
        (_, DType::Bool | DType::UInt8) => arithmetic::uint8(function, block),
        (_, DType::UInt16) => arithmetic::uint16(function, block),
        (_, DType::UInt32) => arithmetic::uint32(function, block),
        (_, DType::UInt64) => arithmetic::uint64(function, block),
        (_, DType::Int8) => arithmetic::int8(function, block),
        (_, DType::Int16) => arithmetic::int16(function, block),
        (_, DType::Int32) => arithmetic::int32(function, block),
        (_, DType::Int64) => arithmetic::int64(function, block),
    }
    Ok(())
}

impl Block<'_> {
    fn copy(self) {
        self.output.copy_from_slice(self.arguments[0]);
    }

    fn unary<A: Pod, R: Pod>(self, function: impl Fn(A) -> R) {
        let (a, output) = (cast_slice(self.arguments[0]), cast_slice_mut(self.output));
        vectorised!(|_| for (cell, &a) in output.iter_mut().zip(a) {
            *cell = function(a);
        });
    }

    fn binary<A: Pod, R: Pod>(self, function: impl Fn(A, A) -> R) {
        let [a, b, ..] = self.arguments;
        let (a, b, output) = (cast_slice(a), cast_slice(b), cast_slice_mut(self.output));
        vectorised!(|_| for ((cell, &a), &b) in output.iter_mut().zip(a).zip(b) {
            *cell = function(a, b);
        });
    }

    fn of_five<A: Pod>(self, function: impl Fn([A; 5]) -> A) {
        let output: &mut [A] = cast_slice_mut(self.output);
        let [a, b, c, d, e] = self.arguments.map(cast_slice::<_, A>);
        vectorised!(|_| {
            // Local copies can live in registers, since no store can reach them.
            let (function, output, len) = (function, output, a.len());
            let (a, b, c, d, e) = (a, &b[..len], &c[..len], &d[..len], &e[..len]);
            for (i, cell) in output[..len].iter_mut().enumerate() {
                *cell = function([a[i], b[i], c[i], d[i], e[i]]);
            }
        });
    }

    fn compare<A: Pod>(self, holds: impl Fn(A, A) -> bool) {
        self.binary(|a, b| u8::from(holds(a, b)));
    }

    /// [`Function::Where`], followed by `finish`.
    fn choose<A: Pod>(self, finish: impl Fn(A) -> A) {
        let [flags, a, b, ..] = self.arguments;
        let (a, b, output) = (cast_slice(a), cast_slice(b), cast_slice_mut(self.output));
        vectorised!(
            |_| for (((cell, &flag), &a), &b) in output.iter_mut().zip(flags).zip(a).zip(b) {
                *cell = finish(select_unpredictable(flag != 0, a, b));
            }
        );
    }
}
