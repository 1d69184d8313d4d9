//! The packed form's working memory. Each thread keeps its own, which stays in the cache and is not zeroed.

use std::{cell::Cell, mem};

use bytemuck::{Pod, cast_slice_mut};

use crate::buffer::Buffer;

/// Any tile of the usual shapes needs less. More is freed after each use.
const KEPT_BYTES: usize = 128 << 10;

thread_local!(static KEPT: Cell<Buffer> = Cell::default());

/// Memory that **holds whatever the thread last left in it.**
pub(super) struct Scratch(Buffer);

/// What is left of it to be shared out.
pub(super) struct Parts<'a>(&'a mut [u8]);

impl Scratch {
    pub fn take() -> Self {
        Self(KEPT.take())
    }

    /// Room for a few parts with this many bytes in all.
    pub fn parts(&mut self, bytes: usize) -> Parts<'_> {
        Parts(self.0.reset(bytes + 8 * 64))
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if self.0.len() <= KEPT_BYTES {
            KEPT.set(mem::take(&mut self.0));
        }
    }
}

impl<'a> Parts<'a> {
    /// The next part, which starts on a cache line.
    #[inline(always)]
    pub fn items<T: Pod>(&mut self, count: usize) -> &'a mut [T] {
        let bytes = count * size_of::<T>();
        let (part, rest) = mem::take(&mut self.0).split_at_mut(bytes.next_multiple_of(64));
        self.0 = rest;
        cast_slice_mut(&mut part[..bytes])
    }

    #[inline(always)]
    pub fn one<T: Pod>(&mut self) -> &'a mut T {
        &mut self.items(1)[0]
    }
}
