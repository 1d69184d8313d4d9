//! Working memory that starts on a cache line, so that no vector straddles two.

use bytemuck::{Pod, Zeroable, cast_slice_mut};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u8; 64]);

/// Memory that grows to the most that was asked of it, and keeps its contents.
#[derive(Default)]
pub(crate) struct Buffer(Vec<Line>);

impl Buffer {
    /// The first `len` items.
    #[inline]
    pub fn items<T: Pod>(&mut self, len: usize) -> &mut [T] {
        let bytes = len * size_of::<T>();
        let lines = bytes.div_ceil(size_of::<Line>());
        if self.0.len() < lines {
            self.0.resize(lines, Line::zeroed());
        }
        cast_slice_mut(&mut cast_slice_mut::<_, u8>(&mut self.0)[..bytes])
    }
}
